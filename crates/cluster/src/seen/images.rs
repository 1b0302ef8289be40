//! What servers remember of a first disk that is an image in Ceph.
//!
//! An image's record gives its rollbacks away. But a backup may be restored as a new image, and the one whose name it took
//! keeps its record. So `image-VOLUME-NAME-HISTORY` says that a server has met this [`Disk::history`] under that name, and
//! `image-HISTORY-replaced` that it has since met another there. Accepting a rollback begins a new history.

use std::io;
use std::path::Path;

use anyhow::{Result, ensure};
use shoal_disk::{Disk, Volume};

use super::touch;

pub fn refuse_replaced(dir: &Path, first: &dyn Disk) -> Result<()> {
    let is_replaced = dir.join(format!("image-{:016x}-replaced", first.history())).exists();
    ensure!(!is_replaced, super::replaced(first));
    Ok(())
}

pub fn enter(dir: &Path, volume: &Volume) -> io::Result<()> {
    let first = volume.arbiter();
    let prefix = format!("image-{:016x}-{}-", volume.id().0, first.name().replace('/', "_"));
    let ours = format!("{:016x}", first.history());
    touch(dir, &format!("{prefix}{ours}"))?;
    for entry in std::fs::read_dir(dir)? {
        if let Some(other) = entry?.file_name().to_str().and_then(|name| name.strip_prefix(&prefix))
            && other.len() == ours.len()
            && other != ours
        {
            touch(dir, &format!("image-{other}-replaced"))?;
        }
    }
    std::fs::File::open(dir)?.sync_all()
}
