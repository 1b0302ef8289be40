//! An answer with a new mode is sent only once the kernel is seen to have that mode (`coherence/attrs/mode_history`). Otherwise it fails.

use std::os::fd::OwnedFd;
use std::time::Duration;

use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Result};

use super::mode_history::Doubt;
use crate::caller::identity::Asker;
use crate::ops::Mounted;
use crate::reentry;
use crate::reentry::open_inode::{Target, Trail};

/// The kernel disregards every look during a truncation, which may be waiting for other nodes.
const NAP: Duration = Duration::from_millis(10);
const NAPS: u32 = 3000;
/// A directory can be moved while we follow its path, and one above it can refuse us by a former mode of its own.
const WALKS: u32 = 8;
/// A mode that keeps changing mustn't hold a call up for ever.
const READINGS: u32 = 8;
/// For a look by a path, while the caller has the file's lock.
const UNDER_LOCK: Duration = Duration::from_secs(1);

impl Mounted {
    /// The attributes for a request with no handle, after which the kernel may check a permission.
    pub async fn get_mode(&self, asker: Asker, ino: Ino) -> Result<Attr> {
        let mut readings = 0;
        let attr = loop {
            readings += 1;
            let (attr, is_latest) = self.read_mode(asker, ino, readings == READINGS).await?;
            if is_latest || readings == READINGS {
                break attr;
            }
        };
        self.spare_link_count(asker, &attr).await;
        Ok(attr)
    }

    /// Also says false if a newer mode has been sent meanwhile. The kernel goes by that, and this answer would pass for
    /// a change back, which costs a caller one of its two tries. Unless it `is_final`, it then may not have been noted.
    async fn read_mode(&self, asker: Asker, ino: Ino, is_final: bool) -> Result<(Attr, bool)> {
        let before = self.kept_modes.last(ino);
        let attr = self.get_attr(asker, ino).await?;
        let is_latest = || self.kept_modes.last(ino) == Some((attr.mode, attr.uid, attr.gid));
        if !is_final && self.kept_modes.last(ino) != before && !is_latest() {
            return Ok((attr, false));
        }
        let doubt = self.kept_modes.doubt(&attr);
        if asker.uid != 0 || asker.thread == 0 && attr.uid != 0 {
            self.kept_modes.note_check(ino);
        }
        if let Some(doubt) = doubt.filter(|_| !reentry::is_calling(asker.thread)) {
            Box::pin(self.end_doubt(asker.thread, &attr, &doubt)).await?;
            if !self.kept_modes.settle(doubt) && !is_final {
                return Ok((attr, false));
            }
        }
        if asker.thread != 0 {
            return Ok((attr, true));
        }
        Box::pin(self.clear_doubt_of_unseen(asker, ino)).await;
        Box::pin(self.watch_for_narrowing(ino)).await;
        let is_latest = is_latest();
        Ok((attr, is_latest))
    }

    /// Has the kernel take in a file's present mode and owner, if it can be made to.
    pub(crate) async fn show_mode(&self, ino: Ino) {
        if let Ok(attr) = self.node.glance(ino).await
            && let Some(doubt) = self.kept_modes.doubt(&attr)
            && self.end_doubt(0, &attr, &doubt).await.is_ok()
        {
            self.kept_modes.settle(doubt);
        }
    }

    /// The same, for a request whose caller has the file's lock.
    pub(crate) async fn show_mode_under_lock(&self, ino: Ino) {
        if reentry::can_look() {
            return self.show_mode(ino).await;
        }
        // Our way may lead through a directory whose lock is held by a call that waits for this one.
        let _ = self.node.env().timeout(UNDER_LOCK, self.show_mode(ino)).await;
    }

    async fn end_doubt(&self, thread: u32, attr: &Attr, doubt: &Doubt) -> Result<()> {
        let (env, ino, setters) = (self.node.env(), attr.ino, self.revoker.setters.clone());
        if setters.has(ino) {
            env.blocking(move || setters.wait_for(ino)).await;
        }
        // Root can afford to check even this.
        if doubt.was_set && !reentry::can_look() {
            return Ok(());
        }
        let target = Target { ino, entrance: self.revoker.entrance.clone(), thread };
        let (mut naps, mut walks) = (0, 0);
        while naps < NAPS && walks < WALKS {
            match self.look_at_mode(&target, attr.file_type).await? {
                Some(true) => return Ok(()),
                Some(false) => naps += 1,
                None => walks += 1,
            }
            env.sleep(NAP).await;
        }
        Err(Error::ModeUnknown)
    }

    /// Whether the kernel has taken the present mode in. `None` if we found no way to the file.
    async fn look_at_mode(&self, target: &Target, file_type: FileType) -> Result<Option<bool>> {
        let target = target.clone();
        if reentry::can_look() {
            let target = target.clone();
            if let found @ Some(_) = self.look(move || target.by_number()).await {
                return Ok(found);
            }
        }
        let trail = if file_type == FileType::Directory { Some(self.trail(target.ino).await) } else { None };
        let looking = self.look(move || target.by_any_way(trail.as_ref()));
        // If it waits for a lock that the caller holds, the error frees that lock, and the kernel makes the call again.
        self.node.env().timeout(2 * self.node.lease().1, looking).await.map_err(|_| Error::ModeUnknown)
    }

    async fn look(&self, open: impl FnOnce() -> Option<OwnedFd> + Send + 'static) -> Option<bool> {
        self.node.env().blocking(|| reentry::call(|| reentry::look_at_mode(&open()?))?).await
    }

    /// Empty if the directory has been deleted.
    pub(crate) async fn trail(&self, dir: Ino) -> Trail {
        self.node.trail(dir).await.unwrap_or_default().into_iter().map(|dir| (dir.parent, dir.name)).collect()
    }
}
