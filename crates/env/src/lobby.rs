//! Accepts connections so that strangers can't use a listener up.
//!
//! A connection waits in the lobby until it has shown who it is. Its time there is limited, and so
//! is the room. A full lobby throws out whoever has waited longest: refusing newcomers instead would
//! let a stranger with enough idle connections keep everybody out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::{Env, Listener, Mark, Stream};

/// Enough for a thousand nodes that reconnect at once, twice each.
const ROOM: usize = 2048;
/// Enough for those handshakes on a machine that is overloaded.
const TIME: Duration = Duration::from_secs(30);
/// Accepting fails when files or memory have run out. This lets those thrown out give theirs back.
const PAUSE: Duration = Duration::from_millis(100);

/// Gives each connection a task that runs `greet`, and then the future that it returns. Dropping
/// this ends them all.
pub async fn serve<G, C>(env: &Env, listener: &mut dyn Listener, greet: impl Fn(Stream) -> G) -> Infallible
where
    G: Future<Output = io::Result<C>> + Send + 'static,
    C: Future<Output = ()> + Send,
{
    let lobby = Arc::new(Mutex::new(BTreeMap::new()));
    let mut tasks = FuturesUnordered::new();
    let mut number = 0u64;
    loop {
        let accepted = listener.accept().await;
        while let Some(Some(())) = tasks.next().now_or_never() {}
        let stream = match accepted {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("can't accept a connection at {}: {error}", listener.address());
                let half = lobby.lock().len() / 2;
                evict(env, &lobby, half);
                env.sleep(PAUSE).await;
                continue;
            }
        };
        let (greeting, eviction) = abortable(greet(stream));
        number += 1;
        lobby.lock().insert(number, eviction);
        evict(env, &lobby, ROOM);
        let (clock, lobby) = (env.clone(), lobby.clone());
        tasks.push(env.start(listener.lane(), async move {
            let greeted = clock.timeout(TIME, greeting).await;
            lobby.lock().remove(&number);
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

/// Throws out all but the newest.
fn evict(env: &Env, lobby: &Mutex<BTreeMap<u64, AbortHandle>>, keep: usize) {
    let mut lobby = lobby.lock();
    while lobby.len() > keep
        && let Some((_, oldest)) = lobby.pop_first()
    {
        env.mark(Mark::HandshakeEvicted);
        oldest.abort();
    }
}
