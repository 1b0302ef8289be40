//! Which nodes' links lose packets. Losses excuse the silence of the nodes that have them, and of no other.
//!
//! TCP backs off for seconds on such a link, so a node can be silent for a lease though nothing else is wrong with it.
//! A loss counts only once TCP has repaired it. So a machine that has gone shows none, and nor does one that is only paused.
//!
//! A node is *lossy* if it has lately lost many packets. It then keeps its locks until `absence_timeout`. One that lost a packet
//! just as it fell silent may be about to show that, and gets some leases. If half of the nodes are lossy, the leader's own link
//! may be at fault, which is *congestion*. Its first victims have had no time to show losses, so whoever fell silent as it began
//! counts as lossy too.
//!
//! The journal lists the lossy nodes, and a new leader starts from that. All this only puts a fence off, so safety doesn't rest on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Instant, Meter, Packets};
use shoal_format::features::LOSSY_LINKS;
use shoal_format::record::Record;
use shoal_format::{Incarnation, Settings};
use tracing::{info, warn};

use super::Members;

/// A node that may be lossy gets so many leases after its last sign.
const EXCUSED_LEASES: u32 = 6;
/// A round weighs as much as this many packets at most, so that a busy node's past doesn't outweigh its present.
const HEAVIEST_ROUND: f64 = 4.0;
/// One stall is no lossy link, however often TCP tried meanwhile.
const MOST_LOSSES_IN_A_ROUND: f64 = 2.0;
/// More would only delay the verdict that a link is sound again.
const MOST_LOSSES: f64 = 6.0;
/// What is left of the counts after each round in which packets arrived. They halve in eight.
const FADING: f64 = 0.917;
/// The losses, and their share, that make a node lossy, and that keep it so. A network that always loses a few must do neither.
const BEGINS: (f64, f64) = (3.0, 0.08);
const LASTS: (f64, f64) = (0.75, 0.04);
/// A round with this share of losses may be the start of trouble, until so many rounds without have followed.
const BAD_ROUND: f64 = 0.25;
const GOOD_ROUNDS: u32 = 3;
/// With fewer lossy nodes it is their own trouble.
const FEWEST_NODES: usize = 2;

#[derive(Default)]
struct Link {
    sent: f64,
    lost: f64,
    /// How many more good rounds it takes to forget the last bad one.
    doubt: u32,
    /// Only a node that is heard can end this.
    has_many_losses: bool,
    is_lossy: bool,
}

impl Link {
    fn count(&mut self, Packets { delivered, lost }: Packets) {
        let sent = f64::from(delivered) + f64::from(lost);
        let (share, weight) = (f64::from(lost) / sent.max(1.0), sent.min(HEAVIEST_ROUND));
        self.sent = self.sent * FADING + weight;
        self.lost = MOST_LOSSES.min(self.lost * FADING + (weight * share).min(MOST_LOSSES_IN_A_ROUND));
        self.doubt = if share >= BAD_ROUND { GOOD_ROUNDS } else { self.doubt.saturating_sub(1) };
    }

    fn reaches(&self, (losses, share): (f64, f64)) -> bool {
        self.lost >= losses && self.lost >= share * self.sent
    }
}

/// The verdict on each member's link.
pub struct Links {
    lease: Duration,
    longest_silence: Duration,
    all: BTreeMap<Incarnation, Link>,
    congested_since: Option<Instant>,
}

impl Links {
    /// The last leader found these `lossy`.
    pub fn new(settings: &Settings, lossy: BTreeSet<Incarnation>) -> Self {
        let inherit = |who| {
            (who, Link { sent: BEGINS.0, lost: BEGINS.0, doubt: 0, has_many_losses: true, is_lossy: true })
        };
        let (lease, longest_silence) = (settings.lease, settings.longest_silence());
        Self { lease, longest_silence, all: lossy.into_iter().map(inherit).collect(), congested_since: None }
    }

