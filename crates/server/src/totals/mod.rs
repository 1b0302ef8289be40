//! Answers questions about the [totals](shoal_format::totals).
//!
//! They hold only commits, and an answer must hold all that any node has done. So every node commits first.

mod recount;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use shoal_disk::Volume;
use shoal_env::{Env, Instant};
use shoal_format::totals::{Answer, Request, Totals};
use shoal_format::wire::Notice;
use shoal_format::{Incarnation, Ino, Settings};

use crate::election::Heartbeat;
use crate::journal::Journal;
use crate::members::{Members, Posted};
use crate::space::Allocator;
use crate::view;

/// The pause after a round of commits, for each that it took. Any user can ask for rounds, and they must not swamp the merging.
const REST_PER_COMMIT: Duration = Duration::from_micros(250);

pub struct Accountant {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub members: Arc<Members>,
    pub rounds: Rounds,
}

/// In a round every node commits. All who come during one share the next.
#[derive(Default)]
pub struct Rounds {
    begun: AtomicU64,
    /// The last that ended, and when another may begin.
    ended: tokio::sync::Mutex<(u64, Instant)>,
}

impl Accountant {
    pub async fn answer(&self, request: Request) -> Answer {
        // A successor may have taken commits.
        self.heartbeat.confirm().await;
        match request {
            Request::Beneath(dir) => {
                self.have_all_commit().await;
                Answer::Beneath(self.look(|totals| totals.beneath(dir)).flatten())
            }
        }
    }

    /// `None` if the volume lacks the feature.
    fn look<T>(&self, look: impl FnOnce(&Totals) -> T) -> Option<T> {
        self.published.read().state.features.totals().map(look)
    }

    /// Until then, no commit's sums may be journalled.
    pub fn is_counting(&self) -> bool {
        self.look(|_| ()).is_some()
    }

    async fn tell_all(&self, notice: Notice) {
        let post = |roster: &mut _| Posted::new(&self.members, roster, Incarnation(0), Ino::VOLUME, notice);
        self.members.with_roster(post).answered().await;
    }

    /// A node that has lost its lease, or can't commit for two, is passed over, and isn't fenced.
    async fn have_all_commit(&self) {
        let too_early = self.rounds.begun.load(SeqCst);
        let mut ended = self.rounds.ended.lock().await;
        if ended.0 > too_early {
            return;
        }
        if ended.1 > self.env.now() {
            self.env.sleep(ended.1 - self.env.now()).await;
        }
        let last_commit = || self.published.read().state.catalog.last_commit.0;
        let (round, before) = (self.rounds.begun.fetch_add(1, SeqCst) + 1, last_commit());
        let _ = self.env.timeout(2 * self.settings.lease, self.tell_all(Notice::Counting)).await;
        let rest = REST_PER_COMMIT.mul_f64((last_commit() - before) as f64);
        *ended = (round, self.env.now() + rest.min(self.settings.heartbeat));
    }
}
