//! What the media keep, lose and give back.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use shoal_disk::Access;
use shoal_format::Term;
use shoal_store::{BlockDevice, Files, Forgetful, Medium, Memory, Store};

use crate::rig::*;

fn used_bytes(dir: &Path) -> u64 {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512).sum()
}

#[test]
fn files_take_only_the_space_that_is_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let files = Files::create(dir.path(), SIZE).unwrap();
    for offset in [0, SIZE - 8 * MIB] {
        files.write(offset, &sectors(1, 2048)).unwrap();
    }
    files.flush().unwrap();
    assert!((16 * MIB..17 * MIB).contains(&used_bytes(dir.path())));
    assert_eq!(files.stretch_at(SECTOR).unwrap(), (8 * MIB - SECTOR, true));
    assert_eq!(files.stretch_at(SIZE - 9 * MIB).unwrap(), (MIB, false));
    files.discard(0, SIZE).unwrap();
    assert!(used_bytes(dir.path()) < MIB);
}

#[test]
fn files_count_flushes_across_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let files = Files::create(dir.path(), SIZE).unwrap();
    for (count, offset) in (1..).zip([SIZE / 2, 0, 0, SIZE / 4]) {
        files.write(offset, &sectors(1, 1)).unwrap();
        assert_eq!([files.flush().unwrap(), files.flush().unwrap()], [count; 2]);
    }
    files.discard(0, SIZE).unwrap();
    drop(files);
    assert_eq!(reopen(dir.path()).flush().unwrap(), 4);
}

#[test]
fn a_flipped_bit_does_not_cost_files_their_count() {
    for byte in [0, 8, 16, 24] {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::create(dir.path(), SIZE).unwrap();
        files.write(0, &sectors(1, 1)).unwrap();
        assert_eq!(files.flush().unwrap(), 1);
        drop(files);
        let chunk = fs::File::options().write(true).open(dir.path().join("chunk-0000")).unwrap();
        chunk.write_all_at(&[4], byte + 1).unwrap();
        assert_eq!(reopen(dir.path()).flush().unwrap(), 1);
    }
}

/// A program that another test is starting holds our descriptors, and so our lock, for a moment.
fn reopen(dir: &Path) -> Files {
    once_free(|| Files::open(dir))
}

fn once_free<M>(open: impl Fn() -> std::io::Result<M>) -> M {
    unless_busy(open).unwrap()
}

fn unless_busy<M>(open: impl Fn() -> std::io::Result<M>) -> std::io::Result<M> {
    loop {
        match open() {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => std::thread::yield_now(),
            opened => return opened,
        }
    }
}

#[test]
fn a_directory_has_one_disk_and_one_user() {
    run(None, async |env| {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(Files::open(dir.path()).err().unwrap().kind(), ErrorKind::NotFound);
        assert_eq!(Files::create(dir.path(), SIZE + SECTOR).err().unwrap().kind(), ErrorKind::InvalidInput);
        let dir = dir.path().join("new");
        let _files = Files::create(&dir, SIZE).unwrap();
        assert_eq!(Files::open(&dir).err().unwrap().kind(), ErrorKind::ResourceBusy);
        assert_eq!(shoal_store::read_only(env, &dir).await.err().unwrap().kind(), ErrorKind::ResourceBusy);

        let copy = tempfile::tempdir().unwrap();
        fs::copy(dir.join("disk"), copy.path().join("disk")).unwrap();
        assert_eq!(Files::create(copy.path(), SIZE).err().unwrap().kind(), ErrorKind::AlreadyExists);
    });
}

