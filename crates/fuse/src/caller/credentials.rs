//! The groups and capabilities of the thread behind a request, which FUSE doesn't pass.
//!
//! The thread sleeps in its call until we answer, so they can't change meanwhile. Anybody can have every
//! capability in a user namespace of their own. So one counts only in ours, which is the mount's, or over a
//! file whose owner belongs to the thread's namespace, as the kernel has it.

use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use rustix::process::{DumpableBehavior, dumpable_behavior, set_dumpable_behavior};
use rustix::thread::{CapabilitySet, Pid, capabilities, set_capabilities};
use shoal_node::Powers;

/// Its number is 0 if it lives outside our PID namespace.
#[derive(Clone, Copy)]
pub struct Thread(pub u32);

impl Thread {
    /// In its own user namespace. `None` if it can't be seen from here.
    fn effective(self) -> Option<CapabilitySet> {
        Some(capabilities(Some(Pid::from_raw(self.0.try_into().ok()?)?)).ok()?.effective)
    }

    /// Those that count for the whole mount. `None` if it can't be seen from here.
    pub fn capabilities(self) -> Option<CapabilitySet> {
        let effective = self.effective()?;
        Some(if effective.is_empty() || self.is_in_our_namespace() {
            effective
        } else {
            CapabilitySet::empty()
        })
    }

    /// `None` if it can't be seen from here.
    pub fn powers(self) -> Option<Powers> {
        let effective = self.effective()?;
        let is_confined = !effective.is_empty() && !self.is_in_our_namespace();
        Some(Powers {
            chown: effective.contains(CapabilitySet::CHOWN),
            dac_override: effective.contains(CapabilitySet::DAC_OVERRIDE),
            dac_read_search: effective.contains(CapabilitySet::DAC_READ_SEARCH),
            fowner: effective.contains(CapabilitySet::FOWNER),
            fsetid: effective.contains(CapabilitySet::FSETID),
            within: is_confined.then(|| ["uid_map", "gid_map"].map(|map| self.ids(map).collect())),
            are_presumed: false,
        })
    }

    /// Its supplementary groups, if it touches files as this user and group.
    pub fn groups_as(self, uid: u32, gid: u32) -> Option<Vec<u32>> {
        let status = self.read("status");
        let is = |field, id| numbers(&status, field).is_some_and(|ids| ids.get(3) == Some(&id));
        numbers(&status, "Groups:").filter(|_| is("Uid:", uid) && is("Gid:", gid))
    }

    /// The supplementary ones. `None` if it can't be seen from here.
    pub fn groups(self) -> Option<Vec<u32>> {
        numbers(&self.read("status"), "Groups:")
    }

    /// The user by whom it touches files, unless the kernel acts for it as another, as overlayfs does.
    pub fn file_user(self) -> Option<u32> {
        numbers(&self.read("status"), "Uid:")?.get(3).copied()
    }

    /// False if it can't be seen from here.
    pub fn may_gain_privileges(self) -> bool {
        numbers(&self.read("status"), "NoNewPrivs:").is_some_and(|it| it == [0])
    }

    /// The number by which it knows itself, in its own PID namespace.
    pub fn own_number(self) -> Option<u32> {
        let status = self.read("status");
        numbers(&status, "NSpid:").or_else(|| numbers(&status, "Pid:"))?.pop()
    }

    /// Whether it knows its threads by the numbers that we do.
    pub fn has_our_numbers(self) -> bool {
        numbers(&self.read("status"), "NSpid:").is_some_and(|numbers| numbers == [self.0])
    }

    /// Whether neither SELinux, AppArmor nor Smack has given it a label. Before a policy is loaded, SELinux says `kernel`.
    pub fn is_unconfined(self) -> bool {
        match std::fs::read(format!("/proc/{}/attr/current", self.0)) {
            Ok(label) => matches!(&label[..], b"unconfined\n" | b"kernel\0"),
            Err(error) => matches!(error.raw_os_error(), Some(libc::EINVAL | libc::ENOENT)),
        }
    }

    pub fn is_in_our_namespace(self) -> bool {
        static OURS: LazyLock<Option<PathBuf>> =
            LazyLock::new(|| std::fs::read_link("/proc/self/ns/user").ok());
        match std::fs::read_link(format!("/proc/{}/ns/user", self.0)) {
            Ok(theirs) => OURS.as_ref() == Some(&theirs),
            // We may not trace it, or the kernel has only one namespace. One that has all users is as good as ours.
            Err(_) => OURS.is_none() || self.ids("uid_map").any(|users| users == (0..u32::MAX.into())),
        }
    }

    /// Whether its namespace is ours, or has the same users. That can be told without tracing it, even in a container.
    pub fn has_our_users(self) -> bool {
        self.is_in_our_namespace() || self.ids("uid_map").eq(Thread(std::process::id()).ids("uid_map"))
    }

    /// The users or groups that belong to its namespace, by our numbers for them.
    fn ids(self, map: &str) -> impl Iterator<Item = std::ops::Range<u64>> + use<> {
        let numbers: Vec<u64> = self.read(map).split_whitespace().flat_map(str::parse).collect();
        numbers
            .as_chunks()
            .0
            .iter()
            .map(|&[_, first, count]| first..first + count)
            .collect::<Vec<_>>()
            .into_iter()
    }

    /// Empty if it can't be seen from here.
    fn read(self, file: &str) -> String {
        String::from_utf8_lossy(&std::fs::read(format!("/proc/{}/{file}", self.0)).unwrap_or_default()).into()
    }
}

/// Runs `look` on a thread that touches files as this user and group, if we may be those. This blocks.
pub fn as_file_user<T: Send>(
    uid: u32,
    gid: u32,
    look: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    // Changing either makes the whole process undumpable, which hides it from its own warden.
    static BEFORE: LazyLock<rustix::io::Result<DumpableBehavior>> = LazyLock::new(dumpable_behavior);
    let before = (*BEFORE)?;
    let as_user = || {
        let ours = capabilities(None)?;
        // Unlike the other ids, these are the thread's alone.
        nix::unistd::setfsgid(gid.into());
        nix::unistd::setfsuid(uid.into());
        let _ = set_dumpable_behavior(before);
        // That took some away, and nobody may look at a process that has more.
        set_capabilities(None, ours)?;
        look()
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, as_user)?.join().map_err(|_| io::ErrorKind::Other)?
    })
}

fn numbers(status: &str, field: &str) -> Option<Vec<u32>> {
    status
        .lines()
        .find_map(|line| line.strip_prefix(field))?
        .split_whitespace()
        .map(|it| it.parse().ok())
        .collect()
}
