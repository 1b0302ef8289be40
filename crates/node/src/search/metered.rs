//! The node as one search uses it: its reads, calls and syncs are counted.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use shoal_disk::{Meter, Volume};
use shoal_env::Mark;
use shoal_format::wire::{Call, Cost, Matched, Matching, Reply, View};
use shoal_format::{KeyRange, Term, codec};
use shoal_tree::Layers;

use super::connections;
use super::own::Own;
use crate::state::Core;
use crate::{Error, Result};

/// Its own `volume`, `call` and `sync` stand in for the [`Core`]'s.
#[derive(Clone)]
pub struct Metered {
    core: Arc<Core>,
    meter: Arc<Meter>,
    pub volume: Volume,
    /// As of when the search began.
    pub own: Own,
}

impl std::ops::Deref for Metered {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.core
    }
}

impl Metered {
    pub fn new(core: &Arc<Core>) -> Self {
        let mut metered = Self::unbegun(core);
        metered.begin();
        metered
    }

    /// It doesn't wait for the node's mutex.
    pub fn unbegun(core: &Arc<Core>) -> Self {
        let meter = Arc::default();
        Self { core: core.clone(), volume: core.volume.metered(&meter), meter, own: Own::ALL }
    }

    pub fn has_begun(&self) -> bool {
        self.own != Own::ALL
    }

    pub fn begin(&mut self) {
        if !self.has_begun() {
            self.own = self.core.with(|state| {
                state.drain_rings();
                Own::as_of(state)
            });
        }
    }

    /// Whether its reads go by the connections that are kept for the first hits of searches.
    pub fn set_awaited(&mut self, is_awaited: bool) {
        let volume = if is_awaited && self.image.is_none() {
            connections::disks(&self.core)
        } else {
            &self.core.volume
        };
        self.volume = volume.metered(&self.meter);
    }

    /// The term of the latest leader, as of some moment after the call.
    async fn term(&self) -> Result<Term> {
        let cost = |_: &_| Cost { messages: 2, ..Cost::ROUND_TRIP };
        Ok(self.meter.count(self.volume.arbiter().lead(), cost).await?.term)
    }

    /// Makes a [`Call::Match`]. Matches from a deposed leader count as none: its successor may have acknowledged commits
    /// before this search began.
    pub async fn first_matches(&self, asked: Matching) -> Result<Reply> {
        // A standby mostly makes sure of that itself.
        let early = OptionFuture::from((!self.search_connections.is_to_standby()).then(|| self.term()));
        let (reply, early) = futures::try_join!(self.call(Call::Match(asked)), early.map(Option::transpose))?;
        let Reply::Matched(Matched { unconfirmed: Some(term), .. }) = reply else { return Ok(reply) };
        let latest = if let Some(latest) = early { latest } else { self.term().await? };
        if term < latest {
            self.env.mark(Mark::SearchMatchedByDeposed);
            return Ok(Reply::Done);
        }
        Ok(reply)
    }

    pub fn cost(&self) -> Cost {
        self.meter.total()
    }

    pub async fn call(&self, call: Call) -> Result<Reply> {
        let asked = codec::size(&call);
        let calling = async {
            let mut reply = connections::call(&self.core, call).await?;
            let at_leader = reply.cost_mut().map_or(Cost::default(), |cost| *cost);
            let message_bytes = asked + codec::size(&reply);
            Ok((reply, at_leader + Cost { messages: 2, message_bytes, ..Cost::ROUND_TRIP }))
        };
        let cost =
            |called: &Result<(Reply, Cost)>| called.as_ref().map_or(Cost::ROUND_TRIP, |(_, cost)| *cost);
        Ok(self.meter.count(calling, cost).await?.0)
    }

    /// Where the items of `ranges` are, in `view` or else as of now.
    pub async fn locate(&self, ranges: Vec<KeyRange>, view: Option<View>) -> Result<(View, Layers)> {
        match self.call(Call::Locate { ranges, view }).await? {
            Reply::Located { view, shards, runs, leaves } => Ok((view, Layers { shards, runs, leaves })),
            Reply::Busy => Err(Error::Retry),
            _ => Err(Error::unexpected()),
        }
    }

    pub async fn sync(&self) -> Result<()> {
        self.meter.count(self.core.sync(), |_| Cost { syncs: 1, ..Cost::default() }).await
    }
}
