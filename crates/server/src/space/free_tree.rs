//! Settlements: the only traffic between the free tree on the disk and the space in memory.
//!
//! One takes what has rested and what the pool has too much of, loads the tree's extents that touch
//! them, draws what the pool lacks from the lot, and writes back the difference. On a busy volume
//! most freed space thus goes straight back to the pool, and the tree is only read, to catch a
//! double free.
//!
//! Settlements follow one another, so each must take few round trips however many extents it has. Which
//! extents it has is decided in `turns`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join, try_join};
use shoal_disk::{BlockWriter, Caching, Error, Meter, Packing, Result, Volume};
use shoal_env::{Env, Mark};
use shoal_format::limits::SECTOR;
use shoal_format::note::SPARE_DISK;
use shoal_format::record::{Record, Settlement, Turnover};
use shoal_format::{DiskAddr, Extent, ExtentSet, Malformed, Ptr, Settings, free};
use shoal_tree::Cursor;
use tracing::{error, warn};

use super::discards::DISCARD_BYTES;
use super::fragments;
use super::patrol::Patrol;
use super::rebuild::rebuild;
use super::turns::Waiting;
use super::{Allocator, Loan, Need};
use crate::journal::Notes;
use crate::pace::look_interval;
use crate::view;

/// When large extents have run out, the pool may hold so many times the reserve in single sectors, however few extents
/// the settings allow. Everything must then fit into small ones, and what is in the free tree counts for nobody.
const RESERVES_IN_FRAGMENTS: u64 = 3;

/// A settlement that isn't pressed takes one leaf's extents for so many of `backlog_extents`: 256 leaves by default.
const EXTENTS_PER_LEAF: u64 = 1024;
/// Leaves that are read at once. The cache must keep them until their turn.
const LEAVES_AT_ONCE: usize = 1024;

/// With so many disks, the two that hold the journal are filled last. A store's flush covers what anybody has written to it,
/// so every sync would wait for the merges there. With fewer, their bandwidth would be missed.
const MANY_DISKS: usize = 16;

/// What the pool has room for.
#[derive(Clone)]
struct Appetite {
    /// Bytes of large extents, even if they were never used.
    large: u64,
    /// Bytes of whatever else there is, and extents of what hasn't just rested.
    bytes: u64,
    extents: usize,
    /// Nothing is wanted of the disks before this.
    first_disk: usize,
    /// Nor of these, which are leaving or avoided.
    shunned: BTreeSet<usize>,
}

impl Appetite {
    fn likes_disk(&self, disk: usize) -> bool {
        disk >= self.first_disk && !self.shunned.contains(&disk)
    }

    fn likes(&self, extent: Extent) -> bool {
        self.likes_disk(extent.start.disk())
    }

    /// How many disks it is shared among.
    fn disks(&self, volume: &Volume) -> usize {
        let gives_space = |disk: &usize| self.likes_disk(*disk) && !volume.is_removed(*disk);
        (0..volume.disks().count()).filter(gives_space).count().max(1)
    }

    /// Of the large extents, for each of those.
    fn share(&self, disks: usize) -> u64 {
        self.large.div_ceil(disks as u64)
    }
}

#[derive(Clone)]
pub struct Settler {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub allocator: Arc<Allocator>,
    pub notes: Arc<Notes>,
}

/// Each extent is in the record twice at most, in under 24 bytes; the rest is for the tree's pages.
pub fn most_at_once(allocator: &Allocator) -> usize {
    (allocator.journal.max_record() / 256) as usize
}

