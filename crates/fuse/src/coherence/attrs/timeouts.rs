//! Gives a new inode's attributes a timeout, so that the kernel checks permissions without asking. `node/kernel_cache/attr_timeouts.rs` keeps that safe.
//!
//! Following a moved directory relies on a `GETATTR` before each lookup (`sightings`, `gates`, `moves`). So no directory is lent
//! for a while after any sign of a move.

use std::time::Duration;

use fuser::ReplyAttr;
use shoal_env::Instant;
use shoal_node::{Attr, FileType};

use crate::caller::identity::Asker;
use crate::dispatch::convert;
use crate::ops::Mounted;
use crate::reentry;

const PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lending {
    /// A directory may have been lent since the last pause began.
    has_lent: bool,
    /// When the last such loan was ended.
    quiet_since: Instant,
    paused_until: Instant,
}

impl Mounted {
    /// Answers a `GETATTR` that has no handle.
    pub fn lend_attr(&self, reply: ReplyAttr, thread: u32, attr: &Attr) {
        let is_dir = attr.file_type == FileType::Directory;
        // Stores to a mapping change a file's blocks in no transaction.
        let may_lend = || {
            if is_dir { self.may_lend_directory() } else { !self.revoker.open_files.has_readers(attr.ino) }
        };
        if thread == 0 && is_dir {
            self.known.update(attr);
            self.kept_modes.offer_again(attr);
            return reply.attr(&Duration::ZERO, &convert::attr(attr));
        } else if thread == 0 || !may_lend() || reentry::is_calling(thread) {
            return self.attr(reply, attr);
        }
        let timeout =
            Some(self.node.lend_new(attr, thread)).filter(|_| is_dir || may_lend()).unwrap_or_default();
        self.known.update(attr);
        self.offer(attr);
        if !timeout.is_zero() {
            self.kept_modes.note_loan(attr.ino);
        }
        reply.attr(&timeout, &convert::attr(attr));
    }

    /// Callers that we can't see are known only by their requests (`caller/other_namespace`), so they must send them all.
    fn may_lend_directory(&self) -> bool {
        let may = reentry::can_look() && !self.unseen.has_had_caller();
        let lending = &mut *self.lending.lock();
        lending.has_lent |= may && self.node.env().now() >= lending.paused_until;
        may && lending.has_lent
    }

    /// From now on the kernel asks about each directory that a path goes through.
    pub(crate) fn pause_lending(&self) {
        let (env, lending) = (self.node.env(), &mut *self.lending.lock());
        lending.paused_until = env.now() + PAUSE;
        self.node.pause_loans(lending.paused_until);
        if std::mem::take(&mut lending.has_lent) {
            lending.quiet_since = env.now();
        }
    }

    /// Whether its last two lookups may be of two calls, though no `GETATTR` came between them.
    pub(crate) fn may_have_passed_unasked(&self, asker: Asker) -> bool {
        let Lending { has_lent, quiet_since, .. } = *self.lending.lock();
        has_lent || self.sightings.last_asked(asker) < quiet_since
    }
}
