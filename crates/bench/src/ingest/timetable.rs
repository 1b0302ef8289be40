//! Does things when they are due, each on a thread of its own, so that a slow one delays no other.
//!
//! The threads are bounded, or a stalled cluster would use up the machine's process numbers. At the bound an entry starts
//! late. None is dropped, and its caller times it from when it was due, so the wait counts against the cluster.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::clock::Clock;

/// An entry's thread starts this long before it is due.
const HEAD_START: Duration = Duration::from_millis(100);

/// Gives a thread's place back when it ends, even by a panic.
struct Place(mpsc::Sender<()>);

impl Drop for Place {
    fn drop(&mut self) {
        _ = self.0.send(());
    }
}

/// Returns when all `entries` are done. They come in the order of their times.
pub fn keep(
    clock: Clock,
    most_threads: usize,
    entries: impl Iterator<Item = (Duration, impl FnOnce() + Send)>,
) -> Result<()> {
    let (freed, places) = mpsc::channel();
    (0..most_threads).try_for_each(|_| freed.send(()))?;
    thread::scope(|scope| {
        for (due, work) in entries {
            clock.sleep_until(due.saturating_sub(HEAD_START));
            let place = places.recv().map(|()| Place(freed.clone()))?;
            let when_due = move || {
                clock.sleep_until(due);
                work();
                drop(place);
            };
            thread::Builder::new().spawn_scoped(scope, when_due).context("can't start a thread")?;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use parking_lot::{Condvar, Mutex};

    use super::*;

    #[test]
    fn stalled_entries_hold_a_bounded_number_of_threads_and_none_is_dropped() {
        const MOST: usize = 4;
        // How many have been taken from the timetable, have begun, and may end.
        let (counts, changed) = (&Mutex::new((0, 0, 0)), &Condvar::new());
        let entry = |number: usize| {
            counts.lock().0 += 1;
            let work = move || {
                let mut counts = counts.lock();
                counts.1 += 1;
                changed.notify_all();
                changed.wait_while(&mut counts, |(.., may_end)| *may_end <= number);
            };
            (Duration::ZERO, work)
        };
        let mut most_ahead = 0;
        thread::scope(|scope| {
            scope.spawn(|| keep(Clock::starting_in(Duration::ZERO), MOST, (0..100).map(entry)).unwrap());
            for ended in 0..100 {
                let mut counts = counts.lock();
                changed.wait_while(&mut counts, |(_, begun, _)| *begun < (ended + MOST).min(100));
                most_ahead = most_ahead.max(counts.0 - ended);
                counts.2 += 1;
                changed.notify_all();
            }
        });
        assert!(most_ahead <= MOST + 1, "{most_ahead} were under way, or next in turn");
        assert_eq!(counts.lock().1, 100);
    }
}
