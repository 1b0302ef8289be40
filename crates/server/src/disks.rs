//! The leader's account of each disk, for `shoal disks`. Nothing is kept for it: all is measured when it is asked for.

use futures::future::join_all;
use shoal_disk::{Disk, Result};
use shoal_format::Extent;
use shoal_format::disks::DiskReport;
use shoal_format::limits::SECTOR;
use shoal_format::superblock::Label;

use crate::status::Reporter;
use crate::{merge, space};

/// The free tree of a large volume in fragments takes seconds to read.
const LEASES_TO_COUNT: u32 = 8;

pub async fn report(reporter: &Reporter) -> Vec<DiskReport> {
    let Reporter { env, settings, scrubber, published, .. } = reporter;
    // It has every disk open.
    let volume = &scrubber.volume;
    let disks = volume.disks().zip(volume.labels()).filter(|(_, label)| !volume.is_removed(label.index));
    let mut reports =
        join_all(Vec::from_iter(disks.map(|(disk, label)| probe(reporter, &**disk, label)))).await;

    // A disk that is down must not keep the report from whoever is looking for it.
    let are_up = reports.iter().all(|report| report.read_s.is_some());
    let patience = if are_up { LEASES_TO_COUNT * settings.lease } else { settings.heartbeat };
    let counting = space::free_by_disk(volume, published, 0..volume.disks().count());
    let free = env.timeout(patience, counting).await.ok().and_then(Result::ok);

    let mut damage = reporter.damaged_data.report();
    let state = &published.read().state;
    damage.extend(merge::damage_report(&state.catalog.main));
    for report in &mut reports {
        let (accounts, whole) = (&state.accounts, Extent::whole_disk(report.index));
        let given_out = accounts.extent.bytes_within(whole) - accounts.granted.bytes_within(whole);
        report.used_bytes = free.as_ref().map(|free| given_out.saturating_sub(free[&report.index]));
        report.damaged_blocks =
            damage.iter().filter(|it| it.block.addr.disk() == report.index).count() as u64;
    }
    reports
}

async fn probe(reporter: &Reporter, disk: &dyn Disk, label: &Label) -> DiskReport {
    let reading = timed(reporter, disk.read(0, SECTOR as usize));
    let (read, flush, traffic) =
        futures::join!(reading, timed(reporter, disk.flush()), timed(reporter, disk.traffic()));
    DiskReport {
        index: label.index,
        address: disk.name().into(),
        size_bytes: label.usable().len,
        used_bytes: None,
        read_s: read.map(|(_, seconds)| seconds),
        flush_s: flush.map(|(_, seconds)| seconds),
        traffic: traffic.and_then(|(traffic, _)| traffic),
        damaged_blocks: 0,
    }
}

async fn timed<T>(reporter: &Reporter, call: impl Future<Output = Result<T>>) -> Option<(T, f64)> {
    let (env, began) = (&reporter.env, reporter.env.now());
    let output = env.timeout(reporter.settings.lease / 2, call).await.ok()?.ok()?;
    Some((output, (env.now() - began).as_secs_f64()))
}
