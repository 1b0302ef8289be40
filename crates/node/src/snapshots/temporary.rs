//! A snapshot that any reader may have, for as long as it reads. See `server/snapshots/temporary.rs`.

use std::sync::Arc;

use shoal_env::{Lane, Task};
use shoal_format::CommitNo;
use shoal_format::release::Since;
use shoal_format::snapshot::{HOLD_TIME, RENEWAL, Request, Snapshot};

use crate::state::Core;
use crate::{Error, Node, Result};

/// The leader deletes it once this is dropped, or the node has been silent for [`HOLD_TIME`], or the volume is full.
pub struct Temporary {
    pub snapshot: Snapshot,
    hold: Hold,
    _renewing: Task<()>,
}

struct Hold {
    core: Arc<Core>,
    token: u64,
    uid: Since<17, u32>,
}

impl Drop for Hold {
    fn drop(&mut self) {
        let (core, release) = (self.core.clone(), Request::Release { token: self.token });
        self.core.env.detach(Lane::Prompt, async move {
            drop(core.env.timeout(HOLD_TIME, core.manage_snapshots(release)).await)
        });
    }
}

impl Temporary {
    /// If so, its blocks may have been reused, which looks like damage.
    pub async fn is_deleted(&self) -> Result<bool> {
        let renew = Request::Renew { token: self.hold.token, id: self.snapshot.id, uid: self.hold.uid };
        Ok(self.hold.core.manage_snapshots(renew).await?.is_empty())
    }
}

impl Node {
    /// It has all that any node had done before this call.
    pub async fn temporary_snapshot(&self) -> Result<Temporary> {
        self.take_temporary(None, 0).await?.ok_or_else(Error::unexpected)
    }

    /// See [`Request::Take`].
    pub(super) async fn take_temporary(
        &self,
        after: Option<CommitNo>,
        uid: u32,
    ) -> Result<Option<Temporary>> {
        let (core, token, uid) = (self.core.clone(), self.core.env.random(), Since(uid));
        let Some(snapshot) = core.manage_snapshots(Request::Take { token, after, uid }).await?.pop() else {
            return Ok(None);
        };
        let (hold, renew) =
            (Hold { core: core.clone(), token, uid }, Request::Renew { token, id: snapshot.id, uid });
        let renewing = self.core.env.start(Lane::Prompt, async move {
            loop {
                core.env.sleep(RENEWAL).await;
                let _ = core.manage_snapshots(renew.clone()).await;
            }
        });
        Ok(Some(Temporary { snapshot, hold, _renewing: renewing }))
    }
}
