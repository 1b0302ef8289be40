//! Reads a volume's state: the superblock, the checkpoint that it names, and the journal since.
//!
//! All three are kept twice, and either copy will do. Nothing is written here, so the checker reads
//! a volume just as a new leader would, except that it doesn't trust the journal's horizon. A disk
//! that is older than the others is refused: see [`crate::notes`].

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_format::features::{self, Features};
use shoal_format::journal::{self, Batch, HORIZON_OFFSETS, Horizon, JournalPos, Tail};
use shoal_format::limits::{FORMAT_VERSION, SECTOR};
use shoal_format::record::Record;
use shoal_format::snapshot::{Snapshot, Snapshots};
use shoal_format::state::State;
use shoal_format::superblock::{
    self, CheckpointIndex, LABEL_OFFSETS, SIGNPOST_OFFSETS, SUPERBLOCK_OFFSETS, Signpost, Superblock,
};
use shoal_format::{DiskAddr, Extent, ExtentSet, Ptr, Term, VolumeId, codec};

use crate::notes::{self, Notes};
use crate::{Access, Caching, Error, Result, Volume};

/// How much of the journal one request reads, and how many are in flight for each copy.
const READ_BYTES: u64 = 1 << 20;
const READS: usize = 4;

pub struct Recovered {
    pub superblock: Superblock,
    /// That of the superblock and its checkpoint. The labels may have a later one.
    pub format: u32,
    /// With the journal applied.
    pub state: State,
    /// Where the next batch goes.
    pub journal_end: JournalPos,
    /// Copies that are damaged in a way that no crash explains, each made good by its twin.
    pub bad_copies: Vec<String>,
    /// The writes that would make the copies of the labels, signposts, superblock and journal alike again.
    pub repairs: Vec<(DiskAddr, Bytes)>,
    /// The writes that would then raise the labels to the present format.
    pub relabellings: Vec<(DiskAddr, Bytes)>,
    pub notes: Notes,
    /// The checkpoint and the journal before the head start weren't read, so damage there has gone unnoticed.
    pub had_head_start: bool,
}

/// A state that a leader had published, which saves its successor reading the checkpoint and most of the journal.
pub struct HeadStart {
    pub state: State,
    /// The last batch that `state` holds, and whose it is. A leader writes only one batch at each place. So if the
    /// disk has this one, it tells the same story as `state` does.
    pub last_batch: Range<JournalPos>,
    pub term: Term,
}

/// Opens all the volume's disks on the way. Reads the whole ring, and so holds the horizon to its word.
pub async fn recover(volume: &Volume) -> Result<Recovered> {
    let mut recovered = recover_up_to(volume, None, None).await?.expect("nothing lies beyond the ring");
    if let Some(JournalPos(pos)) = read_horizon(volume).await?.filter(|pos| *pos <= recovered.journal_end) {
        recovered.bad_copies.push(format!("the journal's horizon, at {pos}"));
    }
    Ok(recovered)
}

/// The state as these disks have it, whatever a witness or the last claim says of them. It is for a claim that is yet to be given.
pub async fn recover_unclaimed(volume: &Volume) -> Result<Recovered> {
    let notes = Notes::verified(volume).await?;
    Ok(read_state(volume, notes, None, None, None).await?.expect("nothing lies beyond the ring"))
}

/// For a new leader, whom everybody is waiting for. The horizon only limits the search for batches
/// beyond a gap: a journal that runs up to it is followed wherever it goes.
pub async fn recover_to_horizon(volume: &Volume) -> Result<Recovered> {
    match recover_up_to(volume, read_horizon(volume).await?, None).await? {
        Some(recovered) => Ok(recovered),
        None => recover(volume).await,
    }
}

/// The same, from a head start if there is one and the disk bears it out.
pub async fn recover_from(volume: &Volume, head_start: Option<HeadStart>) -> Result<Recovered> {
    if head_start.is_some()
        && let Some(recovered) = recover_up_to(volume, read_horizon(volume).await?, head_start).await?
    {
        return Ok(recovered);
    }
    recover_to_horizon(volume).await
}

/// Fails if a disk is old, as recovery would, but reads little, and may run beside a leader. It is for a server
/// that has yet to take the lead, which changes the disks' records of who leads.
pub async fn refuse_old_disks(observer: &Volume) -> Result<()> {
    let volume = &observer.reopen(Access::Observer, 0).await?;
    refuse_old_among(volume).await?.require_claimed(volume).await
}

