//! Keeps a way to the bell for after `umount -l`, when no process need have a directory of the mount.
//!
//! That is a copy of the mount which isn't in the tree, so `umount` never finds it busy. It does keep the file system from
//! ending. So we let go of it once the mount has left the tree, nothing is open, and no process is seen to have a way to
//! open something: a working directory, an `O_PATH` descriptor or a mount in its own namespace.
//!
//! A user who may make no copy that can be written holds the mount itself instead, while any file is open with `O_RDWR`.
//! It holds each bind mount too, since only the one that the file is on is sure to stay writable (L126).
//! We never hear which that is, and hear of the last `close` only afterwards. So a mount can be busy though unused (H123).
//!
//! Only for a mount that commits each change. On any other, `umount` saves only if it takes the last copy.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::{OpenTreeFlags, open_tree};

use crate::entrance::{Entrance, processes};
use crate::{mount_table, outside};

/// Between looks at the table of mounts, however often that changes; and at what is open.
const PAUSE: Duration = Duration::from_millis(20);
/// Between looks at a process that has a way into a detached mount, which it may keep for months.
const LONG_PAUSE: Duration = Duration::from_millis(100);
/// For the copy to be made. The path to the mount may lead through a file system that hangs.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Spare {
    copy: Arc<Mutex<Option<PathBuf>>>,
    /// Only if we could make no copy.
    hold: OnceLock<Mutex<Hold>>,
}

#[derive(Default)]
struct Hold {
    writables: usize,
    /// By the number of each mount, which no other gets while we hold it.
    roots: BTreeMap<u64, OwnedFd>,
}

impl Hold {
    fn add(&mut self, root: OwnedFd) {
        let found = statx(&root, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID);
        self.roots.entry(found.map_or(0, |it| it.stx_mnt_id)).or_insert(root);
    }
}

impl Spare {
    /// For a mount that has just been made. Returns once it has its copy, or can have none.
    pub fn keep(&self, entrance: Arc<Entrance>, has_handles: impl Fn() -> bool + Send + 'static) {
        let (way, (done, awaited)) = (self.copy.clone(), mpsc::channel::<()>());
        outside::start(move || {
            let Some((_root, path)) = copy(&entrance) else { return };
            *way.lock() = Some(path);
            drop(done);
            wait_until_detached(&entrance);
            wait_until_unused(&entrance, has_handles);
            *way.lock() = None;
        });
        let _ = awaited.recv_timeout(PATIENCE);
        // Root's may be on a block device, and whoever lets go of that last waits for our own answer.
        if self.ways().is_empty() && !crate::is_root() {
            self.hold.get_or_init(Mutex::default);
        }
    }

    /// Comes before the answer to an `open` with `O_RDWR`.
    pub fn add_writable(&self, entrance: &Entrance) {
        if let Some(mut hold) = self.hold.get().map(Mutex::lock) {
            hold.writables += 1;
            entrance.open_in_tree().for_each(|root| hold.add(root));
            if hold.roots.is_empty()
                && let Some(root) = entrance.open_dir(&entrance.at)
            {
                hold.add(root);
            }
        }
    }

    pub fn remove_writable(&self) {
        if let Some(mut hold) = self.hold.get().map(Mutex::lock) {
            hold.writables -= 1;
            if hold.writables == 0 {
                hold.roots.clear();
            }
        }
    }

    /// Each leads to the top of a mount, unless that has just been let go.
    pub fn ways(&self) -> Vec<PathBuf> {
        let mut ways = Vec::from_iter(self.copy.lock().clone());
        if let Some(hold) = self.hold.get().map(Mutex::lock) {
            ways.extend(hold.roots.values().map(|root| format!("/proc/self/fd/{}", root.as_raw_fd()).into()));
        }
        ways
    }
}

/// Its top, and the path by which our other threads get there.
fn copy(entrance: &Entrance) -> Option<(OwnedFd, PathBuf)> {
    let at = std::ffi::CString::new(entrance.at.as_os_str().as_bytes()).ok()?;
    let how = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let is_read_only = entrance.mounts_of("self").any(|(_, is_read_only)| is_read_only);
    let clone = || open_tree(CWD, &*at, how).ok().filter(|tree| !is_read_only || make_writable(tree));
    let tree = clone().or_else(|| in_own_namespace(clone))?;
    let own = Path::new("/proc").join(std::fs::read_link("/proc/thread-self").ok()?).join("fd");
    // Once `tree` is closed the copy belongs to no namespace, and no other mount can land on it.
    let (root, ..) = entrance.open_if_ours(&own.join(tree.as_raw_fd().to_string()))?;
    let path = own.join(root.as_raw_fd().to_string());
    Some((root, path))
}

/// No later remount reaches a copy. False if it is read-only for good, as a user's copy of such a mount is.
fn make_writable(tree: &OwnedFd) -> bool {
    let change =
        libc::mount_attr { attr_set: 0, attr_clr: libc::MOUNT_ATTR_RDONLY, propagation: 0, userns_fd: 0 };
    let (tree, size) = (tree.as_raw_fd(), size_of_val(&change));
    // SAFETY: it only reads the path and `change`, which is as long as we say.
    let outcome = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            tree,
            c"".as_ptr(),
            libc::AT_EMPTY_PATH,
            &raw const change,
            size,
        )
    };
    outcome == 0
}

/// There an ordinary user may copy a mount, unless the machine forbids such namespaces. `open` may make only system calls.
fn in_own_namespace(open: impl FnOnce() -> Option<OwnedFd>) -> Option<OwnedFd> {
    const FAILED: i32 = 255;
    // With no signal for its end, it can be waited for even where `SIGCHLD` is ignored.
    let flags = libc::CLONE_NEWUSER | libc::CLONE_NEWNS | libc::CLONE_FILES;
    // SAFETY: this is a `fork` whose child shares this thread's table of descriptors, which has only a few.
    // The child exits with the number of the one that it has opened, and nothing else knows of that.
    unsafe {
        match libc::syscall(libc::SYS_clone, flags, 0, 0, 0, 0) {
            0 => libc::_exit(open().map_or(FAILED, std::os::fd::IntoRawFd::into_raw_fd)),
            ..0 => None,
            child => match waitpid(Pid::from_raw(child as i32), Some(WaitPidFlag::__WALL)) {
                Ok(WaitStatus::Exited(_, number @ ..FAILED)) => Some(OwnedFd::from_raw_fd(number)),
                _ => None,
            },
        }
    }
}

/// Returns once our namespace no longer has the mount, or we can't tell.
fn wait_until_detached(entrance: &Entrance) {
    let (Ok(table), Some((major, minor))) = (File::open("/proc/self/mountinfo"), entrance.device.get())
    else {
        return;
    };
    let device = format!("{major}:{minor}");
    while mount_table::read("self").is_ok_and(|all| all.iter().any(|it| it.device == device.as_bytes())) {
        std::thread::sleep(PAUSE);
        let _ = poll(&mut [PollFd::new(&table, PollFlags::PRI)], None);
    }
}

/// Returns once nothing is open, and no process is seen to have a way to open something.
fn wait_until_unused(entrance: &Entrance, has_handles: impl Fn() -> bool) {
    loop {
        while has_handles() {
            std::thread::sleep(PAUSE);
        }
        match processes().find(|process| entrance.is_held_by(*process)) {
            Some(holder) => {
                while entrance.is_held_by(holder) {
                    std::thread::sleep(LONG_PAUSE);
                }
            }
            // A process can open a file, and give up its way, before the search comes to it.
            None if has_handles() => {}
            None => return,
        }
    }
}
