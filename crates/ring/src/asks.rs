//! *Asks*: the calls for which a program does wait. They go past the kernel, which has judged the program beforehand.
//!
//! It did so when the program made a *probe*: a file or directory whose name is too long to exist. That takes the kernel
//! through all its checks, and the node then notes a *permit* for the directory.

use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use shoal_format::limits::MAX_NAME;

use crate::shared::SharedName;
use crate::{Call, LEASES, Name};

/// The threads of a program that can ask at once.
pub const ASKS: usize = 16;

/// A probe's name is this, and then its permit's serial in 8 hex digits.
pub const PROBE_PREFIX: [u8; 256] = [b'!'; 256];

const POSTED: u32 = 1;
const TAKEN: u32 = 2;
const ANSWERED: u32 = 3;
const PASSING: u32 = 4;

/// What a call that goes through the mount does with its path's last name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LastName {
    Followed,
    Added,
    Removed,
}

/// Where the program wants a new lease, and the serial by which it will know that. Serials aren't 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Wish {
    pub slot: usize,
    pub serial: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ask {
    /// For the names around this one. It comes with a permit's serial.
    Lease(u32, Wish),
    /// Makes a directory with this name and mode, and leases all its names.
    Mkdir(u32, Wish, u16),
    /// Of the directory itself, to which a step leads.
    Stat,
    /// A `chmod`, `chown` or `utimensat` of a directory that the ring has made.
    Change(Call<'static>),
    /// Likewise.
    RemoveDefaultAcl,
}

#[derive(Debug, Clone, Copy)]
pub struct Question {
    pub dir: u64,
    pub name: Name,
    pub ask: Ask,
}

/// What `stat` gives.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stat {
    pub ino: u64,
    /// With the file's type.
    pub mode: u32,
    pub nlink: u32,
    pub owner: [u32; 2],
    pub size: u64,
    pub blocks: u64,
    /// Of access, modification and change.
    pub times: [i64; 3],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing has changed, and the call is for the mount.
    Refused,
    /// The same, but a probe may help.
    NoPermit,
    Exists,
    /// With the directory that was made or asked about.
    Done(Stat),
}

#[repr(C)]
pub struct AskSlot {
    /// The thread that is using it, or 0. No handler of a signal can run there meanwhile, and the thread makes no call
    /// that shows attributes. So the kernel asks for those only to check permissions.
    pub thread: AtomicU32,
    /// A futex.
    pub state: AtomicU32,
    words: [AtomicU64; 9],
    name: SharedName,
}

impl AskSlot {
    fn put(&self, words: &[u64], state: u32) {
        self.words.iter().zip(words).for_each(|(place, word)| place.store(*word, Relaxed));
        self.state.store(state, SeqCst);
    }

    fn words(&self) -> [u64; 9] {
        self.words.each_ref().map(|word| word.load(Relaxed))
    }

    pub fn post(&self, &Question { dir, ref name, ask }: &Question) {
        let wishing = |kind, permit: u32, Wish { slot, serial }, mode: u16| {
            [dir, kind, permit.into(), slot as u64, serial.into(), mode.into()]
        };
        let words = match ask {
            Ask::Lease(permit, wish) => wishing(0, permit, wish, 0),
            Ask::Mkdir(permit, wish, mode) => wishing(1, permit, wish, mode),
            Ask::Change(call) => {
                let (kind, [first, second], ..) = call.parts();
                [dir, 2, kind, first, second, 0]
            }
            Ask::RemoveDefaultAcl => [dir, 3, 0, 0, 0, 0],
            Ask::Stat => [dir, 4, 0, 0, 0, 0],
        };
        self.name.set(name);
        self.put(&words, POSTED);
    }

    /// Shows the path that the kernel is about to follow, unless it is too long. `None` takes that back.
    pub fn show_path(&self, shown: Option<(&[u8], LastName)>) {
        match shown.filter(|(path, _)| path.len() <= MAX_NAME) {
            Some((path, last)) => {
                self.name.set(&Name::new(path));
                self.put(&[last as u64], PASSING);
            }
            None => _ = self.state.compare_exchange(PASSING, 0, SeqCst, SeqCst),
        }
    }

    /// For the node, which may take it only as a hint.
    pub fn shown_path(&self) -> Option<(Name, LastName)> {
        (self.state.load(Acquire) == PASSING).then_some(())?;
        let last = [LastName::Followed, LastName::Added, LastName::Removed].get(self.words()[0] as usize)?;
        Some((self.name.get(), *last))
    }

    /// For the node, which must then answer.
    pub fn take(&self) -> Option<Question> {
        (self.state.load(Relaxed) == POSTED).then_some(())?;
        self.state.compare_exchange(POSTED, TAKEN, SeqCst, SeqCst).ok()?;
        let [dir, kind, a, b, c, d, ..] = self.words();
        let wish = Wish { slot: b as usize % LEASES, serial: c as u32 };
        let ask = match (kind, Call::of_attributes(a as u8, [b, c])) {
            (0, _) => Ask::Lease(a as u32, wish),
            (1, _) => Ask::Mkdir(a as u32, wish, d as u16),
            (2, Some(call)) => Ask::Change(call),
            (3, _) => Ask::RemoveDefaultAcl,
            _ => Ask::Stat,
        };
        Some(Question { dir, name: self.name.get(), ask })
    }

    pub fn answer(&self, outcome: Outcome) {
        let pair = |[low, high]: [u32; 2]| u64::from(high) << 32 | u64::from(low);
        match outcome {
            Outcome::Refused => self.put(&[0], ANSWERED),
            Outcome::NoPermit => self.put(&[1], ANSWERED),
            Outcome::Exists => self.put(&[2], ANSWERED),
            Outcome::Done(Stat { ino, mode, nlink, owner, size, blocks, times }) => {
                let [a, m, c] = times.map(|time| time as u64);
                self.put(&[3, ino, pair([mode, nlink]), pair(owner), size, blocks, a, m, c], ANSWERED);
            }
        }
    }

    /// Or the state to wait on.
    pub fn outcome(&self) -> Result<Outcome, u32> {
        match self.state.load(Acquire) {
            ANSWERED => {}
            state => return Err(state),
        }
        let [kind, ino, mode, owner, size, blocks, times @ ..] = self.words();
        let [[mode, nlink], owner] = [mode, owner].map(|pair| [pair as u32, (pair >> 32) as u32]);
        Ok(match kind {
            1 => Outcome::NoPermit,
            2 => Outcome::Exists,
            3 => Outcome::Done(Stat {
                ino,
                mode,
                nlink,
                owner,
                size,
                blocks,
                times: times.map(|it| it as i64),
            }),
            _ => Outcome::Refused,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_shown_whole_or_not_at_all_and_is_no_question() {
        let shared = crate::Shared::boxed();
        let (slot, long) = (&shared.asks[0], [b'a'; MAX_NAME + 1]);
        for last in [LastName::Followed, LastName::Added, LastName::Removed] {
            for next in [None, Some((&long[..], last))] {
                slot.show_path(Some((&long[1..], last)));
                assert!(slot.take().is_none());
                assert!(
                    slot.shown_path().is_some_and(|shown| (shown.0.get(), shown.1) == (&long[1..], last))
                );
                slot.show_path(next);
                assert!(slot.shown_path().is_none());
            }
        }
    }
}
