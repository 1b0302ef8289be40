//! Notices that the leader's own link is overloaded.
//!
//! Packets are then lost all round. TCP backs off for seconds, now on one connection and now on another, so a node can be
//! silent for a lease though nothing is wrong with it. That differs from a pause or a cut in that the nodes which do get
//! through are in trouble too. So it is *congestion* if, on average, those have lately missed many packets.
//!
//! A connection's packets are counted only as bytes arrive on it, so losses to a node that has gone say nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::{Instant, Packets};
use shoal_format::Incarnation;
use tracing::{info, warn};

/// The share of losses that begins congestion, and that which keeps it up. A network that always loses a few must do neither.
const BEGINS: f64 = 0.08;
const LASTS: f64 = 0.04;
/// With fewer nodes, or fewer losses, it may be one node's own trouble, or chance.
const FEWEST_NODES: usize = 2;
const FEWEST_LOSSES: f64 = 4.0;
/// Nodes that have backed off make the link look well. So it must look so for this many leases.
const LEASES: u32 = 3;

#[derive(Default)]
pub struct Congestion {
    /// Each node's packets, and the losses among them. They fade by half in half a lease.
    recent: BTreeMap<Incarnation, (f64, f64)>,
    faded: Instant,
    /// While it lasts, when it last showed.
    seen: Option<Instant>,
}

impl Congestion {
    pub fn count(&mut self, who: Incarnation, packets: Packets) {
        let (sent, lost) = self.recent.entry(who).or_default();
        *sent += f64::from(packets.sent);
        *lost += f64::from(packets.sent.saturating_sub(packets.delivered));
    }

    /// For each round of the leader's watch.
    pub fn is_present(&mut self, lease: Duration, now: Instant) -> bool {
        let left = 0.25f64.powf((now - std::mem::replace(&mut self.faded, now)).div_duration_f64(lease));
        self.recent.retain(|_, (sent, lost)| {
            (*sent, *lost) = (*sent * left, *lost * left);
            *sent >= 0.5
        });
        let all = || self.recent.values();
        let share = all().map(|(sent, lost)| lost / sent).sum::<f64>() / all().len().max(1) as f64;
        if share >= if self.seen.is_some() { LASTS } else { BEGINS }
            && all().filter(|(sent, lost)| lost / sent >= LASTS).count() >= FEWEST_NODES
            && all().map(|(_, lost)| lost).sum::<f64>() >= FEWEST_LOSSES
        {
            if self.seen.replace(now).is_none() {
                warn!(
                    event = "link_congested",
                    share, "many packets are being lost; no node loses its locks meanwhile"
                );
            }
        } else if self.seen.take_if(|seen| now - *seen > lease.saturating_mul(LEASES)).is_some() {
            info!(event = "link_clear", "packets get through again");
        }
        self.seen.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_secs(4);

    /// Each of eight nodes gets 100 packets a round, for eight leases.
    fn is_congested(congestion: &mut Congestion, lost: impl Fn(u64) -> u32) -> bool {
        (0..128).fold(false, |_, _| {
            (0..8).for_each(|who| {
                congestion.count(Incarnation(who), Packets { sent: 100, delivered: 100 - lost(who) })
            });
            congestion.is_present(LEASE, congestion.faded + LEASE / 16)
        })
    }

    #[test]
    fn it_takes_heavy_losses_to_several_nodes_and_ends_with_them() {
        let congestion = &mut Congestion::default();
        assert!(!is_congested(congestion, |_| 2));
        assert!(!is_congested(congestion, |who| if who == 0 { 90 } else { 0 }));
        assert!(is_congested(congestion, |_| 20));
        assert!(!is_congested(congestion, |_| 2));
    }
}
