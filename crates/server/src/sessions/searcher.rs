//! A member's connection for searches, which is served on a search thread and shares nothing with its session.

use std::io;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use shoal_env::{FrameReader, Mark, Outbox};
use shoal_format::Incarnation;
use shoal_format::wire::{ToNode, ToServer};

use super::{MAX_CALLS, broken};
use crate::search::{self, Searches};

pub async fn serve(
    searches: Arc<Searches>,
    place: usize,
    who: Incarnation,
    reader: FrameReader,
    outbox: Outbox,
) -> io::Result<()> {
    let (searches, outbox) = (&*searches, &outbox);
    // A node lays its unsynced changes over our answers. Once it is fenced, those are changes that never happened.
    let check_member = || searches.published.read().state.accounts.open(who).map(drop).map_err(broken);
    let messages = stream::try_unfold(reader, async |mut reader| {
        // One node's flood of calls must not keep the thread.
        shoal_env::yield_now().await;
        Ok(Some((reader.read().await?, reader)))
    });
    let answering = messages.try_for_each_concurrent(MAX_CALLS, |message| async move {
        let ToServer::Call { id, call } = message else { return Err(broken("not a search")) };
        check_member()?;
        let reply = search::answer(searches, place, call).await?;
        searches.env.mark(Mark::SearchCalledApart);
        outbox.queue(&ToNode::Reply { id, reply });
        outbox.write_here();
        Ok(())
    });
    // A peer that vanished without a word would otherwise keep this task for ever.
    let watching = async {
        loop {
            check_member()?;
            searches.env.sleep(searches.settings.lease).await;
        }
    };
    tokio::select! {
        biased;
        ended = watching => ended,
        ended = answering => ended,
    }
}
