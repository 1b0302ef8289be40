//! The calls on a placeholder that are answered here, and their arguments in the ring's terms.

use rustix::fs::{AtFlags, FileType, OFlags, fcntl_getfl, fstatfs};
use rustix::io::Errno;
use shoal_ring::{BEST_IO_SIZE, Call, MAX_WRITE, SetTime, Stat};

use crate::descriptors::{Descriptor, are_any, real, with};
use crate::entry::{Answer, Args, fail};
use crate::link::{Link, Machine};
use crate::memory;
use crate::place::{borrow, identify};
use crate::writable::is_writable;

const BILLION: i64 = 1_000_000_000;

pub fn give_stat(device: u64, found: &Stat, result: usize) -> Answer {
    // SAFETY: it is plain numbers.
    let mut stat: libc::stat = unsafe { std::mem::zeroed() };
    (stat.st_dev, stat.st_ino, stat.st_nlink) = (device, found.ino, found.nlink.into());
    (stat.st_mode, [stat.st_uid, stat.st_gid]) = (found.mode, found.owner);
    (stat.st_size, stat.st_blocks, stat.st_blksize) =
        (found.size as i64, found.blocks as i64, BEST_IO_SIZE.into());
    let [atime, mtime, ctime] = found.times.map(|time| (time.div_euclid(BILLION), time.rem_euclid(BILLION)));
    (stat.st_atime, stat.st_atime_nsec) = atime;
    (stat.st_mtime, stat.st_mtime_nsec) = mtime;
    (stat.st_ctime, stat.st_ctime_nsec) = ctime;
    memory::write(result, stat).map(|()| 0)
}

impl Link {
    pub fn change(&mut self, slot: usize, call: Call) -> Answer {
        self.persist(|writer, shared| writer.change(shared, &Machine, slot, call)).map(|()| 0)
    }

    fn confirm(&mut self, slot: usize) -> Option<()> {
        self.persist(|writer, shared| writer.confirm(shared, &Machine, slot))
    }

    /// For a file that has just been found or confirmed.
    pub fn stat(&self, slot: usize, result: usize) -> Answer {
        let file @ &shoal_ring::File { ino, size, uid, gid, .. } = self.writer.file(slot);
        let (mode, times) = (libc::S_IFREG | u32::from(file.mode), [file.atime, file.mtime, file.ctime]);
        give_stat(
            self.device,
            &Stat { ino, mode, nlink: 1, owner: [uid, gid], size, blocks: file.blocks(), times },
            result,
        )
    }

    /// Likewise. Only the first attributes are worth answering for, since copying programs list before they set.
    pub fn list_xattrs(&self, slot: usize) -> Answer {
        (self.writer.file(slot).xattr_count == 0).then_some(0)
    }
}

impl Descriptor {
    fn is_writable(&self) -> bool {
        is_writable(self.base.mount, self.anchor, b"")
    }

    fn can_write(&self) -> bool {
        self.flags.intersects(OFlags::RWMODE)
    }
}

pub fn change<'a>(fd: usize, call: impl FnOnce() -> Option<Call<'a>>) -> Answer {
    with(fd, |link, descriptor| link.change(descriptor.slot, call().filter(|_| descriptor.is_writable())?))
}

pub fn write(fd: usize, data: usize, len: usize, offset: Option<usize>) -> Answer {
    with(fd, |link, descriptor| {
        if !descriptor.can_write() || len > MAX_WRITE || !descriptor.is_writable() {
            return None;
        }
        let (data, at) =
            (memory::bytes(data, len)?, offset.map_or(descriptor.offset, |offset| offset as u64));
        if len == 0 && offset.is_none() {
            link.confirm(descriptor.slot)?;
        } else {
            link.change(descriptor.slot, Call::Write { offset: at, data })?;
        }
        descriptor.offset += if offset.is_none() { len as u64 } else { 0 };
        Some(len as isize)
    })
}

pub fn seek(fd: usize, offset: usize, whence: usize) -> Answer {
    with(fd, |link, descriptor| {
        let from = match whence as i32 {
            libc::SEEK_SET => 0,
            libc::SEEK_CUR => descriptor.offset,
            libc::SEEK_END => {
                link.confirm(descriptor.slot).map(|()| link.writer.file(descriptor.slot).size)?
            }
            _ => return None,
        };
        descriptor.offset = from.checked_add_signed(offset as i64).filter(|to| *to <= u32::MAX.into())?;
        Some(descriptor.offset as isize)
    })
}

pub fn stat(fd: usize, result: usize) -> Answer {
    with(fd, |link, descriptor| {
        link.confirm(descriptor.slot).and_then(|()| link.stat(descriptor.slot, result))
    })
}

