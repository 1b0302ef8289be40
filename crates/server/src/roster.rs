//! The open members as the leader knows them from moment to moment: their connections, their
//! leases and their locks. One mutex covers it all, so messages leave in the order in which they
//! were decided.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_env::{Instant, Mark, Outbox};
use shoal_format::accounts::Accounts;
use shoal_format::file_lock::FileLock;
use shoal_format::lock::{Granted, Mode, Need};
use shoal_format::wire::{Grant, ToNode, View};
use shoal_format::{Incarnation, Ino, KeyRange, Settings};
use shoal_tree::cached_leaves;
use tokio::sync::oneshot;

use crate::census::Censuses;
use crate::file_locks::FileLocks;
use crate::leader::Leader;
use crate::leases::Leases;
use crate::locks::{Action, Holder, Locks};

/// The leaves that a grant names: enough for a directory of a few thousand files.
const LEAVES: usize = 4;
/// Some tens of microseconds.
const SPINS: u32 = 2000;

pub struct Roster {
    pub seats: BTreeMap<Incarnation, Seat>,
    pub leases: Leases,
    pub locks: Locks,
    pub censuses: Censuses,
    pub file_locks: FileLocks,
    pub outboxes: BTreeMap<Holder, Outbox>,
    /// The requests for locks that are part of a look, which is told their mode if there is anything to read.
    pub looks: BTreeMap<(Holder, u64), oneshot::Sender<Option<Mode>>>,
    /// Which connection was asked to take over a fenced member's orphans.
    pub sweepers: BTreeMap<Incarnation, Holder>,
    /// Nobody's silence counts from before this, because we ourselves weren't listening.
    pub listening_since: Instant,
}

pub struct Seat {
    /// Its latest connection, which keeps its locks even when broken. `None` until it has one with us.
    pub holder: Option<Holder>,
    /// Every lease that it has was asked for before this.
    pub last_heard: Instant,
    /// It may hold locks from an earlier leader, and hasn't said which.
    pub undeclared: bool,
    /// It is being fenced, and gets no more leases.
    pub closing: bool,
    /// Of the hello that `holder` began with.
    attempt: u64,
}

/// What a hello says.
#[derive(Default)]
pub struct Declared {
    pub locks: Vec<(KeyRange, Mode)>,
    pub file_locks: Vec<FileLock>,
    pub attempt: u64,
}

/// Why a connection isn't given a member's seat.
#[derive(Debug)]
pub enum Unseated {
    /// The member is being fenced, or has connected again since.
    TooLate,
    /// It claims another's locks.
    Clash,
}

impl Seat {
    pub fn new(now: Instant) -> Self {
        Self { holder: None, last_heard: now, undeclared: false, closing: false, attempt: 0 }
    }
}

impl Roster {
    pub fn new(accounts: &Accounts, settings: &Settings, took_lead: Instant, now: Instant) -> Self {
        let seat = |(who, _)| (who, Seat { undeclared: true, ..Seat::new(took_lead) });
        let seats: BTreeMap<_, _> = accounts.open_members().map(seat).collect();
        let locks = Locks::new(settings.busy_time, !seats.is_empty());
        let file_locks = FileLocks::new(!seats.is_empty());
        Self {
            seats,
            leases: Leases::new(accounts, settings.lease, took_lead),
            locks,
            censuses: Censuses::default(),
            file_locks,
            outboxes: BTreeMap::new(),
            looks: BTreeMap::new(),
            sweepers: BTreeMap::new(),
            listening_since: now,
        }
    }

    /// The seat of `who`, if `holder` still speaks for it.
    pub fn seat(&mut self, who: Incarnation, holder: Holder) -> Option<&mut Seat> {
        self.seats.get_mut(&who).filter(|seat| seat.holder == Some(holder) && !seat.closing)
    }

    /// Gives `who` a new connection in place of its last.
    pub fn connect(
        &mut self,
        who: Incarnation,
        Declared { locks, file_locks, attempt }: &Declared,
        outbox: Outbox,
        now: Instant,
    ) -> Result<Holder, Unseated> {
        let seat = self.seats.entry(who).or_insert_with(|| Seat::new(now));
        if seat.closing || *attempt < seat.attempt {
            return Err(Unseated::TooLate);
        }
        if !self.file_locks.admits(seat.holder, file_locks) {
            return Err(Unseated::Clash);
        }
        let holder = self.locks.enter(seat.holder, locks, now).ok_or(Unseated::Clash)?;
        self.file_locks.enter(holder, seat.holder, file_locks);
        seat.holder.and_then(|earlier| self.outboxes.remove(&earlier));
        *seat = Seat { holder: Some(holder), attempt: *attempt, ..Seat::new(now) };
        self.outboxes.insert(holder, outbox);
        self.end_recovery_if_all_declared();
        Ok(holder)
    }

