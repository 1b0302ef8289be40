//! The layout of the memory. Every word is atomic, since either side may write any of it at any time.
//!
//! The node believes nothing that it reads here. It keeps its own copy of all that it has written.

use std::mem::offset_of;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use shoal_format::limits::MAX_NAME;
use xxhash_rust::xxh3::xxh3_64;

use crate::{ASKS, AskSlot, Cost, FILES, LEASES, MAX_TAKEN, Maker, RING_WORDS, STEPS, StepSlot};

/// With [`crate::MAX_TAKEN`] names in it, one vacant name in 400 seems to be taken.
const FILTER_WORDS: usize = MAX_TAKEN / NAMES_IN_A_WORD;
const NAMES_IN_A_WORD: usize = 4;

/// The first page of each huge page's worth is a *guard*, in which nothing is kept (`fuse/bypass/memory.rs`).
pub const PAGE: usize = 4 << 10;
pub const HUGE_PAGE: usize = 2 << 20;

/// Two guards lie among the leases, and each spoils up to two places there.
const PLACES: usize = LEASES + 4;
const PLACE_OF_LEASE: [u16; LEASES] = {
    let (mut places, mut lease, mut place) = ([0; _], 0, 0);
    while lease < LEASES {
        if has_no_guard(offset_of!(Shared, places) + place * size_of::<LeaseSlot>(), size_of::<LeaseSlot>()) {
            (places[lease], lease) = (place as u16, lease + 1);
        }
        place += 1;
    }
    assert!(
        place <= PLACES
            && has_no_guard(offset_of!(Shared, words), size_of::<Shared>() - offset_of!(Shared, words))
    );
    places
};

const fn has_no_guard(start: usize, len: usize) -> bool {
    start % HUGE_PAGE >= PAGE && start % HUGE_PAGE + len <= HUGE_PAGE
}

/// All zeros is a ring with no leases.
#[repr(C)]
pub struct Shared {
    _guard: [AtomicU64; PAGE / 8],
    /// A [`Gate`].
    pub gate: AtomicU64,
    /// The position up to which the node has read.
    pub head: AtomicU64,
    /// When the node's own lease ends, in nanoseconds of `CLOCK_BOOTTIME`. 0 if the ring has no leases.
    pub deadline: AtomicU64,
    /// See [`Shared::credit`].
    costs: [[AtomicU64; 3]; 2],
    /// A new file's inode is this plus the count of the files before it.
    pub first_ino: AtomicU64,
    /// The longest file that the node keeps in its inode.
    pub inline_bytes: AtomicU64,
    /// For each slot, the last inode whose lease has ended.
    pub ended: [AtomicU64; FILES],
    /// The program's: a bit for each slot whose file it has open.
    pub open: AtomicU32,
    /// The node is pacing its writers, and will have credit again soon.
    pub is_paced: AtomicU32,
    /// Futexes: the program wants the node to look, and it is waiting until the node has.
    pub bell: AtomicU32,
    pub waiting: AtomicU32,
    /// The number of the node's thread. The kernel clears that if it dies.
    pub keeper: AtomicU32,
    /// The program's: a [`Swap`], or 0.
    pub swap: AtomicU64,
    /// The program's: whether it has a use for steps, and a directory to which it lacks them.
    pub uses_paths: AtomicU32,
    pub wanted_path: AtomicU64,
    /// The ring has had a lease in a directory that other nodes were using.
    pub has_shared: AtomicU32,
    /// The node's thread has a core of its own, so an ask is worth waiting for awake.
    pub is_lingering: AtomicU32,
    pub asks: [AskSlot; ASKS],
    pub steps: [StepSlot; STEPS],
    places: [LeaseSlot; PLACES],
    pub words: [AtomicU64; RING_WORDS],
    /// The program's: the slots whose files it has open only for reading. Those may be run.
    pub read_only: AtomicU32,
    /// The last part of each of `costs`.
    growths: [AtomicU64; 2],
    /// For each slot, the last inode that has gone into a commit while it was leased.
    pub committed: [AtomicU64; FILES],
}

