//! A standby's port, until it takes over. It tells whoever connects whether it is ready, and counts their knocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant, Listener, Side, Signal};
use shoal_format::nbd::standby;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A standby is ready for this long after it last saw that it could take over.
const READY_TIME: Duration = Duration::from_secs(3);

/// Cheap to clone.
#[derive(Clone)]
pub struct Door(Arc<Inner>);

struct Inner {
    env: Env,
    ready_until: Mutex<Instant>,
    readied: Signal,
    knocks: AtomicU64,
}

impl Door {
    pub fn new(env: &Env) -> Self {
        Self(Arc::new(Inner {
            env: env.clone(),
            ready_until: env.now().into(),
            readied: Signal::default(),
            knocks: 0.into(),
        }))
    }

    pub fn set_ready(&self) {
        *self.0.ready_until.lock() = self.0.env.now() + READY_TIME;
        self.0.readied.raise();
    }

    pub async fn until_ready(&self) {
        self.0.readied.when(|| self.is_ready()).await;
    }

    pub fn is_ready(&self) -> bool {
        self.0.env.now() < *self.0.ready_until.lock()
    }

    pub(super) fn knocks(&self) -> u64 {
        self.0.knocks.load(SeqCst)
    }

    /// Answers at `listener` until `waiting` is done.
    pub async fn keep<T>(&self, listener: &mut dyn Listener, waiting: impl Future<Output = T>) -> T {
        let answering = shoal_env::serve(&self.0.env, listener, |mut stream| {
            let door = self.clone();
            async move {
                stream.write_all(if door.is_ready() { standby::READY } else { standby::NOT_READY }).await?;
                stream.flush().await?;
                // Only the cluster's own machines may make a store take over.
                let mut stream = door.0.env.secure(stream, Side::Server).await?;
                if stream.read_u64().await? == standby::KNOCK {
                    door.0.knocks.fetch_add(1, SeqCst);
                }
                Ok(async {})
            }
        });
        tokio::select! {
            biased;
            done = waiting => done,
            never = answering => match never {},
        }
    }
}
