//! `shoal tag import`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use clap::{Args, ValueEnum};
use shoal_cluster::Bar;
use shoal_tagging::{Cells, Error, Import, Mount, PARTLY_DONE, Pass};

#[derive(Args)]
#[command(
    after_help = "The header has `path`, and a column for each key. An empty cell leaves that tag alone:

    path,survey,depth_m
    NR-7/cast-1.nc,NR-7,212.5

Every row and every file is checked first, so a mistake changes nothing. It syncs before it exits."
)]
pub struct Importing {
    /// A directory of a mount, from which the manifest's paths start
    mount: PathBuf,
    /// The manifest, or `-` for standard input
    #[arg(value_name = "FILE.csv")]
    manifest: PathBuf,
    #[command(flatten)]
    spelling: Spelling,
}

// How a manifest's cells are read. A doc comment would become the help of each command that has these.
#[derive(Args)]
pub struct Spelling {
    /// The sign before a number's fraction. The other sign groups thousands
    #[arg(long, value_name = "SIGN")]
    decimal: Option<Decimal>,
    /// Keep values as they are: trim no spaces, convert no numbers or dates, and refuse no spellings or encodings
    #[arg(long, conflicts_with = "decimal")]
    verbatim: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Decimal {
    Comma,
    Point,
}

/// Gives each of a manifest's faults a line. The last is left for the caller to fail with.
pub fn report(error: anyhow::Error, manifest: &Path) -> anyhow::Error {
    let Some(Error::Several(all)) = error.downcast_ref() else {
        return error.context(manifest.display().to_string());
    };
    let (last, others) = all.split_last().expect("there are several");
    others.iter().for_each(|fault| crate::say(format_args!("shoal: {}: {fault}", manifest.display())));
    anyhow!("{}: {last}", manifest.display())
}

impl Importing {
    pub fn run(self) -> Result<()> {
        let mount = Mount::open(&self.mount).with_context(|| self.mount.display().to_string())?;
        self.apply(&mount).map_err(|error| report(error, &self.manifest))?;
        Bar::during("Syncing", || mount.sync()).context("the changes may be lost, since the sync failed")
    }

    fn apply(&self, mount: &Mount) -> Result<()> {
        let mut import = Import::open(open_manifest(&self.manifest)?, self.spelling.cells())?;
        let (mut bar, mut pass, mut checked) = (Bar::of_files("Checking", None), Pass::Check, 0);
        while let Some(batch) = import.next_batch(&mount.prefixes)? {
            if std::mem::replace(&mut pass, batch.pass) != pass {
                drop(bar);
                bar = Bar::of_files("Changing tags", Some(checked));
            }
            match pass {
                Pass::Check => match mount.apply(&batch.rows) {
                    Ok(_) => checked += batch.rows.len(),
                    Err(error) => import.refuse(error),
                },
                Pass::Tag => {
                    _ = mount
                        .apply(&batch.rows)
                        .map_err(|error| anyhow!("{PARTLY_DONE}: {}", error.each()[0]))?
                }
            }
            bar.advance(batch.rows.len());
        }
        Ok(())
    }
}

impl Spelling {
    pub fn cells(&self) -> Cells {
        match self.decimal {
            Some(Decimal::Comma) => Cells::DecimalComma,
            Some(Decimal::Point) => Cells::DecimalPoint,
            None if self.verbatim => Cells::Verbatim,
            None => Cells::BySeparator,
        }
    }
}

/// `-` is standard input.
pub fn open_manifest(path: &Path) -> io::Result<Box<dyn Read + Send>> {
    Ok(if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) })
}
