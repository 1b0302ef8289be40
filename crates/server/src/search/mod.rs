//! What searches ask of the leader: pointers, a few matches and directories, and never a lock or a pin.

mod directories;
mod fetcher;
mod matching;
mod snapshot;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Access, Meter, Result, Volume};
use shoal_env::{Env, Lane};
use shoal_format::Settings;

pub use self::directories::Directories;
use self::fetcher::Fetcher;
pub use self::matching::{directories, first_matches};
pub use self::snapshot::{locate, take};
use crate::compact::ChunkFilters;
use crate::election::Heartbeat;
use crate::view;

pub struct Searches {
    pub env: Env,
    pub settings: Settings,
    /// For its cache of pages.
    pub volume: Volume,
    /// For the reads that a session's own thread makes.
    pub prompt_volume: Volume,
    pub threads: SearchThreads,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub chunk_filters: Arc<ChunkFilters>,
    pub fetcher: Mutex<Fetcher>,
    pub directories: Directories,
}

/// Each has its own connections to the disks, and searches take them in turn.
pub struct SearchThreads {
    volumes: Vec<Volume>,
    turn: AtomicUsize,
}

impl SearchThreads {
    pub async fn open(env: &Env, volume: &Volume, access: Access, settings: &Settings) -> Result<Self> {
        let open = |place| {
            let volume = volume.clone();
            env.start(Lane::Search(place), async move { volume.open_all_beside(access).await })
        };
        let count = crate::workers::threads(settings).div_ceil(3) as usize;
        Ok(Self { volumes: try_join_all((0..count).map(open)).await?, turn: AtomicUsize::new(0) })
    }

    fn take_turn(&self, meter: &Arc<Meter>) -> (Lane, Volume) {
        let place = self.turn.fetch_add(1, Relaxed) % self.volumes.len();
        (Lane::Search(place), self.volumes[place].metered(meter))
    }
}
