//! Gets a process that has used Ceph to its end without a crash.
//!
//! `exit` destroys static objects that Ceph's threads are still using, and one exit in three crashed. To stop
//! those threads first we would have to wait for a Ceph that may be down. So a handler ends the process before
//! the destructors run. Handlers run latest first, and Ceph makes its objects as it goes, so ours is added
//! again whenever a client has got further.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// An image that isn't closed holds up `rbd snap create` and `rbd rm` for half a minute.
const PATIENCE: Duration = Duration::from_secs(1);

static CLOSING: AtomicUsize = AtomicUsize::new(0);

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

pub fn guard() {
    // SAFETY: the handler ignores its argument.
    unsafe { on_exit(leave, null_mut()) };
}

/// Drops it on another thread, for which an exit waits a little.
pub fn close(open: impl Send + 'static) {
    guard();
    CLOSING.fetch_add(1, SeqCst);
    std::thread::spawn(move || {
        drop(open);
        CLOSING.fetch_sub(1, SeqCst);
    });
}

extern "C" fn leave(status: c_int, _: *mut c_void) {
    let start = Instant::now();
    while CLOSING.load(SeqCst) > 0 && start.elapsed() < PATIENCE {
        std::thread::sleep(PATIENCE / 500);
    }
    // SAFETY: null means every stream, and the process is ending anyway.
    unsafe {
        libc::fflush(null_mut());
        libc::_exit(status)
    }
}
