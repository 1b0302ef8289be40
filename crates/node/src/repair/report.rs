//! Puts a survey into paths.

use std::collections::BTreeSet;
use std::fmt::{self, Write};

use serde::Serialize;
use shoal_format::inode::Inode;
use shoal_format::key::range;
use shoal_format::limits::MAX_NAME;
use shoal_format::release::Since;
use shoal_format::{Ino, Key, Kind, path_text};

use super::survey::{Casualty, Survey};

/// What a repair does to a path. The worst comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Fate {
    /// Nothing is left of it, and its name is removed.
    Lost,
    /// It goes to `lost+found`. A file may be out of date, or have zeros for what was lost. A directory is reset too.
    Moved,
    /// A directory stays, with all that it holds. It becomes root's, with mode 0700, and has lost its attributes and quota.
    Reset,
    /// A directory may have had files that have left no trace, since their names were lost along with their inodes.
    Incomplete,
    /// The name is rebuilt from the inode, and nothing is lost.
    Restored,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    pub fate: Fate,
    /// From the volume's root, as far as it is known.
    pub path: String,
    pub ino: Ino,
    /// Its name in `lost+found`.
    pub found_as: Option<String>,
    /// The name of that directory, which gets a `+` if the usual one is taken.
    pub found_in: Since<17, Option<String>>,
    /// A directory's owner, mode and small attributes, from an inode that may be out of date.
    pub last_known: Option<String>,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.fate, self.path)?;
        self.found_in
            .0
            .iter()
            .zip(&self.found_as)
            .try_for_each(|(dir, name)| write!(f, " -> {dir}/{name}"))?;
        self.last_known.iter().try_for_each(|known| write!(f, " (once {known})"))
    }
}

impl Casualty {
    /// The likeliest first.
    fn all_names(&self) -> Vec<Key> {
        if !self.names.is_empty() {
            return self.names.keys().cloned().collect();
        }
        let own =
            self.inode.iter().filter(|it| !it.name.is_empty()).map(|it| Key::entry(it.parent, &it.name));
        own.chain(self.former_names.iter().cloned()).collect()
    }

    /// Its inode number, and its old name if that is known.
    pub fn found_as(&self, ino: Ino) -> Vec<u8> {
        let (number, prefix) = (ino.to_string().into_bytes(), format!("{ino}-").into_bytes());
        match self.all_names().first().map(|key| &key.rest[..]) {
            // A repair that was cut short has moved it.
            Some(name) if name.starts_with(&prefix) || name == number => name.to_vec(),
            Some(name) if prefix.len() + name.len() <= MAX_NAME => [&prefix, name].concat(),
            _ => number,
        }
    }
}

pub fn findings(survey: &Survey) -> Vec<Finding> {
    let mut all = BTreeSet::new();
    let plain = |fate, path, ino| Finding {
        fate,
        path,
        ino,
        found_as: None,
        found_in: Since(None),
        last_known: None,
    };
    for (&ino, casualty) in &survey.casualties {
        let Some(fate) = survey.fate(ino) else { continue };
        let found_as = (fate == Fate::Moved).then(|| path_text(&casualty.found_as(ino)));
        let last_known = casualty.inode.as_ref().filter(|inode| inode.is_dir()).map(describe);
        let found_in = Since(found_as.as_ref().map(|_| survey.lost_and_found()));
        let first = Finding { found_as, found_in, last_known, ..plain(fate, survey.path(ino, None), ino) };
        for name in casualty.all_names() {
            all.insert(Finding { path: survey.path(name.ino, Some(&name.rest)), ..first.clone() });
        }
        all.insert(first);
    }
    for (key, entry) in &survey.entries {
        if let Some(entry) = entry {
            all.insert(plain(Fate::Restored, survey.path(key.ino, Some(&key.rest)), entry.ino));
        }
    }
    let loses_inodes = survey.in_doubt.iter().any(|keys| keys.contains(&Key::inode(keys.start.next_inode())));
    for &dir in survey.directories.keys() {
        if loses_inodes && survey.in_doubt.overlaps(&range::kind(dir, Kind::Entry)) {
            all.insert(plain(Fate::Incomplete, survey.path(dir, None), dir));
        }
        if survey.have_lost_attributes.contains(&dir) {
            all.insert(plain(Fate::Reset, survey.path(dir, None), dir));
        }
    }
    all.into_iter().collect()
}

fn describe(inode: &Inode) -> String {
    let mut text = format!("{}:{}, mode {:04o}", inode.uid, inode.gid, inode.mode);
    for (name, value) in inode.xattrs.iter() {
        let _ = write!(text, ", {}={}", path_text(name), value.escape_ascii());
    }
    text
}

impl Survey {
    /// Of `ino`, or of a name in it.
    fn path(&self, mut ino: Ino, name: Option<&[u8]>) -> String {
        let (mut parts, mut passed) = (Vec::from_iter(name.map(path_text)), BTreeSet::new());
        while ino != Ino::ROOT {
            let entry = self.entry_of(ino).filter(|_| passed.insert(ino));
            parts.push(entry.as_ref().map_or_else(|| format!("<inode {ino}>"), |key| path_text(&key.rest)));
            ino = entry.map_or(Ino::ROOT, |key| key.ino);
        }
        parts.reverse();
        if parts.is_empty() { ".".into() } else { parts.join("/") }
    }

    fn entry_of(&self, ino: Ino) -> Option<Key> {
        match self.casualties.get(&ino) {
            Some(casualty) => casualty.all_names().into_iter().next(),
            None => self.directory_names.get(&ino).cloned(),
        }
    }
}
