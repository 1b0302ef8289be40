//! Who holds which `flock` and `fcntl` locks, and who waits. A plain state machine: calls come in,
//! messages go out. Nothing here is on the disk; after a failover the nodes declare what they hold.
//!
//! Invariants:
//! - No two owners hold a byte that either holds exclusively.
//! - The server believes that a node has at least what the node would declare.
//! - A call is refused only for a lock that was held after the call was made. The kernel tells a
//!   mount of a last `close` only after that has returned, so the holder is first asked to catch up.
//!
//! As on Linux, only a lock that is held stands in anybody's way, and not one that is waited for.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use shoal_env::Instant;
use shoal_format::Ino;
use shoal_format::file_lock::{Family, FileLock, LockCall, LockSet};
use shoal_format::status::Wanted;
use shoal_format::wire::{Reply, Ticket, ToNode};

use super::{Holder, Waiting};

#[derive(Default)]
pub struct FileLocks {
    held: LockSet<Holder>,
    /// Calls that are not answered yet, in the order of their arrival.
    queues: BTreeMap<Ino, Vec<Request>>,
    /// Some node has yet to say what it holds. Even unlocking waits, since that node may be hearing
    /// from our predecessor that the lock is still held.
    recovering: bool,
    last_ticket: u64,
    messages: Vec<(Holder, ToNode)>,
}

struct Request {
    from: Holder,
    id: u64,
    call: LockCall,
    ticket: u64,
    /// The first tick that found it unanswered.
    since: Option<Instant>,
    /// It has been looked at before.
    is_queued: bool,
    /// The nodes that were asked to catch up for its sake, and whether each has.
    doubted: BTreeMap<Holder, bool>,
}

impl Request {
    fn wanted(&self) -> Option<&FileLock> {
        match &self.call {
            LockCall::Take { lock, .. } | LockCall::Test(lock) => Some(lock),
            LockCall::Lower { .. } => None,
        }
    }

