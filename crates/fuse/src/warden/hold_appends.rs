//! Keeps appends from beginning while their file is endless (`coherence/open_files`). This is the warden's, since the node may be paused.
//!
//! The kernel leaves a descriptor's position where it thought that the append went, and no answer can correct that. So
//! such an append has to be refused. But the kernel reads the size only once it has the inode's lock. So as a lease
//! closes we take that lock ourselves, by a look between writes, whose answer waits for the next lease and has the true size.
//!
//! That takes a sleeping thread for each file that is open both for appending and for reading.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use shoal_env::{Instant, RealHost};
use shoal_format::Ino;

use crate::coherence::open_files::OpenFiles;
use crate::reentry;
use crate::reentry::find_mount;
use crate::reentry::find_mount::Entrance;
use crate::reentry::open_inode::Target;

/// In the warden's environment: where the mount was made, and its device.
const PLACE: &str = "SHOAL_MOUNT_PLACE";
const DEVICE: &str = "SHOAL_MOUNT_DEVICE";

pub struct Appenders(pub Arc<Entrance>);

impl Appenders {
    pub const TOLD: [&str; 2] = [PLACE, DEVICE];

    /// For the node, as it starts its warden.
    pub fn tell(warden: &mut Command, at: &Path, (major, minor): (u32, u32)) {
        warden.env(PLACE, at).env(DEVICE, format!("{major}:{minor}"));
    }

    pub fn as_told() -> Option<Self> {
        let (entrance, device) =
            (Entrance::new(std::env::var_os(PLACE)?.as_ref()), std::env::var(DEVICE).ok()?);
        let (major, minor) = device.split_once(':')?;
        entrance.device.set((major.parse().ok()?, minor.parse().ok()?)).ok()?;
        Some(Self(entrance.into()))
    }

    /// Returns at once. From `until` on the files are endless. A hold that comes after that still saves later appends,
    /// but isn't worth a search of all processes.
    pub fn hold_back(&self, open_files: &OpenFiles, until: Instant) {
        let (entrance, files) = (self.0.clone(), open_files.appenders());
        if !files.is_empty() {
            reentry::start(move || hold_back(&entrance, files, until));
        }
    }
}

/// Each file comes with a thread that had it open. A paused node answers no lookup, so we borrow a program's way to it.
fn hold_back(entrance: &Arc<Entrance>, files: Vec<(Ino, u32)>, until: Instant) {
    let hold = |ino, way: Option<PathBuf>| {
        let target = Target { ino, entrance: entrance.clone(), thread: 0 };
        reentry::start(move || target.take_lock(way));
    };
    // Goes through a thread's descriptors once, for all the files that are left.
    let hold_those_of = |thread, left: &mut BTreeSet<Ino>| {
        let mut ways = entrance.ways_of(thread);
        while !left.is_empty()
            && let Some(way) = ways.next()
        {
            if let Some(ino) = entrance.file_at(&way).filter(|ino| left.remove(ino)) {
                hold(ino, Some(way));
            }
        }
    };
    let (mut left, mut asked) = (BTreeSet::from_iter(files.iter().map(|(ino, _)| *ino)), BTreeSet::new());
    for (ino, thread) in files {
        if left.contains(&ino) && asked.insert(thread) {
            hold_those_of(thread, &mut left);
        }
    }
    // A node that runs can lead us to the rest. Otherwise some other process may have them.
    left.iter().for_each(|ino| hold(*ino, None));
    for process in find_mount::processes() {
        if left.is_empty() || RealHost::now() >= until {
            break;
        }
        hold_those_of(process, &mut left);
    }
}