/// The same, through handles that the caller has opened, and whichever of them the last claim took.
pub(crate) async fn refuse_old_among(volume: &Volume) -> Result<Notes> {
    let notes = Notes::verified(volume).await?;
    let mut pos = notes.journal();
    if volume.disks().count() == 1 {
        return Ok(notes);
    }
    let to_horizon = read_horizon(volume).await?.map_or(u64::MAX, |horizon| horizon.0.saturating_sub(pos.0));
    let copies = JournalCopy::read_both(volume, pos, to_horizon).await?;
    let mut progress = Vec::new();
    while let Some(batch) = Batch::combine(&copies.each_ref().map(|copy| copy.tail(pos))) {
        progress = batch.progress()?;
        pos.0 += batch.len;
    }
    notes::require(volume, progress.into_iter().enumerate()).await.map(|()| notes)
}

async fn read_horizon(volume: &Volume) -> Result<Option<JournalPos>> {
    let copies = HORIZON_OFFSETS.map(|offset| volume.read_raw(DiskAddr(offset), SECTOR as usize));
    let copies = try_join_all(copies).await?;
    let copies = copies.iter().filter_map(|sector| superblock::unseal::<Horizon>(sector).ok());
    Ok(copies.filter(|copy| copy.volume == volume.id()).map(|copy| copy.pos).max())
}

/// Gives nothing if the journal may go on beyond `horizon`, or doesn't have the last batch of `head_start`.
async fn recover_up_to(
    volume: &Volume,
    horizon: Option<JournalPos>,
    head_start: Option<HeadStart>,
) -> Result<Option<Recovered>> {
    // Before the journal is read, since a leader may be at work.
    let written = volume.arbiter().written();
    while let Some(signpost) = volume.signpost().await? {
        volume.reach(signpost.label.index).await?;
    }
    // First, since an old disk may lack the checkpoint, or name one that is gone.
    let notes = Notes::verified(volume).await?;
    notes.require_claimed(volume).await?;
    read_state(volume, notes, written, horizon, head_start).await
}

