//! Lets a command such as `shoal backup` reach its directory without taking a lock from a silent node. Both ends are here.
//!
//! The kernel looks up each name on the way and asks for its attributes, and the node takes those for a program's needs. So the
//! command first *declares* its thread a chore, by reading an attribute that takes no permission and no lock. Until it ends that,
//! any of its requests that a silent node is in the way of fails, and the command tries again. If the request waited instead,
//! the kernel would keep programs out of that directory meanwhile.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::RwLock;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use shoal_env::{Env, Instant};
use shoal_node::{Error, Node, Result};

use crate::ioctl::Delay;

const BEGIN: &[u8] = b"system.shoal.chore.begin";
/// The same, at a directory that the path leads through.
const PASS: &[u8] = b"system.shoal.chore.pass";
const END: &[u8] = b"system.shoal.chore.end";
/// Its value says whom a chore waits for.
const WHY: &[u8] = b"system.shoal.chore.why";
const BETWEEN_TRIES: Duration = Duration::from_millis(500);
/// As in the kernel.
const MOST_SYMLINKS: u32 = 40;

/// The declared threads, and until when. A command that is killed ends nothing, and its number is used again.
static DECLARED: RwLock<BTreeMap<u32, Instant>> = RwLock::new(BTreeMap::new());

/// For a request that changes nothing.
pub async fn sparing<T>(env: &Env, thread: u32, request: impl Future<Output = Result<T>>) -> Result<T> {
    if DECLARED.read().get(&thread).is_none_or(|until| *until < env.now()) {
        return request.await;
    }
    guess(request).await
}

async fn guess<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    // After any other error from a lookup, the kernel drops the name and the mounts beneath it.
    shoal_node::as_guess(request)
        .await
        .map_err(|error| if error == Error::Retry { Error::Interrupted } else { error })
}

pub fn is_attribute(name: &[u8]) -> bool {
    [BEGIN, PASS, END, WHY].contains(&name)
}

pub async fn answer(node: &Node, thread: u32, dir: shoal_format::Ino, attribute: &[u8]) -> Result<Vec<u8>> {
    match attribute {
        // Its requests can't be told from those of programs. So we get the lock for it, or if it will follow another name,
        // let it go on only while no node is silent. One that is merely slow to commit loses nothing by it.
        BEGIN if thread == 0 => _ = guess(node.stat(dir)).await?,
        PASS if thread == 0 => {
            let asking = node.env().timeout(2 * node.settings().longest_silence(), node.have_all_answered());
            if !matches!(asking.await, Ok(Ok(true))) && !node.whom_chores_await().await?.is_empty() {
                return Err(Error::Interrupted);
            }
        }
        BEGIN | PASS => {
            let (declared, now) = (&mut *DECLARED.write(), node.env().now());
            declared.retain(|_, until| now <= *until);
            declared.insert(thread, now + node.settings().absence_timeout);
        }
        END => _ = DECLARED.write().remove(&thread),
        _ => return Ok(node.whom_chores_await().await?.into()),
    }
    Ok(Vec::new())
}

/// The mounts at which this thread is declared, until this is dropped.
#[derive(Default)]
struct Declaration(Vec<OwnedFd>);

fn read(at: &OwnedFd, attribute: &[u8]) -> rustix::io::Result<String> {
    let mut value = [0; 1024];
    let len = rustix::fs::getxattr(format!("/proc/self/fd/{}", at.as_raw_fd()), attribute, &mut value)?;
    Ok(String::from_utf8_lossy(&value[..len]).into())
}

impl Declaration {
    /// Follows `path` a name at a time, so as to tell each mount before it is asked for anything.
    fn follow(&mut self, path: &Path, symlinks: &mut u32) -> rustix::io::Result<()> {
        // Unlike `.`, this takes no permission.
        let (whole, mut at) = (Path::new("/proc/self/cwd").join(path), PathBuf::new());
        let mut is_inside = false;
        for name in &whole {
            at.push(name);
            if !matches!(at.parent().and_then(Path::to_str), Some("/proc" | "/proc/self" | "/proc/self/fd"))
                && let Ok(target) = at.read_link()
            {
                *symlinks = symlinks.checked_sub(1).ok_or(Errno::LOOP)?;
                self.follow(&at.with_file_name(target), symlinks)?;
            }
            let dir = rustix::fs::open(&at, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let was_inside = is_inside;
            is_inside = match read(&dir, if at == whole { BEGIN } else { PASS }) {
                Err(Errno::INTR) => {
                    self.0.push(dir);
                    return Err(Errno::INTR);
                }
                begun => begun.is_ok(),
            };
            self.0.extend((is_inside && !was_inside).then_some(dir));
        }
        Ok(())
    }
}

impl Drop for Declaration {
    fn drop(&mut self) {
        self.0.iter().for_each(|mount| _ = read(mount, END));
    }
}

/// Runs `look`, which uses `path` on this thread, again and again while a silent node is in its way. It says whom it waits for.
/// Within another such call it is part of that, and must keep to the same mount.
pub fn as_chore<T>(path: &Path, look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    thread_local!(static IS_WITHIN: Cell<bool> = const { Cell::new(false) });
    if IS_WITHIN.replace(true) {
        return look();
    }
    let outcome = try_until_unhindered(path, look);
    IS_WITHIN.set(false);
    outcome
}

fn try_until_unhindered<T>(path: &Path, look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut delay = Delay::default();
    loop {
        let mut declaration = Declaration::default();
        // `look` will meet any other error itself.
        if declaration.follow(path, &mut { MOST_SYMLINKS }) != Err(Errno::INTR) {
            match look() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => return outcome,
            }
        }
        let why = declaration.0.last().and_then(|mount| read(mount, WHY).ok());
        why.into_iter().filter(|why| !why.is_empty()).for_each(|why| delay.report(why));
        drop(declaration);
        std::thread::sleep(BETWEEN_TRIES);
    }
}

pub fn open_for_chore(dir: &Path) -> io::Result<std::fs::File> {
    as_chore(dir, || crate::ioctl::open_directory(dir))
}
