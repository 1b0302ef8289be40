//! Who holds which `flock` and `fcntl` locks, and who waits. A plain state machine: calls come in,
//! messages go out. Nothing here is on the disk; after a failover the nodes declare what they hold.
//!
//! Invariants:
//! - No two owners hold a byte that either holds exclusively.
//! - The server believes that a node has at least what the node would declare.
//! - A call is refused only for a lock that was held after the call was made. The kernel tells a
//!   mount of a last `close` only after that has returned, so the holder is first asked to catch up.
//!   Chores are done in order, so an unlocking takes effect before any word that came after it.
//! - A call that waits has one owner as its *blocker*, and is judged again when that one lets anything go.
//! - A call takes about [`STEPS`] at most, besides going through its own owner's locks on those bytes.
//!   What is left over is for [`FileLocks::catch_up`].
//!
//! As on Linux, only a lock that is held stands in anybody's way, and not one that is waited for.

mod held;
mod suspect;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use shoal_env::Instant;
use shoal_format::Ino;
use shoal_format::file_lock::{Family, FileLock, LockCall, LockOwner};
use shoal_format::kernel_files::KernelFiles;
use shoal_format::status::Wanted;
use shoal_format::wire::{Reply, Ticket, ToNode};

use self::held::{Held, Owner};
use self::suspect::Suspect;
use super::{Holder, STEPS, Waiting};

/// The locks in a call's way that are looked at, where one isn't enough.
const BLOCKERS: usize = 256;
/// Comes before all true owners, and stands for those of a suspect.
const NOBODY: LockOwner = LockOwner { ino: Ino(0), family: Family::Flock, id: 0 };

#[derive(Default)]
pub struct FileLocks {
    held: Held,
    suspects: BTreeMap<Holder, Suspect>,
    /// Calls that are not answered yet, by their tickets, which are in the order of arrival.
    requests: BTreeMap<u64, Request>,
    /// Their tickets by caller and id; by caller and owner's id, for those that wait under `fcntl`; and by blocker.
    by_id: BTreeSet<(Holder, u64, u64)>,
    by_process: BTreeSet<(Holder, u64, u64)>,
    by_blocker: BTreeSet<(Owner, u64)>,
    /// How many calls each holder is the blocker of, by their caller.
    blocked: BTreeMap<(Holder, Holder), usize>,
    /// The callers that have withdrawn a call since we last said whom they await, each with its blocker.
    given_up: BTreeSet<(Holder, Option<Holder>)>,
    /// The connections that have made a call, and aren't broken.
    callers: BTreeSet<Holder>,
    chores: VecDeque<Chore>,
    /// The calls that came during recovery, in order.
    held_back: VecDeque<Chore>,
    chores_done: u64,
    /// Some node has yet to say what it holds. Even unlocking waits, since that node may be hearing
    /// from our predecessor that the lock is still held.
    recovering: bool,
    last_ticket: u64,
    messages: Vec<(Holder, ToNode)>,
}

enum Chore {
    Judge(u64),
    CaughtUp(u64, Holder),
    /// Judge the calls with these tickets that this owner is the blocker of.
    Wake(Owner, Range<u64>),
    DropCalls(Holder),
    DropLocks(Holder),
}

struct Request {
    from: Holder,
    id: u64,
    call: LockCall,
    since: Instant,
    /// `None` until it has been judged.
    blocker: Option<Owner>,
    /// The nodes that were asked to catch up for its sake, and whether each has.
    doubted: BTreeMap<Holder, bool>,
}

#[allow(clippy::large_enum_variant, reason = "it is never stored")]
enum Verdict {
    Answer(Reply),
    Wait(Owner),
}

impl Request {
    fn waits(&self) -> bool {
        matches!(self.call, LockCall::Take { wait: true, .. })
    }

    /// As on Linux, `flock` has no part in deadlocks, since any process that shares the file may release its locks.
    fn process(&self) -> Option<(Holder, u64)> {
        let (owner, _) = self.call.subject();
        (self.waits() && owner.family == Family::Fcntl).then_some((self.from, owner.id))
    }
}

impl FileLocks {
    pub fn new(recovering: bool) -> Self {
        Self { recovering, ..Self::default() }
    }

