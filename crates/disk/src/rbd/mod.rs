//! An image in Ceph's RADOS Block Device, as a disk. `docs/ceph.md` is for its operators.
//!
//! Ceph fences a *client*, by its address. So each disk that is open for a leader or a node has a client of
//! its own, which the `record` lists, and which is put on the `blocklist` when that access ends. A device has
//! one more, which can't write the image and is never fenced. It serves observers, and all calls about the lead.

mod blocklist;
mod claim;
mod entry;
mod exit;
mod home;
mod image;
mod line;
mod marks;
mod opening;
mod rados;
mod record;
mod revoked;
mod stamp;
mod sys;
mod tail;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_env::{Env, Lane, Mark, Signal};
use shoal_format::limits::SECTOR;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::release::Release;
use shoal_format::reservation::HostRoom;
use shoal_format::superblock::{Label, Signpost};
use shoal_format::witness::{Claim, Fork, Report, RollCall};
use shoal_format::{Incarnation, Term};
use tokio::sync::OnceCell;

pub use self::blocklist::a_name_in_each_group;
use self::image::{Image, Request};
use self::record::Record;
use self::stamp::{HEADER_BYTES, Stamp};
use crate::address::{Neighbours, RBD};
use crate::bounds::Bounds;
use crate::{
    Access, Device, Disk, Error, Fencing, Io, Lead, Lineage, Progress, Result, Told, Traffic, Written,
};

/// Long enough for Ceph to get over the death of an OSD.
const OPEN_TIME: Duration = Duration::from_secs(15);
/// How often a leader at rest raises the stamp, and how often anybody who watches the lead looks at it.
const STAMP_TIME: Duration = Duration::from_millis(250);
/// librbd sends a request for each object in a discard, all at once.
const DISCARD_BYTES: u64 = 256 << 20;

/// `rbd:POOL/IMAGE` or `rbd:POOL/NAMESPACE/IMAGE`, and perhaps `:id=USER` and `:conf=FILE`, as QEMU has it.
struct Address {
    pool: String,
    namespace: String,
    image: String,
    user: Option<String>,
    file: Option<String>,
}

impl Address {
    fn parse(text: &str) -> io::Result<Self> {
        let wrong = || io::Error::other("name an image as rbd:POOL/[NAMESPACE/]IMAGE[:id=USER][:conf=FILE]");
        let mut parts = text.strip_prefix(RBD).ok_or_else(wrong)?.split(':');
        let [pool, namespace, image] = match Vec::from_iter(parts.next().ok_or_else(wrong)?.split('/'))[..] {
            [pool, image] => [pool, "", image],
            [pool, namespace, image] => [pool, namespace, image],
            _ => return Err(wrong()),
        }
        .map(String::from);
        let mut address = Self { pool, namespace, image, user: None, file: None };
        for option in parts {
            match option.split_once('=') {
                Some(("id", user)) => address.user = Some(user.into()),
                Some(("conf", file)) => address.file = Some(file.into()),
                _ => return Err(wrong()),
            }
        }
        Ok(address)
    }

    /// The address of another image, for the same user of the same cluster.
    fn beside(&self, pool: &str, image: &str) -> String {
        let options = [("id", &self.user), ("conf", &self.file)];
        let options = options.iter().filter_map(|(name, value)| Some(format!(":{name}={}", value.as_ref()?)));
        format!("{RBD}{pool}/{image}{}", String::from_iter(options))
    }
}

/// As Ceph says it.
fn fenced() -> io::Error {
    io::Error::from_raw_os_error(sys::BLOCKLISTED)
}

/// Why the image at this address takes no writes, if its pool or its data pool is full.
pub async fn why_full(env: &Env, address: &str) -> Option<String> {
    let address = Address::parse(address).ok()?;
    env.blocking(move || {
        let image = Image::open(&address, false).ok()?;
        let (ids, pools) = ([image.pool().id(), image.data_pool], image.pool().client.pools().ok()?);
        let full = pools.iter().find(|it| ids.contains(&it.pool_id) && it.is_full())?;
        Some(format!(
            "Ceph's pool {} is full, and calls wait until it isn't. Free or add space, or raise its quota; see `ceph df detail`",
            full.pool_name
        ))
    })
    .await
}

