//! Finds the least of many inputs' next positions, again and again, mostly without looking at them.
//!
//! It is a tree of losers with offset-value codes (Conner, 1977). A key is a series of words. Each
//! loser is noted with the first word in which it differs from the key that beat it. All the losers on
//! the winner's way up were beaten by the winner, so their codes compare as their keys do, and the
//! next round is one comparison of integers for each level. Only equal codes need the keys.

use shoal_format::Ino;

/// From the top: how many words are the same, inverted (32 bits), the word after those, the input (32 bits).
type Code = u128;

/// Without the input: that of an input that is used up, and of a key that equals the one that beat it.
const ENDED: Code = Code::MAX << 32;
const SAME: Code = 0;

pub struct Tournament {
    /// Each input's tag, padded to whole words, then its inode. No tag is a prefix of another, so
    /// these sort as positions do.
    keys: Vec<Vec<u64>>,
    /// The winner, then a binary heap's layout, in which the leaves would follow.
    losers: Vec<Code>,
    spare: Vec<u64>,
}

impl Tournament {
    /// `None` for an input that is empty.
    pub fn new<'a>(firsts: impl Iterator<Item = Option<(&'a [u8], Ino)>>) -> Self {
        let key_of = |first| {
            let mut key = Vec::new();
            spell(first, &mut key);
            key
        };
        let keys: Vec<_> = firsts.map(key_of).collect();
        let count = keys.len();
        let mut winners = vec![ENDED; count];
        winners.extend((0..).zip(&keys).map(|(input, key)| code(key, 0) | input));
        let mut this = Self { keys, losers: vec![ENDED; count.max(1)], spare: Vec::new() };
        for place in (1..count).rev() {
            (winners[place], this.losers[place]) = this.play(winners[2 * place], winners[2 * place + 1]);
        }
        this.losers[0] = winners.get(1).copied().unwrap_or(ENDED);
        this
    }

    /// The input with the least position. `None` when all are used up.
    pub fn winner(&self) -> Option<usize> {
        (self.losers[0] < ENDED).then_some(input(self.losers[0]))
    }

    /// Gives the winner its next position, which is above its last.
    pub fn advance(&mut self, next: Option<(&[u8], Ino)>) {
        let winner = input(self.losers[0]);
        spell(next, &mut self.spare);
        let same = shared_words(&self.spare, &self.keys[winner]);
        let mut rising = code(&self.spare, same) | winner as Code;
        std::mem::swap(&mut self.spare, &mut self.keys[winner]);
        let mut place = (self.keys.len() + winner) / 2;
        while place > 0 {
            (rising, self.losers[place]) = self.play(rising, self.losers[place]);
            place /= 2;
        }
        self.losers[0] = rising;
    }

    /// The winner, and the loser with its code against that.
    #[inline]
    fn play(&self, a: Code, b: Code) -> (Code, Code) {
        if (a ^ b) >> 32 != 0 || a >= ENDED {
            return (a.min(b), a.max(b));
        }
        let (of_a, of_b) = (&self.keys[input(a)], &self.keys[input(b)]);
        let same = shared_words(of_a, of_b);
        let (winner, loser) = if of_a.get(same) <= of_b.get(same) { (a, b) } else { (b, a) };
        (winner, code(&self.keys[input(loser)], same) | input(loser) as Code)
    }
}

fn spell(position: Option<(&[u8], Ino)>, key: &mut Vec<u64>) {
    key.clear();
    let Some((tag, ino)) = position else { return };
    let (words, rest) = tag.as_chunks();
    key.extend(words.iter().map(|word| u64::from_be_bytes(*word)));
    key.push(rest.iter().rfold(0, |word, &byte| word >> 8 | u64::from(byte) << 56));
    key.push(ino.0);
}

fn shared_words(a: &[u64], b: &[u64]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Of `key`, against a lesser one with which it shares `same` words.
fn code(key: &[u64], same: usize) -> Code {
    match key.get(same) {
        Some(&word) => Code::from(u32::MAX - 1 - same as u32) << 96 | Code::from(word) << 32,
        None if key.is_empty() => ENDED,
        None => SAME,
    }
}

fn input(code: Code) -> usize {
    code as u32 as usize
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;
    use shoal_format::Tag;

    use super::*;

    proptest! {
        #[test]
        fn positions_come_out_in_order(
            inputs in vec(btree_set((0..20usize, vec(0..2u8, 0..3), 0..3u64), 0..40), 0..20),
        ) {
            let position = |(length, end, ino): &(usize, Vec<u8>, u64)| {
                (Tag::new(b"k", &[&vec![255; *length][..], end].concat()).unwrap(), Ino(ino.wrapping_sub(1)))
            };
            let mut inputs: Vec<Vec<_>> = inputs.iter().map(|input| input.iter().map(position).collect()).collect();
            inputs.iter_mut().for_each(|input| input.sort_by(|a, b| b.cmp(a)));
            let mut expected = inputs.concat();
            expected.sort();

            fn next(input: &[(Tag, Ino)]) -> Option<(&[u8], Ino)> {
                input.last().map(|(tag, ino)| (tag.as_bytes(), *ino))
            }
            let (mut tournament, mut merged) = (Tournament::new(inputs.iter().map(|input| next(input))), Vec::new());
            while let Some(winner) = tournament.winner() {
                merged.extend(inputs[winner].pop());
                tournament.advance(next(&inputs[winner]));
            }
            assert_eq!(merged, expected);
        }
    }
}
