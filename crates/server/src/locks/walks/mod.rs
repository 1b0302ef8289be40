//! Follows a whole path for a node, and locks only its end.
//!
//! A lock on each name and directory on the way would cost a round trip to get, and a recall or a release
//! to be rid of. But a path needs each name to be true only at one moment, and the moments to be in order,
//! as on one machine. And a name that nobody holds exclusively has no uncommitted change, so what is
//! published is true.
//!
//! Invariant: a name is read from what was published after a moment, during the walk, at which nobody
//! held it exclusively. The node keeps nothing of such a name, and believes it only within its lease.
//!
//! What is locked at the end only saves the node from asking. It isn't pinned, and may be recalled at once.
//! A kernel needs a lock on every step, and gets them in the same way (`whole`).

mod whole;

use parking_lot::Mutex;
use shoal_env::Mark;
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::lock::{Intent, LeafRef, Mode, Need};
use shoal_format::wire::{Aim, Found, Walk, Walked};
use shoal_format::{Ino, Key, KeyRange};
use tokio::sync::oneshot;

use super::{Disconnected, Holder, Locks};

/// The intents for a directory, and for a name in it.
const TO_READ: [Intent; 2] = [Intent::Pass, Intent::Read];
const TO_CHANGE: [Intent; 2] = [Intent::Stamp, Intent::Write];

/// One walk, for one request of one node.
struct Walker<'a> {
    locks: &'a Locks,
    holder: Holder,
    id: u64,
    haul: Mutex<Haul>,
}

#[derive(Default)]
struct Haul {
    /// The items under the locks that it has granted, or that the node had.
    found: Vec<Found>,
    unread: Option<LeafRef>,
}

impl Locks {
    /// It stops short at anything unusual, which the node then meets for itself.
    pub async fn walk(&self, holder: Holder, id: u64, walk: Walk) -> Result<Walked, Disconnected> {
        let walker = Walker { locks: self, holder, id, haul: Mutex::default() };
        if let Some(user) = walk.for_user {
            self.env.mark(Mark::PathLocked);
            let handed_on = walker.lock_path(&walk, user, vec![walk.from]).await?;
            let (steps, at) = handed_on.unwrap_or((0, walk.from));
            return Ok(walker.end(steps, at, handed_on.is_some()));
        }
        self.env.mark(Mark::Walk);
        let (mut steps, mut at) = (0, walk.from);
        for name in &walk.names {
            if !self.grants(at) {
                return Ok(walker.end(steps, at, true));
            }
            let aim = if steps + 1 == walk.names.len() { walk.aim } else { Aim::Pass };
            let key = Key::entry(at, name);
            if aim.changes_name() {
                let is_removed = |entry: &Entry| aim == Aim::Remove && entry.file_type != FileType::Directory;
                // A node that holds the name knows more of it than we do.
                if !walker.is_met(&exactly(key.only(), Intent::Write))?
                    && let Some(file) = walker.lock_name(key, TO_CHANGE).await?.filter(is_removed)
                {
                    walker.lock_file(file, Intent::Write).await?;
                }
                break;
            }
            let Some(entry) = walker.follow(key).await? else { break };
            match aim {
                Aim::Read => walker.lock_file(entry, Intent::Pass).await?,
                Aim::Write => walker.lock_file(entry, Intent::Write).await?,
                _ if entry.file_type != FileType::Directory => break,
                _ => {}
            }
            (steps, at) = (steps + 1, entry.ino);
        }
        Ok(walker.end(steps, at, false))
    }
}

fn exactly(range: KeyRange, intent: Intent) -> Need {
    Need { wish: range.clone(), range, intent, is_optional: Default::default() }
}

