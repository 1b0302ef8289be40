//! What a store keeps besides sectors: the lead, the admissions, the fences, and its own history.
//!
//! It is saved whole, as two copies that each fill whole sectors:
//! the checksum of the rest (`u64`, XXH3), then [`State`] in `postcard`, then zeros.

use std::collections::VecDeque;
use std::io;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use shoal_format::limits::SECTOR;
use shoal_format::reservation::{Access, Lead, Progress, Unwelcome, Written};
use shoal_format::{Incarnation, Term, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::Medium;

/// The boots that are remembered. Progress from before them is judged by its count of flushes alone.
const HISTORY: usize = 256;
/// The leaders that are.
const TAKEOVERS: usize = 32;
/// The beat counts confirmations in its low bits, and boots above them. So it needn't be saved, and
/// yet never repeats. At a thousand a second these bits last 34 years.
const BEAT_BITS: u32 = 40;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub lead: Lead,
    /// That of the call that took the lead.
    token: u64,
    admitted: RangeInclusiveSet<u64>,
    /// Kept for ever, or an admission that was sent twice could undo a fence. Incarnations are
    /// numbered in order, so the ranges are few.
    fenced: RangeInclusiveSet<u64>,
    pub progress: Progress,
    /// Where each earlier boot ended.
    history: VecDeque<Progress>,
    /// A client has shown that the disk was once further on.
    pub rolled_back: bool,
    /// The furthest that anybody has heard the journal to reach. It is saved only along with other changes.
    pub written: Option<Written>,
    /// Where each leader found the journal to end, oldest first.
    takeovers: VecDeque<Written>,
}

impl State {
    /// Loads the state, and records that a new boot has begun. The numbers must be random.
    pub fn boot(medium: &dyn Medium, [disk, boot_id]: [u64; 2]) -> io::Result<Self> {
        let flushes = medium.flush()?;
        let mut state = match Self::load(medium)? {
            Some(state) if state.rolled_back => {
                let remedy = "or accept the rollback, and lose them";
                return Err(io::Error::other(format!("{}, {remedy}", Unwelcome::RolledBack)));
            }
            Some(state) => state,
            None if flushes == 0 => {
                Self { progress: Progress { disk, ..Progress::default() }, ..Self::default() }
            }
            None => return Err(damaged("missing")),
        };
        state.progress.flushes = flushes;
        state.history.push_back(state.progress);
        if state.history.len() > HISTORY {
            state.history.pop_front();
        }
        state.progress = Progress { boot: state.progress.boot + 1, boot_id, ..state.progress };
        if state.lead.term > Term(0) {
            state.lead.beat = state.progress.boot << BEAT_BITS;
        }
        medium.save_state(&state.encode())?;
        Ok(state)
    }

    pub fn accept_rollback(medium: &dyn Medium, disk: u64) -> io::Result<()> {
        let mut state = Self::load(medium)?.ok_or_else(|| damaged("missing"))?;
        (state.progress.disk, state.rolled_back) = (disk, false);
        (state.written, state.takeovers) = Default::default();
        medium.save_state(&state.encode())
    }

    pub fn load(medium: &dyn Medium) -> io::Result<Option<Self>> {
        medium.load_state()?.map(|bytes| Self::decode(&bytes).ok_or_else(|| damaged("damaged"))).transpose()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut copy = codec::encode_onto(self, vec![0; 8]);
        copy.resize(copy.len().next_multiple_of(SECTOR as usize), 0);
        let checksum = xxh3_64(&copy[8..]);
        copy[..8].copy_from_slice(&checksum.to_le_bytes());
        copy.repeat(2)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        <[_; 2]>::from(bytes.split_at(bytes.len() / 2)).into_iter().find_map(|copy| {
            let (checksum, rest) = copy.split_first_chunk()?;
            (u64::from_le_bytes(*checksum) == xxh3_64(rest)).then_some(())?;
            // One from before format 9 ends two fields sooner.
            Some(codec::decode_front(&[rest, &[0, 0]].concat(), "store state").ok()?.0)
        })
    }

    pub fn allows(&self, access: Access) -> bool {
        match access {
            Access::Observer => true,
            Access::Leader(term) => term == self.lead.term,
            Access::Node(Incarnation(node)) => self.admitted.contains(&node) && !self.fenced.contains(&node),
        }
    }

    /// Whether this disk has all that a client was told it had.
    pub fn vouch_for(&self, seen: Progress) -> Result<(), Unwelcome> {
        if seen.disk != self.progress.disk {
            return Err(Unwelcome::OtherDisk);
        }
        if self.has_reached(seen) {
            return Ok(());
        }
        // A client that waited for a leader on an old copy must not make the true disk shut itself.
        let start = self.history.back().copied().unwrap_or_default();
        let saw_less = seen.flushes < start.flushes && seen.saves <= start.saves;
        Err(if saw_less { Unwelcome::MetOlderCopy } else { Unwelcome::RolledBack })
    }

    /// Whether this disk was once at `seen`. Its id is left out, since accepting a rollback changes that.
    pub fn has_reached(&self, seen: Progress) -> bool {
        // Against the end of that boot and not the present, which other clients may have pushed past it.
        match self.history.iter().chain([&self.progress]).find(|end| end.boot == seen.boot) {
            Some(end) => {
                end.boot_id == seen.boot_id && end.flushes >= seen.flushes && end.saves >= seen.saves
            }
            None => seen.boot < self.progress.boot && seen.flushes <= self.progress.flushes,
        }
    }

    pub fn take_lead(&mut self, term: Term, address: String, seen: Option<Lead>, token: u64) -> bool {
        if term == self.lead.term {
            return seen.is_none() || token == self.token;
        }
        let takes = term > self.lead.term && seen.is_none_or(|seen| seen == self.lead);
        if takes {
            let beat = (self.lead.beat + 1).max(self.progress.boot << BEAT_BITS);
            (self.lead, self.token) = (Lead { term, beat, address: Some(address) }, token);
        }
        takes
    }

    /// Fails if a later leader has carried on from an earlier place.
    pub fn hear(&mut self, written: Written) -> Result<(), Unwelcome> {
        let lacks = |found: &Written| found.term > written.term && written.is_beyond(found.volume, found.end);
        if written.is_sound() && self.takeovers.iter().any(lacks) {
            return Err(Unwelcome::RolledBack);
        }
        written.add_to(&mut self.written);
        Ok(())
    }

    pub fn take_journal(&mut self, found: Written) -> bool {
        let is_whole = !self.written.is_some_and(|written| written.is_beyond(found.volume, found.end));
        if is_whole {
            self.takeovers.drain(..self.takeovers.len().saturating_sub(TAKEOVERS - 1));
            self.takeovers.push_back(found);
        }
        is_whole
    }

    pub fn admit(&mut self, nodes: &[Incarnation]) {
        self.admitted.extend(nodes.iter().map(|node| node.0..=node.0));
    }

    pub fn fence(&mut self, nodes: &[Incarnation]) {
        self.fenced.extend(nodes.iter().map(|node| node.0..=node.0));
    }
}

fn damaged(how: &str) -> io::Error {
    let why = format!("the store's record of who is fenced is {how}; restore its directory");
    io::Error::new(io::ErrorKind::InvalidData, why)
}
