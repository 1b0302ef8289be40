//! An operator who makes, reads and deletes snapshots beside the workload, through a node that faults strike too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use shoal_disk::recover::read_image;
use shoal_disk::{Access, Volume};
use shoal_format::Ino;
use shoal_format::snapshot::Problem;
use shoal_node::{Error, Query, Result};

use crate::audit::reads_of;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::model::{File, Tree};
use crate::plan::{Plan, one_of};
use crate::world::Blow;

/// A machine that no workload runs on.
const OPERATOR: usize = 98;

impl Client {
    /// Gives its name.
    pub async fn create_snapshot(&self) -> Result<String> {
        let name = self.judge.model.lock().begin_snapshot();
        self.node.create_snapshot(&name).await?;
        self.judge.model.lock().note_snapshot(&name, Some(true));
        Ok(name)
    }

    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        self.judge.model.lock().note_snapshot(name, None);
        self.node.delete_snapshot(name).await?;
        self.judge.model.lock().note_snapshot(name, Some(false));
        Ok(())
    }

    pub async fn snapshots(&self) -> Result<Vec<String>> {
        let names = Vec::from_iter(self.node.known_snapshots().await?.iter().map(|it| it.name.clone()));
        self.judge.rule(|model| model.listed_snapshots(&names));
        Ok(names)
    }

    /// What the model says that it holds.
    pub(crate) async fn tree_of_snapshot(&self, cluster: &Cluster, name: &str) -> Result<Tree> {
        let (id, list) = (self.node.find_snapshot(name).await?, self.node.known_snapshots().await?);
        let volume = Volume::open(&cluster.devices(self.node.env()), Access::Observer, 0).await?;
        let (image, _) =
            read_image(&volume, list.iter().find(|it| it.id == id).ok_or(Problem::Deleted)?).await?;
        Ok(self.judge.model.lock().tree_of_snapshot(name, &image.accounts))
    }

    /// Reads one in `stride` of its files, and searches for as many of its tags.
    pub async fn read_snapshot(&self, cluster: &Cluster, name: &str, stride: usize) -> Result<()> {
        let view = self.node.open_snapshot(self.node.find_snapshot(name).await?).await?;
        let tree = self.tree_of_snapshot(cluster, name).await?;

        if stride == 1 {
            assert_eq!(view.du(Ino::ROOT, shoal_node::Caller::ROOT).await?, tree.du(Ino::ROOT), "in {name}");
        }
        let files = Vec::from_iter(tree.files.iter().filter(|(_, file)| !file.names.is_empty()));
        let some = Vec::from_iter(files.iter().step_by(stride).flat_map(|(ino, file)| reads_of(**ino, file)));
        for op in some {
            let (expected, got) = (tree.answer(&op), op.perform(&view).await?);
            assert!(
                op.is_right(std::slice::from_ref(&expected), &got),
                "in {name}, {op:?} gave {got:?}; expected {expected:?}"
            );
        }
        for tag in BTreeSet::from_iter(tree.files.values().flat_map(File::tags)).into_iter().step_by(stride) {
            let (mut search, mut found) = (view.search(Query::tags([tag.clone()])), Vec::new());
            while let Some(hits) = search.next().await? {
                for hit in hits {
                    assert_eq!(view.resolve(&hit.path).await?.ino, hit.ino, "in {name}, {tag} gave {hit:?}");
                    found.push(hit.ino);
                }
            }
            let tagged = files.iter().filter(|(_, file)| file.tags().any(|other| other == tag));
            assert_eq!(found, tagged.map(|(ino, _)| **ino).collect::<Vec<Ino>>(), "in {name}, {tag}");
        }
        Ok(())
    }
}

/// A volume that fills is left with no snapshot, since it couldn't be drained otherwise.
pub async fn operate(cluster: &Arc<Cluster>, plan: &Arc<Plan>) {
    loop {
        if let Some(client) = cluster.join(OPERATOR).await {
            let outcome = client.process.run(shift(cluster.clone(), plan.clone(), client.clone())).await;
            client.process.strike(Blow::Kill);
            match outcome {
                Some(Ok(())) => return,
                // An earlier operator's deletion may land after its death. The list says if that wasn't so.
                None | Some(Err(Error::Snapshot(Problem::Deleted | Problem::Missing(_)))) => {}
                Some(Err(Error::Disk(shoal_disk::Error::Unreachable { .. }))) => {}
                Some(Err(error)) => client.judge.rule(|model| model.failed(client.id, &error)),
            }
        }
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
}

async fn shift(cluster: Arc<Cluster>, plan: Arc<Plan>, client: Client) -> Result<()> {
    let (world, mut random) = (&cluster.world, cluster.world.random());
    let (most, pause) = (one_of(&mut random, &[1, 3, 8]), plan.time / one_of(&mut random, &[10, 40]));
    while world.elapsed() < plan.time {
        let names = client.snapshots().await?;
        match (random.random_range(0..4), names.choose(&mut random)) {
            (0, Some(name)) => {
                client.read_snapshot(&cluster, name, 16).await?;
                client.check_changes(&cluster, &names[0], name).await?;
            }
            (deed, Some(name)) if deed == 1 || names.len() >= most => client.delete_snapshot(name).await?,
            _ => match client.create_snapshot().await {
                Err(Error::Snapshot(Problem::NodeIsLate)) => {}
                Err(Error::Snapshot(Problem::NoSpace)) if plan.fills => {}
                made => drop(made?),
            },
        }
        world.sleep(pause.mul_f64(random.random())).await;
    }
    while let Some(name) = client.snapshots().await?.choose(&mut random).filter(|_| plan.fills) {
        client.read_snapshot(&cluster, name, 16).await?;
        client.delete_snapshot(name).await?;
    }
    Ok(())
}
