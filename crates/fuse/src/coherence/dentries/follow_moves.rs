//! Has the kernel follow the directories that other nodes move, by looking up their new names ourselves. For one that
//! they remove we look up its old name, which the kernel then drops.
//!
//! - **On a notice,** which the rename waits for. `getcwd` makes no request, so nothing later would do.
//! - **Before we give a directory's attributes,** in case that failed. The kernel asks for those before it follows `..`.
//! - **Before the second try of a call** that came across the new name, and may have failed as stale (`coherence/dentries/move_blockers`).
//!
//! If the new parent used to be beneath the directory, the kernel would see a loop and not try again at all.
//! Then we say "stale" for it, and our own lookups, which come from the top, untangle the two.
//!
//! Other calls can fail ours too. So we hold back those that have yet to take their locks, and go on
//! looking for as long as there is any sign of the rest, however long a fault holds one up.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;
use shoal_env::{Instant, Lane};
use shoal_format::Ino;
use shoal_node::{Error, Result, Whereabouts};

use super::move_blockers::Work;
use crate::caller::identity::Asker;
use crate::ops::Mounted;
use crate::reentry::find_mount::ONLY_PATH;
use crate::reentry::open_inode;
use crate::reentry::open_inode::{Target, Trail};
use crate::reentry::own_lookup::Progress;
use crate::{caller, reentry};

/// Our lookup waits for the caller only if we have mistaken what the caller is doing.
const PATIENCE: Duration = Duration::from_secs(1);
/// Likewise, with no sign of anybody else for this long, it is the caller that has the kernel's lock.
/// A renamer that waits for a core gives no sign, so this is about as long as a node may itself be starved.
const QUIET: Duration = Duration::from_secs(3);
const BETWEEN_LOOKS: Duration = Duration::from_millis(1);
/// A wait is counted in these, so that it is longer if we are starved.
const TICK: Duration = Duration::from_millis(20);
/// Or if the signs go on for this long, with no request held up for more than a moment.
const PERSISTENCE: Duration = Duration::from_secs(30);
/// A request is held back for so many pauses at most, since we may be wrong that its caller has no lock.
const HOLDS: u32 = 200;
/// A directory that we miss so often is being moved all the time.
const MISSES: u32 = 64;

impl Mounted {
    /// Comes before the attributes of `ino` are given, and so at the start of every call on a path.
    pub(crate) async fn before_passing(&self, asker: Asker, ino: Ino) -> Result<()> {
        self.lent_names.outwait_overdue(self.node.env().now()).await;
        let has_parent = self.known.has_parent(ino);
        if !has_parent && ino != Ino::ROOT || reentry::is_calling(asker.thread) {
            return Ok(());
        }
        let is_renaming = self.sightings.is_renaming(asker);
        if !is_renaming {
            self.lend_name_if_due(asker.thread, ino).await;
            match self.moves.take_met(asker.thread) {
                Some(moved) => _ = Box::pin(self.put_in_place(moved, asker.thread)).await,
                None => self.hold_back(asker, ino).await,
            }
        }
        if !has_parent || !self.is_left_astray(ino).await? {
            return Ok(());
        }
        // A rename that has looked up both names has followed its paths, and has the locks that we would need.
        if is_renaming && self.node.env().blocking(move || caller::may_be_renaming(asker.thread)).await {
            return Ok(());
        }
        self.sightings.note_failure(asker);
        // Any other call that has locked the directory may be in our way too.
        let here = self.known.place(ino).map(|(_, name)| name).unwrap_or_default();
        let may_climb = self.sightings.has_found_link(asker)
            || self.node.env().blocking(move || caller::may_climb(asker.thread, &here)).await;
        let is_spared = !may_climb && self.sightings.may_hold_lock(asker, Some(ino));
        let is_in_place = !is_spared && Box::pin(self.put_in_place(ino, asker.thread)).await;
        if is_in_place || !may_climb {
            return Ok(());
        }
        tracing::info!(%ino, "the kernel couldn't be made to follow a directory that another node has moved");
        Err(Error::Stale)
    }

