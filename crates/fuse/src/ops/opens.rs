//! Handles, and an `open` that creates. Only a directory's handle has any state of its own.

use std::sync::Arc;

use fuser::FileHandle;
use shoal_format::Ino;
use shoal_node::{Attr, Error, Keeps, New, Node, Result, SetAttr, Side, Use, Using};

use super::Mounted;
use super::readdir::Listing;
use crate::bypass::is_ticket;
use crate::caller::identity::Asker;
use crate::coherence::size::former_ends;
use crate::dispatch::fatal_signals::{outliving, unless_dead};
use crate::ioctl::Conversation;
use crate::pages::Creator;
use crate::{caller, reentry};

/// In a handle: the file was opened with `O_SYNC` or `O_DSYNC`, which no `fcntl` can change.
const SYNCS: u64 = 1 << 63;
/// In a handle: how else the file was opened.
const APPENDS: u64 = 1 << 62;
const READS: u64 = 1 << 61;
const WRITES: u64 = 1 << 60;
const RUNS: u64 = 1 << 59;
/// In a handle: it writes, and we may not see its calls (`coherence/size/former_ends`).
const MAY_HIDE: u64 = 1 << 58;
/// In a handle: it writes, and its opener has a limit on file sizes. The kernel enforces that by the size that it has.
const LIMITED: u64 = 1 << 57;
/// Among the flags of an `open` that the kernel makes in order to run a program.
pub const FOR_RUNNING: i32 = 0x20;

fn has(handle: FileHandle, bit: u64) -> bool {
    handle.0 & bit != 0
}

pub fn writes(handle: FileHandle) -> bool {
    has(handle, WRITES)
}

/// Whether the kernel needn't be told of the file's size for this handle's sake.
pub(crate) fn needs_no_size(handle: FileHandle) -> bool {
    has(handle, APPENDS) && !has(handle, READS | MAY_HIDE | LIMITED)
}

/// Whether its writes must wait while the file is endless (`warden/hold_appends`). Any handle can append, by `RWF_APPEND` or after `fcntl`.
/// Such a write is refused harmlessly, but not under a limit, where the kernel sends `SIGXFSZ` without asking us.
fn is_held_back(handle: FileHandle) -> bool {
    has(handle, APPENDS | LIMITED)
}

fn serial_of(handle: FileHandle) -> u64 {
    handle.0 % (1 << 48)
}

fn use_of(handle: FileHandle) -> Option<Use> {
    [(RUNS, Use::Running), (READS | WRITES, Use::Mapping), (WRITES, Use::Writing)]
        .into_iter()
        .find(|(bits, _)| handle.0 & bits == *bits)
        .map(|it| it.1)
}

pub struct OpenDir {
    pub listing: Listing,
    pub conversation: Conversation,
}

impl Mounted {
    pub(crate) fn next_handle(&self) -> u64 {
        self.held.losses.next_serial()
    }

    /// Also says whether this is the moment to find out what size the kernel has.
    pub(crate) fn new_handle(&self, uid: u32, thread: u32, ino: Ino, flags: i32) -> (FileHandle, bool) {
        let mode = flags & libc::O_ACCMODE;
        let bits = [
            // `O_SYNC` includes this bit.
            (SYNCS, flags & libc::O_DSYNC != 0),
            (APPENDS, flags & libc::O_APPEND != 0),
            (MAY_HIDE, former_ends::is_needed(thread, flags)),
            (LIMITED, mode != libc::O_RDONLY && caller::size_limit(thread).is_some()),
            (READS, mode != libc::O_WRONLY),
            (WRITES, mode != libc::O_RDONLY),
            (RUNS, flags & FOR_RUNNING != 0),
        ];
        let bits: u64 = bits.into_iter().filter_map(|(bit, is_set)| is_set.then_some(bit)).sum();
        let handle = FileHandle(self.next_handle() | bits);
        let [reads, writes] = [READS, WRITES].map(|bit| has(handle, bit));
        if is_held_back(handle) {
            self.revoker.open_files.add_appender(ino);
        }
        use_of(handle).inspect(|how| self.node.add_use(ino, *how));
        if has(handle, MAY_HIDE) {
            self.revoker.former_ends.add_handle(ino, handle);
        } else if needs_no_size(handle) {
            self.node.add_appender(ino);
        }
        if reads {
            self.kept_sizes.note_reader(ino, self.warden.lapses());
            self.revoker.setters.add_reader(ino);
            self.node.end_loan(ino);
        }
        if has(handle, RUNS) {
            self.revoker.open_files.add_runners(ino, 1);
        }
        self.shares.add(uid, reads.then_some(ino), handle.0);
        (
            handle,
            writes && self.kept_sizes.add_writer(ino) && (!has(handle, APPENDS) || has(handle, MAY_HIDE)),
        )
    }

