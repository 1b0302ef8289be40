//! Deals a tree out among runs that never hear of each other.
//!
//! Near the top, directories are *shared*: every part lists them, and their files are dealt out by name. Once the tree has
//! fanned out enough, each directory goes to one part with all that is beneath it. So the source is listed about once,
//! however many parts there are, and nodes seldom want the same directory. It goes only by paths and by counts of
//! directories, so machines agree even if they list in different orders.

use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64;

/// Each part gets about so many subtrees or more, which evens their sizes out.
const SUBTREES: u64 = 64;

#[derive(Debug, Clone, Copy)]
pub struct Part {
    /// From 1.
    number: u32,
    of: u32,
}

impl Part {
    pub fn new(number: u32, of: u32) -> Result<Self, &'static str> {
        if (1..=of).contains(&number) {
            Ok(Self { number, of })
        } else {
            Err("give K/N with K from 1 to N, such as 2/8")
        }
    }

    pub(crate) fn has(self, path: &[u8]) -> bool {
        xxh3_64(path) % u64::from(self.of) + 1 == u64::from(self.number)
    }

    /// A directory's `fan_out` is the product of the numbers of subdirectories in all the directories above it.
    pub(crate) fn shares(self, fan_out: u64) -> bool {
        self.of > 1 && fan_out < SUBTREES * u64::from(self.of)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, of) = text.split_once('/').unwrap_or_default();
        Self::new(number.parse().unwrap_or(0), of.parse().unwrap_or(0))
    }
}
