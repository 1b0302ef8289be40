//! Reads all the items, with no lock, for what the keys in doubt have to do with the rest.
//!
//! Writers can't change what it finds: to touch a name or a file that is in doubt they would have to read it.
//! It remembers what is damaged, and each directory's name.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use shoal_disk::recover::recover_to_horizon;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::{Entry, Span, Stamp};
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::pieces::{self, TARGET_XATTR};
use shoal_format::quota::Label;
use shoal_format::state::State;
use shoal_format::{Ino, Key, Kind};
use shoal_tree::Scan;

use super::Fate;
use super::fix::LOST_AND_FOUND;
use crate::Result;
use crate::state::Core;

/// A merge may reuse any block meanwhile. But so many failures in a row at one key are new damage.
const ATTEMPTS: u32 = 16;

pub fn is_roots_alone(uid: u32, mode: u16) -> bool {
    uid == 0 && mode & 0o077 == 0
}

#[derive(Default)]
pub struct Survey {
    pub in_doubt: RangeSet<Key>,
    /// How many repairs have begun.
    pub repairs: u64,
    /// No inode from this one on has been given out.
    pub next_ino: Ino,
    /// Directories whose inodes are in doubt, and other files of which anything is.
    pub casualties: BTreeMap<Ino, Casualty>,
    /// What each entry that is in doubt must become.
    pub entries: BTreeMap<Key, Option<Entry>>,
    /// Directories of which anything is in doubt, and by how much their link counts will then be too high.
    pub directories: BTreeMap<Ino, i64>,
    /// Files that are being deleted or truncated, if their orphan items are in doubt.
    pub orphans: BTreeSet<Ino>,
    pub has_quota_trees: bool,
    /// Directories that are no casualties, but whose attributes are in doubt.
    pub have_lost_attributes: BTreeSet<Ino>,
    /// The root's names that begin with `lost+found`, and its directories that are root's alone.
    rival_names: BTreeMap<Key, Ino>,
    private: BTreeSet<Ino>,
    /// The entry of every other directory, for paths.
    pub directory_names: BTreeMap<Ino, Key>,
}

#[derive(Default)]
pub struct Casualty {
    /// It may be out of date.
    pub inode: Option<Inode>,
    /// The entries that certainly name it, and those that once did.
    pub names: BTreeMap<Key, FileType>,
    pub former_names: BTreeSet<Key>,
    has_contents: bool,
    has_children: bool,
    /// The item with a symbolic link's long target is there.
    has_target: bool,
    /// How many sectors each span has that is in doubt.
    copied: BTreeMap<u64, u64>,
}

impl Casualty {
    pub fn is_dir(&self) -> bool {
        let named_as = self.names.values().next().copied();
        let known = named_as.or(self.inode.as_ref().map(|inode| inode.file_type));
        known.map_or(self.has_children, |known| known == FileType::Directory)
    }
}

/// The inode whose items are going by.
#[derive(Default)]
struct Current {
    ino: Ino,
    /// If it has a name, and isn't a casualty.
    sound: Option<FileType>,
    has_inode: bool,
}

impl Survey {
    pub async fn take(core: &Core) -> Result<Self> {
        let (mut survey, mut from, mut failures) = (Self::default(), Key::inode(Ino::ROOT), 0);
        loop {
            let began = from.clone();
            let Err(error) = survey.go_on(core, &mut from).await else { break };
            failures = if from == began { failures + 1 } else { 0 };
            if failures == ATTEMPTS {
                return Err(error);
            }
            core.env.sleep(core.settings.heartbeat / 4).await;
        }
        survey.finish();
        Ok(survey)
    }

    /// `None` if there was no such file, or it had been deleted.
    pub fn fate(&self, ino: Ino) -> Option<Fate> {
        let it = &self.casualties[&ino];
        let is_named = !it.names.is_empty() || ino == Ino::ROOT;
        let is_left = match &it.inode {
            _ if it.is_dir() && is_named => return Some(Fate::Reset),
            _ if it.is_dir() && it.has_children => true,
            Some(inode) if inode.nlink == 0 && !is_named => return None,
            Some(link) if link.file_type == FileType::Symlink && link.inline.is_empty() => {
                let target = [Key::xattr(ino, TARGET_XATTR).only(), pieces::later_range(ino, TARGET_XATTR)];
                it.has_target && !target.iter().any(|keys| self.in_doubt.overlaps(keys))
            }
            Some(_) => !it.is_dir(),
            None if !self.in_doubt.contains(&Key::inode(ino)) => return None,
            None => it.has_contents,
        };
        if is_left {
            return Some(Fate::Moved);
        }
        (is_named || it.inode.is_some() || !it.former_names.is_empty()).then_some(Fate::Lost)
    }

