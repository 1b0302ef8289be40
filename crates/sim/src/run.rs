//! One seed from start to end: work under faults, then work without, then the audit.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all, try_join_all};
use rand::RngExt;
use rand::seq::IndexedRandom;
use shoal_server::Work;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::plan::{OLD_STORE_SEEDS, Plan, SNAPSHOT_SEEDS, one_of};
use crate::workload::Worker;
use crate::world::{Blow, Outcome};

/// How long the work goes on once the faults have stopped.
const CALM: Duration = Duration::from_secs(1);

pub fn run(seed: u64) -> Outcome {
    run_with(seed, async |_, _| ())
}

/// With an `operator` at work beside the faults, who is told when those will stop.
pub fn run_with(seed: u64, operator: impl AsyncFnOnce(&Arc<Cluster>, Duration)) -> Outcome {
    run_plan(seed, Plan::draw(seed), operator)
}

/// The first disk has a roster, so it must be vouched for after each of its store's crashes.
pub fn run_witnessed(seed: u64) -> Outcome {
    let mut plan = Plan::draw(seed);
    plan.shape.has_witnesses = true;
    run_plan(seed, plan, async |_, _| ())
}

/// With enough disks for hedged commits, of which some answer late.
pub fn run_on_many_disks(seed: u64) -> Outcome {
    let mut plan = Plan::draw(seed);
    plan.shape.disks = if seed.is_multiple_of(4) { 16 } else { 8 };
    plan.shape.settings.hedge_delay = Duration::from_millis(10);
    run_plan(seed, plan, async |cluster, _| {
        let late = cluster.stores().skip(2).step_by(2);
        late.for_each(|store| cluster.world.delay(store, Duration::ZERO..=Duration::from_millis(30)));
    })
}

/// Each disk has a pair of stores, and besides the usual faults there are some that aim at those.
pub fn run_on_arrays(seed: u64) -> Outcome {
    let mut plan = Plan::draw(seed);
    plan.time += Duration::from_secs(10);
    let operator = async |cluster: &Arc<Cluster>, until| {
        let (world, mut random) = (&cluster.world, cluster.world.random());
        while world.elapsed() + 5 * CALM < until {
            let disk = random.random_range(0..cluster.shape.disks);
            let (array, store) = (cluster.array(disk), one_of(&mut random, &cluster.pair(disk)));
            let time = CALM.mul_f64(random.random_range(0.5..2.5));
            match random.random_range(0..5) {
                0 => cluster.process(store).strike(one_of(&mut random, &[Blow::Kill, Blow::PowerLoss])),
                1 => cluster.process(store).strike(Blow::Pause(time)),
                2 => array.cut_off(store, true),
                3 => _ = world.slow_disks.lock().insert(store, time / 2),
                _ => cluster.processes().iter().for_each(|other| world.cut(other.machine, store, time)),
            }
            world.sleep(time).await;
            array.cut_off(store, false);
            world.slow_disks.lock().remove(&store);
        }
    };
    let plan = Arc::new(plan);
    Cluster::run_on_arrays(seed, plan.shape.clone(), async |cluster| {
        direct(cluster, seed, plan, operator).await
    })
}

fn run_plan(seed: u64, plan: Plan, operator: impl AsyncFnOnce(&Arc<Cluster>, Duration)) -> Outcome {
    let plan = Arc::new(plan);
    Cluster::run(seed, plan.shape.clone(), async |cluster| direct(cluster, seed, plan, operator).await)
}

async fn direct(
    cluster: &Arc<Cluster>,
    seed: u64,
    plan: Arc<Plan>,
    operator: impl AsyncFnOnce(&Arc<Cluster>, Duration),
) {
    tracing::info!("{plan:?}");
    cluster.judge.model.lock().may_be_full = plan.fills;
    let nodes = (0..plan.nodes).map(|index| keep_node_busy(cluster.clone(), plan.clone(), index));
    let nodes = join_all(nodes.map(|node| cluster.outside.run(node)));
    let faults = async {
        let copy = async {
            let is_wanted = OLD_STORE_SEEDS.contains(&seed) && plan.shape.disks > 1;
            if is_wanted { Some(cluster.copy_a_disk_before(plan.time).await) } else { None }
        };
        let (old, ..) = futures::join!(copy, torment(cluster, &plan), revive(cluster, &plan));
        tracing::info!("the faults stop");
        cluster.world.heal();
        cluster.processes().iter().for_each(|process| process.relieve());
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, false));
        if let Some((disk, old)) = old {
            cluster.restart_all_with(disk, old).await;
        }
        start_the_dead(cluster, || true);
    };
    let snapshots = SNAPSHOT_SEEDS.contains(&seed).then(|| crate::snapshots::operate(cluster, &plan));
    futures::join!(faults, operator(cluster, plan.time), OptionFuture::from(snapshots));
    cluster.promptly("the workload", nodes).await;

    if cluster.world.random().random() {
        cluster.processes().iter().for_each(|process| process.strike(Blow::PowerLoss));
        start_the_dead(cluster, || true);
    }
    cluster.audit().await;
}

async fn torment(cluster: &Arc<Cluster>, plan: &Plan) {
    let (world, mut random) = (&cluster.world, cluster.world.random());
    loop {
        let gap = plan.fault_gap.mul_f64(random.random_range(0.0..2.0));
        world.sleep(gap.min(plan.time.saturating_sub(world.elapsed()))).await;
        if world.elapsed() >= plan.time {
            return;
        }
        if let Ok((fault, _)) = plan.faults.choose_weighted(&mut random, |(_, weight)| *weight) {
            fault.inflict(cluster, &mut random).await;
        }
    }
}

async fn revive(cluster: &Arc<Cluster>, plan: &Plan) {
    let mut random = cluster.world.random();
    while cluster.world.elapsed() < plan.time {
        cluster.world.sleep(plan.shape.settings.lease / 8).await;
        start_the_dead(cluster, || random.random_ratio(1, 3));
    }
}

fn start_the_dead(cluster: &Arc<Cluster>, mut is_lucky: impl FnMut() -> bool) {
    let machines = cluster.stores().chain(cluster.second_stores()).chain(cluster.servers());
    machines
        .filter(|machine| !cluster.process(*machine).is_alive() && is_lucky())
        .for_each(|dead| cluster.start(dead));
}

/// Starts a node again whenever it has died, lost changes or left.
async fn keep_node_busy(cluster: Arc<Cluster>, plan: Arc<Plan>, index: usize) {
    let (world, mut random) = (&cluster.world, cluster.world.random());
    while world.elapsed() < plan.time + CALM {
        if let Some(client) = cluster.join(index).await {
            let stay = plan.time.mul_f64(one_of(&mut random, &[0.2, 2.0, 2.0, 2.0]));
            let until = (world.elapsed() + stay).min(plan.time + CALM).max(world.elapsed() + CALM / 4);
            client.process.run(shift(client.clone(), plan.clone(), until)).await;
            client.process.strike(Blow::Kill);
        }
        world.sleep(plan.shape.settings.lease.mul_f64(one_of(&mut random, &[0.01, 0.3, 1.0]))).await;
    }
}

async fn shift(client: Client, plan: Arc<Plan>, until: Duration) {
    plan.has_kernels.then(|| client.mount());
    let start = |_| client.node.env().start(shoal_env::Lane::Prompt, Worker::new(&client, &plan).work(until));
    // The model has judged these errors. A node that has lost changes is asked to sync all the same.
    let _ = try_join_all((0..plan.workers).map(start).collect::<Vec<_>>()).await;
    let _ = client.leave().await;
}
