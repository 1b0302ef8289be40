//! What the writers write, as a pure function of a [`Job`] and a [`FileId`].
//!
//! Nothing is remembered about a file. Its path, contents and tags can be worked out from its id,
//! its id from its path, and the ids that may have a tag from the tag.
//!
//! ```text
//! run-k3f9a0/survey-0007/0012-00003/0012-00003170    writer 12's fourth directory, its file 3,170
//! run-k3f9a0/survey-0007/shared/0012-00003179        a directory that all writers write
//! ```

use std::ffi::CStr;
use std::io::Write;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shoal_format::Tag;

use super::args::{Payload, Shape};
use crate::draw::{self, Deck, Zipf, mix};

pub const SURVEYS: u32 = 2000;
pub const INSTRUMENTS: u32 = 50;
const FILES_PER_STATION: u64 = 100;

/// One run's writers and files.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    /// Part of the run's paths and tags, so that runs on one volume never collide.
    pub run: String,
    pub seed: u64,
    /// On all machines together.
    pub nodes: u32,
    /// Those on this machine.
    pub local_nodes: Range<u32>,
    pub shape: Shape,
}

impl Job {
    /// This machine has `local` nodes, from the `first` on.
    pub fn new(
        run: String,
        seed: u64,
        first: u32,
        local: u32,
        total: Option<u32>,
        shape: Shape,
    ) -> Result<Self> {
        let is_plain = (1..=32).contains(&run.len()) && run.chars().all(|c| c.is_ascii_alphanumeric());
        ensure!(is_plain, "--run takes 1 to 32 letters and digits");
        let local_nodes = first..first.saturating_add(local);
        let nodes = total.unwrap_or(local_nodes.end);
        ensure!(local_nodes.end <= nodes, "nodes {local_nodes:?} aren't all among --total-nodes {nodes}");
        ensure!(u64::from(nodes) * u64::from(shape.writers) <= FileId::MAX_WRITERS, "too many writers");
        Ok(Self { run, seed, nodes, local_nodes, shape })
    }

    pub fn top_directory(&self) -> String {
        format!("run-{}", self.run)
    }

    pub fn writers(&self) -> u32 {
        self.nodes * self.shape.writers
    }

    /// Neighbouring writers are on different nodes.
    pub fn node_of(&self, writer: u32) -> u32 {
        writer % self.nodes
    }

    pub fn writers_of(&self, node: u32) -> impl Iterator<Item = u32> + use<> {
        (node..self.writers()).step_by(self.nodes as usize)
    }

    pub fn local_writers(&self) -> Vec<u32> {
        (0..self.writers()).filter(|&writer| self.local_nodes.contains(&self.node_of(writer))).collect()
    }
}

/// A writer, and the file's place among all that it writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl FileId {
    const SERIAL_BITS: u32 = 40;
    /// Leaves two bits of the 64 for a [`Change`].
    pub const MAX_WRITERS: u64 = 1 << 22;

    pub fn new(writer: u32, serial: u64) -> Self {
        Self(u64::from(writer) << Self::SERIAL_BITS | serial)
    }

    pub fn writer(self) -> u32 {
        (self.0 >> Self::SERIAL_BITS) as u32
    }

    pub fn serial(self) -> u64 {
        self.0 & ((1 << Self::SERIAL_BITS) - 1)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Directory {
    Own {
        writer: u32,
        number: u64,
    },
    /// Each is in a survey of its own, the busiest in the busiest.
    Shared {
        survey: u32,
    },
}

/// A tag, before it is spelled out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    Survey(u32),
    Instrument(u32),
    Station(u64),
    Cast(FileId),
}

impl Label {
    pub fn xattr(self) -> &'static CStr {
        match self {
            Label::Survey(_) => c"user.tag.survey",
            Label::Instrument(_) => c"user.tag.instrument",
            Label::Station(_) => c"user.tag.station",
            Label::Cast(_) => c"user.tag.cast",
        }
    }
}

/// What may happen to a file later, at most once. The new value of a tag follows from the old.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Delete,
    NewStation,
    NewInstrument,
}

/// Keeps the choices made for one file independent of one another.
#[derive(Clone, Copy)]
enum Purpose {
    Survey,
    Instrument,
    Size,
    Contents,
    Phase,
}

/// Appends to a `Vec<u8>`.
macro_rules! append {
    ($out:expr, $($format:tt)*) => { write!($out, $($format)*).expect("a Vec takes any write") };
}

pub struct Workload {
    pub job: Job,
    top: String,
    keys: [u64; 5],
    surveys: Zipf,
    instruments: Zipf,
    shared: Deck,
}