    /// Those that go to `lost+found`, other than directories.
    pub fn moved_files(&self) -> BTreeSet<Ino> {
        let files = self.casualties.iter().filter(|(_, it)| !it.is_dir()).map(|(ino, _)| *ino);
        files.filter(|ino| self.fate(*ino) == Some(Fate::Moved)).collect()
    }

    /// The name of the directory for moved files. One that a user has made, or may write to, won't do.
    pub fn lost_and_found(&self) -> String {
        let is_reset = |ino| {
            self.have_lost_attributes.contains(&ino)
                || self.casualties.get(&ino).is_some_and(Casualty::is_dir)
        };
        let mut name = String::from(LOST_AND_FOUND);
        loop {
            let key = Key::entry(Ino::ROOT, name.as_bytes());
            let restored = self.entries.get(&key).and_then(|entry| entry.map(|entry| entry.ino));
            match restored.or(self.rival_names.get(&key).copied()) {
                Some(ino) if !self.private.contains(&ino) && !is_reset(ino) => name.push('+'),
                _ => return name,
            }
        }
    }

    pub fn copied_bytes(&self) -> u64 {
        self.moved_files().iter().flat_map(|ino| self.casualties[ino].copied.values()).sum::<u64>() * SECTOR
    }

    pub fn is_kept(&self, ino: Ino) -> bool {
        !self.casualties.contains_key(&ino) || matches!(self.fate(ino), Some(Fate::Reset | Fate::Moved))
    }

    /// Its ACL may be among them.
    pub fn doubts_attributes(&self, ino: Ino, inode: &Inode) -> bool {
        self.in_doubt.contains(&Key::inode(ino))
            || inode.spilled_names > 0 && self.in_doubt.overlaps(&range::kind(ino, Kind::Xattr))
    }

    fn is_casualty(&self, Entry { ino, file_type }: Entry) -> bool {
        self.in_doubt.overlaps(&if file_type == FileType::Directory {
            Key::inode(ino).only()
        } else {
            range::body(ino)
        })
    }

    fn casualty(&mut self, ino: Ino) -> &mut Casualty {
        self.casualties.entry(ino).or_default()
    }

    async fn go_on(&mut self, core: &Core, from: &mut Key) -> Result<()> {
        let State { catalog, accounts, features, .. } = recover_to_horizon(&core.volume).await?.state;
        let in_doubt = shoal_tree::keys_in_doubt(&core.volume, &catalog).await?;
        if in_doubt != self.in_doubt {
            (*self, *from) = (Self { in_doubt, ..Self::default() }, Key::inode(Ino::ROOT));
        }
        (self.next_ino, self.repairs) = (accounts.next_ino, features.repairs());
        if self.in_doubt.is_empty() {
            return Ok(());
        }
        let (mut scan, mut current) =
            (Scan::around_damage(&core.volume, &catalog, from).await?, Current::default());
        while let Some(items) = scan.next_batch().await? {
            for (key, value) in items {
                if key >= *from {
                    // An inode's items must be of one moment. Only a sound directory's entries are too many for that.
                    let stands_alone =
                        key.kind == Kind::Entry && !self.in_doubt.overlaps(&range::whole(key.ino));
                    *from = if stands_alone { key.clone() } else { Key::inode(key.ino) };
                    self.see(&mut current, key, &value)?;
                }
            }
            shoal_env::yield_now().await;
        }
        Ok(())
    }

