//! A snapshot gives nobody a right beyond reading its files.
//!
//! It shares the mount's flags, so the kernel would honour its set-ID bits, capabilities and devices, long after root has
//! removed them. They must still show, or `cp -a` couldn't restore them. And the kernel knows nothing of masks there.

use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, Hidden, Result};

use super::{Located, Snapshots};
use crate::caller::identity::Asker;
use crate::ioctl::confines;

const CAPABILITIES_XATTR: &[u8] = b"security.capability";

/// Number 0 is a whiteout.
fn is_device(file: &Attr) -> bool {
    matches!(file.file_type, FileType::CharDevice | FileType::BlockDevice) && file.rdev != 0
}

impl Snapshots {
    /// An NFS client runs programs and opens devices by their modes alone.
    pub(super) fn disarm(&self, file: Attr) -> Attr {
        let mode = match file.file_type {
            _ if !self.mounted.terms.options.nfs => file.mode,
            _ if is_device(&file) => 0,
            FileType::Regular => file.mode & !(libc::S_ISUID | libc::S_ISGID) as u16,
            _ => file.mode,
        };
        Attr { mode, ..file }
    }

    /// Every path into a snapshot comes here name by name, since the kernel keeps none of those.
    pub(super) async fn check_lookup(
        &self,
        asker: Asker,
        dir: &Located,
        name: &[u8],
        found: &Attr,
    ) -> Result<()> {
        // The kernel opens a device without asking us.
        if is_device(found) && !asker.may_make_devices() && !asker.administers() {
            return Err(Error::Denied);
        }
        let is_hidden = |hidden: &Hidden| hidden.contains(dir.ino, name, found.ino);
        let is_sure = |hidden: &Hidden| !is_hidden(hidden) || !hidden.has_guessed();
        let hidden = confines::hidden_in(&self.mounted, &dir.view, asker, is_sure).await?;
        if is_hidden(&hidden) { Err(self.mounted.denial_in_snapshot(name).await) } else { Ok(()) }
    }

    /// For the `open` of an `execve`.
    pub(super) async fn check_run(&self, ino: Ino) -> Result<()> {
        let Located { view, ino, .. } = self.locate(ino).await?;
        let mode = u32::from(view.stat(ino).await?.mode);
        if mode & libc::S_ISUID != 0 || !mode & (libc::S_ISGID | libc::S_IXGRP) == 0 {
            return Err(Error::Denied);
        }
        match view.get_xattr(ino, CAPABILITIES_XATTR).await {
            Err(Error::NoAttribute) => Ok(()),
            found => found.and(Err(Error::Denied)),
        }
    }
}