impl Workload {
    pub fn new(job: Job) -> Self {
        let mut keys = std::array::from_fn(|purpose| mix(mix(job.seed) ^ purpose as u64));
        // Two runs with one seed do the same work, but can't pass for each other.
        keys[Purpose::Contents as usize] ^= xxhash_rust::xxh3::xxh3_64(job.run.as_bytes());
        Self {
            top: job.top_directory(),
            keys,
            surveys: Zipf::new(SURVEYS),
            instruments: Zipf::new(INSTRUMENTS),
            shared: Deck::new(job.shape.shared_dirs, job.seed),
            job,
        }
    }

    fn noise(&self, purpose: Purpose, of: u64) -> u64 {
        mix(self.keys[purpose as usize] ^ of)
    }

    // Directories. A writer's shared files are evenly spaced among its others, so both can be counted.

    /// Keeps the writers out of step.
    fn phase(&self, writer: u32, period: u64) -> u64 {
        self.noise(Purpose::Phase, writer.into()) % period
    }

    /// How many of a writer's first `files` go to shared directories.
    fn shared_among(&self, writer: u32, files: u64) -> u64 {
        (files * self.job.shape.shared_percent + self.phase(writer, 100)) / 100
    }

    /// The serial number of a writer's `nth` file in any shared directory.
    fn nth_shared(&self, writer: u32, nth: u64) -> u64 {
        (nth * 100 + 99 - self.phase(writer, 100)) / self.job.shape.shared_percent
    }

    /// The serial number of a writer's `nth` file in any directory of its own.
    fn nth_own(&self, writer: u32, nth: u64) -> u64 {
        (nth * 100 + self.phase(writer, 100)) / (100 - self.job.shape.shared_percent)
    }

    /// How many directories a writer makes for its first `files`.
    pub fn own_directories(&self, writer: u32, files: u64) -> u64 {
        (files - self.shared_among(writer, files)).div_ceil(self.job.shape.files_per_dir)
    }

    pub fn directory(&self, file: FileId) -> Directory {
        let (writer, serial) = (file.writer(), file.serial());
        let shared = self.shared_among(writer, serial);
        if self.shared_among(writer, serial + 1) > shared {
            Directory::Shared { survey: self.shared.deal(shared + self.phase(writer, self.shared.size())) }
        } else {
            Directory::Own { writer, number: (serial - shared) / self.job.shape.files_per_dir }
        }
    }

    fn survey_of(&self, directory: Directory) -> u32 {
        match directory {
            Directory::Own { writer, number } => {
                self.surveys.pick(self.noise(Purpose::Survey, FileId::new(writer, number).0))
            }
            Directory::Shared { survey } => survey,
        }
    }

    /// Those of a writer's first `files` that are in a survey.
    pub fn in_survey(&self, survey: u32, writer: u32, files: u64) -> impl Iterator<Item = FileId> {
        let (per_dir, shared) = (self.job.shape.files_per_dir, self.shared_among(writer, files));
        let own = (0..self.own_directories(writer, files))
            .filter(move |&number| self.survey_of(Directory::Own { writer, number }) == survey)
            .flat_map(move |number| number * per_dir..((number + 1) * per_dir).min(files - shared))
            .map(move |nth| self.nth_own(writer, nth));
        let first_turn = self.phase(writer, self.shared.size());
        let shared = (self.shared.turns(survey, first_turn + shared))
            .filter_map(move |turn| turn.checked_sub(first_turn))
            .map(move |nth| self.nth_shared(writer, nth));
        own.chain(shared).map(move |serial| FileId::new(writer, serial))
    }

    // Stations. All writers' first files are lined up, then their second, and so on. The line is cut
    // into blocks, and each block is dealt to one more station than there are writers. So a station's
    // next file always comes from the next writer.

    fn stations_per_block(&self) -> u64 {
        u64::from(self.job.writers()) + 1
    }

    fn station_of(&self, file: FileId) -> u64 {
        let stations = self.stations_per_block();
        let place = file.serial() * u64::from(self.job.writers()) + u64::from(file.writer());
        place / (stations * FILES_PER_STATION) * stations + place % stations
    }

    /// The files, written yet or not, that start in a station or that a retag would move there.
    pub fn near_station(&self, station: u64) -> impl Iterator<Item = FileId> {
        let (stations, writers) = (self.stations_per_block(), u64::from(self.job.writers()));
        [station, station ^ 1].into_iter().flat_map(move |station| {
            let first = station / stations * stations * FILES_PER_STATION + station % stations;
            let places = (0..FILES_PER_STATION).map(move |nth| first + nth * stations);
            places.map(move |place| FileId::new((place % writers) as u32, place / writers))
        })
    }

    // Tags.

    pub fn survey(&self, file: FileId) -> Label {
        Label::Survey(self.survey_of(self.directory(file)))
    }

    pub fn instrument(&self, file: FileId, change: Option<Change>) -> Label {
        let first = self.instruments.pick(self.noise(Purpose::Instrument, file.0));
        Label::Instrument(first ^ u32::from(change == Some(Change::NewInstrument)))
    }

