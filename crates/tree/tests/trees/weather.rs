//! Damage comes and goes at random, while shards are merged apart and together, split and joined.
//!
//! The catalog judges every merge. After each step, every answer must be the model's or an error, and an error
//! must be for a key that a bad block stands for. In the end all blocks read right, and nothing is lost or leaked.

use std::collections::BTreeSet;

use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use shoal_disk::Error::{Lost, Mismatch};
use shoal_disk::{Caching, Error};
use shoal_format::lock::RunRef;
use shoal_format::page::Page;
use shoal_format::settings::Deferral;
use shoal_format::shard::{Place, Shard};
use shoal_format::{Ino, Key, KeyRange, Ptr};
use shoal_tree::{Layers, give_up};

use crate::model::{INODES, draw_batch, draw_key};
use crate::subject::{Batch, Subject};

struct Weather {
    subject: Subject,
    rng: SmallRng,
    /// The blocks that have a flipped bit now.
    bad: Vec<Ptr>,
    may_give_up: bool,
    /// The rare things that have happened.
    seen: BTreeSet<&'static str>,
}

impl Weather {
    async fn step(&mut self) {
        let shards = self.subject.catalog.main.shards.len();
        match self.rng.random_range(0..20) {
            0..6 => self.commit().await,
            6..14 => {
                let first = self.rng.random_range(0..shards);
                let places = first..shards.min(first + [1, 1, 2, 5].choose(&mut self.rng).unwrap());
                let budget = 1 << self.rng.random_range(8..24);
                self.merge(places, budget).await;
            }
            14..17 => self.harm().await,
            17..19 if !self.bad.is_empty() => {
                let block = self.bad.swap_remove(self.rng.random_range(0..self.bad.len()));
                self.subject.rig.damage(block).await;
            }
            19 if self.may_give_up => self.give_up().await,
            _ => {}
        }
        let in_use = self.subject.rig.in_use();
        self.bad.retain(|block| in_use.contains(block.extent()));
        // A record of damage must never outlive its block, or its keys would wait for ever.
        let waiting = self.subject.damage().into_iter().filter(|damage| !damage.is_given_up);
        waiting.for_each(|damage| assert!(in_use.contains(damage.block.extent()), "{damage:?} is freed"));
    }

    /// A node that hasn't heard of the damage yet may change blocked keys too.
    async fn commit(&mut self) {
        let (mut batch, has_heard): (Batch, bool) =
            (draw_batch(&mut self.rng, &self.subject), self.rng.random());
        let main = &self.subject.catalog.main;
        batch.retain(|key, _| !has_heard || main.can_read(&Key::decode(key).unwrap().only()));
        if !batch.is_empty() {
            self.subject.commit(&batch, *[1, 1, 7, 300].choose(&mut self.rng).unwrap()).await;
        }
    }

    /// A block that read right when it was probed may be bad again by the time of the job.
    async fn merge(&mut self, places: std::ops::Range<usize>, budget: u64) {
        let Self { subject, rng, bad, seen, .. } = self;
        subject.limits.shard_bytes = subject.limits.page_bytes * [8, 64, 4096].choose(rng).unwrap();
        subject.limits.deferral = *[Deferral::Never, Deferral::ByCost, Deferral::Always].choose(rng).unwrap();
        let before = subject.damage();
        let retry = before.iter().filter(|it| !it.is_given_up).map(|damage| damage.block);
        let retry = retry.filter(|block| rng.random_bool(if bad.contains(block) { 0.2 } else { 0.6 }));
        let Some(mut job) = subject.job(places.clone(), budget, retry.collect()) else { return };
        job.examine.extend(rng.random_bool(0.3).then(|| Key::inode(Ino(rng.random_range(0..INODES)))));
        let shards = subject.catalog.main.shards.len();
        subject.carry_out(&job).await.unwrap();

        let (after, now) = (subject.damage(), subject.catalog.main.shards.len());
        for damage in after.iter().filter(|damage| before.iter().all(|old| old.block != damage.block)) {
            assert!(bad.contains(&damage.block), "{damage:?} reads right");
            seen.insert(match damage.place {
                Place::Quarantine { .. } => unreachable!("nothing is repaired here"),
                Place::Tree => "a damaged page",
                Place::Middle => "a damaged middle level",
                Place::Run(_) => "a damaged run",
            });
        }
        let happened = [
            ("a split", now > shards),
            ("a join", now < shards),
            ("shards that a run tied together", job.shards.len() > places.len()),
            ("damage that passed", after.len() < before.len()),
            ("kept runs", !subject.catalog.kept.is_empty()),
        ];
        seen.extend(happened.into_iter().filter(|(_, has)| *has).map(|(what, _)| what));
    }

    /// Flips a bit at some depth of any tree, or of what a damaged middle level has left.
    async fn harm(&mut self) {
        let (catalog, rng) = (&self.subject.catalog, &mut self.rng);
        let shards = catalog.main.shards.iter();
        let root = match rng.random_range(0..7) {
            0..3 => shards.filter_map(|shard| shard.root).choose(rng),
            3..5 => shards.filter_map(|shard| Some(shard.middle?.root)).choose(rng),
            _ => catalog.all_runs().map(|(_, run)| run.root).choose(rng),
        };
        let Some(mut block) = root else { return };
        while !self.bad.contains(&block) {
            let page = Page::decode(self.subject.rig.volume.read_block(block, Caching::Skip).await.unwrap());
            let mut reader = page.unwrap().read().unwrap();
            if reader.page().level() == 0 || rng.random_bool(0.2) {
                self.subject.rig.damage(block).await;
                return self.bad.push(block);
            }
            (0..rng.random_range(0..reader.page().count())).for_each(|_| reader.advance().unwrap());
            block = reader.child().unwrap();
        }
    }

