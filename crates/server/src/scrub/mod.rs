//! Reads the whole volume in the background, so that damage is found before anybody needs the block.
//!
//! A pass can take months, so it holds no snapshot: each short [`step`] starts from the latest state. The cursor and the
//! list of damaged files are journalled, and the next leader goes on from there.

mod step;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_disk::{Access, Error, Result, Volume};
use shoal_env::{Env, Instant, Mark};
use shoal_format::record::Record;
use shoal_format::scrub::{Cursor, Pass, Scrub};
use shoal_format::state::State;
use shoal_format::status::ScrubStatus;
use shoal_format::wire::Objection;
use shoal_format::{CommitNo, Settings, Timestamp};
use tracing::{info, warn};

use self::step::Reader;
use crate::backlog::Backlog;
use crate::compact::Compactor;
use crate::damaged_data::DamagedData;
use crate::journal::Journal;
use crate::merge::Merger;
use crate::space::Allocator;
use crate::view;

/// A new leader repeats the work of at most so many heartbeats.
const BEATS_PER_RECORD: u32 = 40;

pub struct Scrubber {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub backlog: Arc<Backlog>,
    pub allocator: Arc<Allocator>,
    pub merger: Arc<Merger>,
    pub compactor: Arc<Compactor>,
    pub damaged_data: Arc<DamagedData>,
    /// Ahead of the journal's, and `None` until the volume has the feature.
    pub progress: Mutex<Option<Scrub>>,
}

impl Scrubber {
    fn durable(&self) -> Option<Scrub> {
        self.published.read().state.features.scrub()
    }

    fn with_progress<T>(&self, change: impl FnOnce(&mut Scrub) -> T) -> Option<T> {
        let progress = &mut *self.progress.lock();
        *progress = progress.take().or_else(|| self.durable());
        progress.as_mut().map(change)
    }

    /// Either way, since the date may have been wrong then.
    fn time_since(&self, then: Timestamp) -> Duration {
        Duration::from_nanos(self.env.wall_time().0.abs_diff(then.0).try_into().unwrap_or(u64::MAX))
    }

    fn new_pass(&self) -> Pass {
        info!(event = "scrub_began", "scrubbing the volume");
        let State { accounts, catalog, .. } = &self.published.read().state;
        let (began, cursor) = (self.env.wall_time(), Cursor::Index(CommitNo(0), Vec::new()));
        Pass { began, next_ino: accounts.next_ino, last_commit: catalog.last_commit, cursor, bytes_read: 0 }
    }

    /// An operator's order. Returns once a pass is durably under way, or has ended.
    pub async fn begin(&self) -> Result<(), Objection> {
        let refusal = |why: &str| Objection { why: why.into(), may_pass: false };
        if self.settings.scrub_bytes_per_s == 0 {
            return Err(refusal("scrubbing is off, since the leader's `scrub_bytes_per_s` is 0"));
        }
        let passes = self.with_progress(|scrub| {
            scrub.pass.get_or_insert_with(|| self.new_pass());
            scrub.passes
        });
        let passes =
            passes.ok_or_else(|| refusal("the volume lacks the feature `scrub`; run `shoal upgrade`"))?;
        while self
            .durable()
            .is_none_or(|durable| durable.passes + u64::from(durable.pass.is_some()) <= passes)
        {
            self.env.sleep(self.settings.heartbeat / 8).await;
        }
        Ok(())
    }

    pub fn report(&self) -> Option<ScrubStatus> {
        let seconds = |then| self.time_since(then).as_secs_f64();
        self.with_progress(|Scrub { pass, last, passes, .. }| ScrubStatus {
            bytes_per_s: self.settings.scrub_bytes_per_s,
            running_s: pass.as_ref().map(|pass| seconds(pass.began)),
            bytes_read: pass.as_ref().map_or(0, |pass| pass.bytes_read),
            passes: *passes,
            last_ended_s: last.filter(|_| *passes > 0).map(|(_, ended)| seconds(ended)),
        })
    }

    /// Runs for as long as this server leads.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let (Self { env, settings, .. }, mut reader, mut next_record) = (&*self, None, Instant::default());
        loop {
            let pass = self.with_progress(|scrub| {
                let is_due =
                    scrub.last.is_none_or(|(began, _)| self.time_since(began) >= settings.scrub_interval);
                if is_due && settings.scrub_bytes_per_s > 0 {
                    scrub.pass.get_or_insert_with(|| self.new_pass());
                }
                scrub.damaged = self.damaged_data.sectors();
                scrub.pass.clone()
            });
            self.record(&mut next_record).await?;
            let Some(mut pass) = pass.flatten().filter(|_| settings.scrub_bytes_per_s > 0) else {
                reader = None;
                env.sleep(settings.heartbeat).await;
                continue;
            };
            let stepping = async {
                let reader = match &mut reader {
                    Some(reader) => reader,
                    // With no cache, which would hide damage, and by connections on which nothing else waits.
                    none => none.insert(Reader::new(&self, self.volume.reopen(Access::Observer, 0).await?)),
                };
                reader.step(&mut pass).await
            };
            match stepping.await {
                Ok(true) => _ = self.with_progress(|scrub| scrub.pass = Some(pass)),
                Ok(false) => self.finish(pass),
                // Nothing that a scrub meets is worth the lead.
                Err(why) => {
                    warn!("the scrub is held up: {why}");
                    reader = None;
                    env.sleep(if let Error::Unreachable { .. } = why {
                        settings.lease
                    } else {
                        16 * settings.lease
                    })
                    .await;
                }
            }
        }
    }

    fn finish(&self, Pass { began, bytes_read, .. }: Pass) {
        self.with_progress(|scrub| {
            (scrub.pass, scrub.last, scrub.passes) =
                (None, Some((began, self.env.wall_time())), scrub.passes + 1)
        });
        info!(event = "scrub_ended", bytes_read, took = ?self.time_since(began), "scrubbed the volume");
        self.env.mark(Mark::ScrubEnded);
    }

    /// Journals any news at once, and the cursor alone only when it is `due`.
    async fn record(&self, due: &mut Instant) -> Result<()> {
        let Some((ours, durable)) = self.with_progress(|scrub| scrub.clone()).zip(self.durable()) else {
            return Ok(());
        };
        let has_news = (ours.pass.is_some(), ours.passes, &ours.damaged)
            != (durable.pass.is_some(), durable.passes, &durable.damaged);
        if has_news || ours != durable && self.env.now() >= *due {
            self.journal.append(Record::Scrubbed(ours)).await?;
            *due = self.env.now() + self.settings.heartbeat * BEATS_PER_RECORD;
        }
        Ok(())
    }
}
