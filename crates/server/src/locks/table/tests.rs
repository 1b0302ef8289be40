use shoal_format::lock::Intent;

use super::*;

const DIR: Ino = Ino(7);
const BUSY_TIME: Duration = Duration::from_secs(1);
const START: Instant = Instant::from_nanos(0);

fn table<const N: usize>() -> (Table, [Holder; N]) {
    let mut locks = Table::new(BUSY_TIME, false);
    let holders = std::array::from_fn(|_| locks.enter());
    (locks, holders)
}

/// A new node's connection. `None` if it is refused.
fn enter(locks: &mut Table, held: &[(KeyRange, Mode)]) -> Option<Holder> {
    let holder = locks.enter();
    locks.declare(holder, held, |_| true, START).map(|_| holder)
}

fn name(name: &str, intent: Intent) -> Vec<Need> {
    vec![Need {
        range: Key::entry(DIR, name.as_bytes()).only(),
        intent,
        wish: range::kind(DIR, Kind::Entry),
        is_optional: Default::default(),
    }]
}

fn body(intent: Intent) -> Vec<Need> {
    vec![Need { range: range::body(DIR), intent, wish: range::body(DIR), is_optional: Default::default() }]
}

fn release(locks: &mut Table, holder: Holder, range: KeyRange, seen: u64) {
    locks.release(holder, [Release { range, keep_shared: false, seen }]);
}

/// The actions so far, as "grant 0 Shared" and "recall 1".
fn said(locks: &mut Table, holders: &[Holder]) -> Vec<String> {
    let number = |holder| holders.iter().position(|h| *h == holder).unwrap();
    let words = |action| match action {
        Action::Grant { to, ranges, .. } => format!("grant {} {:?}", number(to), ranges[0].1),
        Action::Recall { from, .. } => format!("recall {}", number(from)),
        Action::StampTaken(_) => "stamp taken".to_owned(),
        Action::BecameBusy => "busy".to_owned(),
        Action::Decline { .. } => "declined".to_owned(),
    };
    locks.take_actions().into_iter().map(words).collect()
}

#[test]
fn a_lock_starts_wide_and_the_next_taker_gets_what_was_split_off() {
    let (mut locks, [a, b]) = table();
    let names = range::kind(DIR, Kind::Entry);
    locks.acquire(a, 1, name("a-1", Intent::Write), START);
    let all = vec![(names.clone(), Mode::Exclusive)];
    assert_eq!(locks.take_actions(), [Action::Grant { to: a, id: 1, serial: 1, ranges: all }]);

    locks.acquire(b, 1, name("b-1", Intent::Write), START);
    assert_eq!(said(&mut locks, &[a, b]), ["recall 0"]);
    let upper = Key::entry(DIR, b"b")..names.end;
    release(&mut locks, a, upper.clone(), 1);
    assert_eq!(
        locks.take_actions(),
        [Action::Grant { to: b, id: 1, serial: 1, ranges: vec![(upper, Mode::Exclusive)] }]
    );
}

#[test]
fn many_locks_of_one_holder_take_one_recall() {
    let (mut locks, all @ [a, b]) = table();
    for id in 0..100 {
        let range = Key::entry(DIR, id.to_string().as_bytes()).only();
        locks.acquire(
            a,
            id,
            vec![Need { wish: range.clone(), range, intent: Intent::Write, is_optional: Default::default() }],
            START,
        );
    }
    assert_eq!(said(&mut locks, &all).len(), 100);
    let names = range::kind(DIR, Kind::Entry);
    locks.acquire(
        b,
        1,
        vec![Need {
            range: names.clone(),
            intent: Intent::Write,
            wish: names.clone(),
            is_optional: Default::default(),
        }],
        START,
    );
    assert_eq!(said(&mut locks, &all), ["recall 0"]);
    release(&mut locks, a, names, 100);
    assert_eq!(said(&mut locks, &all), ["grant 1 Exclusive"]);
}

#[test]
fn a_reader_does_not_overtake_a_waiting_writer() {
    let (mut locks, all @ [a, b, c]) = table();
    locks.acquire(a, 1, body(Intent::Read), START);
    locks.acquire(b, 1, body(Intent::Write), START);
    locks.acquire(c, 1, body(Intent::Read), START);
    assert_eq!(said(&mut locks, &all), ["grant 0 Shared", "recall 0"]);
    release(&mut locks, a, range::body(DIR), 1);
    assert_eq!(said(&mut locks, &all), ["grant 1 Exclusive", "recall 1"]);
}

#[test]
fn a_release_that_crossed_a_grant_does_not_undo_it() {
    let (mut locks, all @ [a, b]) = table();
    locks.acquire(a, 1, body(Intent::Read), START);
    locks.acquire(a, 2, body(Intent::Write), START);
    release(&mut locks, a, range::body(DIR), 1);
    locks.acquire(b, 1, body(Intent::Read), START);
    assert_eq!(said(&mut locks, &all), ["grant 0 Shared", "grant 0 Exclusive", "recall 0"]);
}