    fn see(&mut self, current: &mut Current, key: Key, value: &[u8]) -> Result<()> {
        let ino = key.ino;
        if current.ino != ino {
            *current = Current { ino, ..Current::default() };
            self.directories.remove(&ino);
        }
        if key.kind == Kind::Span && self.in_doubt.contains(&key) {
            self.casualty(ino).copied.insert(key.as_span()?, Span::decode(value)?.sectors().count() as u64);
        }
        if key.kind == Kind::Xattr && *key.rest == *TARGET_XATTR {
            self.casualties.entry(ino).and_modify(|link| link.has_target = true);
        }
        match key.kind {
            Kind::Inode => {
                let inode = Inode::decode(value)?;
                let entry = Entry { ino, file_type: inode.file_type };
                current.has_inode = true;
                self.has_quota_trees |= inode.label != Label::PLAIN;
                if inode.is_dir() {
                    self.count_links(ino, i64::from(inode.nlink) - 2);
                }
                if self.is_casualty(entry) || inode.nlink == 0 && self.in_doubt.overlaps(&range::body(ino)) {
                    self.casualty(ino).inode = Some(inode);
                    return Ok(());
                }
                if (inode.nlink == 0 || inode.trimming) && self.in_doubt.overlaps(&range::whole(Ino::VOLUME))
                {
                    self.orphans.insert(ino);
                }
                if inode.nlink > 0 && inode.is_dir() {
                    self.directory_names.insert(ino, Key::entry(inode.parent, &inode.name));
                    let is_private = inode.parent == Ino::ROOT && is_roots_alone(inode.uid, inode.mode);
                    self.private.extend(is_private.then_some(ino));
                    self.have_lost_attributes.extend(self.doubts_attributes(ino, &inode).then_some(ino));
                }
                if inode.nlink > 0 && ino != Ino::ROOT {
                    current.sound = Some(inode.file_type);
                    self.see_name(Key::entry(inode.parent, &inode.name), entry);
                }
            }
            Kind::Entry => self.see_entry(key, Entry::decode(value)?),
            Kind::Stamp if current.has_inode => self.count_links(ino, Stamp::decode(value)?.subdirs.into()),
            Kind::Link if let Some(file_type) = current.sound => {
                let (dir, name) = key.as_link()?;
                self.see_name(Key::entry(dir, name), Entry { ino, file_type });
            }
            kind if !current.has_inode => {
                self.casualty(ino).has_contents |= matches!(kind, Kind::Span | Kind::Xattr)
            }
            _ => {}
        }
        Ok(())
    }

    /// A sound file says that it has this name.
    fn see_name(&mut self, key: Key, entry: Entry) {
        self.see_child_of(key.ino);
        if self.in_doubt.contains(&key) {
            self.entries.insert(key, Some(entry));
        }
    }

    fn see_entry(&mut self, key: Key, entry: Entry) {
        if self.in_doubt.contains(&key) {
            if self.is_casualty(entry) {
                self.casualty(entry.ino).former_names.insert(key.clone());
            }
            self.entries.entry(key).or_default();
            return;
        }
        if key.ino == Ino::ROOT && key.rest.starts_with(LOST_AND_FOUND.as_bytes()) {
            self.rival_names.insert(key.clone(), entry.ino);
        }
        self.see_child_of(key.ino);
        self.count_links(key.ino, -i64::from(entry.file_type == FileType::Directory));
        if self.is_casualty(entry) {
            self.casualty(entry.ino).names.insert(key, entry.file_type);
        }
    }

    fn see_child_of(&mut self, dir: Ino) {
        if self.in_doubt.contains(&Key::inode(dir)) {
            self.casualty(dir).has_children = true;
        }
    }

    fn count_links(&mut self, dir: Ino, links: i64) {
        if self.in_doubt.overlaps(&range::whole(dir)) {
            *self.directories.entry(dir).or_default() += links;
        }
    }

    fn finish(&mut self) {
        self.see_child_of(Ino::ROOT);
        let mut directories = std::mem::take(&mut self.directories);
        for (key, entry) in &self.entries {
            if entry.is_some_and(|entry| entry.file_type == FileType::Directory) {
                *directories.entry(key.ino).or_default() -= 1;
            }
        }
        for (ino, _) in self.casualties.iter().filter(|(_, casualty)| casualty.is_dir()) {
            directories.entry(*ino).or_default();
        }
        directories.retain(|dir, _| self.is_kept(*dir));
        self.directories = directories;
    }
}
