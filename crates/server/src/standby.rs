//! A standby's port. Nodes come there to search or to take locks, while the leader has given us those duties.
//!
//! With neither, we accept no connection: those who come expect us to be about to lead.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_disk::Volume;
use shoal_env::{Env, Lane, Listener, Side, Stream};
use shoal_format::wire::{Greeting, Hello, Purpose};
use shoal_format::{Settings, VolumeId};

use crate::duty::Duty;
use crate::locks;
use crate::search::{self, Followed, Searches};
use crate::spread::{self, LockServer};

#[derive(Clone)]
struct Duties {
    env: Env,
    volume: VolumeId,
    searches: Arc<Duty<Searches>>,
    locks: Arc<Duty<LockServer>>,
}

/// Runs until it is dropped.
pub async fn serve(
    env: &Env,
    settings: &Settings,
    observer: &Volume,
    address: &str,
    followed: &Followed,
    listener: &mut dyn Listener,
) -> Infallible {
    let duties =
        Duties { env: env.clone(), volume: observer.id(), searches: Arc::default(), locks: Arc::default() };
    let Duties { searches, locks, .. } = &duties;
    let following = search::follow(
        env.clone(),
        settings.clone(),
        observer.clone(),
        address.into(),
        searches.clone(),
        followed.clone(),
    );
    let _following = env.start(Lane::Prompt, following);
    let _offering = (settings.leader_locks_per_s < Settings::NEVER).then(|| {
        let (settings, observer) = (settings.clone(), observer.clone());
        env.start(locks::LANE, spread::offer(env.clone(), settings, observer, address.into(), locks.clone()))
    });
    loop {
        tokio::select! {
            biased;
            _ = searches.begun(|_| true) => {}
            _ = locks.begun(|_| true) => {}
        }
        let resting = async {
            while searches.get().is_some() || locks.get().is_some() {
                searches.idle().await;
                locks.idle().await;
            }
        };
        tokio::select! {
            biased;
            () = resting => {}
            never = shoal_env::serve(env, listener, |stream| admit(duties.clone(), stream)) => match never {},
        }
    }
}

/// Anybody who takes us for the leader is hung up on.
async fn admit(duties: Duties, stream: Stream) -> io::Result<BoxFuture<'static, ()>> {
    let stream = duties.env.secure(stream, Side::Server).await?;
    let (_, (mut reader, outbox, writing)) = shoal_env::handshake::as_server(&duties.env, stream).await?;
    let purpose = match reader.read().await {
        Ok(Hello { volume, purpose, .. }) if volume == duties.volume => Some(purpose),
        _ => None,
    };
    match (purpose, duties.searches.get()) {
        (Some(Purpose::Search(who)), Some(searches)) => {
            outbox.send(&Greeting::Searching);
            let serving = search::serve(searches.clone(), who, reader, outbox, writing);
            Ok(async move { duties.searches.during(&searches, serving).await }.boxed())
        }
        (Some(Purpose::Locks(hello)), _) => {
            // The node may have heard of the map before we have.
            let server = duties.locks.begun(|server| server.map.id == hello.map).await;
            let serving = spread::serve(server.clone(), hello, reader, outbox, writing);
            Ok(async move { duties.locks.during(&server, serving).await }.boxed())
        }
        _ => Err(io::Error::other("we don't lead")),
    }
}
