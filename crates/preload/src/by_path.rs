//! The calls by path that are answered here: making a file, and what archivers do to one that they have just made.

use std::ffi::CStr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, openat};
use rustix::io::Errno;
use rustix::rand::{GetRandomFlags, getrandom};
use shoal_ring::{Ask, Call, LastName, blank_of};

use crate::descriptors::{all_real, are_any, are_within_limits, real};
use crate::entry::{Answer, fail};
use crate::fd::Fd;
use crate::link::{Link, Machine, connect_to};
use crate::memory::{self, Path};
use crate::place::{Place, borrow, identify};
use crate::process::{Home, Process, home, is_off, may_make_files};
use crate::{by_descriptor, kept, passing};

/// Those that a placeholder can stand for.
const PLAIN: OFlags = OFlags::RWMODE
    .union(OFlags::CREATE)
    .union(OFlags::EXCL)
    .union(OFlags::TRUNC)
    .union(OFlags::CLOEXEC)
    .union(OFlags::NOCTTY)
    .union(OFlags::NONBLOCK)
    .union(OFlags::NOFOLLOW)
    .union(OFlags::LARGEFILE);

/// For a call that we leave to the kernel. It may start from a placeholder, or reach one through `/proc`.
pub fn pass(from: usize, path: usize) -> Answer {
    or_pass(from, path, || None)
}

/// The same, unless the ring has an `answer`.
pub fn or_pass(from: usize, path: usize, answer: impl FnOnce() -> Answer) -> Answer {
    let names_descriptors = |path: &[u8]| {
        (path.starts_with(b"/proc/") || path.starts_with(b"/dev/"))
            && path.windows(3).any(|part| part == b"/fd")
    };
    if are_any() && memory::string(path).is_some_and(names_descriptors) {
        all_real();
    }
    // Only the kernel knows where links lead. Its look would end a file's lease, so that comes last.
    real(from)
        .or_else(answer)
        .or_else(|| (are_any() && may_end_at_placeholder(from as i32, path)?).then(all_real)?)
}

fn may_end_at_placeholder(from: i32, path: usize) -> Option<bool> {
    let _line = passing::line_for(from as usize, path, LastName::Followed);
    let (device, ino) = follow(from, path)?;
    Some(ino == blank_of(ino) && home()?.may_have_ring_to(device))
}

/// The device and the inode that a path leads to.
fn follow(from: i32, path: usize) -> Option<(u64, u64)> {
    let from = if memory::string(path)?.starts_with(b"/") { libc::AT_FDCWD } else { from };
    let from = (from >= 0 || from == libc::AT_FDCWD).then(|| borrow(from))?;
    // SAFETY: it has just been read to its end.
    let (device, found, _) =
        identify(from, unsafe { CStr::from_ptr(path as *const _) }, AtFlags::NO_AUTOMOUNT)?;
    Some((device, found.ino))
}