    async fn give_up(&mut self) {
        let Some(damage) = self.subject.damage().choose(&mut self.rng).cloned() else { return };
        for old in &*self.subject.catalog.main.shards.clone() {
            let mut shard = Shard::clone(old);
            give_up(&mut shard, &[damage.block]);
            self.subject.publish(vec![shard.into()], Default::default(), Default::default()).await;
        }
        self.seen.insert("giving up");
    }

    async fn check_reading(&mut self) {
        let Subject { rig, catalog, model, .. } = &self.subject;
        let touches = catalog.runs.iter().flat_map(|(commit, run)| {
            run.touches.iter().map(|touch| RunRef {
                commit: *commit,
                root: run.root,
                range: touch.keys.clone(),
            })
        });
        let layers =
            Layers { shards: catalog.main.shards.to_vec(), runs: touches.collect(), leaves: Vec::new() };
        let excuse = |key: &Key, error: Error| match error {
            Lost => assert!(!catalog.main.can_read(&key.only())),
            Mismatch(block) => assert!(self.bad.contains(&block)),
            other => panic!("{other}"),
        };
        // The keys just before damage are the likeliest to fail for nothing.
        let before_damage = catalog.main.unreadable().map(|keys| keys.start.ino.0.saturating_sub(1));
        let mut inos: Vec<_> = before_damage.take(20).collect();
        inos.extend((0..20).map(|_| self.rng.random_range(0..2 * INODES)));
        for ino in inos {
            let key = Key::decode(&draw_key(&mut self.rng, ino)).unwrap();
            let got = layers.get_many(&rig.volume, std::slice::from_ref(&key)).await;
            match &got {
                Ok(found) => assert_eq!(found[0].as_deref(), model.get(&key.encode()).map(|it| &it[..])),
                Err(error) => excuse(&key, error.clone()),
            }
            let window = key.clone()..Key::inode(Ino(ino + 50));
            match layers.scan(&rig.volume, &window, &window.end, 100).await {
                Ok((KeyRange { start, end }, items)) => {
                    assert!(start == key && end > key);
                    let expected =
                        model.range(start.encode()..end.encode()).map(|(k, v)| (k.clone(), &v[..]));
                    assert!(items.iter().map(|(key, value)| (key.encode(), &value[..])).eq(expected));
                }
                Err(error) => {
                    // A scan also reads what a later run has overridden, and a middle level of names, but no
                    // page beside the key's own.
                    let is_overridden = layers.runs.iter().any(|run| run.range.contains(&key));
                    let has_names = catalog.main.shard_of(&key).middle.is_some_and(|it| it.has_only_names);
                    assert!(
                        got.is_err() || is_overridden || has_names,
                        "only a scan fails at {key:?}: {error}"
                    );
                    excuse(&key, error);
                }
            }
        }
    }

    /// One shard at a time, as the leader would.
    async fn clear_up(&mut self) {
        for block in std::mem::take(&mut self.bad) {
            self.subject.rig.damage(block).await;
        }
        for round in 0.. {
            let catalog = &self.subject.catalog;
            let is_waiting = self.subject.damage().iter().any(|damage| !damage.is_given_up)
                || catalog.main.shards.iter().any(|shard| !shard.behind.is_empty());
            if !is_waiting && catalog.all_runs().next().is_none() {
                break;
            }
            assert!(round < 5000, "merging is stuck");
            let place = self.rng.random_range(0..catalog.main.shards.len());
            self.merge(place..place + 1, 1 << 16).await;
        }
        self.check_reading().await;
        if self.subject.catalog.main.is_healthy() {
            self.subject.audit_by_scan().await;
            self.subject.limits.deferral = Deferral::Never;
            self.subject.merge(&[]).await;
            self.subject.audit_contents().await;
        } else {
            assert!(self.seen.contains("giving up"));
        }
    }
}

async fn live_through(seed: u64) -> BTreeSet<&'static str> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut subject = Subject::new(*[128, 256, 1024, 16 << 10].choose(&mut rng).unwrap(), 8).await;
    subject.limits.more_shards = rng.random_range(0..4);
    let mut it = Weather { subject, rng, bad: Vec::new(), may_give_up: seed % 4 == 3, seen: BTreeSet::new() };
    for _ in 0..120 {
        it.step().await;
        it.check_reading().await;
    }
    it.clear_up().await;
    it.seen
}

/// `SHOAL_FUZZ_FACTOR` asks for more seeds. A thread is named after the seed that it runs.
#[test]
fn nothing_is_lost_or_wrong_whatever_is_damaged_and_for_however_long() {
    let factor: u64 = std::env::var("SHOAL_FUZZ_FACTOR").map_or(1, |factor| factor.parse().unwrap());
    let (mut seen, mut failures) = (BTreeSet::new(), 0);
    for batch in 0..8 * factor {
        let start = |seed: u64| {
            std::thread::Builder::new()
                .name(format!("seed {seed}"))
                .spawn(move || block_on(live_through(seed)))
        };
        for thread in Vec::from_iter((8 * batch..8 * batch + 8).map(start)) {
            thread.unwrap().join().map_or_else(|_| failures += 1, |its| seen.extend(its));
        }
    }
    assert_eq!((failures, seen.len()), (0, 9), "{seen:?}");
}
