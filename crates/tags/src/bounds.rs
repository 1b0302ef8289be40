//! Shortens the positions at which segments begin and end.
//!
//! Two of them for each segment are in the leader's state, and so five times over in the checkpoints' areas. With long
//! tags that would be a tenth of the index, which a full volume may not have. But any position between two entries will
//! do as well as an entry's own.

use shoal_format::catalog::Position;
use shoal_format::page::shared_prefix;

/// So much of each is always kept. Most positions are shorter, and stay exact.
const KEPT: usize = 128;

/// A position that is not above `key`, and that compares with `below` as `key` does.
pub fn at_most(key: &[u8], below: &[u8]) -> Position {
    let len = KEPT.max(shared_prefix(key, below) + 1).min(key.len());
    Position(key[..len].to_vec().into())
}

/// A position that is not below `key`, and that is below `above` if `key` is.
pub fn at_least(key: &[u8], above: &[u8]) -> Position {
    let raised = (KEPT.max(shared_prefix(key, above) + 1)..key.len()).find(|at| key[*at] < u8::MAX);
    Position(raised.map_or_else(|| key.to_vec(), |at| [&key[..at], &[key[at] + 1]].concat()).into())
}
