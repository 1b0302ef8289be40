//! A file system as one machine would have it, in memory. It knows nothing of nodes or commits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use shoal_format::{Ino, Tag};
use shoal_node::{Error, Existing, FileType, Rename};

use super::contents::{Blob, Contents};
use super::op::{Answer, Facts, Op, Place};

/// Any invalid argument. The wording isn't the model's business.
pub const INVALID: Error = Error::Invalid("");

#[derive(Debug, Clone)]
pub struct File {
    pub kind: FileType,
    pub mode: u16,
    pub uid: u32,
    /// The root is in itself, under the empty name.
    pub names: BTreeSet<Place>,
    pub was_named: bool,
    pub entries: BTreeMap<String, Ino>,
    pub contents: Contents,
    pub xattrs: BTreeMap<String, Blob>,
}

impl File {
    fn new(kind: FileType, mode: u16, uid: u32) -> Self {
        let (names, was_named, entries, contents, xattrs) = Default::default();
        Self { kind, mode, uid, names, was_named, entries, contents, xattrs }
    }

    pub fn is_dir(&self) -> bool {
        self.kind == FileType::Directory
    }

    /// Those that a search must find it by.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        let xattrs = self.xattrs.iter().filter(|_| !self.names.is_empty());
        xattrs.filter_map(|(name, value)| Tag::of_xattr(name.as_bytes(), &value.0)?.ok())
    }
}

#[derive(Debug, Clone)]
pub struct Tree {
    /// A file that has lost its last name stays here, since it may be open somewhere.
    pub files: BTreeMap<Ino, File>,
}

impl Default for Tree {
    fn default() -> Self {
        let names = [(Ino::ROOT, String::new())].into();
        Self { files: [(Ino::ROOT, File { names, ..File::new(FileType::Directory, 0o755, 0) })].into() }
    }
}

impl Tree {
    pub fn at(&self, (dir, name): &Place) -> Option<Ino> {
        self.files.get(dir)?.entries.get(name).copied()
    }

