//! The node's end of the rings, in which programs leave calls on new files (`shoal_ring`).
//!
//! A program has been told that such a call succeeded, so applying it must never wait or fail. Three rules see to that.
//!
//! 1. **Whenever the node does anything else, the rings are shut and empty** ([`Shut`]). So every operation, sync and
//!    commit comes after all the calls that were published before it, and no commit holds a call without its causes.
//! 2. **Only what is at hand is lent:** locks that are held, items that are in memory (`grant`), and space and inode
//!    numbers that have been granted (`credit`).
//! 3. **A lease ends before anything that it rests on changes.** That takes no waiting, whatever the program is doing.
//!    A lease on a file ends as soon as anybody else touches the file, so no kernel knows of one that is leased. It also
//!    ends with the open set, so all its sectors are in there. Only an open file that has none outlasts that.
//!
//! A ring that asks for what it wasn't lent is closed (`drain`).

mod asks;
mod credit;
mod drain;
mod grant;
mod names;
mod steps;

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange, Kind};
use shoal_ring::{Cost, FILES, Gate, Shared};

use self::asks::Permits;
pub use self::credit::MOST_ADDED;
pub use self::grant::Applicant;
use self::names::{Directories, EVERYWHERE, NameLease, Names, directories};
use self::steps::Steps;
use crate::Node;
use crate::state::State;

/// The kernel judges a program only for a permit, so neither that nor its leases last longer than this.
const LONGEST_LEASE: Duration = Duration::from_secs(10);
/// A lease on a directory that other nodes aren't writing ends when it has been unused for this long.
const IDLE_LEASE: Duration = Duration::from_secs(1);
/// Or when the kernel has had to ask for the directory's attributes this often since it was used.
const MOST_LOOKS: u32 = 32;
/// How often leases are checked for their age. One on a single name lasts no longer.
const SWEEP: Duration = Duration::from_millis(100);

type Memory = Box<dyn Deref<Target = Shared> + Send>;

#[derive(Default)]
pub struct Rings {
    all: Vec<Lessee>,
    /// How many [`Shut`]s there are.
    shut: u32,
    last_id: u64,
    /// When the node will have been left alone for as long as it has spent on their calls.
    rested: Instant,
    /// Some lease has had more than [`MOST_LOOKS`].
    is_in_the_way: bool,
}

/// One program's ring, with our own copy of all that we have told it.
struct Lessee {
    id: u64,
    shared: Memory,
    has_exited: Box<dyn Fn() -> bool + Send>,
    is_open: bool,
    openings: u64,
    /// The date at which it was last opened. No call can be older.
    opened: i64,
    head: u64,
    spent: Cost,
    limit: Cost,
    /// Taken from the node's unused ones, for its next files.
    inos: Range<Ino>,
    permits: Permits,
    swept: Instant,
    names: Names,
    steps: Steps,
    files: [Option<Box<LeasedFile>>; FILES],
}

struct LeasedFile {
    file: shoal_ring::File,
    is_leased: bool,
    /// The node counts it as open. That may outlast the lease.
    is_open: bool,
    /// Its lease has outlasted an open set. Its next call may add items that an earlier one paid for.
    is_carried: bool,
}

impl LeasedFile {
    fn overlaps(&self, keys: &KeyRange) -> bool {
        self.is_leased && range::overlap(&range::whole(Ino(self.file.ino)), keys)
    }
}

impl Lessee {
    fn has_inos_in(&self, keys: &KeyRange) -> bool {
        !self.inos.is_empty() && range::overlap(&range::inodes(self.inos.clone()), keys)
    }

    fn end_names(&mut self, dirs: Directories, is_over: impl Fn(&NameLease) -> bool) {
        for slot in self.names.remove(dirs, is_over) {
            debug_assert!(!self.is_open);
            self.shared.lease(slot).serial.store(0, SeqCst);
        }
    }

    fn end_files(&mut self, is_over: impl Fn(&LeasedFile) -> bool) {
        for (ended, file) in self.shared.ended.iter().zip(&mut self.files) {
            if let Some(file) = file.as_mut().filter(|file| file.is_leased && is_over(file)) {
                debug_assert!(!self.is_open);
                file.is_leased = false;
                ended.store(file.file.ino, SeqCst);
            }
        }
    }

