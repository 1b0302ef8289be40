//! A process's table of mounts, as proc_pid_mountinfo(5) gives it.
//!
//! In a namespace of its own, any user can make that gigabytes long. So it is read a line at a time, against that user's budget.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::limits::memory::{Budget, Budgets, Taken};
use crate::reentry::find_mount::processes;

/// For all the tables of one user's processes that are held at once. An ordinary mount takes about 250 bytes.
const MOST_BYTES: usize = 64 << 20;
const LONGEST_LINE: u64 = 1 << 20;
const LONGEST_TABLE: u64 = 64 << 20;

static BUDGETS: Budgets = Budgets::new();

pub struct Entry {
    pub id: u64,
    pub parent: u64,
    /// Major and minor, with a colon between.
    pub device: Vec<u8>,
    /// The directory that is mounted, from its file system's root.
    pub root: PathBuf,
    /// From the process's root.
    pub at: PathBuf,
    pub is_shoal: bool,
    /// The mount, or its whole file system.
    pub is_read_only: bool,
    /// It has the option `sync` or `dirsync`.
    pub is_synchronous: bool,
    _taken: Taken,
}

/// `process` is a number, or `self`. Mounts that aren't beneath its root are left out.
pub fn read(process: impl std::fmt::Display) -> io::Result<Vec<Entry>> {
    let budget = BUDGETS.of(crate::limits::users::of(user_of(&process)?, &process));
    let mut text = BufReader::new(File::open(format!("/proc/{process}/mountinfo"))?);
    let (mut table, mut length) = (Vec::new(), 0);
    loop {
        let mut line = Vec::new();
        let read = text.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line)? as u64;
        length += read;
        if read == 0 {
            return Ok(table);
        } else if read == LONGEST_LINE || length > LONGEST_TABLE || budget.used() > MOST_BYTES {
            return Err(io::Error::new(io::ErrorKind::OutOfMemory, "its table of mounts is too long"));
        }
        table.extend(parse(line.trim_ascii_end(), &budget));
    }
}

/// A table for each mount namespace in which we can see a process. This can wait for a process that is in `exec`.
pub fn of_each_namespace() -> impl Iterator<Item = Vec<Entry>> {
    let mut seen = BTreeSet::new();
    // We come first, since another process of our namespace may have a root beneath which there is no mount.
    [std::process::id()].into_iter().chain(processes()).filter_map(move |process| {
        let namespace = std::fs::read_link(format!("/proc/{process}/ns/mnt")).ok()?;
        if seen.contains(&namespace) {
            return None;
        }
        let table = read(process);
        // A process that has just ended leaves its namespace to the next.
        if !table.as_ref().is_err_and(|why| why.kind() != io::ErrorKind::OutOfMemory) {
            seen.insert(namespace);
        }
        table.ok()
    })
}

/// Not the owner of its directory in `/proc`, which a process can make root.
fn user_of(process: &impl std::fmt::Display) -> io::Result<u32> {
    let status = std::fs::read(format!("/proc/{process}/status"))?;
    let status = String::from_utf8_lossy(&status);
    let real =
        status.lines().find_map(|line| line.strip_prefix("Uid:")?.split_whitespace().next()?.parse().ok());
    real.ok_or(io::ErrorKind::InvalidData.into())
}

fn parse(line: &[u8], budget: &Budget) -> Option<Entry> {
    let mut fields = line.split(|&byte| byte == b' ');
    let mut number = || str::from_utf8(fields.next()?).ok()?.parse().ok();
    let (id, parent) = (number()?, number()?);
    let (device, root, at) = (fields.next()?.to_vec(), unescape(fields.next()?), unescape(fields.next()?));
    let is_read_only = |options: &[u8]| options.split(|&byte| byte == b',').next() == Some(b"ro");
    let options = fields.next()?;
    let mut rest = fields.skip_while(|field| field != b"-");
    let is_shoal = rest.nth(1)?.ends_with(b".shoal");
    let of_all = rest.nth(1).unwrap_or_default();
    let is_read_only = is_read_only(options) || is_read_only(of_all);
    let is_synchronous = of_all.split(|&byte| byte == b',').any(|it| matches!(it, b"sync" | b"dirsync"));
    let _taken = budget.take(size_of::<Entry>() + root.capacity() + at.capacity());
    Some(Entry { id, parent, device, root, at, is_shoal, is_read_only, is_synchronous, _taken })
}

/// Spaces and backslashes are written as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

/// Whether `file` is known not to be on a Shoal mount.
pub fn is_outside_shoal(file: &Path) -> io::Result<bool> {
    if rustix::fs::statfs(file)?.f_type as u64 != libc::FUSE_SUPER_MAGIC as u64 {
        return Ok(true);
    }
    let device = file.metadata()?.dev();
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    Ok(read("self")?.iter().any(|mount| mount.device == device.as_bytes() && !mount.is_shoal))
}