pub fn list_xattrs(fd: usize) -> Answer {
    with(fd, |link, descriptor| {
        link.confirm(descriptor.slot).and_then(|()| link.list_xattrs(descriptor.slot))
    })
}

/// A leased file has no ACL: none is inherited where names are leased, and setting one ends its lease.
pub fn names_acl(name: usize) -> bool {
    memory::string(name) == Some(b"system.posix_acl_access")
}

/// `rsync -A` asks for the ACL of each file that it has made.
pub fn get_xattr(fd: usize, name: usize) -> Answer {
    with(fd, |link, descriptor| {
        link.confirm(descriptor.slot).filter(|()| names_acl(name)).map(|()| fail(rustix::io::Errno::NODATA))
    })
}

pub fn is_terminal(fd: usize) -> Answer {
    with(fd, |_, _| Some(fail(Errno::NOTTY))).map(|_| 0)
}

/// Whether `fd` is a file that can be read on another kind of file system. The kernel shares and copies nothing from
/// there, and `cp` tries both before it reads and writes.
fn is_foreign(link: &Link, fd: usize) -> bool {
    let Some(fd) = (fd as i32 >= 0).then(|| borrow(fd as i32)) else { return false };
    identify(fd, c"", AtFlags::empty()).is_some_and(|it| it.0 != link.device && it.2 == FileType::RegularFile)
        && fcntl_getfl(fd).is_ok_and(|flags| !flags.intersects(OFlags::WRONLY | OFlags::PATH))
        && fstatfs(fd).is_ok_and(|it| it.f_type != libc::FUSE_SUPER_MAGIC)
}

pub fn control(fd: usize, request: usize, argument: usize) -> Answer {
    let request = libc::Ioctl::from(request as u32);
    let answer = with(fd, |link, _| match request {
        libc::TCGETS => Some(fail(Errno::NOTTY)),
        libc::FICLONE if is_foreign(link, argument) => Some(fail(Errno::XDEV)),
        _ => None,
    });
    answer.or_else(|| (request == libc::FICLONE).then(|| real(argument))?)
}

/// `copy_file_range`.
pub fn copy(&[from, from_offset, to, to_offset, _, flags]: &Args) -> Answer {
    let is_plain = are_any() && (from_offset, to_offset, flags as u32) == (0, 0, 0);
    real(from).or_else(|| {
        with(to, |link, it| (is_plain && it.can_write() && is_foreign(link, from)).then(|| fail(Errno::XDEV)))
    })
}

pub fn chmod_call(mode: usize) -> Option<Call<'static>> {
    Some(Call::Chmod { mode: mode as u16 & 0o7777 })
}

pub fn chown_call(uid: usize, gid: usize) -> Option<Call<'static>> {
    Some(Call::Chown { uid: uid as u32, gid: gid as u32 })
}

pub fn times_call(times: usize) -> Option<Call<'static>> {
    let now = libc::timespec { tv_sec: 0, tv_nsec: libc::UTIME_NOW };
    let times: [libc::timespec; 2] = if times == 0 { [now; 2] } else { memory::read(times)? };
    let [atime, mtime] = times.map(|time| match time.tv_nsec {
        libc::UTIME_NOW => Some(SetTime::Now),
        libc::UTIME_OMIT => Some(SetTime::Keep),
        0..BILLION => time.tv_sec.checked_mul(BILLION)?.checked_add(time.tv_nsec).map(SetTime::To),
        _ => None,
    });
    Some(Call::SetTimes { atime: atime?, mtime: mtime? })
}

pub fn xattr_call<'a>(&[_, name, value, len, flags, _]: &Args) -> Option<Call<'a>> {
    if len > MAX_WRITE || ![0, libc::XATTR_CREATE].contains(&(flags as i32)) {
        return None;
    }
    let (name, value) = (memory::string(name)?, memory::bytes(value, len)?);
    match (name, value) {
        // `cp -a` sets the mode as an ACL of three entries: the owner's, the group's and the others'.
        (
            b"system.posix_acl_access",
            &[
                2,
                0,
                0,
                0,
                1,
                0,
                user @ 0..8,
                0,
                _,
                _,
                _,
                _,
                4,
                0,
                group @ 0..8,
                0,
                _,
                _,
                _,
                _,
                32,
                0,
                other @ 0..8,
                0,
                _,
                _,
                _,
                _,
            ],
        ) => chmod_call(usize::from(user) << 6 | usize::from(group) << 3 | usize::from(other)),
        _ => Some(Call::SetXattr { name, value }),
    }
}
