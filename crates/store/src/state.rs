//! What a store keeps besides sectors: the lead, the admissions, the fences, the revoked keys, its own history, and its roster.
//!
//! It is saved whole, as two copies that each fill whole sectors:
//! the checksum of the rest (`u64`, XXH3), then [`State`] and [`Relatives`] in `postcard`, then zeros.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use shoal_format::limits::SECTOR;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::reservation::{Access, Lead, Progress, Unwelcome, Written};
use shoal_format::witness::{ClaimKind, Fork, Member, Past, Roster, Signing, WitnessId};
use shoal_format::{Incarnation, Term, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::Medium;

/// The boots that are remembered.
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
    pub past: Past,
    /// A client has shown that the disk was once further on.
    pub rolled_back: bool,
    /// The furthest that anybody has heard the journal to reach. It is saved only along with other changes.
    pub written: Option<Written>,
    /// Where each leader found the journal to end, oldest first.
    takeovers: VecDeque<Written>,
    /// Only a volume's first disk has one.
    pub roster: Option<Roster>,
    pub copy: Option<Fork>,
    since_claim: SinceClaim,
    pub revoked: BTreeSet<KeyId>,
    /// How far the disk had come when this process found it.
    #[serde(skip)]
    pub found: Progress,
}

/// What a store knows of other machines. Release 0.2.0 passes over this, and drops it as it saves.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Relatives {
    /// For a further disk: where the last leader reached the first disk's store.
    pub first_store: Option<String>,
    /// See [`RollCall::originals`](shoal_format::witness::RollCall::originals).
    pub originals: BTreeMap<WitnessId, Member>,
    /// See [`Lineage::note_of_claim`](shoal_disk::Lineage::note_of_claim).
    pub claimed: Option<Note>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum SinceClaim {
    /// Or it has never been claimed as a copy.
    #[default]
    Led,
    /// The claim that made it a copy may have been interrupted.
    UnledCopy,
    /// As `Led`. Stored states may have this, with a time that nothing reads.
    LedAt(Duration),
}

impl State {
    /// Loads the state, as of the end of the last boot. It saves nothing. `disk` must be random.
    pub fn find(medium: &dyn Medium, disk: u64) -> io::Result<(Self, Relatives)> {
        let flushes = medium.flush()?;
        let (mut state, relatives) = match Self::load(medium)? {
            Some(state) => state,
            None if flushes == 0 => {
                let now = Progress { disk, ..Progress::default() };
                (Self { past: Past { now, boots: Vec::new() }, ..Self::default() }, Relatives::default())
            }
            None => return Err(damaged("missing")),
        };
        state.past.now.flushes = flushes;
        state.found = state.past.now;
        Ok((state, relatives))
    }

    /// `boot_id` must be random.
    pub fn begin_boot(&mut self, boot_id: u64) {
        let Past { now, boots } = &mut self.past;
        boots.drain(..boots.len().saturating_sub(HISTORY - 1));
        boots.push(*now);
        *now = Progress { boot: now.boot + 1, boot_id, ..*now };
    }

    /// For a boot that is about to serve. Standbys then give the leader its full time to come back.
    pub fn move_beat(&mut self) {
        if self.lead.term > Term(0) {
            self.lead.beat = self.past.now.boot << BEAT_BITS;
        }
    }

    /// Takes on what all the witnesses have signed. `disk` must be random.
    pub fn open(&mut self, Signing { claim, roster }: &Signing, disk: u64) {
        let leader = roster.leader.filter(|leader| roster.members.contains_key(leader));
        self.roster = Some(Roster { opened: self.past.now.boot, leader, ..roster.clone() });
        // The leader may not be on the new roster.
        if (claim.is_some() || leader != roster.leader) && self.lead.address.take().is_some() {
            self.lead.term = self.lead.term.next();
        }
        self.move_beat();
        claim.iter().filter(|kind| kind.overrules()).for_each(|kind| self.overrule(kind, disk));
    }

    /// Forgets what the disk is known to lack. With its new id, no client that knew it before is let in.
    pub fn overrule(&mut self, kind: &ClaimKind, disk: u64) {
        (self.past.now.disk, self.rolled_back) = (disk, false);
        (self.written, self.takeovers) = Default::default();
        let last_node = Incarnation(self.admitted.last().map_or(0, |last| *last.end()));
        self.copy = kind.copy(None).map(|copy| Fork { last_node, ..copy.clone() });
        if self.copy.is_some() {
            self.since_claim = SinceClaim::UnledCopy;
        }
    }

    /// Whether it is a further disk that a copy of this name is using, and would be left without.
    pub fn is_part_of_copy(&self, name: &str) -> bool {
        self.roster.is_none()
            && self.since_claim != SinceClaim::UnledCopy
            && self.copy.as_ref().is_some_and(|copy| copy.name == name)
    }

    pub fn enrol(&mut self, id: WitnessId, member: Member) {
        if let Some(roster) = &mut self.roster {
            roster.members.insert(id, member);
        }
    }

    pub fn load(medium: &dyn Medium) -> io::Result<Option<(Self, Relatives)>> {
        medium.load_state()?.map(|bytes| Self::decode(&bytes).ok_or_else(|| damaged("damaged"))).transpose()
    }

    pub fn encode(&self, relatives: &Relatives) -> Vec<u8> {
        let mut copy = codec::encode_onto(&(self, relatives), vec![0; 8]);
        copy.resize(copy.len().next_multiple_of(SECTOR as usize), 0);
        let checksum = xxh3_64(&copy[8..]);
        copy[..8].copy_from_slice(&checksum.to_le_bytes());
        copy.repeat(2)
    }

    fn decode(bytes: &[u8]) -> Option<(Self, Relatives)> {
        <[_; 2]>::from(bytes.split_at(bytes.len() / 2)).into_iter().find_map(|copy| {
            let (checksum, rest) = copy.split_first_chunk()?;
            (u64::from_le_bytes(*checksum) == xxh3_64(rest)).then_some(())?;
            // An earlier release's ends sooner. Fields are only ever added, so it can read ours too.
            Some(codec::decode_front(&[rest, &[0; 16]].concat(), "store state").ok()?.0)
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
        if seen.disk != self.past.now.disk {
            return Err(Unwelcome::OtherDisk);
        }
        if self.past.has_reached(seen) {
            return Ok(());
        }
        // A client that waited for a leader on an old copy must not make the true disk shut itself.
        let saw_less = seen.flushes < self.found.flushes && seen.saves <= self.found.saves;
        Err(if saw_less { Unwelcome::MetOlderCopy } else { Unwelcome::RolledBack })
    }

    pub fn take_lead(&mut self, term: Term, address: String, seen: Option<Lead>, token: u64) -> bool {
        if term == self.lead.term {
            return seen.is_none() || token == self.token;
        }
        let takes = term > self.lead.term && seen.is_none_or(|seen| seen == self.lead);
        if takes {
            let beat = (self.lead.beat + 1).max(self.past.now.boot << BEAT_BITS);
            (self.lead, self.token) = (Lead { term, beat, address: Some(address) }, token);
            self.since_claim = SinceClaim::Led;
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