#[test]
fn a_directory_is_joint_only_while_nodes_crowd_it() {
    let (mut locks, all @ [a, b, c]) = table();
    locks.acquire(a, 1, body(Intent::Stamp), START);
    locks.acquire(b, 1, body(Intent::Stamp), START);
    assert_eq!(said(&mut locks, &all), ["grant 0 Exclusive", "recall 0"]);
    locks.acquire(c, 1, body(Intent::Stamp), START);
    release(&mut locks, a, range::body(DIR), 1);
    assert_eq!(said(&mut locks, &all), ["busy", "grant 1 Joint", "grant 2 Joint"]);

    locks.stamped(&[(b, DIR)], START + BUSY_TIME / 2);
    locks.tick(START + BUSY_TIME);
    assert_eq!(said(&mut locks, &all), [""; 0]);
    locks.tick(START + BUSY_TIME * 2);
    assert_eq!(said(&mut locks, &all), ["recall 1", "recall 2"]);
}

/// Each stamps the directory and gives it up before the next comes. Gives the mode of each grant.
fn take_turns(locks: &mut Table, all: &[Holder], turns: &[usize], apart: Duration) -> Vec<String> {
    let turn = |(nth, who): (u32, &usize)| {
        locks.acquire(all[*who], 1, body(Intent::Stamp), START + apart * nth);
        release(locks, all[*who], range::body(DIR), u64::MAX);
        said(locks, all).pop().unwrap()[8..].to_owned()
    };
    (0..).zip(turns).map(turn).collect()
}

#[test]
fn taking_turns_makes_a_directory_busy_only_among_many_nodes_and_only_for_a_while() {
    let memory = BUSY_TIME * writers::MEMORY;
    let (mut locks, all) = table::<5>();
    assert_eq!(take_turns(&mut locks, &all, &[0, 1, 2, 3, 0, 1, 2, 3], Duration::ZERO), ["Exclusive"; 8]);
    let (mut locks, all) = table::<5>();
    assert_eq!(take_turns(&mut locks, &all, &[0, 1, 2, 3, 4, 0], memory / 4), ["Exclusive"; 6]);

    for sets_times in [false, true] {
        let (mut locks, all) = table::<5>();
        assert_eq!(
            take_turns(&mut locks, &all, &[0, 1, 2, 3, 4], Duration::ZERO)[3..],
            ["Exclusive", "Joint"]
        );
        if sets_times {
            locks.acquire(all[0], 2, body(Intent::Write), START);
            release(&mut locks, all[0], range::body(DIR), u64::MAX);
        }
        locks.acquire(all[1], 2, body(Intent::Pass), START);
        locks.take_actions();
        locks.tick(START + if sets_times { Duration::ZERO } else { memory - BUSY_TIME });
        assert_eq!(said(&mut locks, &all), [""; 0]);
        locks.tick(START + if sets_times { BUSY_TIME } else { memory });
        assert_eq!(said(&mut locks, &all), ["recall 1"]);
    }
}

#[test]
fn nothing_is_granted_until_every_node_has_declared() {
    let mut locks = Table::new(BUSY_TIME, true);
    let a = locks.enter();
    locks.acquire(a, 1, body(Intent::Read), START);
    let held = [(range::whole(DIR), Mode::Exclusive)];
    let b = enter(&mut locks, &held).unwrap();
    assert_eq!(enter(&mut locks, &held), None);
    assert_eq!(said(&mut locks, &[a, b]), [""; 0]);

    locks.end_recovery();
    assert_eq!(said(&mut locks, &[a, b]), ["recall 1"]);
    assert_eq!(locks.awaited(), [b].into());
    locks.depart(&[b]);
    assert_eq!(said(&mut locks, &[a, b]), ["grant 0 Shared"]);
}

#[test]
fn nobody_waits_behind_a_request_that_is_stuck_on_a_silent_node() {
    let (mut locks, all @ [dead, maker, passer]) = table();
    locks.acquire(dead, 1, body(Intent::Pass), START);
    locks.acquire(maker, 1, body(Intent::Stamp), START);
    locks.acquire(passer, 1, body(Intent::Pass), START);
    assert_eq!(said(&mut locks, &all), ["grant 0 Shared", "recall 0", "busy"]);
    locks.work_round([dead].into(), START);
    assert_eq!(
        (said(&mut locks, &all), locks.awaited().contains(&dead)),
        (vec!["grant 2 Shared".into()], true)
    );
    locks.depart(&[dead]);
    assert_eq!(said(&mut locks, &all), ["recall 2"]);
}

#[test]
fn a_directory_that_a_silent_node_holds_jointly_stays_busy() {
    let (mut locks, [maker]) = table();
    let dead = enter(&mut locks, &[(range::body(DIR), Mode::Joint)]).unwrap();
    let later = START + BUSY_TIME;
    locks.tick(later);
    locks.acquire(maker, 1, body(Intent::Stamp), later);
    assert_eq!(said(&mut locks, &[maker, dead]), ["recall 1", "recall 1"]);
    locks.work_round([dead].into(), later);
    assert_eq!(said(&mut locks, &[maker, dead]), ["grant 0 Joint"]);
    locks.work_round([dead].into(), later + BUSY_TIME);
    locks.tick(later + BUSY_TIME);
    assert!(locks.take_actions().is_empty() && locks.awaited().is_empty());
}