pub fn device(env: &Env, address: &str) -> Arc<dyn Device> {
    let (record, neighbours) = Default::default();
    Arc::new(RbdDevice { env: env.clone(), name: address.into(), record, neighbours })
}

struct RbdDevice {
    env: Env,
    name: String,
    record: OnceCell<Arc<Record>>,
    neighbours: Neighbours,
}

impl RbdDevice {
    async fn record(&self) -> io::Result<Arc<Record>> {
        let connect = || {
            let (env, name) = (self.env.clone(), self.name.clone());
            self.env.blocking(move || {
                Ok(Arc::new(Record::new(&env, Arc::new(Image::open(&Address::parse(&name)?, false)?))))
            })
        };
        self.record.get_or_try_init(connect).await.cloned()
    }

    /// A witness is let in whatever the record says.
    async fn connect(&self, access: Access, is_witness: bool) -> io::Result<Arc<dyn Disk>> {
        let (env, name, record) = (self.env.clone(), self.name.clone(), self.record().await?);
        let opening = self.env.blocking(move || {
            if !is_witness {
                stamp::verify(&record)?;
            }
            let copy = Mutex::new(marks::read(&record.image)?.copy);
            let mut image = record.image.clone();
            if access != Access::Observer {
                image = Arc::new(writable(&name, &record)?);
                record.list(&image.pool().client.address()?, access)?;
            }
            let (end, changes, landed, stamping, verifying) = Default::default();
            let bounds = Bounds {
                disk: name,
                size: image.size.saturating_sub(HEADER_BYTES) / SECTOR * SECTOR,
                access,
            };
            io::Result::Ok(Shared {
                env,
                bounds,
                is_witness,
                record,
                image,
                copy,
                end,
                changes,
                landed,
                stamping,
                verifying,
            })
        });
        Ok(Arc::new(RbdDisk(Arc::new(opening.await?))))
    }

    async fn open_in_time(&self, access: Access, is_witness: bool) -> Result<Arc<dyn Disk>> {
        let opened = self.env.timeout(OPEN_TIME, self.connect(access, is_witness)).await;
        opened.unwrap_or_else(|late| Err(late.into())).map_err(|error| match error.kind() {
            ErrorKind::TimedOut => Error::Unreachable { disk: self.name.clone(), why: error.to_string() },
            _ => convert(&self.env, &self.name, &error),
        })
    }
}

/// The record's image, through a new client. Blocks.
fn writable(address: &str, record: &Record) -> io::Result<Image> {
    let image = Image::open(&Address::parse(address)?, true)?;
    if image.id == record.image.id { Ok(image) } else { Err(renamed()) }
}

fn renamed() -> io::Error {
    io::Error::other("another image has taken its name; start this process again")
}

fn convert(env: &Env, disk: &str, error: &io::Error) -> Error {
    if error.raw_os_error() != Some(sys::BLOCKLISTED) {
        return Error::Failed { disk: disk.into(), why: error.to_string() };
    }
    env.mark(Mark::FencedIoRefused);
    Error::Fenced
}

#[async_trait]
impl Device for RbdDevice {
    fn name(&self) -> &str {
        &self.name
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        self.open_in_time(access, false).await
    }

    async fn open_as_witness(&self) -> Result<Arc<dyn Disk>> {
        self.open_in_time(Access::Observer, true).await
    }

    async fn open_when_reachable(&self, access: Access) -> Result<Arc<dyn Disk>> {
        loop {
            match self.open(access).await {
                Err(error @ Error::Unreachable { .. }) => tracing::warn!("waiting: {error}"),
                opened => return opened,
            }
        }
    }

    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        Some(self.neighbours.at(&self.env, signpost))
    }
}

struct RbdDisk(Arc<Shared>);

struct Shared {
    env: Env,
    bounds: Bounds,
    is_witness: bool,
    record: Arc<Record>,
    image: Arc<Image>,
    copy: Mutex<Option<Fork>>,
    end: OnceLock<Error>,
    changes: Mutex<Changes>,
    landed: Signal,
    stamping: AtomicBool,
    verifying: AtomicBool,
}