    /// For a read or a write. An opener that we could see may have handed its file to a thread that we can't, as to a loop device's.
    pub fn note_user(&self, ino: Ino, handle: FileHandle, thread: u32) {
        if thread == 0 && writes(handle) && !has(handle, APPENDS) {
            self.revoker.former_ends.add_handle(ino, handle);
        }
    }

    /// Comes before an `open` has done anything. A file that it will make has no number yet.
    fn check_room(&self, uid: u32, ino: Option<Ino>, flags: i32) -> Result<()> {
        let may_use_reserve = |listed, bound| self.shares.may_use_reserve(uid, listed, bound);
        let has_room = flags & libc::O_ACCMODE == libc::O_WRONLY
            || self.revoker.open_files.has_room(ino, || self.node.lease().1, may_use_reserve);
        if has_room && self.shares.may_open(uid) { Ok(()) } else { Err(Error::TooManyOpen) }
    }

    pub async fn create_unnamed(&self, asker: Asker, dir: Ino, new: New<'_>, flags: i32) -> Result<Attr> {
        self.check_room(asker.account(), None, flags)?;
        let mut maker = self.maker(asker, dir, &new).await;
        // This call takes no lock, so on any file system a change can come between the clearing of that bit and the making.
        maker.asks_for_set_gid.get_or_insert(false);
        self.node.create_unnamed_as(&maker, dir, new).await
    }

    /// Also gives the backing id of the file's twin.
    pub async fn open(
        self: &Arc<Self>,
        asker: Asker,
        ino: Ino,
        flags: i32,
    ) -> Result<(FileHandle, Option<u32>)> {
        let account = asker.account();
        self.check_room(account, Some(ino), flags)?;
        let _using = self.begin_use(asker, ino, flags).await?;
        let is_offline = self.node.open_unstaged(ino).await?;
        self.before_opening(ino, flags).await;
        let is_ours = flags & libc::O_ACCMODE == libc::O_RDONLY && reentry::is_calling(asker.thread);
        let (handle, needs_recount) = self.new_handle(account, asker.thread, ino, flags);
        if has(handle, READS) && !is_ours {
            self.outwait_unguarded(ino).await;
        }
        self.node.follow(ino).await;
        if is_held_back(handle) {
            self.revoker.open_files.note_appender(ino, asker.thread);
            self.outlast_lapse(asker, ino, Some(0)).await;
        }
        if needs_recount && let Ok(attr) = self.node.glance(ino).await {
            Box::pin(self.recount(ino, attr.size, None)).await;
        }
        if is_offline {
            self.note_offline(asker.thread, handle, flags);
        }
        Ok((handle, self.lend_twin(ino, handle, asker.thread, None).await?))
    }

    /// If this fails, the handle is closed.
    pub(crate) async fn lend_twin(
        self: &Arc<Self>,
        ino: Ino,
        handle: FileHandle,
        thread: u32,
        locked: Option<Ino>,
    ) -> Result<Option<u32>> {
        let ways: &[_] = match use_of(handle) {
            Some(Use::Writing) => &[],
            Some(Use::Running) => &[Keeps::Contents, Keeps::Program],
            Some(_) => &[Keeps::Contents, Keeps::Stores],
            None => &[Keeps::Contents],
        };
        let listing = unless_dead(self.node.env(), thread, self.node.list_for_kernel(ino, ways));
        Box::pin(listing).await.inspect_err(|_| self.abandon(ino, handle))?;
        loop {
            let lent = self.twins.lend(self.node.env(), ino, handle, thread).await;
            match lent.inspect_err(|_| self.abandon(ino, handle))? {
                Ok(backing) => return Ok(backing),
                Err(creator) => Box::pin(self.outwait_creator(ino, creator, thread, locked)).await,
            }
        }
    }