    pub fn station(&self, file: FileId, change: Option<Change>) -> Label {
        Label::Station(self.station_of(file) ^ u64::from(change == Some(Change::NewStation)))
    }

    /// A file's tags, as written or after a change.
    pub fn labels(&self, file: FileId, change: Option<Change>) -> impl Iterator<Item = Label> {
        let all =
            [self.survey(file), self.instrument(file, change), self.station(file, change), Label::Cast(file)];
        let count = match change {
            Some(Change::Delete) => 0,
            _ => self.tags_among(file.serial() + 1) - self.tags_among(file.serial()),
        };
        all.into_iter().take(count as usize)
    }

    /// How many tags a writer puts on its first `files`.
    pub fn tags_among(&self, files: u64) -> u64 {
        if self.job.shape.no_tags { 0 } else { 3 * files + files.div_ceil(3) }
    }

    pub fn append_value(&self, out: &mut Vec<u8>, label: Label) {
        let run = &self.job.run;
        match label {
            Label::Survey(survey) => append!(out, "{run}-{survey:04}"),
            Label::Instrument(instrument) => append!(out, "probe-{instrument:02}"),
            // Out of order, or the index could rule out a sorted file by its first and last term.
            Label::Station(station) => {
                append!(out, "{run}-{:08x}", (station as u32).wrapping_mul(0x9e37_79b1))
            }
            Label::Cast(file) => append!(out, "{run}-{:04}-{:08}", file.writer(), file.serial()),
        }
    }

    pub fn tag(&self, label: Label) -> Tag {
        let mut value = Vec::new();
        self.append_value(&mut value, label);
        Tag::of_xattr(label.xattr().to_bytes(), &value).and_then(Result::ok).expect("labels are valid tags")
    }

    // Contents.

    pub fn contents(&self, file: FileId, out: &mut Vec<u8>) {
        let noise = self.noise(Purpose::Size, file.0);
        let size = match self.job.shape.payload {
            Payload::Standard if noise.is_multiple_of(20) => 4096,
            Payload::Standard => noise / 20 % 129,
            Payload::Bytes(size) => size,
        };
        out.resize(size as usize, 0);
        draw::fill(out, self.noise(Purpose::Contents, file.0));
    }

    // Paths, below the run's top directory.

    pub fn survey_path(survey: u32) -> Vec<u8> {
        format!("survey-{survey:04}").into_bytes()
    }

    pub fn directory_path(&self, directory: Directory) -> Vec<u8> {
        let mut path = Vec::new();
        self.append_directory(&mut path, directory);
        path
    }

    fn append_directory(&self, out: &mut Vec<u8>, directory: Directory) {
        append!(out, "survey-{:04}/", self.survey_of(directory));
        match directory {
            Directory::Own { writer, number } => append!(out, "{writer:04}-{number:05}"),
            Directory::Shared { .. } => out.extend_from_slice(b"shared"),
        }
    }

    pub fn append_name(&self, out: &mut Vec<u8>, file: FileId) {
        if self.job.shape.random_names {
            append!(out, "{:016x}", draw::scramble(file.0));
        } else if self.job.shape.interleaved_names {
            append!(out, "{:08}.{:04}", file.serial(), file.writer());
        } else {
            append!(out, "{:04}-{:08}", file.writer(), file.serial());
        }
    }

    pub fn append_path(&self, out: &mut Vec<u8>, file: FileId) {
        self.append_directory(out, self.directory(file));
        out.push(b'/');
        self.append_name(out, file);
    }

    pub fn path(&self, file: FileId) -> Vec<u8> {
        let mut path = Vec::with_capacity(48);
        self.append_path(&mut path, file);
        path
    }

    /// Its path from the root, as a search gives it.
    pub fn name(&self, file: FileId) -> String {
        format!("{}/{}", self.top, self.path(file).escape_ascii())
    }

    /// The file that has exactly this path from the root.
    pub fn identify(&self, path: &[u8]) -> Option<FileId> {
        let path = path.strip_prefix(self.top.as_bytes())?.strip_prefix(b"/")?;
        let name = str::from_utf8(path.rsplit(|&byte| byte == b'/').next()?).ok()?;
        let file = if self.job.shape.random_names {
            FileId(draw::scramble(u64::from_str_radix(name, 16).ok()?))
        } else {
            let (writer, serial) =
                name.split_once('-').or_else(|| name.split_once('.').map(|(a, b)| (b, a)))?;
            FileId::new(writer.parse().ok()?, serial.parse().ok()?)
        };
        (file.writer() < self.job.writers() && self.path(file) == path).then_some(file)
    }
}

#[cfg(test)]
impl Workload {
    pub fn for_test(flags: &str) -> Self {
        let line = format!("ingest --config unused --secs 1 --run test {flags}");
        Self::new(<super::Args as clap::Parser>::parse_from(line.split(' ')).job().unwrap())
    }
}

#[cfg(test)]
mod tests;
