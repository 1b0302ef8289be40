//! The program's memory. A bad pointer must come to `EFAULT` from the kernel, and not to a crash here.
//!
//! So the kernel is asked about each page first, by a call on the signal mask that does nothing else.

use std::ffi::CStr;
use std::mem::MaybeUninit;

use rustix::io::Errno;

const PAGE: usize = 4096;

/// `rt_sigprocmask`, which rustix keeps to itself.
pub fn signal_mask(how: i32, new: usize, old: usize) -> isize {
    let result;
    // SAFETY: the kernel checks both addresses, and writes eight bytes at `old` unless that is 0.
    unsafe {
        std::arch::asm!("syscall", inlateout("rax") libc::SYS_rt_sigprocmask as isize => result, in("rdi") how,
            in("rsi") new, in("rdx") old, in("r10") 8, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    result
}

/// The kernel reads the mask before it looks at what to do with it.
fn is_readable(page: usize) -> bool {
    page != 0 && signal_mask(-1, page, 0) == -(Errno::INVAL.raw_os_error() as isize)
}

/// They last as long as the call does.
pub fn bytes<'a>(at: usize, len: usize) -> Option<&'a [u8]> {
    if len == 0 {
        return Some(&[]);
    }
    let mut pages = (at - at % PAGE..at.checked_add(len)?).step_by(PAGE);
    // SAFETY: every page of it can be read.
    pages.all(is_readable).then(|| unsafe { std::slice::from_raw_parts(at as *const u8, len) })
}

pub fn string<'a>(at: usize) -> Option<&'a [u8]> {
    let mut end = at;
    while end - at <= libc::PATH_MAX as usize {
        let rest = PAGE - end % PAGE;
        match CStr::from_bytes_until_nul(bytes(end, rest)?) {
            Ok(last) => {
                // SAFETY: every page of it can be read.
                return Some(unsafe {
                    std::slice::from_raw_parts(at as *const u8, end - at + last.count_bytes())
                });
            }
            Err(_) => end += rest,
        }
    }
    None
}

/// `T` must be plain numbers.
pub fn read<T: Copy>(at: usize) -> Option<T> {
    // SAFETY: there are so many bytes there.
    bytes(at, size_of::<T>()).map(|bytes| unsafe { bytes.as_ptr().cast::<T>().read_unaligned() })
}

/// If it fails, some of the place may have been overwritten.
pub fn write<T>(at: usize, value: T) -> Option<()> {
    const { assert!(size_of::<T>() >= 8 && size_of::<T>() <= PAGE) };
    let ends = [at, at.checked_add(size_of::<T>() - 8)?];
    let is_writable = at != 0 && ends.iter().all(|end| signal_mask(libc::SIG_BLOCK, 0, *end) == 0);
    // SAFETY: the program gave it for the result, and both its ends can be written.
    is_writable.then(|| unsafe { (at as *mut T).write_unaligned(value) })
}

/// A path that is put together on the stack. One that doesn't fit is left to the mount.
pub struct Path {
    len: usize,
    /// Written up to a NUL at `len`.
    bytes: [MaybeUninit<u8>; 1024],
}

impl Path {
    #[inline(always)]
    pub fn of(parts: &[&[u8]]) -> Option<Self> {
        let mut path = Self { len: 0, bytes: [MaybeUninit::uninit(); _] };
        for part in parts {
            path.bytes.get_mut(path.len..path.len + part.len())?.write_copy_of_slice(part);
            path.len += part.len();
        }
        path.bytes.get_mut(path.len)?.write(0);
        Some(path)
    }

    pub fn get(&self) -> &CStr {
        // SAFETY: that much has been written.
        CStr::from_bytes_until_nul(unsafe { self.bytes[..=self.len].assume_init_ref() })
            .expect("it ends in NUL")
    }
}

/// The last `N` digits of a number.
pub fn digits<const N: usize>(number: u64, base: u64) -> [u8; N] {
    std::array::from_fn(|at| b"0123456789abcdef"[(number / base.pow((N - 1 - at) as u32) % base) as usize])
}
