//! The client of the block store.
//!
//! An open disk has two links to its store: one for data, and one, dialled when first needed, for
//! the lead and the fences, so that those never queue behind data.

mod calls;
mod dial;
mod link;
mod pair;
mod roster;

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use shoal_env::{Env, Stream};
use shoal_format::limits::{MAX_ADDRESS, SECTOR};
use shoal_format::machine_keys::KeyId;
use shoal_format::nbd::{MAX_REQUEST, command};
use shoal_format::note::Note;
use shoal_format::release::Release;
use shoal_format::reservation::{Answer, Control, Progress, Welcome, Written};
use shoal_format::superblock::{Label, Signpost};
use shoal_format::witness::{Claim, ClaimKind, Fork, Report, RollCall};
use shoal_format::{Incarnation, Term, codec};

use self::calls::Call;
use self::dial::Dialler;
use self::link::{Clogs, Link};
use self::pair::Pair;
pub use self::pair::{Duty, pair_address, split_pair};
use crate::address::Neighbours;
use crate::bounds::Bounds;
use crate::{Access, Device, Disk, Error, Fencing, Io, Lead, Lineage, Result, Traffic};

/// Incarnations in one request. Each takes ten bytes at most.
const NODES_AT_ONCE: usize = MAX_REQUEST as usize / 16;

/// The store at `host:port`, or whichever of a pair serves.
pub fn device(env: &Env, address: &str) -> Arc<dyn Device> {
    if let Some(addresses) = split_pair(address) {
        return NbdDevice::at(env, address, Route::Pair(Arc::new(Pair::new(env, addresses))));
    }
    let (network, target) = (env.clone(), address.to_owned());
    device_over(env, address, move || {
        let (network, target) = (network.clone(), target.clone());
        async move { network.connect(&target).await }.boxed()
    })
}

/// The store at the far end of the streams that `connect` makes.
pub fn device_over(
    env: &Env,
    name: &str,
    connect: impl Fn() -> BoxFuture<'static, io::Result<Stream>> + Send + Sync + 'static,
) -> Arc<dyn Device> {
    NbdDevice::at(env, name, Route::Single(Arc::new(connect)))
}

type Connect = Arc<dyn Fn() -> BoxFuture<'static, io::Result<Stream>> + Send + Sync>;

#[derive(Clone)]
enum Route {
    Single(Connect),
    Pair(Arc<Pair>),
}

/// What all the disks opened from one device share.
struct Store {
    env: Env,
    name: String,
    route: Route,
    /// See [`Device::open_as_witness`].
    is_witness: bool,
    /// Kept here so that a node that opens the disk anew doesn't forget what it has seen.
    seen: Mutex<Option<Progress>>,
    written: Mutex<Option<Written>>,
    clogs: Arc<Clogs>,
    /// As of the latest handshake.
    release: Mutex<Release>,
    key: Mutex<Option<KeyId>>,
}

impl Store {
    fn new(env: &Env, name: &str, route: Route, is_witness: bool) -> Arc<Self> {
        let (seen, written, clogs, release, key) = Default::default();
        Arc::new(Self {
            env: env.clone(),
            name: name.into(),
            route,
            is_witness,
            seen,
            written,
            clogs,
            release,
            key,
        })
    }

    /// The same store, of which nothing has been seen.
    fn afresh(&self, is_witness: bool) -> Arc<Self> {
        Self::new(&self.env, &self.name, self.route.clone(), is_witness)
    }

    fn saw(&self, progress: Progress) {
        let mut seen = self.seen.lock();
        *seen = Some(seen.filter(|_| !self.is_witness).map_or(progress, |seen| seen.merge(progress)));
    }

    fn hear(&self, written: Written) {
        written.add_to(&mut self.written.lock());
    }

    fn failed(&self, why: impl ToString) -> Error {
        Error::Failed { disk: self.name.clone(), why: why.to_string() }
    }
}

