//! Stores that restart, fail, fall silent or come back wrong, and connections that break.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use futures::poll;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_disk::{Access, Error};
use shoal_env::{Env, Mark};
use shoal_format::superblock::Label;
use shoal_format::witness::{Claim, ClaimKind};
use shoal_format::{Incarnation, Term, VolumeId};
use shoal_store::{Medium, Memory};

use crate::rig::*;

/// A store on memory, and one client's way to it.
struct Site {
    env: Env,
    memory: Arc<Memory>,
    medium: Arc<Tapped>,
    served: Served,
    network: Arc<Network>,
}

impl Site {
    async fn new(env: &Env) -> (Self, Arc<dyn shoal_disk::Device>) {
        let memory = Arc::new(Memory::new(SIZE));
        let medium = Tapped::new(memory.clone());
        let served = serve(env, medium.clone()).await;
        let (network, device) = Network::to(env, &served);
        (Self { env: env.clone(), memory, medium, served, network }, device)
    }

    /// The client stays with the old store until [`Site::reconnect`].
    async fn boot(&mut self, memory: Memory) -> Served {
        self.memory = Arc::new(memory);
        self.medium = Tapped::new(self.memory.clone());
        std::mem::replace(&mut self.served, serve(&self.env, self.medium.clone()).await)
    }

    fn reconnect(&self) {
        self.network.point_at(&self.served);
        self.network.cut();
    }

    async fn restart_on(&mut self, memory: Memory) {
        let _old = self.boot(memory).await;
        self.reconnect();
    }

    async fn lose_power(&mut self, seed: u64) {
        self.restart_on(self.memory.lose_power(seed)).await;
    }

    /// What a sector would hold after a loss of power.
    fn durable(&self, offset: u64, seed: u64) -> Vec<u8> {
        let mut sector = vec![0; SECTOR as usize];
        Memory::clone(&self.memory).lose_power(seed).read(offset, &mut sector).unwrap();
        sector
    }
}

fn is_failure<T>(outcome: Result<T, Error>, words: &str) -> bool {
    matches!(outcome, Err(Error::Failed { why, .. }) if why.contains(words))
}

#[test]
fn writes_that_a_restart_lost_are_back_before_the_next_read() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        let before = Memory::clone(&site.memory);
        for fill in 1..=3 {
            disk.write(0, sectors(fill, 512)).await.unwrap();
        }
        site.restart_on(before).await;
        assert_eq!(fill_at(&*disk, 511 * SECTOR).await, 3);
        assert_eq!(env.marks().get(Mark::WritesResent), 6);
    });
}

#[test]
fn space_that_was_handed_on_is_left_alone() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let (first, second) = (lead(&*device, 1).await, lead(&*site.served.store.device(), 1).await);
        first.write(0, sectors(1, 2)).await.unwrap();
        first.flush().await.unwrap();
        first.discard(SECTOR, SECTOR).await.unwrap();
        second.write(0, sectors(2, 2)).await.unwrap();
        second.flush().await.unwrap();
        site.lose_power(0).await;
        first.flush().await.unwrap();
        assert_eq!([fill_at(&*first, 0).await, fill_at(&*first, SECTOR).await], [2, 2]);
    });
}

#[test]
fn a_client_that_never_flushes_keeps_a_bounded_amount() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        for round in 0..25 {
            disk.write(0, sectors(round, 2048)).await.unwrap();
        }
        site.lose_power(0).await;
        assert_eq!(fill_at(&*disk, 0).await, 24);
        assert!((8..=68).contains(&env.marks().get(Mark::WritesResent)), "of 200 MiB");
    });
}

#[test]
fn a_flush_is_true_whatever_breaks() {
    run(None, async |env| {
        let story = async |seed| {
            let (mut site, device) = Site::new(env).await;
            let (disk, mut random, mut model) =
                (lead(&*device, 1).await, SmallRng::seed_from_u64(seed), [0; 32]);
            for step in 1..=250 {
                let (start, count) = (random.random_range(0..24), random.random_range(1..=8));
                let write = disk.write(start as u64 * SECTOR, sectors(step, count as u64));
                model[start..start + count].fill(step);
                if random.random() {
                    abandon(write)
                } else {
                    write.await.unwrap()
                }
                if random.random_ratio(1, 6) {
                    abandon(disk.flush());
                }
                match random.random_range(0..12) {
                    0 => site.lose_power(random.random()).await,
                    1 => site.network.cut(),
                    2 => {
                        disk.flush().await.unwrap();
                        for (sector, fill) in (0..).zip(model) {
                            let found = site.durable(sector * SECTOR, random.random());
                            assert!(found == sectors(fill, 1), "seed {seed}, step {step}, sector {sector}");
                        }
                    }
                    _ => {}
                }
            }
        };
        join_all((0..16).map(story)).await;
        assert!(env.marks().get(Mark::WritesResent) > 0);
    });
}

