//! A clock that stands still during an outage, for calls that wait for space.
//!
//! A leader that lacks a disk, or stands still itself, can neither merge nor purge. That may cost a call time, but must
//! not cause an error. So only the start of a long round counts, of those in which the leader's watch asks every disk.
//!
//! A disk that is only slow looks the same. But each round moves the clock on, so a wait still ends after a few answers.

use std::time::Duration;

use shoal_env::Instant;

/// How long the disks may take over a round before the clock stops.
const LONGEST_ANSWER: Duration = Duration::from_secs(1);

pub struct Uptime {
    /// The most that one round counts for, with its sleep.
    longest_round: Duration,
    round_began: Instant,
    earlier_rounds: Duration,
}

impl Uptime {
    pub fn new(heartbeat: Duration, now: Instant) -> Self {
        let longest_round = heartbeat.saturating_add(LONGEST_ANSWER);
        Self { longest_round, round_began: now, earlier_rounds: Duration::ZERO }
    }

    pub fn begin_round(&mut self, now: Instant) {
        (self.earlier_rounds, self.round_began) = (self.at(now), now);
    }

    pub fn is_stopped(&self, now: Instant) -> bool {
        now - self.round_began > self.longest_round
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.earlier_rounds + (now - self.round_began).min(self.longest_round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(250);

    fn after_rounds(count: usize, each: Duration) -> Duration {
        let mut now = Instant::default();
        let mut uptime = Uptime::new(HEARTBEAT, now);
        for _ in 0..count {
            uptime.begin_round(now);
            now = now + each;
        }
        uptime.at(now)
    }

    #[test]
    fn all_time_counts_while_the_disks_answer_within_a_second() {
        assert_eq!(after_rounds(40, HEARTBEAT), Duration::from_secs(10));
        assert_eq!(after_rounds(8, HEARTBEAT + LONGEST_ANSWER), Duration::from_secs(10));
    }

    #[test]
    fn only_the_start_of_an_outage_counts_even_before_it_ends() {
        assert_eq!(after_rounds(1, Duration::from_secs(3600)), HEARTBEAT + LONGEST_ANSWER);
    }

    #[test]
    fn ten_seconds_pass_in_eight_rounds_however_slow_the_disks_are() {
        assert_eq!(after_rounds(8, Duration::from_secs(3600)), Duration::from_secs(10));
    }
}
