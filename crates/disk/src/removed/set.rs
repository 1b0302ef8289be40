//! Opens the devices that a configuration names, which may or may not still list removed disks.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::{Ready, ready};
use futures::stream::FuturesUnordered;
use shoal_format::removal::removed_name;
use shoal_format::superblock::Label;

use super::{Handle, Tombstones};
use crate::volume::check_set;
use crate::witness::Labelled;
use crate::{Access, Device, Disk, Result, read_label};

/// Gives all the founders and all the removed disks, and any added ones among `devices`, in the volume's order.
pub(crate) async fn open_set<F: Future<Output = Result<Labelled>>>(
    devices: &[Arc<dyn Device>],
    access: Access,
    open: impl Fn(Arc<dyn Device>) -> F,
) -> Result<(Vec<Labelled>, Arc<Tombstones>)> {
    let (mut opening, mut awaited) = (FuturesUnordered::new(), Vec::from_iter(0..devices.len()));
    for (place, device) in devices.iter().enumerate() {
        let opened = open(device.clone());
        opening.push(async move { (place, opened.await) });
    }
    let (mut disks, mut tombstones, mut failures) = (Vec::new(), None, Vec::new());
    while let Some((place, opened)) = opening.next().await {
        awaited.retain(|other| *other != place);
        match opened {
            Ok(first) if first.label.index == 0 && tombstones.is_none() => {
                let tombstones = tombstones.insert(Tombstones::new(first));
                if devices.len().max(tombstones.first.label.disks) > 1 {
                    tombstones.refresh().await?;
                }
            }
            Ok(disk) => disks.push(disk),
            Err(error) => failures.push((place, error)),
        }
        let Some(tombstones) = &tombstones else { continue };
        let removed = tombstones.known.lock();
        let is_needed = |place: &usize| removed.values().all(|it| it.address != devices[*place].name());
        if let Some((_, error)) = failures.iter().find(|(place, _)| is_needed(place)) {
            return Err(error.clone());
        }
        let is_there = |index| removed.contains_key(&index) || disks.iter().any(|it| it.label.index == index);
        if !awaited.iter().any(is_needed) && (1..tombstones.first.label.disks).all(is_there) {
            let passed_over = failures.drain(..).map(|(place, _)| place).chain(awaited);
            tombstones.latecomers.lock().extend(passed_over.map(|place| (devices[place].clone(), None)));
            break;
        }
    }
    if let Some((_, error)) = failures.into_iter().min_by_key(|(place, _)| *place) {
        return Err(error);
    }
    if let Some(tombstones) = &tombstones {
        disks = complete(tombstones, disks, access).await?;
    }
    disks.sort_by_key(|disk| disk.label.index);
    check_set(disks.iter().map(|it| (&*it.disk, &it.label)))?;
    Ok((disks, tombstones.expect("a whole set has a first disk")))
}

/// The first disk, the removed ones, and the `others` by handles that outlast a removal.
async fn complete(
    tombstones: &Arc<Tombstones>,
    mut others: Vec<Labelled>,
    access: Access,
) -> Result<Vec<Labelled>> {
    let (mut all, removed) = (vec![tombstones.first.clone()], tombstones.known.lock().clone());
    others.retain(|disk| removed.values().all(|it| it.label != disk.label));
    for Labelled { device, disk, label } in others {
        let disk = Handle::open(tombstones, label, device.name(), access, Some(ready(Ok(disk)))).await?;
        all.push(Labelled { device: tombstones.device(label, disk.name(), Some(device)), disk, label });
    }
    all.extend(tombstones.stand_ins(access).await?);
    Ok(all)
}

impl Tombstones {
    /// One for each disk that is known to be removed.
    pub async fn stand_ins(self: &Arc<Self>, access: Access) -> Result<Vec<Labelled>> {
        let (mut all, removed) = (Vec::new(), self.known.lock().clone());
        for tombstone in removed.into_values() {
            let (label, name) = (tombstone.label, removed_name(&tombstone.address));
            let disk = Handle::open(self, label, &name, access, None::<Ready<Result<Arc<dyn Disk>>>>).await?;
            all.push(Labelled { device: self.device(label, &name, None), disk, label });
        }
        Ok(all)
    }

    /// The named devices that [`open_set`] didn't wait for.
    pub fn passed_over(&self) -> Vec<Arc<dyn Device>> {
        self.latecomers.lock().iter().map(|(device, _)| device.clone()).collect()
    }

    /// The device at a removed disk's address that has turned out to have this disk.
    pub fn latecomer(self: &Arc<Self>, label: &Label) -> Option<Arc<dyn Device>> {
        let (device, _) = self.latecomers.lock().iter().find(|(_, found)| *found == Some(*label))?.clone();
        Some(self.device(*label, device.name(), Some(device.clone())))
    }

    /// Waits for there to be one, perhaps for ever.
    pub async fn until_named(self: &Arc<Self>, label: &Label) -> Arc<dyn Device> {
        let look = async |place: usize, device: Arc<dyn Device>| {
            let disk = device.open_when_reachable(Access::Observer).await.ok()?;
            let found = read_label(&*disk).await.ok()?.ok();
            self.latecomers.lock()[place].1 = found;
            self.latecomer(label)
        };
        let mut looks = FuturesUnordered::new();
        for (place, (device, _)) in self.latecomers.lock().iter().enumerate() {
            looks.push(look(place, device.clone()));
        }
        loop {
            match looks.next().await {
                Some(Some(device)) => return device,
                Some(None) => {}
                None => std::future::pending().await,
            }
        }
    }
}
