//! Who made a request, in the terms in which the node judges a change (`node/ops/actor.rs`), a search or a batch of tags.

use fuser::Request;
use rustix::thread::CapabilitySet as Capabilities;
use shoal_node::{Actor, Caller, Credentials, Error, Powers, Result, Tagger, Told};

use super::credentials::Thread;
use super::memo::Memo;

/// Who made a request.
#[derive(Clone, Copy)]
pub struct Asker {
    pub uid: u32,
    pub gid: Option<u32>,
    pub thread: u32,
}

impl Asker {
    pub fn of(request: &Request) -> Self {
        Self { uid: request.uid().unwrap_or(u32::MAX), gid: request.gid(), thread: request.pid() }
    }

    /// The user whose budgets it draws on.
    pub fn account(self) -> u32 {
        thread_local!(static LAST: Memo<(u32, u32), u32> = const { Memo::new() });
        LAST.with(|last| {
            last.get((self.uid, self.thread), || crate::limits::users::of(self.uid, self.thread))
        })
    }

    /// As a search judges it. The kernel checks nothing there, so one that we can't see is refused.
    pub fn caller(self) -> Result<Caller> {
        const UNSEEN: Error =
            Error::Invalid("the mount can't see this process, and so can't tell its rights");
        let powers = Thread(self.thread).powers().ok_or(UNSEEN)?;
        let reads = powers.dac_override || powers.dac_read_search;
        if reads && powers.within.is_none() {
            return Ok(Caller { uid: self.uid, ..Caller::ROOT });
        }
        // With no group it has come by a mount that maps ids, where files have other owners than we know.
        let reads_within = powers.within.filter(|_| reads && self.gid.is_some());
        Ok(Caller { reads_within, ..self.without_capabilities().ok_or(UNSEEN)? })
    }

    /// The same, but one that we can't see goes by its user and group.
    pub fn caller_or_user(self) -> Caller {
        let (uid, groups) = (self.uid, Vec::from_iter(self.gid));
        self.caller().unwrap_or(Caller { uid, groups, reads_everything: uid == 0, ..Caller::ROOT })
    }

    /// For changes that the kernel doesn't get to see. It is refused if a security module might have a say in those,
    /// or if it is in another user namespace, where it could move its mounts while we read their table.
    pub fn tagger(self) -> Result<Tagger> {
        let thread = Thread(self.thread);
        let is_plain = self.gid.is_some() && thread.is_unconfined() && thread.is_in_our_namespace();
        let known = self.without_capabilities().zip(thread.capabilities()).filter(|_| is_plain);
        let (caller, capabilities) = known.ok_or(Error::NotPermitted)?;
        let writes_everything = capabilities.contains(Capabilities::DAC_OVERRIDE);
        let reads_everything = writes_everything || capabilities.contains(Capabilities::DAC_READ_SEARCH);
        Ok(Tagger { caller: Caller { reads_everything, ..caller }, writes_everything })
    }

    /// Whether Landlock or seccomp may limit it, which only the kernel can judge. To use either, a process without
    /// `CAP_SYS_ADMIN` must first give up new privileges.
    pub fn may_be_sandboxed(self) -> bool {
        !Thread(self.thread).may_gain_privileges()
    }

    fn without_capabilities(self) -> Option<Caller> {
        let groups = Thread(self.thread).groups()?.into_iter().chain(self.gid).collect();
        Some(Caller { uid: self.uid, groups, reads_everything: false, ..Caller::ROOT })
    }

    /// Whether it has all of `wanted` for the whole mount.
    fn has(self, wanted: Capabilities) -> bool {
        let thread = Thread(self.thread);
        // If the thread's own credentials are unknown, or aren't the request's, we have only the user to go by.
        thread.capabilities().is_some_and(|capabilities| capabilities.contains(wanted))
            || self.uid == 0 && thread.file_user() != Some(0)
    }

    /// Whether it may act on the whole volume. A container's root may have been given only one directory.
    /// An ordinary user who runs the node has the cluster's keys, and could do it anyway.
    pub fn administers(self) -> bool {
        self.is_root() && self.may_unmount()
            || !crate::is_root() && self.uid == nix::unistd::geteuid().as_raw()
    }

    /// If so, no mount hides anything from it.
    pub fn may_unmount(self) -> bool {
        self.has(Capabilities::SYS_ADMIN)
    }

    pub fn may_make_devices(self) -> bool {
        self.has(Capabilities::MKNOD)
    }

    pub fn may_see_trusted_attributes(self) -> bool {
        self.has(Capabilities::SYS_ADMIN)
    }

    /// Whether it is user 0 with the capabilities that make a file's owner of no account.
    pub fn is_root(self) -> bool {
        let needed =
            Capabilities::CHOWN | Capabilities::DAC_OVERRIDE | Capabilities::FOWNER | Capabilities::FSETID;
        self.uid == 0 && self.has(needed)
    }

    /// For a change that the kernel has checked, going by what it was `told`.
    pub fn actor(self, told: Vec<Told>) -> Actor {
        Actor::new((self.uid, self.gid.unwrap_or(u32::MAX), self.thread), told, Some(Self::credentials))
    }

    fn credentials(actor: &Actor) -> Credentials {
        let (thread, uid, gid) = (Thread(actor.thread), actor.uid, actor.gid);
        let groups = thread.groups_as(uid, gid);
        // If the thread's own credentials are unknown, or aren't the request's, we have only the user to go by.
        let powers = if groups.is_none() && uid == 0 {
            Some(Powers { are_presumed: actor.thread == 0, ..Powers::ALL })
        } else {
            thread.powers()
        };
        Credentials { groups, powers: powers.unwrap_or_default() }
    }

    /// Whether its changes to a file's contents leave the set-ID bits.
    pub fn keeps_privileges(self) -> bool {
        self.has(Capabilities::FSETID)
    }
}
