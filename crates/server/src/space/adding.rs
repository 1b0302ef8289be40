//! A disk is added in three steps, each durable before the next:
//!
//! 1. It is *claimed*: the leader takes the lead on it and labels it. The volume is as it was.
//! 2. The disk before it gets a *signpost*. From now on every leader takes the lead on it, and fences on it.
//! 3. It is *booked*: the open members are admitted, and a record puts its space in the pool.
//!
//! Nobody is admitted before the signpost, or a leader that didn't know of the disk could fence a node
//! everywhere but there. A new leader books whatever has a signpost.

use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Access, Error, Result, Volume, is_same, read_label, read_signpost};
use shoal_env::{Env, Mark, Signal};
use shoal_format::limits::MAX_ADDRESS;
use shoal_format::record::Record;
use shoal_format::state::ListedDisk;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label, SIGNPOST_OFFSETS, Signpost, Unreadable};
use shoal_format::wire::Objection;
use shoal_format::{DiskAddr, Incarnation, Settings, Term};
use tokio::sync::oneshot;
use tracing::info;

use super::{Allocator, signposts};
use crate::election::Heartbeat;
use crate::journal::{Journal, Notes};
use crate::mkfs::check_size;
use crate::view;

pub struct DiskAdder {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub term: Term,
    pub address: String,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
    pub allocator: Arc<Allocator>,
    pub offers: Offers,
}

/// Disks that wait to be added, which is done one at a time.
#[derive(Default)]
pub struct Offers {
    waiting: Mutex<Vec<Offer>>,
    arrived: Signal,
}

struct Offer {
    address: String,
    serial: u64,
    answer: oneshot::Sender<Result<(), Objection>>,
}

impl Offers {
    /// A disk has been emptied, and needs its tombstone.
    pub fn wake(&self) {
        self.arrived.raise();
    }

    /// Returns once the disk is part of the volume, or is refused.
    pub async fn make(&self, address: String, serial: u64) -> Result<(), Objection> {
        let (answer, answered) = oneshot::channel();
        self.waiting.lock().push(Offer { address, serial, answer });
        self.arrived.raise();
        match answered.await {
            Ok(outcome) => outcome,
            Err(_leading_has_ended) => std::future::pending().await,
        }
    }
}

/// For a new leader, whose `volume` has just the founders, all flushed. Its predecessor can write one
/// more signpost until it is fenced on the last disk, so each is read only after that.
pub async fn take_added_disks(volume: &Volume, term: Term, address: &str) -> Result<()> {
    while let Some(signpost) = volume.signpost().await? {
        let signpost = signposts::redirect(volume, signpost).await?;
        if !volume.open_added(&signpost, Access::Observer).await?.take_lead(term, address, None).await? {
            return Err(Error::Fenced);
        }
        volume.reach(signpost.label.index).await?.flush().await?;
    }
    Ok(())
}

pub async fn add_disks(adder: Arc<DiskAdder>) -> Result<()> {
    let DiskAdder { env, settings, volume, offers, .. } = &*adder;
    book_last_disk(&adder).await?;
    let emptied = || adder.published.read().state.removals().emptied;
    // Our predecessor may have written only one copy of the tombstones, or one may have rotted.
    if let Some(disk) = emptied().into_iter().rfind(|disk| volume.is_removed(*disk)) {
        volume.remove(disk).await?;
    }
    let unburied = || emptied().into_iter().find(|disk| !volume.is_removed(*disk));
    loop {
        offers.arrived.when(|| unburied().is_some() || !offers.waiting.lock().is_empty()).await;
        // Here, since the tombstone takes over the disk's signpost.
        if let Some(index) = unburied() {
            adder.notes.write_now(&adder.published).await?;
            volume.remove(index).await?;
            info!(event = "disk_removed", index, "a disk has been removed");
            env.mark(Mark::DiskRemoved);
            continue;
        }
        let Some(Offer { address, serial, answer }) = offers.waiting.lock().pop() else { continue };
        env.mark(Mark::DiskOffered);
        let silent =
            |_| Error::Unreachable { disk: address.clone(), why: "it doesn't answer the leader".into() };
        let claimed =
            env.timeout(2 * settings.lease, claim(&adder, &address, serial)).await.map_err(silent).flatten();
        match &claimed {
            Ok(Some(label)) => {
                let signpost = superblock::seal(&Signpost { address: address.clone(), label: *label });
                let addrs = SIGNPOST_OFFSETS.map(|offset| DiskAddr::new(label.index - 1, offset));
                try_join_all(addrs.map(|addr| volume.write(addr, signpost.clone().into()))).await?;
                volume.flush().await?;
                volume.reach(label.index).await?;
                book_last_disk(&adder).await?;
            }
            // If we have been deposed, it is for our successor to say.
            _ => _ = adder.heartbeat.confirm().await,
        }
        let object = |error: Error| Objection {
            why: error.to_string(),
            may_pass: matches!(error, Error::Unreachable { .. }),
        };
        let _ = answer.send(claimed.map(drop).map_err(object));
    }
}

