//! The block store: one shared disk, served over NBD. It knows nothing of files.
//!
//! Besides sectors it keeps what an array's reservations would: who leads, and whose I/O may land.
//! [`shoal_disk::Disk`] says what a client can rely on.
//!
//! A connection goes through `handshake` and is then run by `connection`, which asks the `gate`
//! whether its I/O may land, and has `data` carry it out on the [`Medium`].

mod connection;
mod data;
mod dialect;
mod earlier_release;
mod gate;
mod handshake;
mod medium;
mod offline;
mod rounds;
mod state;

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use shoal_disk::{Device, Traffic};
use shoal_env::{Env, Lane, Listener, Signal, Stream, Timings};
use shoal_format::reservation::accepted_id;

use crate::connection::Connection;
use crate::data::Data;
use crate::earlier_release::EarlierRelease;
use crate::gate::Gate;
pub use crate::medium::{BlockDevice, Files, Forgetful, Medium, Memory};
pub use crate::offline::read_only;
use crate::state::State;

/// What a connection within the process holds in each direction.
const PIPE_BYTES: usize = 256 << 10;

/// Cheap to clone.
#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    gate: Arc<Gate>,
    data: Arc<Data>,
}

/// What every part of a store has at hand.
struct Shared {
    env: Env,
    medium: Arc<dyn Medium>,
    failure: OnceLock<io::Error>,
    failed: Signal,
    traffic: Mutex<Traffic>,
    flushes: Mutex<Timings>,
    earlier_release: EarlierRelease,
}

/// Why a request isn't carried out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Refusal {
    /// With this NBD error.
    Error(u32),
    /// With no answer at all: the connection ends, and its client asks again on another.
    HangUp,
}

impl Shared {
    /// Runs something that changes the medium. The first failure stops the store for good.
    ///
    /// After a failed `fdatasync`, Linux calls the lost pages clean, and a second one would succeed.
    /// Clients still have what they wrote, and send it again to the store that is started next.
    fn must<T>(&self, work: impl FnOnce(&dyn Medium) -> io::Result<T>) -> Result<T, Refusal> {
        if self.failure.get().is_some() {
            return Err(Refusal::HangUp);
        }
        work(&*self.medium).map_err(|error| self.stop(error))
    }

    fn stop(&self, error: io::Error) -> Refusal {
        let why = format!(
            "the store has stopped because its disk failed: {error}; see to that, and start it again"
        );
        if self.failure.set(io::Error::new(error.kind(), why.clone())).is_ok() {
            tracing::error!("{why}");
        }
        self.failed.raise();
        Refusal::HangUp
    }
}

impl Store {
    pub async fn new(env: &Env, medium: Arc<dyn Medium>) -> io::Result<Self> {
        let (ids, starting) = ([env.random(), env.random()], medium.clone());
        let state = env.blocking(move || State::boot(&*starting, ids)).await?;
        let shared = Arc::new(Shared {
            earlier_release: EarlierRelease::new(&*medium),
            env: env.clone(),
            medium,
            failure: OnceLock::new(),
            failed: Signal::default(),
            traffic: Mutex::default(),
            flushes: Mutex::default(),
        });
        let gate = Arc::new(Gate::new(&shared, state));
        Ok(Self { data: Arc::new(Data::new(&shared, &gate)), gate, shared })
    }

    /// Declares that a disk was put back to an earlier state on purpose. It can then be served
    /// again, as a new disk: no client that knew the old one is let in.
    pub fn accept_rollback(env: &Env, medium: &dyn Medium) -> io::Result<()> {
        State::accept_rollback(medium, accepted_id(env.wall_time(), env.random()))
    }

    /// Has it tell whoever asks that this machine has seen the disk further on. It serves all the same.
    pub fn set_outdated(&self) {
        self.gate.is_outdated.store(true, SeqCst);
    }

    /// Has it tell whoever asks that this machine knows the volume only by a later id, until a leader writes.
    pub fn set_has_later_id(&self) {
        self.gate.has_later_id.store(true, SeqCst);
    }

    /// Whether a leader has added to a journal on this disk since the store started.
    pub fn has_new_batch(&self) -> bool {
        self.gate.has_new_batch.load(SeqCst)
    }

    /// Serves until it is dropped, which ends its connections, or until the medium fails.
    pub async fn serve(&self, mut listener: Box<dyn Listener>) -> io::Error {
        self.shared.earlier_release.start_listening(self.shared.env.now());
        let serving = shoal_env::serve(&self.shared.env, &mut *listener, |stream| self.clone().greet(stream));
        tokio::select! {
            biased;
            failure = self.shared.failed.until(|| self.shared.failure.get()) => {
                io::Error::new(failure.kind(), failure.to_string())
            }
            never = serving => match never {},
        }
    }

    pub fn traffic(&self) -> Traffic {
        *self.shared.traffic.lock()
    }

    /// Of the medium. One serves all the clients that are waiting.
    pub fn flushes(&self) -> Timings {
        self.shared.flushes.lock().clone()
    }

    /// The store with no socket between: the same client, over a pipe within the process.
    pub fn device(&self) -> Arc<dyn Device> {
        let store = self.clone();
        shoal_disk::device_over(&self.shared.env, "local", move || {
            let (near, far) = tokio::io::duplex(PIPE_BYTES);
            let greeting = store.clone().greet(Box::new(far));
            store.shared.env.detach(Lane::Prompt, async {
                if let Ok(connection) = greeting.await {
                    connection.await;
                }
            });
            async { Ok(Box::new(near) as Stream) }.boxed()
        })
    }

    /// Does the handshake, and returns the rest of the connection's life.
    async fn greet(self, stream: Stream) -> io::Result<impl Future<Output = ()>> {
        let (stream, session, dialect) = handshake::negotiate(&self.shared, &self.gate, stream).await?;
        Ok(Connection::new(self, stream, session, dialect).run())
    }
}
