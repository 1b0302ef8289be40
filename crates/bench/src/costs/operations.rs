//! The operations of the table, each as a script.
//!
//! Every script starts with new nodes, in a directory of its own that holds `old/0` to `old/3`. Each of those has the files
//! `0` to `3`, of one block each, which share a `station`. All of that has been merged.
//! The last call is the one that is measured. Those before it have opened the connections, and taken the space and the inode
//! numbers, that a node at work has already.

use std::time::Duration;

use super::caller::Call::{self, Chmod, Create, Delete, Enter, MakeDir, Read, Rename, Retag, Search, Sync};

const OLD_DIRECTORIES: usize = 4;
const OLD_FILES: usize = 4;

/// Nodes are numbered. The first two use the way in that is being measured, and any others link the library.
pub const CALLER: usize = 0;
const OTHER: usize = 1;
/// So many nodes that take turns make a directory busy.
const CROWD: usize = 5;

pub enum Step {
    By(usize, Call),
    Wait(Duration),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Operation {
    CreateOwn,
    CreateShared,
    FirstVisit,
    Retag,
    RetagFresh,
    Delete,
    ReadCold,
    ReadWarm,
    ReadLater,
    RenameDir,
    Chmod,
    Sync,
    Search,
}

/// Makes the directory `top`, with the old files.
pub fn fixture(top: &str) -> Vec<Call> {
    let mut calls =
        vec![MakeDir(top.into()), Enter(top.into()), MakeDir("old".into()), MakeDir("shared".into())];
    for dir in 0..OLD_DIRECTORIES {
        calls.push(MakeDir(format!("old/{dir}")));
        calls.extend(
            (0..OLD_FILES).map(|file| Call::Archive(format!("old/{dir}/{file}"), format!("{top}-{dir}"))),
        );
    }
    calls
}

impl Operation {
    /// Each node has entered `top`.
    pub fn script(self, top: &str) -> Vec<Step> {
        let mut steps = Vec::new();
        let mut by =
            |node, calls: &[Call]| steps.extend(calls.iter().map(|call| Step::By(node, call.clone())));
        let (old, enter) = (|dir: usize| format!("old/{dir}/0"), |dir: &str| Enter(format!("{top}/{dir}")));
        let create = |node: usize, number: usize| Create(format!("n{node}-{number:04}"));
        let at_work = |node: usize| {
            let own = format!("own-{node}");
            [MakeDir(own.clone()), enter(&own), create(node, 0), create(node, 1), Sync, create(node, 2), Sync]
        };
        let back = || Enter(top.into());
        by(CALLER, &at_work(CALLER));
        match self {
            Self::CreateOwn => by(CALLER, &[create(CALLER, 3), create(CALLER, 4)]),
            Self::Sync => by(CALLER, &[create(CALLER, 3), Sync]),
            Self::CreateShared | Self::FirstVisit => {
                let first = if self == Self::FirstVisit { OTHER } else { CALLER };
                let crowd = first..first + CROWD;
                crowd.clone().for_each(|node| by(node, &[enter("shared")]));
                for round in 0..6 {
                    crowd.clone().for_each(|node| by(node, &[create(node, round), Sync]));
                }
                match self {
                    Self::FirstVisit => by(CALLER, &[back(), Create("shared/n0-0000".into())]),
                    _ => by(CALLER, &[create(CALLER, 6)]),
                }
            }
            Self::Retag => by(CALLER, &[back(), Retag(old(0)), Sync, Retag(old(2))]),
            Self::RetagFresh => {
                by(CALLER, &[back(), Retag(old(0)), Sync]);
                by(OTHER, &at_work(OTHER));
                by(OTHER, &[create(OTHER, 3)]);
                by(CALLER, &[Retag("own-1/n1-0003".into())]);
            }
            Self::Delete => by(CALLER, &[back(), Delete(old(0)), Sync, Delete(old(2))]),
            Self::ReadCold => by(CALLER, &[back(), Read(old(0)), Read(old(2))]),
            Self::ReadWarm => by(CALLER, &[back(), Read(old(2)), Read(old(2))]),
            Self::ReadLater => {
                by(CALLER, &[back(), Read(old(2)), Read(old(2))]);
                steps.extend([Step::Wait(Duration::from_secs(5)), Step::By(CALLER, Read(old(2)))]);
            }
            Self::RenameDir => {
                let rename = |dir: usize| Rename(format!("old/{dir}"), format!("old/{dir}-renamed"));
                by(CALLER, &[back(), rename(0), Sync]);
                // A kernel may forget a directory that nobody has open, and a race would decide whether it has.
                by(OTHER, &[Read(old(2)), enter("old/2")]);
                by(CALLER, &[rename(2)]);
            }
            Self::Chmod => by(CALLER, &[back(), Chmod(old(2)), Sync, Chmod("old/2/1".into())]),
            Self::Search => by(CALLER, &[0, 2].map(|dir| Search(format!("{top}-{dir}"), OLD_FILES))),
        }
        steps
    }
}
