//! Lends each open file a twin, and knows which of its descriptions may still be mapped.
//!
//! The kernel opens the twin once for each description of the file, and a mapping holds only that. So the visible
//! mount's `RELEASE` comes at the last `close`, and the hidden mount's once the mappings have gone too. A description
//! *lingers* in between.
//!
//! Invariant: a twin that has had a fault is never lent to another file. Once its file has let it go, its requests fail, and it is freed.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, mpsc};

use foldhash::fast::FixedState;
use fuser::FileHandle;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_env::{Env, Signal};
use shoal_format::Ino;
use shoal_node::{Error, Result};
use tracing::warn;

use super::Creator;
use super::hidden::{Hidden, Twin};
use super::passes::Passes;
use super::pinned::{Dropping, Stowed};

#[derive(Default)]
pub struct Twins {
    hidden: OnceLock<Arc<Hidden>>,
    /// Taken before the node's mutex, and never under it.
    table: Mutex<Table>,
    /// Raised when a description no longer waits to open its twin, or a plain open is through.
    opened: Signal,
    pub(super) passes: Passes,
}

#[derive(Default)]
struct Table {
    /// These have never had a fault.
    idle: Vec<Twin>,
    loans: HashMap<Ino, Loan, FixedState>,
    by_number: HashMap<u64, Ino, FixedState>,
    /// The plain opens that the kernel may have yet to finish. Their files have no loan.
    plain: HashMap<Ino, Creator, FixedState>,
}

struct Loan {
    lent: Arc<Lent>,
    /// The handles that the visible mount hasn't released.
    open: BTreeSet<u64>,
    /// Those whose callers have yet to open the twin, by their threads.
    opening: HashMap<u32, u64, FixedState>,
    /// Those that have it open.
    mappable: BTreeSet<u64>,
    lingering: BTreeSet<u64>,
}

/// A twin, for as long as one file has it.
pub struct Lent {
    pub ino: Ino,
    twin: Twin,
    /// Our own description of it, from its first fault on.
    file: OnceLock<Arc<Stowed>>,
    opening: futures::lock::Mutex<()>,
    /// Ends once the last write that has come from it has been made.
    last_write: Mutex<Option<oneshot::Receiver<()>>>,
    /// From when its pages are ready to go, until they have.
    pub dropping: Mutex<Option<Dropping>>,
    /// While we are in a `write` to it, which takes its inode's lock.
    pub is_being_written: AtomicBool,
    /// Each fault has a copy, and each call that is invalidating its pages. The file keeps it meanwhile.
    pub uses: Arc<()>,
    is_unused: AtomicBool,
    /// Where it goes in the end, from its first fault on.
    retirement: OnceLock<mpsc::Sender<Twin>>,
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.retirement.get().inspect(|retirement| _ = retirement.send(self.twin));
    }
}

impl Lent {
    pub fn number(&self) -> u64 {
        self.twin.number
    }

    /// `None` if it has never had a page.
    pub fn file(&self) -> Option<Arc<Stowed>> {
        self.file.get().cloned()
    }

    /// Whether the file has no description left.
    pub fn is_unused(&self) -> bool {
        self.is_unused.load(SeqCst)
    }

    /// For each write, as it arrives. It must wait for the first of these, and keep the second until it has been made.
    pub fn queue_write(&self) -> (Option<oneshot::Receiver<()>>, oneshot::Sender<()>) {
        let (making, made) = oneshot::channel();
        (self.last_write.lock().replace(made), making)
    }
}

impl Table {
    /// False if it has none, and none is idle.
    fn provide(&mut self, ino: Ino) -> bool {
        if !self.loans.contains_key(&ino) {
            let Some(twin) = self.idle.pop() else { return false };
            let (file, opening, last_write, dropping, is_being_written, uses, is_unused, retirement) =
                Default::default();
            let lent = Arc::new(Lent {
                ino,
                twin,
                file,
                opening,
                last_write,
                dropping,
                is_being_written,
                uses,
                is_unused,
                retirement,
            });
            let (open, opening, mappable, lingering) = Default::default();
            self.loans.insert(ino, Loan { lent, open, opening, mappable, lingering });
            self.by_number.insert(twin.number, ino);
        }
        true
    }

