//! The block store: one shared disk, served over NBD. It knows nothing of files.
//!
//! Besides sectors it keeps what an array's reservations would: who leads, and whose I/O may land.
//! [`shoal_disk::Disk`] says what a client can rely on.
//!
//! A connection goes through `handshake` and is then run by `connection`, which asks the `gate`
//! whether its I/O may land, and has `data` carry it out on the [`Medium`]. A volume's first disk lets none land until
//! `opening` has had the word of its witnesses. On a LUN that several machines reach, `takeover` decides whose store runs.

mod attendance;
mod connection;
mod data;
mod dialect;
mod earlier_release;
mod gate;
mod handshake;
mod medium;
mod offline;
mod opening;
mod revoked;
mod rounds;
mod state;
pub mod takeover;

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use shoal_disk::witness::Witness;
use shoal_disk::{Device, Traffic, read_label_with_format};
use shoal_env::{Env, Lane, Listener, Signal, Stream, Timings};
use shoal_format::witness::Roster;

use crate::connection::Connection;
use crate::data::Data;
use crate::earlier_release::EarlierRelease;
use crate::gate::Gate;
pub use crate::medium::{BlockDevice, Drive, Files, Forgetful, Medium, Memory};
pub use crate::offline::read_only;
use crate::state::State;
use crate::takeover::Tenure;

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
    /// The process's `--copy`.
    declared_copy: OnceLock<String>,
    is_end_in_doubt: std::sync::atomic::AtomicBool,
    listed_stores: OnceLock<Vec<String>>,
    witness: OnceLock<Witness>,
    failure: OnceLock<io::Error>,
    failed: Signal,
    traffic: Mutex<Traffic>,
    flushes: Mutex<Timings>,
    earlier_release: EarlierRelease,
    /// For one of a pair on a LUN. Nothing is sent to a client without its lease.
    tenure: Option<Tenure>,
}

/// Why a request isn't carried out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Refusal {
    /// With this NBD error.
    Error(u32),
    /// With no answer at all: the connection ends, and its client asks again on another.
    HangUp,
}

async fn until_ended(tenure: Option<&Tenure>) -> io::Error {
    match tenure {
        Some(tenure) => tenure.until_ended().await,
        None => std::future::pending().await,
    }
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

    async fn until_leased(&self) {
        if let Some(tenure) = &self.tenure {
            tenure.clone().until_leased().await;
        }
    }

    fn stop(&self, error: io::Error) -> Refusal {
        let why = match error.kind() {
            io::ErrorKind::ResourceBusy => format!("the store has stopped because {error}"),
            _ => format!(
                "the store has stopped because its disk failed: {error}; see to that, and start it again"
            ),
        };
        if self.failure.set(io::Error::new(error.kind(), why.clone())).is_ok() {
            tracing::error!("{why}");
        }
        self.failed.raise();
        Refusal::HangUp
    }
}

impl Store {
    /// A store for which nobody bears witness. It gives no disk a roster, so those that it makes are always open.
    pub async fn new(env: &Env, medium: Arc<dyn Medium>) -> io::Result<Self> {
        Self::start(env, medium, false, None).await
    }

    /// A store that keeps a volume's first disk closed until that has been vouched for, and saves nothing before. Its own
    /// witness must [attend](Self::attend).
    pub async fn with_roster(env: &Env, medium: Arc<dyn Medium>) -> io::Result<Self> {
        Self::with_tenure(env, medium, None).await
    }

    /// The same. With a tenure it answers only under that one's lease, and stops when that ends.
    pub async fn with_tenure(env: &Env, medium: Arc<dyn Medium>, tenure: Option<Tenure>) -> io::Result<Self> {
        tokio::select! {
            biased;
            why = until_ended(tenure.as_ref()) => Err(why),
            started = Self::start(env, medium, true, tenure.clone()) => started,
        }
    }

    async fn start(
        env: &Env,
        medium: Arc<dyn Medium>,
        keeps_roster: bool,
        tenure: Option<Tenure>,
    ) -> io::Result<Self> {
        let (disk, starting) = (env.random(), medium.clone());
        let (state, relatives) = env.blocking(move || State::find(&*starting, disk)).await?;
        env.revocations().add(state.revoked.iter().copied());
        let shared = Arc::new(Shared {
            earlier_release: EarlierRelease::new(&*medium),
            env: env.clone(),
            medium,
            tenure,
            declared_copy: OnceLock::new(),
            is_end_in_doubt: false.into(),
            listed_stores: OnceLock::new(),
            witness: OnceLock::new(),
            failure: OnceLock::new(),
            failed: Signal::default(),
            traffic: Mutex::default(),
            flushes: Mutex::default(),
        });
        let gate = Arc::new(Gate::new(&shared, state, relatives, keeps_roster));
        shared.tenure.iter().for_each(|tenure| tenure.report_on(&gate));
        let store = Self { data: Arc::new(Data::new(&shared, &gate)), gate, shared };
        if keeps_roster && store.gate.roll_call().is_none_or(|call| call.roster.members.is_empty()) {
            store.close_if_first().await.map_err(io::Error::other)?;
        }
        let started = match store.gate.roll_call() {
            Some(_) => store.gate.advance().await,
            None => store.gate.boot().await,
        };
        match started {
            Ok(()) => Ok(store),
            Err(_) => Err(store.failure().await),
        }
    }