/// Writes and discards, numbered as they start.
#[derive(Default)]
struct Changes {
    started: u64,
    under_way: BTreeSet<u64>,
    /// How many had started by the last flush.
    flushed: u64,
}

impl Shared {
    fn check(&self) -> Result<()> {
        self.end.get().cloned().map_or(Ok(()), Err)
    }

    /// The libraries wait out whatever can pass, so any error is for good.
    fn fail(&self, error: &io::Error) -> Error {
        let why = || match convert(&self.env, &self.bounds.disk, error) {
            // A server would stand by for ever, with no way to see the lead.
            Error::Fenced if self.bounds.access == Access::Observer => {
                self.bounds.refuse("somebody has put this process on Ceph's blocklist; start it again")
            }
            error => error,
        };
        self.end.get_or_init(why).clone()
    }

    fn term(&self) -> Result<Term> {
        match self.bounds.access {
            Access::Leader(term) => Ok(term),
            _ => Err(self.bounds.refuse("only the leader may do that")),
        }
    }
}

impl RbdDisk {
    async fn ask<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Record) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.0.check()?;
        let record = match self.0.is_witness {
            true => Arc::new(Record::new(&self.0.env, self.0.record.image.clone())),
            false => self.0.record.clone(),
        };
        self.0.env.blocking(move || work(&record)).await.map_err(|error| self.0.fail(&error))
    }

    async fn change(&self, offset: u64, request: Request) -> Result<()> {
        self.0.check()?;
        let (shared, (done, outcome)) = (self.0.clone(), oneshot::channel());
        let number = {
            let mut changes = shared.changes.lock();
            changes.started += 1;
            let number = changes.started;
            changes.under_way.insert(number);
            number
        };
        self.0.image.start(HEADER_BYTES + offset, request, move |result| {
            // The failure first: if the caller has gone, the next flush must tell of it.
            let result = result.map(drop).map_err(|error| shared.fail(&error));
            shared.changes.lock().under_way.remove(&number);
            shared.landed.raise();
            let _ = done.send(result);
        });
        outcome.await.expect("every request is answered")
    }

    fn raise_stamp(&self, term: Term) -> impl Future<Output = Result<()>> + use<> {
        let (disk, image) = (Self(self.0.clone()), self.0.image.clone());
        async move { disk.ask(move |record| stamp::raise(record, &image, term)).await }
    }
}

#[async_trait]
impl Io for RbdDisk {
    fn name(&self) -> &str {
        &self.0.bounds.disk
    }

    fn size(&self) -> u64 {
        self.0.bounds.size
    }

    fn size_for_volume(&self) -> u64 {
        self.size().saturating_sub(SECTOR)
    }

    fn failure(&self) -> Option<Error> {
        self.0.end.get().cloned()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.0.bounds.check_range(offset, len as u64)?;
        self.0.check()?;
        if len == 0 {
            return Ok(Bytes::new());
        }
        let (done, outcome) = oneshot::channel();
        self.0.image.start(HEADER_BYTES + offset, Request::Read(len), |result| drop(done.send(result)));
        outcome.await.expect("every request is answered").map_err(|error| match error.raw_os_error() {
            Some(libc::EIO) => Error::bad_sector(&self.0.env, &self.0.bounds.disk, offset, len as u64),
            _ => self.0.fail(&error),
        })
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        self.0.bounds.check_change(offset, data.len() as u64)?;
        self.change(offset, Request::Write(data)).await
    }

    /// Ceph answers a write only when it is durable, so this just waits for those that were abandoned.
    async fn flush(&self) -> Result<()> {
        let Shared { changes, landed, .. } = &*self.0;
        let (started, is_idle) = {
            let changes = &mut *changes.lock();
            (changes.started, std::mem::replace(&mut changes.flushed, changes.started) == changes.started)
        };
        landed.when(|| changes.lock().under_way.first().is_none_or(|first| *first > started)).await;
        // With no write to tell us, we have to ask whether we are fenced.
        if is_idle { self.read(0, 1).await.map(drop) } else { self.0.check() }
    }

