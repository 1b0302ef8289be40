//! Follows the ways to a search's hits through its caller's own mount, to see whether they cross another.
//!
//! A step is right if it ends at the very inode that the search found under that name. So no rename can fool it.

use std::collections::HashSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use shoal_format::Ino;
use shoal_node::{Astray, Cover, Error, Found, Result, Witness};

use crate::limits::requests::Seat;
use crate::reentry;
use crate::snapshots::Prefix;

/// The most directories that are remembered to have been reached.
const MAX_REACHED: usize = 64 << 10;

pub struct CallersMount(Arc<Walker>);

struct Walker {
    /// The searched directory, as the caller has it. `None` only while it is dropped.
    dir: Option<OwnedFd>,
    top: Ino,
    /// That of its snapshot, if it is in one.
    prefix: Prefix,
    device: (u32, u32),
    /// The only names under which a file can itself be covered, if those are known. No other file is looked up.
    mount_points: Option<HashSet<Vec<u8>>>,
    reached: Mutex<HashSet<Ino>>,
    /// A thread that waits in the kernel can outlast the conversation, and a user could otherwise pile them up.
    _seat: Arc<Seat>,
}

/// It may be the last use of a mount that has been detached. Closing it then waits for the mount's own answers.
impl Drop for Walker {
    fn drop(&mut self) {
        let dir = self.dir.take();
        let _ = std::thread::Builder::new().spawn(move || drop(dir));
    }
}

impl CallersMount {
    pub fn new(
        dir: OwnedFd,
        top: Ino,
        device: (u32, u32),
        mount_points: Option<HashSet<Vec<u8>>>,
        seat: Arc<Seat>,
    ) -> Self {
        let (prefix, top) = Prefix::split(top);
        Self(Arc::new(Walker {
            dir: Some(dir),
            top,
            prefix,
            device,
            mount_points,
            reached: Mutex::default(),
            _seat: seat,
        }))
    }
}

impl Witness for CallersMount {
    fn follow(&self, hits: Found) -> BoxFuture<'static, Result<(Found, Option<Astray>)>> {
        let (walker, (tell, told)) = (self.0.clone(), oneshot::channel());
        let (awaited, given_up) = oneshot::channel();
        let _ = std::thread::Builder::new().name("covers".into()).spawn(move || {
            let walk = || walker.first_astray(&hits, || tell.is_canceled());
            if let Some(Ok(astray)) = reentry::errand(given_up.shared(), walk) {
                let _ = tell.send((hits, astray));
            }
        });
        async move {
            let _awaited = awaited;
            told.await.map_err(|_| Error::Retry)
        }
        .boxed()
    }
}

impl Walker {
    /// Only within an [`reentry::call`].
    fn first_astray(&self, hits: &Found, is_given_up: impl Fn() -> bool) -> Result<Option<Astray>, Errno> {
        let link = format!("/proc/self/fd/{}", self.dir.as_ref().ok_or(Errno::BADF)?.as_raw_fd());
        let top = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        for mut way in (0..).map_while(|hit| hits.way_to(hit)) {
            let Some((name, hit)) = way.next() else { continue };
            let dir = way.clone().next().map_or(self.top, |(_, dir)| dir);
            let may_be_covered = self.mount_points.as_ref().is_none_or(|names| names.contains(name));
            if !may_be_covered && (dir == self.top || self.reached.lock().contains(&dir)) {
                continue;
            }
            let mut steps = Vec::from_iter(may_be_covered.then_some((name, hit)).into_iter().chain(way));
            let (mut at, mut at_ino) = (None, self.top);
            while let Some((name, ino)) = steps.pop() {
                if is_given_up() {
                    return Err(Errno::CANCELED);
                }
                match self.step(at.as_ref().unwrap_or(&top), (at_ino, name, ino))? {
                    Ok(next) => (at, at_ino) = (Some(next), ino),
                    Err(cover) => return Ok(Some(Astray { hit, cover })),
                }
            }
            let mut reached = self.reached.lock();
            if reached.len() == MAX_REACHED {
                reached.clear();
            }
            reached.insert(dir);
        }
        Ok(None)
    }

    /// Where `name` leads, if that is to `ino`. It asks nothing of another file system, which may be the caller's own.
    fn step(
        &self,
        from: &OwnedFd,
        (dir, name, ino): (Ino, &[u8], Ino),
    ) -> Result<Result<OwnedFd, Option<Cover>>, Errno> {
        let status = |file: &OwnedFd| {
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            rustix::fs::statx(file, "", flags, StatxFlags::INO | StatxFlags::MNT_ID)
        };
        let next = match rustix::fs::openat(
            from,
            name,
            OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE | Errno::LOOP | Errno::ACCESS | Errno::INTR) => {
                return Ok(Err(None));
            }
            opened => opened?,
        };
        Ok(match status(&next) {
            // A directory that is bound onto itself, to make it read-only say, hides nothing.
            Ok(found)
                if Prefix::split(Ino(found.stx_ino)) == (self.prefix, ino)
                    && (found.stx_dev_major, found.stx_dev_minor) == self.device =>
            {
                Ok(next)
            }
            Ok(found) if found.stx_mnt_id == status(from)?.stx_mnt_id => Err(None),
            // Another user's FUSE mount, for one, tells us nothing.
            _ => Err(Some((dir, name.to_vec(), ino))),
        })
    }
}