    fn has_leases(&self) -> bool {
        !self.names.is_empty() || self.files.iter().flatten().any(|file| file.is_leased)
    }
}

impl Rings {
    /// Whether a program may be using any of `keys`, for all that we know.
    pub fn have_lent(&self, keys: &KeyRange) -> bool {
        self.all.iter().any(|ring| {
            ring.has_inos_in(keys)
                || ring.names.overlapping(keys).next().is_some()
                || ring.steps.overlapping(keys).next().is_some()
                || ring.files.iter().flatten().any(|file| file.overlaps(keys))
        })
    }

    /// What is lent, at or near `keys`.
    pub fn lent_near<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        self.all.iter().flat_map(move |ring| {
            let names = ring.names.overlapping(keys).flat_map(NameLease::ranges);
            let files = ring.files.iter().flatten().filter(|file| file.overlaps(keys));
            names
                .chain(ring.steps.overlapping(keys))
                .chain(files.map(|leased| range::whole(Ino(leased.file.ino))))
                .chain(ring.has_inos_in(keys).then(|| range::inodes(ring.inos.clone())))
        })
    }

    /// For a transaction that has `used` some keys, and is about to write some.
    pub fn yield_to<'a>(
        &mut self,
        used: impl Iterator<Item = &'a KeyRange> + Clone,
        written: impl Iterator<Item = &'a Key> + Clone,
    ) {
        for ring in &mut self.all {
            ring.end_files(|file| used.clone().any(|keys| file.overlaps(keys)));
            for key @ &Key { ino, kind, .. } in written.clone() {
                let leases = ring.names.within(ino..=ino).filter(|lease| lease.keys.contains(key));
                leases.for_each(|lease| ring.shared.lease(lease.slot).take(&key.rest));
                // A transaction that changes a directory's names changes nothing else of it but its times and link count.
                let changes_names = || written.clone().any(|key| (key.ino, key.kind) == (ino, Kind::Entry));
                let is_over = || kind == Kind::Xattr || kind == Kind::Inode && !changes_names();
                ring.end_names(ino..=ino, |_| is_over());
                ring.steps.end(&ring.shared, ino..=ino, |_, _| is_over());
            }
        }
    }

    /// For when the server asks for our stamp of a busy directory. It must ask a lessee's node at every reader's request, so
    /// a lease ends unless it has been used since the last question. The rings must be shut.
    pub fn note_question(&mut self, dir: Ino) {
        for ring in &mut self.all {
            ring.end_names(dir..=dir, |lease| lease.is_joint && lease.looks > 0);
            ring.names.within_mut(dir..=dir).filter(|lease| lease.is_joint).for_each(|lease| lease.looks = 1);
        }
    }

    /// Whether a program can change the directory's names.
    pub fn have_names_in(&self, dir: Ino) -> bool {
        self.all.iter().any(|ring| ring.names.within(dir..=dir).next().is_some())
    }

    pub fn are_none(&self) -> bool {
        self.all.is_empty()
    }

    fn place_of(&self, id: u64) -> Option<usize> {
        self.all.iter().position(|ring| ring.id == id)
    }
}

/// The node's state, with every ring shut and empty until this is dropped.
pub struct Shut<S: DerefMut<Target = State>>(S);

impl<S: DerefMut<Target = State>> Shut<S> {
    pub fn new(mut state: S) -> Self {
        state.rings.shut += 1;
        if state.rings.shut == 1 && !state.rings.all.is_empty() {
            state.shut_rings();
        }
        Self(state)
    }
}

impl<S: DerefMut<Target = State>> Drop for Shut<S> {
    fn drop(&mut self) {
        if self.0.rings.shut == 1 && !self.0.rings.all.is_empty() {
            self.0.open_rings();
        }
        self.0.rings.shut -= 1;
    }
}

impl<S: DerefMut<Target = State>> Deref for Shut<S> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl<S: DerefMut<Target = State>> DerefMut for Shut<S> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}

