//! A process's table of mounts, as proc_pid_mountinfo(5) gives it.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct Entry {
    pub id: u64,
    pub parent: u64,
    /// Major and minor, with a colon between.
    pub device: Vec<u8>,
    /// From the process's root.
    pub at: PathBuf,
    pub is_shoal: bool,
    /// The mount, or its whole file system.
    pub is_read_only: bool,
}

/// `process` is a number, or `self`. Mounts that aren't beneath its root are left out.
pub fn read(process: impl std::fmt::Display) -> io::Result<Vec<Entry>> {
    let table = std::fs::read(format!("/proc/{process}/mountinfo"))?;
    Ok(table.split(|&byte| byte == b'\n').filter_map(parse).collect())
}

fn parse(line: &[u8]) -> Option<Entry> {
    let mut fields = line.split(|&byte| byte == b' ');
    let mut number = || str::from_utf8(fields.next()?).ok()?.parse().ok();
    let (id, parent) = (number()?, number()?);
    let (device, at) = (fields.next()?.to_vec(), unescape(fields.nth(1)?));
    let is_read_only = |options: &[u8]| options.split(|&byte| byte == b',').next() == Some(b"ro");
    let options = fields.next()?;
    let mut rest = fields.skip_while(|field| field != b"-");
    let is_shoal = rest.nth(1)?.ends_with(b".shoal");
    let is_read_only = is_read_only(options) || rest.nth(1).is_some_and(is_read_only);
    Some(Entry { id, parent, device, at, is_shoal, is_read_only })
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