/// The same, once all the disks are open. The journal must reach `written`.
async fn read_state(
    volume: &Volume,
    notes: Notes,
    written: Option<crate::Written>,
    horizon: Option<JournalPos>,
    head_start: Option<HeadStart>,
) -> Result<Option<Recovered>> {
    let (mut bad_copies, mut repairs, mut relabellings) = (Vec::new(), Vec::new(), Vec::new());
    let places =
        volume.labels().flat_map(|label| LABEL_OFFSETS.map(|at| (label, DiskAddr::new(label.index, at))));
    let places = Vec::from_iter(places);
    let copies = try_join_all(places.iter().map(|(_, addr)| volume.read_raw(*addr, SECTOR as usize))).await?;
    for ((label, addr), copy) in places.into_iter().zip(copies) {
        let good = Bytes::from(superblock::seal(label));
        if superblock::unseal(&copy) != Ok(*label) {
            bad_copies.push(format!("the label at {addr}"));
            repairs.push((addr, good));
        } else if copy != good {
            relabellings.push((addr, good));
        }
    }
    let mut bad_superblocks = Vec::new();
    let (superblock, format) = read_superblock(volume, &mut bad_superblocks, &mut repairs).await?;
    // `mkfs` writes notes, and a crash spoils only one.
    if notes.is_empty() {
        let lead = volume.arbiter().lead().await?;
        if !shoal_upgrade::may_lack_notes(format, lead.term, lead.address.is_some()) {
            return Err(damaged("all the notes of where the journal ends are damaged".into()));
        }
    }
    let ring_bytes = volume.label().journal_bytes;
    let in_ring = superblock.journal..JournalPos(superblock.journal.0 + ring_bytes);
    let head_start = head_start.filter(|known| in_ring.contains(&known.last_batch.start));
    let had_head_start = head_start.is_some();
    let start = head_start.as_ref().map_or(superblock.journal, |known| known.last_batch.start);
    let to_horizon = horizon.map(|horizon| horizon.0.saturating_sub(start.0) / SECTOR * SECTOR);
    let to_ring_end = in_ring.end.0 - start.0;
    let len = to_horizon.unwrap_or(to_ring_end).min(to_ring_end);
    let reading = JournalCopy::read_both(volume, start, len);
    let (mut state, copies) = match head_start {
        Some(HeadStart { state, last_batch, term }) => {
            let copies = reading.await?;
            let found = Batch::combine(&copies.each_ref().map(|copy| copy.tail(start)));
            if found.is_none_or(|batch| (batch.term, start.0 + batch.len) != (term, last_batch.end.0)) {
                return Ok(None);
            }
            (state, copies)
        }
        None => futures::try_join!(
            read_checkpoint(volume, superblock.checkpoint, format, &mut bad_copies),
            reading
        )?,
    };
    let (mut pos, mut half_written, mut progress) = (start, None, Vec::new());
    loop {
        let tails = copies.each_ref().map(|copy| copy.tail(pos));
        // The first disk may be a copy that lacks nothing but the last batch, which no progress would show.
        let Some(batch) = Batch::combine(&tails).or_else(|| notes.spare_at(volume, pos)) else { break };
        // Only the last batch can have been cut short by a crash.
        bad_copies.extend(
            half_written.take().map(|JournalPos(pos)| format!("one copy of the journal batch at {pos}")),
        );
        let good = Bytes::from(batch.sealed(volume.id(), pos));
        for copy in (0..2).filter(|copy| !tails[*copy].bytes.starts_with(&good)) {
            half_written = Some(pos);
            repairs.extend(volume.label().place(copy as u64, pos, good.clone()));
        }
        progress = batch.progress()?;
        if !(had_head_start && pos == start) {
            replay(&batch, pos, format, &mut state)?;
        }
        pos.0 += batch.len;
    }

    if len < to_ring_end && copies.iter().any(|copy| copy.place_at(pos).end().0 > len) {
        return Ok(None);
    }
    notes::require(volume, progress.into_iter().enumerate()).await?;
    // A crash tears a batch, but leaves it readable. Where neither copy is, one may have been acknowledged.
    if copies.iter().all(|copy| copy.unreadable.overlaps(copy.place_at(pos))) {
        return Err(damaged(format!("neither copy of the journal can be read at {}", pos.0)));
    }
    // Carrying on would silently lose the batch here if it was acknowledged. It may have been if it was written
    // to its end in both copies. And it was if there is a note of a later place, or some of a later batch, which
    // is written only after the one before it is flushed.
    let tails = copies.each_ref().map(|copy| copy.tail(pos));
    let mut later = (pos.0 + SECTOR..start.0 + len).step_by(SECTOR as usize).map(JournalPos);
    if journal::may_be_complete(&tails, |copy, offset| copies[copy].is_unreadable(JournalPos(pos.0 + offset)))
        || notes.journal() > pos
        || later.any(|pos| copies.iter().any(|copy| copy.tail(pos).starts_batch()))
    {
        return Err(damaged(format!("both copies of the journal batch at {} are damaged", pos.0)));
    }
    if written.is_some_and(|written| written.is_beyond(volume.id(), pos)) {
        return Err(Error::CutShort(pos, volume.arbiter().copy()));
    }
    check_signposts(volume, &state, &mut bad_copies, &mut repairs).await?;
    bad_copies.extend(bad_superblocks.into_iter().filter(|_| !state.accounts.checkpointing));
    Ok(Some(Recovered {
        superblock,
        format,
        state,
        journal_end: pos,
        bad_copies,
        repairs,
        relabellings,
        notes,
        had_head_start,
    }))
}

/// Each record is applied before the next is decoded, which may be of a feature that this one turns on.
fn replay(batch: &Batch, pos: JournalPos, format: u32, state: &mut State) -> Result<()> {
    let mut rest = batch.encoded_records()?;
    while !rest.is_empty() {
        let record;
        (record, rest) = if format < FORMAT_VERSION {
            shoal_upgrade::read_record(rest, state)?
        } else {
            codec::decode_front(rest, "journal record").map(|(record, rest)| (Some(record), rest))?
        };
        let Some(record) = record else { continue };
        match &record {
            Record::FeatureOn { name } => features::check_known(name)?,
            Record::Upgraded(release) => features::check_release(release)?,
            _ => {}
        }
        state
            .apply(&record)
            .map_err(|why| damaged(format!("the journal batch at {} is wrong: {why}", pos.0)))?;
    }
    Ok(())
}

fn damaged(what: String) -> Error {
    Error::Volume(format!("{what}; the volume can't be opened without losing data, so restore its disks"))
}