pub async fn settle(settler: Settler) -> Result<()> {
    let Settler { env, settings, allocator, .. } = &settler;
    let limit = most_at_once(allocator);
    let (mut hurry, mut waiting, mut patrol) = (false, Waiting::default(), Patrol::default());
    let mut moved_to = Vec::new();
    loop {
        let stranded = {
            let state = allocator.state.lock();
            state.stranded + state.hosts.avoided.free
        };
        let (is_short, is_crowded) = {
            let accounts = &settler.published.read().state.accounts;
            // Searches may restart sooner than writers be slowed.
            let is_crowded = accounts.resting.len() as u64 > settings.backlog_extents / 2;
            (accounts.free_tree_bytes < allocator.target + stranded, is_crowded)
        };
        let (mut ripe, mut last_freed) = (ExtentSet::default(), None);
        {
            let state = &mut *allocator.state.lock();
            hurry |= std::mem::take(&mut state.starving);
            let (pinned, now) = (state.pins > 0, env.now());
            let is_short = is_short || state.hosts.are_in_reserve();
            while let Some((since, space)) = state.resting.front_mut() {
                let may_be_cut_short = if pinned { hurry && is_short } else { hurry || is_crowded };
                let most = match !pinned && now - *since >= settings.rest_time {
                    true => usize::MAX,
                    false if may_be_cut_short => limit.saturating_sub(waiting.rested.len() + ripe.len()),
                    false => break,
                };
                let piece: ExtentSet = space.iter().take(most).collect();
                ripe.insert_all(&piece);
                last_freed = last_freed.max((!piece.is_empty()).then_some(*since));
                if piece.len() < space.len() {
                    space.remove_all(&piece);
                    break;
                }
                state.resting.pop_front();
            }
        }
        if let Some(when) = last_freed {
            settler.notes.cover(env, &settler.published, when).await?;
        }
        let appetite = {
            let state = &mut *allocator.state.lock();
            let takes_all = state.hosts.are_tight() && !is_crowded || state.hosts.are_in_reserve();
            state.discards.take_from(&mut ripe, takes_all);
            if is_short || state.pool.is_out_of_large {
                // A disk that is nearly full will soon be written there again. If not, the pool is swept.
                let lacking = allocator.target.saturating_sub(state.pool.large_bytes());
                let spared = state.discards.spare(if hurry { lacking } else { 0 }, &state.hosts.full);
                state.fragments.note(spared.iter());
                ripe.insert_all(&spared);
            }
            waiting.rested.insert_all(&ripe);
            waiting.rested.insert_all(&std::mem::take(&mut state.discards.done));
            let pool = &mut state.pool;
            let is_low = pool.is_out_of_large && pool.large_bytes() < 2 * pool.reserve;
            let fragments = if is_low { RESERVES_IN_FRAGMENTS * pool.reserve / SECTOR } else { 0 };
            let most_extents = settings.pool_extents.max(fragments) as usize;
            let room = limit.saturating_sub(waiting.spilled.len());
            waiting.spilled.insert_all(&pool.take_excess(most_extents, 3 * allocator.target, room));
            let can_choose = !(hurry || is_short || pool.is_out_of_large);
            let has_many = settler.volume.disks().count() >= MANY_DISKS;
            Appetite {
                first_disk: if can_choose && has_many { SPARE_DISK + 1 } else { 0 },
                large: if hurry || pool.large_bytes() < allocator.target / 2 {
                    allocator.target.saturating_sub(pool.large_bytes())
                } else {
                    0
                },
                bytes: (2 * allocator.target).saturating_sub(pool.bytes()),
                extents: (most_extents * 3 / 4).saturating_sub(pool.extents()).min(limit),
                shunned: pool.shunned().clone(),
            }
        };

        allocator.ripened.raise();

        let meter = Arc::<Meter>::default();
        let volume = &settler.volume.metered(&meter);
        let is_pressed = hurry || is_crowded || waiting.len() as u64 > settings.backlog_extents / 4;
        let root = settler.published.read().state.accounts.free_root.filter(|_| !is_pressed);
        let most_leaves = (settings.backlog_extents / EXTENTS_PER_LEAF).max(1) as usize;
        let (rested, spilled) = waiting.take_turn(volume, root, limit, most_leaves).await;
        let more_is_ripe = rested.len() >= limit;
        let loan = Arc::new(Loan::new(&settler.allocator, Need::FreeTree));
        loan.taken.lock().insert_all(&spilled);
        let mut settled = settle_once(&settler, volume, &loan, &rested, spilled, appetite).await;
        env.marks().add(Mark::FreeTreeWaits, meter.total().round_trips);
        if let Err(why @ (Error::Mismatch(_) | Error::Malformed(_))) = &settled {
            settled = rebuild(&settler, &loan, why).await.and(settled);
        }
        if settled.is_err() {
            settler.volume.flush().await?;
        }
        drop(loan);
        if !hurry && !more_is_ripe {
            fragments::sweep_pool(&settler).await?;
            if settled.is_ok() {
                look_for_damage(&settler, &mut patrol).await?;
            }
        }
        hurry = match settled {
            Ok(()) => false,
            Err(
                why @ (Error::NoSpace
                | Error::Mismatch(_)
                | Error::Malformed(_)
                | Error::Volume(_)
                | Error::Lost),
            ) => {
                warn!("can't update the free tree: {why}");
                waiting.rested.insert_all(&rested);
                env.sleep(settings.heartbeat).await;
                // If a double free is in the way, it must come out of rest to be dropped.
                true
            }
            Err(error) => return Err(error),
        };
        allocator.state.lock().settlements += 1;
        allocator.settled.raise();
        super::leaving::step(&settler, &mut moved_to).await?;

        if !more_is_ripe {
            let had_plenty = allocator.state.lock().pool.large_bytes() >= allocator.target / 2;
            let wanted = allocator.wanted.when(|| {
                let state = allocator.state.lock();
                state.starving || had_plenty && state.pool.large_bytes() < allocator.target / 2
            });
            let _ = env.timeout(look_interval(settings.rest_time), wanted).await;
        }
    }
}