struct NbdDevice {
    store: Arc<Store>,
    neighbours: Neighbours,
}

impl NbdDevice {
    fn at(env: &Env, name: &str, route: Route) -> Arc<dyn Device> {
        Arc::new(Self { store: Store::new(env, name, route, false), neighbours: Neighbours::default() })
    }
}

#[async_trait]
impl Device for NbdDevice {
    fn name(&self) -> &str {
        &self.store.name
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        NbdDisk::open(&self.store, access).await
    }

    async fn open_as_witness(&self) -> Result<Arc<dyn Disk>> {
        NbdDisk::open(&self.store.afresh(true), Access::Observer).await
    }

    async fn open_when_reachable(&self, access: Access) -> Result<Arc<dyn Disk>> {
        let mut dialler = Dialler::new(&self.store, access);
        let first = dialler.dial().await?;
        Ok(Arc::new(NbdDisk::new(dialler, access, first)))
    }

    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        Some(self.neighbours.at(&self.store.env, signpost))
    }
}

struct NbdDisk {
    store: Arc<Store>,
    bounds: Bounds,
    copy: Option<Fork>,
    /// The store's `--copy`.
    declared_copy: Option<String>,
    may_be_cut_short: bool,
    data: Link,
    control: Link,
    end: Arc<OnceLock<Error>>,
}

impl NbdDisk {
    async fn open(store: &Arc<Store>, access: Access) -> Result<Arc<dyn Disk>> {
        let mut dialler = Dialler::new(store, access);
        let first = dialler.dial_once().await?;
        Ok(Arc::new(Self::new(dialler, access, first)))
    }

    fn new(dialler: Dialler, access: Access, (stream, welcome): (Stream, Welcome)) -> Self {
        let (store, end) = (dialler.store.clone(), Arc::new(OnceLock::new()));
        Self {
            bounds: Bounds { disk: store.name.clone(), size: welcome.size, access },
            copy: welcome.copy.clone(),
            declared_copy: welcome.declared_copy.0.clone(),
            may_be_cut_short: welcome.may_be_cut_short.0,
            data: Link::start(dialler, Some((stream, welcome)), link::DATA_PATIENCE, &end),
            control: Link::start(Dialler::new(&store, access), None, link::CONTROL_PATIENCE, &end),
            store,
            end,
        }
    }

    fn speaks(&self, protocol: u32) -> bool {
        self.store.env.release().common_protocol(&self.store.release.lock()) >= Some(protocol)
    }

    async fn ask(&self, control: Control) -> Result<Answer> {
        Ok(codec::decode(&self.control.call(Call::control(&control)).await?, "answer from the store")?)
    }
}

/// Cuts `len` into (start, length) of at most `most`.
fn pieces(len: u64, most: u32) -> impl Iterator<Item = (u64, u32)> {
    (0..len).step_by(most as usize).map(move |start| (start, (len - start).min(most.into()) as u32))
}

#[async_trait]
impl Io for NbdDisk {
    fn name(&self) -> &str {
        &self.store.name
    }

    fn size(&self) -> u64 {
        self.bounds.size
    }

    fn release(&self) -> Option<Release> {
        Some(self.store.release.lock().clone())
    }

    fn failure(&self) -> Option<Error> {
        self.end.get().cloned()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.bounds.check_range(offset, len as u64)?;
        let read = |(start, len)| self.data.call(Call::new(command::READ, offset + start, len));
        if (1..=MAX_REQUEST as usize).contains(&len) {
            return read((0, len as u32)).await;
        }
        Ok(try_join_all(pieces(len as u64, MAX_REQUEST).map(read)).await?.concat().into())
    }

    async fn write(&self, offset: u64, mut data: Bytes) -> Result<()> {
        self.bounds.check_change(offset, data.len() as u64)?;
        let writes = pieces(data.len() as u64, MAX_REQUEST).map(|(start, len)| {
            self.data.call(Call::write(offset + start, vec![data.split_to(len as usize)]))
        });
        try_join_all(writes).await.map(drop)
    }

