//! What searches ask of the leader: pointers, a few matches and directories, and never a lock or a pin.
//!
//! All of it runs on threads of its own, with their own connections to the disks, and mostly on a connection from the
//! node that is kept for it. So it waits for no lock, commit or merge, and delays none.
//!
//! When searches are many or the leader is busy, it sends the nodes to standbys, which run the same code on a copy of its state.

mod connection;
mod directories;
mod followers;
mod following;
mod freshness;
mod matching;
mod recent;
mod resident;
mod siblings;
mod snapshot;
mod upper;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;
use shoal_disk::{Access, Result, Volume};
use shoal_env::{Env, Lane, Mark};
use shoal_format::limits::{MAX_MESSAGE, MAX_QUERY_TAGS};
use shoal_format::wire::{Call, Cost, Reply};
use shoal_format::{CommitNo, Incarnation, Settings, Term, codec};
use tokio::sync::Semaphore;

pub use self::connection::serve;
use self::directories::Directories;
use self::followers::Followers;
pub use self::followers::feed;
use self::following::Colleagues;
pub use self::following::{Followed, follow};
use self::freshness::Freshness;
use self::recent::Recent;
use self::upper::UpperPages;
use crate::view;
use crate::workers::Workers;

/// So many searches at once may have us read the main tree, whose pages later ones will want too. The others get only
/// what is cached, and their nodes read the rest. That bounds what searches of a vast, cold volume cost us.
const READERS: usize = 16;
/// A standby has nothing else to do, and a node would take two more round trips.
const STANDBY_READERS: usize = 128;
/// The most runs that one answer names. Under a backlog each inode may be in thousands.
const MAX_RUNS: usize = 128 << 10;
/// A longer answer is refused. One that no message can hold would cut the connection, and be asked for again.
const MAX_ANSWER: u64 = MAX_MESSAGE as u64 / 2;

pub struct Searches {
    env: Env,
    settings: Settings,
    term: Term,
    role: Role,
    pub threads: SearchThreads,
    published: view::Reader,
    recent: Mutex<Recent>,
    upper: Mutex<UpperPages>,
    pub directories: Directories,
}

enum Role {
    Leader(Followers),
    Follower(Freshness, Colleagues),
}

impl Searches {
    pub fn for_leader(
        env: &Env,
        settings: &Settings,
        term: Term,
        threads: SearchThreads,
        published: view::Reader,
        workers: Arc<Workers>,
    ) -> Arc<Self> {
        let last_commit = published.read().state.accounts.last_commit;
        Self::new(env, settings, term, Role::Leader(Followers::new(workers)), threads, published, last_commit)
    }

    /// We will be told what the commits after `directories_after` do to directories.
    fn new(
        env: &Env,
        settings: &Settings,
        term: Term,
        role: Role,
        threads: SearchThreads,
        published: view::Reader,
        directories_after: CommitNo,
    ) -> Arc<Self> {
        let (env, settings, (recent, upper)) = (env.clone(), settings.clone(), Default::default());
        // A standby has room for six million.
        let share = if let Role::Leader(_) = role { 4 } else { 1 };
        let directories = Directories::new(settings.server_cache_bytes / share, directories_after);
        Arc::new(Self { env, settings, term, role, threads, published, recent, upper, directories })
    }

    fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// A node lays its unsynced changes over our answers. Once it is fenced, those are changes that never happened.
    fn check_member(&self, who: Incarnation) -> io::Result<()> {
        self.published.read().state.accounts.open(who).map(drop).map_err(io::Error::other)
    }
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
        let readers = if let Access::Observer = access { STANDBY_READERS } else { READERS };
        Ok(Self { volumes, turn: AtomicUsize::new(0), readers: Semaphore::new(readers) })
    }

    /// The place of the next thread in [`Lane::Search`].
    pub fn take_turn(&self) -> usize {
        self.turn.fetch_add(1, Relaxed) % self.volumes.len()
    }
}

/// To be run on the thread at `place`. `who` is the caller, unless its session has vouched for it. After an error
/// the connection must end.
pub async fn answer(
    searches: &Searches,
    place: usize,
    who: Option<Incarnation>,
    call: Call,
) -> io::Result<Reply> {
    let meter = Arc::default();
    let volume = &searches.threads.volumes[place].metered(&meter);
    let count = u64::from(matches!(call, Call::Match(_) | Call::Snapshot(_)));
    let (mut is_confirmed, mut _turn) = (false, None);
    match (&searches.role, &call) {
        (Role::Leader(followers), _) => {
            followers.count(searches, count);
            _turn = followers.admit().await;
        }
        (
            _,
            Call::Cache(_) | Call::Locate { view: Some(_), .. } | Call::Directories { view: Some(_), .. },
        ) => {}
        (Role::Follower(freshness, _), _) => {
            let catching_up =
                freshness.catch_up(&searches.env, volume, &searches.published, searches.term, count, &meter);
            (is_confirmed, ()) = futures::join!(catching_up, matching::read_ahead(searches, volume, &call));
        }
    }
    who.map_or(Ok(()), |who| searches.check_member(who))?;
    if count > 0 && searches.is_leader() {
        let published = searches.published.read();
        searches.upper.lock().fetch(&searches.env, &searches.threads.volumes[place], &published);
    }
    // A successor may have acknowledged commits that we know nothing of.
    let confirming = OptionFuture::from(
        (!is_confirmed && needs_confirming(&call))
            .then(|| meter.count(volume.arbiter().lead(), |_| Cost::ROUND_TRIP)),
    );
    let (reply, lead) = futures::join!(look_up(searches, volume, call, is_confirmed), confirming);
    if lead.transpose().map_err(io::Error::other)?.is_some_and(|lead| lead.term > searches.term) {
        return Err(io::Error::other("there is a new leader"));
    }
    let mut reply = reply?;
    if let Some(cost) = reply.cost_mut() {
        *cost = meter.total();
    }
    if codec::size(&reply) > MAX_ANSWER {
        searches.env.mark(Mark::SearchRefused);
        return Ok(Reply::Busy);
    }
    Ok(reply)
}

/// Whether the answer is right only if our term is the latest.
fn needs_confirming(call: &Call) -> bool {
    match call {
        // The view was confirmed when it was first given.
        Call::Locate { view: Some(_), .. } | Call::Directories { view: Some(_), .. } => false,
        // Matches name their term, and the node asks the disk while it waits for them.
        Call::Match(_) | Call::Cache(_) => false,
        _ => true,
    }
}

async fn look_up(searches: &Searches, volume: &Volume, call: Call, is_confirmed: bool) -> io::Result<Reply> {
    Ok(match call {
        // One more is for the files that have no name.
        Call::Snapshot(sought) if sought.len() <= MAX_QUERY_TAGS + 1 => {
            snapshot::take(searches, volume, &sought).await
        }
        Call::Match(asked) if asked.is_sound() => {
            matching::first_matches(searches, volume, asked, is_confirmed).await
        }
        Call::Cache(blocks) => {
            blocks.into_iter().for_each(|(ptr, stored)| volume.accept(ptr, stored));
            Reply::Done
        }
        Call::Directories { dirs, top, view } => {
            matching::directories(searches, volume, dirs, top, view).await
        }
        Call::Locate { ranges, view } => snapshot::locate(searches, volume, &ranges, view).await,
        _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "a malformed search")),
    })
}
