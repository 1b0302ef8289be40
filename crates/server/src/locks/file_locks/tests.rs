use std::ops::Range;

use super::*;
use crate::locks::table::Table;

const START: Instant = Instant::from_nanos(0);
const FILE: Ino = Ino(7);
const OWNER: LockOwner = LockOwner { ino: FILE, family: Family::Fcntl, id: 1 };

fn holders<const N: usize>() -> [Holder; N] {
    let mut locks = Table::new(Default::default(), false);
    std::array::from_fn(|_| locks.enter())
}

fn exclusive(bytes: Range<u64>) -> FileLock {
    FileLock { owner: OWNER, pid: 5, bytes, exclusive: true }
}

/// A new connection, in place of the same node's `earlier` one. False if it is refused.
fn enter(locks: &mut FileLocks, holder: Holder, earlier: Option<Holder>, held: &[FileLock]) -> bool {
    let rest = locks.declare(holder, held, |other| other != holder && Some(other) != earlier);
    locks.depart(if rest.is_some() { earlier } else { Some(holder) }.as_slice());
    rest.is_some_and(<[_]>::is_empty)
}

fn take(bytes: Range<u64>, wait: bool) -> LockCall {
    LockCall::Take { lock: exclusive(bytes), wait }
}

fn unlock(bytes: Range<u64>) -> LockCall {
    LockCall::Lower { owner: OWNER, bytes, keep_shared: false }
}

/// The messages so far, as "1: Done" for the call with that id, and "doubt".
fn said(locks: &mut FileLocks) -> Vec<String> {
    let words = |(_, message)| match message {
        ToNode::Reply { id, reply: Reply::InTheWay(lock) } => format!("{id}: {:?} is held", lock.bytes),
        ToNode::Reply { id, reply } => format!("{id}: {reply:?}"),
        _ => "doubt".to_owned(),
    };
    locks.take_messages().into_iter().map(words).collect()
}

#[test]
fn a_call_is_refused_only_once_the_holder_has_caught_up() {
    let (mut locks, [a, b]) = (FileLocks::new(false), holders());
    locks.call(a, 1, take(0..10, false), START);
    locks.call(b, 2, take(0..1, false), START);
    locks.call(b, 3, take(9..20, false), START);
    assert_eq!(said(&mut locks), ["1: Done", "doubt", "doubt"]);
    assert_eq!(locks.awaited(&[].into(), &[b].into()), [a].into());

    locks.call(a, 4, unlock(0..5), START);
    locks.caught_up(a, Ticket { ino: FILE, number: 2 });
    assert_eq!(said(&mut locks), ["4: Done", "2: Done"]);
    locks.caught_up(a, Ticket { ino: FILE, number: 3 });
    assert_eq!(said(&mut locks), ["3: 5..10 is held"]);
}

#[test]
fn waiters_go_in_order_unless_they_withdraw_or_hang_up() {
    let (mut locks, all @ [a, b, c, ..]) = (FileLocks::new(false), holders::<5>());
    (1..).zip(all).for_each(|(id, holder)| locks.call(holder, id, take(0..1, true), START));
    locks.withdraw(a, 1);
    locks.withdraw(b, 2);
    locks.hang_up(c);
    locks.depart(&[a]);
    assert_eq!(said(&mut locks), ["1: Done", "2: Busy", "4: Done"]);
}

#[test]
fn the_wait_that_closes_a_circle_is_refused() {
    let (mut locks, [a, b, c]) = (FileLocks::new(false), holders());
    (0..)
        .zip([a, b, c])
        .for_each(|(i, holder)| assert!(enter(&mut locks, holder, None, &[exclusive(i..i + 1)])));
    locks.call(a, 1, take(1..2, true), START);
    locks.call(b, 2, take(2..3, true), START);
    locks.call(c, 3, take(0..1, true), START);
    assert_eq!(said(&mut locks), ["3: Deadlock"]);
}