impl State {
    fn shut_rings(&mut self) {
        // Most of the work is done while the programs go on.
        for at in 0..self.rings.all.len() {
            if self.rings.all[at].is_open {
                self.drain(at, self.rings.all[at].shared.gate());
            }
        }
        // All are shut before any is read for the last time. A program that has heard of a call in one
        // ring can then have published in another only if that call is in too.
        let shut = |ring: &mut Lessee| {
            std::mem::take(&mut ring.is_open).then(|| Gate(ring.shared.gate.fetch_or(Gate::SHUT, SeqCst)))
        };
        let gates: smallvec::SmallVec<[_; 4]> = self.rings.all.iter_mut().map(shut).collect();
        for (at, gate) in gates.into_iter().enumerate() {
            if let Some(gate) = gate {
                self.drain(at, gate);
                self.count_opens(at);
            }
        }
    }

    /// Brings our count of open files into line with what a ring says.
    fn count_opens(&mut self, at: usize) {
        let open = self.rings.all[at].shared.open.load(SeqCst);
        for slot in 0..FILES {
            let Some(leased) = &mut self.rings.all[at].files[slot] else { continue };
            let (ino, is_open) = (Ino(leased.file.ino), open & 1 << slot != 0);
            if is_open && !leased.is_open && leased.is_leased {
                leased.is_open = true;
                self.count_open(ino);
            } else if !is_open && std::mem::take(&mut leased.is_open) {
                self.close(ino);
            }
        }
    }

    /// Whether a program has a placeholder for `ino` that is open for writing. No kernel knows of that.
    pub fn is_written_through_ring(&mut self, ino: Ino) -> bool {
        Shut::new(self).rings.all.iter().any(|ring| {
            let slots = ring.shared.open.load(SeqCst) & !ring.shared.read_only.load(SeqCst);
            let is_it = |file: &LeasedFile| file.is_open && file.file.ino == ino.0;
            // An exit closes them all without a word, and its keeper takes a while to notice.
            (0..FILES).any(|slot| slots & 1 << slot != 0 && ring.files[slot].as_deref().is_some_and(is_it))
                && !(ring.has_exited)()
        })
    }

    /// Applies all the calls that programs have published.
    pub fn drain_rings(&mut self) {
        drop(Shut::new(self));
    }

    /// Must come before `keys` are recalled, or their items forgotten.
    pub fn end_leases(&mut self, keys: &KeyRange) {
        if self.rings.have_lent(keys) {
            self.env.mark(Mark::LeaseTakenBack);
            let state = &mut *Shut::new(self);
            (0..state.rings.all.len()).for_each(|at| state.end_leases_of(at, keys));
        }
    }

    fn end_leases_of(&mut self, at: usize, keys: &KeyRange) {
        let ring = &mut self.rings.all[at];
        ring.end_files(|file| file.overlaps(keys));
        ring.steps.end(&ring.shared, directories(keys), |dir, _| range::overlap(&range::body(dir), keys));
        // Or it would be given the same numbers again.
        if ring.has_inos_in(keys) {
            ring.end_names(EVERYWHERE, |_| true);
            self.take_back_inos(at);
        } else {
            ring.end_names(directories(keys), |lease| lease.overlaps(keys));
        }
    }

    /// The rings must be shut, and the open set about to be frozen.
    pub fn end_file_leases(&mut self) {
        for ring in &mut self.rings.all {
            ring.end_files(|leased| !leased.is_open || leased.is_carried || leased.file.has_sectors());
            for (committed, leased) in ring.shared.committed.iter().zip(&mut ring.files) {
                if let Some(leased) = leased {
                    leased.is_carried = leased.is_leased;
                    committed.store(leased.file.ino, SeqCst);
                }
            }
        }
    }

    /// Somebody has asked for the attributes of `ino`, which may be a directory with leased names.
    pub fn note_look_at(&mut self, ino: Ino) {
        if let Some(lease) =
            self.rings.all.iter_mut().flat_map(|ring| ring.names.within_mut(ino..=ino)).next()
        {
            lease.looks += u32::from(!lease.is_joint);
            self.rings.is_in_the_way |= lease.looks > MOST_LOOKS;
        }
    }