async fn check_signposts(
    volume: &Volume,
    state: &State,
    bad_copies: &mut Vec<String>,
    repairs: &mut Vec<(DiskAddr, Bytes)>,
) -> Result<()> {
    let extent = &state.accounts.extent;
    if extent.iter().any(|space| !volume.is_open_at(space.start)) {
        return Err(damaged("both copies of the signpost to an added disk are damaged".into()));
    }
    for label in volume.labels().filter(|label| !label.is_founder()) {
        let addrs = SIGNPOST_OFFSETS.map(|offset| DiskAddr::new(label.index - 1, offset));
        let copies = try_join_all(addrs.map(|addr| volume.read_raw(addr, SECTOR as usize))).await?;
        let is_good = |copy| superblock::unseal::<Signpost>(copy).is_ok_and(|post| post.label == *label);
        if let Some(bad) = copies.iter().position(|copy| !is_good(copy)) {
            // Until the disk's space is booked, a crash may have come between the two.
            let is_booked = extent.overlaps(label.usable());
            bad_copies.extend(is_booked.then(|| format!("the signpost at {}", addrs[bad])));
            repairs.push((addrs[bad], copies[1 - bad].clone()));
        }
    }
    Ok(())
}

async fn read_superblock(
    volume: &Volume,
    bad_copies: &mut Vec<String>,
    repairs: &mut Vec<(DiskAddr, Bytes)>,
) -> Result<(Superblock, u32)> {
    let mut copies = Vec::new();
    let addrs = SUPERBLOCK_OFFSETS.map(DiskAddr);
    let sectors = try_join_all(addrs.map(|addr| volume.read_raw(addr, SECTOR as usize))).await?;
    for (addr, sector) in addrs.into_iter().zip(sectors) {
        let copy = superblock::unseal::<Superblock>(&sector).ok();
        let copy =
            copy.filter(|copy| copy.volume == volume.id() && copy.area < 2 && copy.journal.0 < 1 << 62);
        if copy.is_none() {
            bad_copies.push(format!("the superblock at {addr}"));
        }
        copies.push((addr, copy, sector));
    }
    let newest = copies.iter().filter_map(|(_, copy, sector)| Some((copy.clone()?, sector)));
    let (newest, sector) = newest
        .max_by_key(|(copy, _)| copy.generation)
        .ok_or_else(|| damaged("both copies of the superblock are damaged".into()))?;
    let behind = copies.iter().filter(|(_, copy, _)| copy.as_ref() != Some(&newest));
    // Not sealed anew, since its version says how the checkpoint is to be read.
    repairs.extend(behind.map(|(addr, ..)| (*addr, sector.clone())));
    Ok((newest, superblock::version_of(sector).expect("it was unsealed")))
}

/// The state that a snapshot was made of, and any damaged copies of its blocks.
pub async fn read_image(volume: &Volume, snapshot: &Snapshot) -> Result<(State, Vec<String>)> {
    let mut bad_copies = Vec::new();
    match read_checkpoint(volume, snapshot.image, FORMAT_VERSION, &mut bad_copies).await {
        Ok(state) if state.catalog.main.is_sound() => Ok((state, bad_copies)),
        Ok(_) | Err(Error::Volume(_) | Error::Malformed(_)) => Err(Error::Volume(format!(
            "the image of snapshot {:?} is damaged; delete that snapshot",
            snapshot.name
        ))),
        Err(error) => Err(error),
    }
}

async fn read_checkpoint(
    volume: &Volume,
    top: [Ptr; 2],
    format: u32,
    bad_copies: &mut Vec<String>,
) -> Result<State> {
    let mut note = |(contents, bad): (Bytes, Option<Ptr>)| {
        bad_copies.extend(bad.map(|ptr| format!("the checkpoint block at {ptr:?}")));
        contents
    };
    let mut bytes = note(read_twins(volume, top).await?).to_vec();
    loop {
        let CheckpointIndex { blocks, is_of_index } = CheckpointIndex::decode(&bytes)?;
        let blocks = try_join_all(blocks.into_iter().map(|twins| read_twins(volume, twins))).await?;
        bytes = blocks.into_iter().map(&mut note).collect::<Vec<_>>().concat();
        if !is_of_index {
            break;
        }
    }
    if format < FORMAT_VERSION {
        return Ok(shoal_upgrade::read_checkpoint(&bytes)?);
    }
    let (features, _) = codec::decode_front::<Features>(&bytes, "checkpoint")?;
    features::check_release(&features.state(features::RELEASE)?)?;
    features.check_known()?;
    features.state::<shoal_format::removal::Removals>(features::REMOVALS)?;
    features.state::<shoal_format::machine_keys::MachineKeys>(features::KEYS)?;
    features.state::<shoal_format::generation::Generations>(features::GENERATIONS)?;
    features.state::<Snapshots>(features::SNAPSHOTS)?;
    features.state::<shoal_format::forfeit::Forfeiting>(features::FORFEITS)?;
    Ok(codec::decode(&bytes, "checkpoint")?)
}