async fn look_for_damage(settler: &Settler, patrol: &mut Patrol) -> Result<()> {
    let root = settler.published.read().state.accounts.free_root;
    let to_relist = settler.allocator.state.lock().keeper.to_relist;
    if std::mem::take(&mut settler.allocator.state.lock().keeper.is_free_tree_in_doubt) {
        patrol.hurry();
    }
    let why = match patrol.step(&settler.volume, root, settler.env.now()).await {
        Err(why @ (Error::Mismatch(_) | Error::Malformed(_))) => why,
        Ok(()) if to_relist.is_some() && patrol.may_relist(settler.env.now()) => {
            Error::Volume("it lacks space that deleted snapshots held".into())
        }
        other => return other,
    };
    let loan = Arc::new(Loan::new(&settler.allocator, Need::FreeTree));
    if let Err(why) = rebuild(settler, &loan, &why).await {
        warn!("the free tree can't be rebuilt yet: {why}");
        // This also ends our lead, if that is what went wrong.
        return settler.volume.flush().await;
    }
    settler.allocator.state.lock().keeper.relisted = to_relist;
    Ok(())
}

async fn settle_once(
    settler: &Settler,
    volume: &Volume,
    loan: &Arc<Loan>,
    ripe: &ExtentSet,
    spilled: ExtentSet,
    mut appetite: Appetite,
) -> Result<()> {
    let root = settler.published.read().state.accounts.free_root;
    let mut incoming = ripe.clone();
    incoming.insert_all(&spilled);
    let mut old = ExtentSet::default();
    if let Some(root) = root {
        let (touching, to_draw) =
            try_join(load_touching(volume, root, &incoming), load_to_draw(volume, root, &mut appetite))
                .await?;
        old = touching;
        old.insert_all(&to_draw);
    }

    let refused: ExtentSet = ripe.iter().flat_map(|extent| old.within(extent)).collect();
    let mut rested = ripe.clone();
    rested.remove_all(&refused);
    let mut new = old.clone();
    new.insert_all(&incoming);
    let drawn = draw(&new, &rested, appetite.clone(), appetite.disks(volume));
    new.remove_all(&drawn);
    let drawn_large: u64 = drawn.iter().filter(|it| free::is_large(*it)).map(|it| it.len).sum();
    let is_out_of_large = appetite.first_disk == 0
        && drawn_large < appetite.large
        && !new.iter().any(|it| free::is_large(it) && appetite.likes(it));
    if incoming.is_empty() && drawn.is_empty() {
        settler.allocator.state.lock().pool.is_out_of_large = is_out_of_large;
        return Ok(());
    }

    let mut leaving = rested.clone();
    leaving.insert_all(&spilled);
    leaving.remove_all(&drawn);
    let rewriting = async {
        let mut writer = BlockWriter::new(volume, loan.clone(), Packing::Aligned);
        let page_bytes = settler.settings.page_bytes;
        let updated = shoal_tree::update(&mut writer, root, &difference(&old, &new), page_bytes).await?;
        let (used, writes) = writer.send().await?;
        writes.flush().await.map(|()| (updated, used))
    };
    // Each runs to its end. A discard that was abandoned could land on the space's next owner.
    let (swept, rewritten) = join(fragments::sweep_settled(settler, &leaving), rewriting).await;
    let (updated, used) = swept.and(rewritten)?;
    let space = Turnover::from_pool(used, updated.freed);

    for extent in refused.iter() {
        error!("{extent} was freed twice; run `shoal check`");
        settler.env.mark(Mark::DoubleFreeRefused);
    }
    settler.env.mark(Mark::Settlement);
    settler.env.marks().add(Mark::ExtentsSettled, rested.len() as u64);
    settler.env.marks().add(Mark::FreeTreeBytes, space.used.bytes());
    let mut gone = space.used.clone();
    gone.insert_all(&spilled);
    let settlement = Settlement {
        root: updated.root,
        rested: rested.clone(),
        spilled,
        drawn: drawn.clone(),
        refused,
        space,
    };
    loan.spend(&gone, Record::Settled(settlement)).await?;
    let (state, is_short) =
        (&mut *settler.allocator.state.lock(), |extent: &Extent| extent.len < DISCARD_BYTES);
    let has_more_fragments = is_out_of_large && drawn.len() >= most_at_once(&settler.allocator);
    state.refills += u64::from(appetite.large > 0 && drawn.bytes() >= appetite.large || has_more_fragments);
    state.pool.is_out_of_large = is_out_of_large;
    drawn.iter().for_each(|extent| state.pool.insert(extent));
    state.fragments.note(drawn.iter().flat_map(|extent| rested.within(extent)).filter(is_short));
    state.fragments.note(drawn.iter().filter(is_short));
    state.pool.note_recycled(drawn.iter().flat_map(|extent| rested.within(extent)));
    Ok(())
}

