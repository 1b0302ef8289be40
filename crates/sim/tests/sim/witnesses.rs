//! Which disk is the volume: the stories of known bugs, and random histories. The estate judges every disk that is served.

use std::cell::Cell;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use shoal_format::Incarnation;
use shoal_format::witness::ClaimKind::{self, Latest, Restore};
use shoal_format::witness::Fork;
use shoal_sim::estate::{DISKS, DRILL, Estate, SERVERS, STORES};
use shoal_store::Memory;

use super::*;

const S: Machine = STORES[0];
const T: Machine = STORES[1];
const A: Machine = SERVERS[0];
const B: Machine = SERVERS[1];
const C: Machine = SERVERS[2];
/// All notes are durable after this long.
const NOTED: Duration = Duration::from_secs(3);

fn drill(estate: &Estate) -> ClaimKind {
    let id = estate.world.random().random();
    ClaimKind::Copy(Fork { name: DRILL.into(), id, last_node: Incarnation(0) })
}

fn story(story: impl AsyncFn(&Estate)) {
    shoal_sim::show_logs("off");
    for seed in 0..4 {
        assert_eq!(Estate::run(seed, &story).failure, None, "under seed {seed}");
    }
}

/// Starts only these, and says whether they serve the disk. A claim must be needed.
async fn try_disk(
    it: &Estate,
    store: Machine,
    disk: usize,
    servers: &[Machine],
    kind: Option<ClaimKind>,
) -> bool {
    let copy = matches!(kind, Some(ClaimKind::Copy(_))).then_some(DRILL);
    it.strike_all(Blow::Kill);
    it.start_store_for(store, disk, copy);
    servers.iter().for_each(|server| it.start_server(*server, store, copy));
    if let Some(kind) = kind {
        assert!(!it.serves(store, copy).await, "it is served without its claim");
        let _judged_below = it.claim(store, kind, copy).await.expect("a claim is answered");
    }
    let is_served = it.serves(store, copy).await;
    it.world.sleep(NOTED).await;
    assert_eq!(it.why_closed(store).await.is_none(), is_served);
    is_served
}

async fn serve(it: &Estate, store: Machine, disk: usize, server: Machine, kind: Option<ClaimKind>) {
    assert!(try_disk(it, store, disk, &[server], kind).await, "{:?}", it.why_closed(store).await);
}

async fn refuse(it: &Estate, store: Machine, disk: usize, server: Machine, kind: Option<ClaimKind>) {
    assert!(!try_disk(it, store, disk, &[server], kind).await, "an old disk is served");
}

/// L19 and L21.
#[test]
fn an_old_disk_stays_closed_when_every_note_is_lost() {
    for is_snapshot in [true, false] {
        story(async |it| {
            serve(it, S, 0, A, None).await;
            if is_snapshot {
                it.copy(0, 1);
                it.must_serve(S, None).await;
            }
            [S, A].into_iter().for_each(|machine| it.replace(machine));
            refuse(it, S, 1, A, None).await;
        });
    }
}

#[test]
fn witnesses_that_have_their_ids_but_no_notes_vouch_for_nothing() {
    story(async |it| {
        let empty = [T, B].map(|machine| (machine, it.back_up(machine)));
        serve(it, T, 0, B, Some(Latest)).await;
        it.copy(0, 1);
        it.must_serve(T, None).await;
        empty.into_iter().for_each(|(machine, dir)| it.put_back(machine, dir));
        refuse(it, T, 1, B, None).await;
    });
}

/// L21.
#[test]
fn a_backup_from_before_a_restore_is_refused() {
    story(async |it| {
        serve(it, S, 0, A, None).await;
        serve(it, S, 1, A, Some(Restore)).await;
        serve(it, S, 1, A, None).await;
        refuse(it, T, 2, A, Some(Latest)).await;
        refuse(it, S, 0, A, Some(Latest)).await;
        serve(it, S, 1, A, None).await;
    });
}

/// L38 and L182.
#[test]
fn a_move_takes_a_claim_and_what_it_leaves_behind_is_refused() {
    story(async |it| {
        serve(it, T, 1, A, Some(Latest)).await;
        refuse(it, S, 0, A, Some(Latest)).await;
        it.copy(1, 2);
        serve(it, T, 1, A, None).await;
        it.replace(S);
        refuse(it, S, 0, B, None).await;
        refuse(it, S, 2, B, None).await;
        serve(it, T, 1, A, None).await;
    });
}

/// L185 and H187.
#[test]
fn a_stores_machine_gives_an_old_disk_away_to_a_new_server() {
    story(async |it| {
        serve(it, S, 0, A, None).await;
        serve(it, S, 2, A, Some(Restore)).await;
        serve(it, T, 2, B, Some(Latest)).await;
        refuse(it, T, 1, C, Some(Latest)).await;
        serve(it, T, 2, B, None).await;
    });
}

/// H181, H183, H186 and L187.
#[test]
fn a_rehearsal_changes_nothing_for_the_original() {
    story(async |it| {
        serve(it, T, 1, A, Some(drill(it))).await;
        serve(it, S, 0, A, None).await;
        serve(it, T, 0, A, Some(Latest)).await;
        it.replace(S);
        refuse(it, S, 1, B, None).await;
        serve(it, T, 0, A, None).await;
    });
}