    /// A first disk from before there were rosters gets an empty one, until its first witnesses have signed.
    async fn close_if_first(&self) -> shoal_disk::Result<()> {
        let disk = self.device().open_as_witness().await?;
        if let Ok((label, format)) = read_label_with_format(&*disk).await?
            && label.index == 0
        {
            let inner = &mut *self.gate.inner.lock();
            inner.attendance.upgrade = Some(format);
            inner.state.roster = Some(Roster::empty(label.volume, 0));
        }
        Ok(())
    }

    /// The operator's word that the disk is meant for the copy with this name. No claim of a copy is taken without it,
    /// since nothing else tells a copy from an original that was moved. The volume itself then never uses the disk.
    pub fn declare_copy(&self, name: &str) {
        self.shared.declared_copy.get_or_init(|| name.into());
    }

    /// Tells servers and claims that the disk may be half a copy, so that they read the volume before it opens.
    pub fn doubt_end(&self) {
        self.shared.is_end_in_doubt.store(true, SeqCst);
    }

    /// The addresses that the configuration lists. A further disk's store looks for the first there too.
    pub fn list_stores(&self, addresses: &[String]) {
        self.shared.listed_stores.get_or_init(|| addresses.into());
    }

    /// Returns once a leader or a node has opened the disk, with the name of the copy that it belongs to.
    pub async fn until_led(&self) -> Option<String> {
        self.gate.changed.when(|| self.gate.has_had_writer.load(SeqCst)).await;
        let copy = self.gate.inner.lock().state.copy.clone();
        self.shared.declared_copy.get().cloned().or(copy.map(|copy| copy.name))
    }

    async fn failure(&self) -> io::Error {
        let failure = self.shared.failed.until(|| self.shared.failure.get()).await;
        io::Error::new(failure.kind(), failure.to_string())
    }

    /// Has the store's own witness attend, once the disk is a volume's first. It ends only if the store does.
    pub async fn attend(&self, witness: &Witness) -> shoal_disk::Error {
        self.shared.witness.get_or_init(|| witness.clone());
        self.gate.changed.when(|| self.gate.roll_call().is_some()).await;
        match self.device().open_as_witness().await {
            Ok(disk) => witness.attend_own(&*disk).await,
            Err(error) => error,
        }
    }

    /// Serves until it is dropped, which ends its connections, or until the medium fails.
    pub async fn serve(&self, mut listener: Box<dyn Listener>) -> io::Error {
        self.shared.earlier_release.start_listening(self.shared.env.now());
        let _asking = revoked::catch_up(self);
        let serving =
            shoal_env::serve(&self.shared.env, &mut *listener, |stream| self.clone().greet(stream, false));
        tokio::select! {
            biased;
            why = until_ended(self.shared.tenure.as_ref()) => {
                self.shared.stop(why);
                self.failure().await
            }
            failure = self.failure() => failure,
            never = serving => match never {},
        }
    }

    /// Returns once nothing more can be written to the medium.
    pub async fn halt(&self) {
        self.shared.failure.get_or_init(|| io::Error::other("the store has stopped"));
        self.shared.failed.raise();
        self.data.drain().await;
        let _ = self.gate.save().await;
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
            let greeting = store.clone().greet(Box::new(far), true);
            store.shared.env.detach(Lane::Prompt, async {
                if let Ok(connection) = greeting.await {
                    connection.await;
                }
            });
            async { Ok(Box::new(near) as Stream) }.boxed()
        })
    }

    /// Does the handshake, and returns the rest of the connection's life.
    async fn greet(self, stream: Stream, is_local: bool) -> io::Result<impl Future<Output = ()>> {
        let listening = self.shared.tenure.clone().filter(|_| !is_local && shoal_env::is_remote(&stream));
        let (stream, session, dialect) =
            handshake::negotiate(&self.shared, &self.gate, stream, is_local).await?;
        Ok(Connection::new(self, stream, session, dialect, listening).run())
    }
}
