//! What nodes are told of a disk's removal, and the spans of file data that wait for one of them to move them.
//!
//! A key is only a hint, and is given out once. If its node dies, the next pass finds the span again.

use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant, Signal};
use shoal_format::removal::RemovalNews;
use shoal_format::{Incarnation, Key, Settings};

#[derive(Default)]
pub struct SpansToMove {
    state: Mutex<State>,
    changed: Signal,
}

#[derive(Default)]
struct State {
    news: RemovalNews,
    batch: Option<Vec<Key>>,
    /// Who took the last batch, and when. Two nodes would only take a large file's lock from one another.
    mover: Option<(Incarnation, Instant)>,
}

impl SpansToMove {
    pub fn news(&self) -> RemovalNews {
        let state = self.state.lock();
        RemovalNews { has_spans: state.batch.is_some(), ..state.news }
    }

    pub fn announce(&self, leaving: Option<usize>, tombstones: usize) {
        let state = &mut *self.state.lock();
        state.batch.take_if(|_| leaving != state.news.leaving);
        state.news = RemovalNews { leaving, tombstones, has_spans: false };
    }

    pub fn offer(&self, batch: Vec<Key>) {
        self.state.lock().batch = Some(batch);
        self.changed.raise();
    }

    pub async fn is_taken_within(&self, env: &Env, patience: Duration) -> bool {
        env.timeout(patience, self.changed.when(|| self.state.lock().batch.is_none())).await.is_ok()
    }

    /// Gives none if another node is at it, or none come soon.
    pub async fn take(&self, env: &Env, settings: &Settings, who: Incarnation) -> Vec<Key> {
        let taking = self.changed.until(|| {
            let state = &mut *self.state.lock();
            if state.mover.is_some_and(|(other, when)| other != who && env.now() - when < settings.lease) {
                return Some(Vec::new());
            }
            state.batch.take().inspect(|_| state.mover = Some((who, env.now())))
        });
        let batch = env.timeout(settings.heartbeat, taking).await.unwrap_or_default();
        self.changed.raise();
        batch
    }
}
