//! `shoal keys`: lists the keys of machines in the journal, and has everybody refuse those that are revoked.
//!
//! A revocation takes effect before it is recorded, since the journal may be waiting for a store that is down. Every store
//! keeps the whole list, and answers with it. So any one that has heard will tell the next leader, which tells the rest.
//! Witnesses keep the list too, so it outlasts a restore.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use shoal_disk::{Disk, Result, Volume};
use shoal_env::Env;
use shoal_format::features::KEYS;
use shoal_format::machine_keys::{KeyChange, KeyId, KeyOrder, check_name};
use shoal_format::record::{Record, Refusal};
use shoal_format::state::State;
use shoal_format::status::Role;
use shoal_format::wire::Objection;
use shoal_format::{Settings, path_text};
use tracing::warn;

use crate::journal::Journal;
use crate::upgrade::rolling::Peers;
use crate::view;

/// For a server that has just got the state, before it serves anybody.
pub fn heed(env: &Env, state: &State) {
    env.revocations().add(state.machine_keys().revoked());
}

/// For a standby, with each later batch.
pub fn observe(env: &Env, records: &[Record]) {
    for record in records {
        if let Record::Keys(KeyChange::Revoked { id, .. }) = record {
            env.revocations().add([*id]);
        }
    }
}

pub struct KeyKeeper {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub peers: Arc<Peers>,
}

impl KeyKeeper {
    /// Keeps this process, the stores and the journal agreed on what is revoked.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let revocations = self.env.revocations();
        // The journal may be a backup's, and so can't tell that nothing is revoked.
        if !self.env.has_keys() {
            revocations.until_more_than(0).await;
        }
        // A store that restarts is told again, since it may have been of a release that couldn't be.
        let disks = || Vec::from_iter(self.volume.disks().map(|disk| disk.history()));
        loop {
            let (known, told) = (revocations.all(), disks());
            let spreading = async {
                let telling =
                    self.volume.disks().enumerate().map(|(index, disk)| self.tell(index, &**disk, &known));
                let telling = Vec::from_iter(telling);
                futures::try_join!(try_join_all(telling), self.record(&known).map(Ok))?;
                while disks() == told {
                    self.env.sleep(self.settings.heartbeat / 4).await;
                }
                Ok::<_, shoal_disk::Error>(())
            };
            tokio::select! {
                biased;
                () = revocations.until_more_than(known.len()) => {}
                spread = spreading => spread?,
            }
        }
    }

    async fn tell(&self, index: usize, disk: &dyn Disk, known: &[KeyId]) -> Result<()> {
        self.env.revocations().add(disk.revoke(known).await?);
        if index == 0 { Ok(()) } else { disk.refer_to(self.volume.arbiter().name()).await }
    }

    pub async fn obey(&self, order: KeyOrder) -> Result<(), Objection> {
        let refuse = |Refusal(why)| Objection { why, may_pass: false };
        match order {
            KeyOrder::Issue { id, name } => {
                check_name(&name).map_err(refuse)?;
                self.append(KeyChange::Issued { id, name, at: self.env.wall_time() }).await.map_err(refuse)
            }
            KeyOrder::Revoke { key, asker } => {
                let listed = self.published.read().state.machine_keys().latest(&key).map(|key| key.id);
                let name = path_text(key.as_bytes());
                let unknown = || Refusal(format!("no key is called {name}; `shoal keys list` shows them"));
                let id = listed.or(key.parse().ok()).ok_or_else(unknown).map_err(refuse)?;
                let was_revoked = self.env.revocations().has(Some(id));
                if !was_revoked {
                    if let Some(user) = self.indispensable_user(id, asker).await {
                        return Err(refuse(Refusal(format!(
                            "{user} uses the key {name}; give it another first"
                        ))));
                    }
                    warn!(event = "key_revoked", key = name, "revoking a key");
                }
                self.revoke(id).await?;
                if listed.is_some() && self.may_have_unlisted_key(was_revoked).await? {
                    return Err(refuse(Refusal(format!(
                        "the key {id} is revoked, but {name} may have got another after the backup that was restored. \
                         Revoke that by its id, which `issue` printed, and which `shoal keys list` shows while it is in use"
                    ))));
                }
                Ok(())
            }
        }
    }

    /// A restore forgets the keys that were issued after its backup, and may leave no sign of them. The signs still count
    /// after any other claim, since a backup may have been taken for the latest disk.
    async fn may_have_unlisted_key(&self, was_revoked: bool) -> Result<bool, Objection> {
        let listed = self.published.read().state.machine_keys();
        let is_unlisted = |id| listed.get(id).is_none() && !self.env.revocations().has(Some(id));
        let has_signs = was_revoked || self.peers.processes().iter().filter_map(|it| it.key).any(is_unlisted);
        match self.volume.arbiter().attend(None).await {
            Ok(call) => Ok(call.is_some_and(|call| {
                call.roster.timeline > 0 && (has_signs || call.past.may_be_of_a_backup())
            })),
            Err(error) => Err(Objection { why: error.to_string(), may_pass: true }),
        }
    }

    /// A store that doesn't answer may be the very machine that was lost.
    async fn indispensable_user(&self, id: KeyId, asker: Option<KeyId>) -> Option<String> {
        for disk in Vec::from_iter(self.volume.disks().filter(|disk| disk.key() == Some(id))) {
            let answer = self.env.timeout(self.settings.leader_timeout, disk.lead()).await;
            if matches!(answer, Ok(Ok(_))) && disk.key() == Some(id) {
                return Some(format!("the store at {}", disk.name()));
            }
        }
        if self
            .peers
            .processes()
            .iter()
            .all(|process| process.role != Role::Server || process.key == Some(id))
        {
            return Some("the only running server".into());
        }
        (asker == Some(id)).then(|| "this command".into())
    }

    /// Returns once every store and the journal have it.
    async fn revoke(&self, id: KeyId) -> Result<(), Objection> {
        let (env, ids) = (&self.env, [id]);
        // Otherwise their silence would count against this leader, and their open files be kept for their return.
        let nodes = self.peers.nodes_with(id).into_iter();
        let evicting = join_all(nodes.map(|who| self.journal.append(Record::Evicted { who })));
        env.revocations().add(ids);
        let telling = self.volume.disks().map(async |disk| match env.timeout(self.settings.lease, disk.revoke(&ids)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Objection {
                why: format!(
                    "the store at {} doesn't answer; the others refuse the key, and it will be told when it is back",
                    disk.name()
                ),
                may_pass: true,
            }),
        });
        let recording = async { Ok(futures::join!(evicting, self.record(&ids))) };
        futures::try_join!(recording, try_join_all(telling)).map(drop)
    }

    async fn record(&self, revoked: &[KeyId]) {
        let listed = BTreeSet::from_iter(self.published.read().state.machine_keys().revoked());
        for &id in revoked.iter().filter(|id| !listed.contains(id)) {
            if let Err(Refusal(why)) = self.append(KeyChange::Revoked { id, at: self.env.wall_time() }).await
            {
                warn!("can't record that the key {id} is revoked: {why}");
            }
        }
    }

    async fn append(&self, change: KeyChange) -> Result<(), Refusal> {
        if !self.published.read().state.features.has(KEYS) {
            self.journal.append(Record::FeatureOn { name: KEYS.into() }).await?;
        }
        self.journal.append(Record::Keys(change)).await
    }
}
