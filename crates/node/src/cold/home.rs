//! Keeps all released files in one bucket.
//!
//! The root's inode names the bucket that is known to have them, their [`Home`]. A node may know that bucket by another name, or
//! have a copy of it. So any other name must be proved, by finding a released file's data there. While no file is released, any
//! bucket can become the home. It is first *proposed*, which stops releases to all others, and the volume is then searched again.
//!
//! Invariant: a file is released only by a transaction that finds the home as it was when the bucket was proved.

use shoal_env::Unread;
use shoal_format::cold::{Cold, Home};
use shoal_format::lock::Intent;
use shoal_format::totals::Request;
use shoal_format::{Filter, Ino};

use crate::fs::File;
use crate::txn::{Effect, Step, Txn, Urgency};
use crate::{Error, Node, Query, Result};

/// So many files' objects are looked for, since some may have been lost.
const SAMPLES: usize = 64;

/// The name of this node's bucket when it was last proved, and the home at that time.
#[derive(Default)]
pub struct Proof(tokio::sync::Mutex<Option<(u64, Home)>>);

pub fn home(txn: &mut Txn) -> Step<Option<Home>> {
    Ok(File::load(txn, Ino::ROOT, Intent::Pass)?.home())
}

impl Node {
    /// Gives the home under which files may be released to this node's bucket.
    pub(super) async fn prove_bucket(&self) -> Result<Home> {
        let tier = self.core.tier()?;
        let (mut proof, name) = (tier.proof.0.lock().await, tier.bucket.name().map_err(Error::Cold)?);
        let ours = tier.volume.checksum(name.as_bytes());
        loop {
            let found = self.core.transact_as(Urgency::Chore, Effect::Reads, home).await?;
            if let Some(home) = found.filter(|it| *it == Home::Settled(ours) || *proof == Some((ours, *it))) {
                return Ok(home);
            }
            let is_proposed = found == Some(Home::Proposed(ours));
            if is_proposed {
                // This has all nodes commit, so that the search finds whatever they have released.
                self.core.ask_about_totals(Request::Beneath(Ino::ROOT)).await?;
            }
            let next = match (found, Box::pin(self.finds_released_file(&name)).await?) {
                (Some(home @ Home::Settled(_)), true) => return Ok(proof.insert((ours, home)).1),
                (Some(_), false) if !is_proposed => Home::Proposed(ours),
                _ => Home::Settled(ours),
            };
            let moving = self.core.transact_as(Urgency::Chore, Effect::Tidies, |txn| {
                txn.can_be_undone = true;
                let mut root = File::load(txn, Ino::ROOT, Intent::Write)?;
                if root.home() != found {
                    return Ok(());
                }
                root.set_home(next);
                root.store(txn)
            });
            moving.await?;
            self.core.sync().await?;
        }
    }

    /// False if no file is released. Fails if our bucket has the data of none.
    async fn finds_released_file(&self, bucket: &str) -> Result<bool> {
        let (tier, filter) = (self.core.tier()?, Filter::parse("@offline").expect("it is a query"));
        let (mut search, mut missing) =
            (self.search(Query { paths: false, ..Query::new(filter) }), Vec::new());
        while missing.len() < SAMPLES
            && let Some(hits) = search.next().await?
        {
            for hit in hits {
                let look = |txn: &mut Txn| {
                    let cold = File::find(txn, hit.ino, Intent::Pass)?.and_then(|file| file.cold());
                    Ok(cold
                        .and_then(Cold::offline)
                        .and_then(|(replica, offline)| replica.chunks(offline).next()))
                };
                let chunk = self.core.transact_as(Urgency::Chore, Effect::Reads, look).await?;
                let Some((object, bytes)) = chunk.map(|chunk| chunk.place(tier.volume)) else { continue };
                if missing.len() < SAMPLES && !missing.contains(&object) {
                    match tier.bucket.get_any_version(object.clone(), bytes.start..bytes.start + 1).await {
                        Err(Unread::Missing(_)) => missing.push(object),
                        Err(Unread::NoBucket(why) | Unread::Denied(why)) => return Err(Error::Cold(why)),
                        Ok(_) | Err(Unread::Refused(_)) => return Ok(true),
                    }
                }
            }
        }
        missing.first().map_or(Ok(false), |object| {
            Err(Error::Cold(format!(
                "the volume's released files aren't in {bucket}, which lacks {object}; name the same bucket on every node"
            )))
        })
    }
}
