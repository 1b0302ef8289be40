//! Moves files' data to the bucket. No lock is held while the bucket is waited for.
//!
//! 1. Each inode is marked as [`Cold::Copying`], and that is committed before any object exists (`prune` relies on it).
//! 2. The objects are written, read back and compared.
//! 3. An inode that still has its mark hasn't changed since the first step, whatever its times say. It is released.
//! 4. Its sectors are freed, in steps. If that is cut short the file is whole, and releasing it again frees the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::block::VolumeId;
use shoal_format::cold::{Chunk, Cold, Digest, Home, OBJECT_BYTES, Pack, Replica};
use shoal_format::inode::FileType;
use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Timestamp, features};

use super::fetch::OBJECTS_AT_ONCE;
use super::home::Proof;
use super::{FILES_AT_ONCE, Moved};
use crate::ops::{File, each_sector};
use crate::txn::{Effect, Miss, Step, Txn, Urgency};
use crate::{Error, Node, Reader, Result};

/// Holes are copied as zeros. So a file stays if it has more of them than this, and than [`SPARSEST`] times its data.
const FEW_HOLES: u64 = 1 << 30;
const SPARSEST: u64 = 16;

/// The files of one pack.
type Members = Vec<(Ino, Replica)>;
/// Those that have dropped out, and why.
type Failures = Mutex<BTreeMap<Ino, Error>>;
/// Of as much of each as has been read.
type Digests = Mutex<BTreeMap<Ino, Digest>>;

fn changed() -> Error {
    Error::Cold("it changed while it was being copied".into())
}

enum Need {
    Nothing,
    /// Of so many bytes.
    Copying(u64),
    Freeing(Replica),
    /// Its data is partly on the disks and partly in the bucket.
    Staging,
}

fn need_of(file: &File) -> Result<Need> {
    let holes = file.size.saturating_sub(file.sectors * SECTOR);
    Ok(match file.cold() {
        _ if file.file_type != FileType::Regular || file.sectors == 0 || file.size == 0 => Need::Nothing,
        Some(Cold::Released { replica, is_untouched: true, .. }) => Need::Freeing(replica),
        Some(Cold::Released { .. }) => Need::Staging,
        _ if holes > FEW_HOLES && holes / SPARSEST > file.sectors * SECTOR => {
            return Err(Error::Cold("it is nearly all holes".into()));
        }
        _ => Need::Copying(file.size),
    })
}

fn too_full() -> Error {
    let why = "the volume is too full to release any more; delete a snapshot, which keeps what is released, or some files";
    Error::Cold(why.into())
}

fn mapped() -> Error {
    Error::Cold("it is mapped for writing".into())
}

/// Frees the last chunk that was staged, unless it has changed since. It breaks once there is no such chunk.
fn unstage_chunk(txn: &mut Txn, file: &mut File, volume: VolumeId) -> Step<ControlFlow<Result<Need>>> {
    let Some((replica, offline)) = file.cold().and_then(Cold::offline) else {
        return Ok(Break(Err(changed())));
    };
    if txn.state.promises.is_mapped_for_writing(file.ino) {
        return Ok(Break(Err(mapped())));
    }
    let Some(chunk) = replica.chunks(offline.start.saturating_sub(1)..offline.start).next() else {
        return Ok(Break(if file.sectors == 0 { Ok(Need::Freeing(replica)) } else { Err(Error::NoSpace) }));
    };
    let numbers = chunk.bytes().start / SECTOR..offline.start / SECTOR;
    let mut stored = BTreeMap::new();
    each_sector(txn, file, numbers.clone(), |number, ptr| _ = stored.insert(number, ptr))?;
    let Some(data) = txn.chunk(chunk) else { return Miss::Chunks(vec![chunk]).stop() };
    // A pointer has its sector's checksum.
    let is_same = |(number, sector): (u64, &[u8])| match stored.get(&number) {
        Some(ptr) => volume.point_to(ptr.addr, sector) == *ptr,
        None => sector.iter().all(|byte| *byte == 0),
    };
    if !numbers.clone().zip(data.clone()?.chunks(SECTOR as usize)).all(is_same) {
        return Ok(Break(Err(Error::NoSpace)));
    }
    file.set_cold(Some(Cold::Released {
        replica,
        offline: chunk.bytes().start..offline.end,
        is_untouched: false,
    }));
    let mut next = Some(numbers.start);
    while let Some(from) = next {
        next = file.free_sectors(txn, from..numbers.end)?;
    }
    file.store(txn).map(Continue)
}