    pub fn is_named(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| !file.names.is_empty())
    }

    pub fn facts(&self, ino: Ino) -> Option<Facts> {
        let file @ &File { kind, mode, uid, .. } = self.files.get(&ino)?;
        let subdirs = file.entries.values().filter(|entry| self.files[entry].is_dir()).count();
        let nlink = (file.names.len() + if file.is_dir() { 1 + subdirs } else { 0 }) as u32;
        Some(Facts { ino, kind, mode, uid, nlink, size: file.contents.size })
    }

    pub(super) fn parent(&self, dir: Ino) -> Option<Ino> {
        Some(self.files.get(&dir)?.names.first()?.0)
    }

    fn is_within(&self, dir: Ino, top: Ino) -> bool {
        dir == top || dir != Ino::ROOT && self.parent(dir).is_some_and(|parent| self.is_within(parent, top))
    }

    /// Every reason why `op` must fail. It may give any of them.
    pub fn refusals(&self, op: &Op) -> Vec<Error> {
        let subject =
            op.subject().map(|ino| self.files.get(&ino).filter(|f| !f.is_dir() || self.is_named(ino)));
        let file = subject.flatten();
        let is = |kind| file.is_some_and(|file| file.kind == kind);
        let lacks = |name: &String| file.is_some_and(|file| !file.xattrs.contains_key(name));
        let entry = |place| self.at(place).map(|ino| &self.files[&ino]);
        let is_gone = |dir: &Ino| !self.is_named(*dir);
        // A node can name a file that it made, while that is in limbo and so seems to be gone.
        let places = match op {
            Op::Create { at, .. } | Op::Link { at, .. } | Op::Lookup(at) | Op::Unlink(at) | Op::Rmdir(at) => {
                vec![at]
            }
            Op::Rename { from, to, .. } => vec![from, to],
            _ => Vec::new(),
        };
        let is_in_a_file = places.iter().any(|at| self.files.get(&at.0).is_some_and(|it| !it.is_dir()));
        let mut reasons = match op {
            Op::Create { at, .. } => {
                vec![(is_gone(&at.0), Error::NotFound), (entry(at).is_some(), Error::Exists)]
            }
            Op::CreateUnnamed { dir } | Op::Parent(dir) | Op::List { dir, .. } | Op::ListAll { dir, .. } => {
                vec![(is_gone(dir), Error::NotFound)]
            }
            Op::Link { at, .. } => vec![
                (is_gone(&at.0) || file.is_some_and(|f| f.names.is_empty() && f.was_named), Error::NotFound),
                (entry(at).is_some(), Error::Exists),
                (is(FileType::Directory), Error::NotPermitted),
            ],
            Op::Lookup(at) => vec![(entry(at).is_none(), Error::NotFound)],
            Op::Unlink(at) => {
                vec![
                    (entry(at).is_none(), Error::NotFound),
                    (entry(at).is_some_and(File::is_dir), Error::IsDir),
                ]
            }
            Op::Rmdir(at) => vec![
                (entry(at).is_none(), Error::NotFound),
                (entry(at).is_some_and(|file| !file.is_dir()), Error::NotDir),
                (entry(at).is_some_and(|file| !file.entries.is_empty()), Error::NotEmpty),
            ],
            Op::Rename { from, to, how } => {
                let (source, target, swaps) = (entry(from), entry(to), *how == Rename::Exchange);
                let replaced = source.zip(target).filter(|_| !swaps && self.at(from) != self.at(to));
                let loops = |from, to: &Place| self.at(from).is_some_and(|moved| self.is_within(to.0, moved));
                vec![
                    (source.is_none() || is_gone(&to.0) || swaps && target.is_none(), Error::NotFound),
                    (*how == Rename::NoReplace && target.is_some(), Error::Exists),
                    (loops(from, to) || swaps && loops(to, from), INVALID),
                    (
                        replaced.is_some_and(|(source, target)| source.is_dir() && !target.is_dir()),
                        Error::NotDir,
                    ),
                    (
                        replaced.is_some_and(|(source, target)| !source.is_dir() && target.is_dir()),
                        Error::IsDir,
                    ),
                    (replaced.is_some_and(|(_, target)| !target.entries.is_empty()), Error::NotEmpty),
                ]
            }
            Op::Write { .. } | Op::Resize { .. } | Op::Punch { .. } | Op::Read { .. } | Op::Seek { .. } => {
                vec![(is(FileType::Directory), Error::IsDir), (is(FileType::Symlink), INVALID)]
            }
            Op::ReadLink(_) => vec![(file.is_some() && !is(FileType::Symlink), INVALID)],
            Op::SetXattr { name, existing: Existing::Forbidden, .. } => {
                vec![(file.is_some() && !lacks(name), Error::Exists)]
            }
            Op::SetXattr { name, existing: Existing::Required, .. }
            | Op::RemoveXattr { name, .. }
            | Op::GetXattr { name, .. } => vec![(lacks(name), Error::NoAttribute)],
            _ => Vec::new(),
        };
        reasons.push((is_in_a_file, Error::NotDir));
        reasons.push((matches!(subject, Some(None)), Error::Stale));
        reasons.into_iter().filter_map(|(holds, why)| holds.then_some(why)).collect()
    }

    /// The answer to a call that changes nothing, and isn't refused.
    pub fn answer(&self, op: &Op) -> Answer {
        let facts =
            |ino: Option<Ino>| Answer::Facts(ino.and_then(|ino| self.facts(ino)).expect("not refused"));
        match op {
            Op::Lookup(at) => facts(self.at(at)),
            Op::Stat(ino) | Op::Glance(ino) => facts(Some(*ino)),
            Op::Parent(dir) => Answer::Ino(self.parent(*dir).expect("not refused")),
            &Op::ListAll { dir, .. } => self.answer(&Op::List { dir, after: None, most: usize::MAX }),
            Op::List { dir, after, most } => {
                let from = after.clone().map_or(Bound::Unbounded, Bound::Excluded);
                let entries = self.files[dir].entries.range((from, Bound::Unbounded)).take(*most);
                Answer::Entries(
                    entries.map(|(name, ino)| (name.clone(), *ino, self.files[ino].kind)).collect(),
                )
            }
            Op::Read { ino, .. } | Op::Seek { ino, .. } => Answer::Within(self.files[ino].contents.clone()),
            Op::ReadLink(ino) => Answer::Bytes(Blob(self.files[ino].contents.read(0, 4096).into())),
            Op::GetXattr { ino, name } => Answer::Bytes(self.files[ino].xattrs[name].clone()),
            Op::ListXattrs(ino) => Answer::Names(self.files[ino].xattrs.keys().cloned().collect()),
            _ => Answer::Done,
        }
    }

    /// Makes a change that isn't refused, and gives the files that it touched. `new` is the number
    /// that a new file was given.
    pub fn apply(&mut self, op: &Op, new: Ino) -> Vec<Ino> {
        match op {
            &Op::Create { ref at, kind, mode, uid, .. } => {
                self.files.insert(new, File::new(kind, mode, uid));
                if kind == FileType::Symlink {
                    self.file(new).contents.write(0, &at.1.as_str().into());
                }
                self.name(new, at);
                return vec![new];
            }
            Op::CreateUnnamed { .. } => {
                self.files.insert(new, File::new(FileType::Regular, 0o644, 0));
                return vec![new];
            }
            Op::Unlink(at) | Op::Rmdir(at) => return self.unname(at).into_iter().collect(),
            Op::Rename { from, to, .. } if self.at(from) == self.at(to) => {}
            Op::Rename { from, to, how } => {
                let (source, target) = (self.unname(from), self.unname(to));
                source.into_iter().for_each(|source| self.name(source, to));
                target
                    .into_iter()
                    .filter(|_| *how == Rename::Exchange)
                    .for_each(|target| self.name(target, from));
                return source.into_iter().chain(target).collect();
            }
            Op::Link { ino, at } => self.name(*ino, at),
            Op::Write { ino, offset, data } => {
                let contents = &mut self.file(*ino).contents;
                contents.write(offset.unwrap_or(contents.size), data);
            }
            &Op::Resize { ino, size } => self.file(ino).contents.resize(size),
            &Op::Punch { ino, offset, len } => self.file(ino).contents.punch(offset..offset + len),
            &Op::Permit { ino, mode, uid } => (self.file(ino).mode, self.file(ino).uid) = (mode, uid),
            Op::SetXattr { ino, name, value, .. } => {
                _ = self.file(*ino).xattrs.insert(name.clone(), value.clone())
            }
            Op::RemoveXattr { ino, name } => _ = self.file(*ino).xattrs.remove(name),
            _ => unreachable!("{op:?} changes nothing"),
        }
        op.subject().into_iter().collect()
    }

    fn file(&mut self, ino: Ino) -> &mut File {
        self.files.get_mut(&ino).expect("not refused")
    }

    fn name(&mut self, ino: Ino, at: &Place) {
        self.file(at.0).entries.insert(at.1.clone(), ino);
        self.file(ino).names.insert(at.clone());
        self.file(ino).was_named = true;
    }

    fn unname(&mut self, at: &Place) -> Option<Ino> {
        let ino = self.file(at.0).entries.remove(&at.1)?;
        self.file(ino).names.remove(at);
        Some(ino)
    }
}