/// Runs `answer` if the path may be under a lease, and otherwise sees that the kernel can have the call.
fn leased(
    (from, path): (usize, usize),
    changes: bool,
    answer: impl FnOnce(&'static Home, &Place) -> Answer,
) -> Answer {
    or_pass(from, path, || if_leased((from, path), changes, answer))
}

fn if_leased(
    (from, path): (usize, usize),
    changes: bool,
    answer: impl FnOnce(&'static Home, &Place) -> Answer,
) -> Answer {
    let Some(home) = home().filter(|home| home.has_leases() && !is_off()) else {
        return kept::close_all();
    };
    let place = Place::find_leased(from as i32, memory::string(path)?)
        .filter(|it| home.may_have_ring_to(it.device) && (!changes || it.is_writable()))?;
    answer(home, &place)
}

impl Home {
    /// For a call on a file that is leased. A name that is sure to be missing gives `ENOENT`.
    fn on_file(&'static self, place: &Place, answer: impl FnOnce(&mut Link, usize) -> Answer) -> Answer {
        self.with_link(place.device, |link| {
            link.find(place)?.map_or_else(|| Some(fail(Errno::NOENT)), |slot| answer(link, slot))
        })?
    }
}

/// Runs `make` for a file that may be new, and again if a lease can be had. If that doesn't make it, the mount will.
fn making(place: &Place, make: impl Fn(&mut Process, usize, &Place) -> Answer) -> Answer {
    // Many programs make one file, and a ring would only cost them time.
    static HAS_MADE_ONE: AtomicBool = AtomicBool::new(false);
    // `None` without a ring.
    let attempt = |place: &Place, may_wish: bool| {
        let home = home().filter(|home| home.may_have_ring_to(place.device))?;
        if !place.is_writable() {
            return Some(Err(None));
        }
        home.with(|process| {
            let link = process.link_to(place.device).filter(|_| !is_off())?;
            if process.check_umask().is_none() {
                return Some(Err(None));
            }
            let answer = make(process, link, place).inspect(|_| process.note_made());
            let Link { writer, shared, .. } = process.link(link);
            Some(answer.ok_or_else(|| {
                (may_wish && are_within_limits()).then(|| writer.wish(shared, place.get()))?
            }))
        })
    };
    let connected = || HAS_MADE_ONE.swap(true, Relaxed).then(|| connect_to(place));
    match attempt(place, true).or_else(|| connected().and_then(|()| attempt(place, true)))? {
        Ok(answer) => Some(answer),
        Err(wished) => {
            let (wish, permit) = wished?;
            home()?.get_lease(place, wish, permit)?;
            attempt(&home()?.learn(place).unwrap_or(*place), false)?.ok()
        }
    }
}

impl Link {
    fn find(&mut self, place: &Place) -> Option<Option<usize>> {
        self.persist(|writer, shared| writer.find(shared, &Machine, place.get()))
    }

    fn create(&mut self, place: &Place, mode: usize, is_open: bool) -> Option<usize> {
        self.persist(|writer, shared| {
            writer.create(shared, &Machine, place.get(), mode as u16 & 0o7777, is_open)
        })
    }
}

impl Process {
    fn open(&mut self, link: usize, place: &Place, flags: OFlags, mode: usize, onto: Option<i32>) -> Answer {
        let opened = match self.link(link).find(place)? {
            None if flags.contains(OFlags::CREATE) => {
                self.add_placeholder((link, place), flags, onto, |link| link.create(place, mode, true))
            }
            None => return Some(fail(Errno::NOENT)),
            Some(slot) => {
                let file = self.link(link).writer.file(slot);
                let needs = [0o400, 0o200, 0o600][(flags & OFlags::RWMODE).bits() as usize];
                // The kernel guards others' files in sticky directories, even from root.
                let is_guarded = flags.contains(OFlags::CREATE) && file.uid != file.maker.uid;
                if flags.intersects(OFlags::EXCL | OFlags::TRUNC) || !file.allows(needs) || is_guarded {
                    return None;
                }
                let open =
                    |link: &mut Link| link.persist(|writer, shared| writer.open(shared, &Machine, slot));
                self.add_placeholder((link, place), flags, onto, |link| open(link).map(|()| slot))
            }
        };
        opened.map(|fd| fd as isize)
    }
}

fn plain(flags: usize) -> Option<OFlags> {
    Some(OFlags::from_bits_retain(flags as u32))
        .filter(|it| PLAIN.contains(*it) && !it.contains(OFlags::RWMODE))
}

/// Where a file is about to be made, if that may be on a mount that gives rings.
pub fn place_for_new<'a>(from: usize, path: usize) -> Option<Place<'a>> {
    if may_make_files() { Place::find(from as i32, memory::string(path)?) } else { None }
}

pub fn open(from: usize, path: usize, flags: usize, mode: usize) -> Answer {
    match plain(flags).filter(|flags| flags.contains(OFlags::CREATE)) {
        Some(how) => or_pass(from, path, || create(&place_for_new(from, path)?, how, mode, None))
            .or_else(|| passing::open_with(OFlags::EXCL, [from, path, flags, mode, 0, 0])),
        None => open_existing(from, path, flags),
    }
}

/// The placeholder goes in place of `onto`, if that is given. It may have been put there even if there is no answer.
pub fn create(place: &Place, flags: OFlags, mode: usize, onto: Option<i32>) -> Answer {
    making(place, |process, link, place| process.open(link, place, flags, mode, onto))
}

pub fn open_existing(from: usize, path: usize, flags: usize) -> Answer {
    let by_ring = || {
        let flags = plain(flags).filter(|flags| !flags.contains(OFlags::CREATE))?;
        if_leased((from, path), flags.intersects(OFlags::RWMODE), |home, place| {
            home.with(|process| process.open(process.link_to(place.device)?, place, flags, 0, None))
        })
    };
    // A path that has led to a regular file hasn't ended at a placeholder, so it needn't be walked again to see.
    or_pass(from, path, || by_ring().or_else(|| passing::open_file(from, path, flags)))
        .or_else(|| passing::open_with(OFlags::PATH, [from, path, flags, 0, 0, 0]))
}

pub fn make_directory(from: usize, path: usize, mode: usize) -> Answer {
    leased((from, path), true, |home, place| home.make_directory(place, mode as u16))
        .or_else(|| passing::call(from, path, libc::SYS_mkdirat, [from, path, mode, 0, 0, 0]))
}

/// `mknod`, with which `tar --xattrs` makes its files.
pub fn make(from: usize, path: usize, mode: usize) -> Answer {
    or_pass(from, path, || {
        let place = [0, libc::S_IFREG]
            .contains(&(mode as u32 & libc::S_IFMT))
            .then(|| place_for_new(from, path))??;
        making(&place, |process, link, place| process.link(link).create(place, mode, false).map(|_| 0))
    })
}

/// `mkstemp`. The C library's own would open the file without passing us.
pub fn make_temporary(template: usize, flags: usize) -> Answer {
    const LETTERS: &[u8] = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    let flags = plain(flags).filter(|_| may_make_files())? & !OFlags::RWMODE
        | OFlags::RDWR
        | OFlags::CREATE
        | OFlags::EXCL;
    let (stem, mut random) = (memory::string(template)?.strip_suffix(b"XXXXXX")?, [0; 6]);
    getrandom(&mut random, GetRandomFlags::NONBLOCK).ok()?;
    let ending = random.map(|byte| LETTERS[usize::from(byte) % LETTERS.len()]);
    let path = Path::of(&[stem, &ending])?;
    let fd =
        create(&Place::find(libc::AT_FDCWD, path.get().to_bytes())?, flags, 0o600, None).or_else(|| {
            Some(openat(CWD, path.get(), flags, Mode::RUSR | Mode::WUSR).map(Fd::new).ok()?.into_number()
                as isize)
        })?;
    // SAFETY: the C library would write there too.
    unsafe { ((template + stem.len()) as *mut [u8; 6]).write(ending) };
    Some(fd)
}

/// Whether a leased file is followed makes no difference, since none is a link.
fn only_follows(flags: usize) -> bool {
    flags as i32 & !libc::AT_SYMLINK_NOFOLLOW == 0
}

pub fn stat(from: usize, path: usize, result: usize, flags: usize) -> Answer {
    if flags as i32 == libc::AT_EMPTY_PATH && are_any() && memory::string(path) == Some(b"") {
        by_descriptor::stat(from, result)
    } else if only_follows(flags) {
        leased((from, path), false, |home, place| {
            home.on_file(place, |link, slot| link.stat(slot, result)).or_else(|| {
                by_descriptor::give_stat(
                    place.device,
                    &home.ask_about_directory(place, || Some(Ask::Stat))?,
                    result,
                )
            })
        })
    } else {
        pass(from, path)
    }
}

pub fn get_xattr(path: usize, name: usize) -> Answer {
    if !by_descriptor::names_acl(name) {
        return pass(libc::AT_FDCWD as usize, path);
    }
    leased((libc::AT_FDCWD as usize, path), false, |home, place| {
        home.on_file(place, |_, _| Some(fail(Errno::NODATA)))
    })
}

pub fn list_xattrs(path: usize) -> Answer {
    leased((libc::AT_FDCWD as usize, path), false, |home, place| {
        home.on_file(place, |link, slot| link.list_xattrs(slot))
    })
}

/// `cp -a` removes the default ACL of each directory that it has made.
pub fn remove_xattr(path: usize, name: usize) -> Answer {
    let ask = || (memory::string(name)? == b"system.posix_acl_default").then_some(Ask::RemoveDefaultAcl);
    leased((libc::AT_FDCWD as usize, path), true, |home, place| {
        home.ask_about_directory(place, ask).map(|_| 0)
    })
}

pub fn change<'a>(from: usize, path: usize, flags: usize, call: impl FnOnce() -> Option<Call<'a>>) -> Answer {
    if !only_follows(flags) {
        return pass(from, path);
    }
    leased((from, path), true, |home, place| {
        let call = call()?;
        let on_file = |link: &mut Link| link.find(place)?.and_then(|slot| link.change(slot, call));
        let on_directory = || home.ask_about_directory(place, || call.on_attributes().map(Ask::Change));
        home.with_link(place.device, on_file)?.or_else(|| on_directory().map(|_| 0))
    })
}

pub fn rename((from, old): (usize, usize), (to, new): (usize, usize), flags: usize) -> Answer {
    let is_worthwhile =
        flags as u32 & !libc::RENAME_NOREPLACE == 0 && home().is_some_and(|home| home.has_leases());
    or_pass(to, new, || {
        let target = is_worthwhile.then(|| Place::find_leased(to as i32, memory::string(new)?)).flatten();
        let Some(target) = target else { return pass(from, old) };
        leased((from, old), true, |home, place| {
            home.with_link(place.device, |link| {
                let slot = link.find(place).filter(|_| place.dir == target.dir)??;
                link.persist(|writer, shared| writer.rename(shared, &Machine, slot, target.get())).map(|()| 0)
            })?
        })
    })
}
