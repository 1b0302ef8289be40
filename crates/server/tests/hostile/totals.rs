//! Volumes that had files before they had totals.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use shoal_env::{Env, Mark};
use shoal_format::Ino;
use shoal_format::accounts::Standing;
use shoal_format::limits::{FORMAT_VERSION, OLDEST_FORMAT};
use shoal_format::quota::Problem;
use shoal_format::release::Release;
use shoal_format::wire::Order;
use shoal_node::{ByUser, Caller, Error, New, Node};

use crate::kept::{self, Kept};
use crate::rig::{run, settings};

/// Returns once the totals are exact.
async fn upgrade(env: &Env, kept: &Kept, node: &Node, name: &str) {
    let order =
        async |order| shoal_node::order(env, &kept.devices(), order, Duration::from_secs(100)).await.unwrap();
    let members = node.status().await.unwrap().members;
    let dead = members.iter().filter(|it| it.name != name && it.standing == Standing::Open);
    join_all(dead.map(|it| order(Order::Evict(it.incarnation)))).await;
    order(Order::Upgrade(Release::ours())).await;
    while let Err(error) = node.quotas(Ino::ROOT, Caller::ROOT).await {
        assert_eq!(error, Error::Quota(Problem::Uncounted));
    }
}

async fn du(node: &Node) -> ByUser {
    node.du(Ino::ROOT, Caller::ROOT).await.unwrap()
}

async fn assert_totals_balance(env: &Env, kept: &Kept) {
    let written = kept.history.lock().written.clone();
    let report = shoal_check::check(env, &Kept::start(env, written).await.devices()).await.unwrap();
    assert!(report.problems.iter().all(|it| it.kind == shoal_check::Damage::BadCopy), "{report:#?}");
}

fn gets_exact_totals(format: u32) {
    run(None, async |env| {
        let kept = Kept::start(env, kept::load(format)).await;
        let _server = kept.serve().await;
        let node = Node::join(env, kept.devices(), "writer", settings()).await.unwrap();
        assert_eq!(node.quotas(Ino::ROOT, Caller::ROOT).await, Err(Problem::NoTotals.into()));
        let (mut expected, is_done) = (du(&node).await, Cell::new(false));
        kept.history.lock().crashes = Some(Vec::new());
        let writing = async {
            for name in (0..).take_while(|_| !is_done.get()) {
                let new = New { contents: b"abc", ..New::file(0o644) };
                node.create(Ino::ROOT, format!("new{name}").as_bytes(), new).await.unwrap();
                *expected.entry(0).or_default() += shoal_node::Amount::file(3);
                node.sync().await.unwrap();
                env.sleep(Duration::from_millis(2)).await;
            }
        };
        futures::join!(writing, async {
            upgrade(env, &kept, &node, "writer").await;
            is_done.set(true);
        });
        let (crashes, walks) =
            (kept.history.lock().crashes.take().unwrap(), env.marks().get(Mark::CountedByWalk));
        assert_eq!((du(&node).await, env.marks().get(Mark::CountedByWalk)), (expected, walks));
        assert_totals_balance(env, &kept).await;

        let stride = crashes.len().div_ceil(6);
        let trying = stream::iter(crashes.into_iter().rev().step_by(stride)).for_each_concurrent(
            None,
            async |crash| {
                let kept = Kept::start(env, crash).await;
                let _server = kept.serve().await;
                let node = Node::join(env, kept.devices(), "later", settings()).await.unwrap();
                upgrade(env, &kept, &node, "later").await;
                assert_totals_balance(env, &kept).await;
            },
        );
        trying.await;
    });
}

#[test]
fn every_format_gets_exact_totals_while_it_is_written_whenever_its_leader_crashes() {
    std::thread::scope(|scope| {
        (OLDEST_FORMAT..FORMAT_VERSION)
            .for_each(|format| drop(scope.spawn(move || gets_exact_totals(format))))
    });
}
