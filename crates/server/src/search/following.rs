//! A standby's part in searches: it keeps a copy of the leader's state while the leader wants it to, and answers from that.
//!
//! Before it gives a search a new view, it makes sure that the copy is [fresh](super::freshness).
//!
//! Any trouble drops the copy and ends the nodes' connections. They go back to the leader.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use shoal_disk::recover::HeadStart;
use shoal_disk::{Access, Volume};
use shoal_env::{Delivery, Env, FrameReader, Outbox, Side, Signal};
use shoal_format::follow::{CatchUp, Changes, Update};
use shoal_format::journal::JournalPos;
use shoal_format::record::Record;
use shoal_format::wire::{Greeting, Purpose};
use shoal_format::{Incarnation, Settings, Term};
use tracing::{debug, info};

use super::followers::standby_for;
use super::freshness::Freshness;
use super::resident::{self, Estate, Resident};
use super::{Role, SearchThreads, Searches, siblings};
use crate::duty::Duty;
use crate::election::Fitness;
use crate::view::{Publisher, Reader};

/// Which standbys the leader has chosen to answer searches, as of its last word.
#[derive(Default)]
pub struct Colleagues {
    own_address: String,
    chosen: Mutex<Vec<(String, bool)>>,
    changed: Signal,
}

impl Colleagues {
    /// Waits until another standby is to answer `who`, and is ready.
    pub async fn other_for(&self, who: Incarnation) -> String {
        let other = || standby_for(who, &self.chosen.lock()).filter(|address| *address != self.own_address);
        self.changed.until(other).await
    }

    fn is_chosen(&self) -> bool {
        self.chosen.lock().iter().any(|(address, _)| *address == self.own_address)
    }

    /// Says whether that is news.
    fn hear(&self, chosen: Vec<(String, bool)>) -> bool {
        let is_news = *self.chosen.lock() != chosen;
        if is_news {
            *self.chosen.lock() = chosen;
            self.changed.raise();
        }
        is_news
    }
}

/// The latest copy. It outlasts the connection, since that is when we may come to lead. Clones share it.
#[derive(Clone, Default)]
pub struct Followed {
    latest: Arc<Mutex<Option<Copy>>>,
    /// We answer searches, and a standby that doesn't has a copy too.
    is_better_spared: Arc<AtomicBool>,
    estate: Estate,
}

/// With the last batch that it holds, and its leader's term.
type Copy = (Reader, Range<JournalPos>, Term);

impl Followed {
    pub fn fitness(&self) -> Fitness {
        if self.is_better_spared.load(Relaxed) {
            Fitness::Searching
        } else if self.latest.try_lock().is_none_or(|copy| copy.is_some()) {
            Fitness::HasCopy
        } else {
            Fitness::LacksCopy
        }
    }

    pub fn take(&self) -> Option<HeadStart> {
        let mut latest = self.latest.lock();
        let (copy, last_batch, term) = latest.take()?;
        let state = copy.read().state.clone();
        Some(HeadStart { state, last_batch, term })
    }
}

/// Follows whoever leads, until it is dropped. `copy` has what to answer from, while there is any.
pub async fn follow(
    env: Env,
    settings: Settings,
    observer: Volume,
    address: String,
    copy: Arc<Duty<Searches>>,
    followed: Followed,
) {
    Follower { env, settings, observer, address, copy, followed }.run().await
}

struct Follower {
    env: Env,
    settings: Settings,
    observer: Volume,
    address: String,
    copy: Arc<Duty<Searches>>,
    followed: Followed,
}

impl Follower {
    async fn run(self) {
        loop {
            let lead = self.observer.arbiter().lead().await.unwrap_or_default();
            if let Some(leader) = lead.address.filter(|leader| *leader != self.address) {
                let Err(why) = self.connect(&leader).await;
                debug!("not following {leader}: {why}");
                self.copy.set(None);
            }
            // Sending the whole state is dear, so a follower that keeps failing must not ask for it often.
            self.env.sleep(self.settings.leader_timeout).await;
        }
    }