#[test]
fn a_circle_of_a_hundred_is_found() {
    let (mut locks, all) = (FileLocks::new(false), holders::<100>());
    (0..).zip(all).for_each(|(i, holder)| assert!(enter(&mut locks, holder, None, &[exclusive(i..i + 1)])));
    for (i, holder) in (1..).zip(all) {
        locks.call(holder, i, take(i % 100..i % 100 + 1, true), START);
    }
    assert_eq!(said(&mut locks), ["100: Deadlock"]);
}

#[test]
fn nothing_is_granted_until_every_node_has_declared() {
    let (mut locks, [a, b, b_again, stranger]) = (FileLocks::new(true), holders());
    locks.call(a, 1, take(0..1, true), START);
    assert!(enter(&mut locks, b, None, &[exclusive(0..2)]));
    locks.end_recovery();
    assert_eq!(said(&mut locks), [""; 0]);
    assert!(!enter(&mut locks, stranger, None, &[exclusive(1..2)]));

    assert!(enter(&mut locks, b_again, Some(b), &[exclusive(1..2)]));
    assert_eq!(said(&mut locks), ["1: Done"]);
}

/// Makes a call, which must take a bounded number of steps.
fn bounded<T>(locks: &mut FileLocks, call: impl FnOnce(&mut FileLocks) -> T) -> T {
    let before = locks.steps();
    let result = call(locks);
    assert!(locks.steps() - before <= 2 * STEPS, "a call took {} steps", locks.steps() - before);
    result
}

#[test]
fn no_call_takes_longer_for_the_many_owners_and_waiters_of_one_file() {
    const OWNERS: u64 = 50_000;
    let (mut locks, [a, b, c]) = (FileLocks::new(false), holders());
    let own_byte = |id| FileLock { owner: LockOwner { id, ..OWNER }, ..exclusive(id..id + 1) };
    let held = Vec::from_iter((0..OWNERS).map(own_byte));
    let mut left = &held[..];
    while !left.is_empty() {
        left = bounded(&mut locks, |locks| locks.declare(a, left, |other| other != a)).unwrap();
    }
    for (id, from) in (0..OWNERS).flat_map(|id| [(id, b), (id, c)]) {
        bounded(&mut locks, |locks| {
            locks.call(from, id, LockCall::Take { lock: own_byte(id), wait: true }, START)
        });
    }
    assert_eq!(bounded(&mut locks, |locks| locks.awaited(&[a].into(), &[b, c].into())), [a].into());
    bounded(&mut locks, |locks| locks.hang_up(b));
    bounded(&mut locks, |locks| locks.depart(&[a]));
    assert!(locks.is_behind());
    while locks.is_behind() {
        bounded(&mut locks, FileLocks::catch_up);
    }
    let answers = locks.take_messages();
    assert!(
        answers
            .iter()
            .all(|answer| matches!(answer, (to, ToNode::Reply { reply: Reply::Done, .. }) if *to == c))
    );
    assert_eq!((answers.len(), locks.waiter_count()), (OWNERS as usize, 0));
    assert!(locks.steps() < 2000 * OWNERS);
}

#[test]
fn silent_nodes_that_share_a_lock_are_all_awaited_at_once() {
    let (mut locks, [writer, readers @ ..]) = (FileLocks::new(false), holders::<4>());
    for reader in readers {
        assert!(enter(&mut locks, reader, None, &[FileLock { exclusive: false, ..exclusive(0..1) }]));
    }
    locks.call(writer, 1, take(0..1, true), START);
    assert_eq!(locks.awaited(&readers.into(), &[writer].into()), readers.into());
}

#[test]
fn a_holder_is_awaited_only_for_its_own_askers_and_once_more_after_they_give_up() {
    let (mut locks, [holder, asker, other]) = (FileLocks::new(false), holders());
    locks.call(holder, 1, take(0..1, false), START);
    locks.call(asker, 2, take(0..1, true), START);
    assert_eq!(locks.awaited(&[holder].into(), &[other].into()), [].into());
    locks.withdraw(asker, 2);
    assert_eq!(locks.awaited(&[holder].into(), &[asker].into()), [holder].into());
    assert_eq!(locks.awaited(&[holder].into(), &[asker].into()), [].into());
}
