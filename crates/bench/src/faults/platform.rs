//! What the manual says that a mount can't do on this machine (`docs/differences.md`).
//!
//! The mount isn't asked, or one that lacked something by mistake would be excused.

use std::fs::File;
use std::io;

use rustix::process::geteuid;

use super::record::{Call, Kind, Register, Sync};

#[derive(Debug, Clone, Copy)]
pub struct Platform {
    linux: (u32, u32),
    is_root: bool,
    is_on_block_device: bool,
}

impl Platform {
    /// The mount is taken to be our own user's.
    pub fn of(directory: &File) -> io::Result<Self> {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease")?;
        let mut numbers =
            release.split(|letter: char| !letter.is_ascii_digit()).map(|number| number.parse().ok());
        let linux = numbers.next().flatten().zip(numbers.next().flatten());
        Ok(Self {
            linux: linux.ok_or_else(|| io::Error::other(format!("{release:?} is no version of Linux")))?,
            is_root: geteuid().is_root(),
            is_on_block_device: rustix::fs::major(rustix::fs::fstat(directory)?.st_dev) != 0,
        })
    }

    /// An older kernel mounts on a block device too, but answers `syncfs` by itself.
    pub fn syncfs(self) -> Sync {
        if self.is_on_block_device && self.linux >= (6, 18) { Sync::Mount } else { Sync::UnheardMount }
    }

    /// Whether `call` needs a kind of shared mapping that mounts don't offer here.
    pub fn may_refuse(self, call: Call) -> bool {
        let maps_nothing = !self.is_root || self.linux < (6, 9);
        match call {
            Call::Read(Register { kind: Kind::Mapped, .. }) => maps_nothing,
            Call::Read(register) | Call::Write { register, .. } if register.kind == Kind::Stored => {
                maps_nothing || self.syncfs() == Sync::UnheardMount
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_manual_lists_is_excused() {
        let reads =
            [Kind::Data, Kind::Mapped, Kind::Stored].map(|kind| Call::Read(Register { shelf: 0, kind }));
        for (linux, is_root, is_on_block_device, syncfs, refused) in [
            ((7, 0), true, true, Sync::Mount, [false, false, false]),
            ((6, 18), true, true, Sync::Mount, [false, false, false]),
            ((6, 18), true, false, Sync::UnheardMount, [false, false, true]),
            ((6, 18), false, false, Sync::UnheardMount, [false, true, true]),
            ((6, 12), true, true, Sync::UnheardMount, [false, false, true]),
            ((6, 1), true, true, Sync::UnheardMount, [false, true, true]),
        ] {
            let platform = Platform { linux, is_root, is_on_block_device };
            assert_eq!(
                (platform.syncfs(), reads.map(|read| platform.may_refuse(read))),
                (syncfs, refused),
                "{platform:?}"
            );
        }
    }
}
