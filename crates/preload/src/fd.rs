//! A descriptor of our own. The standard library's type would be closed through the C library, and so through our own
//! hook, which takes the lock that we may hold. A thread could also be cancelled there.

use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd};

use crate::place::borrow;

pub struct Fd(i32);

impl Fd {
    /// Every descriptor that `rustix` gives must come straight here.
    pub fn new(fd: OwnedFd) -> Self {
        Self(fd.into_raw_fd())
    }

    pub fn number(&self) -> i32 {
        self.0
    }

    /// Leaves it open.
    pub fn into_number(self) -> i32 {
        std::mem::ManuallyDrop::new(self).0
    }
}

impl AsFd for Fd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        borrow(self.0)
    }
}

impl Drop for Fd {
    fn drop(&mut self) {
        // SAFETY: it is ours.
        unsafe { rustix::io::close(self.0) }
    }
}
