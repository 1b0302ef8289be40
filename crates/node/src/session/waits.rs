//! Whether a silent node may lose its locks for this one's sake. Each heartbeat tells the leader.
//!
//! A node that lacks a store can't commit, and so falls silent when its locks are recalled (`session`). If we lack a store
//! too, taking them would cost that node its work and do us no good. So we *press* only while a program waits, and only once
//! every disk has answered. After an outage the other node gets a lease to find the store again.

use std::convert::Infallible;
use std::pin::pin;

use futures::future::{join_all, try_join_all};
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_format::accounts::Standing;
use shoal_format::wire::{Call, Neighbours, Notice, Presses, Reply};

use crate::state::{Core, State};
use crate::{Node, Result};

impl Node {
    /// False, after its lease, if a node that may have changes is silent.
    pub async fn have_all_answered(&self) -> Result<bool> {
        self.core.have_all_committed_beneath(Ino::ROOT).await
    }

    /// Words for the user of a command that a silent node is in the way of. There are none if it is back.
    pub async fn whom_chores_await(&self) -> Result<String> {
        let (members, longest) =
            (self.status().await?.members, self.settings().longest_silence().as_secs_f64());
        let silent = members.iter().filter(|it| it.standing == Standing::Open && it.silent_s > longest);
        let names = Vec::from_iter(silent.take(4).map(|it| format!("{:?}", it.name))).join(" or ");
        Ok(match names.is_empty() {
            true => names,
            false => {
                format!("waiting for the node {names}, which is silent and may have changed this directory")
            }
        })
    }
}

impl Core {
    /// Has the other nodes commit what they have changed beneath `dir`. False if one that may have such changes is silent.
    pub async fn have_all_committed_beneath(&self, dir: Ino) -> Result<bool> {
        Ok(!matches!(self.call(Call::Announce(dir, Notice::Counting)).await?, Reply::Kept(Neighbours::ALL)))
    }

    /// Returns once every disk has answered, and takes data.
    pub async fn hear_every_disk(&self) {
        let volume = &self.volume;
        let _ = volume.reach(self.with(|state| state.news.last_disk)).await;
        let _ = try_join_all(volume.disks().map(|disk| disk.lead())).await;
        join_all(volume.disks().map(|disk| disk.until_unclogged())).await;
    }
}

pub async fn keep_judging(core: &Core) -> Infallible {
    let Core { env, volume, .. } = core;
    let (mut asked, mut outage_ended) = (env.now(), None::<Instant>);
    core.with(|state| state.link.presses = Presses::ForNothing);
    loop {
        let (interval, lease) = core.with(|state| (state.heartbeat_interval(), state.lease()));
        env.sleep(interval).await;
        let (waits, told) = core.with(|State { link, settings, .. }| {
            let may_retry = link.gave_up.is_some_and(|last| env.now() - last < settings.absence_timeout);
            let least = if may_retry { Presses::ForFileLocks } else { Presses::ForNothing };
            (link.waits(interval / 2, env.now()).max(least), link.presses)
        });
        // A wait for a file lock can last for days, so the disks are then asked less often.
        if waits > told || waits > Presses::ForNothing && env.now() - asked >= lease / 4 {
            asked = env.now();
            let mut hearing = pin!(core.hear_every_disk());
            if env.timeout(lease / 2, &mut hearing).await.is_err() {
                core.with(|state| state.link.presses = Presses::ForNothing);
                hearing.await;
                outage_ended = Some(env.now());
            }
            outage_ended = volume.disks().map(|disk| disk.outage_ended()).fold(outage_ended, Option::max);
        }
        let is_sound = outage_ended.is_none_or(|ended| env.now() - ended > lease);
        let presses = if is_sound { waits } else { Presses::ForNothing };
        core.with(|state| {
            if std::mem::replace(&mut state.link.presses, presses) < presses && state.may_beat() {
                drop(state.heartbeat());
            }
        });
    }
}
