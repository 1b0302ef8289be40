//! Has a further disk's store ask the first disk's which keys were revoked while it was down, since no leader may come to say.
//!
//! It can't insist on an answer: the first store may have moved, and a server needs this disk before it can lead.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shoal_disk::{Error, Result, read_label};
use shoal_env::{Lane, Task};

use crate::Store;

/// Machines' keys wait no longer for the first answer.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(500);

/// For a store that is about to serve. It asks until it has an answer, or a leader names another first store.
pub fn catch_up(store: &Store) -> Option<Task<()>> {
    let (store, env) = (store.clone(), store.shared.env.clone());
    let address = store.gate.inner.lock().relatives.first_store.clone().filter(|_| env.has_keys())?;
    store.gate.is_asking_for_keys.store(true, SeqCst);
    Some(env.clone().start(Lane::Prompt, async move {
        let mut patience = PATIENCE;
        loop {
            let asked = env.timeout(patience, ask(&store, &address)).await;
            store.gate.is_asking_for_keys.store(false, SeqCst);
            store.gate.changed.raise();
            let has_moved = store.gate.inner.lock().relatives.first_store.as_ref() != Some(&address);
            if has_moved || !matches!(asked, Err(_) | Ok(Err(Error::Unreachable { .. }))) {
                return;
            }
            patience = 16 * PATIENCE;
            env.sleep(PAUSE).await;
        }
    }))
}

async fn ask(store: &Store, address: &str) -> Result<()> {
    let env = &store.shared.env;
    let (own, first) =
        (store.device().open_as_witness().await?, shoal_disk::device(env, address).open_as_witness().await?);
    let (Ok(ours), Ok(theirs)) = (read_label(&*own).await?, read_label(&*first).await?) else {
        return Ok(());
    };
    // What a copy has revoked doesn't count for the volume.
    if ours.volume != theirs.volume
        || first.copy().is_some_and(|copy| own.copy().map(|it| it.id) != Some(copy.id))
    {
        return Ok(());
    }
    let keys = first.revoke(&[]).await?;
    if !keys.iter().all(|key| env.revocations().has(Some(*key))) {
        env.revocations().add(keys.iter().copied());
        store.gate.inner.lock().state.revoked.extend(keys);
        drop(store.gate.save());
    }
    Ok(())
}