#[test]
fn a_stopped_store_is_read_without_being_changed() {
    run(None, async |env| {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::new(env, Arc::new(Files::create(dir.path(), SIZE).unwrap())).await.unwrap();
        lead(&*store.device(), 7).await.write(SECTOR, sectors(1, 1)).await.unwrap();
        drop(store);
        let contents = || -> BTreeMap<_, _> {
            let paths = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
            paths.map(|path| (fs::read(&path).unwrap(), path)).collect()
        };
        let before = contents();

        let mut device = None;
        until(env, async || {
            device = shoal_store::read_only(env, dir.path()).await.ok();
            device.is_some()
        })
        .await;
        let disk = device.unwrap().open(Access::Observer).await.unwrap();
        assert_eq!((fill_at(&*disk, SECTOR).await, disk.lead().await.unwrap().term), (1, Term(7)));
        assert!(disk.write(0, sectors(1, 1)).await.is_err());
        assert_eq!(Files::open(dir.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
        assert!(contents() == before);
    });
}

#[test]
fn the_state_survives_one_bad_sector_and_is_never_made_up() {
    run(None, async |env| {
        let memory = Arc::new(Memory::new(SIZE));
        lead(&*Store::new(env, memory.clone()).await.unwrap().device(), 7).await;
        for (flips, opens) in [(&[9][..], true), (&[4096 + 9], true), (&[9, 4096 + 9], false)] {
            let (copy, mut state) = (Memory::clone(&memory), memory.load_state().unwrap().unwrap());
            flips.iter().for_each(|at| state[*at] ^= 1);
            copy.save_state(&state).unwrap();
            let store = Store::new(env, Arc::new(copy)).await;
            assert_eq!(store.is_ok(), opens);
            if let Ok(store) = store {
                store.device().open(Access::Leader(Term(7))).await.unwrap();
            }
        }
        let without_state = Memory::new(SIZE);
        without_state.write(0, &sectors(1, 1)).unwrap();
        assert!(Store::new(env, Arc::new(without_state)).await.is_err());
    });
}

/// Flushes ones into two sectors, and writes twos over the second.
fn write_and_half_flush(medium: &dyn Medium) {
    medium.write(0, &sectors(1, 2)).unwrap();
    medium.flush().unwrap();
    medium.write(SECTOR, &sectors(2, 1)).unwrap();
}

/// The values in that second sector.
fn survivors(medium: &dyn Medium) -> Vec<u8> {
    let mut bytes = [0; 2 * SECTOR as usize];
    medium.read(0, &mut bytes).unwrap();
    assert!(bytes[..SECTOR as usize] == sectors(1, 1), "a flushed sector was harmed");
    Vec::from_iter(BTreeSet::from_iter(bytes[SECTOR as usize..].iter().copied()))
}

#[test]
fn a_loss_of_power_keeps_drops_or_tears_what_wasnt_flushed() {
    let fates = (0..200).map(|seed| {
        let memory = Memory::new(SIZE);
        write_and_half_flush(&memory);
        let (twin, after) = (memory.clone().lose_power(seed), memory.lose_power(seed));
        assert!(memory.write(0, &sectors(3, 1)).is_err());
        assert_eq!(survivors(&twin), survivors(&after));
        survivors(&after)
    });
    assert_eq!(BTreeSet::from_iter(fates), [vec![1], vec![2], vec![1, 2]].into());
}

#[test]
fn so_does_the_death_of_a_forgetful_store() {
    let fates = (0..40).map(|seed| {
        let dir = tempfile::tempdir().unwrap();
        let forgetful = Forgetful::new(Files::create(dir.path(), SIZE).unwrap(), seed);
        write_and_half_flush(&forgetful);
        assert_eq!(survivors(&forgetful), [2]);
        drop(forgetful);
        survivors(&reopen(dir.path()))
    });
    assert_eq!(BTreeSet::from_iter(fates), [vec![1], vec![2], vec![1, 2]].into());
}

#[test]
fn a_block_device_keeps_its_count_and_state_and_has_one_user() {
    let device = Loop::new(80 * MIB + SECTOR);
    let kind = |opened: std::io::Result<BlockDevice>| opened.err().map(|error| error.kind());
    let medium = once_free(|| BlockDevice::create(&device.0, SIZE));
    assert_eq!((medium.size(), medium.load_state().unwrap()), (64 * MIB, None));
    assert_eq!(kind(BlockDevice::open(&device.0)), Some(ErrorKind::ResourceBusy));
    medium.write(0, &sectors(1, 1)).unwrap();
    assert_eq!([medium.flush().unwrap(), medium.flush().unwrap()], [1; 2]);
    medium.save_state(b"older").unwrap();
    medium.save_state(b"newer").unwrap();
    drop(medium);

    // As a crash while saving would leave it: first the second copy, and in the next boot the first.
    for torn in [8 * MIB, 4 * MIB] {
        fs::File::options().write(true).open(&device.0).unwrap().write_all_at(b"?", torn + 17).unwrap();
        let medium = once_free(|| BlockDevice::open(&device.0));
        assert_eq!((medium.flush().unwrap(), medium.load_state().unwrap().unwrap()), (1, b"newer".into()));
    }
}

/// Each step is the file that it changes: a chunk is written and flushed, or the state is saved by a new boot.
/// Each file is then put back to each of its earlier versions, alone.
#[test]
fn one_old_file_among_the_others_is_refused() {
    const STEPS: [&str; 8] =
        ["state", "chunk-0000", "chunk-0001", "state", "chunk-0000", "chunk-0001", "chunk-0000", "state"];
    run(None, async |env| {
        let boot = async |dir: &Path| {
            let files = Arc::new(unless_busy(|| Files::open(dir))?);
            Store::new(env, files).await.map(drop)
        };
        let dir = tempfile::tempdir().unwrap();
        drop(Files::create(dir.path(), 2 << 40).unwrap());
        let mut versions = vec![("chunk-0001", None)];
        for (step, name) in STEPS.into_iter().enumerate() {
            match name.strip_prefix("chunk-") {
                None => boot(dir.path()).await.unwrap(),
                Some(index) => {
                    let files = reopen(dir.path());
                    files.write(index.parse::<u64>().unwrap() << 40, &sectors(step as u8, 1)).unwrap();
                    files.flush().unwrap();
                }
            }
            let path = dir.path().join(name);
            let latest = fs::read(&path).unwrap();
            // Without the very last step, the directory is as it once was. Only another disk can tell.
            for (old_name, old) in versions.iter().filter(|(old_name, _)| *old_name != name) {
                let path = dir.path().join(old_name);
                let right = fs::read(&path).ok();
                if *old == right {
                    continue;
                }
                let state = || fs::read(dir.path().join("state")).unwrap();
                old.as_ref().map_or_else(|| fs::remove_file(&path), |old| fs::write(&path, old)).unwrap();
                let before = state();
                let why = boot(dir.path()).await.expect_err(&format!("step {step}, {old_name}")).to_string();
                assert!(why.contains(&format!("`{old_name}`")) && why.contains("old copy"), "{why}");
                assert!(shoal_store::read_only(env, dir.path()).await.is_err());
                assert_eq!(state(), before);
                fs::write(&path, right.unwrap()).unwrap();
            }
            versions.push((name, Some(latest)));
        }
        boot(dir.path()).await.unwrap();
    });
}

/// A failed write-back leaves clean pages that differ from the disk. So does a write behind a loop device's back.
#[test]
fn a_store_that_starts_believes_only_what_is_on_the_disk() {
    for is_mapped in [false, true] {
        let device = Loop::new(80 * MIB);
        // The kernel would drop a device's cache at its last close.
        let other = fs::File::open(&device.0).unwrap();
        let medium = once_free(|| BlockDevice::create(&device.0, SIZE));
        medium.write(0, &sectors(1, 1)).unwrap();
        medium.flush().unwrap();
        drop(medium);
        let (at, len) = (16 * MIB, SECTOR as usize);
        let direct = fs::File::options().read(true).write(true).open(device.backing()).unwrap();
        direct.write_all_at(&sectors(2, 1), at).unwrap();
        // SAFETY: a new mapping, which is only read, and only until it is unmapped.
        let mapping = is_mapped.then(|| unsafe {
            let flags = libc::MAP_SHARED | libc::MAP_POPULATE;
            libc::mmap(std::ptr::null_mut(), len, libc::PROT_READ, flags, other.as_raw_fd(), at as i64)
        });

        let (mut served, mut saved) = (vec![0; len], vec![0; len]);
        once_free(|| BlockDevice::open(&device.0)).read(0, &mut served).unwrap();
        direct.read_exact_at(&mut saved, at).unwrap();
        // SAFETY: it is ours, and nothing points into it.
        mapping.inspect(|mapping| _ = unsafe { libc::munmap(*mapping, len) });
        assert_eq!(served[0], saved[0], "mapped: {is_mapped}");
    }
}

/// The host's file system is on a thin device, whose pool is used up for a moment.
#[test]
fn a_sector_whose_first_write_has_failed_can_be_read_and_written() {
    let top = tempfile::tempdir().unwrap();
    let shell = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(top.path()).status();
        assert!(status.unwrap().success(), "{script}");
    };
    let trying = || {
        shell(
            "mkdir pool host; mount -t tmpfs -o size=66m none pool; truncate -s 64M pool/image
             mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 pool/image; fallocate -l 64M pool/image
             mount -o loop pool/image host",
        );
        let (dir, at) = (top.path().join("host/store"), 32 * MIB);
        let read = |files: &Files| {
            let mut sector = vec![9; SECTOR as usize];
            files.read(at, &mut sector).map(|()| sector).unwrap()
        };
        let files = Files::create(&dir, SIZE).unwrap();
        files.write(48 * MIB, &sectors(1, 1)).and_then(|()| files.flush()).unwrap();
        shell("sync -f host; fstrim host; ! cat /dev/zero 2> /dev/null > pool/filler");
        files.write(at, &sectors(2, 1)).and_then(|()| files.flush()).unwrap_err();
        drop(files);
        shell("rm pool/filler");

        let files = reopen(&dir);
        assert_eq!(read(&files), sectors(0, 1));
        files.write(at, &sectors(3, 1)).and_then(|()| files.flush()).unwrap();
        drop(files);
        // A child that another test is starting may have the files open for a moment.
        shell("timeout 60 sh -c 'until umount host; do sleep 0.1; done'; mount -o loop pool/image host");
        assert_eq!(read(&reopen(&dir)), sectors(3, 1));
    };
    let tried = std::panic::catch_unwind(std::panic::AssertUnwindSafe(trying));
    shell("umount -l host pool || true");
    tried.unwrap();
}

/// Two sectors in turn, so that the first must have been mended.
#[test]
fn no_one_sector_of_a_stores_own_is_needed() {
    let fill = |medium: &dyn Medium| {
        medium.write(0, &sectors(1, 1)).unwrap();
        medium.flush().unwrap();
        medium.save_state(b"state").unwrap();
    };
    let look = |medium: &dyn Medium| (medium.size(), medium.flush().unwrap(), medium.load_state().unwrap());
    let wipe = |path: &Path, at: u64| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&sectors(0, 1), at).and_then(|()| file.sync_data()).unwrap();
    };
    let expected = (64 * MIB, 1, Some(b"state".to_vec()));

    let dir = tempfile::tempdir().unwrap();
    fill(&Files::create(dir.path(), 64 * MIB).unwrap());
    for (name, at) in [("disk", 0), ("chunk-0000", 0), ("chunk-0000", MIB), ("state", 0), ("state", SECTOR)] {
        wipe(&dir.path().join(name), at);
        let files = reopen(dir.path());
        assert_eq!(look(&files), expected, "{name} at {at}");
        // As every store does when it starts.
        files.save_state(b"state").unwrap();
    }

    let device = Loop::new(80 * MIB + SECTOR);
    fill(&once_free(|| BlockDevice::create(&device.0, SIZE)));
    for at in [0, 512 << 10, SECTOR, 768 << 10, 0] {
        wipe(&device.0, at);
        assert_eq!(look(&once_free(|| BlockDevice::open(&device.0))), expected, "at {at}");
    }
    // Something else has taken the device, and has left the line's twin.
    fs::File::options().write(true).open(&device.0).unwrap().write_all_at(&sectors(7, 1), 0).unwrap();
    assert_eq!(unless_busy(|| BlockDevice::open(&device.0)).err().unwrap().kind(), ErrorKind::NotFound);
}

