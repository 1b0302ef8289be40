//! What servers remember of a first disk that is an image in Ceph.
//!
//! An image's record gives its rollbacks away. But a backup may be restored as a new image, and the one whose name it took
//! keeps its record. So `image-VOLUME-NAME-HISTORY` says that a server has met this [history](shoal_disk::Disk::history) under that name, and
//! `image-HISTORY-replaced` that it has since met another there. Accepting a rollback begins a new history.
//!
//! An image that was last met under another name, which `image-HISTORY-name` holds, has gone its own way. It is refused only
//! under the name that it left: `image-VOLUME-NAME-HISTORY-replaced`.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use shoal_disk::Volume;

use super::touch;

fn prefix(volume: &Volume) -> String {
    format!("image-{:016x}-{}-", volume.id().0, volume.arbiter().name().replace('/', "_"))
}

pub fn refuse_replaced(dir: &Path, volume: &Volume) -> Result<()> {
    let first = volume.arbiter();
    let is_marked = |prefix: &str| dir.join(format!("{prefix}{:016x}-replaced", first.history())).exists();
    ensure!(!is_marked("image-") && !is_marked(&prefix(volume)), super::replaced(&**first));
    Ok(())
}

pub fn enter(dir: &Path, volume: &Volume) -> io::Result<()> {
    let (first, prefix) = (volume.arbiter(), prefix(volume));
    let (ours, name) = (format!("{:016x}", first.history()), first.name());
    touch(dir, &format!("{prefix}{ours}"))?;
    let last_name = touch(dir, &format!("image-{ours}-name"))?;
    last_name.write_all_at(name.as_bytes(), 0)?;
    last_name.set_len(name.len() as u64)?;
    for entry in std::fs::read_dir(dir)? {
        if let Some(other) = entry?.file_name().to_str().and_then(|name| name.strip_prefix(&prefix))
            && other.len() == ours.len()
            && other != ours
        {
            let theirs = std::fs::read_to_string(dir.join(format!("image-{other}-name"))).unwrap_or_default();
            let scope = if theirs.is_empty() || theirs == name { "image-" } else { &prefix };
            touch(dir, &format!("{scope}{other}-replaced"))?;
        }
    }
    last_name.sync_data()?;
    std::fs::File::open(dir)?.sync_all()
}
