//! The journal's very last batch, on one disk, with no note of it: rot is mended or refused, and a tear is neither.

use shoal_check::Damage;
use shoal_disk::recover::recover_to_horizon;
use shoal_env::Env;
use shoal_format::journal::{self, JournalPos};
use shoal_format::limits::SECTOR;
use shoal_format::note::{NOTE_BYTES, NOTE_OFFSETS, Note, RECEIPT_OFFSETS};
use shoal_format::record::Record;
use shoal_format::superblock::Label;
use shoal_format::{Ino, Term, codec};
use shoal_node::New;
use shoal_store::{Forgetful, Medium, Memory};

use crate::damage::copy_of;
use crate::rig::{Harm, Rig, run, settings};

/// As a crash just after a sync leaves it. The last batch is one sector, and holds the commit of `file`.
async fn crashed_after_sync(env: &Env) -> (Rig, Label, u64) {
    let rig = Rig::new(env, settings()).await;
    let (_running, node) = (rig.serve(true, None).await, rig.join().await);
    for name in ["earlier", "file"] {
        node.create(Ino::ROOT, name.as_bytes(), New::file(0o644)).await.unwrap();
        node.sync().await.unwrap();
    }
    let rig = copy_of(&rig, settings()).await;
    // In case a heartbeat has passed.
    let label = *rig.volume().await.label();
    let first = Note { serial: 1, journal: JournalPos(0), progress: Vec::new(), batch: Vec::new() };
    NOTE_OFFSETS.into_iter().for_each(|at| rig.platter.write(at, &first.seal(label.volume)).unwrap());
    rig.platter.flush().unwrap();
    let end = rig.recovered().await.journal_end.0;
    (rig, label, end)
}

/// The same, with no receipt: the batch alone must tell rot from a tear.
async fn crashed(env: &Env) -> (Rig, Label, u64) {
    let (rig, label, end) = crashed_after_sync(env).await;
    RECEIPT_OFFSETS.into_iter().for_each(|offset| rig.platter.discard(offset, SECTOR).unwrap());
    rig.platter.flush().unwrap();
    (rig, label, end)
}

async fn assert_is_refused(rig: &Rig, what: &str) {
    let problems = Vec::from_iter(rig.check().await.problems.iter().map(|problem| problem.kind));
    assert_eq!(problems, [Damage::Unrecoverable], "{what}");
    let running = rig.serve(false, None).await;
    assert!(running.ended.await.unwrap_err().to_string().contains("journal"), "{what}");
}

#[test]
fn a_batch_that_was_acknowledged_is_missed_though_no_trace_of_it_is_left() {
    run(None, async |env| {
        let (sample, label, end) = crashed_after_sync(env).await;
        for lost_receipt in RECEIPT_OFFSETS {
            let rig = copy_of(&sample, settings()).await;
            let batch = [0, 1].map(|copy| label.journal(copy).0 + end - SECTOR);
            batch.into_iter().chain([lost_receipt]).for_each(|at| rig.platter.discard(at, SECTOR).unwrap());
            assert_is_refused(&rig, &format!("with the receipt at {lost_receipt}")).await;
        }
    });
}

#[test]
fn a_journal_that_is_wiped_along_with_all_that_tells_of_it_is_missed() {
    run(None, async |env| {
        let (rig, label, _) = crashed(env).await;
        NOTE_OFFSETS.into_iter().for_each(|offset| rig.platter.discard(offset, NOTE_BYTES).unwrap());
        rig.platter.discard(label.journal(0).0, 2 * label.journal_bytes).unwrap();
        assert_is_refused(&rig, "all is wiped").await;
    });
}

#[test]
fn two_damaged_copies_make_one_good_one() {
    run(None, async |env| {
        let (sample, label, end) = crashed(env).await;
        // Different sectors of the disk; or the same, where it holds only marks.
        for places in [[40, 600], [4000, 40], [3, 3], [4095, 4095]] {
            let rig = copy_of(&sample, settings()).await;
            for (copy, at) in (0..).zip(places) {
                rig.platter.harm(label.journal(copy) + (end - SECTOR + at), Harm::FlippedBit);
            }
            assert_eq!(rig.recovered().await.journal_end.0, end, "{places:?}");
            let (running, node) = (rig.serve(false, None).await, rig.join().await);
            node.lookup(Ino::ROOT, b"file").await.unwrap();
            node.leave().await.unwrap();
            running.stop().await;
            assert_eq!(rig.check().await.problems, []);
        }
    });
}

#[test]
fn what_neither_copy_has_is_refused_and_not_dropped() {
    run(None, async |env| {
        let (sample, label, end) = crashed(env).await;
        let (flip, bad) = (Harm::FlippedBit, Harm::BadSector);
        for (places, harms) in [
            ([40, 40], [flip, flip]),
            ([10, 300], [flip, flip]),
            ([3000, 3001], [flip, flip]),
            ([40, 0], [flip, bad]),
            ([0, 2000], [bad, flip]),
        ] {
            let rig = copy_of(&sample, settings()).await;
            for copy in 0..2 {
                rig.platter.harm(label.journal(copy as u64) + (end - SECTOR + places[copy]), harms[copy]);
            }
            assert_is_refused(&rig, &format!("{places:?}, {harms:?}")).await;
        }
    });
}

/// Leader after leader writes its batch at the same place, and loses power before the flush.
#[test]
fn no_loss_of_power_is_taken_for_rot() {
    run(None, async |env| {
        let (sample, label, end) = crashed(env).await;
        let (mut memory, mut fates) = (sample.platter.memory.clone(), [0; 2]);
        for seed in 0..600 {
            let count = [1, 100, 2500][seed as usize % 3];
            let records = codec::encode(&Record::SteppedAside { lately: false }).repeat(count);
            let batch = journal::seal(label.volume, JournalPos(end), Term(10 + seed), &[], &records);
            let write = |medium: &dyn Medium| {
                (0..2).for_each(|copy| medium.write((label.journal(copy) + end).0, &batch).unwrap());
            };
            if seed % 2 == 0 {
                write(&memory);
                memory = memory.lose_power(seed);
            } else {
                let forgetful = Forgetful::new(memory, seed);
                write(&forgetful);
                memory = forgetful.kill();
            }
            memory.flush().unwrap();

            let rig = Rig::on(env, settings(), Memory::clone(&memory)).await;
            let recovered = recover_to_horizon(&rig.volume().await).await.unwrap();
            let is_kept = recovered.journal_end.0 != end;
            fates[usize::from(is_kept)] += 1;
            if is_kept {
                assert_eq!(recovered.journal_end.0, end + batch.len() as u64);
                memory = sample.platter.memory.clone();
            }
        }
        assert!(fates.iter().all(|count| *count > 100), "{fates:?}");
    });
}
