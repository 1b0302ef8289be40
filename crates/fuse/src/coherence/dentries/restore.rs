//! Gives a moved directory its name back, by looking that up once each thread that may drop it (`coherence/dentries/dropping_threads`) has run.

use std::sync::{Arc, Weak};
use std::time::Duration;

use shoal_env::{Instant, Lane};
use shoal_format::Ino;
use shoal_node::{Error, Result};

use super::local_barrier;
use super::local_barrier::{Closed, Inside};
use crate::caller::identity::Asker;
use crate::ops::Mounted;
use crate::{caller, reentry};

/// We can't know when a thread outside our process namespace has run. So we look again after each of these.
const PAUSES_FOR_UNSEEN: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
/// And then after this, and twice as long each time.
const FIRST_LONG_PAUSE: Duration = Duration::from_secs(3);
const TIME_TO_FORGET: Duration = Duration::from_millis(100);

impl Mounted {
    /// For a request that `read` answers with the permissions of `ino`, which may be a directory on some path.
    pub async fn through_gate<T, F: Future<Output = Result<T>>>(
        &self,
        asker: Asker,
        ino: Ino,
        read: impl Fn() -> F,
    ) -> (Result<T>, Option<Inside<'_>>) {
        let (env, mut since, mut waiter, mut may_breach) = (self.node.env(), None, None, false);
        loop {
            let answer = read().await;
            let (now, is_ours) = (env.now(), reentry::is_calling(asker.thread));
            if !is_ours && self.late_moves.outwait_survey().await {
                continue;
            }
            // A program may have a lock that the rename needs. Our own passers have none, so they wait for any number of renames.
            let is_let_in = is_ours || since.is_some_and(|since| now - since >= local_barrier::LONGEST);
            if is_let_in && !reentry::is_passing(asker.thread) {
                return (answer, None);
            }
            let began = *since.get_or_insert(now);
            let Some(inside) = self.gates.pass(env, ino, asker.thread).await else { continue };
            if !is_ours && !may_breach && self.cordons.are_round(ino, env.now()) {
                drop(inside);
                waiter.get_or_insert_with(|| self.cordons.wait_at(ino));
                may_breach = !Box::pin(self.outwait_cordons(asker, ino, began)).await;
                continue;
            }
            self.sightings.note_passing(asker, ino);
            return (answer, Some(inside));
        }
    }

    /// Comes before `renamer` takes these names from directories.
    pub(crate) async fn close_gates(&self, renamer: u32, names: &[(Ino, &[u8])]) -> Vec<Closed> {
        self.pause_lending();
        let closed =
            Vec::from_iter(names.iter().map(|(dir, _)| self.gates.close(self.node.env(), *dir, renamer)));
        self.clear_ways(renamer, names).await;
        closed
    }

    /// Returns once all but `renamer` who had come into these directories have looked up their names.
    pub(crate) async fn clear_ways(&self, renamer: u32, names: &[(Ino, &[u8])]) {
        let env = self.node.env();
        let until = env.now() + local_barrier::LONGEST;
        let clearing = async {
            for &(dir, name) in names {
                self.gates.wait_until_clear(dir, name).await;
                let (mut passers, mark) = self.sightings.passers(dir);
                passers.retain(|thread| ![0, renamer].contains(thread));
                if !passers.is_empty() {
                    let (clock, entrance) = (env.clone(), self.revoker.entrance.clone());
                    let sending = move || {
                        for thread in passers {
                            caller::wait_until_it_has_run(thread, || clock.now() < until);
                        }
                        reentry::catch_up(&entrance)
                    };
                    env.blocking(sending).await;
                }
                // Not before, or a second rename there wouldn't wait for them.
                self.sightings.forget_passers(dir, mark);
                self.gates.wait_until_clear(dir, name).await;
            }
        };
        let _ = env.timeout(local_barrier::LONGEST, clearing).await;
    }

    /// Comes first in a lookup.
    pub fn previous_request(&self, asker: Asker) -> Instant {
        self.sightings.last_request(asker)
    }

    /// Comes after a lookup has been answered. `since` is its [`Self::previous_request`].
    pub fn after_lookup(
        self: &Arc<Self>,
        (thread, since): (u32, Instant),
        (dir, name): (Ino, &[u8]),
        answer: Result<Ino>,
    ) {
        let found = match answer {
            Ok(found) => Some(found),
            Err(Error::NotFound) => None,
            // The kernel keeps the name after this error. And if our own lookup fails, another would too.
            Err(error) if error == Error::Interrupted || reentry::is_calling(thread) => return,
            Err(_) => None,
        };
        for (dropped, departure) in self.known.may_be_dropped(&(dir, name.to_vec()), found, thread, since) {
            if self.droppers.note(dropped, thread, departure) {
                self.node.env().detach(Lane::Prompt, self.clone().outlast_droppers(dropped));
            }
        }
        self.known.take_forgotten_departures().for_each(|dir| self.keep_naming(dir));
    }

    async fn outlast_droppers(self: Arc<Self>, dir: Ino) {
        let env = self.node.env();
        while let Some(round) = self.droppers.next_round(dir) {
            if self.node.whereabouts(dir).await.is_ok() {
                if round.threads.contains(&0) {
                    env.detach(Lane::Prompt, Self::outlast_unseen(Arc::downgrade(&self), dir));
                }
                let seen = round.threads.into_iter().filter(|thread| *thread != 0);
                env.blocking(|| seen.for_each(|thread| _ = caller::wait_until_it_has_run(thread, || true)))
                    .await;
                self.name_again(dir).await;
            }
            round.departures.iter().for_each(|departure| _ = departure.over.set(env.now()));
        }
    }

    async fn outlast_unseen(mounted: Weak<Self>, dir: Ino) {
        for pause in PAUSES_FOR_UNSEEN {
            let Some(mounted) = Self::after(&mounted, pause).await else { return };
            mounted.name_again(dir).await;
        }
        mounted.upgrade().inspect(|mounted| mounted.keep_naming(dir));
    }

    /// For a directory whose dropper may run at any time. Looks it up ever less often, for as long as the kernel has it, so that a
    /// name is lost for about as long at most as its dropper was starved. A later call starts afresh.
    fn keep_naming(self: &Arc<Self>, dir: Ino) {
        let Some(doubts) = self.known.doubt(dir) else { return };
        let mounted = Arc::downgrade(self);
        self.node.env().detach(Lane::Prompt, async move {
            let mut pause = FIRST_LONG_PAUSE;
            // A lookup makes the mount busy. So the kernel is first asked to forget the directory, unless that is in use.
            while Self::after(&mounted, pause).await.map(|it| it.revoker.make_way(dir)).is_some()
                && let Some(mounted) = Self::after(&mounted, TIME_TO_FORGET).await
                && mounted.known.doubts(dir) == Some(doubts)
            {
                mounted.name_again(dir).await;
                pause *= 2;
            }
        });
    }

    async fn after(mounted: &Weak<Self>, pause: Duration) -> Option<Arc<Self>> {
        mounted.upgrade().map(|it| it.node.env().sleep(pause))?.await;
        mounted.upgrade()
    }
}