    /// For each round of the leader's watch: when each member was last heard, and its packets since the last round.
    pub fn judge(
        &mut self,
        heard: &BTreeMap<Incarnation, Instant>,
        packets: &BTreeMap<Incarnation, Packets>,
        now: Instant,
    ) {
        self.all.retain(|who, _| heard.contains_key(who));
        for (who, &last_heard) in heard {
            let (link, is_silent) =
                (self.all.entry(*who).or_default(), now - last_heard > self.longest_silence);
            let was_lossy = link.is_lossy;
            if let Some(packets) = packets.get(who) {
                link.count(*packets);
                link.has_many_losses =
                    link.reaches(BEGINS) || link.has_many_losses && (is_silent || link.reaches(LASTS));
            }
            let began_with_it =
                |since| last_heard < since + self.lease && since < last_heard + 2 * self.lease;
            link.has_many_losses |= is_silent && self.congested_since.is_some_and(began_with_it);
            link.is_lossy = link.has_many_losses || is_silent && link.doubt > 0;
            if link.is_lossy && !was_lossy {
                warn!(
                    event = "link_lossy",
                    incarnation = who.0,
                    "a node loses packets, and may be silent for longer"
                );
            } else if was_lossy && !link.is_lossy {
                info!(event = "link_sound", incarnation = who.0, "a node's packets get through again");
            }
        }

        let losing = self.all.values().filter(|link| link.has_many_losses).count();
        // One that is silent, and showed no losses, says nothing either way.
        let sound = heard.iter().filter(|(who, last)| self.is_sound(**who, **last, now)).count();
        if losing < FEWEST_NODES || losing < sound {
            if self.congested_since.take().is_some() {
                info!(event = "link_clear", "packets get through again");
            }
        } else if self.congested_since.is_none() {
            self.congested_since = Some(now);
            let share = losing as f64 / (losing + sound) as f64;
            warn!(event = "link_congested", share, "half of the nodes or more are losing packets");
        }
    }

    pub fn is_congested(&self) -> bool {
        self.congested_since.is_some()
    }

    /// For longer than a passing burst would.
    pub fn has_congestion_lasted(&self, now: Instant) -> bool {
        self.congested_since.is_some_and(|since| now - since > self.lease.saturating_mul(2))
    }

    pub fn is_lossy(&self, who: Incarnation) -> bool {
        self.all.get(&who).is_some_and(|link| link.is_lossy)
    }

    /// Whether its heartbeats arrive, with few losses.
    pub fn is_sound(&self, who: Incarnation, last_heard: Instant, now: Instant) -> bool {
        now - last_heard <= self.longest_silence && !self.is_lossy(who)
    }

    /// Whether losses may be why it has sent nothing since `last_sign`.
    pub fn excuse(&self, who: Incarnation, last_sign: Instant, now: Instant) -> bool {
        self.all.get(&who).is_some_and(|link| link.has_many_losses) || self.is_struggling(who, last_sign, now)
    }

    /// Whether it is lossy, and has lately got something through.
    pub fn is_struggling(&self, who: Incarnation, last_sign: Instant, now: Instant) -> bool {
        self.is_lossy(who) && now - last_sign <= self.lease.saturating_mul(EXCUSED_LEASES)
    }

    pub fn lossy(&self) -> BTreeSet<Incarnation> {
        self.all.iter().filter(|(_, link)| link.is_lossy).map(|(who, _)| *who).collect()
    }
}

/// Whose it is, and its packets as last read.
type Connection = (Incarnation, Meter, Packets);

/// The connections of nodes and of their wardens, each by a number.
#[derive(Default, Clone)]
pub struct Meters(Arc<Mutex<BTreeMap<u64, Connection>>>);

/// Has a connection's packets counted. It must not outlast that connection.
pub struct Metered(Meters, u64);

impl Drop for Metered {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Meters {
    pub fn add(&self, who: Incarnation, meter: Meter) -> Metered {
        let mut all = self.0.lock();
        let number = all.last_key_value().map_or(0, |(last, _)| last + 1);
        all.insert(number, (who, meter, Packets::default()));
        Metered(self.clone(), number)
    }