    fn loan_of(&mut self, twin: u64) -> Option<&mut Loan> {
        self.loans.get_mut(self.by_number.get(&twin)?)
    }
}

impl Loan {
    fn note_if_unused(&self) {
        self.lent.is_unused.store(self.open.is_empty() && self.lingering.is_empty(), SeqCst);
    }
}

fn failure(error: io::Error) -> Error {
    warn!(%error, "can't open a file of the hidden mount");
    Error::TooManyOpen
}

impl Twins {
    /// Comes before any file is opened. Without it no file has a twin.
    pub fn start(&self, hidden: Hidden) {
        let first = self.hidden.get_or_init(|| hidden.into()).make_twin();
        self.table.lock().idle.extend(first);
    }

    pub fn hidden(&self) -> Option<&Arc<Hidden>> {
        self.hidden.get()
    }

    pub fn of_file(&self, ino: Ino) -> Option<Arc<Lent>> {
        self.table.lock().loans.get(&ino).map(|loan| loan.lent.clone())
    }

    pub fn by_number(&self, twin: u64) -> Option<Arc<Lent>> {
        self.table.lock().loan_of(twin).map(|loan| loan.lent.clone())
    }

    /// For each fault, as it arrives. Also gives a copy of [`Lent::uses`].
    pub fn begin_fault(&self, twin: u64) -> Option<(Arc<Lent>, Arc<()>)> {
        let (hidden, mut table) = (self.hidden()?, self.table.lock());
        let lent = &table.loan_of(twin)?.lent;
        lent.retirement.get_or_init(|| hidden.retirements.clone());
        Some((lent.clone(), lent.uses.clone()))
    }

    /// False if this creator must have a twin after all.
    pub fn open_plainly(&self, ino: Ino, creator: Creator) -> bool {
        let Table { loans, plain, .. } = &mut *self.table.lock();
        !loans.contains_key(&ino) && plain.entry(ino).or_insert(creator).handle == creator.handle
    }

    /// The kernel has finished this handle's open, or never will.
    pub fn note_through(&self, ino: Ino, handle: FileHandle) {
        let mut table = self.table.lock();
        if table.plain.get(&ino).is_some_and(|it| it.handle == handle) {
            table.plain.remove(&ino);
            drop(table);
            self.opened.raise();
        }
    }

    pub async fn until_through(&self, ino: Ino, handle: FileHandle) {
        self.opened.when(|| self.table.lock().plain.get(&ino).is_none_or(|it| it.handle != handle)).await;
    }

    /// For a new handle, which `thread` is about to get. Gives the backing id that it must be passed through to, or whom it must first wait for.
    ///
    /// Only its thread tells us whose `open` of the twin is whose. Those that we can't see are all 0, and take turns.
    pub async fn lend(
        &self,
        env: &Env,
        ino: Ino,
        handle: FileHandle,
        thread: u32,
    ) -> Result<Result<Option<u32>, Creator>> {
        let Some(hidden) = self.hidden() else { return Ok(Ok(None)) };
        let try_lending = || {
            let table = &mut *self.table.lock();
            if let Some(creator) = table.plain.get(&ino) {
                return Some(Ok(Err(*creator)));
            } else if !table.provide(ino) {
                return Some(Err(hidden.clone()));
            }
            let loan = table.loans.get_mut(&ino).filter(|loan| !loan.opening.contains_key(&thread))?;
            loan.open.insert(handle.0);
            loan.opening.insert(thread, handle.0);
            loan.note_if_unused();
            Some(Ok(Ok(loan.lent.twin.backing)))
        };
        loop {
            let hidden = match self.opened.until(try_lending).await {
                Ok(backing) => return Ok(backing.map(Some)),
                Err(hidden) => hidden,
            };
            let twin = env.blocking(move || hidden.make_twin()).await.map_err(failure)?;
            self.table.lock().idle.push(twin);
        }
    }

