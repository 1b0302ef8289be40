//! Shares a batch of files among threads.

use std::thread;

/// For a call on each file. Half as many as a node lets ask the leader at once.
pub const CALL_THREADS: usize = 128;
/// For whole batches. The node works on one part while the other waits. More would mostly wait for its mutex.
pub const BULK_THREADS: usize = 2;

/// Gives a part of `files` to each of so many threads, and joins what they give in order.
pub fn in_parts<F: Sync, T: Send>(
    files: &[F],
    threads: usize,
    visit_each: &(impl Fn(&[F]) -> Vec<T> + Sync),
) -> Vec<T> {
    thread::scope(|scope| {
        let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || visit_each(part)));
        let started = Vec::from_iter(files.chunks(files.len().div_ceil(threads).max(1)).map(start));
        let outcomes = started.into_iter().flat_map(|(part, thread)| match thread {
            Ok(thread) => thread.join().expect("no thread panics"),
            // The user may have no more threads.
            Err(_) => visit_each(part),
        });
        outcomes.collect()
    })
}
