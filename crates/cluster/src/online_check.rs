//! Checks a volume that is in use. A node only holds a temporary snapshot, and the checker has threads of its own.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use shoal_check::{Limits, Progress, Report, check_snapshot};
use shoal_disk::witness::Labelled;
use shoal_env::{RealHost, Threads};
use shoal_fuse::HeldSnapshot;
use shoal_node::Node;

use crate::Config;
use crate::config::Written;

const CUT_SHORT: &str = "the check's snapshot was given up, as it is when the volume fills; check again";

/// `limits`, with the bucket that the file `s3` describes.
pub(crate) fn with_bucket(limits: &Limits, s3: Option<PathBuf>) -> Limits {
    Limits { bucket: s3.map(|file| Arc::new(shoal_s3::S3::described_in(file)) as _), ..limits.clone() }
}

impl Config {
    /// What a mount tells [`check_mount`]. The keys themselves stay in their files.
    pub fn access_text(&self) -> Result<String> {
        let keys = self.keys.as_ref().map(std::path::absolute).transpose()?;
        let (stores, tls, copy) = (self.stores.clone(), Some(keys.is_some()), self.copy.clone());
        Ok(toml::to_string(&Written { stores, keys, tls, copy, ..Written::default() })?)
    }
}

/// How the mount that has this directory reaches its volume.
pub fn config_of(mount: &Path) -> Result<crate::Config> {
    toml::from_slice::<Written>(&shoal_fuse::access_of(mount)?)?.resolve(Path::new("/"))
}

/// The id of the claimed copy that a mount is of, by the word of its first disk.
pub fn copy_of(mount: &Path) -> Result<Option<u64>> {
    let config = config_of(mount)?;
    if config.copy.is_none() {
        return Ok(None);
    }
    let (_env, devices) = config.connect(Threads::NODE)?;
    Ok(block_on(Labelled::first(&devices))?.disk.copy().map(|copy| copy.id))
}

/// See [`Node::snapshot_of_copy`]. For a mount of release 0.2.0, which can't tell, so a node of our own is asked.
pub fn is_snapshot_of_copy(mount: &Path, name: &str) -> Result<bool> {
    let config = config_of(mount)?;
    let (env, devices) = config.connect(Threads::NODE)?;
    block_on(async {
        let node = config.join(&env, &devices, "backup").await?;
        let found = node.snapshot_of_copy(name).await;
        node.leave().await?;
        Ok(found?.is_some())
    })
}

/// For a mount of release 0.2.0, which doesn't say what file describes its bucket.
fn usual_s3(config: &Config) -> Option<PathBuf> {
    let beside = config.keys.as_deref().into_iter().chain([Path::new(crate::DEFAULT_CONFIG)]);
    beside.map(|path| path.with_file_name("s3.toml")).find(|file| file.exists())
}

/// `mount` is any directory of one. The caller must be able to read the keys that it was mounted with.
/// The bucket is the mount's own, unless `s3` describes one.
pub fn check_mount(
    mount: &Path,
    s3: Option<PathBuf>,
    limits: &Limits,
    progress: &Progress,
) -> Result<Report> {
    let (mut held, snapshot) = HeldSnapshot::take(mount)?;
    let (config, s3) = (config_of(mount)?, s3.or_else(|| shoal_fuse::s3_of(mount)));
    let guessed = usual_s3(&config).filter(|_| s3.is_none());
    let limits = &Limits { is_bucket_guessed: guessed.is_some(), ..with_bucket(limits, s3.or(guessed)) };
    let (env, devices) = config.connect(Threads::whole_machine())?;
    let report = block_on(async {
        let volume = shoal_check::open(&env, &devices, limits).await?;
        check_snapshot(&env, volume, &snapshot, limits, progress).await
    });
    if !report.as_ref().is_ok_and(Report::is_clean) {
        held.confirm().context(CUT_SHORT)?;
    }
    Ok(report?)
}

pub fn check_node(node: &Node, limits: &Limits, progress: &Progress) -> Result<Report> {
    let limits = &Limits { bucket: node.bucket(), ..limits.clone() };
    let env = RealHost::start(Threads::whole_machine(), None)?;
    block_on(async {
        let (held, volume) = (node.temporary_snapshot().await?, node.open_disks(limits.cache_bytes).await?);
        let report = check_snapshot(&env, volume, &held.snapshot, limits, progress).await;
        ensure!(report.as_ref().is_ok_and(Report::is_clean) || !held.is_deleted().await?, CUT_SHORT);
        Ok(report?)
    })
}
