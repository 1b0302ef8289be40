//! The most memory that a process has held, by the kernel's own account.

use std::{fs, io};

use bytesize::ByteSize;

/// `None` if the process has died.
pub fn peak(pid: u32) -> Option<ByteSize> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok().map(ByteSize::kib)
}

/// Sets the peak back to what is held now.
pub fn forget_peak(pid: u32) -> io::Result<()> {
    fs::write(format!("/proc/{pid}/clear_refs"), "5")
}
