//! What a destination knows of itself. It is an attribute of its top directory, since a file would be one too many.
//!
//! Its times are by the clock that the destination's file system stamps inodes with.

use std::fs::{File, FileTimes};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, SystemTime};

use rustix::fs::XattrFlags;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use shoal_format::codec;

use crate::history::History;
use crate::source::{Identity, Source, is_home};
use crate::tree::{Entry, Time, Tree};

/// Only root can see or set it.
pub const XATTR: &str = shoal_files::attributes::BACKUP_MARKER;
/// What was copied in this time before an interruption is compared again.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// An attribute has little room.
const MAX_ATTEMPTS: usize = 16;
const COMPACT_ATTEMPTS: usize = 4;
/// The end of an attempt that has yet to say when it ended.
const UNENDED: Time = (i64::MAX, 0);
/// Begins a value that isn't JSON. Its fields have no names, so a change to them takes another such word.
const COMPACT: &[u8] = b"v2:";
/// That of release 0.3.0, which lacks the last field.
const FORMER_COMPACT: &[u8] = b"v1:";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marker {
    /// Part of the names of this backup's snapshots.
    pub id: u32,
    source: Identity,
    /// The snapshot of the last complete run. The destination is equal to it only while there is no `run`, and but for the `exceptions`.
    pub equals: Option<String>,
    pub run: Option<Run>,
    /// The run is over an earlier backup, so it will meet files that have to go.
    pub may_remove: bool,
    /// Whatever last changed before this is as a run has left it.
    pub verified: Time,
    pub top_mtime: Time,
    /// For each attempt at the latest run, when it began, and up to when its work was on the disk.
    pub synced: Vec<(Time, Time)>,
    /// Likewise for earlier runs since `verified`.
    #[serde(default)]
    pub unverified: Vec<(Time, Time)>,
    /// The name of their list. Its paths are those of `equals`.
    pub exceptions: Option<String>,
    /// As of the last complete run.
    pub history: Option<History>,
    /// Every copy says whether its original is immutable. Release 0.2.0 drops both that and this.
    #[serde(default)]
    pub has_flags: bool,
    /// The latest run's [`Source::home`].
    pub home: Option<String>,
    /// Whose turn it is to be read back.
    #[serde(default)]
    pub turn: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub snapshot: String,
    /// All that is moved has left its old place, so another file may be there.
    pub has_detached: bool,
    pub began: Option<Time>,
    pub history: Option<History>,
}

/// The attribute's value.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Stored {
    /// Release 0.2.0 would take a run that has detached to have made its deletions. So it is shown no `equals`, and compares everything.
    Detached {
        since: String,
        #[serde(flatten)]
        marker: Marker,
    },
    Plain(Marker),
    /// Release 0.2.0 would forget the exceptions, and remove what is kept. It can't read this `id`, and prints it instead.
    WithExceptions {
        id: String,
        marker: Marker,
    },
}

impl Marker {
    /// Refuses a destination that is neither empty nor a backup of `source`. An empty one is marked.
    pub fn open(copy: &Tree, source: &Source) -> io::Result<Self> {
        let top = copy.top()?;
        let mut earlier = match top.xattr(XATTR.as_bytes()) {
            Ok(mut text) if text.starts_with(COMPACT) || text.starts_with(FORMER_COMPACT) => {
                text.extend(text.starts_with(FORMER_COMPACT).then_some(0));
                Some(codec::decode(&text[COMPACT.len()..], "backup's marker").map_err(io::Error::other)?)
            }
            Ok(text) => match serde_json::from_slice(&text)? {
                Stored::Detached { since, marker } => Some(Self { equals: Some(since), ..marker }),
                Stored::Plain(marker) | Stored::WithExceptions { marker, .. } => Some(marker),
            },
            Err(Errno::NODATA) => None,
            Err(Errno::NOTSUP) => {
                return Err(io::Error::new(
                    ErrorKind::Unsupported,
                    "its file system keeps no `trusted` extended attributes",
                ));
            }
            Err(error) => return Err(error.into()),
        };
        if let Some(marker) = &mut earlier
            && let Some(snapshot) = marker.equals.as_ref().or(marker.run.as_ref().map(|run| &run.snapshot))
            && source.was_known_as(&marker.source, snapshot)?
        {
            marker.source = source.identity.clone();
        }
        let refusal = |why| Err(io::Error::new(ErrorKind::AlreadyExists, why));
        let new = |id| {
            let new = Self { id, source: source.identity.clone(), ..Self::default() };
            new.save(copy).map(|_| new)
        };
        match (earlier, top.names()?.is_empty()) {
            (Some(own), true) if own.is_of(source) => new(own.id),
            (Some(own), false) if own.is_of(source) => Ok(own),
            (_, true) => new(rand::random()),
            (Some(_), false) => {
                refusal("it holds a backup of another volume or directory, or of another copy of this volume")
            }
            (None, false) => refusal("it is neither empty nor an earlier backup; name a new directory"),
        }
    }

    /// A copy of a `shoal up` directory needs no claim, and so has its original's identity. One that was moved has left none behind.
    fn is_of(&self, source: &Source) -> bool {
        let is_elsewhere = |(former, present): (&String, &String)| {
            Path::new(former)
                .canonicalize()
                .is_ok_and(|former| former != Path::new(present) && is_home(&former))
        };
        self.source == source.identity
            && !self.home.as_ref().zip(source.home.as_ref()).is_some_and(is_elsewhere)
    }