#[test]
fn an_old_connections_write_lands_before_a_new_ones_or_never() {
    run(None, async |env| {
        let (site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        site.medium.writes.hold_next();
        abandon(disk.write(0, sectors(1, 1)));
        site.medium.writes.holding(env).await;
        site.network.cut();
        let mut later = pin!(disk.write(0, sectors(2, 1)));
        assert!(poll!(&mut later).is_pending());
        for _ in 0..50 {
            assert_eq!(fill_at(&*disk, 0).await, 0);
        }
        site.medium.writes.release();
        later.await.unwrap();
        assert_eq!(fill_at(&*disk, 0).await, 2);
    });
}

#[test]
fn a_silent_connection_is_replaced_and_what_it_held_never_lands() {
    run(None, async |env| {
        let (site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        site.network.stall(REQUESTS, true);
        site.network.stall(REPLIES, true);
        disk.write(0, sectors(1, 1)).await.unwrap();
        assert!(env.marks().get(Mark::StoreSilent) > 0);
        disk.write(0, sectors(2, 1)).await.unwrap();
        site.network.stall(REQUESTS, false);
        for _ in 0..50 {
            assert_eq!(fill_at(&*disk, 0).await, 2);
        }
    });
}

#[test]
fn a_slow_disk_is_not_taken_for_a_dead_connection() {
    run(None, async |env| {
        let (site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        site.medium.writes.hold_next();
        let release = async {
            env.sleep(Duration::from_secs(8)).await;
            site.medium.writes.release();
        };
        futures::join!(disk.write(0, sectors(1, 4096)), release).0.unwrap();
        assert_eq!(env.marks().get(Mark::StoreSilent), 0);
    });
}

#[test]
fn a_takeover_whose_answer_was_lost_still_succeeds() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let standby = device.open(Access::Observer).await.unwrap();
        let seen = standby.lead().await.unwrap();
        site.network.stall(REPLIES, true);
        let mut taking = pin!(standby.take_lead(Term(1), "here", Some(&seen)));
        assert!(poll!(&mut taking).is_pending());
        lead_once_taken(env, &site).await.admit(&[]).await.unwrap();
        site.lose_power(0).await;
        assert!(taking.await.unwrap());
    });

    async fn lead_once_taken(env: &Env, site: &Site) -> Arc<dyn shoal_disk::Disk> {
        let device = site.served.store.device();
        until(env, async || device.open(Access::Leader(Term(1))).await.is_ok()).await;
        lead(&*device, 1).await
    }
}

#[test]
fn the_lead_and_fences_outlast_a_restart_and_no_beat_repeats() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let (deposed, leader) = (lead(&*device, 1).await, lead(&*device, 2).await);
        let (fenced, admitted) = (join(&*device, &*leader, 1).await, join(&*device, &*leader, 2).await);
        fenced.write(0, sectors(1, 1)).await.unwrap();
        leader.fence(&[Incarnation(1)]).await.unwrap();
        admitted.write(0, sectors(2, 1)).await.unwrap();
        admitted.flush().await.unwrap();

        let mut beats = Vec::new();
        for step in 0..12 {
            if step % 3 == 0 {
                site.lose_power(step).await
            } else {
                leader.confirm_lead().await.unwrap()
            }
            beats.push(leader.lead().await.unwrap().beat);
        }
        assert!(beats.is_sorted_by(|a, b| a < b), "{beats:?}");
        assert_eq!([deposed.flush().await, fenced.flush().await], [Err(Error::Fenced), Err(Error::Fenced)]);
        assert_eq!(fill_at(&*admitted, 0).await, 2);
    });
}

#[test]
fn a_failed_flush_stops_the_store_and_the_next_one_gets_the_writes() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        let (before, broken) = (Memory::clone(&site.memory), site.medium.clone());
        disk.write(0, sectors(1, 1)).await.unwrap();
        broken.flushes.fails_next.store(true, SeqCst);
        let tries = broken.flushes.calls.load(SeqCst) + 1;
        let mut flush = pin!(disk.flush());
        assert!(poll!(&mut flush).is_pending());
        assert!((&mut site.served.task).await.to_string().contains("its disk failed"));
        assert!(site.served.store.device().open(Access::Observer).await.is_err());

        site.restart_on(before).await;
        flush.await.unwrap();
        assert!(site.durable(0, 0) == sectors(1, 1));
        assert_eq!(broken.flushes.calls.load(SeqCst), tries);
    });
}