    async fn write_parts(&self, offset: u64, parts: Vec<Bytes>) -> Result<()> {
        let len = parts.iter().map(|part| part.len() as u64).sum();
        if !(1..=MAX_REQUEST.into()).contains(&len) {
            return self.write(offset, parts.concat().into()).await;
        }
        self.bounds.check_change(offset, len)?;
        self.data.call(Call::write(offset, parts)).await.map(drop)
    }

    async fn flush(&self) -> Result<()> {
        self.data.call(Call::flush()).await.map(drop)
    }

    async fn discard(&self, offset: u64, len: u64) -> Result<()> {
        self.bounds.check_change(offset, len)?;
        let discards = pieces(len / SECTOR, u32::MAX).map(|(start, sectors)| {
            self.data.call(Call::new(command::DISCARD, offset + start * SECTOR, sectors))
        });
        try_join_all(discards).await.map(drop)
    }

    async fn host_room(&self) -> Result<Option<shoal_format::reservation::HostRoom>> {
        Ok(if self.speaks(17) { self.ask(Control::HostRoom).await?.host_room.0 } else { None })
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        *self.store.clogs.outage_ended.lock()
    }

    async fn until_unclogged(&self) {
        self.store.clogs.until_none().await;
    }

    async fn traffic(&self) -> Result<Option<Traffic>> {
        Ok(Some(self.ask(Control::Lead).await?.traffic))
    }

    fn size_for_volume(&self) -> u64 {
        self.size()
    }
}

#[async_trait]
impl Lineage for NbdDisk {
    fn progress(&self) -> Progress {
        self.store.seen.lock().expect("the store told it when the disk was opened")
    }

    async fn has_reached(&self, progress: Progress) -> Result<bool> {
        Ok(self.ask(Control::HasReached(progress)).await?.yes)
    }

    fn copy(&self) -> Option<Fork> {
        self.copy.clone()
    }

    async fn enlist(&self, label: &Label, copy: Option<&Fork>) -> Result<()> {
        self.refuse_undeclared(copy)?;
        self.ask(Control::Enlist((label.index == 0).then_some(label.volume), copy.cloned())).await?;
        if self.attend(None).await?.is_some() { self.until_enrolled().await } else { Ok(()) }
    }

    async fn may_be_cut_short(&self) -> Result<bool> {
        Ok(self.may_be_cut_short)
    }

    async fn mark_end(&self, _: &Label) -> Result<()> {
        if self.speaks(17) { self.ask(Control::MarkEnd).await.map(drop) } else { Ok(()) }
    }

    async fn attend(&self, report: Option<Report>) -> Result<Option<RollCall>> {
        Ok(self.ask(Control::Attend(report)).await?.call.map(|call| *call))
    }

    async fn take_turn_to_claim(&self) -> Result<bool> {
        Ok(!self.speaks(17) || self.ask(Control::TakeTurnToClaim).await?.yes)
    }

