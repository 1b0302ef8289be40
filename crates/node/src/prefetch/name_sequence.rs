//! Guesses the next names of a program that counts: `0008.n17`, `0009.n17` after `0006.n17`, `0007.n17`.
//!
//! Such names lie among other nodes', so no range serves and each needs a lock of its own. Asking for
//! many at once saves their round trips. A wrong guess costs only a lock that soon goes unused.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use foldhash::quality::FixedState;
use shoal_env::Instant;
use shoal_format::Key;

const SLOTS: usize = 256;
/// The numbers in one name that are tried as its counter.
const FIELDS: usize = 8;
const MAX_GUESSES: u32 = 48;

/// By the hash of a name without one of its numbers.
pub struct Counters(Box<[Counter; SLOTS]>);

#[derive(Default, Clone, Copy)]
struct Counter {
    rest: u64,
    value: u64,
    at: Instant,
    step: u64,
    /// How many times in a row that step was repeated.
    streak: u32,
}

/// A number in a name.
struct Field {
    digits: Range<usize>,
    value: u64,
    rest: u64,
}

fn fields(Key { ino, rest: name, .. }: &Key) -> impl Iterator<Item = Field> {
    let mut end = 0;
    let pieces = name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let numbers = pieces.filter_map(move |piece| {
        let digits = end..end + piece.len();
        end = digits.end;
        let value = str::from_utf8(piece).ok()?.parse().ok()?;
        let rest = FixedState::default().hash_one((ino, &name[..digits.start], &name[end..]));
        Some(Field { digits, value, rest })
    });
    numbers.take(FIELDS)
}

impl Default for Counters {
    fn default() -> Self {
        Self(Box::new([Counter::default(); SLOTS]))
    }
}

impl Counters {
    /// Notes a name that we are changing.
    pub fn note(&mut self, name: &Key, now: Instant) {
        for Field { value, rest, .. } in fields(name) {
            let counter = &mut self.0[rest as usize % SLOTS];
            if counter.rest != rest && counter.streak > 0 {
                // One that is counting outlasts a few strangers.
                counter.streak /= 2;
            } else if counter.rest != rest {
                *counter = Counter { rest, value, at: now, ..Counter::default() };
            } else if counter.value != value {
                let step = value.wrapping_sub(counter.value);
                let streak = if step == counter.step { counter.streak.saturating_add(1) } else { 0 };
                *counter = Counter { rest, value, at: now, step, streak };
            }
        }
    }

    /// If `name` is the next of a count, those that will follow within `time`. No more than have gone before.
    pub fn after(&self, name: &Key, time: Duration, now: Instant) -> Vec<Key> {
        let counted = fields(name).find_map(|field| {
            let counter = self.0[field.rest as usize % SLOTS];
            let follows =
                counter.rest == field.rest && field.value.wrapping_sub(counter.value) == counter.step;
            (follows && counter.streak > 0).then_some((field, counter))
        });
        let Some((Field { digits, value, .. }, Counter { step, streak, at, .. })) = counted else {
            return Vec::new();
        };
        let nth = |nth: u32| {
            let number = format!("{:01$}", value.wrapping_add(step.wrapping_mul(nth.into())), digits.len());
            let parts = [&name.rest[..digits.start], number.as_bytes(), &name.rest[digits.end..]];
            Key::entry(name.ino, &parts.concat())
        };
        (1..=streak.min(MAX_GUESSES)).take_while(|nth| (now - at) * *nth <= time).map(nth).collect()
    }
}

#[cfg(test)]
mod tests {
    use shoal_format::Ino;

    use super::*;

    /// What is guessed at the last of `names`, which come a second apart.
    fn guesses(names: &str, secs: u64) -> String {
        let (mut counters, mut now, mut guessed) = (Counters::default(), Instant::default(), Vec::new());
        for name in names.split(' ').map(|name| Key::entry(Ino(7), name.as_bytes())) {
            now = now + Duration::from_secs(1);
            guessed = counters.after(&name, Duration::from_secs(secs), now);
            counters.note(&name, now);
        }
        guessed.iter().map(|key| key.rest.escape_ascii().to_string()).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn only_an_even_count_is_followed_and_only_as_far_as_it_will_get() {
        assert_eq!(guesses("f.4.n1 f.5.n1 f.6.n1 f.7.n1 f.8.n1 f.9.n1", 9), "f.10.n1 f.11.n1 f.12.n1");
        assert_eq!(guesses("f.4.n1 f.5.n1 f.6.n1 f.7.n1 f.8.n1 f.9.n1", 1), "f.10.n1");
        assert_eq!(guesses("010.a 3.b 020.a 4.b 030.a 5.b 040.a", 9), "050.a");
        assert_eq!(guesses("1.a 2.a 3.a 4.a 6.a", 9), "");
        assert_eq!(guesses("1.a 2.b 3.c 4.d 5.e", 9), "");
    }
}