/// The extent under the cursor, if it is an item of this kind.
pub fn extent_at(cursor: &Cursor, kind: u8) -> Result<Option<Extent>> {
    let item = cursor.item().filter(|(key, _)| key.first() == Some(&kind));
    Ok(item.map(|(key, value)| free::decode(key, value.ok_or(Malformed("free extent"))?)).transpose()?)
}

/// Loads the tree's extents that overlap or adjoin `space`.
pub async fn load_touching(volume: &Volume, root: Ptr, space: &ExtentSet) -> Result<ExtentSet> {
    let (extents, mut into) = (Vec::from_iter(space.iter()), ExtentSet::default());
    let keys = Vec::from_iter(extents.iter().map(|extent| free::key_by_end(extent.start)));
    let leaves = shoal_tree::leaves_of(volume, root, &keys).await?;
    let mut cursor = Cursor::seek(volume, root, &[], Caching::Keep).await?;
    let (mut unread, mut at_hand) = (leaves.chunk_by(Ptr::eq), 0);
    for (extent, key) in extents.iter().zip(&keys) {
        if at_hand == 0 {
            let some = Vec::from_iter(unread.by_ref().take(LEAVES_AT_ONCE));
            shoal_tree::fetch_pages(volume, &Vec::from_iter(some.iter().map(|same| same[0]))).await?;
            at_hand = some.iter().map(|same| same.len()).sum();
        }
        at_hand -= 1;
        cursor.skip_to(key).await?;
        while let Some(found) =
            extent_at(&cursor, free::BY_ADDRESS)?.filter(|found| found.start <= extent.end())
        {
            into.insert(found);
            cursor.next().await?;
        }
    }
    Ok(into)
}

