//! A standby's work: it does the leader's jobs for as long as the leader will have it.
//!
//! Any trouble ends the connection, and with it the incarnation and all its unfinished jobs. Nothing needs
//! tidying here, since the leader takes the space back.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_disk::{Access, Error, Volume};
use shoal_env::handshake::WrongVersion;
use shoal_env::{Env, FrameReader, Lane, Mark, Outbox, Side};
use shoal_format::features::Outdated;
use shoal_format::limits::OLDEST_PROTOCOL;
use shoal_format::settings::Misdeed;
use shoal_format::wire::{Greeting, Purpose};
use shoal_format::work::{FromHelper, Job, Product, ToHelper};
use shoal_format::{Settings, Term};
use tracing::debug;

use super::stock::{Borrowed, Stock};
use super::{Links, do_job, misdeeds, threads};
use crate::space::Need;

/// A server that one leader keeps dismissing waits twice as long each time, up to so many heartbeats. Each of its
/// attempts may hold a few shards up.
const LONGEST_PAUSE: u32 = 256;

/// Helps whoever leads, until it is dropped. It ends if a server of our release could never take that leader's place.
pub async fn help(env: &Env, settings: &Settings, observer: &Volume, address: &str) -> Error {
    let (mut term, mut pause, mut beats_left) = (Term::default(), 1, 0);
    loop {
        let lead = observer.arbiter().lead().await.unwrap_or_default();
        if std::mem::replace(&mut term, lead.term) != lead.term {
            (pause, beats_left) = (1, 0);
        }
        if let Some(leader) = lead.address.filter(|leader| leader != address && beats_left == 0) {
            let (began, mut was_hired) = (env.now(), false);
            let Err(why) = offer(env, settings, observer, &leader, address, &mut was_hired).await;
            debug!("not helping {leader}: {why}");
            if let Some(error) = unfit_to_lead(&leader, why) {
                return error;
            }
            let has_lasted = env.now() - began > settings.heartbeat * LONGEST_PAUSE;
            pause = if has_lasted { 1 } else { (pause << u32::from(was_hired)).min(LONGEST_PAUSE) };
            beats_left = pause;
        }
        env.sleep(settings.heartbeat).await;
        beats_left = beats_left.saturating_sub(1);
    }
}

fn unfit_to_lead(leader: &str, refusal: io::Error) -> Option<Error> {
    match WrongVersion::inside(&refusal) {
        // We would fence all its nodes. A leader that is too new may yet be replaced by one of ours.
        Some(why) if why.server < OLDEST_PROTOCOL => {
            Some(Error::Volume(format!("can't stand by for {leader}: {why}")))
        }
        _ => refusal.downcast::<Outdated>().ok().map(Error::from),
    }
}

async fn offer(
    env: &Env,
    settings: &Settings,
    observer: &Volume,
    leader: &str,
    address: &str,
    was_hired: &mut bool,
) -> io::Result<Infallible> {
    let connecting = async { env.secure(env.connect(leader).await?, Side::Client).await };
    let agreeing = shoal_env::handshake::as_client(env, env.timeout(settings.lease, connecting).await??);
    let (mut reader, outbox, writing) = env.timeout(settings.lease, agreeing).await??;
    let working = async {
        let hiring = async {
            let purpose = Purpose::Help { name: address.into(), threads: threads(settings) };
            outbox.send(&observer.hello(purpose));
            let who = match reader.read().await? {
                Greeting::Hired(who) => who,
                Greeting::Outdated(why) => return Err(io::Error::other(why)),
                _ => return Err(io::Error::other("it declined")),
            };
            // Readers ask only the leader. What a job caches is the inner pages and the last leaves of its shards.
            let cached = observer.reopen(Access::Node(who), settings.server_cache_bytes / 4).await;
            let links =
                Links::open(env, &cached.map_err(io::Error::other)?, Access::Node(who), settings).await;
            links.map_err(io::Error::other)
        };
        let links = env.timeout(settings.lease, hiring).await??;
        *was_hired = true;
        work(env, settings, &links, reader, &outbox).await
    };
    tokio::select! {
        biased;
        ended = working => ended,
        written = writing => written.and(Err(io::ErrorKind::ConnectionAborted.into())),
    }
}

async fn work(
    env: &Env,
    settings: &Settings,
    links: &Links,
    reader: FrameReader,
    outbox: &Outbox,
) -> io::Result<Infallible> {
    let (stock, mut jobs) = (Arc::new(Stock::new(settings, outbox.clone())), FuturesUnordered::new());
    // A read must not be dropped half way, so it lives in a stream.
    let messages = futures::stream::unfold(reader, async |mut reader| {
        Some((env.timeout(settings.leader_timeout.max(settings.lease), reader.read()).await, reader))
    });
    let mut messages = std::pin::pin!(messages);
    loop {
        tokio::select! {
            biased;
            Some(ended) = jobs.next() => ended?,
            Some(message) = messages.next() => match message?? {
                ToHelper::Beat => outbox.send(&FromHelper::Beat),
                ToHelper::Space(space) => stock.receive(&space),
                ToHelper::Job { id, job } => {
                    let space = stock.lend(if let Job::Merge(_) = *job { Need::Merging } else { Need::Compacting });
                    let doing = answer(env.clone(), settings.clone(), links.next().clone(), space, outbox.clone(), id, job);
                    jobs.push(env.start(Lane::Bulk, doing));
                }
            },
        }
    }
}

async fn answer(
    env: Env,
    settings: Settings,
    volume: Volume,
    space: Arc<Borrowed>,
    outbox: Outbox,
    id: u64,
    job: Arc<Job>,
) -> io::Result<()> {
    env.mark(if let Job::Merge(_) = *job { Mark::HelperMergeBegun } else { Mark::HelperSliceBegun });
    let misdeed = misdeeds::draw(&env, settings.test_misdeed);
    if misdeed == Misdeed::Slow {
        env.mark(Mark::HelperMisbehaved);
        env.sleep(3 * settings.lease).await;
    }
    let done = do_job(&env, &volume, space.clone(), &misdeeds::spoil_job(misdeed, &job), &settings).await;
    let mut product = match done {
        // The fault may be in our own path to the disk, so the leader looks for itself.
        Ok(Product::Merged(merged)) if merged.shards.iter().any(|it| !it.is_healthy()) => {
            Err("it met damage".into())
        }
        product => product.map_err(|error| error.to_string()),
    };
    // Also before any space is used again: a write that isn't flushed may yet be sent again.
    volume.flush().await.map_err(io::Error::other)?;
    space.settle(&product.as_ref().map(Product::used).unwrap_or_default());
    if product.as_mut().is_ok_and(|product| misdeeds::spoil_product(misdeed, &job, product)) {
        env.mark(Mark::HelperMisbehaved);
    }
    outbox.send(&FromHelper::Done { id, product, progress: volume.progress() });
    Ok(())
}