    /// For an `open` of a twin. Gives the description that it is for, unless it is our own.
    pub fn note_open(&self, twin: u64, thread: u32) -> Option<(Ino, FileHandle)> {
        let found = self.table.lock().loan_of(twin).and_then(|loan| {
            let handle = loan.opening.remove(&thread)?;
            loan.mappable.insert(handle);
            Some((loan.lent.ino, FileHandle(handle)))
        });
        self.opened.raise();
        found
    }

    /// The visible mount has released a handle. True if it now lingers, which only one that `can_map` does.
    pub fn note_close(&self, ino: Ino, FileHandle(handle): FileHandle, can_map: bool) -> bool {
        let lingers = self.table.lock().loans.get_mut(&ino).is_some_and(|loan| {
            loan.open.remove(&handle);
            loan.opening.retain(|_, other| *other != handle);
            let lingers = loan.mappable.remove(&handle) && can_map && loan.lingering.insert(handle);
            loan.note_if_unused();
            lingers
        });
        self.opened.raise();
        lingers
    }

    /// The hidden mount has released a handle. True if it was lingering, which it does until it has been ended.
    pub fn note_unmapped(&self, ino: Ino, FileHandle(handle): FileHandle) -> bool {
        self.table.lock().loans.get_mut(&ino).is_some_and(|loan| {
            loan.mappable.remove(&handle);
            loan.lingering.contains(&handle)
        })
    }

    /// Comes once a description's locks and uses are ending. Gives the file's twin.
    pub fn note_end(&self, ino: Ino, FileHandle(handle): FileHandle) -> Option<Arc<Lent>> {
        self.table.lock().loans.get_mut(&ino).map(|loan| {
            loan.lingering.remove(&handle);
            loan.note_if_unused();
            loan.lent.clone()
        })
    }

    /// Whether a description of this file lingers that `is_wanted`, once the releases that the kernel has sent have been read.
    pub async fn lingers(&self, env: &Env, ino: Ino, is_wanted: fn(FileHandle) -> bool) -> bool {
        let has_any = |loan: &Loan| loan.lingering.iter().any(|handle| is_wanted(FileHandle(*handle)));
        let lingers = || self.table.lock().loans.get(&ino).is_some_and(has_any);
        if !lingers() {
            return false;
        }
        self.catch_up(env).await;
        lingers()
    }

    /// Returns once the releases and write-backs that the kernel has sent have been read.
    pub async fn catch_up(&self, env: &Env) {
        let Some(hidden) = self.hidden() else { return };
        let probe = || {
            let hidden = hidden.clone();
            env.blocking(move || hidden.catch_up())
        };
        hidden.background.catch_up(probe).await;
    }

    /// Takes a twin back if it is still unused, and `is_empty`. False if only that was lacking.
    pub fn take_back(&self, lent: &Arc<Lent>, is_empty: impl FnOnce() -> bool) -> bool {
        let table = &mut *self.table.lock();
        if !lent.is_unused() || !table.loans.get(&lent.ino).is_some_and(|loan| Arc::ptr_eq(&loan.lent, lent))
        {
            return true;
        } else if !is_empty() {
            return false;
        }
        table.loans.remove(&lent.ino);
        table.by_number.remove(&lent.number());
        table.idle.extend(lent.retirement.get().is_none().then_some(lent.twin));
        true
    }

    /// Comes before each fault is answered.
    pub async fn open_own(&self, env: &Env, lent: &Lent) -> Result<()> {
        let _alone = lent.opening.lock().await;
        if let (None, Some(hidden)) = (lent.file.get(), self.hidden().cloned()) {
            let number = lent.number();
            let file = env.blocking(move || hidden.open_own(number)).await.map_err(failure)?;
            lent.file.get_or_init(|| Stowed::new(file).into());
        }
        Ok(())
    }
}
