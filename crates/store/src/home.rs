//! Tells a copy of a disk from the disk itself, so that `shoal claim copy` never takes one that a volume still needs.
//!
//! The two have the same bytes. So whenever a leader takes the disk, the store writes into those bytes when their file was
//! created. A copy has that record too, in a file that was created later. Wherever that proof is missing, as on a block device
//! or a snapshot, the disk counts as the original, unless its own store was started as the copy's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::state::State;

/// What a medium's file system says of it, and no copy of its bytes takes along.
#[derive(Debug, Clone, Copy)]
pub struct Birth {
    /// Since the epoch.
    pub time: Duration,
    /// Its bytes last changed before that, as after `cp -a`.
    pub has_older_bytes: bool,
}

/// Where a disk was last used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Home {
    /// Only an earlier release has led it, or its medium had no birth then.
    #[default]
    Unrecorded,
    /// It has been claimed as a copy, and not led since. That claim may have been interrupted.
    Nowhere,
    /// On a medium with this [`Birth::time`].
    At(Duration),
}

/// Whether the disk may become the copy `name`. `declared` is its store's `--copy`.
pub fn may_become_copy(state: &State, birth: Option<Birth>, declared: Option<&str>, name: &str) -> bool {
    let is_unused_here = match state.home {
        Home::Nowhere => true,
        Home::At(then) => birth.is_some_and(|birth| birth.time != then),
        Home::Unrecorded => birth.is_some_and(|birth| birth.has_older_bytes),
    };
    // Then the flag says only what the disk is already: part of an earlier copy, whose first disk would be left without it.
    let is_namesake = state.roster.is_none() && state.copy.as_ref().is_some_and(|copy| copy.name == name);
    is_unused_here || declared == Some(name) && !is_namesake
}
