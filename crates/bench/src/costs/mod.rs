//! What each common operation costs, in counts that don't depend on the machine. `docs/internals/costs.md` has the table.
//!
//! Each of the [`operations`] is a script, which [`caller`]s play on a [`stage`] of real processes. The [`conductor`] stops
//! their clock, and passes their messages on whenever every [`machine`] is at rest. The [`table`] is what the counts are held to.

pub mod caller;
mod conductor;
mod machine;
mod operations;
mod stage;
mod table;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use shoal_cluster::{Bar, say};

use crate::interrupt;
use crate::site::Via;
use conductor::Conductor;
use operations::Operation;
use stage::Stage;
use table::Row;

/// The idle mounts beside a script's own nodes.
const FEW: usize = 1;
const MANY: usize = 100;
/// It only keeps a run from hanging. No count depends on it.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Measure only these [default: all]
    #[arg(value_name = "OPERATION")]
    operations: Vec<Operation>,
    /// Measure only by these ways in [default: all]
    #[arg(long, value_delimiter = ',')]
    via: Vec<Via>,
    /// Don't measure again beside 100 idle mounts, which takes most of the time
    #[arg(long)]
    quick: bool,
    /// Show who sends what to whom in each hop, and what the leader counts
    #[arg(long)]
    explain: bool,
    /// Fail unless every count is as the table in this file has it
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// Write the measured rows into that table, and don't fail
    #[arg(long, requires = "against", conflicts_with = "quick")]
    save: bool,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!(
        shoal_env::conducted::IS_BUILT,
        "only a development build can stop its clock; use target/debug/shoal"
    );
    let read = |path: &PathBuf| {
        std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))
    };
    let document = args.against.as_ref().map(read).transpose()?;
    let rows = measure(args)?;
    println!("{}", table::head());
    rows.iter().for_each(|row| println!("{row}"));

    let differences =
        document.iter().flat_map(|document| rows.iter().flat_map(|row| row.differences(document)));
    let differences = Vec::from_iter(differences);
    differences.iter().for_each(|line| say(format_args!("{line}")));
    if let Some((path, document)) = args.against.as_ref().zip(document).filter(|_| args.save) {
        let document = rows.iter().try_fold(document, |document, row| row.put_in(&document))?;
        return std::fs::write(path, document).with_context(|| format!("can't write {}", path.display()));
    }
    ensure!(differences.is_empty(), "{} of the counts differ from the table", differences.len());
    Ok(())
}

/// In the order of the table.
fn chosen<T: ValueEnum + PartialEq>(named: &[T]) -> impl Iterator<Item = T> {
    T::value_variants().iter().filter(|it| named.is_empty() || named.contains(it)).cloned()
}

fn measure(args: &Args) -> Result<Vec<Row>> {
    interrupt::catch()?;
    // SAFETY: this command has started no thread so far.
    let conductor = unsafe { Conductor::start() }?;
    // In memory, since a thread that waits for a disk can look as if it waited for a message.
    let dir = tempfile::Builder::new().prefix("shoal-costs-").tempdir_in("/dev/shm")?;
    let mut stage = Stage::open(conductor, dir.path())?;
    let cases =
        chosen(&args.operations).flat_map(|operation| chosen(&args.via).map(move |via| (operation, via)));
    let (cases, sizes) = (Vec::from_iter(cases), if args.quick { &[FEW][..] } else { &[FEW, MANY] });
    let (mut rows, progress) = (Vec::<Row>::new(), Bar::of("Measuring", cases.len() * sizes.len()));
    for &idle in sizes {
        for (place, &(operation, via)) in cases.iter().enumerate() {
            let name = operation.to_possible_value().expect("none is hidden").get_name().to_owned();
            let way = match via {
                Via::Mount => "mount",
                Via::Preload => "`shoal run`",
                Via::Library => "library",
            };
            let case = format!("`{name}` by {way}, with {idle} idle");
            let measured = stage.measure(operation, via, idle).with_context(|| case.clone())?;
            if args.explain {
                progress.above(|| say(format_args!("{case}:\n{}", measured.explanation)));
            }
            match rows.get_mut(place) {
                Some(row) => row.many = Some(measured.counts),
                None => rows.push(Row { operation: name, way: way.into(), few: measured.counts, many: None }),
            }
            progress.advance(1);
        }
    }
    Ok(rows)
}
