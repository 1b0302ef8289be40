//! The directory that is backed up, and this backup's snapshots of it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shoal_format::Ino;
use shoal_format::snapshot::DIRECTORY;
use shoal_node::{ChangeQuery, Changed, LOST_AND_FOUND, RepairNote, Until};

use crate::Progress;
use crate::history::History;
use crate::marker::Marker;
use crate::tree::{Entry, Tree};

/// The paths of a list of changes may take this much, and [`PATH_BYTES`] for each. Those of a deep tree grow as its depth squared.
const LIST_BYTES: usize = 32 << 20;
const PATH_BYTES: usize = 1024;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    volume: String,
    /// A claimed copy is another volume.
    copy: Option<u64>,
    directory: Ino,
}

pub struct Source {
    top: Entry,
    /// The volume's root.
    root: PathBuf,
    /// The directories above ours, up to that root, that keep some user out.
    pub barriers: Vec<Entry>,
    pub identity: Identity,
    /// The directory of `shoal up` that has this mount, and its configuration.
    pub home: Option<String>,
}

/// The paths beneath `dir` of each of these files.
pub fn paths_of(dir: &Entry, inos: impl IntoIterator<Item = Ino>) -> io::Result<BTreeMap<Ino, Vec<Vec<u8>>>> {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for hits in shoal_fuse::paths_of(&dir.path(), inos)? {
        hits?.into_iter().for_each(|hit| paths.entry(hit.ino).or_default().push(hit.path));
    }
    Ok(paths)
}

/// A snapshot adds the same to all its files' numbers. `root` is the volume's root in it.
pub fn number_in(root: &Entry, live: Ino) -> Ino {
    Ino(root.status.ino() - Ino::ROOT.0 + live.0)
}

pub fn live_number(root: &Entry, in_snapshot: Ino) -> Ino {
    Ino(in_snapshot.0 - root.status.ino() + Ino::ROOT.0)
}

/// Whether it is a directory of `shoal up`.
pub fn is_home(dir: &Path) -> bool {
    dir.join(shoal_cluster::MANIFEST).is_file()
}

fn prefix(marker: &Marker) -> String {
    format!("backup-{:08x}-", marker.id)
}

impl Source {
    pub fn open(mount: &Path) -> io::Result<Self> {
        shoal_fuse::as_chore(mount, || Self::try_to_open(mount))
    }

