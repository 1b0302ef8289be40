//! `shoal repair`: makes a running volume whole again, without the blocks of items that are damaged.
//!
//! 1. All pages are read, so that the leader knows all the damage. The keys that it may have held are *in doubt*.
//! 2. A [`survey`] of the items says what would become of each file. So far nothing is lost. Other nodes give up those keys
//!    ([`claim`]), and the repair stops here if it lacks room, or if a file that must be moved is open.
//! 3. The leader lets go of the blocks, and keeps those keys in quarantine: they still fail for every node but this one.
//! 4. Ordinary transactions [`fix`] them, and what refers to them.
//! 5. The leader works out the index, the totals and the free space again, and ends the quarantine.
//!
//! The rule: nothing that is in doubt is ever shown in its old place. A name comes back only if an inode that is not in
//! doubt says so. A file that is in doubt at all goes to `lost+found`.
//!
//! The quarantine outlasts any crash, and each step follows from the items alone. So a repair that is cut short is run again.

mod claim;
mod fix;
mod note;
mod report;
mod survey;
pub mod unreachable;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_format::file_lock::{Family, FileLock, LockOwner};
use shoal_format::repair::{Stage, is_within};
use shoal_format::shard::{Damage, MainTree, Shard};
use shoal_format::wire::Order;
use shoal_format::{Incarnation, Ino, Key, KeyRange};
use shoal_tree::read_stretch;

pub use self::fix::LOST_AND_FOUND;
pub use self::note::RepairNote;
pub use self::report::{Fate, Finding};
use self::survey::Survey;
use crate::{Error, Node, Result};

const LEAVES_AT_ONCE: usize = 256;
/// Beyond its copies and its report, for the commits that add those.
const SPARE_BYTES: u64 = 2 << 20;
/// How often the leader is told of a bad page that it doesn't list.
const REPORTS: usize = 8;
/// For a leader to answer, or for a trouble to pass. One that is still at work is asked again.
const PATIENCE: Duration = Duration::from_secs(60);

/// What a repair would do, or has done.
#[derive(Debug, Default)]
pub struct RepairPlan {
    in_doubt: Vec<KeyRange>,
    next_ino: Ino,
    /// The files that go to `lost+found`, other than directories, and how much of their data is copied.
    moved_files: BTreeSet<Ino>,
    copied_bytes: u64,
    /// In order of fate, and then of path.
    pub findings: Vec<Finding>,
    /// Pages whose bad sector has been rewritten from their parity. That loses nothing, so it is done while planning.
    pub mended_pages: u64,
    /// Once it is done, the path of the file that lists the findings, if any is a loss.
    pub report: Option<String>,
}

impl RepairPlan {
    pub fn is_needed(&self) -> bool {
        !self.in_doubt.is_empty()
    }
}

pub struct Repair<'a> {
    node: &'a Node,
    who: Incarnation,
}

/// The tree as the repairing node sees it.
pub fn lift_quarantine(main: &mut MainTree) {
    if main.shards.iter().any(|shard| shard.damage.iter().any(Damage::is_in_quarantine)) {
        main.shards = main.shards.iter().map(|shard| Arc::new(Shard::clone(shard).released())).collect();
    }
}

impl<'a> Repair<'a> {
    /// Fails with [`Error::Locked`] if another is under way. `node` can then read what is in doubt, so it must serve nobody.
    pub async fn begin(node: &'a Node) -> Result<Self> {
        let owner = LockOwner { ino: Ino::VOLUME, family: Family::Flock, id: 0 };
        node.try_lock(FileLock { owner, pid: 0, bytes: FileLock::WHOLE_FILE, exclusive: true }, 0).await?;
        node.core.with(|state| {
            state.check_alive()?;
            state.is_repairing = true;
            lift_quarantine(&mut state.main);
            Ok(Self { node, who: state.life().who })
        })
    }

