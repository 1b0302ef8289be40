//! Who leads. The disk is the arbiter: a server leads by raising the first disk's term, which fences
//! its predecessor there and then, so safety never rests on the timeouts here.

use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Access, Error, Lead, Result, Volume};
use shoal_env::{Env, Signal};
use shoal_format::Term;

use crate::Server;

/// Waits until the lead is vacant or abandoned, and takes it on every founder.
pub async fn win(server: &Server, volume: &Volume, address: &str) -> Result<Term> {
    let (env, settings) = (&server.env, &server.settings);
    let interval = settings.heartbeat / 2;
    // Silence is counted in looks, not in time: after a pause of ours or of the disk, the leader
    // has had no more chance to beat than we have had to look.
    let enough = settings.leader_timeout.div_duration_f64(interval).ceil() as u32;
    let (mut seen, mut looks) = (Lead::default(), 0);
    loop {
        let lead = volume.arbiter().lead().await?;
        looks = if lead == seen { looks + 1 } else { 0 };
        seen = lead;
        // Only we can be listening at our address, so a lead in our name is one of our past lives.
        let vacant = seen.address.as_ref().is_none_or(|leader| leader == address);
        if (vacant || looks >= enough)
            && volume.arbiter().take_lead(seen.term.next(), address, Some(&seen)).await?
        {
            return take_other_disks(volume, seen.term.next(), address).await;
        }
        env.sleep(interval).await;
    }
}

async fn take_other_disks(volume: &Volume, term: Term, address: &str) -> Result<Term> {
    let taken = try_join_all(volume.disks().skip(1).map(|disk| disk.take_lead(term, address, None))).await?;
    if taken.contains(&false) { Err(Error::Fenced) } else { Ok(term) }
}

/// For a server that was stopped before it served. It may have won a moment ago, and not even have heard.
pub async fn withdraw(observer: &Volume, address: &str) -> Result<()> {
    let lead = observer.arbiter().lead().await?;
    if lead.address.as_deref() == Some(address) {
        observer.reopen(Access::Leader(lead.term), 0).await?.arbiter().resign().await?;
    }
    Ok(())
}

/// Shows standbys that the leader is alive, and the leader that it still leads.
///
/// A lease or a snapshot from a deposed leader would be a lie, so each waits for a beat that
/// *started* after it was asked for. One beat serves all who are waiting.
#[derive(Default)]
pub struct Pulse {
    beats: Mutex<Beats>,
    hurried: Signal,
    beaten: Signal,
}

#[derive(Default)]
struct Beats {
    started: u64,
    finished: u64,
    hurry: bool,
}

impl Pulse {
    /// Runs until this server is deposed.
    pub async fn run(&self, env: &Env, volume: &Volume, interval: Duration) -> Result<()> {
        loop {
            let beat = {
                let mut beats = self.beats.lock();
                beats.hurry = false;
                beats.started += 1;
                beats.started
            };
            volume.arbiter().confirm_lead().await?;
            self.beats.lock().finished = beat;
            self.beaten.raise();
            let _ = env.timeout(interval, self.hurried.when(|| self.beats.lock().hurry)).await;
        }
    }

    /// Returns once we are known to have led at some moment after the call.
    pub async fn confirm(&self) {
        let started = {
            let mut beats = self.beats.lock();
            beats.hurry = true;
            beats.started
        };
        self.hurried.raise();
        self.after(started).await;
    }

    /// The same, for a caller that can wait for the next regular beat.
    pub async fn confirm_at_leisure(&self) {
        let started = self.beats.lock().started;
        self.after(started).await;
    }

    async fn after(&self, beat: u64) {
        self.beaten.when(|| self.beats.lock().finished > beat).await;
    }
}
