//! Who leads and who may do I/O, as the keys of the object `shoal.ID` beside the image. Every call blocks.
//!
//! | Key | Holds |
//! |---|---|
//! | `lead/term`, `lead/beat`, `lead/address` | The [`Lead`]. The beat is random, and changes whenever the others do. |
//! | `lead/history` | Drawn with the first term, and again by each claim. |
//! | `lead/stamp`, `lead/branch` | A count that the image has reached, and on which branch: see `stamp`. |
//! | `lead/written` | How far the journal reaches. Damage to the image could wipe out every other trace of its last batch. |
//! | `lead/closed` | That nobody may lead until a claim ends, and the branch that the image is then to get. |
//! | `claimed` | Which further images the last claim took. |
//! | `knock` | That a node can't reach the leader. |
//! | `node/N` | That the incarnation is admitted, and not fenced. |
//! | `fenced` | The incarnations that ever were, as ranges. |
//! | `revoked/ID` | That this key of a machine is revoked. |
//! | `client/ADDRESS` | The [`Access`] for which that client has the image open. |
//!
//! Values are `postcard`, and absent when they are zero or empty. Each change is one RADOS operation, which
//! compares some keys before it sets others: a leader's compare the term. A client is *listed* before its
//! first I/O, by an operation that compares its access. So whoever has taken that access away finds all who
//! had it. They stay listed until they are shut out, so a fence that is cut short is finished by the next.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use shoal_env::Env;
use shoal_format::note::Note;
use shoal_format::{Incarnation, Term, codec};

use super::entry::{Entry, Furthest, Pair, pair, value};
use super::fenced;
use super::image::Image;
use super::stamp::HEADER_BYTES;
use crate::{Access, Lead, Written};

pub const TERM: &str = "lead/term";
pub const BEAT: &str = "lead/beat";
pub const ADDRESS: &str = "lead/address";
pub const HISTORY: &str = "lead/history";
pub const STAMP: &str = "lead/stamp";
pub const BRANCH: &str = "lead/branch";
pub const WRITTEN: &str = "lead/written";
pub const CLOSED: &str = "lead/closed";
const CLAIMED: &str = "claimed";
const KNOCK: &str = "knock";
pub const FENCED: &str = "fenced";
pub const NODE: &str = "node/";
pub const CLIENT: &str = "client/";

/// A stamp that no image reaches.
const ROLLED_BACK: u64 = u64::MAX;
/// Far less than any leader's timeout.
const BEAT_TIME: Duration = Duration::from_millis(50);
/// More than any network takes in one packet.
const LONG_BYTES: usize = 64 << 10;

pub struct Record {
    pub entry: Entry,
    /// Read-only, and so never fenced.
    pub image: Arc<Image>,
    pub history: OnceLock<u64>,
    /// The highest stamp that this process has found in the image.
    pub furthest: AtomicU64,
    /// As last read. It changes only along with the history.
    pub branch: AtomicU64,
    /// The furthest that has been read.
    pub written: Mutex<Option<Written>>,
    pub noting: Mutex<()>,
    /// Held while the stamp is repeated in the tail, which no sync must wait for.
    pub repeating: Mutex<()>,
    /// This process has noted the image's `home`.
    pub is_home_noted: AtomicBool,
}

fn admission(node: Incarnation, admitted: bool) -> Pair {
    pair(format!("{NODE}{}", node.0), admitted)
}

impl Record {
    pub fn new(env: &Env, image: Arc<Image>) -> Self {
        Self {
            entry: Entry::new(env, image.pool().clone(), &image.id, image.data_pool),
            image,
            history: OnceLock::new(),
            furthest: 0.into(),
            branch: 0.into(),
            written: Mutex::default(),
            noting: Mutex::default(),
            repeating: Mutex::default(),
            is_home_noted: false.into(),
        }
    }

    pub fn read(&self) -> io::Result<(Lead, Furthest)> {
        let known = self.history.get();
        let keys = self.entry.keys("lead/")?;
        match value(&keys, HISTORY)? {
            history if known.is_some_and(|known| *known != history) => {
                return Err(io::Error::other("it was rolled back, or replaced, since this process began"));
            }
            0 => {}
            history => _ = self.history.set(history),
        }
        let lead =
            Lead { term: value(&keys, TERM)?, beat: value(&keys, BEAT)?, address: value(&keys, ADDRESS)? };
        let furthest = Furthest::of(&keys)?;
        self.branch.store(furthest.stamp.branch, SeqCst);
        if let Some(written) = furthest.written {
            written.add_to(&mut self.written.lock());
        }
        Ok((lead, furthest))
    }

    /// Learns nothing, but returns only if long packets get through, both ways.
    pub fn ask_at_length(&self) -> io::Result<()> {
        self.entry.keys(&"?".repeat(LONG_BYTES))?;
        self.image.read(HEADER_BYTES, LONG_BYTES).map(drop)
    }

