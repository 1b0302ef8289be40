//! Makes a volume: a root directory, a first checkpoint and, last of all, the labels. Until those
//! are written the disks hold no volume, so an interrupted `mkfs` can simply be run again.

use std::sync::Arc;

use shoal_disk::{Access, Area, BlockWriter, Caching, Device, Error, Packing, Result, Volume, read_label};
use shoal_env::Env;
use shoal_format::inode::{FileType, Inode};
use shoal_format::journal::JournalPos;
use shoal_format::key::range;
use shoal_format::limits::{MIN_DISK_SIZE, SECTOR};
use shoal_format::scrub::Scrub;
use shoal_format::shard::{MainTree, Shard};
use shoal_format::state::State;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label, Unreadable};
use shoal_format::{CommitNo, DiskAddr, ExtentSet, Ino, Key, Ledger, Settings, TreeVersion, VolumeId, codec};
use shoal_tree::Builder;

use crate::journal::{Notes, checkpoint};

/// The journal is sized for the room on its host, which may grow. So it is taken to be this much at least.
const LEAST_HOST: u64 = 256 << 20;

/// The root directory is root's.
pub async fn mkfs(env: &Env, devices: &[Arc<dyn Device>], settings: &Settings) -> Result<VolumeId> {
    mkfs_for(env, devices, settings, (0, 0)).await
}

/// The root directory belongs to this user and group.
pub async fn mkfs_for(
    env: &Env,
    devices: &[Arc<dyn Device>],
    settings: &Settings,
    (uid, gid): (u32, u32),
) -> Result<VolumeId> {
    let volume = claim(env, devices, settings).await?;
    let mut state = State::new(volume.labels().copied());
    state.features.set_release(&env.release());
    state.features.set_scrub(&Scrub { last: Some((env.wall_time(), env.wall_time())), ..Scrub::default() });
    state.accounts.longest_lease = settings.lease;

    let mut pool = state.accounts.pool.clone();
    let mut carve = |bytes| ExtentSet::from_iter(pool.take_front(bytes));
    let areas = [carve(checkpoint::area_for(SECTOR)), carve(checkpoint::area_for(SECTOR))];
    let mut writer = BlockWriter::new(&volume, Arc::new(Area::new(carve(SECTOR))), Packing::Aligned);
    let root = Inode { uid, gid, ..Inode::new(FileType::Directory, 0o755, env.wall_time()) };
    state.features.totals_mut().expect("a new volume has them").sums.add_inode(Ino::ROOT, &root);
    let (key, root) = (Key::inode(Ino::ROOT).encode(), root.encode());
    let mut tree = Builder::new(&mut writer, settings.page_bytes, Caching::Skip);
    tree.push(&key, Some(&root)).await?;
    let (root_page, end) = (tree.finish().await?, Ino::ROOT.next());
    state.catalog.main = MainTree::of(Shard {
        root: root_page,
        end,
        version: TreeVersion(1),
        ..Shard::empty(range::all(), CommitNo(0))
    });
    writer.finish().await?;
    state.catalog.ledgers.items = Ledger::of_item(&key, &root);
    state.catalog.ledgers.inodes = 1;
    (state.accounts.pool, state.accounts.checkpoint_areas) = (pool, areas.clone());
    let first =
        checkpoint::write(&volume, codec::encode(&state).into(), &areas[0], 0, 1, JournalPos(0)).await?;
    checkpoint::install(&volume, &first).await?;
    // Both places, since a volume with no whole note is refused.
    let notes = Notes::new(&volume, Vec::new());
    notes.write(JournalPos(0)).await?;
    notes.write(JournalPos(0)).await?;

    for label in volume.labels() {
        for offset in LABEL_OFFSETS {
            volume.write(DiskAddr::new(label.index, offset), superblock::seal(label).into()).await?;
        }
    }
    volume.flush().await?;
    volume.arbiter().resign().await?;
    Ok(volume.id())
}

pub(crate) fn check_size(disk: &str, size: u64) -> Result<()> {
    let why = || format!("disk {disk} has a size that Shoal can't use; give it 64 MiB to 2 PiB");
    if (MIN_DISK_SIZE..=DiskAddr::MAX_DISK_SIZE).contains(&size) { Ok(()) } else { Err(Error::Volume(why())) }
}

/// Checks that the disks are blank, and takes the lead on them.
async fn claim(env: &Env, devices: &[Arc<dyn Device>], settings: &Settings) -> Result<Volume> {
    let refuse =
        |device: &Arc<dyn Device>, why: &str| Err(Error::Volume(format!("disk {} {why}", device.name())));
    if !(1..=DiskAddr::MAX_DISKS).contains(&devices.len()) {
        return Err(Error::Volume(format!("a volume has 1 to {} disks", DiskAddr::MAX_DISKS)));
    }
    let mut blank = Vec::new();
    for device in devices {
        let disk = device.open(Access::Observer).await?;
        let lead = disk.lead().await?;
        if read_label(&*disk).await? != Err(Unreadable::Foreign) {
            return refuse(device, "holds a Shoal volume already; nothing was changed. Use an empty disk");
        }
        check_size(device.name(), disk.size())?;
        blank.push((disk, lead));
    }

    let term = blank.iter().map(|(_, lead)| lead.term).max().unwrap_or_default().next();
    let on_host =
        blank[0].0.host_room().await.ok().flatten().map_or(u64::MAX, |host| host.free.max(LEAST_HOST));
    let journal_bytes =
        settings.journal_bytes.min(blank[0].0.size().min(on_host) / 32).clamp(64 * SECTOR, 1 << 30) / SECTOR
            * SECTOR;
    let volume = VolumeId(env.random());
    let mut disks = Vec::new();
    for (index, (device, (disk, lead))) in devices.iter().zip(&blank).enumerate() {
        if !disk.take_lead(term, "mkfs", Some(lead)).await? {
            return refuse(device, "is in use, or is named twice");
        }
        let label = Label {
            volume,
            index,
            disks: devices.len(),
            size: disk.size_for_volume(),
            journal_bytes,
            serial: 0,
        };
        let disk = device.open(Access::Leader(term)).await?;
        disk.enlist(&label, None).await?;
        disks.push((disk, label));
    }
    Ok(Volume::new(disks, 0))
}