#[test]
fn a_bad_sector_fails_only_its_read() {
    run(None, async |env| {
        let (site, device) = Site::new(env).await;
        let disk = device.open(Access::Observer).await.unwrap();
        site.medium.reads.fails_next.store(true, SeqCst);
        assert!(matches!(
            disk.read(0, MIB as usize).await,
            Err(Error::BadSector { offset: 0, len: MIB, .. })
        ));
        disk.read(0, MIB as usize).await.unwrap();
    });
}

#[test]
fn a_store_that_comes_back_empty_is_refused_for_good() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let (disk, original) = (lead(&*device, 1).await, Memory::clone(&site.memory));
        site.restart_on(Memory::new(SIZE)).await;
        assert!(is_failure(disk.read(0, 1).await, "came back empty"));
        assert!(is_failure(device.open(Access::Observer).await, "came back empty"));
        // It may be somebody else's new disk, and is none the worse for having been asked.
        lead(&*site.served.store.device(), 1).await;
        site.restart_on(original).await;
        assert!(is_failure(disk.flush().await, "came back empty"));
    });
}

#[test]
fn a_store_that_was_rolled_back_is_refused_and_then_refuses_everyone() {
    #[derive(Debug)]
    enum Lost {
        Flush,
        Fence,
        Boot,
    }
    for lost in [Lost::Flush, Lost::Fence, Lost::Boot] {
        run(None, async |env| {
            let (mut site, device) = Site::new(env).await;
            let disk = lead(&*device, 1).await;
            let backup = Memory::clone(&site.memory);
            if let Lost::Boot = lost {
                site.lose_power(0).await;
            }
            if let Lost::Fence = lost {
                disk.fence(&[Incarnation(1)]).await.unwrap();
            } else {
                disk.write(0, sectors(1, 1)).await.unwrap();
                disk.flush().await.unwrap();
            }

            // A client that knows no better takes the backup further than the original ever got.
            let original = site.boot(backup).await;
            let newcomer = lead(&*site.served.store.device(), 1).await;
            for node in 0..5 {
                newcomer.write(0, sectors(2, 1)).await.unwrap();
                newcomer.flush().await.unwrap();
                newcomer.admit(&[Incarnation(node)]).await.unwrap();
            }
            site.reconnect();
            drop(original);
            assert!(is_failure(disk.read(0, 1).await, "rolled back"), "{lost:?}");
            assert!(is_failure(newcomer.read(0, 1).await, "rolled back"), "{lost:?}");

            site.restart_on(site.memory.lose_power(0)).await;
            let afresh = site.served.store.device();
            assert!(is_failure(afresh.open(Access::Observer).await, "rolled back"));
            let label =
                Label { volume: VolumeId(1), index: 1, disks: 2, size: 0, journal_bytes: 0, serial: 0 };
            let restore = Claim { kind: ClaimKind::Restore, without: Vec::new() };
            afresh.open_as_witness().await.unwrap().claim(&label, &restore).await.unwrap();
            assert!(is_failure(device.open(Access::Observer).await, "another disk"));
            assert_eq!(fill_at(&*lead(&*site.served.store.device(), 2).await, 0).await, 2);
        });
    }
}

#[test]
fn a_client_that_met_an_old_copy_does_not_shut_the_true_disk() {
    run(None, async |env| {
        let (mut site, device) = Site::new(env).await;
        let disk = lead(&*device, 1).await;
        let old = Memory::clone(&site.memory);
        disk.write(0, sectors(1, 1)).await.unwrap();
        disk.flush().await.unwrap();
        let (true_disk, progress) = (Memory::clone(&site.memory), disk.progress());
        drop(disk);

        site.restart_on(old).await;
        let (network, waiter) = Network::to(env, &site.served);
        assert_eq!(waiter.open(Access::Observer).await.unwrap().has_reached(progress).await, Ok(false));
        site.restart_on(true_disk).await;
        network.point_at(&site.served);
        assert!(is_failure(waiter.open(Access::Observer).await, "met an older copy"));
        assert_eq!(device.open(Access::Observer).await.unwrap().has_reached(progress).await, Ok(true));
    });
}

#[test]
fn a_first_open_doesnt_wait_for_a_store_that_isnt_there() {
    run(None, async |env| {
        let error = shoal_disk::device(env, "127.0.0.1:1").open(Access::Observer).await.err();
        assert!(matches!(error, Some(Error::Unreachable { .. })), "{error:?}");
    });
}
