//! A standby's port. Nodes come there to search or to take locks, while the leader has given us those duties.
//!
//! Wardens come too. If we take over while one is stopped, its connection tells us that its machine is still up.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_disk::Volume;
use shoal_env::{Delivery, Env, Lane, Listener, Side, Stream};
use shoal_format::wire::{Greeting, Hello, Purpose};
use shoal_format::{Settings, VolumeId};

use crate::duty::Duty;
use crate::locks;
use crate::members::{Members, WardenLine};
use crate::search::{self, Followed, Searches};
use crate::spread::{self, LockServer};

#[derive(Clone)]
struct Duties {
    env: Env,
    volume: VolumeId,
    searches: Arc<Duty<Searches>>,
    locks: Arc<Duty<LockServer>>,
    leading: Arc<Duty<Members>>,
}

/// Runs until it is dropped.
pub async fn serve(
    env: &Env,
    settings: &Settings,
    observer: &Volume,
    address: &str,
    followed: &Followed,
    leading: &Arc<Duty<Members>>,
    listener: &mut dyn Listener,
) -> Infallible {
    let duties = Duties {
        env: env.clone(),
        volume: observer.id(),
        searches: Arc::default(),
        locks: Arc::default(),
        leading: leading.clone(),
    };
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
    shoal_env::serve(env, listener, |stream| admit(duties.clone(), stream)).await
}

/// Anybody who takes us for the leader is hung up on.
async fn admit(duties: Duties, stream: Stream) -> io::Result<BoxFuture<'static, ()>> {
    let delivery = Delivery::of(&stream);
    let stream = duties.env.secure(stream, Side::Server).await?;
    let (_, (mut reader, outbox, writing)) = shoal_env::handshake::as_standby(&duties.env, stream).await?;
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
        (Some(Purpose::Warden(who)), _) => {
            let line = WardenLine { who, reader, outbox, delivery };
            line.keep(&duties.env, duties.leading, None::<(_, ())>, writing);
            Ok(async {}.boxed())
        }
        _ => Err(io::Error::other("we don't lead")),
    }
}
