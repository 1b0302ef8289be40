//! How much a volume in `--dir` holds, kept beside it so that a run can tell exactly what the checker
//! should count, and whether the [records](super::earlier) of earlier runs are still true.
//!
//! The records hold only while nobody else writes. So each run notes the totals that it left, and
//! if the volume has another number of tags when it is reopened, all are forgotten but a fill's, which can't be
//! made again.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shoal_format::status::Status;

use super::board::View;
use super::oracle::Oracle;
use super::workload::SURVEYS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Files and directories.
    pub inodes: u64,
    pub tags: u64,
}

impl Totals {
    const NEW_VOLUME: Self = Self { inodes: 1, tags: 0 };

    pub fn of(check: &shoal_check::Report) -> Self {
        Self { inodes: check.files + check.directories, tags: check.tags }
    }

    /// By a run that got as far as `end`. It deletes fewer files than it writes, whichever run they are of.
    fn added_by(current: &Oracle, earlier: &[Oracle], end: &View) -> Self {
        let workload = &current.workload;
        let mut added = Self { inodes: u64::from(1 + SURVEYS + workload.job.shape.shared_dirs), tags: 0 };
        for (writer, progress) in (0..).zip(end) {
            added.inodes += progress.files + workload.own_directories(writer, progress.files);
            added.tags += workload.tags_among(progress.files);
        }
        for oracle in earlier.iter().chain([current]) {
            for file in oracle.deleted() {
                added.inodes -= 1;
                added.tags -= oracle.workload.labels(file, None).count() as u64;
            }
        }
        added
    }
}

pub struct Archive {
    pub dir: PathBuf,
    /// As the leader had them.
    before: Totals,
    /// Whether the volume is as the last run left it. If not, the leader's inodes may include
    /// kinds that the checker doesn't count, such as symbolic links.
    untouched: bool,
}

impl Archive {
    /// For the cluster in `dir`, before a run has written anything.
    pub fn open(dir: &Path, status: &Status) -> Result<Self> {
        let (dir, before) = (dir.join("ingest"), Totals { inodes: status.inodes, tags: status.tags });
        let left = fs::read(dir.join("totals.json")).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let left = left.unwrap_or(Totals::NEW_VOLUME);
        if left.tags != before.tags && dir.join("runs").exists() {
            fs::remove_dir_all(dir.join("runs"))?;
        }
        Ok(Self { dir, before, untouched: left == before })
    }

    /// For untagged files that were made after it was opened, but before the run.
    pub fn allow_for(&mut self, files: u64) {
        self.before.inodes += files;
    }

    /// What the run added. If a node was struck, that is as much of what it had begun as was `found`.
    pub fn added(
        &self,
        current: &Oracle,
        earlier: &[Oracle],
        synced: &View,
        begun: &View,
        found: Totals,
    ) -> Totals {
        let [least, most] = [synced, begun].map(|end| Totals::added_by(current, earlier, end));
        let spared: u64 = earlier.iter().chain([current]).map(|oracle| oracle.deleted_in_doubt(synced)).sum();
        Totals {
            inodes: found.inodes.saturating_sub(self.before.inodes).clamp(least.inodes, most.inodes + spared),
            tags: found.tags.saturating_sub(self.before.tags).clamp(least.tags, most.tags + 4 * spared),
        }
    }

    /// What is wrong with the totals that the checker `found`, if anything.
    pub fn miscount(&self, found: Totals, added: Totals) -> Option<String> {
        let due = Totals { inodes: self.before.inodes + added.inodes, tags: self.before.tags + added.tags };
        let fewest_inodes = if self.untouched { due.inodes } else { added.inodes };
        let agrees = found.tags == due.tags && (fewest_inodes..=due.inodes).contains(&found.inodes);
        (!agrees).then(|| format!("the checker counts {found:?}, but the writers left {due:?}"))
    }

    pub fn save(&self, left: Totals) -> Result<()> {
        fs::write(self.dir.join("totals.json"), serde_json::to_vec(&left)?)
            .with_context(|| format!("can't record the run in {}", self.dir.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_file_or_tag_too_many_or_too_few_is_a_miscount() {
        let archive =
            Archive { dir: PathBuf::new(), before: Totals { inodes: 10, tags: 20 }, untouched: true };
        let agrees =
            |inodes, tags| archive.miscount(Totals { inodes, tags }, Totals { inodes: 5, tags: 7 }).is_none();
        assert!(agrees(15, 27));
        assert!(!agrees(14, 27) && !agrees(16, 27) && !agrees(15, 26) && !agrees(15, 28));
    }
}
