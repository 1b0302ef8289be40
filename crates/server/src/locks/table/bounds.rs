//! Tests that no call takes more than a bounded number of steps, and that work which is put off
//! still ends in the right grants.

use std::collections::VecDeque;

use proptest::prelude::*;
use shoal_format::lock::Intent;

use super::*;

const DIR: Ino = Ino(7);
const START: Instant = Instant::from_nanos(0);
/// A call may overrun its allowance by one chore.
const MOST: u64 = 2 * STEPS;

/// A table whose every call is checked against [`MOST`].
struct Watched {
    table: Table,
    grants: usize,
    recalls: usize,
    catch_ups: usize,
}

impl Watched {
    fn new(nodes: usize) -> (Self, Vec<Holder>) {
        let mut table = Table::new(Duration::from_secs(1), false);
        let holders = (0..nodes).map(|_| table.enter()).collect();
        (Self { table, grants: 0, recalls: 0, catch_ups: 0 }, holders)
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Table) -> T) -> T {
        let before = self.table.steps();
        let result = call(&mut self.table);
        let took = self.table.steps() - before;
        assert!(took <= MOST, "a call took {took} steps");
        for action in self.table.take_actions() {
            self.grants += usize::from(matches!(action, Action::Grant { .. }));
            self.recalls += usize::from(matches!(action, Action::Recall { .. }));
        }
        result
    }

    fn acquire(&mut self, holder: Holder, keys: KeyRange, intent: Intent) {
        self.call(|table| {
            table.acquire(
                holder,
                0,
                vec![Need { wish: keys.clone(), range: keys, intent, is_optional: Default::default() }],
                START,
            )
        });
    }

    fn release(&mut self, holder: Holder, range: KeyRange) {
        self.call(|table| table.release(holder, [Release { range, keep_shared: false, seen: u64::MAX }]));
    }

    /// Finishes the backlog, and gives the grants and recalls since the last time.
    fn settle(&mut self) -> (usize, usize) {
        while self.table.is_behind() {
            self.catch_ups += 1;
            self.call(Table::catch_up);
        }
        (std::mem::take(&mut self.grants), std::mem::take(&mut self.recalls))
    }
}