impl Shared {
    /// For a ring within one process.
    pub fn boxed() -> Box<Self> {
        // SAFETY: it is made of atomic integers alone.
        unsafe { Box::new_zeroed().assume_init() }
    }

    pub fn lease(&self, slot: usize) -> &LeaseSlot {
        &self.places[usize::from(PLACE_OF_LEASE[slot])]
    }

    pub fn gate(&self) -> Gate {
        Gate(self.gate.load(SeqCst))
    }

    pub fn is_kept(&self) -> bool {
        const THREAD_BITS: u32 = 0x3fff_ffff;
        self.keeper.load(SeqCst) & THREAD_BITS != 0
    }
}

/// What the library is doing through the mount, to give a placeholder's number to a real descriptor.
#[derive(Debug, Clone, Copy)]
pub enum Swap {
    Opening,
    /// The descriptor that it opened for this inode, of which the program now has a copy.
    Closing(u64),
}

impl Swap {
    /// `thread` is the number that it has in its own PID namespace.
    pub fn by(self, thread: u32) -> u64 {
        const THREAD_BITS: u32 = 22;
        match self {
            Self::Opening => thread.into(),
            Self::Closing(ino) => (xxh3_64(&ino.to_le_bytes()) | 1) << THREAD_BITS | u64::from(thread),
        }
    }
}

/// From the lowest bit: the position after the last call (24 bits, in words, wrapping round), whether it
/// is shut, and how often it has been opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Gate(pub u64);

impl Gate {
    const POSITIONS: u64 = 1 << 24;
    pub const SHUT: u64 = Self::POSITIONS;

    pub fn open(openings: u64, position: u64) -> Self {
        Self((openings << 25) | (position % Self::POSITIONS))
    }

    pub fn openings(self) -> u64 {
        self.0 >> 25
    }

    pub fn is_shut(self) -> bool {
        self.0 & Self::SHUT != 0
    }

    pub fn position(self) -> u64 {
        self.0 % Self::POSITIONS
    }

    /// How many words have been published after `head`.
    pub fn words_after(self, head: u64) -> usize {
        (self.position().wrapping_sub(head) % Self::POSITIONS) as usize
    }

    pub fn advanced(self, words: usize) -> Self {
        Self(self.0 - self.position() + (self.position() + words as u64) % Self::POSITIONS)
    }
}

impl Shared {
    /// What the calls that the node has read have cost, and what all calls together may.
    pub fn credit(&self) -> [Cost; 2] {
        [0, 1].map(|at| {
            let [files, bytes, sectors] = self.costs[at].each_ref().map(|word| word.load(Relaxed));
            Cost { files, bytes, sectors, growth: self.growths[at].load(Relaxed) }
        })
    }

    pub fn set_credit(&self, spent: Cost, limit: Cost) {
        for (at, Cost { files, bytes, sectors, growth }) in [spent, limit].into_iter().enumerate() {
            let words = self.costs[at].iter().chain([&self.growths[at]]);
            words.zip([files, bytes, sectors, growth]).for_each(|(word, value)| word.store(value, Relaxed));
        }
    }
}

/// A file's name, or a bound on names, with no memory of the heap's.
#[derive(Debug, Clone, Copy)]
pub struct Name {
    len: u8,
    bytes: [u8; MAX_NAME + 1],
}

impl Name {
    /// Cut short, if it is longer than a name can be.
    pub fn new(name: &[u8]) -> Self {
        let (len, mut bytes) = (name.len().min(MAX_NAME), [0; _]);
        bytes[..len].copy_from_slice(&name[..len]);
        Self { len: len as u8, bytes }
    }