    /// For a notice. Returns once the kernel has followed, or has failed to for a lease, like that of a paused node.
    ///
    /// The other node's kernel has its own locks meanwhile. So we don't wait long for a rename of ours, which may wait for those.
    /// The old name then stays behind its cordon until the kernel has followed.
    ///
    /// False if it has tried and failed.
    pub async fn follow_move(self: Arc<Self>, dir: Ino) -> bool {
        if !self.known.has_parent(dir) {
            return true;
        }
        let (mounted, env) = (self.clone(), self.node.env());
        let [(finding, found), (ending, mut ended)] = [(); 2].map(|()| oneshot::channel::<bool>());
        let lease = self.node.lease().1;
        let until = env.now() + lease;
        let cordons = self.known.place(dir).map(|(parent, _)| self.cordons.keep(parent, env.now()));
        env.detach(Lane::Prompt, async move {
            mounted.lent_names.outwait_overdue(mounted.node.env().now()).await;
            let is_astray = mounted.is_left_astray(dir).await;
            let _ = finding.send(is_astray.is_ok());
            let is_in_place = match is_astray {
                Ok(true) => mounted.keep_putting_in_place(dir, until).await,
                found => found.is_ok(),
            };
            mounted.wait_for_droppers().await;
            cordons.into_iter().flatten().for_each(|id| mounted.cordons.end(id));
            let _ = ending.send(is_in_place);
        });
        // So far it needs none of the kernel's locks.
        let is_found = matches!(env.timeout(lease, found).await, Ok(Ok(true)));
        loop {
            match env.timeout(5 * TICK, &mut ended).await {
                Ok(is_in_place) => return is_in_place == Ok(true),
                Err(_) if env.now() >= until => return false,
                Err(_) if self.moves.is_announcing_a_rename() => return is_found,
                Err(_) => {}
            }
        }
    }

    /// A try that fails slowly has met a lock of the kernel's, whose holder may only be starved. One that fails at once has no way there.
    async fn keep_putting_in_place(&self, dir: Ino, until: Instant) -> bool {
        let env = self.node.env();
        loop {
            let began = env.now();
            let is_in_place = self.put_in_place(dir, 0).await;
            if is_in_place || !(began + PATIENCE..until).contains(&env.now()) {
                return is_in_place;
            }
        }
    }

