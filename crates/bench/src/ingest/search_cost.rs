//! What a kind of search took, in counts that don't vary with the machine.

use std::fmt;

use serde::Serialize;
use shoal_format::wire::Cost;

/// Means for one search, over all processes, unless the name says otherwise. [`Cost`] says what each counts.
#[derive(Debug, Serialize)]
pub struct SearchCost {
    round_trips: f64,
    round_trips_p50: u64,
    round_trips_p99: u64,
    messages: f64,
    message_bytes: f64,
    reads: f64,
    bytes_read: f64,
    bytes_read_p99: u64,
    syncs: f64,
}

impl SearchCost {
    pub fn of(costs: &[Cost]) -> Option<Self> {
        let total = costs.iter().copied().reduce(|sum, cost| sum + cost)?;
        let mean = |sum: u64| sum as f64 / costs.len() as f64;
        let mut round_trips: Vec<_> = costs.iter().map(|cost| cost.round_trips).collect();
        round_trips.sort_unstable();
        let mut bytes_read: Vec<_> = costs.iter().map(|cost| cost.bytes_read).collect();
        bytes_read.sort_unstable();
        Some(Self {
            round_trips: mean(total.round_trips),
            round_trips_p50: round_trips[costs.len() / 2],
            round_trips_p99: round_trips[costs.len() * 99 / 100],
            messages: mean(total.messages),
            message_bytes: mean(total.message_bytes),
            reads: mean(total.reads),
            bytes_read: mean(total.bytes_read),
            bytes_read_p99: bytes_read[costs.len() * 99 / 100],
            syncs: mean(total.syncs),
        })
    }
}

impl fmt::Display for SearchCost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { round_trips_p50: p50, round_trips_p99: p99, messages, reads, syncs, .. } = self;
        let (sent, read) = (self.message_bytes / 1e3, self.bytes_read / 1e3);
        write!(
            f,
            "round trips in a row p50 {p50}, p99 {p99}; on average {messages:.1} messages of {sent:.0} KB, "
        )?;
        let most = self.bytes_read_p99 / 1000;
        write!(f, "{reads:.0} reads of {read:.0} KB (p99 {most}), {syncs:.2} syncs")
    }
}
