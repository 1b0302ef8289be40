//! Ends the lead of a server that is alive but serves nobody, because one of its threads stands still.
//!
//! The heartbeat has a thread of its own, and would keep the standbys away for ever. So that thread keeps asking all
//! those that nodes depend on for a sign of life, and stops beating if one gives none.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{join, join_all};
use futures::{FutureExt, StreamExt};
use shoal_env::{Lane, Mark};
use tracing::error;

use crate::locks;
use crate::sessions::Parts;

/// It waits two leases, within these bounds. A short lease is no reason to depose a leader that is only busy.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(15));

/// Returns once a thread has stood still. Its caller accepts connections, and so is watched too.
pub async fn run(parts: Arc<Parts>) {
    let (ask, asked) = mpsc::unbounded::<oneshot::Sender<()>>();
    let watching = parts.env.start(Lane::Prompt, watch(parts.clone(), ask));
    join(watching, asked.for_each(async |answer| _ = answer.send(()))).await;
}

async fn watch(parts: Arc<Parts>, ask: mpsc::UnboundedSender<oneshot::Sender<()>>) {
    let Parts { env, settings, .. } = &*parts;
    let patience = (2 * settings.lease).clamp(PATIENCE.0, PATIENCE.1);
    loop {
        env.sleep(patience / 8).await;
        let threads = (0..env.prompt_threads()).map(|place| env.start(Lane::PromptOn(place), async {}));
        let mutexes = env.start(locks::LANE, {
            let parts = parts.clone();
            async move { parts.members.with_roster(|_| parts.locks.await_mutex()) }
        });
        let (answer, caller) = oneshot::channel();
        let _ = ask.unbounded_send(answer);
        let mut signs = futures::future::join3(join_all(threads), mutexes, caller).boxed();
        // Counted in looks, so that a pause of the whole process isn't held against any thread.
        let mut looks = 0;
        while env.timeout(patience / 8, &mut signs).await.is_err() {
            looks += 1;
            if looks == 8 {
                parts.heartbeat.halt();
                env.mark(Mark::LeaderStalled);
                return error!(
                    event = "leader_stalled",
                    "a thread stands still; letting another server lead"
                );
            }
        }
    }
}