    /// The same for a `CREATE`, which may need none.
    pub(crate) async fn lend_twin_to(self: &Arc<Self>, ino: Ino, creator: Creator) -> Result<Option<u32>> {
        let Creator { handle, setter } = creator;
        let needs_none = !has(handle, READS) && !is_ticket(setter.locked) && reentry::can_look();
        if needs_none && self.twins.open_plainly(ino, creator) {
            return Ok(None);
        }
        Box::pin(self.lend_twin(ino, handle, setter.thread, Some(setter.locked))).await
    }

    /// For a handle that the kernel won't get.
    pub(crate) fn abandon(self: &Arc<Self>, ino: Ino, handle: FileHandle) {
        self.close(ino, handle);
        self.end_description(ino, handle);
    }

    /// For an `open` of the twin that could be mapped for writing.
    pub async fn open_for_stores(&self, ino: Ino) -> Result<()> {
        self.hook_umount(|| true).await;
        self.node.add_writable(ino);
        if !self.node.has_twin_pages(ino) {
            return Ok(());
        }
        Box::pin(self.node.drop_clean_twin(ino)).await.inspect_err(|_| self.node.remove_writable(ino))
    }

    /// The result must be kept until the handle has been made.
    async fn begin_use(&self, asker: Asker, ino: Ino, flags: i32) -> Result<Option<Using>> {
        let wanted = match flags & libc::O_ACCMODE {
            _ if flags & FOR_RUNNING != 0 => Use::Running,
            libc::O_RDONLY => return Ok(None),
            libc::O_WRONLY => Use::Writing,
            _ => Use::Mapping,
        };
        // The kernel stops counting a writer as it is closed, though it may be mapped.
        if wanted == Use::Running && Box::pin(self.twins.lingers(self.node.env(), ino, writes)).await {
            return Err(Error::TextBusy);
        }
        let node = self.node.clone();
        let asking = async move { node.begin_use(ino, wanted).await };
        Box::pin(outliving(self.node.env(), asker.thread, asking)).await.map(Some)
    }

    /// For a description's last `close`. True if it may still be mapped. Otherwise it is to be ended.
    pub fn close(&self, ino: Ino, handle: FileHandle) -> bool {
        let [reads, writes] = [READS, WRITES].map(|bit| has(handle, bit));
        if is_held_back(handle) {
            self.revoker.open_files.remove_appender(ino);
        }
        if needs_no_size(handle) {
            self.node.remove_appender(ino);
        }
        if writes || has(handle, MAY_HIDE) {
            self.revoker.former_ends.remove_handle(ino, handle);
        }
        if writes {
            self.kept_sizes.remove_writer(ino);
        }
        self.use_handle(ino, handle);
        if has(handle, RUNS) {
            self.revoker.open_files.add_runners(ino, -1);
        }
        if reads {
            self.revoker.open_files.remove_reader(ino);
        }
        if !self.revoker.open_files.has_readers(ino) {
            self.revoker.page_readers.forget((ino, Side::Visible));
        }
        self.twins.note_close(ino, handle, reads)
    }

    /// Once it is neither open nor mapped.
    pub fn end_description(self: &Arc<Self>, ino: Ino, handle: FileHandle) {
        use_of(handle).inspect(|how| self.node.remove_use(ino, *how));
        self.shares.remove(handle.0);
        self.unstaged.remove(handle);
        self.let_twin_go(ino, handle);
        self.held.losses.close(serial_of(handle));
        self.node.close(ino);
    }

    /// A request has come through this handle.
    pub fn use_handle(&self, ino: Ino, handle: FileHandle) {
        self.kept_sizes.use_handle(ino, handle);
        self.twins.note_through(ino, handle);
        self.revoker.setters.use_handle(ino, handle);
    }

