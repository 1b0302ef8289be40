//! Keeps all released files in one bucket.
//!
//! The root's inode has their [`Home`]: the name of the last bucket that was released to, and an object there. A node may know
//! that bucket by another name, or have a copy of it, which may be old or partial. So any other name must be proved, by finding
//! every object that the volume and its snapshots need. The home is first *contested*, so that the next release changes it.
//!
//! Invariant: a file is released only by a transaction that finds the home as it was when the bucket was proved.

use shoal_format::Ino;
use shoal_format::cold::{Home, Pack};
use shoal_format::lock::Intent;
use shoal_format::totals::Request;

use super::needed::Object;
use crate::ops::File;
use crate::txn::{Effect, Step, Txn, Urgency};
use crate::{Error, Node, Result};

/// One release's right to its node's bucket.
pub struct Proof<'a> {
    node: &'a Node,
    bucket: String,
    /// When the bucket was last known to have all objects.
    home: tokio::sync::Mutex<Option<Home>>,
}

fn home(txn: &mut Txn) -> Step<Home> {
    Ok(File::load(txn, Ino::ROOT, Intent::Pass)?.home())
}

fn move_home(txn: &mut Txn, home: Home) -> Step<()> {
    let mut root = File::load(txn, Ino::ROOT, Intent::Write)?;
    root.set_home(home);
    root.store(txn)
}

impl<'a> Proof<'a> {
    pub fn new(node: &'a Node) -> Result<Self> {
        let bucket = node.core.tier()?.bucket.name().map_err(Error::Cold)?;
        Ok(Self { node, bucket, home: Default::default() })
    }

    fn name(&self) -> u64 {
        self.node.core.volume.id().checksum(self.bucket.as_bytes())
    }

    /// Gives the home under which files may be released to this node's bucket.
    pub async fn renew(&self) -> Result<Home> {
        let (core, mut proved) = (&self.node.core, self.home.lock().await);
        if Self::new(self.node)?.bucket != self.bucket {
            return Err(Error::Cold("another bucket has been named meanwhile; run this again".into()));
        }
        loop {
            let found = core.transact_as(Urgency::Chore, Effect::Reads, home).await?;
            // An object that was written since our proof shows that its writer's bucket is ours.
            let is_known = proved.is_some() || found.bucket == self.name();
            if *proved == Some(found) || is_known && self.has_witness(found).await? {
                return Ok(*proved.insert(found));
            }
            if found.is_contested {
                // This has all nodes commit, so that whatever they have released is found.
                core.ask_about_totals(Request::Beneath(Ino::ROOT)).await?;
                Box::pin(self.check_objects(found.bucket == self.name())).await?;
                return Ok(*proved.insert(found));
            }
            let contesting = core.transact_as(Urgency::Chore, Effect::Tidies, |txn| {
                txn.can_be_undone = true;
                if home(txn)? == found {
                    move_home(txn, Home { is_contested: true, ..found })
                } else {
                    Ok(())
                }
            });
            contesting.await?;
            core.sync().await?;
        }
    }

    /// For the transaction that releases a file of `pack`. False if the proof must be renewed first.
    pub fn settle(&self, txn: &mut Txn, proved: Home, pack: Pack) -> Step<bool> {
        let is_current = home(txn)? == proved;
        // Otherwise the root is left alone, which every node has cached.
        if is_current && (proved.is_contested || proved.bucket != self.name()) {
            let turn = proved.turn.wrapping_add(1);
            move_home(txn, Home { bucket: self.name(), witness: Some(pack), turn, is_contested: false })?;
        }
        Ok(is_current)
    }

    async fn has_witness(&self, home: Home) -> Result<bool> {
        let Some(pack) = home.witness else { return Ok(false) };
        self.node.core.tier()?.has(Object { pack, number: 0 }).await
    }

    /// A bucket with the home's own name may have lost objects. It is refused only if it has none.
    async fn check_objects(&self, has_homes_name: bool) -> Result<()> {
        let (tier, needed) = (self.node.core.tier()?, self.node.needed_objects().await?);
        let missing = if has_homes_name && tier.has_any(&needed).await? {
            None
        } else {
            tier.first_missing(needed).await?
        };
        missing.map_or(Ok(()), |object| {
            Err(Error::Cold(format!(
                "{} lacks {}, which a released file or a snapshot needs; name the same bucket on every node, and copy all objects to it. If that one is lost, delete what `shoal check --snapshots` names",
                self.bucket,
                object.name(tier.volume)
            )))
        })
    }
}
