//! A standby's end of its connection to the leader: it offers to grant locks, and keeps the copy of the state for that.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use shoal_disk::{Access, Volume};
use shoal_env::{Env, FrameReader, Lane, Outbox, Side};
use shoal_format::journal::JournalPos;
use shoal_format::spread::{Report, Word};
use shoal_format::state::State;
use shoal_format::wire::Purpose;
use shoal_format::{Settings, Term};
use tokio::sync::mpsc;
use tracing::{debug, info};

use super::LockServer;
use crate::duty::Duty;
use crate::locks::{self, broken};
use crate::view::Publisher;

/// Offers itself to whoever leads, until it is dropped. `duty` has the lock server, while we are one.
pub async fn offer(
    env: Env,
    settings: Settings,
    observer: Volume,
    address: String,
    duty: Arc<Duty<LockServer>>,
) {
    let offer = Offer { env, settings, observer, address, duty };
    loop {
        // An offer that has lasted is renewed at once, or a map that is made just then would lack us.
        let pause = offer.env.sleep(offer.settings.leader_timeout);
        let lead = offer.observer.arbiter().lead().await.unwrap_or_default();
        if let Some(leader) = lead.address.filter(|leader| *leader != offer.address) {
            let Err(why) = offer.connect(&leader, lead.term).await;
            debug!("granting no locks for {leader}: {why}");
            offer.duty.set(None);
        }
        pause.await;
    }
}

struct Offer {
    env: Env,
    settings: Settings,
    observer: Volume,
    address: String,
    duty: Arc<Duty<LockServer>>,
}

impl Offer {
    async fn connect(&self, leader: &str, term: Term) -> io::Result<Infallible> {
        let Self { env, settings, .. } = self;
        let connecting = async { env.secure(env.connect(leader).await?, Side::Client).await };
        let agreeing = shoal_env::handshake::as_client(env, env.timeout(settings.lease, connecting).await??);
        let (mut reader, outbox, writing) = env.timeout(settings.lease, agreeing).await??;
        let conversing = async {
            let purpose = Purpose::ServeLocks { address: self.address.clone() };
            outbox.send(&self.observer.hello(purpose));
            // Nothing is sent until we are needed, so a connection that has died would never show it.
            let Word::State(state) = env.timeout(settings.absence_timeout, reader.read_long()).await?? else {
                return Err(broken("the state must come first"));
            };
            self.serve(*state, &mut reader, &outbox).await
        };
        let replaced = async {
            while self.observer.arbiter().lead().await.map_err(io::Error::other)?.term <= term {
                env.sleep(settings.leader_timeout).await;
            }
            Err(io::Error::other("it was replaced"))
        };
        tokio::select! {
            biased;
            ended = conversing => ended,
            written = writing => written.and(Err(io::ErrorKind::ConnectionAborted.into())),
            ended = replaced => ended,
        }
    }

    async fn serve(&self, state: State, reader: &mut FrameReader, outbox: &Outbox) -> io::Result<Infallible> {
        let Self { env, settings, .. } = self;
        let opening = async {
            let volume = self.observer.reopen(Access::Observer, settings.server_cache_bytes / 2).await?;
            volume.open_all_beside(Access::Observer).await.map(|prompt_volume| [volume, prompt_volume])
        };
        let volumes = env.timeout(settings.lease, opening).await?.map_err(io::Error::other)?;
        crate::keys::heed(env, &state);
        let mut publisher = Publisher::new(state, JournalPos(0), env.now());
        outbox.send(&Report::Ready);
        let mut next_word = async || env.timeout(2 * settings.lease, reader.read()).await?;
        let (map, place) = loop {
            match next_word().await? {
                Word::Batch(batch) => {
                    crate::keys::observe(env, &batch);
                    drop(publisher.publish(&batch, JournalPos(0), env.now()).map_err(broken)?)
                }
                Word::Begin { map, place } if map.is_sound() && place < map.servers.len() => {
                    break (map, place);
                }
                _ => return Err(broken("the map must come next")),
            }
        };

        let prompt_volume = volumes[1].clone();
        let server = Arc::new(LockServer::new(env, settings, publisher.reader(), volumes, map, place));
        let catching_up = env.start(locks::LANE, server.locks.clone().run());
        let filtering = env.start(Lane::Bulk, server.locks.clone().build_name_filters());
        info!(event = "granting_locks", "granting locks for the leader");
        self.duty.set(Some(server.clone()));

        let (rounds, mut asked) = mpsc::channel(1);
        let reading = async {
            loop {
                match next_word().await? {
                    Word::Batch(batch) => {
                        publisher.publish(&batch, JournalPos(0), env.now()).map_err(broken)?;
                        crate::keys::observe(env, &batch);
                        server.observe(&batch);
                    }
                    Word::Round { silent, last_disk } => {
                        rounds.try_send((silent, last_disk)).map_err(broken)?
                    }
                    Word::WhoHasOpen(ino) => outbox.send(&Report::Openers(server.openers(ino))),
                    Word::TakeFrom(who) => server.take_from(who),
                    Word::StopTaking(declaration) => {
                        outbox.send(&Report::Forfeited(server.stop_taking(&declaration)))
                    }
                    Word::State(_) | Word::Begin { .. } => return Err(broken("we have begun already")),
                }
            }
        };
        let reporting = async {
            loop {
                let (silent, last_disk) = asked.recv().await.expect("the sender is still here");
                // Without a disk our reads would hang, and the nodes that wait for them.
                prompt_volume.reach(last_disk).await.map_err(io::Error::other)?;
                let disks = Vec::from_iter(prompt_volume.disks().map(|disk| disk.lead()));
                try_join_all(disks).await.map_err(io::Error::other)?;
                outbox.send(&Report::Round(server.round(&silent).await));
            }
        };
        tokio::select! {
            biased;
            failed = reading => failed,
            failed = reporting => failed,
            Err(error) = catching_up => Err(io::Error::other(error)),
            Err(error) = filtering => Err(io::Error::other(error)),
        }
    }
}
