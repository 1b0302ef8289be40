//! A temporary snapshot for a program that reads the disks by itself. It lasts as long as that program's descriptor.

use std::io;
use std::path::Path;

use futures::{Stream, stream};
use shoal_format::snapshot::{Problem, Snapshot};
use shoal_node::{Error, Node, Temporary};

use super::client::Client;
use super::{Ask, Told};

/// More answers than the mount works out before they are asked for.
const ANSWERS_AHEAD: usize = 8;

/// The snapshot, and then the same again whenever it has been seen to be still there.
pub(crate) fn answers(node: Node) -> impl Stream<Item = Result<Told, Error>> {
    stream::try_unfold((node, None), async |(node, held): (Node, Option<Temporary>)| {
        let held = match held {
            Some(held) if held.is_deleted().await? => return Err(Problem::Deleted.into()),
            Some(held) => held,
            None => node.temporary_snapshot().await?,
        };
        Ok(Some((Told::Held(held.snapshot.clone().into()), (node, Some(held)))))
    })
}

pub struct HeldSnapshot(Client);

impl HeldSnapshot {
    /// Of the whole volume that `mount`, which is any directory of one, belongs to.
    pub fn take(mount: &Path) -> io::Result<(Self, Snapshot)> {
        let mut held = Self(Client::ask(mount, &Ask::Hold)?);
        held.next().map(|snapshot| (held, snapshot))
    }

    /// Fails unless the snapshot has lasted until this call. If it hasn't, its blocks may have been reused.
    pub fn confirm(&mut self) -> io::Result<()> {
        (0..ANSWERS_AHEAD).try_for_each(|_| self.next().map(drop))
    }

    fn next(&mut self) -> io::Result<Snapshot> {
        loop {
            if let Told::Held(snapshot) = self.0.told()? {
                return Ok(*snapshot);
            }
        }
    }
}
