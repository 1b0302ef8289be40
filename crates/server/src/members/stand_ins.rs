//! Keeps the open files of a node that is fenced but may come back.
//!
//! A file with no name lives for as long as somebody holds its `Open` key. A fence hands on all of a node's locks, but
//! one that was only paused joins again and carries on. So a *stand-in* holds those keys until the node counts as absent.
//! It is a holder with no connection, and is never asked for anything else.
//!
//! A node that is silent can't tell the next leader what it has open. So its list goes into the journal meanwhile, and
//! a new leader begins with a stand-in for each such list.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_disk::Result;
use shoal_env::Instant;
use shoal_format::record::Record;
use shoal_format::{Incarnation, Ino};

use super::{Members, Roster, Seat};
use crate::locks::Holder;

/// Files in one call of the locks.
const STEP: usize = 64;
/// The lists in the journal have at most so many files together, since each checkpoint must hold them.
const MOST_RECORDED: u64 = 16 << 10;

#[derive(Default)]
pub struct StandIns(Mutex<BTreeMap<Incarnation, StandIn>>);

struct StandIn {
    holder: Holder,
    until: Instant,
}

/// A setting can be too long to add to a time.
pub fn after(now: Instant, left: Duration) -> Instant {
    now + left.min(Duration::from_hours(24 * 365))
}

impl Members {
    /// For a new leader, before it grants anything.
    pub(super) fn inherit_stand_ins(&self, took_lead: Instant) {
        let lists = self.published.read().state.open_files.clone();
        for (who, files) in lists {
            let holder = self.locks.enter_stand_in();
            self.locks.keep_open(holder, None, &files);
            let until = after(took_lead, self.settings.absence_timeout);
            self.stand_ins.0.lock().insert(who, StandIn { holder, until });
        }
    }

    /// For a node that is fenced, while it still has its locks.
    pub(super) async fn stand_in_for(&self, who: Incarnation) {
        let kept = self.with_roster(|roster| {
            let seat = roster.seats.get_mut(&who)?;
            Some((seat.holder?, seat.may_return_until?, std::mem::take(&mut seat.open_files)))
        });
        let Some((own, until, open)) = kept.filter(|(.., open)| !open.is_empty()) else { return };
        let (open, holder) = (Vec::<Ino>::from_iter(open), self.locks.enter_stand_in());
        for some in open.chunks(STEP) {
            self.locks.keep_open(holder, Some(own), some);
            shoal_env::yield_now().await;
        }
        let inherited = self.stand_ins.0.lock().insert(who, StandIn { holder, until });
        inherited.inspect(|inherited| self.locks.depart(&[inherited.holder]));
    }

    pub(super) fn dismiss_stand_ins(&self, now: Instant) {
        let due = self.with_roster(|roster| {
            let is_back = |seat: &Seat| seat.holder.is_some() && !seat.closing;
            let is_due = |who: &Incarnation, stand_in: &mut StandIn| {
                stand_in.until <= now || roster.seats.get(who).is_some_and(is_back) || self.has_evicted(*who)
            };
            Vec::from_iter(self.stand_ins.0.lock().extract_if(.., is_due).map(|(_, it)| it.holder))
        });
        if !due.is_empty() {
            self.locks.depart(&due);
        }
    }

    /// The records that would bring the journal's lists up to date.
    fn lists_due(&self, roster: &Roster, now: Instant) -> Vec<Record> {
        let is_silent = |seat: &Seat| now - seat.last_heard > 2 * self.settings.heartbeat;
        let (stand_ins, published) = (self.stand_ins.0.lock(), self.published.read());
        let (lists, next_ino) = (&published.state.open_files, published.state.accounts.next_ino);
        let is_needed = |who| stand_ins.contains_key(who) || roster.seats.get(who).is_some_and(is_silent);
        let ended = lists.keys().filter(|who| !is_needed(who));
        let mut records = Vec::from_iter(ended.map(|who| Record::OpenFiles { who: *who, files: Vec::new() }));

        let most = MOST_RECORDED.min(self.journal.max_record() / 16) as usize;
        let mut room = most.saturating_sub(lists.values().map(Vec::len).sum());
        for (who, seat) in
            roster.seats.iter().filter(|(who, seat)| is_silent(seat) && !lists.contains_key(who))
        {
            let files = Vec::from_iter(seat.open_files.range(..next_ino).take(room).copied());
            room -= files.len();
            records.extend((!files.is_empty()).then_some(Record::OpenFiles { who: *who, files }));
        }
        records
    }
}

/// Apart from the watch, since the journal may have to wait for room.
pub async fn record_open_files(members: Arc<Members>) -> Result<()> {
    loop {
        members.env.sleep(members.settings.heartbeat).await;
        let records = members.with_roster(|roster| members.lists_due(roster, members.env.now()));
        futures::future::join_all(records.into_iter().map(|record| members.journal.append(record))).await;
    }
}
