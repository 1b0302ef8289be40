//! Joins a mount or a program's own node to its volume. Its machine is on no roster, but refuses a disk that it has seen
//! further on. That is for when the store and all the servers have gone back too.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use shoal_disk::witness::{Labelled, Witness};
use shoal_disk::{Access, Device, Disk, Error};
use shoal_env::{Env, Lane, Task};
use shoal_format::witness::{Member, Role};
use shoal_node::Node;

use crate::Config;

/// A local disk that hangs holds up a node's start for no longer.
const FIRST_NOTE_TIME: Duration = Duration::from_secs(1);

/// Keeps a node's note up to date until it is dropped.
pub struct Noting {
    witness: Witness,
    first: Arc<dyn Disk>,
    _following: Task<()>,
}

impl Noting {
    /// For a node that has left.
    pub async fn finish(&self) {
        self.witness.finish(&*self.first).await;
    }
}

/// Waits for the volume to open, and for a leader. Without `dir` only root keeps notes, and `/dev/null` stands for none.
///
/// Nothing is noted until the node has joined: a disk that the servers refuse must not turn this machine against the true one.
pub async fn join(
    env: &Env,
    devices: &[Arc<dyn Device>],
    name: &str,
    config: &Config,
    dir: Option<PathBuf>,
) -> shoal_node::Result<(Node, Option<Noting>)> {
    let dir =
        dir.or_else(|| super::default_state_dir(Role::Node)).filter(|dir| dir != Path::new("/dev/null"));
    let witness = dir.as_ref().map(|dir| {
        let name = format!("a node on this machine, by its notes in {},", dir.display());
        Witness::new(
            env,
            super::notebook(Role::Node, Some(dir.clone())),
            Member { role: Role::Node, name },
            None,
        )
    });
    let found = Labelled::first(devices).await?;
    found.until_open(env, witness.as_ref(), |why| tracing::warn!("{why}")).await?;
    let Some(witness) = witness else {
        drop(found);
        return Ok((config.join(env, devices, name).await?, None));
    };

    // From here on the device holds its store to this disk.
    let first = found.device.open(Access::Observer).await?;
    drop(found);
    let bear = |noted| match noted {
        Err(Error::Notes(why)) => {
            tracing::warn!("a rollback may go unnoticed: {why}");
            Ok(())
        }
        other => other,
    };
    bear(witness.refuse_old_disk(&*first).await)?;
    let node = config.join(env, devices, name).await?;
    // At once, since a node may leave again before its first chance otherwise. What goes wrong, `follow` meets too.
    let _ = env.timeout(FIRST_NOTE_TIME, witness.note(&*first)).await;
    let following = env.start(Lane::Bulk, {
        let (witness, first) = (witness.clone(), first.clone());
        async move {
            tracing::warn!("this machine's notes of the volume end here: {}", witness.follow(&*first).await)
        }
    });
    Ok((node, Some(Noting { witness, first, _following: following })))
}
