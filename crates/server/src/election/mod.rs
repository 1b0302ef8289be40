//! Who leads. The disk is the arbiter: a server leads by raising the first disk's term, which fences
//! its predecessor there and then, so safety never rests on the timeouts here.
//!
//! The leader beats on every disk. A standby takes over when one of those beats stands still *while the standby
//! itself reaches every disk*. So a leader that is cut off from any disk is replaced, and a disk that is down for
//! everybody replaces nobody. One whose process or machine has gone is replaced sooner (`prober`).
//!
//! Taking a disk costs flushes, and nobody knows how slow those are. So a standby's patience doubles with each winner that is
//! replaced before it has beaten on every disk, and an election ends on any disks that still flush.

mod bid;
mod heartbeat;
mod prober;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use shoal_disk::{Access, Disk, Error, Lead, Result, Volume, read_signpost};
use shoal_env::{Env, Instant, Mark};
use shoal_format::superblock::Signpost;
use shoal_format::{Settings, Term};
use tokio::sync::Notify;

use self::bid::{Winner, bid};
pub use self::heartbeat::Heartbeat;
pub use self::prober::{Fitness, Prober};

/// How many times as long a beat may stand still on a disk other than the first. The leader is then known to be
/// alive, and if the store has only been away, the leader may take longer to dial it again than we did.
const OTHER_DISK_PATIENCE: u32 = 2;
/// Likewise on a disk that a new leader has yet to take. It flushes the earlier ones first.
const UNTAKEN_DISK_PATIENCE: u32 = 8;
/// Patience doubles no more often than this.
const MOST_DOUBLINGS: u32 = 8;
/// A standby asks for added disks once in so many looks.
const LOOKS_PER_SEARCH: u32 = 8;
/// And after a look that takes this long, since it may be waiting for a disk whose adding a crash has undone.
const LONGEST_LOOK: Duration = Duration::from_secs(30);

/// What a server keeps from one time as a standby to the next.
pub struct Candidate {
    pub prober: Prober,
    /// The term in which it last stepped aside, and when. If a successor soon does the same, the servers that haven't
    /// had a turn go first.
    pub stepped_aside: Option<(Term, Instant)>,
    /// A leader has been seen to beat.
    pub has_seen_led: bool,
    /// How many terms in a row have ended before their winner was seen to beat on every disk.
    pub failed_terms: u32,
}

/// Waits until the lead is vacant or abandoned, and takes it on the first disk. [`take_other_disks`] comes next.
///
/// `replaced` is told when another server takes the lead.
pub async fn win(
    env: &Env,
    settings: &Settings,
    volume: &Volume,
    address: &str,
    Candidate { prober, stepped_aside, has_seen_led, failed_terms }: &mut Candidate,
    fitness: impl Fn() -> Fitness,
    replaced: &Notify,
) -> Result<Winner> {
    let interval = settings.heartbeat / 2;
    let usual = settings.leader_timeout.div_duration_f64(interval).ceil() as u32;
    let mut lookout = Lookout::default();
    // The term that we find may have been led for long.
    let mut is_unproven = false;
    loop {
        let known_term = lookout.beats.first().map(|first| first.lead.term);
        // A search for added disks reads, and so says less about how long machines stand still.
        let (began, is_bare) = (env.now(), lookout.looks_until_search > 0);
        let Ok(looked) = env.timeout(LONGEST_LOOK, lookout.look(volume)).await else {
            lookout.looks_until_search = 0;
            continue;
        };
        looked?;
        if known_term.is_some_and(|term| term != lookout.beats[0].lead.term) {
            *failed_terms += u32::from(std::mem::replace(&mut is_unproven, true));
            replaced.notify_one();
        } else if lookout.leader_has_every_disk(volume) {
            (*failed_terms, is_unproven) = (0, false);
        }
        let enough = usual.saturating_mul(1 << MOST_DOUBLINGS.min(*failed_terms));
        if lookout.leader_lacks_a_disk(volume, enough) {
            volume.note_removals().await?;
        }
        let first = &lookout.beats[0];
        *has_seen_led |= known_term.is_some() && first.still_for == 0;
        if is_bare && first.still_for == 0 && known_term == Some(first.lead.term) {
            prober.note_stall(began);
        }
        // Only we can be listening at our address, so a lead in our name is one of our past lives.
        let vacant = first.lead.address.as_ref().is_none_or(|leader| leader == address);
        let yields = stepped_aside.is_some_and(|(ours, when)| {
            ours != first.lead.term && env.now() - when < settings.absence_timeout
        });
        let is_silent = vacant && !yields || first.still_for >= enough;
        if (is_silent || lookout.leader_lacks_a_disk(volume, enough))
            && let Some(winner) = bid(env, volume, address, &first.lead, interval).await?
        {
            env.marks().add(Mark::CutOffLeaderReplaced, (!is_silent).into());
            return Ok(winner);
        }
        if let Some(gone) = prober.watch(&**volume.arbiter(), first.lead.clone(), fitness()).await?
            && let Some(winner) = bid(env, volume, address, &gone, interval).await?
        {
            env.mark(Mark::LeaderFoundGone);
            return Ok(winner);
        }
    }
}

