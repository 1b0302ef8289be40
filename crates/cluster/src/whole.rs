//! Tells a whole copy of a disk from one that was cut short, where no mark at the disk's end does.
//!
//! Releases before 0.3.0 made no such mark. Zeros at the end of their disks may be free space or a file's data, so only
//! reading all that is in use can tell. Damage that the original had too looks the same, so the operator can skip this.

use std::sync::Arc;

use futures::FutureExt;
use shoal_check::{Limits, Progress};
use shoal_disk::witness::{self, Labelled};
use shoal_disk::{Device, Error, Result, Volume};
use shoal_env::Env;
use shoal_format::witness::{Claim, ClaimKind};

use crate::say;

/// Gives the claim, but first reads the volume if one of its disks may be half a copy.
pub async fn claim_if_whole(
    env: &Env,
    devices: &[Arc<dyn Device>],
    claim: &Claim,
    copy: Option<&str>,
) -> Result<()> {
    let verb = if claim.kind == ClaimKind::Latest { "latest" } else { "restore" };
    let inspect = |volume| {
        let reading = why_not_whole(env, volume, verb);
        reading.map(|why| why?.map_or(Ok(()), |why| Err(Error::Volume(why)))).boxed()
    };
    witness::claim_after(env, devices, claim, copy, &inspect).await
}

/// For a server that is about to vouch for `first`: why that must wait for a claim, if one of its disks is half a copy.
pub async fn why_cut_short(
    env: &Env,
    devices: &[Arc<dyn Device>],
    first: &Labelled,
) -> Result<Option<String>> {
    match witness::unproven_volume(env, devices, first).await? {
        Some(volume) => why_not_whole(env, volume, "latest").await,
        None => Ok(None),
    }
}

async fn why_not_whole(env: &Env, volume: Volume, verb: &str) -> Result<Option<String>> {
    say(format_args!(
        "A disk is from before `shoal upgrade`, and may be half a copy. Reading all of the volume."
    ));
    let limits = Limits { reads_snapshots: true, ..Limits::default() };
    let found = shoal_check::first_bad_block(env, volume, &limits, &Progress::default()).await?;
    Ok(found.map(|what| {
        format!(
            "a disk is a copy or a rollback that was cut short, or is damaged ({what}). Copy it, or roll it back, again. \
             If it is whole, or there is no other, run `shoal claim {verb} --skip-check`"
        )
    }))
}
