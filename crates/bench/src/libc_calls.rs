//! Calls on files that may be new, through the C library. `rustix` goes past that, and so past the preloaded one.
//!
//! A descriptor from [`open`] must be used only here and through `std`.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

use nix::errno::Errno;
use nix::fcntl::{OFlag, openat};
use nix::sys::stat::Mode;
use rustix::fs::{OFlags, XattrFlags};

pub fn open(at: impl AsFd, path: &[u8], flags: OFlags) -> io::Result<File> {
    Ok(openat(at, path, OFlag::from_bits_retain(flags.bits() as i32), Mode::from_bits_retain(0o644))?.into())
}

pub fn set_xattr(file: &File, name: &CStr, value: &[u8]) -> io::Result<()> {
    set_xattr_as(file, name, value, XattrFlags::empty())
}

pub fn set_xattr_as(file: &File, name: &CStr, value: &[u8], how: XattrFlags) -> io::Result<()> {
    // SAFETY: the name ends in NUL, and the value is that long.
    let set = unsafe {
        nix::libc::fsetxattr(
            file.as_raw_fd(),
            name.as_ptr(),
            value.as_ptr().cast(),
            value.len(),
            how.bits() as i32,
        )
    };
    Ok(Errno::result(set).map(drop)?)
}

/// Gives the length.
pub fn get_xattr(file: &File, name: &CStr, value: &mut [u8]) -> nix::Result<usize> {
    // SAFETY: the name ends in NUL, and there is that much room.
    let got = unsafe {
        nix::libc::fgetxattr(file.as_raw_fd(), name.as_ptr(), value.as_mut_ptr().cast(), value.len())
    };
    Errno::result(got).map(|len| len as usize)
}
