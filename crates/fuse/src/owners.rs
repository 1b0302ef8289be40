//! The checks that the kernel makes from attributes which it knows to be out of date.
//!
//! It refreshes a file's mode before it grants any access, but not before it decides whether a caller
//! owns the file, or whether a write must clear its set-user-ID bit. So we look again.

use fuser::Request;
use rustix::thread::CapabilitySet as Capabilities;
use shoal_format::Ino;
use shoal_node::{Attr, Caller, Covered, Error, Node, Result, SetAttr, SetTime, Tagger};

use crate::credentials::Thread;

const PRIVILEGES: u16 = 0o6000;
const STICKY: u16 = 0o1000;

/// Who made a request.
#[derive(Clone, Copy)]
pub struct Asker {
    pub uid: u32,
    gid: Option<u32>,
    pub thread: u32,
}

impl Asker {
    pub fn of(request: &Request) -> Self {
        Self { uid: request.uid().unwrap_or(u32::MAX), gid: request.gid(), thread: request.pid() }
    }

    /// As a search judges it. The kernel checks nothing there, so one that we can't see is refused.
    pub fn caller(self) -> Result<Caller> {
        const UNSEEN: Error =
            Error::Invalid("the mount can't see this process, and so can't tell its rights");
        let capabilities = Thread(self.thread).capabilities().ok_or(UNSEEN)?;
        if capabilities.intersects(Capabilities::DAC_OVERRIDE | Capabilities::DAC_READ_SEARCH) {
            return Ok(Caller { uid: self.uid, ..Caller::ROOT });
        }
        self.without_capabilities().ok_or(UNSEEN)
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

    fn without_capabilities(self) -> Option<Caller> {
        let groups = Thread(self.thread).groups()?.into_iter().chain(self.gid).collect();
        Some(Caller { uid: self.uid, groups, reads_everything: false, covered: Covered::new() })
    }

    /// Whether it has all of `wanted` for the whole mount.
    fn has(self, wanted: Capabilities) -> bool {
        let thread = Thread(self.thread);
        // If the thread's own credentials are unknown, or aren't the request's, we have only the user to go by.
        thread.capabilities().is_some_and(|capabilities| capabilities.contains(wanted))
            || self.uid == 0 && thread.file_user() != Some(0)
    }

    /// If so, no mount hides anything from it.
    pub fn may_unmount(self) -> bool {
        self.has(Capabilities::SYS_ADMIN)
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

    fn check_owns(self, file: &Attr) -> Result<()> {
        let acts_as_owner = Capabilities::CHOWN | Capabilities::FOWNER;
        let may = file.uid == self.uid || Thread(self.thread).has_any_over(acts_as_owner, file.uid);
        if may { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// Setting both times to now is for the owner, and for whoever may write.
    async fn check_touch(self, node: &Node, file: &Attr) -> Result<()> {
        let overrides = Capabilities::DAC_OVERRIDE | Capabilities::FOWNER;
        if file.uid == self.uid || self.gid.is_none() || Thread(self.thread).has_any_over(overrides, file.uid)
        {
            return Ok(());
        }
        // Of a thread that we can't see, the kernel's word must do.
        let Some(caller) = self.without_capabilities() else { return Ok(()) };
        node.check_writer(file.ino, &caller).await
    }

    /// For setting or removing an attribute.
    pub async fn check_xattr(self, node: &Node, ino: Ino, is_directory: bool, name: &[u8]) -> Result<()> {
        let is_for_the_owner = name.starts_with(b"system.");
        if (is_for_the_owner || is_directory && name.starts_with(b"user.")) && !self.is_root() {
            let file = node.glance(ino).await?;
            if is_for_the_owner || file.mode & STICKY != 0 {
                self.check_owns(&file)?;
            }
        }
        Ok(())
    }

    /// For taking away a name that may be a directory's. Whatever else is wrong, the call will say.
    pub async fn check_removal(self, node: &Node, dir: Ino, name: &[u8]) -> Result<()> {
        if !self.is_root()
            && node.glance(dir).await.is_ok_and(|dir| dir.mode & STICKY != 0 && dir.uid != self.uid)
            && let Ok(file) = node.lookup(dir, name).await
        {
            // The kernel doesn't get to see this lookup.
            node.forget([(file.ino, 1)].into_iter());
            self.check_owns(&file)?;
        }
        Ok(())
    }

    pub async fn set_attr(self, node: &Node, ino: Ino, set: SetAttr) -> Result<Attr> {
        let (is_resized, setting) = (set.size.is_some(), self.check_and_set(node, ino, set));
        if is_resized { node.while_truncating(ino, Box::pin(setting)).await } else { setting.await }
    }

    async fn check_and_set(self, node: &Node, ino: Ino, mut set: SetAttr) -> Result<Attr> {
        let (is_given, is_resized) = (set.uid.is_some() || set.gid.is_some(), set.size.is_some());
        let glance =
            async || if is_resized { node.glance_for_truncation(ino).await } else { node.glance(ino).await };
        if !self.is_root() {
            let file @ Attr { mode, .. } = glance().await?;
            // The kernel clears privileges on a writer's behalf, and that looks like a `chmod`.
            let only_clears = |new| new < mode && new | (mode & PRIVILEGES) == mode;
            let is_chmod = set.size.is_none() && set.mode.is_some_and(|new| !only_clears(new));
            let sets_times = [set.atime, set.mtime].iter().any(|time| matches!(time, Some(SetTime::To(_))));
            if is_chmod || sets_times || set.uid.is_some() || set.gid.is_some() {
                self.check_owns(&file)?;
            } else if set.atime.is_some() && set.size.is_none() {
                self.check_touch(node, &file).await?;
            }
            set.drop_privileges |= set.size.is_some();
        }
        let attr = node.set_attr(ino, set).await?;
        let has_waited =
            (is_given && node.owner_known(ino).await?) | (is_resized && node.size_known(ino).await?);
        // The kernel takes in the size that we give it, whatever it has heard meanwhile.
        if has_waited { glance().await } else { Ok(attr) }
    }

    /// For a change of contents that is neither a write nor a truncation.
    pub async fn drop_privileges(self, node: &Node, ino: Ino) -> Result<()> {
        if !self.is_root() && node.glance(ino).await?.mode & PRIVILEGES != 0 {
            node.set_attr(ino, SetAttr { drop_privileges: true, ..SetAttr::default() }).await?;
        }
        Ok(())
    }
}