/// What a standby has seen on each disk.
#[derive(Default)]
struct Lookout {
    /// The founders' first.
    beats: Vec<Beat>,
    /// Kept out of the `Volume`, which never forgets a disk: we can't know that these signposts are durable.
    added: Vec<(Signpost, Arc<dyn Disk>)>,
    looks_until_search: u32,
}

#[derive(Default)]
struct Beat {
    lead: Lead,
    /// Counted in looks, not in time: after a pause of ours or of a disk, the leader has had no more
    /// chance to beat than we have had to look.
    still_for: u32,
    /// Within this term. Taking the disk doesn't count.
    has_beaten: bool,
}

impl Lookout {
    /// Returns only once every disk has answered.
    async fn look(&mut self, volume: &Volume) -> Result<()> {
        // An added disk that can't be used is left out. If we come to lead, taking over says what is wrong with it.
        if self.looks_until_search == 0 {
            let _ = self.find_added_disks(volume).await;
            self.looks_until_search = LOOKS_PER_SEARCH;
        }
        let added = async { Ok(join_all(self.added.iter().map(|(_, disk)| disk.lead())).await) };
        let (mut leads, added) =
            try_join(try_join_all(volume.disks().map(|disk| disk.lead())), added).await?;
        leads.extend(added.into_iter().map_while(Result::ok));

        // Each leader has its own chance on every disk.
        if self.beats.first().is_some_and(|first| first.lead.term != leads[0].term) {
            self.beats.clear();
        }
        self.beats.resize_with(leads.len(), Beat::default);
        for (beat, lead) in self.beats.iter_mut().zip(leads) {
            let has_beaten = lead.term == beat.lead.term && (beat.has_beaten || lead != beat.lead);
            *beat =
                Beat { still_for: if lead == beat.lead { beat.still_for + 1 } else { 0 }, lead, has_beaten };
        }
        // A signpost's read can queue behind data, which must not hold up a takeover.
        self.looks_until_search -= u32::from(self.beats[0].still_for == 0);
        Ok(())
    }

    async fn find_added_disks(&mut self, volume: &Volume) -> Result<()> {
        let (mut next, mut found) = (volume.signpost().await?, 0);
        while let Some(signpost) = next {
            if self.added.get(found).is_none_or(|(known, _)| *known != signpost) {
                self.added.truncate(found);
                let disk = volume.open_added(&signpost, Access::Observer).await?;
                self.added.push((signpost, disk));
            }
            let (signpost, disk) = &self.added[found];
            (next, found) = (read_signpost(&**disk, &signpost.label).await?, found + 1);
        }
        self.added.truncate(found);
        Ok(())
    }

    fn leader_has_every_disk(&self, volume: &Volume) -> bool {
        let term = self.beats[0].lead.term;
        let mut beats = self.beats.iter().enumerate();
        beats.all(|(index, beat)| beat.lead.term == term && beat.has_beaten || volume.is_removed(index))
    }

    fn leader_lacks_a_disk(&self, volume: &Volume, enough: u32) -> bool {
        let term = self.beats[0].lead.term;
        self.beats.iter().enumerate().skip(1).any(|(index, beat)| {
            let patience = if beat.lead.term == term { OTHER_DISK_PATIENCE } else { UNTAKEN_DISK_PATIENCE };
            beat.still_for >= enough.saturating_mul(patience) && !volume.is_removed(index)
        })
    }
}

pub async fn take_other_disks(volume: &Volume, term: Term, address: &str) -> Result<()> {
    let taken = try_join_all(volume.disks().skip(1).map(|disk| disk.take_lead(term, address, None))).await?;
    if taken.contains(&false) { Err(Error::Fenced) } else { Ok(()) }
}

/// For a server that was stopped before it served. It may have won a moment ago, and not even have heard.
pub async fn withdraw(observer: &Volume, address: &str) -> Result<()> {
    let lead = observer.arbiter().lead().await?;
    if lead.address.as_deref() == Some(address) {
        observer.reopen(Access::Leader(lead.term), 0).await?.arbiter().resign().await?;
    }
    Ok(())
}
