//! Takes the keys in doubt away from all other nodes.
//!
//! A node that hasn't heard of the damage can still read and change those keys from its cache, for as long as it has their
//! locks. One that is paused through the whole repair never hears. So each lock is taken once, which has its holder commit
//! and forget. Whoever takes it afterwards is told of the damage with the grant.

use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange, Kind};

use crate::Result;
use crate::state::Core;
use crate::txn::Effect;

/// No inode from `next_ino` on has been given out.
pub async fn all(core: &Core, in_doubt: &[KeyRange], next_ino: Ino) -> Result<()> {
    for keys in in_doubt {
        for ino in (keys.start.ino.0..keys.end.next_inode().min(next_ino).0).map(Ino) {
            // The other keys of an inode are never stored, and are held for as long as a file is open or mapped.
            let rest = if ino == Ino::VOLUME {
                range::kind(ino, Kind::Orphan)
            } else {
                Key::watch(ino).next()..range::kind(ino, Kind::Entry).end
            };
            let body = Some(range::body(ino)).filter(|body| ino != Ino::VOLUME && range::overlap(body, keys));
            let rest = Some(range::clip(&rest, keys)).filter(|rest| !rest.is_empty());
            for part in [body, rest] {
                let Some(part) = part else { continue };
                core.transact(Effect::Reads, |txn| txn.lock(part.clone(), Intent::Write)).await?;
            }
        }
    }
    Ok(())
}
