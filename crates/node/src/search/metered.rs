//! The node as one search uses it: its reads, calls and syncs are counted.

use std::sync::Arc;

use shoal_disk::{Meter, Volume};
use shoal_format::codec;
use shoal_format::wire::{Call, Cost, Reply};

use crate::Result;
use crate::state::Core;

/// Its own `volume`, `call` and `sync` stand in for the [`Core`]'s.
#[derive(Clone)]
pub struct Metered {
    core: Arc<Core>,
    meter: Arc<Meter>,
    pub volume: Volume,
}

impl std::ops::Deref for Metered {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.core
    }
}

impl Metered {
    pub fn new(core: &Arc<Core>) -> Self {
        let meter = Arc::default();
        Self { core: core.clone(), volume: core.volume.metered(&meter), meter }
    }

    pub fn cost(&self) -> Cost {
        self.meter.total()
    }

    pub async fn call(&self, call: Call) -> Result<Reply> {
        let asked = codec::size(&call);
        let cost = |reply: &Result<Reply>| {
            let (answered, at_leader) =
                reply.as_ref().map_or(Default::default(), |reply| (codec::size(reply), reply.cost()));
            at_leader + Cost { messages: 2, message_bytes: asked + answered, ..Cost::ROUND_TRIP }
        };
        self.meter.count(self.core.call(call), cost).await
    }

    pub async fn sync(&self) -> Result<()> {
        self.meter.count(self.core.sync(), |_| Cost { syncs: 1, ..Cost::default() }).await
    }
}
