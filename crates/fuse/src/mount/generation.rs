//! The generation of inodes, which a file handle carries beside the number.
//!
//! A number is given out again only after a claim, so the generation follows from the volume's timeline. It is the same
//! on every node, and in every mount until the next claim. A process has one mount, and tells its warden.

use std::process::Command;
use std::sync::OnceLock;

use fuser::Generation;
use shoal_format::{Ino, SnapshotId};

pub const VARIABLE: &str = "SHOAL_GENERATION";

static GENERATION: OnceLock<u32> = OnceLock::new();

pub fn settle(timeline: u64, warden: &mut Command) {
    // Neighbouring timelines lie far apart, which leaves room for their snapshots.
    let generation = GENERATION.get_or_init(|| (timeline as u32).reverse_bits());
    warden.env(VARIABLE, generation.to_string());
}

fn current() -> u32 {
    *GENERATION.get_or_init(|| std::env::var(VARIABLE).ok().and_then(|it| it.parse().ok()).unwrap_or(0))
}

/// The kernel insists on 0 for the root.
pub fn of(ino: Ino) -> Generation {
    Generation(if ino == Ino::ROOT { 0 } else { current().into() })
}

pub fn in_snapshot(id: SnapshotId) -> Generation {
    Generation(u64::from(current()) ^ id.0)
}
