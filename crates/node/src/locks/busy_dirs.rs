//! Which busy directories other nodes have lately left alone, and which we are about to change (`stamps`). No answer depends on it.

use std::collections::BTreeMap;

use shoal_format::Ino;

/// With such a score, a watch is likely to save more requests than its end costs.
const QUIET: u32 = 4;
const BEST_SCORE: u32 = 32;
/// After so many changes with none by another node between them, we take the directory for ourselves.
const ALONE: u64 = 4;
/// After a change, so many requests for the times are taken to lead up to another.
const BETS: u8 = 3;
const MAX_STREAKS: usize = 4096;

#[derive(Default)]
pub struct Streaks(BTreeMap<Ino, Streak>);

#[derive(Default)]
struct Streak {
    /// Other nodes' changes, and how many we had made when that last differed.
    others: u64,
    own: u64,
    /// Each reading adds one, and news of another's change halves it.
    score: u32,
    has_asked_for_name: bool,
    bets_left: u8,
}

impl Streaks {
    fn of(&mut self, dir: Ino) -> &mut Streak {
        if self.0.len() >= MAX_STREAKS {
            self.0.clear();
        }
        self.0.entry(dir).or_default()
    }

    /// We made this directory and have its names, so most likely it is busy because of one visitor.
    pub fn note_visit(&mut self, dir: Ino) {
        if !self.0.contains_key(&dir) {
            self.of(dir).score = BEST_SCORE;
        }
    }

    pub fn note_request_for_name(&mut self, dir: Ino) {
        self.0.entry(dir).and_modify(|streak| streak.has_asked_for_name = true);
    }

    pub fn note_change(&mut self, dir: Ino) {
        self.0.entry(dir).and_modify(|streak| streak.bets_left = BETS);
    }

    pub fn expect_change(&mut self, dir: Ino) {
        self.of(dir).bets_left = BETS;
    }

    /// Whether a change is likely to follow this request for the times.
    pub fn bet_on_change(&mut self, dir: Ino) -> bool {
        let streak = self.0.get_mut(&dir).filter(|streak| streak.bets_left > 0);
        streak.map(|streak| streak.bets_left -= 1).is_some()
    }

    pub fn is_quiet(&self, dir: Ino) -> bool {
        self.0.get(&dir).is_some_and(|streak| streak.score >= QUIET)
    }

    /// Notes a reading of so many changes, and says whether to take the directory exclusively.
    /// Its only writer would otherwise keep it busy, and go on asking for its names one by one.
    pub fn note_reading(&mut self, dir: Ino, all: u64, own: u64) -> bool {
        let (streak, others) = (self.of(dir), all.saturating_sub(own));
        if streak.others != others || own < streak.own {
            *streak = Streak { others, own, score: streak.score / 2, has_asked_for_name: false, ..*streak };
            return false;
        }
        streak.score = BEST_SCORE.min(streak.score + 1);
        own - streak.own >= ALONE && std::mem::take(&mut streak.has_asked_for_name)
    }
}