    fn try_to_open(mount: &Path) -> io::Result<Self> {
        let (top, absolute) = (Tree::open(mount)?.top()?, mount.canonicalize()?);
        let status = shoal_fuse::status(&top.path())?;
        let copy = match status.lineage.0 {
            lineage if lineage.is_known() => lineage.copy,
            _ => shoal_cluster::copy_of(&top.path()).map_err(io::Error::other)?,
        };
        let identity = Identity { volume: status.volume, copy, directory: Ino(top.status.ino()) };
        if shoal_fuse::is_in_snapshots(identity.directory) {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                "a backup is made of a live directory, not of one in a snapshot",
            ));
        }
        let device = top.status.dev();
        let mut roots = absolute.ancestors().filter_map(|path| {
            path.metadata()
                .map(|it| ((it.dev(), Ino(it.ino())) == (device, Ino::ROOT)).then_some(path))
                .transpose()
        });
        let no_root = "the volume's root, which has `.snapshots`, isn't mounted above this directory";
        let root = roots.next().ok_or(io::Error::new(ErrorKind::NotFound, no_root))??;
        if shoal_fuse::is_for_nfs(root) {
            let why = "a mount for NFS doesn't show files' true modes; back up through another";
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        let mut barriers = Vec::new();
        for above in absolute.ancestors().skip(1).take_while(|above| above.starts_with(root)) {
            let dir = Tree::open(above)?.top()?;
            barriers.extend(dir.bars_anyone()?.then_some(dir));
        }
        let home = shoal_fuse::s3_of(root).and_then(|file| file.parent()?.canonicalize().ok());
        let home = home.filter(|home| is_home(home)).map(|home| home.to_string_lossy().into());
        Ok(Self { top, root: root.into(), barriers, identity, home })
    }

    pub fn shares_volume_with(&self, dir: &Path) -> bool {
        shoal_fuse::status(dir).is_ok_and(|status| status.volume == self.identity.volume)
    }

    pub fn history(&self) -> io::Result<History> {
        Ok(History::now(&shoal_fuse::status(&self.top.path())?))
    }

    pub fn snapshots(&self) -> io::Result<Vec<String>> {
        Ok(shoal_fuse::snapshots(&self.top.path())?.into_iter().map(|it| it.name).collect())
    }

    /// Whether `earlier` is our identity as release 0.2.0 wrote it, with no word of a copy, after making this snapshot.
    pub fn was_known_as(&self, earlier: &Identity, snapshot: &str) -> io::Result<bool> {
        if self.identity.copy.is_none() || *earlier != (Identity { copy: None, ..self.identity.clone() }) {
            Ok(false)
        } else if shoal_fuse::status(&self.top.path())?.lineage.0.is_known() {
            shoal_fuse::is_snapshot_of_copy(&self.top.path(), snapshot)
        } else {
            shoal_cluster::is_snapshot_of_copy(&self.top.path(), snapshot).map_err(io::Error::other)
        }
    }

    pub fn create_snapshot(&self, marker: &Marker) -> io::Result<String> {
        let name = format!("{}{}", prefix(marker), humantime::format_rfc3339_millis(SystemTime::now()))
            .replace(':', "");
        shoal_fuse::create_snapshot(&self.top.path(), &name).map(|()| name)
    }

    pub fn snapshots_of(&self, marker: &Marker) -> io::Result<Vec<String>> {
        Ok(self.snapshots()?.into_iter().filter(|name| name.starts_with(&prefix(marker))).collect())
    }

    /// All of this backup's, but for the one that it is equal to.
    pub fn delete_snapshots(&self, marker: &Marker) -> io::Result<()> {
        self.snapshots_of(marker)?
            .iter()
            .filter(|name| marker.equals.as_ref() != Some(name))
            .try_for_each(|name| shoal_fuse::delete_snapshot(&self.top.path(), name))
    }

    /// Those whose reports are still where the repairs left them.
    pub fn repair_notes(&self) -> io::Result<Vec<RepairNote>> {
        let (root, mut notes) = (Tree::open(&self.root)?.top()?, Vec::new());
        for name in root.names()?.iter().filter(|name| name.starts_with(LOST_AND_FOUND.as_bytes())) {
            let dir = Some(root.child(name)?).filter(|dir| dir.status.is_dir() && dir.admits_only_root());
            let Some(dir) = dir else { continue };
            for report in dir.names()?.iter().filter(|name| name.starts_with(b"repair-")) {
                let note = dir.child(report)?.xattr(RepairNote::XATTR);
                notes.extend(note.ok().and_then(|bytes| RepairNote::decode(&bytes)));
            }
        }
        Ok(notes)
    }

    /// The volume in a snapshot.
    pub fn whole(&self, snapshot: &str) -> io::Result<Tree> {
        shoal_fuse::as_chore(&self.root, || Tree::open(&self.root.join(DIRECTORY).join(snapshot)))
    }

    /// The directory in a snapshot, wherever it was then.
    pub fn tree(&self, snapshot: &str) -> io::Result<Tree> {
        let whole = self.whole(snapshot)?;
        let root = whole.top()?;
        let ino = number_in(&root, self.identity.directory);
        let path = paths_of(&root, [ino])?.into_values().flatten().next();
        let path =
            path.ok_or(io::Error::new(ErrorKind::NotFound, "the directory to back up has been deleted"))?;
        Tree::open(&whole.at(&path)?.path())
    }

    /// `None` if they would take too much memory.
    pub fn changes(&self, since: &str, until: &str, progress: &Progress) -> io::Result<Option<Vec<Changed>>> {
        let query = ChangeQuery {
            since: since.into(),
            until: Until::Snapshot(until.into()),
            filter: None,
            directory_times: true,
        };
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for batch in shoal_fuse::changes(&self.top.path(), query)? {
            progress.check_cancelled()?;
            for change in batch? {
                bytes += change.path.len() + change.old_path.as_ref().map_or(0, Vec::len);
                changes.push(change);
            }
            if bytes > LIST_BYTES + PATH_BYTES * changes.len() {
                return Ok(None);
            }
        }
        Ok(Some(changes))
    }
}
