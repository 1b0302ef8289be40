//! Takes in the sizes whose notices may have been lost with a leader and their writer (`server/members/retelling.rs`).
//!
//! The writer's locks stay until we have answered, so the leader reads the sizes for us. One may be too large, if a living
//! node has since made the file shorter. That misleads no read, and a look puts it right once the locks are free.

use std::sync::Arc;

use shoal_env::Lane;
use shoal_format::wire::{Call, Reply, Ticket};
use shoal_format::{Ino, Key};

use super::take_size;
use crate::state::{Core, State};
use crate::{Error, Result};

impl State {
    pub(crate) fn make_up_for_lost_notices(&mut self, ticket: Ticket) {
        let is_in_doubt = |ino: &Ino| self.follows(*ino) && !self.locks.is_exclusive(&Key::inode(*ino));
        let inos = Vec::from_iter(self.opens.keys().copied().filter(is_in_doubt));
        let Some(core) = self.core.upgrade().filter(|_| !inos.is_empty()) else {
            return self.note(ticket, false);
        };
        let taking = self.begin_taking(&inos);
        self.env.detach(Lane::Prompt, async move {
            let _ = take_sizes(&core, &taking).await;
            drop(taking);
            let looking = core.with(|state| {
                state.note(ticket, true);
                state.promises.refresh(inos)
            });
            drop(core);
            futures::future::OptionFuture::from(looking).await;
        });
    }
}

async fn take_sizes(core: &Arc<Core>, inos: &[Ino]) -> Result<()> {
    for some in inos.chunks(Call::MAX_SIZES) {
        let Reply::Sizes(sizes) = core.call(Call::Sizes(some.to_vec())).await? else {
            return Err(Error::unexpected());
        };
        for (ino, size) in some.iter().zip(sizes).filter(|(_, size)| *size > 0) {
            take_size(Arc::downgrade(core), *ino, size).await;
        }
    }
    Ok(())
}
