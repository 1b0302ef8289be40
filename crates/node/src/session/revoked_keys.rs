//! Has this process refuse the keys that are revoked, so that such a machine can't pose as a store or a server to it.

use std::sync::Arc;

use crate::state::Core;

/// Runs for as long as the node does.
pub async fn follow(core: Arc<Core>) {
    let mut heard = 0;
    loop {
        if core.state.lock().news.revoked.0 > heard
            && let Ok(keys) = core.volume.arbiter().revoke(&[]).await
        {
            heard = keys.len();
            core.env.revocations().add(keys);
        }
        core.env.sleep(core.settings.heartbeat).await;
    }
}
