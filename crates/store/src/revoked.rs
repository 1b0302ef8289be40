//! Has a further disk's store ask the first disk's which keys were revoked while it was down, since no leader may come to say.
//!
//! Machines' keys are refused until that has answered. A server needs this disk before it can lead, and so can't be the
//! one to say that the first store has moved. The configuration says that.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::select_all;
use shoal_disk::{Result, is_rbd, read_label};
use shoal_env::{Lane, Task};
use shoal_format::machine_keys::KeyId;
use shoal_format::reservation::Unwelcome;

use crate::Store;
use crate::gate::Gate;

/// How long a client waits for the answer before it is told why.
const PATIENCE: Duration = Duration::from_secs(2);
const ASKING_TIME: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

impl Gate {
    /// Our own machine has the disk, whatever we say.
    pub async fn judge_key(&self, key: Option<KeyId>) -> Result<(), Unwelcome> {
        let env = &self.shared.env;
        let is_known = || key.is_none() || key == env.own_key() || !self.is_asking_for_keys.load(SeqCst);
        let waited = env.timeout(PATIENCE, self.changed.when(is_known)).await;
        if env.revocations().has(key) {
            return Err(Unwelcome::Revoked);
        }
        waited.map_err(|_| Unwelcome::AwaitsRevocations)
    }

    /// Before a revocation is answered, since the disk may be replaced by a backup at any moment afterwards.
    pub async fn have_revocations_noted(&self) {
        if let Some((witness, call)) = self.shared.witness.get().zip(self.roll_call())
            && let Err(error) = witness.note_revocations(call.line()).await
        {
            // The disk refuses the keys all the same, and a witness that can't write tries again with each report.
            tracing::warn!("{error}");
        }
    }
}

/// For a store that is about to serve.
pub fn catch_up(store: &Store) -> Option<Task<()>> {
    let (store, env) = (store.clone(), store.shared.env.clone());
    (env.has_keys() && store.gate.inner.lock().relatives.first_store.is_some()).then_some(())?;
    // A new copy knows only its original's first store, and may be cut off from that on purpose.
    store.gate.is_asking_for_keys.store(!store.gate.is_unclaimed_copy(), SeqCst);
    Some(env.start(Lane::Prompt, async move {
        let listed = store.shared.listed_stores.get().into_iter().flatten().filter(|it| !is_rbd(it));
        let mut asking = vec![Box::pin(keep_asking(&store, None))];
        for address in listed {
            asking.push(Box::pin(keep_asking(&store, Some(address))));
        }
        select_all(asking).await;
        store.gate.is_asking_for_keys.store(false, SeqCst);
        store.gate.changed.raise();
    }))
}

/// At the `listed` address, or else wherever the latest leader has reached the first store.
async fn keep_asking(store: &Store, listed: Option<&String>) {
    let env = &store.shared.env;
    loop {
        let address = listed.cloned().or_else(|| store.gate.inner.lock().relatives.first_store.clone());
        if let Some(address) = address
            && let Ok(Ok(true)) = env.timeout(ASKING_TIME, ask(store, &address)).await
        {
            return;
        }
        env.sleep(PAUSE).await;
    }
}

/// False if the disk there isn't our first.
async fn ask(store: &Store, address: &str) -> Result<bool> {
    let env = &store.shared.env;
    let (first, own) =
        (shoal_disk::device(env, address).open_as_witness().await?, store.device().open_as_witness().await?);
    // Without a label the disk has nothing of a volume's that a client could find.
    let Ok(ours) = read_label(&*own).await? else { return Ok(true) };
    // What a copy has revoked doesn't count for the volume.
    if !read_label(&*first).await?.is_ok_and(|theirs| (theirs.volume, theirs.index) == (ours.volume, 0))
        || first.copy().map(|it| it.id) != own.copy().map(|it| it.id)
    {
        return Ok(false);
    }
    let keys = first.revoke(&[]).await?;
    if !keys.iter().all(|key| env.revocations().has(Some(*key))) {
        env.revocations().add(keys.iter().copied());
        store.gate.inner.lock().state.revoked.extend(keys);
        drop(store.gate.save());
    }
    Ok(true)
}
