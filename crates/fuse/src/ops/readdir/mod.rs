//! An open directory's pass through its names.
//!
//! A read goes on from the name that its offset stands for (`offsets`), whoever gave that offset. If the name is
//! gone, and nobody here remembers it, the read fails: it never guesses.
//!
//! What a descriptor holds counts against the budget of the user who opened it.

mod offsets;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{FileType, INodeNo, ReplyDirectory};
use shoal_format::Ino;
use shoal_format::limits::MAX_NAME;
use shoal_node::{Entry, Error, Node, Result};

pub use self::offsets::Recent;
use self::offsets::{AFTER_DOT, END, Name};
use crate::dispatch::convert;
use crate::limits::memory::{Budget, Taken};

/// Once a user's listings hold this much, they are refused.
const MOST_BYTES: usize = 512 << 20;
/// The least room that an entry takes in a reply.
const ENTRY_BYTES: usize = 32;
const BATCH: usize = 1024;
const LOST: Error = Error::Invalid("a seek to a name that has gone, and that this mount doesn't remember");

pub struct Listing {
    pass: shoal_node::Listing,
    /// The offsets in the last reply. The kernel may have had room for only some, and other users may crowd them out of `recent`.
    given: Vec<(u64, Name)>,
    recent: Recent,
    taken: Taken,
}

impl Listing {
    pub fn new(budget: Budget, recent: Recent) -> Self {
        Self { pass: Default::default(), given: Vec::new(), recent, taken: budget.take(0) }
    }

    pub async fn read(
        &mut self,
        node: &Node,
        dir: Ino,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        let given = self.given.iter().rfind(|(at, _)| *at == offset).map(|(_, name)| name.clone());
        if given.is_none() {
            // It may belong to a listing that began after our view was taken.
            self.pass = Default::default();
        }
        let from = match offset {
            END => return Ok(()),
            0 | AFTER_DOT => None,
            _ => match given.or_else(|| self.recent.name_at(dir, offset)) {
                Some(name) => Some(name),
                None => match Box::pin(self.seek(node, dir, offset)).await? {
                    Some(name) => Some(name),
                    None => return Ok(()),
                },
            },
        };
        if offset == 0 && reply.add(INodeNo(dir.0), AFTER_DOT, FileType::Directory, ".") {
            return Ok(());
        }
        let mut given = Vec::from_iter(from.clone().map(|name| (offset, name)));
        self.fill(node, dir, from, reply, &mut given).await?;
        self.recent.note(dir, given.iter().cloned());
        self.given = given;
        self.charge();
        Ok(())
    }

    /// All those in the last reply, and perhaps their two neighbours.
    pub fn last_names(&self) -> impl Iterator<Item = &[u8]> {
        self.given.iter().map(|(_, name)| &name[..])
    }

    /// Gives the names that aren't before `from`, or else `..` and all. Each waits for the next, which makes its offset.
    async fn fill(
        &mut self,
        node: &Node,
        dir: Ino,
        from: Option<Name>,
        reply: &mut ReplyDirectory,
        given: &mut Vec<(u64, Name)>,
    ) -> Result<()> {
        let mut waiting = match from {
            Some(_) => None,
            None => Some((node.parent(dir).await?, FileType::Directory, Name::from(&b".."[..]))),
        };
        let mut after = from.map(|name| just_before(&name));
        loop {
            let room = (reply.remaining_capacity() / ENTRY_BYTES + 2).min(BATCH);
            let names = self.list(node, dir, after.as_deref(), room).await?;
            let mut add = |(ino, kind, name): (Ino, FileType, Name), offset| {
                reply.add(INodeNo(ino.0), offset, kind, OsStr::from_bytes(&name))
            };
            let Some((last, _)) = names.last() else {
                waiting.map(|last| add(last, END));
                return Ok(());
            };
            after = Some(last.clone());
            for (name, entry) in names {
                let (offset, name) = (offsets::before(dir, &name), Name::from(name));
                if let Some(previous) =
                    waiting.replace((entry.ino, convert::kind(entry.file_type), name.clone()))
                    && add(previous, offset)
                {
                    return Ok(());
                }
                given.push((offset, name));
            }
        }
    }

    /// Looks through the directory for the name at `offset`. `None` if it is empty, so that any offset is at its end.
    ///
    /// It starts at the name that was found last, so that a listing whose reads go to several nodes by turns takes each through the names once.
    async fn seek(&mut self, node: &Node, dir: Ino, offset: u64) -> Result<Option<Name>> {
        let (start, mut is_empty) = (self.recent.last_sought(dir), true);
        let stretches = [Some((start.clone(), None)), start.map(|start| (None, Some(start)))];
        for (after, until) in stretches.into_iter().flatten() {
            let mut after = after.map(|name| name.to_vec());
            while until.as_deref().is_none_or(|until| after.as_deref() < Some(until)) {
                let mut names = self.list(node, dir, after.as_deref(), BATCH).await?;
                if let Some((name, _)) = names.iter().find(|(name, _)| offsets::before(dir, name) == offset) {
                    self.recent.note_sought(dir, name[..].into());
                    return Ok(Some(name[..].into()));
                }
                let Some((last, _)) = names.pop() else { break };
                (after, is_empty) = (Some(last), false);
                shoal_env::yield_now().await;
            }
        }
        if is_empty { Ok(None) } else { Err(LOST) }
    }

    async fn list(
        &mut self,
        node: &Node,
        dir: Ino,
        after: Option<&[u8]>,
        most: usize,
    ) -> Result<Vec<(Vec<u8>, Entry)>> {
        if self.taken.budget().used() > MOST_BYTES {
            return Err(Error::TooMuchMemory);
        }
        let names = node.list(&mut self.pass, dir, after, most).await;
        self.charge();
        match names {
            Err(Error::NotFound) => Ok(Vec::new()),
            names => names,
        }
    }

    fn charge(&mut self) {
        let given: usize = self.given.iter().map(|(_, name)| 2 * size_of::<(u64, Name)>() + name.len()).sum();
        self.taken = self.taken.budget().take(self.pass.bytes() + given);
    }
}

/// The greatest name that is less than `name`, which isn't empty and has no NUL.
fn just_before(name: &[u8]) -> Vec<u8> {
    let mut before = name.to_vec();
    before[name.len() - 1] -= 1;
    before.resize(MAX_NAME.max(name.len()), u8::MAX);
    before
}