    /// Durably. Gives the present time.
    pub fn save(&self, copy: &Tree) -> io::Result<Time> {
        let top = File::open(copy.top()?.path())?;
        let (id, marker) = ("only Shoal 0.3.0 or later can finish this backup".into(), self.clone());
        let stored = if self.exceptions.is_some() {
            Stored::WithExceptions { id, marker }
        } else if let Some(since) = self.equals.clone()
            && self.run.as_ref().is_some_and(|run| run.has_detached)
        {
            Stored::Detached { since, marker: Self { equals: None, may_remove: true, ..marker } }
        } else {
            Stored::Plain(marker)
        };
        let set = |value: &[u8]| rustix::fs::fsetxattr(&top, XATTR, value, XattrFlags::empty());
        let is_too_long = |outcome: &_| matches!(outcome, Err(Errno::NOSPC | Errno::TOOBIG | Errno::RANGE));
        let mut outcome = set(&serde_json::to_vec(&stored)?);
        if is_too_long(&outcome) {
            outcome = set(&self.compact());
        }
        match outcome {
            // The top's own tags share its room. They are set again as the run ends.
            Err(Errno::NOSPC) => copy.top()?.remove_user_xattrs().and_then(|()| Ok(set(&self.compact())?))?,
            outcome => outcome?,
        }
        // Setting the value that an attribute has needn't count as a change.
        top.set_times(FileTimes::new().set_accessed(SystemTime::now()))?;
        top.sync_all()?;
        Ok(copy.top()?.ctime())
    }

    /// For a file system with 1 KiB for all of a file's attributes. Earlier releases refuse it.
    fn compact(&self) -> Vec<u8> {
        // Once a run has been interrupted, `unverified` covers all its attempts. These only save comparing again.
        let synced = self.synced.iter().copied().take(COMPACT_ATTEMPTS).collect();
        [COMPACT, &codec::encode(&Self { synced, ..self.clone() })].concat()
    }

    /// A time after that of all changes so far, and not after that of any later one.
    pub fn next_tick(&self, copy: &Tree) -> io::Result<Time> {
        let first = self.save(copy)?;
        loop {
            std::thread::sleep(Duration::from_millis(2));
            match self.save(copy)? {
                now if now != first => return Ok(now),
                _ => {}
            }
        }
    }

    /// Saves itself, and then records from time to time how much of `work` is on the disk.
    pub fn syncing(&mut self, copy: &Tree, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (began, (working, ended)) = (self.next_tick(copy)?, channel::<()>());
        self.synced.truncate(MAX_ATTEMPTS - 1);
        self.synced.insert(0, (began, began));
        std::thread::scope(|scope| {
            let syncer = scope.spawn(move || {
                loop {
                    let is_last = ended.recv_timeout(SYNC_INTERVAL) != Err(RecvTimeoutError::Timeout);
                    let now = self.next_tick(copy)?;
                    copy.sync()?;
                    self.synced[0].1 = now;
                    self.save(copy)?;
                    if is_last {
                        return Ok(());
                    }
                }
            });
            let outcome = work();
            drop(working);
            outcome.and(syncer.join().expect("it doesn't panic"))
        })
    }

    /// Saves itself. What `work` then changes counts as the latest attempt's, even if we are killed meanwhile.
    pub fn prolonging_attempt(
        &mut self,
        copy: &Tree,
        work: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.unverified.insert(0, (self.synced[0].1, UNENDED));
        self.save(copy)?;
        work()?;
        let now = self.next_tick(copy)?;
        copy.sync()?;
        self.unverified.remove(0);
        self.synced[0].1 = now;
        self.save(copy).map(drop)
    }

    /// An attempt that was killed hasn't said when it ended. So all that has changed since its run began counts as its work.
    pub fn own_unfinished_run(&mut self, copy: &Tree) -> io::Result<()> {
        if let Some(run) = &self.run {
            let (began, now) = (run.began.unwrap_or(self.verified), self.next_tick(copy)?);
            self.unverified.retain(|(from, _)| *from < began);
            self.unverified.insert(0, (began, now));
        } else if self.unverified.first().is_some_and(|(_, ended)| *ended == UNENDED) {
            self.unverified[0].1 = self.next_tick(copy)?;
        }
        Ok(())
    }

    pub fn has_had_a_run(&self) -> bool {
        self.equals.is_some() || self.run.is_some() || self.may_remove
    }

    /// That of the last complete run.
    pub fn last_time(&self) -> Time {
        self.history.map_or(self.verified, |history| history.time)
    }

    /// Makes way for a new run.
    pub fn forget_run(&mut self) {
        self.run = None;
        self.unverified.splice(..0, std::mem::take(&mut self.synced));
        self.unverified.retain(|(_, ended)| *ended > self.verified);
        self.unverified.truncate(MAX_ATTEMPTS);
    }

    /// Whether one more run without a survey would make us forget what an earlier one changed.
    pub fn is_survey_due(&self) -> bool {
        self.attempts().filter(|(_, ended)| *ended > self.verified).count() >= MAX_ATTEMPTS
    }

    /// When each since `verified` began and ended. What changed meanwhile counts as the backup's own work.
    pub fn attempts(&self) -> impl Iterator<Item = (Time, Time)> {
        self.synced.iter().chain(&self.unverified).copied()
    }

    /// For a file that the run's snapshot lacks. If it was made after the run began, no backup made it.
    pub fn may_remove(&self, file: &Entry) -> bool {
        let began = self.run.as_ref().and_then(|run| run.began);
        (self.may_remove || self.equals.is_some()) && began.is_none_or(|began| file.birth() < Some(began))
    }

    /// Whether the latest run made this file, and has it on the disk as it is now.
    pub fn vouches_for(&self, file: &Entry) -> bool {
        self.synced.iter().any(|(began, synced)| file.birth() >= Some(*began) && file.ctime() < *synced)
    }
}
