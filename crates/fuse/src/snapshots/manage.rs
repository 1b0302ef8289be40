//! Making, listing and deleting snapshots through any directory of a mount, by one `ioctl`. Both of its ends are here.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shoal_format::snapshot::{Problem, Summary, check_name};
use shoal_format::{SnapshotId, codec};
use shoal_node::{Error, Node, Result};

use crate::caller::identity::Asker;
use crate::ioctl::Needs;

/// The argument starts with an encoded [`Ask`], and then with an [`Answer`].
const PACKET: usize = (1 << 14) - 1;
pub const COMMAND: u32 = libc::_IOWR::<[u8; PACKET]>(b'S' as u32, 0xe2) as u32;
/// So many fit, with the longest names.
const LISTED_AT_ONCE: usize = 48;

#[derive(Serialize, Deserialize)]
enum Ask {
    Create(String),
    Delete(String),
    List {
        after: SnapshotId,
    },
    /// Gives this one, if it was made since the volume was claimed as a copy. Since protocol 17.
    OfCopy(String),
}

impl Ask {
    fn needs(&self) -> Needs {
        match self {
            Self::List { .. } | Self::OfCopy(_) => Needs { root: None, writable_mount: false },
            Self::Create(_) | Self::Delete(_) => {
                Needs { root: Some(Problem::NotRoot.into()), writable_mount: true }
            }
        }
    }
}

/// An error is its number and its text.
type Answer = Result<Vec<Summary>, (i32, String)>;

pub async fn answer(node: &Node, asker: Asker, device: Option<(u32, u32)>, packet: &[u8]) -> Result<Vec<u8>> {
    let (ask, _) =
        codec::decode_front::<Ask>(packet, "request").map_err(|_| Error::Invalid("a malformed request"))?;
    if let Err(refusal) = ask.needs().check(node, asker, device).await {
        return Ok(codec::encode::<Answer>(&Err(failure(refusal))));
    }
    let outcome = match ask {
        Ask::List { after } => node
            .snapshots()
            .await
            .map(|all| all.into_iter().filter(|snapshot| snapshot.id > after).take(LISTED_AT_ONCE).collect()),
        Ask::OfCopy(name) => node.snapshot_of_copy(&name).await.map(Vec::from_iter),
        Ask::Create(name) => node.try_create_snapshot(&name).await.map(|()| Vec::new()),
        Ask::Delete(name) => node.delete_snapshot(&name).await.map(|()| Vec::new()),
    };
    Ok(codec::encode::<Answer>(&outcome.map_err(failure)))
}

fn failure(error: Error) -> (i32, String) {
    (error.errno(), error.to_string())
}

fn io_error((errno, message): (i32, String)) -> io::Error {
    io::Error::new(io::Error::from_raw_os_error(errno).kind(), message)
}

fn ask(mount: &Path, ask: &Ask) -> io::Result<Vec<Summary>> {
    if let Ask::Create(name) | Ask::Delete(name) | Ask::OfCopy(name) = ask {
        check_name(name).map_err(|problem| io_error(failure(problem.into())))?;
    }
    let dir = crate::caller::low_priority::open_for_chore(mount)?;
    ask.needs().check_own_mount(&dir)?;
    let mut packet = codec::encode(ask);
    packet.resize(PACKET, 0);
    // SAFETY: the command names an argument of `PACKET` bytes, and `packet` is that long.
    if unsafe { libc::ioctl(dir.as_raw_fd(), COMMAND as _, packet.as_mut_ptr()) } < 0 {
        return Err(crate::ioctl::explain_refusal(io::Error::last_os_error()));
    }
    let (answer, _) =
        codec::decode_front::<Answer>(&packet, "answer from the mount").map_err(io::Error::other)?;
    answer.map_err(io_error)
}

/// Of the whole volume that `mount`, which is any directory of one, belongs to.
pub fn create_snapshot(mount: &Path, name: &str) -> io::Result<()> {
    // A program can't be interrupted within an `ioctl`, so a long wait is made of many.
    let mut delay = crate::ioctl::Delay::default();
    loop {
        match ask(mount, &Ask::Create(name.into())) {
            Err(late) if late.kind() == io::ErrorKind::WouldBlock => delay.report(late.to_string()),
            made => return made.map(drop),
        }
    }
}

pub fn delete_snapshot(mount: &Path, name: &str) -> io::Result<()> {
    ask(mount, &Ask::Delete(name.into())).map(drop)
}

/// See [`Node::snapshot_of_copy`]. Ask only a mount whose status names a copy, as that of release 0.2.0 never does.
pub fn is_snapshot_of_copy(mount: &Path, name: &str) -> io::Result<bool> {
    Ok(!ask(mount, &Ask::OfCopy(name.into()))?.is_empty())
}

/// Oldest first.
pub fn snapshots(mount: &Path) -> io::Result<Vec<Summary>> {
    let mut all = Vec::<Summary>::new();
    loop {
        let some = ask(mount, &Ask::List { after: all.last().map(|last| last.id).unwrap_or_default() })?;
        let is_last = some.len() < LISTED_AT_ONCE;
        all.extend(some);
        if is_last {
            return Ok(all);
        }
    }
}