impl Node {
    /// Copies these files' data to the bucket, verifies it, and frees their sectors. That is durable when this returns.
    pub async fn release(&self, inos: &[Ino]) -> Result<Moved> {
        let proof = Proof::new(self)?;
        if !self.status().await?.features.iter().any(|name| name == features::COLD) {
            return Err(Error::Cold("this volume can't release files before `shoal upgrade`".into()));
        }
        let inos = BTreeSet::from_iter(inos.iter().copied());
        let held_until = self.known_snapshots().await?.last().map(|it| it.created);
        let (is_full, lacks_room_to_add, filled) = Default::default();
        let release = Release { node: self, proof, is_full, filled, held_until, lacks_room_to_add };
        self.core.durably(|| release.release_once(inos.clone())).await
    }
}

/// One call of [`Node::release`].
struct Release<'a> {
    node: &'a Node,
    proof: Proof<'a>,
    /// A change has waited for room in vain, as each of the rest would.
    is_full: AtomicBool,
    filled: Signal,
    /// A snapshot holds the data of files that haven't changed since then. To release those only takes room.
    held_until: Option<Timestamp>,
    lacks_room_to_add: AtomicBool,
}

impl Release<'_> {
    async fn release_once(&self, inos: BTreeSet<Ino>) -> Result<Moved> {
        let (mut moved, mut sizes) = (Moved::default(), Vec::new());
        let survey = |ino| async move { (ino, self.survey(ino).await) };
        let needs: Vec<_> = stream::iter(inos).map(survey).buffered(FILES_AT_ONCE).collect().await;
        for (ino, need) in needs {
            match need {
                Ok(Need::Nothing) => {}
                Ok(Need::Copying(size)) => sizes.push((ino, size)),
                Ok(Need::Freeing(replica)) => moved.note(ino, self.free_released(ino, replica).await),
                Ok(Need::Staging) => moved.note(ino, Err(changed())),
                Err(why) => moved.note(ino, Err(why)),
            }
        }
        if !sizes.is_empty() {
            self.proof.renew().await?;
        }
        // Once the bucket has failed no more is begun, but what is under way takes its marks off.
        let failure = &Mutex::new(None);
        let packs =
            stream::iter(self.pack(sizes)?).take_while(|_| std::future::ready(failure.lock().is_none()));
        let mut outcomes = packs.map(|members| self.release_pack(members)).buffer_unordered(OBJECTS_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(some) => moved.add(some),
                Err(why) => *failure.lock() = Some(why),
            }
        }
        self.check_room()?;
        failure.lock().take().map_or(Ok(moved), Err)
    }

    async fn survey(&self, ino: Ino) -> Result<Need> {
        let look = |txn: &mut Txn| Ok(need_of(&File::load(txn, ino, Intent::Read)?)?);
        let need = || self.node.core.transact_as(Urgency::Chore, Effect::Reads, look);
        match need().await? {
            Need::Staging => match self.node.stage_file(ino).await {
                Err(Error::NoSpace) => self.unstage(ino).await,
                Err(why) => Err(why),
                Ok(_) => need().await,
            },
            need => Ok(need),
        }
    }

    /// For a file whose rest doesn't fit. If all that it has on the disks is still as in its replica, it needs no other.
    async fn unstage(&self, ino: Ino) -> Result<Need> {
        let volume = self.node.core.volume.id();
        loop {
            if let Break(outcome) = self.tidy_file(ino, |txn, file| unstage_chunk(txn, file, volume)).await? {
                return outcome;
            }
        }
    }

    /// Small files share an object. A large one has a pack to itself.
    fn pack(&self, sizes: Vec<(Ino, u64)>) -> Result<Vec<Members>> {
        let (env, origin) = (&self.node.core.env, self.node.core.tier()?.origin);
        let first_of_pack = |len| {
            let random = u128::from(env.random()) << 64 | u128::from(env.random());
            Replica { pack: Pack { origin, random }, offset: 0, len }
        };
        let (mut packs, mut shared) = (Vec::new(), Members::new());
        for (ino, len) in sizes {
            let next = shared.last().map(|(_, last)| Replica {
                offset: last.offset + last.stored_len(),
                len,
                ..*last
            });
            match next {
                _ if len > OBJECT_BYTES / 2 => packs.push(vec![(ino, first_of_pack(len))]),
                Some(next) if next.offset + len <= OBJECT_BYTES => shared.push((ino, next)),
                _ => packs.push(std::mem::replace(&mut shared, vec![(ino, first_of_pack(len))])),
            }
        }
        Ok(packs.into_iter().chain([shared]).filter(|members| !members.is_empty()).collect())
    }

    async fn release_pack(&self, members: Members) -> Result<Moved> {
        let (failures, digests) = (&Failures::default(), &Digests::default());
        let mark = |(ino, replica)| async move {
            if let Err(why) = self.mark(ino, replica).await {
                failures.lock().insert(ino, why);
            }
        };
        stream::iter(members.clone()).for_each_concurrent(FILES_AT_ONCE, mark).await;
        self.check_room()?;
        self.node.core.sync().await?;

        let objects = stream::iter(0..members[0].1.len.div_ceil(OBJECT_BYTES)).map(Ok);
        let copied = &objects
            .try_for_each_concurrent(OBJECTS_AT_ONCE, |n| self.upload(&members, n, failures, digests))
            .await;

        let finish = |(ino, replica)| async move {
            let failure = failures.lock().remove(&ino);
            let digest = digests.lock().remove(&ino).unwrap_or_default();
            let copied = failure.clone().map_or(copied.clone(), Err).map(|()| digest);
            let outcome = self.finish_release(ino, replica, copied).await;
            (ino, outcome.map_err(|why| failure.filter(|_| why == changed()).unwrap_or(why)))
        };
        let (mut moved, mut outcomes) =
            (Moved::default(), stream::iter(members).map(finish).buffered(FILES_AT_ONCE));
        // Once none of its files has its mark, a pack may be pruned before it is read back. That is no fault of the bucket's.
        let mut was_needed = false;
        while let Some((ino, outcome)) = outcomes.next().await {
            was_needed |= outcome.as_ref().err() == copied.as_ref().err();
            moved.note(ino, outcome);
        }
        if was_needed {
            copied.clone()?;
        }
        // If another bucket has become the home meanwhile, all the rest would be refused too.
        self.proof.renew().await.map(|_| moved)
    }

    /// Like deleting, releasing must work on a full volume.
    async fn tidy_file<T>(&self, ino: Ino, step: impl Fn(&mut Txn, &mut File) -> Step<T>) -> Result<T> {
        shoal_env::yield_now().await;
        self.check_room()?;
        let tidying = self.node.core.transact_as(Urgency::Chore, Effect::Tidies, |txn| {
            txn.can_be_undone = true;
            let mut file = File::load(txn, ino, Intent::Write)?;
            step(txn, &mut file)
        });
        // Those that are waiting for their turns give up too.
        match select(pin!(tidying), pin!(self.filled.when(|| self.is_full.load(Relaxed)))).await {
            Either::Left((Err(Error::NoSpace), _)) | Either::Right(_) => {
                self.is_full.store(true, Relaxed);
                self.filled.raise();
                Err(Error::NoSpace)
            }
            Either::Left((outcome, _)) => outcome,
        }
    }

    fn check_room(&self) -> Result<()> {
        if self.is_full.load(Relaxed) { Err(too_full()) } else { Ok(()) }
    }

    async fn mark(&self, ino: Ino, replica: Replica) -> Result<()> {
        let marking = self.tidy_file(ino, |txn, file| {
            if !matches!(need_of(file)?, Need::Copying(size) if size == replica.len) {
                return Err(changed().into());
            }
            // Each would wait for a merge to refill the reserve, which is for what makes room.
            if Some(file.ctime) < self.held_until {
                self.lacks_room_to_add.fetch_or(txn.state.news.room.adding == 0, Relaxed);
                if self.lacks_room_to_add.load(Relaxed) {
                    return Err(too_full().into());
                }
            }
            file.set_cold(Some(Cold::Copying(replica)));
            file.store(txn)
        });
        marking.await
    }

    /// Writes one object of a pack, and verifies it.
    async fn upload(
        &self,
        members: &Members,
        number: u64,
        failures: &Failures,
        digests: &Digests,
    ) -> Result<()> {
        let tier = self.node.core.tier()?;
        let _turn = tier.uploads.acquire().await;
        if failures.lock().len() == members.len() {
            return Ok(());
        }
        let bytes = number * OBJECT_BYTES..(number + 1) * OBJECT_BYTES;
        let chunks =
            members.iter().flat_map(|&(ino, replica)| replica.chunks(bytes.clone()).map(move |it| (ino, it)));
        let reads =
            stream::iter(Vec::from_iter(chunks)).map(|(ino, chunk)| self.seal(ino, chunk, failures, digests));
        let object = Bytes::from(reads.buffered(FILES_AT_ONCE).collect::<Vec<_>>().await.concat());
        let name = members[0].1.pack.object(tier.volume, number);
        tier.bucket.put(name.clone(), object.clone()).await.map_err(Error::Cold)?;
        if tier
            .bucket
            .get(name.clone(), 0..object.len() as u64)
            .await
            .map_err(|why| Error::Cold(why.into()))?
            != object
        {
            return Err(Error::Cold(format!("the object {name} reads back wrong, so its files were kept")));
        }
        Ok(())
    }

    /// A chunk as it is stored. If its file has dropped out, it only keeps the others in their places.
    async fn seal(&self, ino: Ino, chunk: Chunk, failures: &Failures, digests: &Digests) -> Vec<u8> {
        let (start, len) = (chunk.bytes().start, (chunk.bytes().end - chunk.bytes().start) as usize);
        let read = self.node.read_parts(ino, start, len, Reader::Program).await;
        let mut stored = Vec::with_capacity(len + size_of::<u64>());
        read.iter().flatten().for_each(|part| stored.extend_from_slice(part));
        if stored.len() != len {
            failures.lock().entry(ino).or_insert(read.err().unwrap_or_else(changed));
            stored.resize(len, 0);
        }
        let (volume, mut digest) = (self.node.core.volume.id(), Digest::default());
        digest.add_chunk(volume, chunk, &stored);
        digests.lock().entry(ino).or_default().add(digest);
        stored.extend(chunk.checksum(volume, &stored));
        stored
    }

    /// Releases the file if it was `copied` and hasn't changed, and otherwise takes its mark off.
    async fn finish_release(&self, ino: Ino, replica: Replica, copied: Result<Digest>) -> Result<u64> {
        let release = |txn: &mut Txn, file: &mut File, proved: &Result<Home>| {
            if file.cold() != Some(Cold::Copying(replica)) {
                return Ok(Err(changed()));
            }
            // Other nodes have written their pages back, to give us the lock.
            let verdict = match proved {
                _ if txn.state.promises.is_mapped_for_writing(ino) => Err(mapped()),
                Ok(proved) if !self.proof.settle(txn, *proved, replica.pack)? => {
                    return Ok(Err(Error::Retry));
                }
                _ => proved.clone().map(drop),
            };
            match (&verdict, &copied) {
                (Ok(()), Ok(digest)) => file.set_released(replica, *digest),
                _ => file.set_cold(None),
            }
            file.store(txn).map(|()| verdict)
        };
        loop {
            let proved = async {
                copied.clone()?;
                self.proof.renew().await
            }
            .await;
            match self.tidy_file(ino, |txn, file| release(txn, file, &proved)).await? {
                Err(Error::Retry) => {}
                verdict => break verdict?,
            }
        }
        self.free_released(ino, replica).await
    }

    async fn free_released(&self, ino: Ino, replica: Replica) -> Result<u64> {
        let untouched = Some(Cold::Released { replica, offline: 0..replica.len, is_untouched: true });
        let step = |txn: &mut Txn, file: &mut File| {
            if file.cold() != untouched {
                return Ok(false);
            }
            let is_more = file.free_sectors(txn, 0..u64::MAX / SECTOR)?.is_some();
            file.store(txn).map(|()| is_more)
        };
        while self.tidy_file(ino, step).await? {}
        Ok(replica.len)
    }
}