fn name(number: usize) -> KeyRange {
    Key::entry(DIR, &(number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()).only()
}

fn names() -> KeyRange {
    range::kind(DIR, Kind::Entry)
}

#[test]
fn listing_a_directory_that_many_nodes_fill_costs_a_few_steps_for_each_lock() {
    const LOCKS: usize = 100_000;
    const WAITERS: usize = 5000;
    let (mut locks, mut nodes) = Watched::new(251);
    let lister = nodes.pop().unwrap();
    let maker = |number: usize| nodes[number % nodes.len()];
    (0..LOCKS).for_each(|n| locks.acquire(maker(n), name(n), Intent::Write));
    assert_eq!(locks.settle(), (LOCKS, 0));

    let before = locks.table.steps();
    locks.acquire(lister, names(), Intent::Read);
    (LOCKS..LOCKS + WAITERS).for_each(|n| locks.acquire(maker(n), name(n), Intent::Write));
    // Idle locks go one by one, and the rest in answer to the recall.
    (0..LOCKS / 2).for_each(|n| locks.release(maker(n), name(n)));
    assert_eq!(locks.settle(), (0, nodes.len()));
    nodes.iter().for_each(|node| locks.release(*node, names()));
    assert_eq!(locks.settle(), (1, WAITERS));
    locks.release(lister, names());
    assert_eq!(locks.settle(), (WAITERS, 0));
    assert!(locks.catch_ups > 0);
    assert!(locks.table.steps() - before < 200 * LOCKS as u64);
}

#[test]
fn a_listing_is_granted_over_any_number_of_shared_names() {
    let (mut locks, nodes) = Watched::new(101);
    (0..100_000).for_each(|n| locks.acquire(nodes[n % 100], name(n), Intent::Read));
    locks.acquire(nodes[100], names(), Intent::Read);
    assert_eq!(locks.settle(), (100_001, 0));
}

#[test]
fn a_long_line_for_one_file_costs_a_few_steps_for_each_in_it() {
    let (mut locks, nodes) = Watched::new(5000);
    nodes.iter().for_each(|node| locks.acquire(*node, range::body(DIR), Intent::Write));
    assert_eq!(locks.settle(), (1, 1));
    for node in &nodes[..nodes.len() - 2] {
        locks.release(*node, range::body(DIR));
        assert_eq!(locks.settle(), (1, 1));
    }
    assert!(locks.table.steps() < 500 * nodes.len() as u64);
}

#[test]
fn a_node_with_very_many_open_files_declares_them_goes_silent_and_is_fenced() {
    const FILES: usize = 200_000;
    let (mut locks, nodes) = Watched::new(3);
    let [opener, deleter, bystander] = nodes[..] else { unreachable!() };
    let open = Vec::from_iter((0..FILES as u64).map(|n| (Key::open(Ino(100 + n)).only(), Mode::Shared)));
    let mut left = &open[..];
    while !left.is_empty() {
        left = locks.call(|table| table.declare(opener, left, |_| true, START)).unwrap();
    }
    open.iter().for_each(|(keys, _)| locks.acquire(deleter, keys.clone(), Intent::Write));
    locks.call(|table| table.work_round([opener].into(), START));
    assert_eq!(locks.call(|table| (table.awaited(), table.longest_waits(32).len())), ([opener].into(), 32));
    assert_eq!(locks.settle(), (0, FILES));

    locks.call(|table| table.depart(&[opener]));
    let granted = locks.grants;
    locks.acquire(bystander, name(0), Intent::Write);
    assert!(locks.table.is_behind() && locks.grants == granted + 1, "others don't wait for the backlog");
    assert_eq!(locks.settle(), (FILES + 1, 0));
    assert_eq!(locks.table.counts(), (FILES + 1, 0));
}

#[test]
fn many_directories_go_quiet_a_few_at_a_time() {
    let (mut locks, nodes) = Watched::new(1);
    for dir in 0..50_000 {
        let joint = [(range::body(Ino(dir)), Mode::Joint)];
        locks.call(|table| table.declare(nodes[0], &joint, |_| true, START)).unwrap();
    }
    locks.call(|table| table.tick(START + Duration::from_secs(2)));
    assert_eq!(locks.settle(), (0, 50_000));
}

/// The body of [`DIR`], and then this many of its names.
const KEYS: usize = 200;

fn key(at: usize) -> Key {
    if at == 0 { Key::inode(DIR) } else { Key::entry(DIR, &[at as u8][..usize::from(at > 1)]) }
}

/// What a node believes, and the messages on their way to it and from it.
struct Peer {
    holder: Holder,
    modes: [Option<Mode>; KEYS],
    seen: u64,
    unanswered: usize,
    inbox: VecDeque<Action>,
    outbox: VecDeque<Release>,
}

impl Peer {
    fn new(holder: Holder) -> Self {
        let (seen, unanswered, inbox, outbox) = Default::default();
        Self { holder, modes: [None; KEYS], seen, unanswered, inbox, outbox }
    }

    fn change(&mut self, keys: &KeyRange, change: impl Fn(Option<Mode>) -> Option<Mode>) {
        (0..KEYS)
            .filter(|at| keys.contains(&key(*at)))
            .for_each(|at| self.modes[at] = change(self.modes[at]));
    }

    fn release(&mut self, range: KeyRange, keep_shared: bool) {
        self.change(&range, |mode| {
            mode.filter(|mode| keep_shared && *mode != Mode::Joint).and(Some(Mode::Shared))
        });
        self.outbox.push_back(Release { range, keep_shared, seen: self.seen });
    }

    fn receive(&mut self) {
        match self.inbox.pop_front() {
            Some(Action::Grant { serial, ranges, .. }) => {
                (self.seen, self.unanswered) = (serial, self.unanswered - 1);
                ranges.iter().for_each(|(keys, mode)| self.change(keys, |held| held.max(Some(*mode))));
            }
            Some(Action::Recall { recall, .. }) => self.release(recall.range, recall.keep_shared),
            _ => {}
        }
    }
}

fn deliver(table: &mut Table, peers: &mut [Peer]) {
    for action in table.take_actions() {
        if let Action::Grant { to: holder, .. } | Action::Recall { from: holder, .. } = action {
            peers.iter_mut().find(|peer| peer.holder == holder).expect("it is live").inbox.push_back(action);
        }
    }
    for (at, (a, b)) in (0..KEYS).flat_map(|at| [(0, 1), (0, 2), (1, 2)].map(|pair| (at, pair))) {
        if let (Some(a), Some(b)) = (peers[a].modes[at], peers[b].modes[at]) {
            assert!(a.allows(b), "two nodes have {:?}", key(at));
        }
    }
}

proptest! {
    #[test]
    fn however_work_is_put_off_no_two_nodes_clash_and_every_request_is_granted(
        allowance in prop::sample::select(vec![1, 20, STEPS]),
        moves in prop::collection::vec((0..3usize, 0..20u8, 1..KEYS, 1..KEYS, 0..4usize), 1..200),
    ) {
        let mut table = Table { allowance, ..Table::new(Duration::from_secs(1), false) };
        let mut peers: [Peer; 3] = std::array::from_fn(|_| Peer::new(table.enter()));
        let mut now = START;
        for (who, what, a, b, intent) in moves {
            let (peer, keys) = (&mut peers[who], key(a.min(b))..key(a.max(b) + 1));
            let intent = [Intent::Read, Intent::Write, Intent::Pass, Intent::Stamp][intent];
            let body = Need { range: range::body(DIR), intent, wish: range::body(DIR), is_optional: Default::default() };
            let intent = if matches!(intent, Intent::Read | Intent::Pass) { Intent::Read } else { Intent::Write };
            let one = |at, wish| Need { range: key(at)..key(at + 1), intent, wish, is_optional: Default::default() };
            let requests = match what {
                0 | 1 => vec![vec![body]],
                2 => vec![vec![body, one(a, keys.clone())]],
                3 => vec![vec![one(a, names())]],
                4 => vec![vec![Need { range: keys.clone(), intent, wish: names(), is_optional: Default::default() }]],
                5 => (a.min(b)..a.max(b)).map(|at| vec![one(at, key(at)..key(at + 1))]).collect(),
                _ => Vec::new(),
            };
            match what {
                // A request can't overtake a release.
                0..=8 => peer.outbox.drain(..).for_each(|release| table.release(peer.holder, [release])),
                9..=11 => peer.receive(),
                12 => (0..peer.inbox.len()).for_each(|_| peer.receive()),
                13 => peer.release(keys, a < b),
                14 => {
                    now = now + Duration::from_millis(600);
                    table.tick(now);
                }
                15 => table.work_round((a < b).then_some(peer.holder).into_iter().collect(), now),
                16 if a % 4 == 0 => {
                    let fenced = std::mem::replace(peer, Peer::new(table.enter()));
                    table.depart(&[fenced.holder]);
                }
                _ => table.catch_up(),
            }
            peer.unanswered += requests.len();
            requests.into_iter().for_each(|needs| table.acquire(peer.holder, 0, needs, now));
            deliver(&mut table, &mut peers);
        }
        while table.is_behind() || peers.iter().any(|peer| peer.inbox.len() + peer.outbox.len() > 0) {
            for peer in &mut peers {
                (0..peer.inbox.len()).for_each(|_| peer.receive());
                peer.outbox.drain(..).for_each(|release| table.release(peer.holder, [release]));
            }
            table.catch_up();
            deliver(&mut table, &mut peers);
        }
        prop_assert_eq!(peers.map(|peer| peer.unanswered), [0; 3]);
        prop_assert!(table.awaited().is_empty() && table.counts().1 == 0);
    }
}
