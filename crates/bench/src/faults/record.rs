//! The record: what every client sent, and what it got.
//!
//! Each life of a mount has a file. A call is written there before it is made and its answer after,
//! so the record is true up to any moment: after a client is killed, or while it still runs.

use std::collections::HashMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::item::{Facet, Item, Name, Phase, Stage, Stages};

/// Microseconds from the start of the run.
pub type Time = i64;
pub const SECOND: Time = 1_000_000;
/// Later than any other time, with room to add to it.
pub const NEVER: Time = Time::MAX / 2;

pub fn seconds(time: Time) -> f64 {
    (time / 1000) as f64 / 1000.0
}

/// One mount of one node, from when its clients opened it until it died.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Life {
    pub node: u32,
    pub born_ms: u32,
}

/// A value that is written once in the whole run. The default is what registers start with.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value {
    pub life: Life,
    pub serial: u32,
}

/// A directory, a log and a tag that all nodes use for a few seconds, and look back at for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    pub shelf: u32,
    pub epoch: u32,
}

/// Something that holds one [`Value`], and that any node may change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register {
    pub shelf: u32,
    pub kind: Kind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A file's contents, overwritten in place.
    Data,
    /// A file's time, which the kernel caches.
    Time,
    /// A name, which the kernel caches too, replaced by renaming a new file onto it.
    Name,
    Tag,
    /// Like `Data`, but only changed under `flock`, having been read under it.
    Counter,
    /// Like `Data`, but read through a mapping that lasts as long as the mount.
    Mapped,
    /// Like `Counter`, but read and stored to through such a mapping.
    Stored,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sync {
    File,
    Data,
    Directory,
    Write,
    Mount,
    /// The same `syncfs`, where the kernel answers by itself. It vouches for as much, but succeeds on a dead mount too.
    UnheardMount,
}

/// Whatever takes effect does so in a single system call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Sync(Sync),
    Lock(Register),
    Read(Register),
    /// `after` is what a counter was found to hold.
    Write {
        register: Register,
        value: Value,
        after: Option<Value>,
    },
    /// Searches for a tag register by the value just read from it, or by one read before that.
    Find {
        register: Register,
        value: Value,
        outdated: bool,
    },
    Advance(Item, Stage),
    Inspect {
        item: Item,
        name: Name,
        facet: Facet,
    },
    List(Group),
    Search(Option<Group>, Option<Phase>),
    Append(Group, Value),
    ReadLog(Group),
    /// Takes up space, in a file that nobody reads.
    Hoard,
    /// Deletes that file.
    Release,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Value(Value),
    Found(bool),
    /// Whether the name was there, and the stages at which the facet is as it was seen.
    Seen(Option<Stages>),
    Items(Box<[(Item, Name)]>),
    Values(Box<[Value]>),
    /// A search was refused, as P5 allows.
    Retry,
    /// What nobody ever wrote.
    Garbled(Box<str>),
    Failed(i32),
    /// The record ends first.
    Pending,
    /// There was no space, in a run that sets out to use it up.
    Full,
    /// A shared mapping was refused, by a mount that the manual says has none of that kind.
    Unmappable,
}

#[derive(Debug, Clone)]
pub struct Op {
    pub life: Life,
    pub start: Time,
    /// [`NEVER`] while pending.
    pub end: Time,
    pub call: Call,
    pub answer: Answer,
}

impl Op {
    /// Otherwise it may have taken effect or not.
    pub fn is_answered(&self) -> bool {
        !matches!(self.answer, Answer::Failed(_) | Answer::Pending)
    }
}

#[derive(Serialize, Deserialize)]
enum Line {
    Sent(u8, Time, Call),
    Got(u8, Time, Answer),
}

pub struct Recorder(File);

impl Recorder {
    pub fn create(dir: &Path, life: Life) -> io::Result<Self> {
        let mut file = File::options().create_new(true).append(true).open(dir.join(life.to_string()))?;
        file.write_all(&postcard::to_stdvec(&life).map_err(io::Error::other)?)?;
        Ok(Self(file))
    }

    pub fn sent(&self, client: u8, time: Time, call: Call) -> io::Result<()> {
        self.write(&Line::Sent(client, time, call))
    }

    pub fn got(&self, client: u8, time: Time, answer: Answer) -> io::Result<()> {
        self.write(&Line::Got(client, time, answer))
    }

    fn write(&self, line: &Line) -> io::Result<()> {
        (&self.0).write_all(&postcard::to_stdvec(line).map_err(io::Error::other)?)
    }
}

/// The calls recorded in `dirs`, as they stood at `until`, by when they started.
pub fn load(dirs: &[PathBuf], until: Time) -> Result<Vec<Op>> {
    let mut ops = Vec::new();
    for dir in dirs {
        for entry in fs::read_dir(dir).with_context(|| format!("can't read {}", dir.display()))? {
            let path = entry?.path();
            load_life(&fs::read(&path)?, until, &mut ops)
                .with_context(|| format!("in {}", path.display()))?;
        }
    }
    ops.sort_unstable_by_key(|op| op.start);
    Ok(ops)
}

fn load_life(bytes: &[u8], until: Time, ops: &mut Vec<Op>) -> Result<()> {
    let Ok((life, mut rest)) = postcard::take_from_bytes::<Life>(bytes) else { return Ok(()) };
    let mut pending = HashMap::new();
    loop {
        let line;
        (line, rest) = match postcard::take_from_bytes(rest) {
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(()),
            taken => taken?,
        };
        match line {
            Line::Sent(_, time, _) | Line::Got(_, time, _) if time > until => {}
            Line::Sent(client, start, call) => {
                ensure!(pending.insert(client, ops.len()).is_none(), "a client made two calls at once");
                ops.push(Op { life, start, end: NEVER, call, answer: Answer::Pending });
            }
            Line::Got(client, end, answer) => {
                let op = &mut ops[pending.remove(&client).context("there is an answer to no call")?];
                (op.end, op.answer) = (end, answer);
            }
        }
    }
}

impl fmt::Display for Life {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.node, self.born_ms)
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.life, self.serial)
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Value {
    pub fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('-').map(|number| number.parse().ok());
        let mut next = || numbers.next().flatten();
        let value = Self { life: Life { node: next()?, born_ms: next()? }, serial: next()? };
        (value.to_string() == text).then_some(value)
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { life, start, end, call, answer } = self;
        write!(f, "[mount {life}, {:.6}..", *start as f64 / 1e6)?;
        if *end < NEVER {
            write!(f, "{:.6}", *end as f64 / 1e6)?;
        }
        write!(f, " s: {call:?} gave {:.160}]", format!("{answer:?}"))
    }
}
