//! Puts `cordons` up, and decides who can't be kept waiting at one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_env::Instant;
use shoal_format::Ino;

use super::local_barrier;
use super::mirror::Place;
use crate::caller;
use crate::caller::identity::Asker;
use crate::ops::Mounted;

/// For those who waited at the last cordon to pass.
const LETTING_IN: Duration = Duration::from_millis(50);
/// A lookup of ours that takes longer has probably met a waiter's lock.
const QUICK_LOOKUP: Duration = Duration::from_millis(3);
/// For a call that could have any lock of the kernel's.
const PATIENCE: Duration = Duration::from_millis(100);

impl Mounted {
    /// Resolves once nobody is on the way to those names.
    pub fn begin_cordon(self: Arc<Self>, id: u64, places: Vec<Place>) -> BoxFuture<'static, ()> {
        self.cordons.plan(id, places.iter().map(|place| place.0).collect(), self.node.env().now());
        async move {
            let (env, cordons) = (self.node.env(), &self.cordons);
            let have_passed = || !places.iter().any(|place| cordons.is_letting_in(place.0, env.now()));
            let _ = env.timeout(LETTING_IN, cordons.changed.when(have_passed)).await;
            cordons.put_up(id);
            let names = Vec::from_iter(places.iter().map(|(parent, name)| (*parent, &name[..])));
            self.clear_ways(0, &names).await;
        }
        .boxed()
    }

    /// Waits while there is a cordon round `dir`. False if the caller, which has waited `since` then, must be let in all the same.
    pub(crate) async fn outwait_cordons(&self, asker: Asker, dir: Ino, since: Instant) -> bool {
        let (env, mut only_looks) = (self.node.env(), None);
        let has_ended = || !self.cordons.are_round(dir, env.now());
        while env.timeout(QUICK_LOOKUP / 2, self.cordons.changed.when(has_ended)).await.is_err() {
            let waited = env.now() - since;
            let is_in_the_way = self.moves.longest_following(env.now()) > QUICK_LOOKUP
                && (self.sightings.may_hold_lock(asker, Some(dir)) || self.sightings.is_renaming(asker));
            if only_looks.is_none() && (is_in_the_way || waited > PATIENCE) {
                only_looks = Some(env.blocking(move || caller::only_looks(asker.thread)).await);
            }
            if only_looks == Some(false) || waited >= local_barrier::LONGEST {
                return false;
            }
        }
        true
    }
}
