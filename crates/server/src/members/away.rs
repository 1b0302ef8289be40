//! For how long a fenced node's open files are kept. `locks/table/away.rs` keeps them meanwhile.
//!
//! At first it is *away*, and all that it may have open is kept. The record that closes it says how long that lasts, so
//! every leader and lock server knows of it before any of its locks is handed on. Later records say what is left, or each
//! failover would start that time again.
//!
//! After that only [its list](shoal_format::open_files) is kept, with no limit. That ends when it is evicted, or once it
//! has *ended*: it has come back, its process is known to have exited, or another node has joined in its name.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_env::{Instant, Mark};
use shoal_format::Incarnation;
use shoal_format::features::OPEN_FILES;
use shoal_format::kernel_files::Keeps;
use shoal_format::open_files::{OpenFiles, Step, bounded};
use shoal_format::record::{Record, Refusal};

use super::Members;
use crate::locks::Holder;

/// The journal is told what is left about so many times.
const STEPS: u32 = 16;
/// A mount's list for its kernel has even the files that it opened at the last moment. But during a walk its ranges can
/// span the volume, so only this many inode numbers are kept for good.
const MOST_KERNEL_FILES: u64 = 1 << 16;

#[derive(Default)]
pub struct Countdowns {
    /// How long each has had, or will have, from when.
    times: Mutex<BTreeMap<Incarnation, (Duration, Instant)>>,
    /// Those that this leader has seen to end.
    ended: Mutex<BTreeSet<Incarnation>>,
}

impl Members {
    /// A node has joined again, and was these incarnations. They get more time until it has locked its files anew.
    pub fn note_return(&self, was: &[Incarnation], is_done: bool) {
        let left = if is_done { Duration::ZERO } else { self.settings.absence_timeout };
        let (mut times, published) = (self.countdowns.times.lock(), self.published.read());
        let absent = published.state.absent();
        for &who in
            was.iter().filter(|who| published.state.away.contains_key(who) || absent.contains_key(who))
        {
            times.insert(who, (left, self.env.now()));
            self.countdowns.ended.lock().insert(who);
        }
    }

    /// A closed node is being told so. It will join again or exit.
    pub fn note_told_of_fence(&self, who: Incarnation) {
        self.countdowns.ended.lock().insert(who);
    }

    /// Under the roster's mutex.
    pub fn note_welcome(&self, who: Incarnation) {
        self.countdowns.ended.lock().remove(&who);
    }

