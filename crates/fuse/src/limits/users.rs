//! Whose budgets a process draws on. A user can have thousands of ids, and must not have a budget for each.
//!
//! It uses them in a user namespace, whose maker the kernel remembers. It can also bring one out of there, by a
//! set-user-ID program. So an id that `/etc/subuid` gives to a user counts as that user's, wherever it is met.
//! Root's namespaces and ranges are left alone, since the users in them are distinct.

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use parking_lot::Mutex;

const SUBUID: &str = "/etc/subuid";

/// The user to charge for what `process` does as `uid`.
pub fn of(uid: u32, process: impl Display) -> u32 {
    if uid == 0 { 0 } else { holder_of(maker_of_namespace(process).unwrap_or(uid)) }
}

/// Of the outermost beneath ours that root didn't make. `None` too if we may not trace the process.
fn maker_of_namespace(process: impl Display) -> Option<u32> {
    let mut namespace = File::open(format!("/proc/{process}/ns/user")).ok()?;
    let mut outermost = None;
    loop {
        let (fd, mut maker) = (namespace.as_raw_fd(), 0u32);
        // SAFETY: the first makes a descriptor, which nothing else has. The second writes one number.
        unsafe {
            // The kernel shows us nothing above our own.
            match libc::ioctl(fd, libc::NS_GET_PARENT) {
                ..0 => return outermost,
                parent => {
                    libc::ioctl(fd, libc::NS_GET_OWNER_UID, &raw mut maker);
                    namespace = File::from_raw_fd(parent);
                }
            }
        }
        outermost = Some(maker).filter(|maker| *maker != 0).or(outermost);
    }
}

#[derive(Default)]
struct Grants {
    /// The file's inode, size and time of change when it was read.
    version: Option<(u64, u64, i64, i64)>,
    holders: Vec<(Range<u64>, u32)>,
}

fn holder_of(uid: u32) -> u32 {
    static GRANTS: LazyLock<Mutex<Grants>> = LazyLock::new(Mutex::default);
    let version = std::fs::metadata(SUBUID).ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
    let mut grants = GRANTS.lock();
    if grants.version != version {
        let [subuid, passwd] = [SUBUID, "/etc/passwd"].map(|path| std::fs::read(path).unwrap_or_default());
        let holders = parse(&String::from_utf8_lossy(&subuid), &String::from_utf8_lossy(&passwd));
        *grants = Grants { version, holders };
    }
    grants.holders.iter().find(|(ids, _)| ids.contains(&uid.into())).map_or(uid, |(_, holder)| *holder)
}

/// A directory service could keep us waiting. So a user that only one of those knows goes by the first id that it was given.
fn parse(subuid: &str, passwd: &str) -> Vec<(Range<u64>, u32)> {
    let rows = |text| str::lines(text).map(|line| line.split(':').collect::<Vec<_>>());
    let mut users: HashMap<_, u32> =
        rows(passwd).filter_map(|row| Some((row[0], row.get(2)?.parse().ok()?))).collect();
    let grants = rows(subuid).filter_map(|row| {
        let &[name, first, count] = &row[..] else { return None };
        let (first, count) = (first.trim().parse::<u32>().ok()?, count.trim().parse::<u64>().ok()?);
        let holder = *users.entry(name).or_insert(name.parse().unwrap_or(first));
        (holder != 0).then(|| (first.into()..count.saturating_add(first.into()), holder))
    });
    grants.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_range_has_its_holder_unless_that_is_root() {
        let subuid = "ann:100:10\n1001:200:10\nroot:300:10\n# a note\nfar:400:10\nfar:500:10\nann:600\n";
        assert_eq!(
            parse(subuid, "root:x:0:0::/:\nann:x:1000:1000::/:\n"),
            [(100..110, 1000), (200..210, 1001), (400..410, 400), (500..510, 400)]
        );
    }
}