    async fn check_claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        if !matches!(claim.kind, ClaimKind::Copy(_)) {
            self.refuse_undeclared(claim.kind.copy(self.copy.as_ref()))?;
        }
        if label.index == 0 {
            self.until_allowed(claim).await.map(drop)
        } else if claim.kind.overrules() {
            self.refuse_original(claim).await
        } else {
            // Such a claim wouldn't open a disk that is closed.
            Self::open(&self.store.afresh(false), Access::Observer).await.map(drop)
        }
    }

    async fn claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        if label.index == 0 {
            return self.claim_first(claim).await;
        }
        let is_taken = self.ask(Control::Claim(None, claim.clone())).await?.yes;
        if is_taken { Ok(()) } else { Err(self.store.failed("another disk has taken its place")) }
    }

    async fn note_of_claim(&self, new: Option<Note>) -> Result<Option<Note>> {
        Ok(if self.speaks(17) { self.ask(Control::Claimed(new)).await?.claimed.0 } else { None })
    }

    async fn close(&self) -> Result<()> {
        if !self.speaks(17) {
            return Err(self
                .store
                .failed("the claim replaces this disk; stop its store, and give the claim again"));
        }
        self.ask(Control::Close).await.map(drop)
    }

    fn written(&self) -> Option<Written> {
        *self.store.written.lock()
    }

    fn hear(&self, written: Written) {
        self.store.hear(written);
    }

    async fn tell(&self, written: Written) -> Result<()> {
        self.hear(written);
        self.ask(Control::Wrote(written)).await.map(drop)
    }

    async fn told(&self) -> Result<Option<crate::Told>> {
        let Answer { lead, written, progress, .. } = self.ask(Control::Lead).await?;
        Ok(Some(crate::Told { term: lead.term, written, boot_id: progress.boot_id }))
    }

    async fn take_journal(&self, found: Written) -> Result<bool> {
        Ok(self.ask(Control::TakeJournal(found)).await?.yes)
    }

    fn history(&self) -> u64 {
        self.progress().boot_id
    }

    async fn count_flushes(&self) -> Result<()> {
        Ok(())
    }

    async fn anchor(&self) -> Result<()> {
        Ok(())
    }

    async fn why_closed(&self, _: &Label) -> Result<Option<String>> {
        Ok(self.attend(None).await?.and_then(|call| call.why_closed()))
    }
}

#[async_trait]
impl Fencing for NbdDisk {
    fn key(&self) -> Option<KeyId> {
        *self.store.key.lock()
    }

    async fn revoke(&self, keys: &[KeyId]) -> Result<Vec<KeyId>> {
        if !self.speaks(17) && !matches!(self.bounds.access, Access::Leader(_)) {
            return Ok(Vec::new());
        }
        Ok(self.ask(Control::Revoke(keys.into())).await?.revoked)
    }

    async fn refer_to(&self, first: &str) -> Result<()> {
        if self.speaks(17) && !crate::is_rbd(first) && first.len() <= MAX_ADDRESS {
            self.ask(Control::FirstStore(first.into())).await?;
        }
        Ok(())
    }

    async fn lead(&self) -> Result<Lead> {
        Ok(self.ask(Control::Lead).await?.lead)
    }

    async fn lead_after(&self, term: Term, patience: Duration) -> Result<Lead> {
        Ok(self.ask(Control::LeadAfter(term, patience)).await?.lead)
    }

    async fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> Result<bool> {
        let (address, seen, token) = (address.to_owned(), seen.cloned(), self.store.env.random());
        Ok(self.ask(Control::TakeLead { term, address, seen, token }).await?.yes)
    }

    async fn confirm_lead(&self) -> Result<()> {
        // A leader that can't write its journal must not keep the standbys from trying.
        self.until_unclogged().await;
        self.ask(Control::ConfirmLead).await.map(drop)
    }

    async fn knock(&self) -> Result<()> {
        self.ask(Control::Knock).await.map(drop)
    }

    async fn take_knocks(&self) -> Result<bool> {
        Ok(self.ask(Control::TakeKnocks).await?.yes)
    }

    async fn resign(&self) -> Result<()> {
        self.ask(Control::Resign).await.map(drop)
    }

    async fn admit(&self, nodes: &[Incarnation]) -> Result<()> {
        try_join_all(nodes.chunks(NODES_AT_ONCE).map(|some| self.ask(Control::Admit(some.into()))))
            .await
            .map(drop)
    }

    async fn fence(&self, nodes: &[Incarnation]) -> Result<()> {
        try_join_all(nodes.chunks(NODES_AT_ONCE).map(|some| self.ask(Control::Fence(some.into()))))
            .await
            .map(drop)
    }
}
