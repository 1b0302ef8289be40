//! Goes on after a failover without a mount that is paused, and so can't say which locks it has.
//!
//! A *stand-in* declares every key for it, and [forfeits](super::forfeits) what others need as the node itself would have. So it
//! keeps its work unless they need something that it had changed. That makes every new lock narrow, and commands wait. So it is
//! only for a node whose warden shows that it may well come back.
//!
//! If that warden is stopped too, the kernel still answers from [the files that it has listed](shoal_format::kernel_files).
//! A *guard* then holds those, and gives none up until the warden has run. It does so with no failover too.

use std::sync::Arc;
use std::time::Duration;

use shoal_format::kernel_files::{Keeps, KernelFiles};
use shoal_format::key::range;
use shoal_format::lock::Mode;
use shoal_format::{Incarnation, Ino, KeyRange};

use super::forfeits::Forfeit;
use super::{Members, Roster, Seat};

/// No file has the number `end`, or a later one.
fn guarded_keys(list: &KernelFiles, may_lack_sizes: bool, end: Ino) -> Vec<(KeyRange, Mode)> {
    let modes = [
        (Keeps::Acls, Mode::Shared),
        (Keeps::Contents, if may_lack_sizes { Mode::Exclusive } else { Mode::Shared }),
        (Keeps::Stores, Mode::Exclusive),
    ];
    let keys = modes.into_iter().flat_map(|(keeps, mode)| {
        let given_out = list.of(keeps).iter().map(|files| files.start..files.end.min(end));
        given_out.filter(|files| !files.is_empty()).map(move |files| (range::inodes(files), mode))
    });
    keys.collect()
}

impl Members {
    pub(super) fn kernel_files(&self, who: Incarnation) -> Option<Arc<KernelFiles>> {
        self.published.read().state.features.kernel_files(who).map(Arc::new)
    }

    /// Whether it has yet to declare its locks, and could be stood in for.
    pub(super) fn may_stand_in_for(&self, who: Incarnation, seat: &Seat) -> bool {
        seat.undeclared
            && matches!(seat.forfeit, Forfeit::No | Forfeit::Inherited)
            && self.kernel_files(who).is_some()
    }

    /// Whether it has declared its locks, and its warden is so late that others should get those which its kernel has no use for.
    pub(super) fn may_guard(&self, who: Incarnation, seat: &Seat, silence: Duration) -> bool {
        !seat.undeclared
            && (seat.guard.is_some() || silence > 2 * self.settings.lease)
            && self.kernel_files(who).is_some()
    }

    /// For either, once its lease is over, and while we grant the locks ourselves. True if [`Members::begin_forfeit`] must follow.
    pub(super) fn go_on_without(&self, roster: &mut Roster, who: Incarnation) -> bool {
        let Some(list) = self.kernel_files(who) else { return false };
        let (seat, end) = (&roster.seats[&who], self.published.read().state.accounts.next_ino);
        let mut guard = seat.guard;
        if guard.is_none() && self.wardens.lingers(who, seat) {
            // Another node may have made one of those files longer, and never told of it.
            let may_owe =
                |other: &Incarnation| *other != who && (seat.undeclared || roster.seats.contains_key(other));
            // An earlier leader may have closed that node since.
            let may_lack_sizes =
                seat.forfeit == Forfeit::Inherited || roster.may_owe_notices.iter().any(may_owe);
            guard = Some(self.locks.enter_with(&guarded_keys(&list, may_lack_sizes, end)));
        }
        if seat.undeclared {
            let holder = self.locks.enter_with(&[(range::inodes(Ino(0)..end), Mode::Exclusive)]);
            self.locks.suspect_of_file_locks(holder, list.clone());
            self.locks.depart(roster.stand_in(who, holder, list).as_slice());
        }
        let seat = roster.seats.get_mut(&who).expect("it has just been judged");
        seat.guard = guard;
        let must_begin = self.take_locks(who, seat);
        seat.holder.inspect(|holder| _ = roster.outboxes.remove(holder));
        self.end_recovery_if_due(roster);
        must_begin
    }

    /// For a node that has been absent for too long, and can't be closed yet. From now on nobody waits for its commit.
    pub(super) fn give_up_on(seat: &mut Seat) {
        if seat.guard.is_some() && matches!(seat.forfeit, Forfeit::UnderWay(_)) {
            seat.forfeit = Forfeit::Inherited;
        }
    }

    pub fn is_guarded(&self, who: Incarnation) -> bool {
        self.with_roster(|roster| roster.seats.get(&who).is_some_and(|seat| seat.guard.is_some()))
    }

    /// Lifts the guard of a node whose kernel has nothing left.
    pub(super) fn look_at_guard(&self, who: Incarnation, seat: &mut Seat) {
        if seat.guard.is_some() && !self.wardens.lingers(who, seat) {
            self.locks.depart(seat.guard.take().as_slice());
        }
    }
}