    /// Hands on the locks of members that are fenced.
    pub fn remove(&mut self, fenced: &[Incarnation]) {
        let holders: Vec<Holder> = fenced.iter().filter_map(|who| self.seats.remove(who)?.holder).collect();
        self.outboxes.retain(|holder, _| !holders.contains(holder));
        self.file_locks.depart(&holders);
        self.locks.depart(holders);
        self.end_recovery_if_all_declared();
    }

    fn end_recovery_if_all_declared(&mut self) {
        if self.locks.is_recovering() && !self.seats.values().any(|seat| seat.undeclared) {
            self.locks.end_recovery();
            self.file_locks.end_recovery();
        }
    }

    /// A message for a broken connection is dropped. The node says again what it holds and wants.
    pub fn send(&self, to: Holder, message: &ToNode) {
        if let Some(outbox) = self.outboxes.get(&to) {
            outbox.send(message);
        }
    }
}

impl Leader {
    /// Changes the roster, and sends the grants and recalls that follow.
    pub fn with_roster<T>(&self, change: impl FnOnce(&mut Roster) -> T) -> T {
        // Whoever has it is running, and will be done far sooner than a sleeper could be woken.
        (0..SPINS).take_while(|_| self.roster.is_locked()).for_each(|_| std::hint::spin_loop());
        let mut roster = self.roster.lock();
        let result = change(&mut roster);
        for action in roster.locks.take_actions() {
            match action {
                Action::Grant { to, id, serial, ranges } => {
                    self.grant(&mut roster, to, id, serial, ranges, None)
                }
                Action::Recall { from, recall } => {
                    self.env.mark(Mark::LockRecalled);
                    roster.send(from, &ToNode::Recall(recall));
                }
                Action::BecameBusy => self.env.mark(Mark::DirectoryBusy),
            }
        }
        for (to, message) in roster.file_locks.take_messages() {
            roster.send(to, &message);
        }
        result
    }

    /// Grants `need` as part of a look, if that is in nobody's way, and gives its mode.
    pub fn offer(&self, holder: Holder, id: u64, need: Need) -> Option<Mode> {
        let (granted, mut mode) = oneshot::channel();
        self.with_roster(|roster| {
            if roster.outboxes.contains_key(&holder) && roster.locks.offer(holder, id, need) {
                roster.looks.insert((holder, id), granted);
            }
        });
        mode.try_recv().ok()?
    }

    /// The last holder committed before it released, and a commit is published before it is
    /// acknowledged. So what is published now is all that has ever been done to these ranges.
    pub fn grant(
        &self,
        roster: &mut Roster,
        to: Holder,
        id: u64,
        serial: u64,
        ranges: Vec<(KeyRange, Mode)>,
        fresh: Option<Range<Ino>>,
    ) {
        self.env.mark(Mark::LockGranted);
        let ((View { main, upto }, index), volume) = (self.view(), self.volume.clone());
        let bare = |(range, mode)| {
            let is_vacant = roster.censuses.grant(&range, mode, self.env.now()) && main.lost.is_empty();
            self.env.marks().add(Mark::VacancyGranted, is_vacant.into());
            Granted { range, mode, is_vacant, runs: Vec::new(), leaves: Vec::new() }
        };
        let mut ranges: Vec<Granted> = ranges.into_iter().map(bare).collect();
        let unread = ranges.first().filter(|first| !first.is_vacant).map(|first| first.mode);
        let Some(outbox) = roster.outboxes.get(&to) else { return };
        // This is most of a grant's cost, and needs no mutex.
        outbox.draft(move || {
            for Granted { range, runs, leaves, .. } in ranges.iter_mut().filter(|granted| !granted.is_vacant)
            {
                runs.extend(index.touching(range, main.through, upto));
                let root = main.root.filter(|_| fresh.is_none());
                leaves.extend(root.into_iter().flat_map(|root| cached_leaves(&volume, root, range, LEAVES)));
            }
            ToNode::Grant(Grant { id, serial, ranges, fresh, main })
        });
        match roster.looks.remove(&(to, id)) {
            Some(look) => _ = look.send(unread),
            None => outbox.flush(),
        }
    }
}
