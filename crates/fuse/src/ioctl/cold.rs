//! Releasing, staging and pruning through a mount. Both ends are here.

use std::fs::File;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shoal_format::{Ino, codec};
use shoal_node::{Caller, Error, Moved, Node, Pruned};

use super::client::{explain_refusal, ioctl, outcome};
use super::serve::Device;
use super::{Ask, MAX_PATHS, PACKET, Told};
use crate::caller::identity::Asker;
use crate::snapshots::is_in_snapshots;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Release(Vec<Ino>),
    Stage(Vec<Ino>),
    Prune,
}

impl Request {
    pub fn check(&self, top: Ino) -> Result<(), Error> {
        match self {
            _ if is_in_snapshots(top) => Err(Error::Invalid("give a path outside `.snapshots`")),
            Self::Release(inos) | Self::Stage(inos) if inos.len() > MAX_PATHS => {
                Err(Error::Invalid("too many inodes"))
            }
            _ => Ok(()),
        }
    }

    pub async fn answer(self, node: Node, top: Ino, caller: Caller) -> Result<Told, Error> {
        match self {
            Self::Release(inos) => node.release(&inos).await.map(Told::Moved),
            Self::Prune => node.prune().await.map(Told::Pruned),
            Self::Stage(inos) => {
                // Only what the caller can find from there.
                let (mut search, mut found) = (node.paths_of(inos, top, caller.clone()), Vec::new());
                while let Some(hits) = search.next().await? {
                    found.extend(hits.into_iter().map(|hit| hit.ino));
                    found.dedup();
                }
                node.stage(&found, &caller).await.map(Told::Moved)
            }
        }
    }
}

/// Stages the file on which it is made, for a caller who may not open that file's directory. It gives a [`Told`].
pub const STAGE_FILE: u32 = libc::_IOR::<[u8; PACKET]>(b'S' as u32, 0xe3) as u32;

pub async fn answer_for_file(node: &Node, asker: Asker, (device, ino): (Device, Ino)) -> Vec<u8> {
    let staging = async {
        let request = Request::Stage(vec![ino]);
        request.check(ino)?;
        Ask::Cold(request).needs().check(node, asker, device).await?;
        node.stage(&[ino], &asker.caller()?).await
    };
    codec::encode(&staging.await.map_or_else(Told::failed, Told::Moved))
}

/// As [`stage`], for one file that the caller may read.
pub fn stage_file(path: &Path) -> io::Result<Moved> {
    let file = File::open(path)?;
    Ask::Cold(Request::Stage(Vec::new())).needs().check_own_mount(&file)?;
    let packet = ioctl(&file, STAGE_FILE, Vec::new()).map_err(explain_refusal)?;
    match codec::decode_front(&packet, "answer from the mount").map_err(io::Error::other)?.0 {
        Told::Moved(moved) => Ok(moved),
        Told::Failed { message, .. } => Err(io::Error::other(message)),
        _ => Err(io::Error::other("the mount gave no answer")),
    }
}

fn move_all(dir: &Path, inos: &[Ino], request: fn(Vec<Ino>) -> Request) -> io::Result<Moved> {
    let mut all = Moved::default();
    for some in inos.chunks(MAX_PATHS) {
        match outcome(dir, &Ask::Cold(request(some.to_vec())))? {
            Some(Told::Moved(moved)) => all.add(moved),
            _ => return Err(io::Error::other("the mount gave no answer")),
        }
    }
    Ok(all)
}

/// As [`Node::release`], on the mount that `dir` is in.
pub fn release(dir: &Path, inos: &[Ino]) -> io::Result<Moved> {
    move_all(dir, inos, Request::Release)
}

/// As [`Node::stage`], for files beneath `dir`.
pub fn stage(dir: &Path, inos: &[Ino]) -> io::Result<Moved> {
    move_all(dir, inos, Request::Stage)
}

/// As [`Node::prune`].
pub fn prune(dir: &Path) -> io::Result<Pruned> {
    match outcome(dir, &Ask::Cold(Request::Prune))? {
        Some(Told::Pruned(pruned)) => Ok(pruned),
        _ => Err(io::Error::other("the mount gave no answer")),
    }
}
