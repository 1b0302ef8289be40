//! A standby's part in searches: it keeps a copy of the leader's state while the leader wants it to, and answers from that.
//!
//! Invariant: before it gives a search a new view, it has asked the leader for all changes, and asked *after* the search
//! did. So its answer is one that the leader could have given. One question serves all who are waiting.
//!
//! Any trouble drops the copy and ends the nodes' connections. They go back to the leader.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_disk::recover::HeadStart;
use shoal_disk::{Access, Meter, Volume};
use shoal_env::{Env, FrameReader, Outbox, Side, Signal};
use shoal_format::follow::{CatchUp, Update};
use shoal_format::journal::JournalPos;
use shoal_format::wire::{Cost, Greeting, Purpose};
use shoal_format::{Incarnation, Settings, Term};
use tracing::{debug, info};

use super::followers::standby_for;
use super::{Role, SearchThreads, Searches};
use crate::duty::Duty;
use crate::view::{Publisher, Reader};

/// The questions to the leader, by number.
#[derive(Default)]
pub struct Freshness {
    questions: Mutex<Questions>,
    wanted: Signal,
    answered: Signal,
}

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

    fn hear(&self, chosen: Vec<(String, bool)>) {
        if *self.chosen.lock() != chosen {
            *self.chosen.lock() = chosen;
            self.changed.raise();
        }
    }
}

#[derive(Default)]
struct Questions {
    wanted: u64,
    asked: u64,
    answered: u64,
    searches: u64,
}

impl Freshness {
    /// Returns once the copy has all that the leader had published at the call.
    pub async fn catch_up(&self, searches: u64, meter: &Meter) {
        let (wanted, round_trips) = {
            let questions = &mut *self.questions.lock();
            questions.searches += searches;
            questions.wanted = questions.asked + 1;
            (questions.wanted, questions.wanted - questions.answered)
        };
        self.wanted.raise();
        let answered = self.answered.when(|| self.questions.lock().answered >= wanted);
        meter.count(answered, |()| Cost { round_trips, ..Cost::default() }).await;
    }
}

/// The latest copy. It outlasts the connection, since that is when we may come to lead. Clones share it.
#[derive(Clone, Default)]
pub struct Followed(Arc<Mutex<Option<Copy>>>);

/// With the last batch that it holds, and its leader's term.
type Copy = (Reader, Range<JournalPos>, Term);

impl Followed {
    pub fn has_copy(&self) -> bool {
        self.0.try_lock().is_none_or(|copy| copy.is_some())
    }

    pub fn take(&self) -> Option<HeadStart> {
        let mut latest = self.0.lock();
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
        let connecting = async { env.secure(env.connect(leader).await?, Side::Client).await };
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
        let mut ask = async |question: CatchUp| {
            outbox.queue(&question);
            outbox.write_here();
            env.timeout(settings.lease, reader.read_long::<Update>()).await?
        };
        let Update::Whole { term, state, directories_after } =
            ask(CatchUp { has_state: false, searches: 0 }).await?
        else {
            return Ok(());
        };
        let opening = async {
            let volume = self.observer.reopen(Access::Observer, settings.server_cache_bytes / 2).await?;
            SearchThreads::open(env, &volume, Access::Observer, settings).await
        };
        let threads = env.timeout(settings.lease, opening).await?.map_err(io::Error::other)?;
        let mut publisher = Publisher::new(*state, JournalPos(0), env.now());
        let role = Role::Follower(
            Freshness::default(),
            Colleagues { own_address: self.address.clone(), ..Colleagues::default() },
        );
        let searches =
            Searches::new(env, settings, term, role, threads, publisher.reader(), directories_after);
        let Role::Follower(Freshness { questions, wanted, answered }, colleagues) = &searches.role else {
            unreachable!()
        };
        info!(event = "answering_searches", term = term.0, "answering searches for the leader");
        self.copy.set(Some(searches.clone()));

        loop {
            let (number, count) = {
                let questions = &mut *questions.lock();
                questions.asked += 1;
                (questions.asked, std::mem::take(&mut questions.searches))
            };
            let Update::Changes { directories, batches, last_batch, chosen } =
                ask(CatchUp { has_state: true, searches: count }).await?
            else {
                self.copy.set(None);
                return Ok(());
            };
            for (commit, changes) in directories.iter().map(|noted| &**noted) {
                searches.directories.alter(*commit, changes);
                searches.directories.remember(*commit, changes.outlines.iter().cloned());
            }
            {
                // Nobody may take the copy while it is between two places.
                let mut latest = self.followed.0.lock();
                *latest = None;
                for batch in batches {
                    publisher.publish(&batch, JournalPos(0), env.now()).map_err(io::Error::other)?;
                }
                *latest = Some((publisher.reader(), last_batch, term));
            }
            questions.lock().answered = number;
            answered.raise();
            colleagues.hear(chosen);
            let _ = env.timeout(settings.heartbeat, wanted.when(|| questions.lock().wanted > number)).await;
        }
    }
}