    /// A node's connection has ended without a word. If its own kernel did that, its process has exited.
    pub fn note_broken_connection(&self, who: Incarnation, holder: Holder, why: &io::Error) {
        // A firewall can send a reset too. So for a mount we leave it to the warden.
        let is_reset = matches!(why.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
            && !self.published.read().state.wardens.contains_key(&who);
        self.with_roster(|roster| {
            let is_latest = |seat: &super::Seat| seat.holder == Some(holder) && !seat.has_hung_up;
            if (why.kind() == ErrorKind::UnexpectedEof || is_reset)
                && roster.seats.get(&who).is_some_and(is_latest)
            {
                self.countdowns.ended.lock().insert(who);
            }
        });
    }

    /// A node is about to join under `name`. A silent one of that name is taken to be its earlier life.
    pub async fn note_newcomer(&self, name: &str) {
        let (now, longest) = (self.env.now(), self.settings.longest_silence());
        self.with_roster(|roster| {
            let (mut times, published) = (self.countdowns.times.lock(), self.published.read());
            let (state, mut ended) = (&published.state, self.countdowns.ended.lock());
            for (who, _) in state.absent().into_iter().filter(|(_, opener)| opener.name == name) {
                // It may be that very node, which has yet to lock its files anew.
                if ended.insert(who) && !state.away.contains_key(&who) {
                    times.insert(who, (2 * self.settings.lease, now));
                }
            }
            let is_silent = |who: &Incarnation| {
                roster.seats.get(who).is_some_and(|seat| seat.undeclared || now - seat.last_heard > longest)
            };
            ended.extend(
                state
                    .accounts
                    .open_nodes()
                    .filter(|(_, it)| it.name == name)
                    .map(|(who, _)| who)
                    .filter(is_silent),
            );
        });
        join_all(self.endings().into_iter().map(|record| self.journal.append(record))).await;
    }

    /// For a node that is about to be closed, after so much `silence`. Zero if nothing is to be kept for it.
    pub(super) fn time_to_return(&self, who: Incarnation, silence: Duration) -> Duration {
        let longest = self.settings.absence_timeout;
        let left = if self.wardens.is_connected(who) { longest } else { longest.saturating_sub(silence) };
        let has_ended = self.countdowns.ended.lock().contains(&who);
        if has_ended || self.files_to_keep(who).is_none() { left } else { left.max(self.settings.heartbeat) }
    }

    /// Its own list, and the narrowest ranges of its kernel's.
    fn files_to_keep(&self, who: Incarnation) -> Option<OpenFiles> {
        let mut kernels =
            self.kernel_files(who).map_or_else(Vec::new, |list| list.of(Keeps::Contents).to_vec());
        kernels.sort_by_key(|files| files.end.0 - files.start.0);
        let narrow = kernels.into_iter().scan(MOST_KERNEL_FILES, |left, files| {
            *left = left.checked_sub(files.end.0 - files.start.0)?;
            Some(files)
        });
        let state = &self.published.read().state;
        let own = state.opener(who).unwrap_or_default();
        let all = RangeSet::from_iter(own.list.files.into_iter().chain(narrow));
        let list = OpenFiles { serial: u64::MAX, files: bounded(&all, OpenFiles::MAX_RANGES) };
        Some(list).filter(|_| state.features.has(OPEN_FILES) && !all.is_empty() && !own.has_ended)
    }

    /// Closes a node that may come back. Refused only if it is closed already.
    pub(super) async fn close_for(&self, who: Incarnation, left: Duration) -> Result<(), Refusal> {
        if let Some(list) = self.files_to_keep(who) {
            self.journal.enqueue(Record::OpenFiles { who, step: Step::Listed(list) }, |_| ()).await?;
        }
        self.journal.append(Record::Away { who, left }).await
    }

    /// A closed node's warden keeps calling for as long as its mount lasts. Each call starts its time again.
    pub(super) fn note_sign_of_life(&self, who: Incarnation) {
        if let Some(countdown) =
            self.countdowns.times.lock().get_mut(&who).filter(|(time, _)| !time.is_zero())
        {
            *countdown = (self.settings.absence_timeout, self.env.now());
        }
    }

    /// The records that would tell the journal who has ended.
    fn endings(&self) -> Vec<Record> {
        let state = &self.published.read().state;
        let mut ended = self.countdowns.ended.lock();
        let listed = state.openers_where(|who| ended.contains(&who));
        ended.retain(|who| state.accounts.open(*who).is_ok() || listed.contains_key(who));
        let untold = listed.into_iter().filter(|(_, opener)| !opener.has_ended);
        untold.map(|(who, _)| Record::OpenFiles { who, step: Step::Ended }).collect()
    }

    /// The records that would bring the journal's times up to date.
    fn count_down(&self, now: Instant) -> Vec<Record> {
        let (mut times, published) = (self.countdowns.times.lock(), self.published.read());
        let (state, longest) = (&published.state, self.settings.absence_timeout);
        let mut ended = state.absent();
        ended.retain(|who, opener| opener.has_ended || self.countdowns.ended.lock().contains(who));
        times.retain(|who, _| state.away.contains_key(who) || ended.contains_key(who));
        let mut left_of = |who, at_first: Duration| {
            let (time, since) = *times.entry(who).or_insert((at_first.min(longest), now));
            if state.accounts.evicted.contains(&who) {
                Duration::ZERO
            } else {
                time.saturating_sub(now - since)
            }
        };
        let mut due = Vec::new();
        for (&who, away) in &state.away {
            let left = left_of(who, away.left);
            if left.is_zero() || left.abs_diff(away.left) > longest / STEPS {
                due.push(Record::StillAway { who, left });
            }
        }
        for who in ended.into_keys().filter(|who| left_of(*who, longest).is_zero()) {
            self.env.mark(Mark::OpenFilesReleased);
            due.push(Record::OpenFiles { who, step: Step::Released });
        }
        due
    }

    pub(super) async fn record_absences(&self) {
        let records = [self.endings(), self.count_down(self.env.now())].concat();
        join_all(records.into_iter().map(|record| self.journal.append(record))).await;
    }
}