    async fn discard(&self, offset: u64, len: u64) -> Result<()> {
        self.0.bounds.check_change(offset, len)?;
        for start in (0..len).step_by(DISCARD_BYTES as usize) {
            self.change(offset + start, Request::Discard(DISCARD_BYTES.min(len - start))).await?;
        }
        Ok(())
    }

    /// The libraries don't tell a slow OSD from a connection that is stuck. So this asks what is long but costs nothing.
    async fn until_unclogged(&self) {
        let _ = self.ask(Record::ask_at_length).await;
    }

    /// Ceph keeps its own counts. Whoever asks also wants to know that it answers.
    async fn traffic(&self) -> Result<Option<Traffic>> {
        self.lead().await.map(|_| None)
    }

    fn release(&self) -> Option<Release> {
        None
    }

    async fn host_room(&self) -> Result<Option<HostRoom>> {
        Ok(None)
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        None
    }
}

#[async_trait]
impl Lineage for RbdDisk {
    /// The stamp stands for the count of flushes. Its branch stands for a boot, and its fences aren't in it.
    fn progress(&self) -> Progress {
        let Record { furthest, branch, .. } = &*self.0.record;
        Progress { flushes: furthest.load(SeqCst), boot_id: branch.load(SeqCst), ..Progress::default() }
    }

    fn history(&self) -> u64 {
        self.0.record.history.get().copied().unwrap_or(0)
    }

    async fn count_flushes(&self) -> Result<()> {
        self.0.term()?;
        let image = self.0.image.clone();
        self.ask(move |record| stamp::raise_in_image(record, &image)).await.map(drop)
    }

    async fn anchor(&self) -> Result<()> {
        let (term, image) = (self.0.term()?, self.0.image.clone());
        self.ask(move |record| stamp::raise_and_note(record, &image, term)).await
    }

    async fn has_reached(&self, progress: Progress) -> Result<bool> {
        let (seen, is_witness) =
            (Stamp { count: progress.flushes, branch: progress.boot_id }, self.0.is_witness);
        self.ask(move |record| {
            if !is_witness {
                stamp::verify(record)?;
            }
            Ok(marks::read(&record.image)?.has_reached(stamp::read(&record.image)?, seen))
        })
        .await
    }

    fn copy(&self) -> Option<Fork> {
        self.0.copy.lock().clone()
    }

    async fn enlist(&self, label: &Label, copy: Option<&Fork>) -> Result<()> {
        self.0.term()?;
        let (label, image, mark) = (*label, self.0.image.clone(), copy.cloned());
        *self.0.copy.lock() = mark.clone();
        let has_room_for_tail = label.size <= self.size_for_volume();
        self.ask(move |_| {
            if has_room_for_tail {
                tail::write(&image, image.size)?;
            }
            marks::change(&image, |marks| marks.copy = mark.clone())?;
            if label.index == 0 { claim::list(&image, label.volume) } else { Ok(()) }
        })
        .await
    }

    async fn may_be_cut_short(&self) -> Result<bool> {
        self.ask(|record| Ok(!tail::is_announced(&record.image)? && stamp::judge(record)?.is_err())).await
    }

    async fn mark_end(&self, label: &Label) -> Result<()> {
        self.0.term()?;
        let (image, end) = (self.0.image.clone(), HEADER_BYTES + label.size);
        let marking = self.0.env.blocking(move || tail::add(&image, end));
        marking.await.map_err(|error| convert(&self.0.env, self.name(), &error))
    }

    async fn why_closed(&self, label: &Label) -> Result<Option<String>> {
        opening::why_closed(self, label.volume).await
    }