/// Gives the disk's new label, or `None` if it is part of the volume already.
async fn claim(adder: &DiskAdder, address: &str, serial: u64) -> Result<Option<Label>> {
    let DiskAdder { env, volume, term, .. } = adder;
    let refuse = |why: &str| Err(Error::Volume(format!("disk {address} {why}")));
    let index = volume.disks().count();
    if index == DiskAddr::MAX_DISKS || address.len() > MAX_ADDRESS {
        return refuse("is one too many, or has too long an address");
    }
    let device = shoal_disk::device(env, address);
    let disk = device.open(Access::Observer).await?;
    let (lead, label) =
        (disk.lead().await?, Label { index, size: disk.size_for_volume(), serial, ..*volume.label() });
    match read_label(&*disk).await? {
        Ok(found) if volume.labels().any(|ours| *ours == found) => {
            if volume.is_removed(found.index) {
                return refuse("was removed from this volume; nothing was changed. Use an empty disk");
            }
            if is_same(&**volume.reach(found.index).await?, &*disk).await? {
                return Ok(None);
            }
            return refuse("is a copy of one of the volume's disks; nothing was changed. Use an empty disk");
        }
        // By its serial, this order or a repeat of it labelled it. Our volume's id alone could be a copy's.
        Ok(found) if found == label && !shoal_disk::notes::has_any(&*disk, &label).await? => {}
        Err(Unreadable::Foreign) => {}
        _ => return refuse("has a Shoal label already; nothing was changed. Use an empty disk"),
    }
    check_size(address, disk.size())?;
    let is_ours = lead.term == *term && lead.address.as_ref() == Some(&adder.address);
    if !is_ours && !disk.take_lead(*term, &adder.address, Some(&lead)).await? {
        return refuse("is in use, or has been; use an empty disk");
    }
    let disk = device.open(Access::Leader(*term)).await?;
    disk.enlist(&label, volume.arbiter().copy().as_ref()).await?;
    try_join_all(LABEL_OFFSETS.map(|offset| disk.write(offset, superblock::seal(&label).into()))).await?;
    disk.flush().await?;
    Ok(Some(label))
}

/// Brings the table of disks into line with the labels and signposts.
async fn list_disks(DiskAdder { volume, published, journal, .. }: &DiskAdder) -> Result<()> {
    let mut address = None;
    for (disk, &label) in Vec::from_iter(volume.disks().zip(volume.labels())) {
        let listed = ListedDisk { label, address: address.filter(|_| !label.is_founder()) };
        if published.read().state.disks.get(&label.index) != Some(&listed) {
            journal.append(Record::DiskListed(listed)).await?;
        }
        let is_followed = label.index + 1 >= label.disks && label.index + 1 < volume.disks().count();
        address = if is_followed { read_signpost(&**disk, &label).await?.map(|it| it.address) } else { None };
    }
    Ok(())
}

/// The disk is in `adder.volume` before the members are listed. So one that joins later is admitted there
/// as it joins, and one that is closed later is fenced there, which no admission undoes.
async fn book_last_disk(adder: &DiskAdder) -> Result<()> {
    list_disks(adder).await?;
    let (disk, label) = adder.volume.disks().zip(adder.volume.labels()).last().expect("there is a disk");
    let space = label.usable();
    let open: Vec<Incarnation> = {
        let state = &adder.published.read().state;
        let accounts = &state.accounts;
        if label.is_founder()
            || accounts.extent.overlaps(space)
            || state.removals().emptied.contains(&label.index)
        {
            return Ok(());
        }
        accounts.open_members().map(|(who, _)| who).collect()
    };
    // So that a server knows to ask this disk whether it is old, before it takes the lead.
    adder.notes.write_now(&adder.published).await?;
    disk.admit(&open).await?;
    if adder.env.has_keys() {
        disk.refer_to(adder.volume.arbiter().name()).await?;
    }
    super::measure_hosts(&adder.allocator, &adder.volume).await;
    adder.journal.append(Record::DiskAdded { space }).await?;
    adder.allocator.deposit(space);
    if adder.journal.sizes().is_read_only && adder.allocator.has_reserve_and(0) {
        adder.allocator.allow_writing().await?;
    }
    info!(index = label.index, bytes = label.size, "a disk has been added");
    adder.env.mark(Mark::DiskAdded);
    Ok(())
}
