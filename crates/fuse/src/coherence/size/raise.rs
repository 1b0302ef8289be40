//! Forces a larger size on the kernel, which never disregards it, and finds out when it is in.
//!
//! The call sets the size first, and then waits for the last page if that is being read. The read may be waiting for a lock
//! that stays with the writer until we have answered. So a call that is asleep at that page counts as done.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use shoal_env::Env;
use shoal_format::Ino;

/// How often a call that hasn't returned is looked at.
pub const CHECK: Duration = Duration::from_millis(1);
/// Where the kernel doesn't say what a thread waits for, it must be found asleep this often in a row.
const BLIND_CHECKS: u32 = 250;

/// Each so many unfinished calls add that time again.
const CROWD: usize = 16;

static UNFINISHED: AtomicUsize = AtomicUsize::new(0);

/// Returns once the kernel takes the file to be so long at least. False if it doesn't have the file.
pub async fn raise(env: &Env, device: Arc<File>, ino: Ino, size: u64) -> bool {
    let (thread, (finish, mut finished)) = (Arc::new(AtomicI32::new(0)), oneshot::channel());
    let own_thread = thread.clone();
    let call = move || {
        own_thread.store(nix::unistd::gettid().as_raw(), Ordering::Release);
        let has_file = raise_size(&device, ino, size);
        UNFINISHED.fetch_sub(1, Ordering::Relaxed);
        let _ = finish.send(has_file);
    };
    let unfinished = UNFINISHED.fetch_add(1, Ordering::Relaxed);
    env.spawn_blocking(Box::new(call));
    // The more are left asleep, the slower the appender goes, and so the fewer it adds.
    let pause = CHECK * (1 + unfinished / CROWD) as u32;
    let mut times_asleep = 0;
    loop {
        if let Ok(has_file) = env.timeout(pause, &mut finished).await {
            return has_file == Ok(true);
        }
        if is_at_page(thread.load(Ordering::Acquire), &mut times_asleep) {
            return true;
        }
    }
}

/// For a thread that is in [`raise_size`], or 0. It is to be asked every [`CHECK`].
pub fn is_at_page(thread: i32, times_asleep: &mut u32) -> bool {
    let read = |file| std::fs::read_to_string(format!("/proc/self/task/{thread}/{file}")).ok();
    let is_asleep = thread != 0 && read("status").is_none_or(|status| status.contains("\nState:\tD"));
    *times_asleep = if is_asleep { *times_asleep + 1 } else { 0 };
    *times_asleep >= BLIND_CHECKS || read("wchan").is_some_and(|place| place.starts_with("folio_wait_bit"))
}

/// Raises the kernel's size for a file, and says whether it has the file. It needs no privilege.
///
/// `NOTIFY_STORE` does that before it copies its data into the last page. We have nothing to put there, so
/// we point at no memory for the one byte that it needs, and the copy fails.
pub fn raise_size(device: &File, ino: Ino, size: u64) -> bool {
    const NOTIFY_STORE: u32 = 4;
    let Some(last) = size.checked_sub(1) else { return true };
    let header = [&41u32.to_ne_bytes()[..], &NOTIFY_STORE.to_ne_bytes(), &0u64.to_ne_bytes()].concat();
    let store =
        [&header[..], &ino.0.to_ne_bytes(), &last.to_ne_bytes(), &1u32.to_ne_bytes(), &[0; 4]].concat();
    let parts = [(store.as_ptr(), store.len()), (std::ptr::null(), 1)];
    let parts = parts.map(|(base, iov_len)| libc::iovec { iov_base: base.cast_mut().cast(), iov_len });
    // SAFETY: the kernel only reads, and checks the addresses itself.
    let written = unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), 2) };
    written < 0 && io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
}