/// Loads enough of the tree's extents to satisfy `appetite`, which comes to like all disks if need be.
async fn load_to_draw(volume: &Volume, root: Ptr, appetite: &mut Appetite) -> Result<ExtentSet> {
    let mut into = ExtentSet::default();
    loop {
        // Counting little of each extent makes us reach the other disks' too.
        let share = appetite.share(appetite.disks(volume));
        let (mut cursor, mut loaded) = (Cursor::seek(volume, root, &[free::LARGE], Caching::Keep).await?, 0);
        while loaded < appetite.large
            && let Some(found) = extent_at(&cursor, free::LARGE)?
        {
            if appetite.likes(found) {
                into.insert(found);
                loaded += found.len.min(share);
            }
            cursor.next().await?;
        }
        if 2 * loaded >= appetite.large || std::mem::take(&mut appetite.first_disk) == 0 {
            break;
        }
    }
    let start = free::key_by_end(DiskAddr::new(appetite.first_disk, 0));
    let mut cursor = Cursor::seek(volume, root, &start, Caching::Keep).await?;
    for _ in 0..if appetite.bytes > 0 { appetite.extents } else { 0 } {
        let Some(found) = extent_at(&cursor, free::BY_ADDRESS)? else { break };
        if let Some(&disk) = appetite.shunned.get(&found.start.disk()) {
            cursor.skip_to(&free::key_by_end(Extent::whole_disk(disk).end() + 1)).await?;
            continue;
        }
        into.insert(found);
        cursor.next().await?;
    }
    Ok(into)
}

/// Chooses what the pool gets, lowest offsets first so that a sparse disk stays small.
///
/// What has just rested gets in however many extents the pool has, and the smallest are then spilled.
/// Otherwise fragments that no page fits would fill it in the end, and nothing would be reused again.
fn draw(from: &ExtentSet, rested: &ExtentSet, mut appetite: Appetite, disks: usize) -> ExtentSet {
    let share = appetite.share(disks).next_multiple_of(SECTOR);
    let mut candidates: Vec<Extent> = from.iter().filter(|extent| appetite.likes(*extent)).collect();
    candidates.sort_by_key(|extent| extent.start.offset());
    let mut drawn = ExtentSet::default();
    for mut extent in candidates {
        let is_large = free::is_large(extent);
        if extent.len <= appetite.bytes && (rested.overlaps(extent) || !is_large && appetite.extents > 0) {
            appetite.extents = appetite.extents.saturating_sub(1);
        } else if is_large && appetite.large > 0 {
            extent = extent.split_front(share);
        } else {
            continue;
        }
        appetite.bytes = appetite.bytes.saturating_sub(extent.len);
        appetite.large = appetite.large.saturating_sub(if is_large { extent.len } else { 0 });
        drawn.insert(extent);
    }
    drawn
}

/// The changes that turn a tree's `old` extents into `new`.
pub fn difference(old: &ExtentSet, new: &ExtentSet) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    let missing_from = |set: &ExtentSet, extent: Extent| set.around(extent.start) != Some(extent);
    let mut changes = BTreeMap::new();
    for extent in old.iter().filter(|extent| missing_from(new, *extent)) {
        changes.extend(free::keys(extent).map(|key| (key, None)));
    }
    for extent in new.iter().filter(|extent| missing_from(old, *extent)) {
        changes.extend(free::keys(extent).map(|key| (key, Some(free::value(extent)))));
    }
    changes.into_iter().collect()
}
