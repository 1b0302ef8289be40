//! What the file system costs on top of its store: the same work on a [`raw`] store, and then in files.
//!
//! Every byte that is written is read back, by another client, and compared. Reads find the data in
//! the store's page cache, on both sides alike.

mod files;
mod raw;

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use serde::Serialize;
use shoal_cluster::Bar;
use shoal_format::limits::SECTOR;

use crate::client::{Library, Mounted, Route};
use crate::site::{Site, SiteArgs};
use crate::{draw, interrupt};
use files::Files;
use raw::Raw;

/// The most that is written or read in one call.
const PIECE: u64 = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How much to write in large files: by one node, and again by all together
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    large: ByteSize,
    /// How many files of 4 KiB all nodes write together
    #[arg(long, value_name = "N", default_value_t = 200_000)]
    small: u64,
    /// How many files of 4 KiB one node writes, syncing each
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    synced: u64,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    site: SiteArgs,
}

/// Each of so many clients writes so many files, one after another.
#[derive(Debug, Clone, Copy)]
struct Work {
    name: &'static str,
    clients: usize,
    files: u64,
    bytes: u64,
    syncs_each: bool,
}

impl Work {
    fn total_bytes(self) -> u64 {
        self.clients as u64 * self.files * self.bytes
    }
}

/// One file, or the stretch of a raw store that stands for it.
#[derive(Debug, Clone, Copy)]
struct FileId {
    work: Work,
    writer: usize,
    number: u64,
}

/// What is measured.
trait Subject: Sync {
    fn prepare(&mut self, work: Work) -> Result<()>;
    /// Durably, if `sync`, and then with all that its writer wrote before.
    fn write(&self, file: FileId, noise: &Noise, sync: bool) -> Result<()>;
    fn check(&self, reader: usize, file: FileId, noise: &Noise) -> Result<()>;
}

/// Contents that take no time to make: each piece is a different window on the same noise.
struct Noise(Bytes);

impl Noise {
    fn new() -> Self {
        let mut bytes = vec![0; 2 * PIECE as usize];
        draw::fill(&mut bytes, rand::random());
        Self(bytes.into())
    }

    fn pieces(&self, file: FileId) -> impl Iterator<Item = Bytes> {
        let seed = draw::mix(draw::mix(file.number) ^ (file.writer + file.work.clients) as u64);
        (0..file.work.bytes).step_by(PIECE as usize).map(move |offset| {
            let start = draw::mix(seed ^ offset) % PIECE;
            self.0.slice(start as usize..(start + PIECE.min(file.work.bytes - offset)) as usize)
        })
    }
}

/// Writes and deletes a plain file. A virtual machine may first touch its memory or its disk at a tenth
/// of their speed, and that would fall on whichever side came to new ground.
fn warm(dir: &Path, bytes: u64, noise: &Noise) -> Result<()> {
    let mut file = tempfile::tempfile_in(dir)?;
    (0..bytes.div_ceil(noise.0.len() as u64)).try_for_each(|_| file.write_all(&noise.0))?;
    Ok(file.sync_all()?)
}

/// How long it takes to write, and then to read.
fn time(subject: &mut impl Subject, work: Work, dir: &Path, nodes: usize) -> Result<[Duration; 2]> {
    let noise = Noise::new();
    subject.prepare(work)?;
    Bar::during("Warming the disk", || warm(dir, work.total_bytes() * 5 / 4, &noise))?;
    let together = |verb, step: &(dyn Fn(FileId) -> Result<()> + Sync)| {
        let progress = Bar::of(format!("{verb} {}", work.name), work.clients * work.files as usize);
        let began = Instant::now();
        let client = |writer| {
            (0..work.files).try_for_each(|number| {
                let file = FileId { work, writer, number };
                interrupt::check().and_then(|()| step(file)).with_context(|| format!("at {file:?}"))?;
                progress.advance(1);
                anyhow::Ok(())
            })
        };
        thread::scope(|scope| {
            let clients: Vec<_> =
                (0..work.clients).map(|writer| scope.spawn(move || client(writer))).collect();
            clients.into_iter().try_for_each(|client| client.join().expect("a panic is a bug"))
        })?;
        anyhow::Ok(began.elapsed())
    };
    Ok([
        together("Writing", &|file| {
            subject.write(file, &noise, work.syncs_each || file.number + 1 == work.files)
        })?,
        together("Reading", &|file| subject.check((file.writer + 1) % nodes, file, &noise))?,
    ])
}

