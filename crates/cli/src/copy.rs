//! `shoal copy`: makes a directory of a mount hold all that is beneath another directory.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use clap::Args;
use shoal_cluster::{Bar, say};
use shoal_copy::{DEFAULT_JOBS, Event, MAX_JOBS, Options, Part, Progress, Tags};
use shoal_format::path_text;

use crate::tag::import::{Spelling, open_manifest, report};
use crate::{print, print_json};

#[derive(Args)]
#[command(mut_arg("decimal", |it| it.requires("tags")), mut_arg("verbatim", |it| it.requires("tags")))]
#[command(
    after_help = "It keeps contents, holes, modes, owners, times, links, ACLs and attributes, and deletes nothing else. \
    Run again, it copies only what is lacking or has changed. Exits with 0 only if the copy is complete and synced."
)]
pub struct Copy {
    /// The directory whose contents are copied
    source: PathBuf,
    /// A directory of a mount. It is made if it is missing
    dest: PathBuf,
    /// Tag the files from this manifest, as `shoal tag import` would; `-` is standard input
    #[arg(long, value_name = "FILE.csv")]
    tags: Option<PathBuf>,
    #[command(flatten)]
    spelling: Spelling,
    /// Copy only the Kth of N parts, which may run at once. Afterwards run it once without this
    #[arg(long, value_name = "K/N")]
    part: Option<Part>,
    /// Change nothing, and print the paths that would be copied or changed
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Compare every file byte for byte, new or old, and copy again an old one that differs
    #[arg(long)]
    verify: bool,
    /// Copy at most so many bytes a second, such as 200MiB
    #[arg(long, value_name = "SIZE", value_parser = crate::check::rate)]
    rate: Option<u64>,
    /// How many threads copy
    #[arg(short, long, value_name = "N", default_value_t = DEFAULT_JOBS, value_parser = clap::value_parser!(u16).range(1..=MAX_JOBS.into()))]
    jobs: u16,
    /// Print only an object with the `names` that were compared, the `files` and `bytes` that were copied, `faults` and `seconds`
    #[arg(long)]
    json: bool,
}

impl Copy {
    pub fn run(self) -> Result<()> {
        let (began, tags) = (Instant::now(), self.read_tags()?);
        let Self { source, dest, part, dry_run, verify, rate, jobs, json, .. } = self;
        let (options, progress) = (Options { jobs, part, tags, dry_run, verify }, Progress::at_rate(rate));
        let bar = Bar::of_files("Copying", None);
        let tell = |event: Event| match event {
            Event::Fault(path, error) => {
                bar.above(|| say(format_args!("shoal: {}: {error}", path_text(path))))
            }
            Event::WouldChange(_) if json => {}
            Event::WouldChange(path) => bar.above(|| _ = print(&(path_text(path) + "\n"))),
        };
        let pace = || {
            let [names, bytes] = [&progress.seen, &progress.bytes]
                .map(|it| it.load(Relaxed) as f64 / began.elapsed().as_secs_f64());
            format!("{names:.0} names and {} a second", ByteSize(bytes as u64))
        };
        let show = || {
            bar.reach(progress.seen.load(Relaxed) as usize);
            bar.describe(format!("Copying, at {}", pace()));
        };
        let faults = Bar::following(show, || shoal_copy::copy(&source, &dest, &options, &progress, &tell))?;
        drop(bar);

        let [names, files, bytes] =
            [&progress.seen, &progress.files, &progress.bytes].map(|it| it.load(Relaxed));
        let (seconds, size) = (began.elapsed().as_secs_f64(), ByteSize(bytes));
        let plural = |count| if count == 1 { "" } else { "s" };
        let amount = format!("{files} file{}, {size}, of {names} name{}", plural(files), plural(names));
        if json {
            print_json(
                &serde_json::json!({ "names": names, "files": files, "bytes": bytes, "faults": faults, "seconds": seconds }),
            )?;
        } else if dry_run {
            say(format_args!("It would copy {amount}."));
        } else {
            let elapsed = humantime::format_duration(Duration::from_secs(seconds.ceil() as u64));
            print(&format!("Copied {amount}, in {elapsed}: {}.\n", pace()))?;
        }
        if faults > 0 {
            bail!("the copy is incomplete: {faults} fault{}, named above", plural(faults));
        }
        Ok(())
    }

    fn read_tags(&self) -> Result<Option<Tags>> {
        let Some(path) = &self.tags else { return Ok(None) };
        let manifest = open_manifest(path).with_context(|| path.display().to_string())?;
        let (bar, progress) = (Bar::of_files("Checking the manifest", None), Progress::default());
        let read = || Tags::read(manifest, self.spelling.cells(), [&self.source, &self.dest], &progress);
        let tags = Bar::following(|| bar.reach(progress.seen.load(Relaxed) as usize), read);
        drop(bar);
        tags.map(Some).map_err(|error| report(error.into(), path))
    }
}
