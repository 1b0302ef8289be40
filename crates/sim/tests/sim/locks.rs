//! Work that must not grow with the number of locks, waiters or recalls. It is counted, not timed.

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

const FILES: u64 = 1500;
const MAX_LOCKS: u64 = 64;

#[test]
fn files_that_are_open_here_and_unlinked_elsewhere_cost_nothing_until_they_are_closed() {
    let settings = Settings { max_locks: MAX_LOCKS, ..Settings::default() };
    play(0..1, Shape { settings, ..small() }, async |cluster, [opener, unlinker]| {
        let (first, mut open) = (cluster.leader().await, Vec::new());
        for n in 0..FILES {
            let ino = opener.create(Ino::ROOT, &n.to_string(), FileType::Regular).await.unwrap();
            opener.call(Op::Open(ino)).await.unwrap();
            open.push(ino);
        }
        for n in 0..FILES {
            unlinker.call(Op::Unlink((Ino::ROOT, n.to_string().as_str().into()))).await.unwrap();
        }
        unlinker.sync().await.unwrap();
        let all_wait = |status: &Status| status.lock_waiters == FILES && !status.recovering;
        cluster.until("every deletion waits for a close", all_wait).await;

        // The opener declares last, so all the deletions are queued when recovery ends. That is more than one step.
        first.strike(Blow::Kill);
        opener.process.strike(Blow::Pause(3 * SECOND));
        cluster.world.sleep(10 * SECOND).await;
        cluster.until("every deletion waits again", all_wait).await;
        assert!(cluster.leader().await.count(Mark::LockWorkDeferred) > 0);

        let count = |mark| opener.process.count(mark);
        let before = count(Mark::RecallExamined);
        for n in 0..20 {
            tagged_file(&opener, &format!("new-{n}")).await;
            opener.sync().await.unwrap();
        }
        assert!(count(Mark::RecallExamined) - before < 20);

        let before = count(Mark::IdleLockExamined);
        cluster.world.sleep(10 * cluster.shape.settings.heartbeat).await;
        assert!(count(Mark::IdleLockExamined) - before < 40 * MAX_LOCKS);

        let before = count(Mark::RecallExamined);
        open.into_iter().for_each(|ino| opener.close(ino));
        cluster.world.sleep(20 * SECOND).await;
        unlinker.sync().await.unwrap();
        assert_eq!(cluster.world.count(Mark::OrphanReaped), FILES);
        assert!(count(Mark::RecallExamined) - before < 4 * FILES);
    });
}
