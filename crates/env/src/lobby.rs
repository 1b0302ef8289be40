//! Accepts connections so that strangers can't use a listener up.
//!
//! A connection waits in the lobby until it has shown who it is. Its time there is limited, and so
//! is the room. A full lobby throws out whoever has waited longest: refusing newcomers instead would
//! let a stranger with enough idle connections keep everybody out.
//!
//! But a lobby that people are getting through is full of our own, as when thousands of nodes connect at once.
//! Newcomers then wait outside, in the kernel's queue.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::{Env, Instant, Listener, Mark, Signal, Stream};

/// Enough handshakes at once to keep any machine busy.
const ROOM: usize = 2048;
/// Nobody is thrown out to make room who has waited less than this, nor for this long after somebody got through.
const GRACE: Duration = Duration::from_millis(500);
/// Enough for those handshakes on a machine that is overloaded.
const TIME: Duration = Duration::from_secs(30);
/// Accepting fails when files or memory have run out. This lets those thrown out give theirs back.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Lobby {
    /// By number, with when each came.
    waiting: BTreeMap<u64, (Instant, AbortHandle)>,
    last_admitted: Instant,
}

/// Gives each connection a task that runs `greet`, and then the future that it returns. Dropping
/// this ends them all.
pub async fn serve<G, C>(env: &Env, listener: &mut dyn Listener, greet: impl Fn(Stream) -> G) -> Infallible
where
    G: Future<Output = io::Result<C>> + Send + 'static,
    C: Future<Output = ()> + Send,
{
    let (lobby, left) = (Arc::<Mutex<Lobby>>::default(), Arc::<Signal>::default());
    let mut tasks = FuturesUnordered::new();
    let mut number = 0u64;
    loop {
        make_room(env, &lobby, &left).await;
        let accepted = listener.accept().await;
        while let Some(Some(())) = tasks.next().now_or_never() {}
        let stream = match accepted {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("can't accept a connection at {}: {error}", listener.address());
                let half = lobby.lock().waiting.len() / 2;
                evict(env, &lobby, half);
                env.sleep(PAUSE).await;
                continue;
            }
        };
        let (greeting, eviction) = abortable(greet(stream));
        number += 1;
        lobby.lock().waiting.insert(number, (env.now(), eviction));
        let (clock, lobby, left) = (env.clone(), lobby.clone(), left.clone());
        tasks.push(env.start(listener.lane(), async move {
            let greeted = clock.timeout(TIME, greeting).await;
            {
                let mut lobby = lobby.lock();
                lobby.waiting.remove(&number);
                if matches!(greeted, Ok(Ok(Ok(_)))) {
                    lobby.last_admitted = clock.now();
                }
            }
            left.raise();
            let connection = match greeted {
                Ok(Ok(Ok(connection))) => connection,
                // Not a warning, or a stranger could fill the log.
                Ok(Ok(Err(error))) => return tracing::debug!("a handshake failed: {error}"),
                _ => return tracing::debug!("a handshake took too long"),
            };
            connection.await
        }));
    }
}

/// Returns once there is room for one more.
async fn make_room(env: &Env, lobby: &Mutex<Lobby>, left: &Signal) {
    let has_room = || lobby.lock().waiting.len() <= ROOM;
    while !has_room() {
        let grace = {
            let Lobby { waiting, last_admitted } = &*lobby.lock();
            let oldest = waiting.values().next().map(|(came, _)| *came).unwrap_or_default();
            oldest.max(*last_admitted) + GRACE - env.now()
        };
        if grace.is_zero() {
            return evict(env, lobby, ROOM);
        }
        let _ = env.timeout(grace, left.when(has_room)).await;
    }
}

/// Throws out all but the newest.
fn evict(env: &Env, lobby: &Mutex<Lobby>, keep: usize) {
    let lobby = &mut lobby.lock().waiting;
    while lobby.len() > keep
        && let Some((_, (_, oldest))) = lobby.pop_first()
    {
        env.mark(Mark::HandshakeEvicted);
        oldest.abort();
    }
}
