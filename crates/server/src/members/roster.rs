//! The open members as the leader knows them from moment to moment: their connections and their leases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::{Instant, Outbox};
use shoal_format::forfeit::WHILE_LINGERING;
use shoal_format::kernel_files::KernelFiles;
use shoal_format::spread::LockMap;
use shoal_format::state::State;
use shoal_format::wire::{Presses, ToNode};
use shoal_format::{Incarnation, Settings};

use super::forfeits::Forfeit;
use super::leases::Leases;
use crate::locks::Holder;

/// So many long hellos in a row may put off a node's fence. One whose hellos all fail must not hold the others up for ever.
const EXCUSED_HELLOS: u32 = 4;

pub struct Roster {
    pub seats: BTreeMap<Incarnation, Seat>,
    pub leases: Leases,
    pub outboxes: BTreeMap<Holder, Outbox>,
    /// Which connection was asked to take over a fenced member's orphans.
    pub sweepers: BTreeMap<Incarnation, Holder>,
    /// Those that knew an earlier leader, and may not have sent us again all that it left unanswered.
    pub may_owe_notices: BTreeSet<Incarnation>,
    /// How many seats are undeclared.
    undeclared: usize,
    /// Who grants the locks on keys, if we don't, and how often that has changed.
    pub lock_map: Option<LockMap>,
    pub moves: u64,
}

pub struct Seat {
    /// Its latest connection, which keeps its locks even when broken. `None` until it has one with us.
    pub holder: Option<Holder>,
    /// Every lease that it has was asked for before this.
    pub last_heard: Instant,
    /// When any bytes last came from it.
    last_bytes: Option<Instant>,
    /// As of its last heartbeat.
    pub presses: Presses,
    /// It may hold locks from an earlier leader or map, and hasn't said which.
    pub undeclared: bool,
    /// It is being fenced, and gets no more leases.
    pub closing: bool,
    /// When its warden reported that.
    pub died: Option<Instant>,
    /// It has said that it ends `holder`'s connection itself.
    pub has_hung_up: bool,
    pub(super) forfeit: Forfeit,
    /// Its list, if `holder` is a [stand-in](super::stand_ins), and who guards those files.
    pub(super) stood_in_with: Option<Arc<KernelFiles>>,
    pub guard: Option<Holder>,
    /// Its `last_heard`, as of when somebody last lacked its commit.
    pub(super) commit_missed: Mutex<Option<Instant>>,
    /// How often the taking of its locks has been begun or taken up again.
    pub takings: u64,
    /// As its heartbeats have said, for `status`.
    pub has_unsafe_sendfile: bool,
    pub served: Option<shoal_format::status::Served>,
    /// How often the locks had moved when its fence was due although a follower lacked a size.
    pub moves_when_due: Option<u64>,
    /// Of the hello that `holder` began with.
    attempt: u64,
    /// How many it has sent since then that took more than a step.
    long_hellos: u32,
}

impl Seat {
    pub fn new(now: Instant) -> Self {
        Self {
            holder: None,
            last_heard: now,
            last_bytes: None,
            presses: Presses::ForNothing,
            undeclared: false,
            closing: false,
            died: None,
            has_hung_up: false,
            takings: 0,
            forfeit: Forfeit::No,
            stood_in_with: None,
            guard: None,
            commit_missed: Mutex::default(),
            has_unsafe_sendfile: false,
            served: None,
            moves_when_due: None,
            attempt: 0,
            long_hellos: 0,
        }
    }

    pub fn holders(&self) -> impl Iterator<Item = Holder> + use<> {
        self.holder.into_iter().chain(self.guard)
    }

    /// Whether it has got through to this leader, so that [`Seat::last_sign`] is a time when it did.
    pub fn has_spoken(&self) -> bool {
        self.holder.is_some() && self.stood_in_with.is_none()
            || self.long_hellos > 0
            || self.last_bytes.is_some()
    }

    /// When it last showed that it is there. Its heartbeats may be queued behind what did that.
    pub fn last_sign(&self) -> Instant {
        self.last_heard.max(self.last_bytes.unwrap_or_default())
    }
}

impl Roster {
    pub fn new(state: &State, settings: &Settings, took_lead: Instant) -> Self {
        let (accounts, forfeiting) = (&state.accounts, state.forfeiting());
        let seat = |(who, _)| {
            let (closing, forfeit) = match forfeiting.get(&who) {
                Some(token) if token & WHILE_LINGERING != 0 && state.features.kernel_files(who).is_some() => {
                    (false, Forfeit::Inherited)
                }
                token => (token.is_some(), Forfeit::No),
            };
            (who, Seat { undeclared: true, closing, forfeit, ..Seat::new(took_lead) })
        };
        let seats: BTreeMap<_, _> = accounts.open_nodes().map(seat).collect();
        let leases = Leases::new(accounts, settings.lease, took_lead);
        Self {
            undeclared: seats.len(),
            may_owe_notices: seats.keys().copied().collect(),
            seats,
            leases,
            outboxes: BTreeMap::new(),
            sweepers: BTreeMap::new(),
            lock_map: None,
            moves: 0,
        }
    }

    /// The seat of `who`, if `holder` still speaks for it.
    pub fn seat(&mut self, who: Incarnation, holder: Holder) -> Option<&mut Seat> {
        self.seats.get_mut(&who).filter(|seat| {
            seat.holder == Some(holder) && !seat.closing && !seat.undeclared && seat.forfeit == Forfeit::No
        })
    }