    /// What must be sent, in this order.
    pub fn take_messages(&mut self) -> Vec<(Holder, ToNode)> {
        std::mem::take(&mut self.messages)
    }

    /// Notes that `holder` has the first few of `locks`, and gives the rest. `None` if one of them is
    /// in the way of a holder that `is_rival` picks.
    pub fn declare<'a>(
        &mut self,
        holder: Holder,
        mut locks: &'a [FileLock],
        is_rival: impl Fn(Holder) -> bool,
    ) -> Option<&'a [FileLock]> {
        let limit = self.steps() + STEPS;
        while self.steps() < limit
            && let Some(lock) = locks.split_off_first()
        {
            if lock.bytes.is_empty()
                || self.held.in_the_way(holder, lock, BLOCKERS).into_iter().any(|(other, _)| is_rival(other))
            {
                return None;
            }
            self.held.apply(holder, &LockCall::Take { lock: lock.clone(), wait: false });
        }
        Some(locks)
    }

    pub fn suspect(&mut self, holder: Holder, list: Arc<KernelFiles>) {
        self.suspects.insert(holder, Suspect::new(list));
    }

    /// For a suspect that is fenced.
    pub fn take_from(&mut self, holder: Holder) {
        if let Some(suspect) = self.suspects.get_mut(&holder) {
            suspect.yields = true;
            self.wake((holder, NOBODY));
            self.catch_up();
        }
    }

    /// False if another may have had one of these `locks`.
    pub fn stop_taking_from(&mut self, holder: Holder, locks: &[FileLock]) -> bool {
        self.suspects.get_mut(&holder).is_none_or(|suspect| {
            suspect.yields = false;
            !locks.iter().any(|lock| suspect.may_have_lost(lock))
        })
    }

    pub fn has_any(&self, holder: Holder) -> bool {
        self.held.has_any(holder)
    }

    /// These hold and await nothing any more.
    pub fn depart(&mut self, gone: &[Holder]) {
        for holder in gone {
            self.callers.remove(holder);
            if self.suspects.remove(holder).is_some() {
                self.wake((*holder, NOBODY));
            }
            self.chores.extend([Chore::DropCalls(*holder), Chore::DropLocks(*holder)]);
        }
        self.catch_up();
    }

    /// A connection has broken. It keeps its locks, but gets no more: its node may be dead.
    pub fn hang_up(&mut self, holder: Holder) {
        if self.callers.remove(&holder) {
            self.begin(Chore::DropCalls(holder));
        }
    }

    pub fn end_recovery(&mut self) {
        self.recovering = false;
        self.chores.append(&mut self.held_back);
        self.catch_up();
    }

    pub fn call(&mut self, from: Holder, id: u64, call: LockCall, now: Instant) {
        self.last_ticket += 1;
        // A node's own closes reach it in order with its calls.
        let doubted = [(from, true)].into();
        self.requests
            .insert(self.last_ticket, Request { from, id, call, since: now, blocker: None, doubted });
        self.by_id.insert((from, id, self.last_ticket));
        self.callers.insert(from);
        self.begin(Chore::Judge(self.last_ticket));
    }

    /// Ends a call, unless it has been answered.
    pub fn withdraw(&mut self, from: Holder, id: u64) {
        if let Some(&(.., ticket)) = self.by_id.range((from, id, 0)..=(from, id, u64::MAX)).next() {
            let blocker = self.remove(ticket).blocker;
            self.given_up.insert((from, blocker.map(|(holder, _)| holder)));
            self.messages.push((from, ToNode::Reply { id, reply: Reply::Busy }));
        }
    }

    /// `holder` has told us of every close that came before `doubt`.
    pub fn caught_up(&mut self, holder: Holder, doubt: Ticket) {
        self.begin(Chore::CaughtUp(doubt.number, holder));
    }

    /// Whether the recovery holds up a call of one of these.
    pub fn holds_back(&self, askers: &BTreeSet<Holder>) -> bool {
        let has_call = |asker: &Holder| {
            self.by_id.range((*asker, 0, 0)..).next().is_some_and(|(from, ..)| from == asker)
                || self.given_up.contains(&(*asker, None))
        };
        self.recovering && askers.iter().any(has_call)
    }

    /// The blockers of the calls of `askers`. Where one is `silent`, the others in the same call's way are added, so that
    /// many dead nodes are fenced together and not in turn. A wait that was too short for us to see counts once.
    pub fn awaited(&mut self, silent: &BTreeSet<Holder>, askers: &BTreeSet<Holder>) -> BTreeSet<Holder> {
        let given_up = std::mem::take(&mut self.given_up).into_iter();
        let pairs = self.blocked.keys().copied().chain(given_up.filter_map(|(asker, by)| Some((by?, asker))));
        let mut awaited =
            BTreeSet::from_iter(pairs.filter(|(_, asker)| askers.contains(asker)).map(|it| it.0));
        let limit = self.steps() + STEPS;
        for holder in &(silent & &awaited) {
            let calls =
                self.by_blocker.range(((*holder, NOBODY), 0)..).take_while(|((of, _), _)| of == holder);
            let calls = calls.take(STEPS as usize).map(|(_, ticket)| &self.requests[ticket]);
            for call in calls.filter(|call| askers.contains(&call.from)).take_while(|_| self.steps() < limit)
            {
                awaited.extend(self.in_the_way(call, BLOCKERS).iter().map(|(holder, _)| holder));
            }
        }
        awaited
    }

    pub fn waiter_count(&self) -> usize {
        self.requests.len()
    }

    pub fn longest_waits(&self, most: usize) -> Vec<Waiting> {
        let describe = |request: &Request| Waiting {
            waiter: request.from,
            wants: Wanted::FileLock,
            ino: request.call.subject().0.ino,
            holders: self.in_the_way(request, BLOCKERS).into_iter().map(|(holder, _)| holder).collect(),
            since: request.since,
        };
        self.requests.values().take(most).map(describe).collect()
    }

    pub fn is_behind(&self) -> bool {
        !self.chores.is_empty()
    }

    /// Does some of the chores.
    pub fn catch_up(&mut self) {
        let limit = self.steps() + STEPS;
        while self.steps() < limit
            && let Some(chore) = self.chores.pop_front()
        {
            self.chores_done += 1;
            self.run(chore);
        }
    }

    /// All the work done so far. A chore counts for the few lookups that it takes.
    fn steps(&self) -> u64 {
        self.held.steps() + 16 * self.chores_done
    }

    fn begin(&mut self, chore: Chore) {
        let must_wait = self.recovering && !matches!(chore, Chore::DropCalls(_));
        if must_wait { &mut self.held_back } else { &mut self.chores }.push_back(chore);
        self.catch_up();
    }

    fn run(&mut self, chore: Chore) {
        match chore {
            Chore::Judge(ticket) => self.judge(ticket),
            Chore::CaughtUp(ticket, holder) => {
                self.requests.entry(ticket).and_modify(|request| _ = request.doubted.insert(holder, true));
                self.judge(ticket);
            }
            Chore::Wake(owner, Range { start, end }) => {
                if let Some(&(_, ticket)) = self.by_blocker.range((owner, start)..(owner, end)).next() {
                    self.judge(ticket);
                    self.chores.push_back(Chore::Wake(owner, ticket + 1..end));
                }
            }
            Chore::DropCalls(holder) => {
                if let Some(&(.., ticket)) =
                    self.by_id.range((holder, 0, 0)..).next().filter(|it| it.0 == holder)
                {
                    self.remove(ticket);
                    self.chores.push_back(chore);
                }
            }
            Chore::DropLocks(holder) => {
                if let Some(emptied) = self.held.remove_one(holder) {
                    emptied.into_iter().for_each(|owner| self.wake((holder, owner)));
                    self.chores.push_back(chore);
                }
            }
        }
    }

    fn wake(&mut self, owner: Owner) {
        self.chores.push_back(Chore::Wake(owner, 0..self.last_ticket + 1));
    }

    /// Answers a call, or notes what it waits for.
    fn judge(&mut self, ticket: u64) {
        let Some(request) = self.requests.get(&ticket).filter(|it| self.callers.contains(&it.from)) else {
            return;
        };
        match self.verdict(request) {
            Verdict::Answer(reply) => {
                let Request { from, id, call, .. } = self.remove(ticket);
                if matches!(reply, Reply::Done) {
                    self.held.apply(from, &call);
                    self.suspects.values_mut().for_each(|suspect| suspect.note(&call));
                }
                if let LockCall::Lower { owner, .. } = call {
                    self.wake((from, owner));
                }
                self.messages.push((from, ToNode::Reply { id, reply }));
            }
            Verdict::Wait(blocker @ (holder, owner)) => {
                let request = self.requests.get_mut(&ticket).expect("it was there a moment ago");
                if !request.waits() && !request.doubted.contains_key(&holder) {
                    request.doubted.insert(holder, false);
                    self.messages.push((holder, ToNode::Doubt(Ticket { ino: owner.ino, number: ticket })));
                }
                self.by_process.extend(request.process().map(|(holder, process)| (holder, process, ticket)));
                let (from, earlier) = (request.from, request.blocker.replace(blocker));
                self.unblock(ticket, from, earlier);
                self.by_blocker.insert((blocker, ticket));
                *self.blocked.entry((holder, from)).or_default() += 1;
            }
        }
    }

    fn remove(&mut self, ticket: u64) -> Request {
        let request = self.requests.remove(&ticket).expect("the call is unanswered");
        self.by_id.remove(&(request.from, request.id, ticket));
        request.process().map(|(holder, process)| self.by_process.remove(&(holder, process, ticket)));
        self.unblock(ticket, request.from, request.blocker);
        request
    }

    fn unblock(&mut self, ticket: u64, from: Holder, blocker: Option<Owner>) {
        let Some(blocker @ (holder, _)) = blocker else { return };
        self.by_blocker.remove(&(blocker, ticket));
        let count = self.blocked.get_mut(&(holder, from)).expect("each call is counted");
        *count -= 1;
        if *count == 0 {
            self.blocked.remove(&(holder, from));
        }
    }

    fn in_the_way(&self, request: &Request, most: usize) -> Vec<(Holder, FileLock)> {
        match &request.call {
            LockCall::Take { lock, .. } | LockCall::Test(lock) => {
                self.held.in_the_way(request.from, lock, most)
            }
            LockCall::Lower { .. } => Vec::new(),
        }
    }

    fn verdict(&self, request: &Request) -> Verdict {
        let in_the_way = self.in_the_way(request, if request.waits() { 1 } else { BLOCKERS });
        let Some(first) = in_the_way.first().map(|(holder, lock)| (*holder, lock.owner)) else {
            return match self.suspects.iter().find(|(_, suspect)| suspect.holds_up(&request.call)) {
                Some((holder, _)) => Verdict::Wait((*holder, NOBODY)),
                None => Verdict::Answer(Reply::Done),
            };
        };
        if request.waits() {
            let is_doomed = request.blocker.is_none() && self.closes_a_circle(request);
            return if is_doomed { Verdict::Answer(Reply::Deadlock) } else { Verdict::Wait(first) };
        }
        match in_the_way.into_iter().find(|(holder, _)| request.doubted.get(holder) == Some(&true)) {
            Some((holder, lock)) => {
                // Another machine's process number would name some stranger here.
                let pid = if holder == request.from { lock.pid } else { 0 };
                Verdict::Answer(Reply::InTheWay(FileLock { pid, ..lock }))
            }
            None => Verdict::Wait(first),
        }
    }

    /// Whether those that `request` would wait for are, in the end, waiting for its owner. As on
    /// Linux, the search is limited, so a circle among very many can be missed.
    fn closes_a_circle(&self, request: &Request) -> bool {
        let Some(asker) = request.process() else { return false };
        let (mut seen, mut next, limit) = (BTreeSet::new(), vec![request], self.steps() + STEPS / 2);
        while let Some(waiter) = next.pop().filter(|_| self.steps() < limit) {
            for (holder, lock) in self.in_the_way(waiter, BLOCKERS) {
                let process = lock.owner.id;
                if (holder, process) == asker {
                    return true;
                } else if self.callers.contains(&holder) && seen.insert((holder, process)) {
                    let waiting = self.by_process.range((holder, process, 0)..=(holder, process, u64::MAX));
                    let room = BLOCKERS.saturating_sub(next.len());
                    next.extend(waiting.take(room).map(|(.., ticket)| &self.requests[ticket]));
                }
            }
        }
        false
    }
}