    /// For a change that isn't a write. The kernel neither syncs after it nor passes the file's flags.
    pub(crate) async fn sync_if_asked(&self, by: FileHandle) -> Result<()> {
        if has(by, SYNCS) { self.sync(by).await } else { Ok(()) }
    }

    pub async fn sync(&self, by: FileHandle) -> Result<()> {
        self.collect_all().await;
        self.node.sync().await?;
        self.report_losses(by)
    }

    pub(crate) fn report_losses(&self, to: FileHandle) -> Result<()> {
        self.held.losses.check(serial_of(to))
    }

    /// The kernel has just found the name missing, but another node may have made it since.
    pub async fn create(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
        new: New<'_>,
        flags: i32,
    ) -> Result<(Attr, Option<Using>)> {
        self.check_room(asker.account(), None, flags)?;
        if is_ticket(dir) {
            return Ok((Box::pin(self.rings.redeem(asker, dir)).await?, None));
        }
        let _locked = self.locked(dir);
        loop {
            match self.make_locked(asker, dir, name, new).await {
                Err(Error::Exists) if flags & libc::O_EXCL == 0 => {}
                created => return Ok((created?, None)),
            }
            match Box::pin(self.open_existing(asker, dir, name, flags)).await {
                Err(Error::NotFound) => {}
                opened => return opened,
            }
        }
    }

    /// The kernel takes this for a new file and checks no permissions, so the node does. If it can't, "stale"
    /// makes the kernel look the name up again and decide for itself. That works only once in a call.
    async fn open_existing(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
        flags: i32,
    ) -> Result<(Attr, Option<Using>)> {
        let (mode, truncates) = (flags & libc::O_ACCMODE, flags & libc::O_TRUNC != 0);
        let uses = (mode != libc::O_WRONLY, mode != libc::O_RDONLY || truncates);
        let setting = std::fs::read_to_string("/proc/sys/fs/protected_regular");
        let protection = setting.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(2);
        let found = self.node.open_instead(&self.actor(asker, []), (dir, name), uses, protection).await?;
        let drop_privileges = asker.thread == 0 || !asker.keeps_privileges();
        let set = SetAttr { size: Some(0), drop_privileges, ..SetAttr::default() };
        let finishing = async {
            let using = self.begin_use(asker, found.ino, flags).await?;
            let truncate = |node: Node| {
                let set = set.clone();
                async move { node.set_attr(found.ino, set).await }
            };
            Ok((
                if truncates { self.resize_by(found.ino, set.size, truncate).await? } else { found.clone() },
                using,
            ))
        };
        finishing.await.inspect_err(|_: &Error| {
            self.node.close(found.ino);
            self.withhold(found.ino);
        })
    }

    /// It counts against the user's share until [`Mounted::close_dir`].
    pub fn handle_for_dir(&self, uid: u32) -> Result<FileHandle> {
        let handle =
            self.shares.may_open(uid).then(|| FileHandle(self.next_handle())).ok_or(Error::TooManyOpen)?;
        self.shares.add(uid, None, handle.0);
        Ok(handle)
    }

    pub fn open_dir(&self, uid: u32, ino: Ino) -> Result<FileHandle> {
        let handle = self.handle_for_dir(uid)?;
        let (listing, conversation) =
            (Listing::new(self.listings.of(uid), self.offsets.clone()), Conversation::default());
        self.open_dirs.lock().insert((ino, handle.0));
        self.dirs.lock().insert(handle.0, Arc::new(OpenDir { listing, conversation }.into()));
        Ok(handle)
    }

    pub fn close_dir(&self, ino: Ino, handle: FileHandle) {
        self.open_dirs.lock().remove(&(ino, handle.0));
        self.dirs.lock().remove(&handle.0);
        self.listed.forget(handle);
        self.shares.remove(handle.0);
        self.held.losses.close(serial_of(handle));
    }

    pub(crate) fn is_open_dir(&self, ino: Ino) -> bool {
        self.open_dirs.lock().range((ino, 0)..=(ino, u64::MAX)).next().is_some()
    }

    pub fn dir(&self, handle: FileHandle) -> Result<Arc<futures::lock::Mutex<OpenDir>>> {
        self.dirs.lock().get(&handle.0).cloned().ok_or(Error::NotDir)
    }
}