    pub fn get(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    pub fn is_valid(name: &[u8]) -> bool {
        name.len() <= MAX_NAME
            && !matches!(name, b"" | b"." | b"..")
            && !name.iter().any(|byte| matches!(byte, b'/' | 0))
    }
}

#[repr(C)]
pub(crate) struct SharedName {
    len: AtomicU64,
    words: [AtomicU64; (MAX_NAME + 1) / 8],
}

impl SharedName {
    pub fn get(&self) -> Name {
        let mut name = Name { len: self.len.load(Relaxed) as u8, bytes: [0; _] };
        let used = self.words.iter().take(usize::from(name.len).div_ceil(8));
        for (bytes, word) in name.bytes.as_chunks_mut().0.iter_mut().zip(used) {
            *bytes = word.load(Relaxed).to_ne_bytes();
        }
        name
    }

    pub fn set(&self, name: &Name) {
        self.len.store(name.len.into(), Relaxed);
        for (word, bytes) in self.words.iter().zip(name.bytes.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
    }
}

/// What a lease on names allows.
#[derive(Debug, Clone, Copy)]
pub struct Terms {
    pub dir: u64,
    /// From `low`, and below `high` unless that is empty.
    pub low: Name,
    pub high: Name,
    pub maker: Maker,
    /// Of new files. The directory may impose its own.
    pub gid: u32,
    pub umask: u16,
}

impl Terms {
    pub fn cover(&self, name: &[u8]) -> bool {
        Name::is_valid(name) && self.low.get() <= name && (self.high.len == 0 || name < self.high.get())
    }
}

#[repr(C)]
pub struct LeaseSlot {
    /// That of the wish that it answers, or 0 once it has ended.
    pub serial: AtomicU32,
    dir: AtomicU64,
    /// The maker's user, group and whether it is root; the files' group; the umask.
    numbers: [AtomicU32; 5],
    /// How much of `taken` is used. Memory that is never touched costs nothing.
    words: AtomicU32,
    low: SharedName,
    high: SharedName,
    /// A Bloom filter of the names that may be taken. The node fills it, and the program adds its own.
    taken: [AtomicU64; FILTER_WORDS],
}

impl LeaseSlot {
    pub fn terms(&self) -> Terms {
        let [uid, own_gid, is_root, gid, umask] = self.numbers.each_ref().map(|word| word.load(Relaxed));
        let maker = Maker { uid, gid: own_gid, is_root: is_root != 0 };
        let (low, high) = (self.low.get(), self.high.get());
        Terms { dir: self.dir.load(Relaxed), low, high, maker, gid, umask: umask as u16 }
    }

    /// Leaves no name taken, and room for so many.
    pub fn offer(&self, Terms { dir, low, high, maker, gid, umask }: &Terms, room: usize) {
        let numbers = [maker.uid, maker.gid, maker.is_root.into(), *gid, (*umask).into()];
        self.numbers.iter().zip(numbers).for_each(|(word, number)| word.store(number, Relaxed));
        self.dir.store(*dir, Relaxed);
        self.low.set(low);
        self.high.set(high);
        self.words.store(room.div_ceil(NAMES_IN_A_WORD).next_power_of_two() as u32, Relaxed);
        self.filter().iter().for_each(|word| word.store(0, Relaxed));
    }

    fn filter(&self) -> &[AtomicU64] {
        &self.taken[..(self.words.load(Relaxed) as usize).clamp(1, FILTER_WORDS)]
    }

    /// How many names the filter is meant for.
    pub fn room(&self) -> usize {
        self.filter().len() * NAMES_IN_A_WORD
    }

    pub fn take(&self, name: &[u8]) {
        self.bits_of(name).for_each(|(word, bit)| _ = word.fetch_or(bit, Relaxed));
    }

    pub fn may_be_taken(&self, name: &[u8]) -> bool {
        self.bits_of(name).all(|(word, bit)| word.load(Relaxed) & bit != 0)
    }

    fn bits_of(&self, name: &[u8]) -> impl Iterator<Item = (&AtomicU64, u64)> {
        let (hash, filter) = (xxh3_64(name), self.filter());
        let bits = (0..4).map(move |i| (hash as u32).wrapping_add(((hash >> 32) as u32 | 1).wrapping_mul(i)));
        bits.map(|bit| (&filter[(bit as usize / 64) & (filter.len() - 1)], 1 << (bit % 64)))
    }
}
