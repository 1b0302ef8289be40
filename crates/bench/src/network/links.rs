//! What a packet goes through: its sender's link, the distance, and its receiver's link.
//!
//! A link serves both directions from one queue, as that of a small virtual machine does.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::args::{Change, Conditions};
use super::queue::{Packet, Queue};

/// A link drops a packet that would have to wait longer.
const BUFFER: Duration = Duration::from_millis(500);
const IDLE_WAIT: Duration = Duration::from_millis(100);

pub struct Links {
    /// By the mark on its machine's packets. The first stands for all nodes that have none of their own.
    pub all: Vec<Link>,
    /// Those of a store or a server. Their round trip is that of all packets.
    pub usual: Conditions,
    /// When the timed run did. Changes and counts begin then.
    pub began: OnceLock<Instant>,
    pub is_closed: AtomicBool,
}

#[derive(Default)]
pub struct Link {
    pub name: String,
    pub usual: Conditions,
    pub changes: Vec<Change>,
    pub used: Mutex<Use>,
}

#[derive(Clone, Default)]
pub struct Use {
    free_at: Option<Instant>,
    /// Packets and bytes, in both directions, by the link at their other end.
    pub with: BTreeMap<usize, [u64; 2]>,
    pub busy: Duration,
    pub queued: Duration,
    /// Our own fault: the sum of how long after their time packets were delivered.
    pub late: Duration,
    pub dropped: u64,
}

struct Flight {
    packet: Packet,
    from: usize,
    to: usize,
    has_arrived: bool,
}

impl Links {
    fn change(&self, link: usize, at: Instant) -> Option<&Change> {
        let time = at.checked_duration_since(*self.began.get()?)?;
        self.all[link].changes.iter().rfind(|change| change.holds_after(time))
    }

    /// When a packet that reaches `link` at this time has passed it. `None` if it is dropped.
    fn pass(&self, link: usize, other: usize, at: Instant, len: u32) -> Option<Instant> {
        let (change, Link { usual, used, .. }) = (self.change(link, at), &self.all[link]);
        let changed = change.map(|change| change.conditions).unwrap_or_default();
        let share =
            |count: u32, rate: Option<u64>| rate.map_or(0, |rate| u64::from(count) * 1_000_000_000 / rate);
        let price = share(1, changed.packets.or(usual.packets)) + share(len, changed.bytes.or(usual.bytes));
        let (price, mut used) = (Duration::from_nanos(price), used.lock());
        let start = used.free_at.map_or(at, |free_at| free_at.max(at));
        let is_lost = changed.lose.or(usual.lose).is_some_and(|odds| rand::random_range(0..odds) == 0);
        if is_lost || change.is_some_and(|change| change.is_cut) || start - at > BUFFER {
            used.dropped += 1;
            return None;
        }
        let [packets, bytes] = used.with.entry(other).or_default();
        *packets += 1;
        *bytes += u64::from(len);
        used.busy += price;
        used.queued += start - at;
        Some(*used.free_at.insert(start + price))
    }

    /// Carries the packets of all connections to one `listener`, at `port`, until the network is closed.
    pub fn carry(&self, queue: &Queue, listener: usize, port: u16) -> io::Result<()> {
        let (mut diallers, mut flights) = (HashMap::new(), BTreeMap::<(Instant, u64), Flight>::new());
        for turn in (0..).take_while(|_| !self.is_closed.load(Relaxed)) {
            let now = Instant::now();
            while let Some(due) = flights.first_entry().filter(|first| first.key().0 <= now) {
                let ((at, order), flight @ Flight { from, to, .. }) = due.remove_entry();
                if flight.has_arrived {
                    [from, to].into_iter().for_each(|link| self.all[link].used.lock().late += now - at);
                    queue.decide(&flight.packet, true)?;
                } else if let Some(passed) = self.pass(to, from, at, flight.packet.len) {
                    flights.insert((passed, order), Flight { has_arrived: true, ..flight });
                } else {
                    queue.decide(&flight.packet, false)?;
                }
            }
            let patience = flights.keys().next().map_or(IDLE_WAIT, |(at, _)| *at - Instant::now());
            let Some(packet) = queue.take(patience)? else { continue };
            let is_call = packet.ports[1] == port;
            let dialler = diallers.entry(packet.ports[usize::from(!is_call)]).or_insert(0);
            // A socket that has been closed has no owner, and so no mark.
            if is_call && (packet.is_syn || packet.mark != 0) {
                *dialler = packet.mark as usize;
            }
            let (from, to) = if is_call { (*dialler, listener) } else { (listener, *dialler) };
            let added = [from, to].into_iter().filter_map(|link| self.change(link, now));
            let rtt = self.usual.rtt + added.map(|change| change.conditions.rtt).sum::<Duration>();
            match self.pass(from, to, now, packet.len) {
                Some(left) => {
                    _ = flights
                        .insert((left + rtt / 2, turn), Flight { packet, from, to, has_arrived: false })
                }
                None => queue.decide(&packet, false)?,
            }
        }
        Ok(())
    }
}