impl Walker<'_> {
    fn end(self, steps: usize, at: Ino, goes_on: bool) -> Walked {
        let Haul { found, unread } = self.haul.into_inner();
        Walked { steps, at, goes_on, found, unread }
    }

    /// What a name leads to. `None` if it doesn't exist, or if the node itself may have changed it.
    async fn follow(&self, name: Key) -> Result<Option<Entry>, Disconnected> {
        let keys = name.only();
        let (is_settled, is_own) = self.locks.with_holder(self.holder, |state| {
            let is_settled = state.table.is_settled(&keys);
            (is_settled, !is_settled && state.table.serves(self.holder, &name, Intent::Write))
        })?;
        if is_own {
            return Ok(None);
        }
        if !is_settled {
            // The holder commits what it has changed there, and the name is then settled for those who follow.
            self.locks.env.mark(Mark::WalkWaited);
            let (granted, mode) = oneshot::channel();
            self.locks.acquire(
                self.holder,
                self.id,
                vec![exactly(keys.clone(), Intent::Read)],
                Some(granted),
            )?;
            mode.await.map_err(|_| Disconnected)?;
        }
        Ok(self.entry_in(self.locks.read(keys, Mode::Shared).await.as_ref()))
    }

    async fn lock_file(&self, Entry { ino, file_type }: Entry, intent: Intent) -> Result<(), Disconnected> {
        if !self.locks.grants(ino) {
            return Ok(());
        }
        // A deletion needs to know that the file is open nowhere. A directory's names are other nodes' business.
        let wish = if file_type == FileType::Directory { range::body(ino) } else { range::whole(ino) };
        let need = Need { range: range::body(ino), intent, wish, is_optional: Default::default() };
        let (_, mode) = self.acquire([need]).await?;
        // Many paths lead to a directory, so its leaf is worth having here.
        if mode.is_some()
            && file_type != FileType::Directory
            && let Some(leaf) = self.locks.cold_leaf(&range::body(ino)).await
        {
            self.haul.lock().unread = Some(leaf);
        } else {
            let found = self.read_body(ino, mode).await;
            self.haul.lock().found.extend(found);
        }
        Ok(())
    }

    /// Locks a name and its directory with one grant, and gives what the name leads to.
    async fn lock_name(&self, name: Key, intents: [Intent; 2]) -> Result<Option<Entry>, Disconnected> {
        let of_dir = exactly(range::body(name.ino), intents[0]);
        let of_name = exactly(name.only(), intents[1]);
        let ([lacks_dir, lacks_name], first_mode) = self.acquire([of_dir, of_name]).await?;
        if lacks_name && !lacks_dir && first_mode.is_none() {
            // The grant says that the name is vacant.
            return Ok(None);
        }
        let dir_mode = first_mode.filter(|_| lacks_dir);
        let (dir, name) =
            futures::join!(self.read_body(name.ino, dir_mode), self.locks.read(name.only(), Mode::Shared));
        let entry = self.entry_in(name.as_ref());
        self.haul.lock().found.extend(dir.into_iter().chain(name));
        Ok(entry)
    }

    fn is_met(&self, need: &Need) -> Result<bool, Disconnected> {
        self.locks
            .with_holder(self.holder, |state| state.table.serves(self.holder, &need.range.start, need.intent))
    }

    /// Asks for those of `needs` that the node lacks, with one turn at the mutex, and waits until the grant is on its way.
    /// Gives which it lacked, and the mode of the first of them if there is anything to read there.
    async fn acquire<const N: usize>(
        &self,
        needs: [Need; N],
    ) -> Result<([bool; N], Option<Mode>), Disconnected> {
        let (holder, now, (granted, mode)) = (self.holder, self.locks.env.now(), oneshot::channel());
        let lacks = self.locks.with(|state| {
            state.connection(holder)?;
            let lacks =
                needs.each_ref().map(|need| !state.table.serves(holder, &need.range.start, need.intent));
            let lacking = needs.into_iter().zip(lacks).filter_map(|(need, lacks)| lacks.then_some(need));
            let lacking = Vec::from_iter(lacking);
            if let Some(first) = lacking.first() {
                state.connection(holder)?.looks.insert((self.id, first.range.start.clone()), granted);
                state.table.acquire(holder, self.id, lacking, now);
            }
            Ok(lacks)
        })?;
        Ok((lacks, if lacks.contains(&true) { mode.await.map_err(|_| Disconnected)? } else { None }))
    }

    async fn read_body(&self, ino: Ino, mode: Option<Mode>) -> Vec<Found> {
        let Some(mode) = mode else { return Vec::new() };
        self.locks.read_granted(self.holder, range::body(ino), mode).await
    }

    /// Only a number that has been given out may be locked.
    fn entry_in(&self, name: Option<&Found>) -> Option<Entry> {
        let entry = Entry::decode(&name?.items.first()?.1).ok()?;
        (entry.ino < self.locks.published.read().state.accounts.next_ino).then_some(entry)
    }
}
