//! The calls of the node's library, and their answers, as values.

use std::time::Duration;

use shoal_format::Ino;
use shoal_node::{Aim, Attr, Existing, FileType, Listing, New, Node, Owner, Rename, Result, SetAttr, Whence};

use super::contents::{Blob, Contents};

/// A directory, and a name in it.
pub type Place = (Ino, String);

/// The node promises to do each atomically, unless it says otherwise.
#[derive(Debug, Clone, PartialEq)]
pub enum Op {
    /// A symbolic link points to its own name.
    Create {
        at: Place,
        kind: FileType,
        mode: u16,
        uid: u32,
        open: bool,
    },
    CreateUnnamed {
        dir: Ino,
    },
    Link {
        ino: Ino,
        at: Place,
    },
    Unlink(Place),
    Rmdir(Place),
    Rename {
        from: Place,
        to: Place,
        how: Rename,
    },
    /// With no offset, it appends.
    Write {
        ino: Ino,
        offset: Option<u64>,
        data: Blob,
    },
    Resize {
        ino: Ino,
        size: u64,
    },
    Punch {
        ino: Ino,
        offset: u64,
        len: u64,
    },
    Permit {
        ino: Ino,
        mode: u16,
        uid: u32,
    },
    SetXattr {
        ino: Ino,
        name: String,
        value: Blob,
        existing: Existing,
    },
    RemoveXattr {
        ino: Ino,
        name: String,
    },

    Open(Ino),
    Lookup(Place),
    /// This isn't atomic: each name is true at some moment, and those are in order.
    Follow {
        from: Ino,
        names: Vec<String>,
        aim: Aim,
    },
    Stat(Ino),
    Glance(Ino),
    Parent(Ino),
    List {
        dir: Ino,
        after: Option<String>,
        most: usize,
    },
    /// A whole listing, in calls for `most` names that are `pause` apart. Each name is judged by itself.
    ListAll {
        dir: Ino,
        most: usize,
        pause: Duration,
    },
    Read {
        ino: Ino,
        offset: u64,
        len: u64,
    },
    Seek {
        ino: Ino,
        offset: u64,
        whence: Whence,
    },
    ReadLink(Ino),
    GetXattr {
        ino: Ino,
        name: String,
    },
    ListXattrs(Ino),
}

#[derive(Debug, Clone, PartialEq)]
pub enum Answer {
    Done,
    Facts(Facts),
    Ino(Ino),
    Entries(Vec<(String, Ino, FileType)>),
    Names(Vec<String>),
    Bytes(Blob),
    Offset(Option<u64>),
    /// Only expected, never given: the whole file, against which a read or a seek is judged.
    Within(Contents),
}

/// The attributes that the model keeps.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Facts {
    pub ino: Ino,
    pub kind: FileType,
    pub mode: u16,
    pub uid: u32,
    pub nlink: u32,
    pub size: u64,
}

impl From<&Attr> for Facts {
    fn from(&Attr { ino, file_type, mode, uid, nlink, size, .. }: &Attr) -> Self {
        Self { ino, kind: file_type, mode, uid, nlink, size }
    }
}

impl Op {
    /// Whether it changes the volume if it succeeds.
    pub fn is_change(&self) -> bool {
        use Op::*;
        matches!(
            self,
            Create { .. } | CreateUnnamed { .. } | Link { .. } | Unlink(_) | Rmdir(_) | Rename { .. }
        ) || matches!(self, Write { .. } | Resize { .. } | Punch { .. } | Permit { .. })
            || matches!(self, SetXattr { .. } | RemoveXattr { .. })
    }

    /// The file that it names by number.
    pub fn subject(&self) -> Option<Ino> {
        use Op::*;
        match *self {
            Link { ino, .. } | Write { ino, .. } | Resize { ino, .. } | Punch { ino, .. } => Some(ino),
            Permit { ino, .. } | SetXattr { ino, .. } | RemoveXattr { ino, .. } | GetXattr { ino, .. } => {
                Some(ino)
            }
            Open(ino) | Stat(ino) | Glance(ino) | ReadLink(ino) | ListXattrs(ino) => Some(ino),
            Read { ino, .. } | Seek { ino, .. } => Some(ino),
            _ => None,
        }
    }

    /// Whether `got` is right, if the model has given each of `answers` at some moment during the call.
    pub fn is_right(&self, answers: &[Answer], got: &Answer) -> bool {
        let (Op::ListAll { .. }, Answer::Entries(got)) = (self, got) else {
            return answers.iter().any(|expected| self.accepts(expected, got));
        };
        let moments = Vec::from_iter(answers.iter().filter_map(|answer| match answer {
            Answer::Entries(entries) => Some(&entries[..]),
            _ => None,
        }));
        let find = |entries: &[(String, Ino, FileType)], name: &String| {
            entries.binary_search_by(|entry| entry.0.cmp(name)).ok().map(|at| entries[at].1)
        };
        let was_so = |name| moments.iter().any(|moment| find(moment, name) == find(got, name));
        got.is_sorted_by(|a, b| a.0 < b.0)
            && moments.first().is_some_and(|first| first.iter().chain(got).all(|entry| was_so(&entry.0)))
    }