    async fn check_claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        let (label, kind) = (*label, claim.kind.clone());
        if label.index == 0 && !kind.overrules() {
            opening::refuse_older_than_rivals(self, label.volume).await?;
        }
        let without = claim.without.clone();
        self.ask(move |record| claim::check(record, &label, &kind, &without)).await?.map_err(Error::Volume)
    }

    async fn claim(&self, label: &Label, claim: &Claim) -> Result<()> {
        let (label, kind, address) = (*label, claim.kind.clone(), self.name().to_owned());
        let claiming =
            self.ask(move |record| claim::carry_out(record, &writable(&address, record)?, &label, &kind));
        claiming.await?.map_err(Error::Volume)
    }

    async fn note_of_claim(&self, new: Option<Note>) -> Result<Option<Note>> {
        self.ask(move |record| record.note_of_claim(new)).await
    }

    async fn close(&self) -> Result<()> {
        self.ask(|record| record.entry.close(None)).await.map(drop)
    }

    fn written(&self) -> Option<Written> {
        *self.0.record.written.lock()
    }

    /// The record is the only witness, and only a leader writes that.
    async fn tell(&self, written: Written) -> Result<()> {
        let term = self.0.term()?;
        self.ask(move |record| record.note_written(term, written)).await
    }

    async fn take_journal(&self, found: Written) -> Result<bool> {
        self.ask(Record::read).await?;
        Ok(!self.written().is_some_and(|written| written.is_beyond(found.volume, found.end)))
    }

    async fn attend(&self, _: Option<Report>) -> Result<Option<RollCall>> {
        Ok(None)
    }

    async fn take_turn_to_claim(&self) -> Result<bool> {
        Ok(true)
    }

    fn hear(&self, _: Written) {}

    async fn told(&self) -> Result<Option<Told>> {
        Ok(None)
    }
}

#[async_trait]
impl Fencing for RbdDisk {
    async fn revoke(&self, keys: &[KeyId]) -> Result<Vec<KeyId>> {
        let keys = keys.to_vec();
        self.ask(move |record| record.entry.revoke(&keys).and_then(|()| record.entry.revoked())).await
    }

    async fn lead(&self) -> Result<Lead> {
        // Whoever waits for a leader must find out if none can come. If this fails, so does the next call.
        if !self.0.is_witness && !self.0.verifying.swap(true, SeqCst) {
            let disk = Self(self.0.clone());
            self.0.env.detach(Lane::Prompt, async move {
                let _ = disk.ask(stamp::verify).await;
                let (env, shared) = (disk.0.env.clone(), Arc::downgrade(&disk.0));
                drop(disk);
                env.sleep(STAMP_TIME).await;
                shared.upgrade().inspect(|shared| shared.verifying.store(false, SeqCst));
            });
        }
        self.ask(|record| Ok(record.read()?.0)).await
    }

    async fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> Result<bool> {
        let (address, seen) = (address.to_owned(), seen.cloned());
        self.ask(move |record| {
            record.entry.refuse_own_key()?;
            record.take_lead(term, &address, seen.as_ref())
        })
        .await
    }

    async fn confirm_lead(&self) -> Result<()> {
        let term = self.0.term()?;
        // On the side, since the stamp does queue behind writes. If it fails, so does the next call.
        if !self.0.stamping.swap(true, SeqCst) {
            let (shared, raising) = (self.0.clone(), self.raise_stamp(term));
            self.0.env.detach(Lane::Prompt, async move {
                let _ = raising.await;
                shared.env.sleep(STAMP_TIME).await;
                shared.stamping.store(false, SeqCst);
            });
        }
        self.ask(move |record| record.confirm_lead(term)).await
    }

    async fn knock(&self) -> Result<()> {
        self.ask(Record::knock).await
    }

    async fn take_knocks(&self) -> Result<bool> {
        self.ask(Record::take_knocks).await
    }

    async fn resign(&self) -> Result<()> {
        let term = self.0.term()?;
        self.raise_stamp(term).await?;
        self.ask(move |record| record.resign(term)).await
    }

    async fn admit(&self, nodes: &[Incarnation]) -> Result<()> {
        let (term, nodes, image) = (self.0.term()?, nodes.to_vec(), self.0.image.clone());
        let last = nodes.iter().map(|node| node.0).max().unwrap_or(0);
        self.ask(move |record| {
            marks::change(&image, |marks| marks.last_node = marks.last_node.max(last))?;
            record.admit(term, &nodes)
        })
        .await
    }

    async fn fence(&self, nodes: &[Incarnation]) -> Result<()> {
        let (term, nodes) = (self.0.term()?, nodes.to_vec());
        self.ask(move |record| record.fence(term, &nodes)).await
    }

    fn key(&self) -> Option<KeyId> {
        None
    }

    async fn refer_to(&self, _first: &str) -> Result<()> {
        Ok(())
    }
}
