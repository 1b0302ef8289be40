//! Turns a condition that flickers into two lines of a log: it began, and it ended.

use std::time::Duration;

use crate::Instant;

/// A spell is over once its condition has not held for this long.
const CALM: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Spell {
    /// When the condition first held, and last.
    span: Option<(Instant, Instant)>,
}

#[derive(Debug, PartialEq)]
pub enum Turn {
    Began,
    Ended { lasted_s: f64 },
}

impl Spell {
    pub fn observe(&mut self, holds: bool, now: Instant) -> Option<Turn> {
        if holds {
            let first = self.span.map_or(now, |(first, _)| first);
            return self.span.replace((first, now)).is_none().then_some(Turn::Began);
        }
        let (first, last) = self.span.take_if(|(_, last)| now - *last >= CALM)?;
        Some(Turn::Ended { lasted_s: (last - first).as_millis() as f64 / 1e3 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flickering_is_one_spell() {
        let mut spell = Spell::default();
        let turns = (0..).zip("..x.xx....x.......x".chars()).filter_map(|(second, look)| {
            Some((second, spell.observe(look == 'x', Instant::default() + Duration::from_secs(second))?))
        });
        assert_eq!(
            turns.collect::<Vec<_>>(),
            [(2, Turn::Began), (15, Turn::Ended { lasted_s: 8.0 }), (18, Turn::Began)]
        );
    }
}
