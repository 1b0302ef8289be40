//! When to merge runs into the main tree, and how many. `shoal_tree::merge` does the merging.
//!
//! For any key, commit order is version order, so any prefix of the commits can be merged, and no
//! node is asked or waited for. A round takes all that has piled up, to a budget: the busier the
//! cluster, the larger its rounds, and the more changes share each rewritten leaf.
//!
//! A block that can't be read must not stop merging for good, so its keys are given up as lost. That
//! can't be undone, so it waits until the same round has failed the same way for a good while.

use std::sync::Arc;

use shoal_disk::{Error, Result};
use shoal_env::{Instant, Mark};
use shoal_format::catalog::MainTree;
use shoal_format::limits::SECTOR;
use shoal_format::record::{Record, Run};
use shoal_format::{CommitNo, KeyRange, Settings};
use shoal_tree::Merged;
use tracing::{debug, error, warn};

use crate::backlog::Load;
use crate::leader::Leader;
use crate::pace::{keep_to, look_interval};
use crate::space::{Loan, Need};
use crate::{Work, backlog};

struct Round {
    main: MainTree,
    runs: Vec<Arc<Run>>,
    through: CommitNo,
}

/// Why a round isn't published.
enum Setback {
    /// A smaller one might be.
    Failed(String),
    /// It would lose keys, and the disk may yet recover.
    Damage,
}

/// What the last round would have left lost, and since when rounds have said so.
type Suspicion = Option<(Vec<KeyRange>, Instant)>;

pub async fn run(leader: Arc<Leader>) -> Result<()> {
    let Leader { env, settings, .. } = &*leader;
    let (mut most_runs, mut suspicion) = (usize::MAX, None);
    loop {
        let Some(round) = due_round(&leader, most_runs) else {
            env.sleep(look_interval(settings.merge_delay)).await;
            continue;
        };
        match merge(&leader, &round, &mut suspicion).await? {
            Ok(()) => most_runs = most_runs.saturating_mul(2),
            Err(Setback::Damage) => {
                most_runs = round.runs.len();
                env.sleep(settings.damage_patience / 8).await;
            }
            Err(Setback::Failed(why)) if round.runs.len() > 1 => {
                warn!("a merge of {} runs failed: {why}; trying fewer", round.runs.len());
                env.mark(Mark::MergeRoundShrunk);
                most_runs = round.runs.len() / 2;
            }
            Err(Setback::Failed(why)) => {
                error!("commit {} can't be merged: {why}; the backlog will grow", round.through);
                env.sleep(settings.lease).await;
            }
        }
    }
}

fn due_round(leader: &Leader, most_runs: usize) -> Option<Round> {
    let settings = &leader.settings;
    let short_of_space = leader.treasury.is_low();
    let published = leader.published.read();
    let is_due = leader.env.now() - published.oldest_run()? >= settings.merge_delay
        || published.run_bytes >= settings.merge_round_bytes
        || backlog::of_runs(&published, settings) > 0
        || short_of_space;
    if !is_due || leader.server.holds(Work::Merging) {
        return None;
    }
    let catalog = &published.state.catalog;
    let (mut round, mut bytes) =
        (Round { main: catalog.main.clone(), runs: Vec::new(), through: CommitNo(0) }, 0);
    for (number, run) in catalog.runs.iter().take(most_runs) {
        bytes += run.item_bytes;
        if bytes > settings.merge_round_bytes && !round.runs.is_empty() {
            break;
        }
        round.runs.push(run.clone());
        round.through = *number;
    }
    Some(round)
}

/// The settings, with a middle level so small that a full volume's reserve can still rewrite and drain it.
/// Taking fewer runs would not help with that.
fn means(leader: &Leader) -> Settings {
    let settings = &leader.settings;
    let pages = leader.treasury.reserve() / 4 / settings.page_bytes.max(SECTOR);
    Settings {
        middle_bytes: settings.middle_bytes.min(pages * settings.page_bytes),
        scatter_leaves: settings.scatter_leaves.min(if leader.treasury.is_low() { pages } else { u64::MAX }),
        ..settings.clone()
    }
}

async fn merge(
    leader: &Arc<Leader>,
    round: &Round,
    suspicion: &mut Suspicion,
) -> Result<Result<(), Setback>> {
    let Leader { env, settings, volume, .. } = &**leader;
    env.mark(Mark::MergeBegun);
    let started = env.now();
    let load =
        Load { count: round.runs.len() as u64, size: round.runs.iter().map(|run| run.item_bytes).sum() };
    leader.published.write().merging.begin(round.through, load, started);
    let loan = Arc::new(Loan::new(leader, Need::Merging));
    let merged = shoal_tree::merge(env, volume, loan.clone(), &round.main, &round.runs, &means(leader)).await;
    // Also before the loan's space goes back: a write that isn't flushed may yet be sent again.
    volume.flush().await?;
    let mut merged = match merged {
        Ok(merged) => merged,
        Err(error @ (Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_))) => {
            return Ok(Err(Setback::Failed(error.to_string())));
        }
        Err(error) => return Err(error),
    };
    suspicion.take_if(|(lost, _)| *lost != merged.lost);
    if merged.lost != round.main.lost {
        if env.now() - suspicion.get_or_insert((merged.lost.clone(), env.now())).1 < settings.damage_patience
        {
            return Ok(Err(Setback::Damage));
        }
        error!(lost = ?merged.lost, "giving these keys up; run `shoal check`");
    }
    if !merged.balances(&round.main, &round.runs) {
        env.mark(Mark::Unbalanced);
        return Ok(Err(Setback::Failed("its ledger doesn't balance".into())));
    }

    keep_to(env, settings.merge_bytes_per_s, load.size, started).await;
    round.runs.iter().for_each(|run| merged.space.freed.insert_all(&run.space));
    let used = merged.space.used.clone();
    let Merged { root, middle, end, lost, space, .. } = merged;
    let main = MainTree { root, through: round.through, end, lost, middle };
    if let Err(refusal) = loan.spend(&used, Record::Merged { main, space }).await {
        return Ok(Err(Setback::Failed(refusal.0)));
    }
    env.mark(Mark::MergeRound);
    env.marks().add(Mark::MiddleLevel, middle.root.is_some().into());
    debug!(runs = round.runs.len(), written = used.bytes(), extents = used.len(), ?middle.scatter, took = ?(env.now() - started), "merged");
    Ok(Ok(()))
}
