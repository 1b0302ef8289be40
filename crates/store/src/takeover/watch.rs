//! What a standby makes of its looks at a LUN: when to take over, how long to wait then, and what it can prove. No I/O happens here.
//!
//! Silence is counted in looks, so that a standby that was paused, or an array that stalls, doesn't blame the holder.

use std::ops::Range;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::reservation::Progress;
use shoal_format::witness::WitnessId;

use super::beat::{Beat, Standing};
use super::{Key, LEASE_AND_MARGIN};

/// They take longer than a lease, so a successor seldom has to wait for one.
const SILENT_LOOKS: u32 = 10;
/// Fewer do for a holder that clients can't reach. They have waited already, and its whole lease is yet to run.
const UNHEARD_LOOKS: u32 = 5;
/// A LUN that wasn't looked at for longer could have gone on and been rolled back meanwhile.
const LONGEST_GAP: Duration = Duration::from_secs(2);

pub struct Watch {
    witness: WitnessId,
    holder: Option<Key>,
    /// What the last look found, whoever wrote it.
    beat: Option<Beat>,
    /// The end of the first look that found both, and the looks since.
    unchanged_since: Instant,
    silent_looks: u32,
    last_look: Range<Instant>,
    /// The highest count of this holder's.
    highest: Option<u64>,
    /// We saw `beat` take the place of a lower one of this holder's, and there has been no gap since before that.
    is_unbroken: bool,
    knocks: u64,
    /// The looks since a client first knocked, in which the holder has heard from nobody.
    unheard_looks: Option<u32>,
    has_new_knock: bool,
}

impl Watch {
    pub fn new(witness: WitnessId, now: Instant) -> Self {
        Self {
            witness,
            holder: None,
            beat: None,
            unchanged_since: now,
            silent_looks: 0,
            last_look: now..now,
            highest: None,
            is_unbroken: false,
            knocks: 0,
            unheard_looks: None,
            has_new_knock: false,
        }
    }

    /// `knocks` counts the times that a client has said that it can't reach the holder.
    pub fn see(&mut self, look: Range<Instant>, holder: Option<Key>, beat: Option<Beat>, knocks: u64) {
        if holder != self.holder {
            *self = Self { holder, knocks, ..Self::new(self.witness, look.end) };
        }
        let has_gap = look.end - self.last_look.start > LONGEST_GAP;
        let before = std::mem::replace(&mut self.beat, beat);
        if beat == before {
            self.silent_looks += 1;
        } else {
            (self.unchanged_since, self.silent_looks) = (look.end, 0);
            let count = self.holders_beat().map(|beat| beat.count);
            self.is_unbroken = self.highest.is_some() && count > self.highest;
            self.highest = self.highest.max(count);
        }
        self.is_unbroken &= !has_gap;
        self.last_look = look;

        self.has_new_knock = std::mem::replace(&mut self.knocks, knocks) < knocks;
        let is_unheard = beat.map(|it| it.heard) == before.map(|it| it.heard);
        let looks = self.unheard_looks.map(|looks| looks + 1).or(self.has_new_knock.then_some(0));
        // A knock that no other follows soon is forgotten.
        self.unheard_looks = looks.filter(|looks| is_unheard && *looks < 3 * UNHEARD_LOOKS);
    }

    pub fn holder(&self) -> Option<Key> {
        self.holder
    }

    fn holders_beat(&self) -> Option<Beat> {
        self.beat.filter(|beat| Some(beat.key) == self.holder)
    }

    /// Whether it has been seen to beat.
    pub fn is_holder_alive(&self) -> bool {
        self.is_unbroken
    }

    pub fn reason_to_take_over(&self) -> Option<&'static str> {
        match self.holders_beat() {
            _ if self.holder.is_none() && self.beat.is_none() => Some("no store has it"),
            _ if self.silent_looks >= SILENT_LOOKS => Some("its store has fallen silent"),
            Some(beat) if beat.has_resigned => Some("its store has stopped"),
            Some(beat) if beat.disk == Standing::Awaits(self.witness) => {
                Some("its store can't open it without this machine's witness")
            }
            Some(_) if self.has_new_knock && self.unheard_looks >= Some(UNHEARD_LOOKS) => {
                Some("clients can reach this machine, and none can reach its store")
            }
            _ => None,
        }
    }

    /// After a look that followed the takeover: from when no earlier holder answers. One that beats has itself waited for that.
    pub fn end_of_lease(&self) -> Instant {
        match self.holders_beat() {
            None if self.holder.is_none() && self.beat.is_none() => self.last_look.end,
            None => self.last_look.end + LEASE_AND_MARGIN,
            Some(beat) if beat.has_resigned => self.last_look.end,
            Some(_) => self.unchanged_since + LEASE_AND_MARGIN,
        }
    }

    /// Likewise: how far the disk had come as its holder's time ended, if we saw all of that end.
    pub fn proof(&self) -> Option<Progress> {
        match self.holders_beat()?.disk {
            Standing::Reached(progress) if self.is_unbroken => Some(progress),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: Key = Key(1);

    /// Each look is so many milliseconds after the last, and finds a beat with that count.
    fn watched(looks: &[(u64, u64)]) -> Watch {
        let mut now = Instant::default();
        let mut watch = Watch::new(WitnessId(7), now);
        for &(pause, count) in looks {
            now = now + Duration::from_millis(pause);
            let disk = Standing::Reached(Progress::default());
            let beat = Beat { key: HOLDER, count, heard: 0, disk, has_resigned: false };
            watch.see(now..now, Some(HOLDER), Some(beat), 0);
        }
        watch
    }

    #[test]
    fn only_a_holder_that_was_watched_to_its_end_leaves_proof() {
        assert!(watched(&[(100, 5), (100, 6), (100, 6)]).proof().is_some());
        assert!(watched(&[(100, 5), (9000, 50), (100, 51)]).proof().is_some());
        for (looks, what) in [
            (&[(100, 5), (100, 5)][..], "it was never seen alive"),
            (&[(100, 5), (100, 6), (9000, 6), (100, 6)], "it may have been rolled back to our last look"),
            (&[(100, 5), (100, 6), (9000, 50), (100, 50)], "it may have been rolled back into the gap"),
            (&[(100, 5), (100, 9), (100, 6), (100, 7)], "it was rolled back"),
        ] {
            assert_eq!(watched(looks).proof(), None, "{what}");
        }
    }

    #[test]
    fn a_standby_that_was_paused_does_not_blame_the_holder() {
        assert_eq!(watched(&[(100, 5), (60_000, 5)]).reason_to_take_over(), None);
        assert!(watched(&[(100, 5); 11]).reason_to_take_over().is_some());
    }

    #[test]
    fn a_lease_counts_from_the_look_that_first_found_the_last_beat() {
        let end = |looks| watched(looks).end_of_lease() - Instant::default() - LEASE_AND_MARGIN;
        assert_eq!(end(&[(100, 5), (100, 6), (100, 6)]), Duration::from_millis(200));
        assert_eq!(end(&[(100, 5), (100, 5), (100, 6)]), Duration::from_millis(300));
    }
}