    /// Lists a client, if it may have that access.
    pub fn list(&self, address: &str, access: Access) -> io::Result<()> {
        let provided = match access {
            Access::Observer => return Ok(()),
            Access::Leader(term) => pair(TERM, term),
            Access::Node(node) => admission(node, true),
        };
        let listed = self
            .entry
            .change(vec![provided], vec![(format!("{CLIENT}{address}"), codec::encode(&access))])?;
        if listed { Ok(()) } else { Err(fenced()) }
    }

    pub fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> io::Result<bool> {
        loop {
            let (lead, furthest) = self.read()?;
            if furthest.is_closed() {
                return Ok(false);
            }
            if lead.term == term && seen.is_none() {
                break;
            }
            if lead.term >= term || seen.is_some_and(|seen| *seen != lead) {
                return Ok(false);
            }
            let mut provided = vec![pair(TERM, lead.term)];
            provided.extend(seen.map(|seen| pair(BEAT, seen.beat)));
            let mut set = vec![pair(TERM, term), self.entry.beat(), pair(ADDRESS, Some(address))];
            set.extend((lead.term == Term(0)).then(|| pair(HISTORY, self.entry.env.random() | 1)));
            if self.entry.change(provided, set)? {
                break;
            }
        }
        // This takes about as long as a standby waits. If we were silent meanwhile it would take over,
        // and be silent in its turn.
        let (fencing, ended) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while ended.recv_timeout(BEAT_TIME) == Err(mpsc::RecvTimeoutError::Timeout)
                    && self.confirm_lead(term).is_ok()
                {}
            });
            let _fencing = fencing;
            self.entry.shut_out(|access| matches!(access, Access::Leader(earlier) if earlier < term))
        })?;
        Ok(true)
    }

    pub fn confirm_lead(&self, term: Term) -> io::Result<()> {
        self.entry.change_as_leader(term, vec![self.entry.beat()])
    }

    pub fn resign(&self, term: Term) -> io::Result<()> {
        self.entry.change_as_leader(term, vec![self.entry.beat(), pair(ADDRESS, None::<&str>)])
    }

    pub fn knock(&self) -> io::Result<()> {
        self.entry.change(Vec::new(), vec![pair(KNOCK, true)]).map(drop)
    }

    pub fn take_knocks(&self) -> io::Result<bool> {
        Ok(value(&self.entry.keys(KNOCK)?, KNOCK)?
            && self.entry.change(Vec::new(), vec![pair(KNOCK, false)])?)
    }

    pub fn note_of_claim(&self, new: Option<Note>) -> io::Result<Option<Note>> {
        if new.is_some() {
            self.entry.change(Vec::new(), vec![pair(CLAIMED, new)])?;
        }
        value(&self.entry.keys(CLAIMED)?, CLAIMED)
    }

    pub fn note_stamp(&self, term: Term, stamp: u64) -> io::Result<()> {
        self.entry.change_as_leader(term, vec![pair(STAMP, stamp)])
    }

    /// A batch supersedes the last claim's note, which would outlast a rollback.
    pub fn note_written(&self, term: Term, written: Written) -> io::Result<()> {
        self.entry.change_as_leader(term, vec![pair(WRITTEN, Some(written)), pair(CLAIMED, None::<Note>)])
    }

    /// Unless a claim has come meanwhile.
    pub fn note_rollback(&self) -> io::Result<()> {
        let history = pair(HISTORY, self.history.get().copied().unwrap_or(0));
        self.entry.change(vec![history], vec![pair(STAMP, ROLLED_BACK)]).map(drop)
    }

    pub fn admit(&self, term: Term, nodes: &[Incarnation]) -> io::Result<()> {
        self.change_members(term, |fenced| {
            nodes.iter().filter(|node| !fenced.contains(&node.0)).map(|node| admission(*node, true)).collect()
        })
    }

    pub fn fence(&self, term: Term, nodes: &[Incarnation]) -> io::Result<()> {
        self.change_members(term, |mut fenced| {
            fenced.extend(nodes.iter().map(|node| node.0..=node.0));
            nodes.iter().map(|node| admission(*node, false)).chain([pair(FENCED, fenced)]).collect()
        })?;
        self.entry.shut_out(|access| matches!(access, Access::Node(node) if nodes.contains(&node)))
    }

    /// Starts again if another fence comes between the look and the change, or an admission could undo it.
    fn change_members(
        &self,
        term: Term,
        set: impl Fn(RangeInclusiveSet<u64>) -> Vec<Pair>,
    ) -> io::Result<()> {
        loop {
            let before: RangeInclusiveSet<u64> = value(&self.entry.keys(FENCED)?, FENCED)?;
            if self.entry.change(vec![pair(TERM, term), pair(FENCED, before.clone())], set(before))? {
                return Ok(());
            }
            if self.read()?.0.term != term {
                return Err(fenced());
            }
        }
    }
}
