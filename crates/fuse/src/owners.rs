//! The checks that the kernel makes from attributes which it knows to be out of date.
//!
//! It refreshes a file's mode before it grants any access, but not before it decides whether a caller
//! owns the file, or whether a write must clear its set-user-ID bit. So we look again.

use fuser::Request;
use shoal_format::Ino;
use shoal_node::{Attr, Caller, Error, FileType, Node, Result, SetAttr, SetTime};

const PRIVILEGES: u16 = 0o6000;
const STICKY: u16 = 0o1000;
const CHOWN: u64 = 1 << 0;
const DAC_OVERRIDE: u64 = 1 << 1;
const FOWNER: u64 = 1 << 3;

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

    /// FUSE passes only the primary group, so the others come from `/proc`.
    pub fn caller(self) -> Caller {
        if self.uid == 0 {
            return Caller::ROOT;
        }
        self.in_groups(field(&status(self.thread), "Groups:").unwrap_or_default())
    }

    fn in_groups(self, groups: &str) -> Caller {
        let groups = groups.split_whitespace().filter_map(|group| group.parse().ok());
        Caller { uid: self.uid, groups: groups.chain(self.gid).collect() }
    }

    fn check_owns(self, file: &Attr) -> Result<()> {
        if file.uid == self.uid || may_act_as_owner(self.thread) { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// Setting both times to now is for the owner, and for whoever may write.
    async fn check_touch(self, node: &Node, file: &Attr) -> Result<()> {
        if file.uid == self.uid || self.gid.is_none() {
            return Ok(());
        }
        // Of a thread that we can't see, the kernel's word must do.
        let status = status(self.thread);
        let Some(groups) = field(&status, "Groups:").filter(|_| !has_any(&status, DAC_OVERRIDE | FOWNER))
        else {
            return Ok(());
        };
        node.check_writer(file.ino, &self.in_groups(groups)).await
    }

    /// For setting or removing an attribute.
    pub async fn check_xattr(self, node: &Node, ino: Ino, name: &[u8]) -> Result<()> {
        if self.uid != 0 {
            let file = node.glance(ino).await?;
            let is_sticky = file.file_type == FileType::Directory && file.mode & STICKY != 0;
            if name.starts_with(b"system.") || is_sticky && name.starts_with(b"user.") {
                self.check_owns(&file)?;
            }
        }
        Ok(())
    }

    /// For taking away a name that may be a directory's. Whatever else is wrong, the call will say.
    pub async fn check_removal(self, node: &Node, dir: Ino, name: &[u8]) -> Result<()> {
        if self.uid != 0
            && node.glance(dir).await.is_ok_and(|dir| dir.mode & STICKY != 0 && dir.uid != self.uid)
            && let Ok(file) = node.lookup(dir, name).await
        {
            // The kernel doesn't get to see this lookup.
            node.forget([(file.ino, 1)].into_iter());
            self.check_owns(&file)?;
        }
        Ok(())
    }

    pub async fn set_attr(self, node: &Node, ino: Ino, mut set: SetAttr) -> Result<Attr> {
        if self.uid != 0 {
            let file @ Attr { mode, .. } = node.glance(ino).await?;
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
        let (is_given, is_resized) = (set.uid.is_some() || set.gid.is_some(), set.size.is_some());
        let attr = node.set_attr(ino, set).await?;
        let telling = async {
            let has_waited =
                (is_given && node.owner_known(ino).await?) | (is_resized && node.size_known(ino).await?);
            // The kernel takes in the size that we give it, whatever it has heard meanwhile.
            if has_waited { node.glance(ino).await } else { Ok(attr) }
        };
        if is_resized { node.after_truncating(ino, telling).await } else { telling.await }
    }

    /// For a change of contents that is neither a write nor a truncation.
    pub async fn drop_privileges(self, node: &Node, ino: Ino) -> Result<()> {
        if self.uid != 0 && node.glance(ino).await?.mode & PRIVILEGES != 0 {
            node.set_attr(ino, SetAttr { drop_privileges: true, ..SetAttr::default() }).await?;
        }
        Ok(())
    }
}

/// Whether a thread other than root's may change the owner, mode or times of other users' files.
fn may_act_as_owner(thread: u32) -> bool {
    has_any(&status(thread), CHOWN | FOWNER)
}

/// Empty if the thread can't be seen from here.
fn status(thread: u32) -> String {
    String::from_utf8_lossy(&std::fs::read(format!("/proc/{thread}/status")).unwrap_or_default()).into()
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name))
}

fn has_any(status: &str, capabilities: u64) -> bool {
    let mask = field(status, "CapEff:").and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask & capabilities != 0)
}