    async fn connect(&self, leader: &str) -> io::Result<Infallible> {
        let Self { env, settings, .. } = self;
        let connecting = async {
            let stream = env.connect(leader).await?;
            Delivery::of(&stream).retransmit_soon();
            env.secure(stream, Side::Client).await
        };
        let agreeing = shoal_env::handshake::as_client(env, env.timeout(settings.lease, connecting).await??);
        let (mut reader, outbox, writing) = env.timeout(settings.lease, agreeing).await??;
        let following = async {
            let purpose = Purpose::Follow { address: self.address.clone() };
            outbox.send(&self.observer.hello(purpose));
            let Greeting::Searching = env.timeout(settings.lease, reader.read()).await?? else {
                return Err(io::Error::other("it declined"));
            };
            loop {
                self.follow_if_wanted(&mut reader, &outbox).await?;
                env.sleep(settings.heartbeat).await;
            }
        };
        tokio::select! {
            biased;
            ended = following => ended,
            written = writing => written.and(Err(io::ErrorKind::ConnectionAborted.into())),
        }
    }

    /// Returns when the leader has no use for us.
    async fn follow_if_wanted(&self, reader: &mut FrameReader, outbox: &Outbox) -> io::Result<()> {
        let Self { env, settings, .. } = self;
        let legacy = || self.followed.estate.lock().upgrade();
        let ask = |has_state, searches| {
            outbox.queue(&CatchUp { has_state, searches, has_pages_of: legacy().map(|legacy| legacy.term) });
            outbox.write_here();
        };
        let mut hear = async || env.timeout(settings.lease, reader.read_long::<Update>()).await?;
        ask(false, 0);
        let Update::Whole { term, state, last_batch, directories_after } = hear().await? else {
            return Ok(());
        };
        let opening = async {
            let volume = match legacy() {
                Some(legacy) => legacy.volume.open_beside(Access::Observer).await?,
                None => self.observer.reopen(Access::Observer, settings.server_cache_bytes / 2).await?,
            };
            let apart = volume.clone();
            let apart =
                env.start(resident::LANE, async move { apart.open_all_beside(Access::Observer).await });
            futures::try_join!(SearchThreads::open(env, &volume, Access::Observer, settings), apart)
        };
        let (threads, apart) = env.timeout(settings.lease, opening).await?.map_err(io::Error::other)?;
        let heir = (term, self.followed.estate.clone());
        let resident = Resident::new(env, settings, apart.clone(), state.catalog.last_commit, heir);
        crate::keys::heed(env, &state);
        let mut publisher = Publisher::new(*state, last_batch.end, env.now());
        let role = Role::Follower(
            Freshness::new(last_batch.end),
            Colleagues { own_address: self.address.clone(), ..Colleagues::default() },
        );
        *self.followed.latest.lock() = Some((publisher.reader(), last_batch, term));
        let searches =
            Searches::new(env, settings, term, role, threads, publisher.reader(), directories_after);
        let Role::Follower(freshness, colleagues) = &searches.role else { unreachable!() };
        info!(event = "answering_searches", term = term.0, "answering searches for the leader");
        self.copy.set(Some(searches.clone()));
        let reader_ahead = searches.clone();
        let _reading =
            env.start(resident::LANE, async move { siblings::read_ahead(&reader_ahead, &apart).await });

        let hearing = async {
            while let Update::Changes(Changes {
                directories,
                batches,
                published,
                is_answer,
                chosen,
                has_spare,
            }) = hear().await?
            {
                for (commit, changes) in directories.iter().map(|noted| &**noted) {
                    searches.directories.alter(*commit, changes);
                    searches.directories.remember(*commit, changes.outlines.iter().cloned());
                }
                if colleagues.hear(chosen) {
                    resident.review();
                }
                self.followed.is_better_spared.store(has_spare && colleagues.is_chosen(), Relaxed);
                batches.iter().for_each(|batch| resident.foresee(&batch.records, colleagues.is_chosen()));
                freshness.hear(batches, published, is_answer);
            }
            self.copy.set(None);
            Ok(())
        };
        let applying = freshness.apply_all(|batch| {
            // Nobody may take the copy while it is between two places.
            let mut latest = self.followed.latest.lock();
            *latest = None;
            crate::keys::observe(env, &batch.records);
            publisher.publish(&batch.records, batch.place.end, env.now()).map_err(io::Error::other)?;
            *latest = Some((publisher.reader(), batch.place.clone(), term));
            if batch.records.iter().any(|it| matches!(it, Record::Merged { .. } | Record::Compacted { .. })) {
                resident.review();
            }
            Ok(())
        });
        let asking = async {
            loop {
                freshness.ask(|searches| ask(true, searches)).await;
                let _ = env.timeout(settings.heartbeat, freshness.until_question_is_wanted()).await;
            }
        };
        tokio::select! {
            biased;
            ended = hearing => ended,
            error = applying => Err(error),
            never = asking => never,
            never = resident.keep_up(&searches.published, || colleagues.is_chosen()) => match never {},
        }
    }
}
