//! What the library asks its node for, and waits: a lease, a new directory, and what archivers do to one (`shoal_ring::Ask`).

use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Mode, OFlags, mkdirat, openat};
use rustix::io::Errno;
use shoal_ring::{Ask, Directory, Outcome, PROBE_PREFIX, Permit, Shared, Stat, Wish};

use crate::descriptors::are_within_limits;
use crate::entry::{Answer, fail};
use crate::fd::Fd;
use crate::line::Line;
use crate::memory::{Path, digits};
use crate::place::{Place, borrow};
use crate::process::Home;

impl Place<'_> {
    /// Has the kernel judge whether we may make files here, and directories too. The node refuses the names.
    #[inline(never)]
    fn probe(&self, Permit { serial, makes_directories }: Permit) {
        let path = Path::of(&[self.prefix, self.rest, &PROBE_PREFIX, &digits::<8>(serial.into(), 16)]);
        let (Some(path), from) = (path.as_ref().map(Path::get), borrow(self.from)) else { return };
        let flags = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::CLOEXEC;
        drop(openat(from, path, flags, Mode::RUSR | Mode::WUSR).map(Fd::new));
        if makes_directories {
            let _ = mkdirat(from, path, Mode::RWXU);
        }
    }

    /// Asks under the `held` permit, or else a `new` one. Gives the one that was used.
    fn ask(
        &self,
        shared: &'static Shared,
        (held, new): (Option<Permit>, Permit),
        ask: impl Fn(u32) -> Ask,
    ) -> Option<(Outcome, Permit)> {
        let line = Line::open(shared)?;
        let under = |permit: Permit| (line.ask(self.dir.ino, self.name, ask(permit.serial)), permit);
        held.map(under).filter(|(outcome, _)| *outcome != Outcome::NoPermit).or_else(|| {
            self.probe(new);
            Some(under(new))
        })
    }
}

impl Home {
    /// `None` if none was granted.
    #[inline(never)]
    pub fn get_lease(&'static self, place: &Place, wish: Wish, held: Option<Permit>) -> Option<()> {
        let new = Permit { serial: wish.serial, makes_directories: false };
        let shared = self.ring_to(place.device)?;
        let (outcome, permit) = place.ask(shared, (held, new), |permit| Ask::Lease(permit, wish))?;
        if permit == new && outcome != Outcome::NoPermit {
            self.with_link(place.device, |link| link.writer.note_permit(wish, [place.dir], permit));
        }
        matches!(outcome, Outcome::Done(_)).then_some(())
    }

    #[inline(never)]
    pub fn make_directory(&'static self, place: &Place, mode: u16) -> Answer {
        let (shared, version) =
            (self.ring_to(place.device).filter(|_| are_within_limits())?, self.paths.version()?);
        let (wish, held) = self.with(|process| {
            let link = process.check_umask().and(process.link_to(place.device))?;
            process.link(link).writer.wish_beneath(shared, place.dir)
        })?;
        let new = Permit { serial: wish.serial, makes_directories: true };
        shared.uses_paths.store(1, Relaxed);
        let (outcome, permit) = place.ask(shared, (held, new), |permit| Ask::Mkdir(permit, wish, mode))?;
        let (made, answer) = match outcome {
            Outcome::Done(Stat { ino, .. }) => (Directory { ino, ..place.dir }, 0),
            Outcome::Exists => (place.dir, fail(Errno::EXIST)),
            Outcome::Refused | Outcome::NoPermit => return None,
        };
        self.with_link(place.device, |link| link.writer.note_permit(wish, [place.dir, made], permit));
        self.paths.note_new(shared, version, place, made.ino);
        Some(answer)
    }

    /// `None` unless a step leads from `place` to a directory, and the node has done this to it.
    #[inline(never)]
    pub fn ask_about_directory(&self, place: &Place, ask: impl FnOnce() -> Option<Ask>) -> Option<Stat> {
        let shared = self.ring_to(place.device)?;
        let (dir, ask) = (self.paths.step_from(shared, place)?, ask()?);
        let Outcome::Done(stat) = Line::open(shared)?.ask(dir, b"", ask) else { return None };
        Some(stat)
    }
}
