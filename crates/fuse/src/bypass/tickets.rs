//! Gives a program a real descriptor for a file that it opened through its ring.
//!
//! Opening it by name fails once it has been moved, deleted or made read-only. So the program opens `TICKET/x` with
//! `O_CREAT`, in the placeholder's blank. We answer the ticket with a directory that doesn't exist, and the making of a file
//! in that with the old one. The kernel checks no permissions on what it takes to be new, and nobody needs root.

use shoal_format::{Ino, Timestamp};
use shoal_node::{Attr, Error, FileType, Result};
use shoal_ring::{TICKET_PREFIX, blank_of};

use super::Rings;
use crate::caller::identity::Asker;

/// Such a directory's number is its file's with this bit, which no real one has.
const TICKET: u64 = 1 << 63;
const STAND_IN: u64 = 1 << 61;

/// Also true of a blank, and of a stand-in.
pub fn is_ticket(dir: Ino) -> bool {
    dir.0 & TICKET != 0
}

pub fn is_stand_in(ino: Ino) -> bool {
    is_ticket(ino) && ino.0 & STAND_IN != 0
}

impl Rings {
    /// `None` for any lookup that has nothing to do with tickets or probes.
    pub fn look_up_ticket(&self, asker: Asker, dir: Ino, name: &[u8]) -> Option<Result<Attr>> {
        let takes_tickets = !is_ticket(dir) || blank_of(dir.0) == dir.0;
        let number = name.strip_prefix(&TICKET_PREFIX).and_then(|digits| str::from_utf8(digits).ok());
        match number.and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
            Some(ino) if takes_tickets && self.has_open(asker, Ino(ino)) => {
                Some(Ok(Self::ticket(asker, Ino(ino | TICKET))))
            }
            _ if is_stand_in(dir) => Some(Err(Error::Stale)),
            _ => (is_ticket(dir) || super::serial_of_probe(name).is_some()).then_some(Err(Error::NotFound)),
        }
    }

    pub fn ticket(asker: Asker, ino: Ino) -> Attr {
        let (gid, rdev, size, bytes_used) = Default::default();
        let [atime, mtime, ctime] = [Timestamp(0); 3];
        let (file_type, mode, uid, nlink) = (FileType::Directory, 0o300, asker.uid, 1);
        Attr { ino, file_type, mode, uid, gid, nlink, rdev, size, bytes_used, atime, mtime, ctime }
    }

    /// A file that doesn't exist either, for a kernel that needs one before it will send a request (`ops/names.rs`).
    pub fn stand_in(asker: Asker, serial: u64, file_type: FileType) -> Attr {
        let file_type = if file_type == FileType::Directory { file_type } else { FileType::Regular };
        Attr { file_type, ..Self::ticket(asker, Ino(TICKET | STAND_IN | serial)) }
    }

    /// Opens the file that a ticket stands for.
    pub async fn redeem(&self, asker: Asker, ticket: Ino) -> Result<Attr> {
        let ino = Ino(ticket.0 & !TICKET);
        if !self.has_open(asker, ino) {
            return Err(Error::NotFound);
        }
        self.node.open(ino).await?;
        self.node.follow(ino).await;
        self.node.find(ino).await.inspect_err(|_| self.node.close(ino))
    }

    fn has_open(&self, asker: Asker, ino: Ino) -> bool {
        let programs = self.programs.lock().clone();
        programs.iter().any(|program| program.is(asker) && program.ring.has_open(ino))
    }
}