/// Any one member may be the only one that knows, so neither a majority nor the last leader is enough.
#[test]
fn one_witness_that_has_seen_more_outweighs_all_the_others() {
    for knower in [S, A, B, C] {
        story(async |it| {
            assert!(try_disk(it, S, 0, &SERVERS, None).await);
            it.copy(0, 1);
            let others = Vec::from_iter([S, A, B, C].into_iter().filter(|other| *other != knower));
            let backups = Vec::from_iter(others.iter().map(|other| it.back_up(*other)));
            it.must_serve(S, None).await;
            it.world.sleep(NOTED).await;
            others.iter().zip(backups).for_each(|(other, backup)| it.put_back(*other, backup));
            if knower != S {
                assert!(!try_disk(it, S, 1, &others[1..], None).await);
            }
            assert!(!try_disk(it, S, 1, &SERVERS, Some(Latest)).await);
        });
    }
}

/// The store and every standby go back. The leader dies the moment that the sync returns.
#[test]
fn a_leader_has_noted_all_that_it_acknowledged() {
    story(async |it| {
        serve(it, S, 0, A, None).await;
        it.copy(0, 1);
        let backup = it.back_up(S);
        it.must_serve(S, None).await;
        it.strike_all(Blow::Kill);
        it.put_back(S, backup);
        refuse(it, S, 1, A, None).await;
    });
}

/// D30. Every machine loses power the moment that the sync returns, and the disk that comes back lacks only that.
#[test]
fn a_leaders_last_note_outlasts_a_loss_of_power() {
    story(async |it| {
        serve(it, S, 0, A, None).await;
        it.copy(0, 1);
        it.must_serve(S, None).await;
        it.strike_all(Blow::PowerLoss);
        refuse(it, S, 1, A, None).await;
    });
}

/// A signature is durable, so a copy from before a start can't be opened however soon the power goes.
#[test]
fn a_loss_of_power_needs_no_claim_and_lets_no_earlier_copy_in() {
    story(async |it| {
        it.start_store(S, 0);
        it.start_server(A, S, None);
        while it.why_closed(S).await.is_some() {
            it.world.sleep(SECOND / 100).await;
        }
        it.strike_all(Blow::PowerLoss);
        refuse(it, S, 1, A, None).await;
        serve(it, S, 0, A, None).await;
        it.must_serve(S, None).await;
        it.strike_all(Blow::PowerLoss);
        serve(it, S, 0, A, None).await;
    });
}

#[test]
fn a_restart_waits_for_a_listed_server_but_not_for_one_that_was_dropped() {
    story(async |it| {
        assert!(try_disk(it, S, 0, &[A, B], None).await);
        refuse(it, S, 0, B, None).await;
        assert!(it.why_closed(S).await.unwrap().contains("--without server-0"));
        it.start_server(A, S, None);
        it.must_serve(S, None).await;
        it.strike(A, Blow::PowerLoss);
        it.world.sleep(15 * SECOND).await;
        it.must_serve(S, None).await;
        serve(it, S, 0, B, None).await;
    });
}

/// It keeps clear of what the design can't tell. So a claim leaves no store running and no server out, only one state
/// directory is ever put back and then nothing is claimed, and the power doesn't go within a second of a sync.
async fn wander(it: &Estate, tally: &[Cell<u64>; 3]) {
    let mut random = it.world.random();
    let machines = [S, T, A, B, C];
    let rewound = random.random_ratio(1, 4).then(|| *machines.choose(&mut random).unwrap());
    let (loses_notes, mut backup) = (random.random::<bool>(), None);
    let [served, refused, claimed] = tally;
    for _ in 0..40 {
        let (store, server) = (*STORES.choose(&mut random).unwrap(), *SERVERS.choose(&mut random).unwrap());
        let (machine, disk) = (*machines.choose(&mut random).unwrap(), random.random_range(0..DISKS));
        let copy = random.random_ratio(1, 6).then_some(DRILL);
        // An operator may give `--copy` to the servers and forget the store, or the other way round.
        let stores_copy = if random.random_ratio(1, 4) { copy.xor(Some(DRILL)) } else { copy };
        let moment = SECOND.mul_f64(random.random::<f64>().powi(4));
        let start_all = |copy| SERVERS.iter().for_each(|server| it.start_server(*server, store, copy));
        match (random.random_range(0..16), rewound) {
            (0, _) => it.start_store_for(store, disk, stores_copy),
            (1, _) => it.start_server(server, store, copy),
            (2 | 3, _) => {
                it.start_store_for(store, disk, stores_copy);
                start_all(copy);
            }
            (4 | 5, _) => it.copy(random.random_range(0..DISKS), disk),
            (6, _) => it.strike(
                machine,
                *[Blow::Kill, Blow::PowerLoss, Blow::Pause(12 * moment)].choose(&mut random).unwrap(),
            ),
            (7, _) if loses_notes => it.replace(machine),
            (8 | 9, Some(machine)) => match backup.take() {
                Some(backup) => it.put_back(machine, backup),
                None => backup = Some(it.back_up(machine)),
            },
            (8..=10, None) => {
                let kind = [Latest, Latest, Restore, drill(it)].choose(&mut random).unwrap().clone();
                let copy = if kind == Latest { copy } else { (kind != Restore).then_some(DRILL) };
                it.strike_all(Blow::Kill);
                it.start_store_for(store, disk, copy);
                start_all(copy);
                it.world.sleep(SECOND).await;
                let is_cut_short = random.random_ratio(1, 4);
                let cutting = async {
                    if is_cut_short {
                        it.world.sleep(moment / 10).await;
                        it.strike(machine, Blow::PowerLoss);
                    }
                };
                let (answer, ()) = futures::join!(it.claim(store, kind, copy), cutting);
                if answer == Some(Ok(())) && !is_cut_short {
                    it.must_serve(store, copy).await;
                    it.world.sleep(NOTED).await;
                    claimed.update(|count| count + 1);
                }
            }
            _ if it.work(store, copy, 12 * SECOND).await => {
                it.world.sleep(NOTED).await;
                served.update(|count| count + 1);
            }
            _ => refused.update(|count| count + 1),
        }
        it.world.sleep(moment).await;
    }

    // Whatever has happened, one claim brings any disk back, and a loss of power then needs none.
    let (store, disk) = (*STORES.choose(&mut random).unwrap(), random.random_range(0..DISKS));
    if !try_disk(it, store, disk, &SERVERS, None).await {
        assert!(try_disk(it, store, disk, &SERVERS, Some(Restore)).await, "{:?}", it.why_closed(store).await);
    }
    it.strike_all(Blow::PowerLoss);
    assert!(try_disk(it, store, disk, &SERVERS, None).await, "{:?}", it.why_closed(store).await);
}

