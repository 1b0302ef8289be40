//! Who leads. The disk is the arbiter: a server leads by raising the first disk's term, which fences
//! its predecessor there and then, so safety never rests on the timeouts here.
//!
//! The leader beats on every disk. A standby takes over when one of those beats stands still *while the standby
//! itself reaches every disk*. So a leader that is cut off from any disk is replaced, and a disk that is down for
//! everybody replaces nobody. One whose process or machine has gone is replaced sooner (`prober`).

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

pub use self::heartbeat::Heartbeat;
pub use self::prober::Prober;

/// How many times as long a beat may stand still on a disk other than the first. The leader is then known to be
/// alive, and if the store has only been away, the leader may take longer to dial it again than we did.
const OTHER_DISK_PATIENCE: u32 = 2;
/// Likewise on a disk that a new leader has yet to take. It flushes the earlier ones first.
const UNTAKEN_DISK_PATIENCE: u32 = 8;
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
}

/// Waits until the lead is vacant or abandoned, and takes it on the first disk. [`take_other_disks`] comes next.
///
/// `has_copy` says whether we are following the leader's state. `replaced` is told when another server takes the lead.
pub async fn win(
    env: &Env,
    settings: &Settings,
    volume: &Volume,
    address: &str,
    Candidate { prober, stepped_aside, has_seen_led }: &mut Candidate,
    has_copy: impl Fn() -> bool,
    replaced: &Notify,
) -> Result<Term> {
    let interval = settings.heartbeat / 2;
    let enough = settings.leader_timeout.div_duration_f64(interval).ceil() as u32;
    let mut lookout = Lookout::default();
    loop {
        let known_term = lookout.beats.first().map(|first| first.lead.term);
        // A search for added disks reads, and so says less about how long machines stand still.
        let (began, is_bare) = (env.now(), lookout.looks_until_search > 0);
        let Ok(looked) = env.timeout(LONGEST_LOOK, lookout.look(volume)).await else {
            lookout.looks_until_search = 0;
            continue;
        };
        looked?;
        if lookout.leader_lacks_a_disk(volume, enough) {
            volume.note_removals().await?;
        }
        let first = &lookout.beats[0];
        *has_seen_led |= known_term.is_some() && first.still_for == 0;
        if is_bare && first.still_for == 0 && known_term == Some(first.lead.term) {
            prober.note_stall(began);
        }
        if known_term.is_some_and(|term| term != first.lead.term) {
            replaced.notify_one();
        }
        // Only we can be listening at our address, so a lead in our name is one of our past lives.
        let vacant = first.lead.address.as_ref().is_none_or(|leader| leader == address);
        let yields = stepped_aside.is_some_and(|(ours, when)| {
            ours != first.lead.term && env.now() - when < settings.absence_timeout
        });
        let (term, is_silent) = (first.lead.term.next(), vacant && !yields || first.still_for >= enough);
        if (is_silent || lookout.leader_lacks_a_disk(volume, enough))
            && volume.arbiter().take_lead(term, address, Some(&first.lead)).await?
        {
            env.marks().add(Mark::CutOffLeaderReplaced, (!is_silent).into());
            return Ok(term);
        }
        if let Some(gone) = prober.watch(&**volume.arbiter(), first.lead.clone(), has_copy()).await?
            && volume.arbiter().take_lead(gone.term.next(), address, Some(&gone)).await?
        {
            env.mark(Mark::LeaderFoundGone);
            return Ok(gone.term.next());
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
            *beat = Beat { still_for: if lead == beat.lead { beat.still_for + 1 } else { 0 }, lead };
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

    fn leader_lacks_a_disk(&self, volume: &Volume, enough: u32) -> bool {
        let term = self.beats[0].lead.term;
        self.beats.iter().enumerate().skip(1).any(|(index, Beat { lead, still_for })| {
            let patience = if lead.term == term { OTHER_DISK_PATIENCE } else { UNTAKEN_DISK_PATIENCE };
            *still_for >= enough.saturating_mul(patience) && !volume.is_removed(index)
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
