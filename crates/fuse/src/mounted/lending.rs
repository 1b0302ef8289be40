//! Gives attributes a timeout, so that the kernel checks permissions without asking. `node/locks/loans.rs` keeps that safe.
//!
//! A program may be starved before it takes an answer in, and is lent only what is new. A directory that is asked about often is
//! lent to a *lender* instead: a thread of ours with the highest priority, which asks for nothing else. A signal that stops the
//! node stops that thread only after it has taken its answer in.
//!
//! Following a moved directory relies on a `GETATTR` before each lookup (`sightings`, `gates`, `moves`). So no directory is lent
//! for a while after any sign of a move.

use std::collections::HashMap;
use std::time::Duration;

use fuser::ReplyAttr;
use parking_lot::Mutex;
use shoal_env::{Instant, RealHost};
use shoal_format::Ino;
use shoal_node::{Attr, FileType};

use super::Mounted;
use crate::owners::Asker;
use crate::{convert, deadline, outside};

/// A lender costs about as much as four requests, and the next lookup or `stat` of its directory undoes its work.
const ASKS_FOR_A_LENDER: u32 = 8;
/// After a lender that got no loan, as for a busy directory.
const ASKS_AFTER_A_REFUSAL: u32 = 256;
const MOST_COUNTED: usize = 4096;
const HIGHEST_PRIORITY: i32 = 99;
const PAUSE: Duration = Duration::from_secs(10);
/// For a lender, which may be waiting for a lock.
const PATIENCE: Duration = Duration::from_millis(100);

static LENDERS: Mutex<Vec<u32>> = Mutex::new(Vec::new());

#[derive(Default)]
pub struct Lending {
    /// How much more often each directory must be asked about, before a lender is sent.
    asks: HashMap<Ino, u32, foldhash::fast::FixedState>,
    /// A directory may have been lent since the last pause began.
    has_lent: bool,
    /// When the last such loan was ended.
    quiet_since: Instant,
    paused_until: Instant,
}

impl Mounted {
    /// Answers a `GETATTR` that has no handle.
    pub async fn lend_attr(&self, reply: ReplyAttr, thread: u32, attr: &Attr) {
        let is_dir = attr.file_type == FileType::Directory;
        // Stores to a mapping change a file's blocks in no transaction.
        let may_lend = || {
            if is_dir { self.may_lend_directory() } else { !self.revoker.open_files.has_readers(attr.ino) }
        };
        let mut timeout = Duration::ZERO;
        if thread == 0 || !may_lend() {
            return self.attr(reply, attr);
        } else if !outside::is_calling(thread) {
            timeout = self.node.lend_new(attr, thread);
            if is_dir && timeout.is_zero() && !attr.is_partial() && self.is_asked_often(attr.ino) {
                // The kernel then disregards this answer. If this came first, it would disregard the lender's.
                Box::pin(self.send_lender(attr.ino)).await;
            } else if !is_dir && !may_lend() {
                timeout = Duration::ZERO;
            }
        } else if LENDERS.lock().contains(&thread) {
            return Box::pin(self.answer_lender(reply, thread, attr)).await;
        }
        self.attr_for(timeout, reply, attr);
    }

    fn attr_for(&self, timeout: Duration, reply: ReplyAttr, attr: &Attr) {
        self.known.update(attr);
        self.offer(attr);
        if !timeout.is_zero() {
            self.kept_modes.note_loan(attr.ino);
        }
        reply.attr(&timeout, &convert::attr(attr));
    }

    /// Callers that we can't see are known only by their requests (`unseen`), so they must send them all.
    fn may_lend_directory(&self) -> bool {
        let may = outside::can_look() && !self.unseen.has_had_caller();
        let lending = &mut *self.lending.lock();
        lending.has_lent |= may && self.node.env().now() >= lending.paused_until;
        may && lending.has_lent
    }

    fn is_asked_often(&self, dir: Ino) -> bool {
        let asks = &mut self.lending.lock().asks;
        if asks.len() >= MOST_COUNTED {
            asks.clear();
        }
        let left = asks.entry(dir).or_insert(ASKS_FOR_A_LENDER);
        *left = left.checked_sub(1).unwrap_or(ASKS_AFTER_A_REFUSAL);
        *left == 0
    }

    /// After a loan, or the answer to a lookup, which takes the timeout of the attributes away.
    pub(super) fn count_asks_anew(&self, dir: Ino) {
        self.lending.lock().asks.remove(&dir);
    }

    async fn send_lender(&self, dir: Ino) {
        let (node, open) = (self.node.clone(), self.opener(dir));
        let ask = move || {
            RealHost::put_first(HIGHEST_PRIORITY);
            // SAFETY: it takes only a number.
            if unsafe { libc::sched_getscheduler(0) } & !libc::SCHED_RESET_ON_FORK != libc::SCHED_RR {
                return None;
            }
            let file = open()?;
            let thread = nix::unistd::gettid().as_raw() as u32;
            LENDERS.lock().push(thread);
            crate::measuring::size(&file, rustix::fs::AtFlags::STATX_FORCE_SYNC);
            LENDERS.lock().retain(|other| *other != thread);
            Some(thread)
        };
        let lend = move || outside::call(ask).flatten().inspect(|thread| node.note_loan_taken(dir, *thread));
        let env = self.node.env();
        let _ = env.timeout(PATIENCE, env.blocking(lend)).await;
    }

    async fn answer_lender(&self, reply: ReplyAttr, thread: u32, attr: &Attr) {
        let began = self.node.env().now() - Instant::default();
        let timeout = self.node.lend(attr, thread).await.unwrap_or_default();
        // After the loan, which any later move ends. The kernel must ask before it follows a former `..`.
        let is_in_place = attr.ino == Ino::ROOT
            || self.node.whereabouts(attr.ino).await.is_ok_and(|dir| !self.known.is_astray(&dir));
        let connection = self.revoker.connection.lock().clone().filter(|_| is_in_place && !timeout.is_zero());
        let Some(connection) = connection else { return self.attr(reply, attr) };
        self.count_asks_anew(attr.ino);
        deadline::with(began + timeout / 2, (&connection, attr.ino), |is_arranged| {
            self.attr_for(if is_arranged { timeout } else { Duration::ZERO }, reply, attr)
        });
    }

    /// From now on the kernel asks about each directory that a path goes through.
    pub(super) fn pause_lending(&self) {
        let (env, lending) = (self.node.env(), &mut *self.lending.lock());
        lending.paused_until = env.now() + PAUSE;
        self.node.pause_loans(lending.paused_until);
        if std::mem::take(&mut lending.has_lent) {
            lending.quiet_since = env.now();
        }
    }

    /// Whether its last two lookups may be of two calls, though no `GETATTR` came between them.
    pub(super) fn may_have_passed_unasked(&self, asker: Asker) -> bool {
        let Lending { has_lent, quiet_since, .. } = *self.lending.lock();
        has_lent || self.sightings.last_asked(asker) < quiet_since
    }
}