/// A block that is kept twice, and the copy that is bad, if one is.
async fn read_twins(volume: &Volume, [a, b]: [Ptr; 2]) -> Result<(Bytes, Option<Ptr>)> {
    match futures::join!(volume.read_block(a, Caching::Skip), volume.read_block(b, Caching::Skip)) {
        (Ok(contents), Ok(_)) => Ok((contents, None)),
        (Ok(contents), Err(Error::Mismatch(bad))) | (Err(Error::Mismatch(bad)), Ok(contents)) => {
            Ok((contents, Some(bad)))
        }
        (Err(Error::Mismatch(_)), Err(Error::Mismatch(_))) => {
            Err(damaged(format!("both copies of the checkpoint block at {a:?} are damaged")))
        }
        (Err(Error::Mismatch(_)) | Ok(_), Err(error)) | (Err(error), _) => Err(error),
    }
}

/// One copy of the ring, unrolled from `start`. All that may have been written is read, since damage
/// can be of any length.
struct JournalCopy {
    volume: VolumeId,
    start: JournalPos,
    bytes: Vec<u8>,
    /// The parts of `bytes` that the disk couldn't read, with offsets for addresses.
    unreadable: ExtentSet,
}

impl JournalCopy {
    async fn read_both(volume: &Volume, start: JournalPos, most: u64) -> Result<[Self; 2]> {
        let read =
            |copy| Self::read(volume, copy, start, most.min(volume.label().journal_bytes) / SECTOR * SECTOR);
        Ok(futures::try_join!(read(0), read(1))?.into())
    }

    async fn read(volume: &Volume, copy: u64, start: JournalPos, len: u64) -> Result<Self> {
        let (ring, ring_bytes) = (volume.label().journal(copy), volume.label().journal_bytes);
        let offset = start.0 % ring_bytes;
        let before_wrap = len.min(ring_bytes - offset);
        let cut = |(from, to): (u64, u64)| {
            (from..to).step_by(READ_BYTES as usize).map(move |at| (at, READ_BYTES.min(to - at)))
        };
        let pieces = [(offset, offset + before_wrap), (0, len - before_wrap)].into_iter().flat_map(cut);
        let reads = Vec::from_iter(pieces.map(|(at, len)| volume.salvage(ring + at, len as usize)));
        let mut reads = stream::iter(reads).buffered(READS);
        let (mut bytes, mut unreadable) = (Vec::with_capacity(len as usize), ExtentSet::default());
        while let Some((piece, bad)) = reads.try_next().await? {
            bytes.extend_from_slice(&piece);
            let unrolled = |addr: DiskAddr| DiskAddr((addr.0 - ring.0 + ring_bytes - offset) % ring_bytes);
            unreadable.extend(bad.iter().map(|bad| Extent { start: unrolled(bad.start), ..bad }));
        }
        Ok(Self { volume: volume.id(), start, bytes, unreadable })
    }

    fn tail(&self, pos: JournalPos) -> Tail<'_> {
        let bytes = self.bytes.get((pos.0 - self.start.0) as usize..).unwrap_or_default();
        Tail { volume: self.volume, pos, bytes }
    }

    fn is_unreadable(&self, pos: JournalPos) -> bool {
        self.unreadable
            .overlaps(Extent { start: DiskAddr((pos.0 - self.start.0) / SECTOR * SECTOR), len: SECTOR })
    }

    /// Where in `bytes` the batch would be, at a place where there is no whole one.
    fn place_at(&self, pos: JournalPos) -> Extent {
        Extent { start: DiskAddr(pos.0 - self.start.0), len: self.tail(pos).claimed_len() }
    }
}