#[derive(Serialize)]
struct Report {
    round_trip_ms: f64,
    /// Of a sector written to new space and flushed, in one round trip.
    flush_ms: f64,
    synced_file_ms: f64,
    /// Over two flushes and a round trip.
    synced_file_ratio: f64,
    bandwidths: Vec<Bandwidth>,
}

#[derive(Serialize)]
struct Bandwidth {
    work: String,
    store_mb_per_s: f64,
    files_mb_per_s: f64,
}

pub fn run(args: &Args) -> Result<()> {
    interrupt::catch()?;
    let dir = args.site.dir.as_deref().context("this benchmark needs --dir")?;
    ensure!(args.site.node_count() > 1, "one node reads what another wrote, so give --nodes 2 or more");
    let site = Site::open(&args.site)?;
    let report = match &site.routes[0] {
        Route::Mount(_) => measure(args, dir, &site, Files::open(&site, |at, _| Ok(Mounted::open(at)?))?),
        Route::Library(_) => measure(args, dir, &site, Files::open(&site, Library::join)?),
    }?;
    site.close()?;
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    let problems = shoal_cluster::check(dir)?.problems;
    ensure!(problems.is_empty(), "the check found {} problems; {}", problems.len(), problems[0]);
    Ok(())
}

fn measure(args: &Args, dir: &Path, site: &Site, mut files: impl Subject) -> Result<Report> {
    let nodes = site.routes.len();
    let mut raw = Raw::start(dir, site)?;
    let work = |name, clients: usize, files: u64, bytes: u64| {
        let (files, bytes) = (files.div_ceil(clients as u64).max(1), bytes.max(1).next_multiple_of(SECTOR));
        Work { name, clients, files, bytes, syncs_each: false }
    };

    let synced = Work { syncs_each: true, ..work("synced files", 1, args.synced, SECTOR) };
    let each_ms = |time: Duration| time.as_secs_f64() * 1e3 / args.synced as f64;
    let round_trip_ms = each_ms(raw.round_trips(args.synced)?);
    let flush_ms = each_ms(time(&mut raw, synced, dir, nodes)?[0]);
    let synced_file_ms = each_ms(time(&mut files, synced, dir, nodes)?[0]);

    let mut bandwidths = Vec::new();
    for work in [
        work("a large file, one node", 1, 1, args.large.0),
        work("large files, all nodes", nodes, 1, args.large.0 / nodes as u64),
        work("4 KiB files, all nodes", nodes, args.small, SECTOR),
    ] {
        let rate = |time: Duration| work.total_bytes() as f64 / 1e6 / time.as_secs_f64();
        let (store, files) =
            (time(&mut raw, work, dir, nodes)?.map(rate), time(&mut files, work, dir, nodes)?.map(rate));
        bandwidths.extend(["write", "read"].iter().enumerate().map(|(i, verb)| Bandwidth {
            work: format!("{verb} {}", work.name),
            store_mb_per_s: store[i],
            files_mb_per_s: files[i],
        }));
    }
    let synced_file_ratio = synced_file_ms / (2.0 * flush_ms + round_trip_ms);
    Ok(Report { round_trip_ms, flush_ms, synced_file_ms, synced_file_ratio, bandwidths })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { round_trip_ms, flush_ms, synced_file_ms, synced_file_ratio, bandwidths } = self;
        writeln!(f, "A round trip takes {round_trip_ms:.2} ms, and a flush {flush_ms:.2}.")?;
        writeln!(
            f,
            "A synced file takes {synced_file_ms:.2} ms: {synced_file_ratio:.2} times two flushes and a round trip."
        )?;
        write!(f, "{:30}{:>7}{:>7}", "MB/s", "store", "files")?;
        bandwidths.iter().try_for_each(|Bandwidth { work, store_mb_per_s: store, files_mb_per_s: files }| {
            write!(f, "\n{work:30}{store:7.0}{files:7.0}{:6.0}%", 100.0 * files / store)
        })
    }
}
