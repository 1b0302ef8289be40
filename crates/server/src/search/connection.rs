//! A member's connection for searches, which is served on a search thread and shares nothing with its session.

use std::io;
use std::sync::Arc;

use futures::future::try_join;
use futures::{TryStreamExt, stream};
use shoal_env::{FrameReader, Instant, Lane, Mark, Outbox};
use shoal_format::Incarnation;
use shoal_format::wire::{ToNode, ToServer};

use super::{Role, Searches};

/// Calls of one connection that are in progress at once. Beyond it, we stop reading.
const MAX_CALLS: usize = 256;

/// Takes over a connection that has been greeted.
pub async fn serve(
    searches: Arc<Searches>,
    who: Incarnation,
    reader: FrameReader,
    outbox: Outbox,
    writing: impl Future<Output = io::Result<()>> + Send + 'static,
) -> io::Result<()> {
    let (env, place) = (searches.env.clone(), searches.threads.take_turn());
    let serving = try_join(answer_all(searches, place, who, reader, outbox), writing);
    env.start(Lane::Search(place), serving).await.map(drop)
}

async fn answer_all(
    searches: Arc<Searches>,
    place: usize,
    who: Incarnation,
    reader: FrameReader,
    outbox: Outbox,
) -> io::Result<()> {
    let (searches, outbox) = (&*searches, &outbox);
    let Searches { env, settings, role, .. } = searches;
    let messages = stream::try_unfold(reader, async |mut reader| {
        // One node's flood of calls must not keep the thread.
        shoal_env::yield_now().await;
        Ok(Some((reader.read().await?, reader)))
    });
    let answering = messages.try_for_each_concurrent(MAX_CALLS, |message| async move {
        let ToServer::Call { id, call } = message else { return Err(io::Error::other("not a search")) };
        let is_for_search = call.is_for_search();
        let reply = super::answer(searches, place, Some(who), call).await?;
        let mark = if searches.is_leader() { Mark::SearchCalledApart } else { Mark::SearchAnsweredByStandby };
        env.marks().add(mark, is_for_search.into());
        outbox.queue(&ToNode::Reply { id, reply });
        outbox.write_here();
        Ok(())
    });
    let watching = async {
        let mut next_offer = Instant::default();
        loop {
            // A peer that vanished without a word would otherwise keep this task for ever.
            let offer = env.timeout(settings.lease, async {
                env.sleep_until(next_offer).await;
                match role {
                    Role::Leader(followers) => followers.ready_for(who).await,
                    Role::Follower(_, colleagues) => colleagues.other_for(who).await,
                }
            });
            if let Ok(address) = offer.await {
                outbox.send(&ToNode::SearchAt(address));
                next_offer = env.now() + settings.lease;
            }
            searches.check_member(who)?;
        }
    };
    tokio::select! {
        biased;
        ended = watching => ended,
        ended = answering => ended,
    }
}
