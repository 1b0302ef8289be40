//! A call, as words in the ring.
//!
//! ```text
//! 0   the kind (8 bits), the file's slot (8), the length of the name (16), the length of the data (32)
//! 1   the time of the call, in nanoseconds since 1970
//! 2-3 two numbers, whose meaning depends on the kind
//! 4-  the name and then the data, each padded to whole words
//! ```

use std::sync::atomic::Ordering::Relaxed;

use crate::{FILES, LEASES, RING_WORDS, Shared};

const HEADER_WORDS: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SetTime {
    Keep,
    Now,
    /// In nanoseconds since 1970. The two lowest numbers stand for the others.
    To(i64),
}

impl SetTime {
    fn encode(self) -> u64 {
        match self {
            SetTime::Keep => i64::MIN as u64,
            SetTime::Now => i64::MIN as u64 + 1,
            SetTime::To(time) => time as u64,
        }
    }

    fn decode(word: u64) -> Self {
        let special = [SetTime::Keep, SetTime::Now].into_iter().find(|time| time.encode() == word);
        special.unwrap_or(SetTime::To(word as i64))
    }

    /// Whether it survives the ring.
    pub(crate) fn is_plain(self) -> bool {
        Self::decode(self.encode()) == self
    }
}

/// Opening and closing aren't calls: see [`Shared::open`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Call<'a> {
    /// Puts a new file in the slot. The lease's umask has yet to be taken off `mode`.
    Create {
        lease: usize,
        name: &'a [u8],
        mode: u16,
    },
    /// To a vacant name under the same lease as the old one.
    Rename {
        lease: usize,
        name: &'a [u8],
    },
    Write {
        offset: u64,
        data: &'a [u8],
    },
    /// One that the file doesn't have yet.
    SetXattr {
        name: &'a [u8],
        value: &'a [u8],
    },
    Chmod {
        mode: u16,
    },
    /// `u32::MAX` keeps what it has.
    Chown {
        uid: u32,
        gid: u32,
    },
    SetTimes {
        atime: SetTime,
        mtime: SetTime,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record<'a> {
    pub slot: usize,
    pub time: i64,
    pub call: Call<'a>,
}

impl<'a> Call<'a> {
    /// The kind, the two numbers, the name and the data.
    pub(crate) fn parts(&self) -> (u64, [u64; 2], &'a [u8], &'a [u8]) {
        match *self {
            Call::Create { lease, name, mode } => (1, [lease as u64, mode.into()], name, &[]),
            Call::Rename { lease, name } => (2, [lease as u64, 0], name, &[]),
            Call::Write { offset, data } => (3, [offset, 0], &[], data),
            Call::SetXattr { name, value } => (4, [0, 0], name, value),
            Call::Chmod { mode } => (5, [mode.into(), 0], &[], &[]),
            Call::Chown { uid, gid } => (6, [uid.into(), gid.into()], &[], &[]),
            Call::SetTimes { atime, mtime } => (7, [atime.encode(), mtime.encode()], &[], &[]),
        }
    }

    pub(crate) fn of_attributes(kind: u8, [first, second]: [u64; 2]) -> Option<Self> {
        Some(match kind {
            5 => Call::Chmod { mode: first as u16 },
            6 => Call::Chown { uid: first as u32, gid: second as u32 },
            7 => Call::SetTimes { atime: SetTime::decode(first), mtime: SetTime::decode(second) },
            _ => return None,
        })
    }

    /// Itself, if it changes only a mode, an owner or times.
    pub fn on_attributes(&self) -> Option<Call<'static>> {
        let (kind, numbers, ..) = self.parts();
        Call::of_attributes(kind as u8, numbers)
    }

    pub fn words(&self) -> usize {
        let (.., name, data) = self.parts();
        HEADER_WORDS + name.len().div_ceil(8) + data.len().div_ceil(8)
    }
}

impl<'a> Record<'a> {
    /// It counts for nothing until the gate has been moved past it.
    pub fn write(&self, shared: &Shared, position: u64) {
        let (kind, [first, second], name, data) = self.call.parts();
        let lengths = (name.len() as u64) << 16 | (data.len() as u64) << 32;
        let header = [kind | (self.slot as u64) << 8 | lengths, self.time as u64, first, second];
        let mut at = position as usize;
        let mut put = |word: u64| {
            shared.words[at % RING_WORDS].store(word, Relaxed);
            at += 1;
        };
        header.into_iter().for_each(&mut put);
        for (whole, rest) in [name.as_chunks(), data.as_chunks()] {
            whole.iter().for_each(|word| put(u64::from_le_bytes(*word)));
            if !rest.is_empty() {
                put(rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)));
            }
        }
    }

    /// Copies words out of the ring, so that they can't change between being checked and being used.
    pub fn copy_out(shared: &Shared, position: u64, words: usize) -> Vec<u8> {
        let word =
            |at: usize| shared.words[(position as usize + at) % RING_WORDS].load(Relaxed).to_le_bytes();
        Vec::from_iter((0..words).map(word)).into_flattened()
    }

    /// Takes one from the front of such a copy. `None` if that is nonsense.
    pub fn read(bytes: &mut &'a [u8]) -> Option<Self> {
        let mut take = |len: usize| Some(&bytes.split_off(..len.next_multiple_of(8))?[..len]);
        let header = take(8 * HEADER_WORDS)?.as_chunks().0;
        let [lengths, time, first, second] = std::array::from_fn(|i| u64::from_le_bytes(header[i]));
        let (name, data) = (take((lengths >> 16) as u16 as usize)?, take((lengths >> 32) as usize)?);
        let (slot, lease) = (usize::from((lengths >> 8) as u8), first as usize);
        let call = match lengths as u8 {
            1 if lease < LEASES => Call::Create { lease, name, mode: second as u16 },
            2 if lease < LEASES => Call::Rename { lease, name },
            3 => Call::Write { offset: first, data },
            4 => Call::SetXattr { name, value: data },
            kind => Call::of_attributes(kind, [first, second])?,
        };
        (slot < FILES).then_some(Record { slot, time: time as i64, call })
    }
}