    fn waits(&self) -> bool {
        matches!(self.call, LockCall::Take { wait: true, .. })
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
    /// another's. `is_same_node` picks the node's connections, this one included.
    pub fn declare<'a>(
        &mut self,
        holder: Holder,
        locks: &'a [FileLock],
        is_same_node: impl Fn(Holder) -> bool,
    ) -> Option<&'a [FileLock]> {
        let (some, rest) = locks.split_at(locks.len().min(256));
        for lock in some {
            if lock.bytes.is_empty()
                || !self.held.in_the_way(holder, lock).all(|(other, _)| is_same_node(other))
            {
                return None;
            }
            self.held.take(holder, lock);
        }
        Some(rest)
    }

    /// These hold and await nothing any more.
    pub fn depart(&mut self, gone: &[Holder]) {
        if !gone.is_empty() {
            self.held.remove_nodes(gone);
            gone.iter().for_each(|holder| self.hang_up(*holder));
            self.advance_all();
        }
    }

    /// A connection has broken. It keeps its locks, but gets no more: its node may be dead.
    pub fn hang_up(&mut self, holder: Holder) {
        self.queues.retain(|_, queue| {
            queue.retain(|request| request.from != holder);
            !queue.is_empty()
        });
    }

    pub fn end_recovery(&mut self) {
        self.recovering = false;
        self.advance_all();
    }

    pub fn call(&mut self, from: Holder, id: u64, call: LockCall) {
        let ino = call.subject().0.ino;
        self.last_ticket += 1;
        // A node's own closes reach it in order with its calls.
        let doubted = [(from, true)].into();
        let ticket = self.last_ticket;
        let request = Request { from, id, call, ticket, since: None, is_queued: false, doubted };
        self.queues.entry(ino).or_default().push(request);
        self.advance(ino);
    }

    /// Ends a call, unless it has been answered.
    pub fn withdraw(&mut self, from: Holder, ino: Ino, id: u64) {
        let Some(queue) = self.queues.get_mut(&ino) else { return };
        if queue.extract_if(.., |request| (request.from, request.id) == (from, id)).count() > 0 {
            self.messages.push((from, ToNode::Reply { id, reply: Reply::Busy }));
        }
        self.advance(ino);
    }

    /// `holder` has told us of every close that came before `doubt`.
    pub fn caught_up(&mut self, holder: Holder, doubt: Ticket) {
        let queue = self.queues.get_mut(&doubt.ino).into_iter().flatten();
        for request in queue.filter(|request| request.ticket == doubt.number) {
            request.doubted.insert(holder, true);
        }
        self.advance(doubt.ino);
    }

    /// The holders that somebody is waiting for.
    pub fn awaited(&self) -> BTreeSet<Holder> {
        let requests = self.queues.values().flatten();
        requests.flat_map(|request| self.in_the_way(request)).map(|(holder, _)| holder).collect()
    }

    pub fn tick(&mut self, now: Instant) {
        self.queues.values_mut().flatten().for_each(|request| _ = request.since.get_or_insert(now));
    }

    pub fn waiter_count(&self) -> usize {
        self.queues.values().map(Vec::len).sum()
    }

    /// Of those that a tick has seen.
    pub fn longest_waits(&self, most: usize) -> Vec<Waiting> {
        let requests = self.queues.values().flatten();
        let mut all: Vec<_> = requests.filter_map(|request| Some((request.since?, request))).collect();
        all.sort_by_key(|(since, _)| *since);
        let describe = |(since, request): (Instant, &Request)| Waiting {
            waiter: request.from,
            wants: Wanted::FileLock,
            ino: request.call.subject().0.ino,
            holders: self.in_the_way(request).map(|(holder, _)| holder).collect(),
            since,
        };
        all.into_iter().take(most).map(describe).collect()
    }

    fn in_the_way(&self, request: &Request) -> impl Iterator<Item = (Holder, FileLock)> {
        request.wanted().into_iter().flat_map(|lock| self.held.in_the_way(request.from, lock))
    }

    fn advance_all(&mut self) {
        for ino in self.queues.keys().copied().collect::<Vec<_>>() {
            self.advance(ino);
        }
    }

    /// Answers whichever calls about `ino` can be answered.
    fn advance(&mut self, ino: Ino) {
        let mut at = 0;
        while !self.recovering && self.queues.get(&ino).is_some_and(|queue| at < queue.len()) {
            let verdict = self.judge(&self.queues[&ino][at]);
            let queue = self.queues.get_mut(&ino).expect("it was there a moment ago");
            queue[at].is_queued = true;
            match verdict {
                Verdict::Answer(reply) => {
                    let Request { from, id, call, .. } = queue.remove(at);
                    if matches!(reply, Reply::Done) {
                        self.held.apply(from, &call);
                    }
                    self.messages.push((from, ToNode::Reply { id, reply }));
                    // Those before it may be free to go now.
                    at = if matches!(call, LockCall::Lower { .. }) { 0 } else { at };
                }
                Verdict::Doubt(holder) => {
                    queue[at].doubted.insert(holder, false);
                    self.messages.push((holder, ToNode::Doubt(Ticket { ino, number: queue[at].ticket })));
                    at += 1;
                }
                Verdict::Wait => at += 1,
            }
        }
        if self.queues.get(&ino).is_some_and(Vec::is_empty) {
            self.queues.remove(&ino);
        }
    }

    fn judge(&self, request: &Request) -> Verdict {
        let Some((first, _)) = self.in_the_way(request).next() else { return Verdict::Answer(Reply::Done) };
        if request.waits() {
            let is_doomed = !request.is_queued && self.closes_a_circle(request);
            return if is_doomed { Verdict::Answer(Reply::Deadlock) } else { Verdict::Wait };
        }
        match self.in_the_way(request).find(|(holder, _)| request.doubted.get(holder) == Some(&true)) {
            Some((holder, lock)) => {
                // Another machine's process number would name some stranger here.
                let pid = if holder == request.from { lock.pid } else { 0 };
                Verdict::Answer(Reply::InTheWay(FileLock { pid, ..lock }))
            }
            None if request.doubted.contains_key(&first) => Verdict::Wait,
            None => Verdict::Doubt(first),
        }
    }

    /// Whether those that `request` would wait for are, in the end, waiting for its owner. As on
    /// Linux, this is not asked of `flock`, whose locks any process that shares the file may release.
    fn closes_a_circle(&self, request: &Request) -> bool {
        let who = |request: &Request| (request.from, request.call.subject().0.id);
        let is_fcntl = |request: &Request| request.call.subject().0.family == Family::Fcntl;
        let (mut seen, mut next) = (BTreeSet::new(), Vec::from_iter(is_fcntl(request).then_some(request)));
        while let Some(waiter) = next.pop() {
            for blocker in self.in_the_way(waiter).map(|(holder, lock)| (holder, lock.owner.id)) {
                if blocker == who(request) {
                    return true;
                } else if seen.insert(blocker) {
                    let waiting = self.queues.values().flatten().filter(|it| it.waits() && it.is_queued);
                    next.extend(waiting.filter(|it| is_fcntl(it) && who(it) == blocker));
                }
            }
        }
        false
    }
}

enum Verdict {
    Answer(Reply),
    Doubt(Holder),
    Wait,
}