    /// Ends all that a ring has, and tells its program so.
    fn close_ring(&mut self, at: usize) {
        let ring = &mut self.rings.all[at];
        ring.shared.keeper.store(0, SeqCst);
        ring.shared.gate.fetch_or(Gate::SHUT, SeqCst);
        ring.is_open = false;
        ring.end_names(EVERYWHERE, |_| true);
        ring.steps.end(&ring.shared, EVERYWHERE, |_, _| true);
        let open = std::mem::take(&mut ring.files).into_iter().flatten().filter(|leased| leased.is_open);
        self.take_back_inos(at);
        open.for_each(|leased| self.close(Ino(leased.file.ino)));
    }
}

/// One program's ring. Dropping it applies what is left there, and closes its files.
pub struct Ring {
    node: Node,
    id: u64,
}

impl Node {
    /// Takes on a ring, which must be all zeros but for its keeper. `has_exited` tells of its program, and must not block.
    pub fn add_ring(
        &self,
        shared: impl Deref<Target = Shared> + Send + 'static,
        has_exited: impl Fn() -> bool + Send + 'static,
    ) -> Ring {
        shared.inline_bytes.store(self.settings().inline_data_bytes, SeqCst);
        let (is_open, openings, opened, head, spent, limit, names, files) = Default::default();
        self.core.with(|state| {
            state.rings.last_id += 1;
            let (id, shared, inos) = (state.rings.last_id, Box::new(shared), Ino(0)..Ino(0));
            let has_exited = Box::new(has_exited);
            let ring = Lessee {
                id,
                shared,
                has_exited,
                is_open,
                openings,
                opened,
                head,
                spent,
                limit,
                inos,
                permits: Permits::new(),
                swept: Instant::default(),
                names,
                steps: Steps::default(),
                files,
            };
            state.rings.all.push(ring);
            Ring { node: self.clone(), id }
        })
    }
}

impl Ring {
    fn with<T>(&self, change: impl FnOnce(&mut State, usize) -> T) -> T {
        let state = &mut *Shut::new(self.node.core.state.lock());
        let at = state.rings.place_of(self.id).expect("it stays until its handle is dropped");
        change(state, at)
    }

    /// For what its program has no part in. The ring stays open.
    fn peek<T>(&self, look: impl FnOnce(&mut Lessee) -> T) -> T {
        self.node.core.with(|State { rings, .. }| {
            let at = rings.place_of(self.id).expect("it stays until its handle is dropped");
            look(&mut rings.all[at])
        })
    }

    /// Applies its calls, and renews its credit and its deadline. For when its bell rings, and a few times a second.
    pub fn serve(&self) {
        if self.peek(|ring| !ring.is_open && !ring.files.iter().flatten().any(|file| file.is_open)) {
            return;
        }
        self.with(|state, at| {
            let now = state.env.now();
            state.count_opens(at);
            let ring = &mut state.rings.all[at];
            if now - ring.swept >= SWEEP {
                ring.swept = now;
                ring.end_names(EVERYWHERE, |lease| {
                    now - lease.began > LONGEST_LEASE
                        || !lease.is_joint && now - lease.used > IDLE_LEASE
                        || range::is_single(&lease.keys) && now - lease.used > SWEEP
                });
                ring.steps.end(&ring.shared, EVERYWHERE, |_, judged| now - judged > LONGEST_LEASE);
            }
            let wanted = ring.shared.wanted_path.swap(0, SeqCst);
            state.lend_steps(at, Ino(wanted));
        });
    }

    /// Its program's next calls go through the mount, where the kernel judges them.
    pub fn end_leases(&self) {
        self.with(|state, at| {
            state.rings.all[at].permits.clear();
            state.rings.all[at].end_names(EVERYWHERE, |_| true);
            state.rings.all[at].end_files(|_| true);
        });
    }

    /// Whether its program made this file, and still has it open.
    pub fn has_open(&self, ino: Ino) -> bool {
        self.with(|state, at| {
            state.rings.all[at].files.iter().flatten().any(|it| it.is_open && it.file.ino == ino.0)
        })
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.with(|state, at| {
            state.close_ring(at);
            state.rings.all.remove(at);
        });
    }
}
