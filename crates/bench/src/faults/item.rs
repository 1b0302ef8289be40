//! An item is a file that one mount takes through a fixed series of stages, one system call each,
//! while any node may look at it. Whatever is seen of it is true of some set of those stages.

use serde::{Deserialize, Serialize};

use super::record::{Group, Value};
use crate::draw::{fill, mix};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Item {
    pub group: Group,
    pub id: Value,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Unborn,
    Created,
    Written,
    /// It has its group's tag.
    Grouped,
    /// It has the tag of [`Phase::Early`].
    Tagged,
    Appended,
    /// It has the tag of [`Phase::Late`] instead.
    Retagged,
    Overwritten,
    Moved,
    /// It has a second link, in a directory of its own: its box.
    Linked,
    Truncated,
    /// Only that link is left.
    Unlinked,
    /// The box has been moved.
    Carried,
    Deleted,
}

/// The paths that an item has, each from the stage of that name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Name {
    Created,
    Moved,
    Linked,
    Carried,
}

impl Name {
    pub const ALL: [Name; 4] = [Name::Created, Name::Moved, Name::Linked, Name::Carried];
}

impl Stage {
    pub const ALL: [Stage; 14] = {
        use Stage::*;
        [
            Unborn,
            Created,
            Written,
            Grouped,
            Tagged,
            Appended,
            Retagged,
            Overwritten,
            Moved,
            Linked,
            Truncated,
            Unlinked,
            Carried,
            Deleted,
        ]
    };

    pub fn next(self) -> Option<Stage> {
        Self::ALL.get(self as usize + 1).copied()
    }

    pub fn has_name(self, name: Name) -> bool {
        let stages = match name {
            Name::Created => Stage::Created..Stage::Moved,
            Name::Moved => Stage::Moved..Stage::Unlinked,
            Name::Linked => Stage::Linked..Stage::Carried,
            Name::Carried => Stage::Carried..Stage::Deleted,
        };
        stages.contains(&self)
    }

    pub fn links(self) -> usize {
        Name::ALL.into_iter().filter(|&name| self.has_name(name)).count()
    }

    /// A file that is open keeps it after it is deleted.
    pub fn phase(self) -> Option<Phase> {
        (self >= Stage::Tagged).then_some(if self < Stage::Retagged { Phase::Early } else { Phase::Late })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Early,
    Late,
}

/// What can be seen of an item in one system call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Facet {
    Size,
    Links,
    Contents,
    Phase,
}

/// A set of stages, a bit for each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages(u16);

impl Stages {
    pub fn those(holds: impl Fn(Stage) -> bool) -> Self {
        Self(Stage::ALL.into_iter().filter(|&stage| holds(stage)).map(|stage| 1 << stage as u16).sum())
    }

    pub fn first_from(self, stage: Stage) -> Option<Stage> {
        Stage::ALL.get((self.0 & u16::MAX << stage as u16).trailing_zeros() as usize).copied()
    }
}

impl Value {
    pub fn noise(self, salt: u64) -> u64 {
        mix(mix(u64::from(self.life.node) << 32 | u64::from(self.life.born_ms))
            ^ u64::from(self.serial)
            ^ salt << 32)
    }
}

impl Group {
    pub fn path(self) -> String {
        format!("{}/{}", self.shelf, self.epoch)
    }
}

impl Item {
    /// The directory of its mount's own.
    pub fn home(self) -> String {
        format!("{}/{}.home", self.group.path(), self.id.life)
    }

    /// Half are born at home, and all move into the directory that is shared. Boxes are renamed there,
    /// but for a few that go home: that takes a lock which the whole volume shares.
    pub fn directory(self, name: Name) -> String {
        let (shared, one_in) = (self.group.path(), |times| self.id.noise(0).is_multiple_of(times));
        match name {
            Name::Created if one_in(2) => self.home(),
            Name::Created | Name::Moved => shared,
            Name::Carried if one_in(16) => format!("{}/{}.box", self.home(), self.id),
            Name::Linked | Name::Carried => format!("{shared}/{}.{name:?}.box", self.id),
        }
    }

    pub fn path(self, name: Name) -> String {
        format!("{}/{}{}", self.directory(name), self.id, if name == Name::Moved { ".moved" } else { "" })
    }

    pub fn at_path(path: &str) -> Option<(Item, Name)> {
        let mut parts = path.split('/');
        let group = Group { shelf: parts.next()?.parse().ok()?, epoch: parts.next()?.parse().ok()? };
        let item = Item { group, id: Value::parse(parts.next_back()?.trim_end_matches(".moved"))? };
        Name::ALL.into_iter().find(|&name| item.path(name) == path).map(|name| (item, name))
    }

    /// Most fit in an inode, some take a block or three, and a few take many.
    pub fn piece(self, stage: Stage) -> Vec<u8> {
        let noise = self.id.noise(stage as u64);
        let most = match noise % 200 {
            0 => 100_000,
            1..20 => 10_000,
            _ => 300,
        };
        let mut piece = vec![0; 16 + (mix(noise) % most) as usize];
        fill(&mut piece, noise);
        piece
    }

    /// By stage.
    pub fn contents(self) -> [Vec<u8>; Stage::ALL.len()] {
        let mut contents = Vec::new();
        Stage::ALL.map(|stage| {
            match stage {
                Stage::Written | Stage::Appended => contents.extend(self.piece(stage)),
                Stage::Overwritten => {
                    let piece = self.piece(stage);
                    contents.splice(..piece.len().min(contents.len()), piece);
                }
                Stage::Truncated => contents.truncate(contents.len() / 2),
                _ => {}
            }
            contents.clone()
        })
    }
}