#[test]
fn no_history_serves_a_disk_that_lacks_a_sync() {
    shoal_sim::show_logs("off");
    let tally = Default::default();
    for seed in seeds(60) {
        assert_eq!(Estate::run(seed, async |it| wander(it, &tally).await).failure, None, "under seed {seed}");
    }
    assert!(tally.iter().all(|count| count.get() > 50), "served, refused and claimed: {tally:?}");
}

/// Each disk is added at the same address. The first disk is 0, its backup 1, and 2 is for trying that beside a later disk.
async fn add_remove_and_restore(it: &Estate, [removed, restored, mixed]: &[Cell<u64>; 3]) {
    let mut random = it.world.random();
    let copy = |medium: &Option<Arc<Memory>>| medium.as_deref().map(|it| Arc::new(it.clone().lose_power(0)));
    let claim = async |disk, added: &Option<Arc<Memory>>| {
        it.serve_added(added.as_ref());
        it.start_store(S, disk);
        it.start_server(A, S, None);
        it.world.sleep(SECOND).await;
        it.claim(S, Restore, None).await == Some(Ok(()))
    };
    let (mut added, mut backup, mut is_same_disk) = (None, None, false);
    serve(it, S, 0, A, None).await;
    for _ in 0..12 {
        let step = random.random_range(0..5);
        if step > 1 {
            it.strike_all(Blow::Kill);
            it.serve_added(None);
        }
        match step {
            0 | 1 if added.is_none() => (added, is_same_disk) = (Some(it.add_disk(S).await), false),
            0 => {
                it.remove_disk(S).await;
                (added, is_same_disk) = (None, false);
                removed.update(|count| count + 1);
            }
            2 => {
                it.copy(1, 0);
                (added, is_same_disk) = (copy(&backup), backup.is_some());
                assert!(claim(0, &added).await, "a whole backup is refused");
                restored.update(|count| count + 1);
            }
            3 if is_same_disk => {
                it.copy(1, 2);
                assert!(!claim(2, &added).await, "disks of two moments are taken");
                it.serve_added(added.as_ref());
                serve(it, S, 0, A, None).await;
                mixed.update(|count| count + 1);
            }
            3 | 4 => {
                it.copy(0, 1);
                (backup, is_same_disk) = (copy(&added), added.is_some());
                it.serve_added(added.as_ref());
                serve(it, S, 0, A, None).await;
            }
            _ => {}
        }
        it.must_serve(S, None).await;
        it.world.sleep(NOTED).await;
    }
}

#[test]
fn claims_cover_the_disks_that_were_added_and_removed() {
    shoal_sim::show_logs("off");
    let tally = Default::default();
    for seed in seeds(20) {
        let outcome = Estate::run(seed, async |it| add_remove_and_restore(it, &tally).await);
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
    assert!(tally.iter().all(|count| count.get() > 1), "removed, restored and mixed: {tally:?}");
}

/// New ones in a soak.
fn seeds(count: u64) -> Range<u64> {
    let first = std::env::var("SHOAL_SEED").map_or(1, |seed| seed.parse::<u32>().unwrap().into());
    first..first + count
}

#[test]
fn no_fault_of_the_random_seeds_needs_a_claim() {
    pass(seeds(60), shoal_sim::run_witnessed);
}
