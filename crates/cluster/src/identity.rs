//! Tells a file or a block device from its copies and snapshots, even from one that is mounted at the same path.
//!
//! A copy has another inode or time of birth. A snapshot has the same, but is on another file system or device.
//! A device's number can change with each boot, so that is used only where nothing else names it.

use std::fs;
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Where the kernel keeps a lasting name, for each kind of block device.
const NAMES: [&str; 6] = ["dm/uuid", "md/uuid", "loop/backing_file", "wwid", "device/wwid", "serial"];

pub fn of(file: &Path) -> io::Result<String> {
    let found = file.metadata()?;
    if found.file_type().is_block_device() {
        let number = number_of(found.rdev());
        let boot = || fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        return Ok(device_name(&number).unwrap_or_else(|| format!("{number} in the boot {}", boot().trim())));
    }
    let born = found.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    let number = number_of(found.dev());
    let holder = match libc::major(found.dev()) {
        // It has no device of its own. Btrfs and ZFS give each snapshot an id.
        0 => Some(nix::sys::statvfs::statvfs(file)?.filesystem_id())
            .filter(|id| *id != 0)
            .map(|id| format!("{id:x}")),
        _ => device_name(&number),
    };
    Ok(format!("inode {}, born {}, on {}", found.ino(), born.as_nanos(), holder.unwrap_or(number)))
}

fn number_of(device: u64) -> String {
    format!("{}:{}", libc::major(device), libc::minor(device))
}

fn device_name(number: &str) -> Option<String> {
    let device = PathBuf::from("/sys/dev/block").join(number);
    let read = |name: &str| {
        let text = fs::read_to_string(device.join(name)).ok()?;
        Some(text.trim().to_owned()).filter(|text| !text.is_empty())
    };
    match read("partition") {
        Some(partition) => NAMES
            .iter()
            .find_map(|name| read(&format!("../{name}")))
            .map(|it| format!("{it} part {partition}")),
        None => NAMES.into_iter().find_map(read),
    }
}
