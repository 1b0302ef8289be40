//! Finds out whether the mount has a *copy*: a bind mount at another place, in any mount namespace.
//!
//! The kernel syncs only when the last is unmounted, and we hear of no other `umount` but the mount's own (`mount/umount_hook`). So while
//! there is a copy, each change is committed before its answer. Our own table of mounts announces its changes. Nothing announces a
//! new namespace, so the tables are also read again now and then while changes come.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_env::{Env, Instant};

use super::table;

const BETWEEN_SEARCHES: Duration = Duration::from_millis(100);
/// Searching gets one part in so many of a processor at most.
const SHARE: u32 = 500;
/// A search can wait for a process that is in `exec`, which may be waiting for this very answer.
const PATIENCE: Duration = Duration::from_millis(100);

pub struct Copies {
    own_table: Option<File>,
    finding: Mutex<Finding>,
}

#[derive(Default)]
struct Finding {
    has_any: bool,
    good_until: Instant,
    is_being_renewed: bool,
    /// How often our own table has changed: so far, and before the last search began.
    changes: u64,
    changes_seen: u64,
}

impl Finding {
    fn may_have_any(&self) -> bool {
        self.has_any || self.changes != self.changes_seen
    }
}

impl Copies {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { own_table: File::open("/proc/self/mountinfo").ok(), finding: Mutex::default() })
    }

    /// Since the last call.
    fn has_own_table_changed(&self) -> bool {
        self.own_table.as_ref().is_some_and(|table| {
            poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
        })
    }

    pub async fn may_exist(self: &Arc<Self>, env: &Env, device: (u32, u32)) -> bool {
        let changes = {
            let finding = &mut *self.finding.lock();
            finding.changes += u64::from(self.has_own_table_changed());
            let is_good = env.now() < finding.good_until && finding.changes == finding.changes_seen;
            if is_good || std::mem::replace(&mut finding.is_being_renewed, true) {
                return finding.may_have_any();
            }
            finding.changes
        };
        let (copies, clock) = (self.clone(), env.clone());
        let searching = env.blocking(move || {
            let (before, has_any) = (clock.thread_time(), search(device));
            let good_until = clock.now() + BETWEEN_SEARCHES.max((clock.thread_time() - before) * SHARE);
            let finding = &mut *copies.finding.lock();
            if has_any && !finding.has_any {
                tracing::info!(
                    "this mount has a copy, so `umount` can't reach it, and it commits each change before it answers, which is slow; --only-fsync-saves turns that off"
                );
            }
            *finding = Finding { has_any, good_until, is_being_renewed: false, changes_seen: changes, ..*finding };
        });
        let _ = Box::pin(env.timeout(PATIENCE, searching)).await;
        self.finding.lock().may_have_any()
    }
}

/// A new namespace inherits every mount at its place. That doesn't count, or any sandboxed program would slow the mount down.
fn search((major, minor): (u32, u32)) -> bool {
    let (device, mut places) = (format!("{major}:{minor}"), BTreeSet::new());
    for table in table::of_each_namespace() {
        places.extend(
            table.into_iter().filter(|mount| mount.device == device.as_bytes()).take(2).map(|it| it.at),
        );
    }
    places.len() > 1
}
