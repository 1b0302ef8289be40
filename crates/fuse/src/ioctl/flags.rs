//! The `ioctl`s of `chattr` and `lsattr`. The one flag is `i`, and it is the node that enforces it, not the kernel.

use rustix::fs::IFlags;
use rustix::ioctl::opcode;
use rustix::thread::CapabilitySet;
use shoal_format::Ino;
use shoal_format::snapshot::Problem;
use shoal_node::{Error, Result};

use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;
use crate::ops::Mounted;

/// `struct fsxattr`: flags, a hint, a count of extents, a project, another hint, and padding.
type Extended = [u32; 7];
const GET_EXTENDED: u32 = opcode::read::<Extended>(b'X', 31) as _;
const SET_EXTENDED: u32 = opcode::write::<Extended>(b'X', 32) as _;
const EXTENDED_IMMUTABLE: u32 = 8;
const GET: u32 = libc::FS_IOC_GETFLAGS as _;
const SET: u32 = libc::FS_IOC_SETFLAGS as _;

pub fn is_ours(command: u32) -> bool {
    [GET, SET, GET_EXTENDED, SET_EXTENDED].contains(&command)
}

fn packet(command: u32, is_set: bool, len: usize) -> Vec<u8> {
    let flag = if matches!(command, GET | SET) { IFlags::IMMUTABLE.bits() } else { EXTENDED_IMMUTABLE };
    let mut packet = (flag * u32::from(is_set)).to_ne_bytes().to_vec();
    packet.resize(len, 0);
    packet
}

pub fn answer_in_snapshot(command: u32, is_set: bool, room: u32) -> Result<Vec<u8>> {
    match command {
        SET | SET_EXTENDED => Err(Problem::ReadOnly.into()),
        _ => Ok(packet(command, is_set, room as usize)),
    }
}

/// Gives the `room` bytes that the call copies out.
pub async fn answer(
    mounted: &Mounted,
    asker: Asker,
    ino: Ino,
    command: u32,
    given: &[u8],
    room: u32,
) -> Result<Vec<u8>> {
    let is_set = mounted.node.is_immutable(ino).await?;
    if matches!(command, SET | SET_EXTENDED) {
        // The number of the older call says `long`, but its argument is an `int`.
        let given = if command == SET { given.get(..4).unwrap_or(given) } else { given };
        let is_wanted = [is_set, !is_set].into_iter().find(|it| packet(command, *it, given.len()) == given);
        if is_wanted.ok_or(Error::Unsupported)? != is_set {
            // The kernel has checked this only if it saw a change, and another node may have made one since.
            let capabilities = Thread(asker.thread).capabilities();
            if !capabilities.map_or(asker.uid == 0, |it| it.contains(CapabilitySet::LINUX_IMMUTABLE)) {
                return Err(Error::NotPermitted);
            }
            mounted.node.set_immutable(ino, !is_set).await?;
            mounted.commit_if_due().await?;
        }
    }
    Ok(packet(command, is_set, room as usize))
}
