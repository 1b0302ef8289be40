//! Lets the kernel keep the names of directories that paths keep going through (`coherence/dentries/cached_names`).
//!
//! No notification ends a name's timeout without the parent's lock, whose holder may be waiting for us. So none is used.
//!
//! 1. **Only a thread of our own gets a timeout.** The kernel starts one when its caller runs, and we know when ours has.
//! 2. **Nobody changes the name until it has run out.** Its lock is pinned, and our own kernel's changes wait.
//! 3. **If it may have outlasted the lease, no attributes are given until it has run out.** The kernel needs the parent's
//!    before it uses a name, and keeps none that another node could change. That covers a node that is paused as it answers, and a
//!    machine that is suspended.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use fuser::ReplyEntry;
use futures::channel::oneshot;
use nix::time::ClockId;
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use shoal_env::{Env, Lane};
use shoal_format::Ino;
use shoal_node::{Attr, FileType};

use crate::dispatch::convert;
use crate::ops::Mounted;
use crate::ops::replies::NO_TIME;
use crate::reentry;
use crate::reentry::find_mount::ONLY_PATH;
use crate::reentry::open_inode::Target;

/// The kernel counts in ticks, of 10 ms at most, and rounds up.
const TICKS: Duration = Duration::from_millis(30);
/// A program waits for our lookups, which would otherwise keep the mount busy after it. But it may have a lock that they need.
const PATIENCE: Duration = Duration::from_millis(250);
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// Sleeps by the kernel's count of ticks. Unlike our own clock, that stands still while the machine is suspended.
async fn outwait(env: &Env, time: Duration) {
    let now = || Duration::from(ClockId::CLOCK_MONOTONIC_COARSE.now().expect("Linux has that clock"));
    let end = now() + time;
    while let Some(left) = end.checked_sub(now()) {
        env.sleep(left + Duration::from_millis(1)).await;
    }
}

fn open_in(dir: &OwnedFd, name: &[u8]) -> Option<OwnedFd> {
    openat2(dir, name, ONLY_PATH | OFlags::NOFOLLOW, Mode::empty(), ResolveFlags::NO_XDEV).ok()
}

impl Mounted {
    /// Opens a directory, within an [`reentry::call`]. To open it by its number would end its name's timeout.
    fn opener(&self, dir: Ino) -> impl FnOnce() -> Option<OwnedFd> + Send + use<> {
        let (top, names) = self.lent_names.way_to(dir);
        let top = Target { ino: top, entrance: self.revoker.entrance.clone(), thread: 0 };
        move || {
            let found = names.iter().try_fold(top.by_number()?, |above, name| open_in(&above, name))?;
            (top.entrance.identify(&found, Path::new(""))?.0 == dir).then_some(found)
        }
    }

    /// Comes before a program's thread is given the attributes of `ino`. By then it has taken in its own lookup's answer,
    /// which would end a timeout.
    pub(crate) async fn lend_name_if_due(&self, thread: u32, ino: Ino) {
        let env = self.node.env();
        // The kernel may have yet to make a rename of ours, which would take the timeout to another name.
        let place = || self.known.place(ino).filter(|_| self.known.renames(ino) == 0);
        let Some((serial, (dir, name), time)) = self.lent_names.begin((ino, thread), env.now(), place) else {
            return;
        };
        let (node, names, (looking, looked)) =
            (self.node.clone(), self.lent_names.clone(), oneshot::channel::<()>());
        let (open_parent, entrance) = (self.opener(dir), self.revoker.entrance.clone());
        env.detach(Lane::Prompt, async move {
            let env = node.env();
            let Ok(Some(held)) = node.hold_name(dir, &name, ino).await else {
                return names.end(serial, false, env.now());
            };
            let (lender, sure_until) = (names.clone(), held.sure_until);
            let look_twice = move || {
                let dir = open_parent()?;
                let look = || open_in(&dir, &name);
                // If the kernel had another file there, the second would wait for the parent's lock after its answer.
                entrance.identify(look()?, Path::new("")).filter(|(found, _)| *found == ino)?;
                lender.expect(serial, nix::unistd::gettid().as_raw() as u32, sure_until);
                look().map(drop)
            };
            let mut calling = pin!(env.blocking(|| reentry::call(look_twice)));
            while env.timeout(BETWEEN_LOOKS, &mut calling).await.is_err() {
                // Until they are answered, our lookups can queue behind whoever waits for the pin.
                if held.is_wanted() && names.cancel(serial) {
                    return;
                }
            }
            drop(looking);
            if !names.cancel(serial) {
                outwait(env, time + TICKS).await;
            }
            names.end(serial, held.is_wanted(), env.now());
        });
        let _ = Box::pin(env.timeout(PATIENCE, looked)).await;
    }

    /// Answers a lookup.
    pub fn found(&self, reply: ReplyEntry, thread: u32, (dir, name): (Ino, &[u8]), attr: &Attr) {
        if attr.file_type == FileType::Directory
            && let Some(time) = self.lent_names.give(thread, (dir, name), attr.ino, self.node.env().now())
        {
            self.known.found(dir, name, attr);
            self.kept_modes.offer(attr);
            return reply.entry_with_ttls(
                NO_TIME,
                &time,
                &convert::attr(attr),
                crate::mount::generation::of(attr.ino),
            );
        }
        self.entry(reply, dir, name, attr);
    }
}