    /// Each node's packets since the last call, on the connections on which any have arrived.
    pub fn read(&self) -> BTreeMap<Incarnation, Packets> {
        let mut sums = BTreeMap::<_, Packets>::new();
        for (who, meter, counted) in self.0.lock().values_mut() {
            if let Some(all) = meter().filter(|all| all.delivered != counted.delivered) {
                let (new, sum) = (counted.catch_up(all), sums.entry(*who).or_default());
                sum.lost = sum.lost.saturating_add(new.lost);
                sum.delivered = sum.delivered.saturating_add(new.delivered);
            }
        }
        sums
    }
}

impl Members {
    /// Brings the journal's list of lossy nodes up to date.
    pub(super) async fn record_lossy_links(&self) {
        let lossy = self.links.lock().lossy();
        let listed = {
            let state = &self.published.read().state;
            if !state.features.has(LOSSY_LINKS) {
                return;
            }
            state.lossy_links()
        };
        let changes = lossy.symmetric_difference(&listed);
        // Refused only if the node has been closed.
        let record = |&who| self.journal.append(Record::LinkLossy { who, is_lossy: lossy.contains(&who) });
        futures::future::join_all(changes.map(record)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight nodes, and the time.
    struct Rig(Links, BTreeMap<Incarnation, Instant>, Instant);

    impl Rig {
        fn new(inherited: &[u64]) -> Self {
            let (now, lossy) = (Instant::default(), inherited.iter().copied().map(Incarnation).collect());
            let heard = (0..8).map(|who| (Incarnation(who), now)).collect();
            Self(Links::new(&Settings::default(), lossy), heard, now)
        }

        /// In each round a node loses so many packets of 100, or is silent. Gives those whose silence is then excused.
        fn run(&mut self, rounds: u32, lost: impl Fn(u64) -> Option<u32>) -> Vec<u64> {
            let Self(links, heard, now) = self;
            for _ in 0..rounds {
                *now = *now + Settings::default().heartbeat;
                let round =
                    |who| Some((Incarnation(who), Packets { delivered: 100 - lost(who)?, lost: lost(who)? }));
                let packets = BTreeMap::from_iter((0..8).filter_map(round));
                heard.extend(packets.keys().map(|who| (*who, *now)));
                links.judge(heard, &packets, *now);
            }
            heard
                .iter()
                .filter(|(who, last)| links.excuse(**who, **last, *now))
                .map(|(who, _)| who.0)
                .collect()
        }
    }

    const NOBODY: [u64; 0] = [];

    #[test]
    fn heavy_losses_excuse_the_nodes_that_have_them_until_they_end() {
        let mut rig = Rig::new(&[]);
        assert_eq!(rig.run(100, |_| Some(2)), NOBODY);
        assert_eq!(rig.run(100, |who| Some(if who < 3 { 25 } else { 0 })), [0, 1, 2]);
        assert!(!rig.0.is_congested());
        assert_eq!(rig.run(100, |_| Some(2)), NOBODY);
    }

    #[test]
    fn one_stall_excuses_only_a_silence_that_follows_at_once_and_not_for_long() {
        for (good_rounds, excused) in [(0, &[0][..]), (GOOD_ROUNDS, &NOBODY)] {
            let mut rig = Rig::new(&[]);
            assert_eq!(rig.run(1, |who| Some(if who == 0 { 90 } else { 0 })), NOBODY);
            rig.run(good_rounds, |_| Some(0));
            assert_eq!(rig.run(16, |who| (who > 0).then_some(0)), excused);
            assert_eq!(rig.run(80, |who| (who > 0).then_some(0)), NOBODY);
        }
    }

    #[test]
    fn congestion_excuses_its_first_victims_but_not_a_node_that_was_sound_during_it() {
        let mut rig = Rig::new(&[]);
        rig.run(20, |_| Some(0));
        assert_eq!(rig.run(40, |who| (who != 5).then_some(if who < 5 { 50 } else { 0 })), [0, 1, 2, 3, 4, 5]);
        assert!(rig.0.is_congested());
        assert_eq!(rig.run(16, |who| (who < 5).then_some(50)), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_new_leader_excuses_the_listed_nodes_until_it_finds_them_sound() {
        let mut rig = Rig::new(&[1, 2]);
        assert_eq!(rig.run(40, |who| (who > 1).then_some(0)), [1]);
    }
}