    /// Of any directory, since the lookup for one half of an exchange can drop the other's name.
    async fn wait_for_droppers(&self) {
        for _ in 0..HOLDS {
            if self.droppers.are_none() || self.moves.is_announcing_a_rename() {
                return;
            }
            self.node.env().sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Looks a directory up even if the kernel has been told where it is.
    pub(crate) async fn name_again(&self, dir: Ino) {
        for _ in 0..MISSES {
            if !self.known.has_parent(dir) || self.node.whereabouts(dir).await.is_err() {
                return;
            }
            if let Ok(trail) = self.node.trail(dir).await
                && let Some((step, above)) = trail.split_last()
                && self.look_until_moved(above, step, 0).await != Some(false)
            {
                return;
            }
        }
        // Or each lookup of its old name would have us try again.
        self.known.note_out_of_reach(dir);
    }

    /// For a new connection, when notices may have been lost with the last.
    pub async fn follow_all_moves(self: Arc<Self>) {
        let (directories, mounted) = (self.known.directories(), Arc::downgrade(&self));
        drop(self);
        for dir in directories {
            let Some(mounted) = mounted.upgrade() else { return };
            mounted.follow_move(dir).await;
        }
    }

    /// Like [`Self::is_astray`], but first has the kernel drop the name of a directory that has been removed.
    async fn is_left_astray(&self, dir: Ino) -> Result<bool> {
        let found = self.node.whereabouts(dir).await;
        if found == Err(Error::NotFound) {
            Box::pin(self.drop_name(dir)).await?;
        }
        self.differs_from(found)
    }

    /// A directory that has been removed is nowhere else. Any other error leaves that open.
    fn differs_from(&self, found: Result<Whereabouts>) -> Result<bool> {
        match found {
            Err(Error::NotFound) => Ok(false),
            found => found.map(|dir| self.known.is_astray(&dir)),
        }
    }

    /// Fails if the kernel can't get as far as the name, since its parent can't be read.
    async fn drop_name(&self, dir: Ino) -> Result<()> {
        if let Some((parent, name)) = self.known.place(dir) {
            if self.look_up_own(parent, name).await.progress(self.node.env()).await == Progress::Failed
                && let Err(error @ Error::Disk(_)) = self.node.glance(parent).await
            {
                return Err(error);
            }
            self.known.unname(dir);
        }
        Ok(())
    }

    pub(super) async fn is_astray(&self, dir: Ino) -> Result<bool> {
        self.differs_from(self.node.whereabouts(dir).await)
    }

    async fn hold_back(&self, asker: Asker, dir: Ino) {
        for _ in 0..HOLDS {
            match self.moves.is_clearing(dir) {
                Some(is_old_parent) if !self.sightings.may_hold_lock(asker, is_old_parent.then_some(dir)) => {
                    self.node.env().sleep(BETWEEN_LOOKS).await
                }
                _ => return,
            }
        }
    }

    /// Likewise all the directories above it. `thread` waits in a request, or is 0. False if we failed.
    async fn put_in_place(&self, dir: Ino, thread: u32) -> bool {
        'anew: for _ in 0..MISSES {
            let Ok(trail) = self.node.trail(dir).await else {
                // It has been deleted, or one above it was moved as we climbed.
                match self.is_astray(dir).await {
                    Ok(true) => continue,
                    found => return found.is_ok(),
                }
            };
            for (depth, step) in trail.iter().enumerate().filter(|(_, step)| self.known.is_astray(step)) {
                match self.look_until_moved(&trail[..depth], step, thread).await {
                    Some(true) => {}
                    Some(false) => continue 'anew,
                    None => return self.is_astray(dir).await == Ok(false),
                }
            }
            return true;
        }
        false
    }

    /// False if it is no longer there. `None` if we give up.
    async fn look_until_moved(&self, above: &[Whereabouts], step: &Whereabouts, thread: u32) -> Option<bool> {
        self.late_moves.outwait_survey().await;
        self.pause_lending();
        let (env, mut clearing) = (self.node.env(), None);
        let _following = self.moves.begin(Work::Following(env.now()));
        let trail = Arc::new(Trail::from_iter(above.iter().map(|dir| (dir.parent, dir.name.clone()))));
        let (mut began, mut last_sign) = (env.now(), env.now());
        while env.now() - last_sign < QUIET && env.now() - began < PERSISTENCE {
            let (asked, renames) = (env.now(), self.known.renames(step.ino));
            match self.look_up_ourselves(trail.clone(), step, thread, renames > 0).await? {
                Ok(()) => return Some(self.known.settled(step, renames)),
                // Somebody else may have got it there.
                Err(Errno::STALE) if !self.known.is_astray(step) => return Some(true),
                Err(Errno::STALE) if self.node.whereabouts(step.ino).await.as_ref() == Ok(step) => {}
                Err(_) => return Some(false),
            }
            clearing
                .get_or_insert_with(|| self.moves.begin(Work::Clearing(self.known.former_parents(step.ino))));
            env.sleep(BETWEEN_LOOKS).await;
            let (now, wait) = (env.now(), self.moves.longest_wait(env.now()));
            if wait.unwrap_or_default().max(now - asked) > PATIENCE {
                (began, last_sign) = (now, now);
            } else if wait.is_some() || self.moves.has_changed_since(asked) || self.moves.is_announcing() {
                last_sign = now;
            }
        }
        None
    }

    /// `None` if it waits in the kernel while nothing waits for us.
    async fn look_up_ourselves(
        &self,
        trail: Arc<Trail>,
        step: &Whereabouts,
        thread: u32,
        after_renames: bool,
    ) -> Option<Result<(), Errno>> {
        let (env, name) = (self.node.env(), step.name.clone());
        let parent = Target { ino: step.parent, entrance: self.revoker.entrance.clone(), thread };
        let look = move || {
            let parent = parent.by_any_way(Some(&trail)).ok_or(Errno::NOENT)?;
            if after_renames {
                let _ = openat(&parent, open_inode::name_of_nothing(), ONLY_PATH, Mode::empty());
            }
            reentry::as_passer(|| openat(parent, name, ONLY_PATH | OFlags::NOFOLLOW, Mode::empty()).map(drop))
        };
        let mut looking = pin!(env.blocking(move || reentry::call(look)));
        let mut waited = Duration::ZERO;
        while waited < PATIENCE {
            if let Ok(found) = env.timeout(TICK, &mut looking).await {
                return found;
            }
            let is_excused = self.moves.longest_wait(env.now()).is_some_and(|wait| wait > PATIENCE / 2);
            waited = if is_excused || self.moves.is_announcing() { Duration::ZERO } else { waited + TICK };
        }
        None
    }
}
