//! What searches ask of the leader: pointers, a few matches and directories, and never a lock or a pin.
//!
//! All of it runs on threads of its own, with their own connections to the disks, and mostly on a connection from the
//! node that is kept for it. So it waits for no lock, commit or merge, and delays none.

mod directories;
mod matching;
mod recent;
mod snapshot;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Access, Result, Volume};
use shoal_env::{Env, Lane};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::wire::{Call, Reply};
use shoal_format::{Settings, Term};
use tokio::sync::Semaphore;

pub use self::directories::Directories;
use self::recent::Recent;
use crate::election::Heartbeat;
use crate::view;

/// So many searches at once may have us read the main tree, whose pages later ones will want too. The others get only
/// what is cached, and their nodes read the rest. That bounds what searches of a vast, cold volume cost us.
const READERS: usize = 4;

pub struct Searches {
    pub env: Env,
    pub settings: Settings,
    pub term: Term,
    pub threads: SearchThreads,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub recent: Mutex<Recent>,
    pub directories: Directories,
}

/// Each has its own connections to the disks.
pub struct SearchThreads {
    volumes: Vec<Volume>,
    turn: AtomicUsize,
    readers: Semaphore,
}

impl SearchThreads {
    pub async fn open(env: &Env, volume: &Volume, access: Access, settings: &Settings) -> Result<Self> {
        let open = |place| {
            let volume = volume.clone();
            env.start(Lane::Search(place), async move { volume.open_all_beside(access).await })
        };
        let count = 2 * crate::workers::threads(settings).div_ceil(3) as usize;
        let volumes = try_join_all((0..count).map(open)).await?;
        Ok(Self { volumes, turn: AtomicUsize::new(0), readers: Semaphore::new(READERS) })
    }

    /// The place of the next thread in [`Lane::Search`].
    pub fn take_turn(&self) -> usize {
        self.turn.fetch_add(1, Relaxed) % self.volumes.len()
    }
}

/// To be run on the thread at `place`. An error is the peer's fault.
pub async fn answer(searches: &Searches, place: usize, call: Call) -> io::Result<Reply> {
    let meter = Arc::default();
    let volume = &searches.threads.volumes[place].metered(&meter);
    let mut reply = match call {
        Call::Snapshot(sought) if sought.len() <= MAX_QUERY_TAGS => {
            snapshot::take(searches, volume, &meter, &sought).await
        }
        Call::Match(asked) if asked.is_sound() => matching::first_matches(searches, volume, asked).await,
        Call::Directories { dirs, top, view } => {
            matching::directories(searches, volume, dirs, top, view).await
        }
        Call::Locate { ranges, view } => snapshot::locate(searches, volume, &ranges, view).await,
        _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "a malformed search")),
    };
    if let Some(cost) = reply.cost_mut() {
        *cost = meter.total();
    }
    Ok(reply)
}