#[test]
fn a_full_block_device_keeps_its_last_sector_when_it_gets_a_tail() {
    let (device, last) = (Loop::new(80 * MIB), 64 * MIB - SECTOR);
    drop(once_free(|| BlockDevice::create(&device.0, SIZE)));
    // As release 0.2.0 made it.
    let raw = fs::File::options().write(true).open(&device.0).unwrap();
    raw.write_all_at(format!("shoal-store 2 {}\n", 64 * MIB).as_bytes(), 0).unwrap();
    let end = |medium: &BlockDevice| {
        let mut bytes = vec![0; 2 * SECTOR as usize];
        medium.read(last - SECTOR, &mut bytes).map(|()| bytes).unwrap()
    };

    let medium = once_free(|| BlockDevice::open(&device.0));
    medium.write(last - SECTOR, &sectors(1, 2)).unwrap();
    medium.make_room_for_tail().unwrap();
    medium.save_state(b"older").unwrap();
    assert_eq!(end(&medium), sectors(1, 2));
    let changed = [sectors(2, 1), sectors(3, 1)].concat();
    medium.write(last - SECTOR, &changed).unwrap();
    medium.save_state(b"newer").unwrap();
    drop(medium);

    let medium = once_free(|| BlockDevice::open(&device.0));
    medium.make_room_for_tail().unwrap();
    assert_eq!(end(&medium), changed);
    medium.discard(0, 64 * MIB).unwrap();
    drop(medium);
    drop(once_free(|| BlockDevice::open(&device.0)));
    raw.write_all_at(&sectors(0, 1), 80 * MIB - SECTOR).unwrap();
    assert_eq!(unless_busy(|| BlockDevice::open(&device.0)).err().unwrap().kind(), ErrorKind::InvalidData);
}