    /// Loses nothing.
    pub async fn plan(&self) -> Result<RepairPlan> {
        self.order(Stage::Examine(Vec::new())).await?;
        let mended_pages = self.find_damage().await?;
        let survey = Survey::take(&self.node.core).await?;
        let findings = report::findings(&survey);
        Ok(RepairPlan {
            next_ino: survey.next_ino,
            moved_files: survey.moved_files(),
            copied_bytes: survey.copied_bytes(),
            in_doubt: survey.in_doubt.into_iter().collect(),
            findings,
            mended_pages,
            report: None,
        })
    }

    /// It can't be undone. It is refused if the damage is no longer what `plan` found.
    pub async fn carry_out(&self, plan: RepairPlan) -> Result<RepairPlan> {
        let core = &self.node.core;
        claim::all(core, &plan.in_doubt, plan.next_ino).await?;
        fix::wait_until_closed(self.node, &plan.moved_files, &plan.findings).await?;
        let needed = plan.copied_bytes
            + fix::report_text(&plan.findings).map_or(0, |text| text.len() as u64 + SPARE_BYTES);
        if needed > self.node.usage().await?.available_bytes {
            let needed = needed.div_ceil(1 << 20);
            return Err(Error::Refused(format!(
                "the repair needs {needed} MiB free; make room, and run the command again"
            )));
        }
        self.order(Stage::Quarantine(plan.in_doubt.clone())).await?;
        // A block may have read right for a moment in between.
        claim::all(core, &plan.in_doubt, plan.next_ino).await?;
        core.refresh().await?;
        let survey = Survey::take(core).await?;
        if !is_within(&survey.in_doubt, &plan.in_doubt) {
            return Err(Error::Refused("more damage has been found; run the command again".into()));
        }
        let mut findings = report::findings(&survey);
        let report = fix::all(self.node, self.who, &survey, &mut findings).await?;
        self.node.sync().await?;
        self.order(Stage::Release).await?;
        Ok(RepairPlan { findings, report, ..plan })
    }

    async fn order(&self, stage: Stage) -> Result<()> {
        let (core, order) = (&self.node.core, Order::Repair { by: self.who, stage });
        loop {
            match crate::operator::give_order(&core.env, &core.volume, order.clone(), PATIENCE).await {
                Err(Error::NoLeader(_)) => core.refresh().await?,
                outcome => return outcome,
            }
        }
    }

    /// Reads the main tree through, and has the leader look at each bad page. Gives how many it could mend.
    async fn find_damage(&self) -> Result<u64> {
        let core = &self.node.core;
        core.refresh().await?;
        let mut mended = 0;
        for root_of in [|shard: &Shard| shard.root, |shard: &Shard| shard.middle.map(|middle| middle.root)] {
            let (mut from, mut reports) = (Key::inode(Ino::VOLUME), 0);
            while from.ino.0 < u64::MAX {
                let shard = core.with(|state| state.main.shard_of(&from).clone());
                let mut stretch = match root_of(&shard) {
                    Some(root) => read_stretch(&core.volume, root, &from.encode(), LEAVES_AT_ONCE).await?,
                    None => Default::default(),
                };
                stretch.damaged.retain(|(block, _)| shard.damage.iter().all(|known| known.block != *block));
                let bad = Vec::from_iter(
                    stretch.damaged.iter().chain(&stretch.worn).map(|it| Key::least_from(&it.1)),
                );
                if bad.is_empty() {
                    let end = stretch.end.as_deref().map(Key::least_from);
                    (from, reports) = (end.into_iter().fold(shard.keys.end.clone(), Ord::min), 0);
                    continue;
                } else if reports == REPORTS {
                    return Err(Error::Refused(format!(
                        "the page for {:?} reads wrongly here, but not there",
                        bad[0]
                    )));
                }
                mended += if reports == 0 { stretch.worn.len() as u64 } else { 0 };
                reports += 1;
                self.order(Stage::Examine(bad)).await?;
                core.refresh().await?;
            }
        }
        Ok(mended)
    }
}
