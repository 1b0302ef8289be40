//! Random queries, over values few enough that most queries find something.

use rand::RngExt;
use shoal_format::Filter;

use crate::plan::one_of;
use crate::world::Random;

pub const VALUES: [&str; 12] =
    ["x", "x", "x", "xx", "y", "9", "10", "10.0", "-1.5", "1x", "2024-02-29", "2024-03-01T01:00+02:00"];

const COMPARISONS: [&str; 14] = [
    "=x",
    "=x",
    "=x",
    "=y",
    "=10",
    "=''",
    "!=x",
    "=*",
    "=x*",
    "=1*",
    ">=9",
    "=-2..9.5",
    "<2024-03",
    ">2024-02-29T12:00",
];

pub fn filter(random: &mut Random) -> Filter {
    Filter::parse(text(random, 3)).expect("it is well formed")
}

fn text(random: &mut Random, depth: u32) -> String {
    match random.random_range(if depth == 0 { 0..1 } else { 0..8 }) {
        0..3 => [one_of(random, &["a", "a", "ab", "b"]), one_of(random, &COMPARISONS)].concat(),
        3 => format!("not {}", text(random, depth - 1)),
        joint => {
            let joint = if joint < 6 { "and" } else { "or" };
            format!("({} {joint} {})", text(random, depth - 1), text(random, depth - 1))
        }
    }
}