    /// A node sends its calls again in the order of their ids, and a hello's `attempt` is above all that it had made by then.
    pub fn note_heartbeat(&mut self, who: Incarnation, id: u64) {
        if self.seats.get(&who).is_some_and(|seat| id > seat.attempt) {
            self.may_owe_notices.remove(&who);
        }
    }

    /// Whether `who` is being fenced, or has connected again since it sent this hello.
    pub fn is_too_late(&self, who: Incarnation, attempt: u64) -> bool {
        self.seats.get(&who).is_some_and(|seat| seat.closing || attempt < seat.attempt)
    }

    /// The holder that this hello would replace, unless it is too late.
    pub(super) fn latest_holder(&self, who: Incarnation, attempt: u64) -> Option<Holder> {
        self.seats.get(&who)?.holder.filter(|_| !self.is_too_late(who, attempt))
    }

    /// Whether `who` may believe that it has locks which were taken.
    pub fn is_forfeiting(&self, who: Incarnation) -> bool {
        self.seats.get(&who).is_some_and(|seat| {
            matches!(seat.forfeit, Forfeit::Beginning | Forfeit::UnderWay(_) | Forfeit::Inherited)
        })
    }

    /// This hello declares none of them. Nor does a later one, but an earlier one may.
    pub(super) fn end_forfeit(&mut self, who: Incarnation, token: u64, attempt: u64, now: Instant) {
        if let Some(seat) = self.seats.get_mut(&who).filter(|seat| seat.forfeit == Forfeit::UnderWay(token)) {
            (seat.forfeit, seat.attempt, seat.last_heard, seat.long_hellos) =
                (Forfeit::Ending(token), attempt, now, 0);
        }
    }

    /// Counts a long hello, and says whether its node is to be [heard](Self::hear) while it waits for the answer.
    pub fn excuse_long_hello(&mut self, who: Incarnation) -> bool {
        self.seats.get_mut(&who).is_some_and(|seat| {
            seat.long_hellos = seat.long_hellos.saturating_add(1);
            seat.long_hellos <= EXCUSED_HELLOS
        })
    }

    /// This keeps others from its locks, but not beyond `absence_timeout` after its last heartbeat.
    pub fn note_bytes(&mut self, who: Incarnation, now: Instant) {
        if let Some(seat) = self.seats.get_mut(&who).filter(|seat| seat.long_hellos <= EXCUSED_HELLOS) {
            seat.last_bytes = Some(now);
        }
    }

    /// Ends its silence, as a welcome does. It gets no lease by this.
    pub fn hear(&mut self, who: Incarnation, now: Instant) {
        if let Some(seat) = self.seats.get_mut(&who).filter(|seat| !seat.closing) {
            seat.last_heard = now;
        }
    }

    /// Gives `who` a new connection in place of its last, and gives that one.
    pub fn connect(
        &mut self,
        who: Incarnation,
        holder: Holder,
        attempt: u64,
        outbox: Outbox,
        now: Instant,
    ) -> Option<Holder> {
        assert!(!self.is_too_late(who, attempt));
        self.outboxes.insert(holder, outbox);
        let earlier = self.seats.insert(who, Seat { holder: Some(holder), attempt, ..Seat::new(now) })?;
        self.undeclared -= usize::from(earlier.undeclared);
        let earlier = earlier.holder?;
        self.outboxes.remove(&earlier);
        Some(earlier)
    }

    /// Counts `who` as declared, by `holder`, and gives its earlier one.
    pub(super) fn stand_in(
        &mut self,
        who: Incarnation,
        holder: Holder,
        list: Arc<KernelFiles>,
    ) -> Option<Holder> {
        let seat = self.seats.get_mut(&who)?;
        self.undeclared -= usize::from(std::mem::take(&mut seat.undeclared));
        seat.stood_in_with = Some(list);
        seat.holder.replace(holder).inspect(|earlier| _ = self.outboxes.remove(earlier))
    }

    /// Forgets members that are fenced, and gives their holders.
    pub fn remove(&mut self, fenced: &[Incarnation]) -> Vec<Holder> {
        let seats = Vec::from_iter(fenced.iter().filter_map(|who| self.seats.remove(who)));
        self.undeclared -= seats.iter().filter(|seat| seat.undeclared).count();
        let holders = Vec::from_iter(seats.iter().flat_map(Seat::holders));
        holders.iter().for_each(|holder| _ = self.outboxes.remove(holder));
        holders
    }

    /// Has every node that was welcomed connect again, under `map`.
    pub fn move_locks(&mut self, map: Option<LockMap>) {
        // Our own table still has all that such a node has kept and lost.
        let stays_here = self.lock_map.is_none() && map.is_none();
        let must_declare = |seat: &Seat| {
            seat.holder.is_some() && !(stays_here && (seat.stood_in_with.is_some() || seat.guard.is_some()))
        };
        (self.lock_map, self.moves) = (map, self.moves + 1);
        self.outboxes.values().for_each(|outbox| outbox.send(&ToNode::LocksMoved));
        self.seats.values_mut().for_each(|seat| seat.undeclared |= must_declare(seat));
        self.undeclared = self.seats.values().filter(|seat| seat.undeclared).count();
    }

    pub fn have_all_declared(&self) -> bool {
        self.undeclared == 0
    }

    /// A message for a broken connection is dropped. The node says again what it holds and wants.
    pub fn send(&self, to: Holder, message: &ToNode) {
        if let Some(outbox) = self.outboxes.get(&to) {
            outbox.send(message);
        }
    }
}