    fn accepts(&self, expected: &Answer, got: &Answer) -> bool {
        match (self, expected, got) {
            (&Op::Read { offset, len, .. }, Answer::Within(file), Answer::Bytes(got)) => {
                file.read(offset, len) == got.0
            }
            // Zeros may be called data, but data never a hole.
            (&Op::Seek { offset, whence, .. }, Answer::Within(file), &Answer::Offset(found)) => {
                match (whence, found) {
                    (_, Some(at)) if offset >= file.size || !(offset..=file.size).contains(&at) => false,
                    (Whence::Data, _) => file.is_hole(offset..found.unwrap_or(file.size)),
                    (Whence::Hole, Some(at)) => file.is_hole(at..at + 1),
                    (Whence::Hole, None) => offset >= file.size,
                }
            }
            // A busy directory's links aren't counted.
            (Op::Lookup(_) | Op::Glance(_), Answer::Facts(expected), Answer::Facts(got))
                if got.kind == FileType::Directory && got.nlink == 1 =>
            {
                Facts { nlink: 1, ..*expected } == *got
            }
            _ => expected == got,
        }
    }

    /// Makes the call. Attributes are given whole too, for what they say about caching.
    pub async fn perform(&self, node: &Node) -> Result<Answer> {
        let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned();
        let done = |()| Answer::Done;
        let facts = |attr: Attr| Answer::Facts((&attr).into());
        let blob = |bytes: Vec<u8>| Answer::Bytes(Blob(bytes.into()));
        match self {
            &Op::Create { at: (dir, ref name), kind, mode, uid, open } => {
                let target = if kind == FileType::Symlink { name.as_bytes() } else { &[] };
                let new = New { owner: Owner { uid, gid: 0 }, open, target, ..New::of(kind, mode) };
                node.create(dir, name.as_bytes(), new).await.map(facts)
            }
            Op::CreateUnnamed { dir } => node.create_unnamed(*dir, New::file(0o644)).await.map(facts),
            Op::Link { ino, at } => node.link(*ino, at.0, at.1.as_bytes()).await.map(facts),
            Op::Unlink((dir, name)) => node.unlink(*dir, name.as_bytes()).await.map(done),
            Op::Rmdir((dir, name)) => node.rmdir(*dir, name.as_bytes()).await.map(done),
            Op::Rename { from, to, how } => {
                node.rename(from.0, from.1.as_bytes(), to.0, to.1.as_bytes(), *how).await.map(done)
            }
            Op::Write { ino, offset: Some(offset), data } => {
                node.write(*ino, *offset, &data.0).await.map(done)
            }
            Op::Write { ino, offset: None, data } => node.append(*ino, &data.0).await.map(done),
            &Op::Resize { ino, size } => {
                node.set_attr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await.map(facts)
            }
            &Op::Punch { ino, offset, len } => node.punch_hole(ino, offset, len).await.map(done),
            &Op::Permit { ino, mode, uid } => {
                let set = SetAttr { mode: Some(mode), uid: Some(uid), ..SetAttr::default() };
                node.set_attr_here(ino, &set).await.map(facts)
            }
            Op::SetXattr { ino, name, value, existing } => {
                node.set_xattr(*ino, name.as_bytes(), &value.0, *existing).await.map(done)
            }
            Op::RemoveXattr { ino, name } => node.remove_xattr(*ino, name.as_bytes()).await.map(done),
            Op::Open(ino) => node.open(*ino).await.map(done),
            Op::Lookup((dir, name)) => node.lookup(*dir, name.as_bytes()).await.map(facts),
            Op::Follow { from, names, aim } => {
                Ok(Answer::Ino(node.walk(*from, names.join("/").as_bytes(), *aim).await?))
            }
            Op::Stat(ino) => node.stat(*ino).await.map(facts),
            Op::Glance(ino) => node.glance(*ino).await.map(facts),
            Op::Parent(dir) => Ok(Answer::Ino(node.parent(*dir).await?)),
            Op::List { dir, after, most } => {
                let entries = node.read_dir(*dir, after.as_deref().map(str::as_bytes), *most).await?;
                let entries =
                    entries.into_iter().map(|(name, entry)| (text(name), entry.ino, entry.file_type));
                Ok(Answer::Entries(entries.collect()))
            }
            &Op::ListAll { dir, most, pause } => {
                let (mut listing, mut all) = (Listing::default(), Vec::<(String, Ino, FileType)>::new());
                loop {
                    let some =
                        node.list(&mut listing, dir, all.last().map(|last| last.0.as_bytes()), most).await?;
                    if some.is_empty() {
                        return Ok(Answer::Entries(all));
                    }
                    all.extend(
                        some.into_iter().map(|(name, entry)| (text(name), entry.ino, entry.file_type)),
                    );
                    node.env().sleep(pause).await;
                }
            }
            &Op::Read { ino, offset, len } => {
                Ok(Answer::Bytes(Blob(node.read(ino, offset, len as usize).await?)))
            }
            &Op::Seek { ino, offset, whence } => match node.seek(ino, offset, whence).await {
                Err(shoal_node::Error::PastEnd) => Ok(Answer::Offset(None)),
                found => Ok(Answer::Offset(Some(found?))),
            },
            Op::ReadLink(ino) => node.read_link(*ino).await.map(blob),
            Op::GetXattr { ino, name } => node.get_xattr(*ino, name.as_bytes()).await.map(blob),
            Op::ListXattrs(ino) => {
                let mut names: Vec<String> = node.list_xattrs(*ino).await?.into_iter().map(text).collect();
                names.sort();
                Ok(Answer::Names(names))
            }
        }
    }
}
