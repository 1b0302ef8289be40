//! Answers the calls that have to wait, for the journal or for the disk. Each may be a resend.

use std::io;

use shoal_env::{Lane, Mark};
use shoal_format::Ino;
use shoal_format::accounts::Accounts;
use shoal_format::limits::INODE_GROUP;
use shoal_format::record::{Commit, Record, Refusal};
use shoal_format::wire::{Call, DirectoryChanges, Reply};
use tracing::{error, info};

use super::{Parts, Session, broken};
use crate::members::Late;
use crate::{compact, search, space};

impl Session<'_> {
    /// `None` if the answer was a grant, which has been sent.
    pub(super) async fn answer(&self, id: u64, call: Call) -> io::Result<Option<Reply>> {
        let parts = self.parts;
        let reply = match call {
            Call::Heartbeat { .. } if parts.members.has_evicted(self.who) => {
                return Err(broken("the node is evicted"));
            }
            Call::Heartbeat {
                stamped,
                urgent,
                has_unsafe_sendfile,
                served,
                behind,
                presses,
                overwriting,
            } => {
                let now = parts.env.now();
                let doubts =
                    behind.0.into_iter().map(|subject| (subject, now + parts.settings.longest_silence()));
                parts.backlog.bulletins.in_doubt_until.lock().extend(doubts);
                parts.backlog.bulletins.note_overwrites(overwriting.0, now + parts.settings.lease);
                self.with_roster(|roster| {
                    roster.note_heartbeat(self.who, id);
                    roster.seats.entry(self.who).and_modify(|seat| {
                        seat.last_heard = now;
                        seat.presses = presses.0;
                        seat.has_unsafe_sendfile |= has_unsafe_sendfile;
                        seat.served = seat.served.max(Some(served));
                    });
                })?;
                parts.locks.note_stamps(self.holder, stamped);
                if urgent {
                    parts.heartbeat.confirm().await;
                } else {
                    parts.heartbeat.confirm_at_leisure().await;
                }
                Ok(Reply::News(parts.backlog.news()))
            }
            Call::FileLock(_) | Call::Announce(..) => unreachable!("it is handled as it is received"),
            Call::Commit(mut commit, progress, directories, sizes) => {
                commit.sums.take_if(|_| !parts.accountant.is_counting());
                match parts.notes.depend_on(&progress).await {
                    Ok(()) => self.commit(commit, directories, sizes).await,
                    Err(shoal_disk::Error::Volume(is_old)) => Err(Refusal(is_old)),
                    Err(error) => return Err(broken(error)),
                }
            }
            Call::Space(call) => space::grant(&parts.allocator, self.who, call).await,
            Call::ReturnSpace { space, heard } => {
                space::take_back(&parts.allocator, self.who, space, heard).await;
                Ok(Reply::Done)
            }
            Call::Inodes { count } => return self.grant_inodes(id, count).await,
            Call::Claim(_) => return Err(broken("a call for a lock server")),
            Call::Sizes(inos) if inos.len() > Call::MAX_SIZES => return Err(broken("too many files")),
            Call::Sizes(inos) => {
                let sizes =
                    inos.into_iter().map(async |ino| parts.locks.committed_size(ino).await.unwrap_or(0));
                Ok(Reply::Sizes(futures::future::join_all(sizes).await))
            }
            Call::SpansToMove => {
                Ok(Reply::Keys(parts.backlog.spans_to_move.take(&parts.env, &parts.settings, self.who).await))
            }
            Call::KernelFiles(list) => {
                parts.journal.append(Record::KernelFiles { who: self.who, list }).await.map(|()| Reply::Done)
            }
            Call::OpenFiles(list) => {
                let step = shoal_format::open_files::Step::Listed(list);
                parts.journal.append(Record::OpenFiles { who: self.who, step }).await.map(|()| Reply::Done)
            }
            Call::LongItems { done } => Ok(Reply::Keys(parts.backlog.long_items.exchange(&done))),
            Call::ManageSnapshots(request) => {
                Ok(self.unless_late(|| parts.snapshotter.answer(request.clone())).await)
            }
            Call::Totals(request) => Ok(self.unless_late(|| parts.accountant.answer(request.clone())).await),
            Call::CompactIndex => {
                parts.compactor.purge().await;
                Ok(Reply::Done)
            }
            Call::Damaged(ptr) => {
                compact::examine(&parts.compactor, ptr);
                Ok(Reply::Done)
            }
            Call::DamagedData(sector) => {
                parts.reporter.damaged_data.examine(sector).await;
                Ok(Reply::Done)
            }
            Call::Room { is_deleting } => {
                space::wait_for_room(&parts.allocator, is_deleting).await;
                Ok(Reply::News(parts.backlog.news()))
            }
            Call::FreeSpace { bytes } => {
                let is_lacking = || {
                    let news = parts.backlog.news();
                    (news.free_bytes + 1..=news.total_bytes).contains(&bytes)
                };
                space::wait_for_reclaiming(&parts.allocator, is_lacking).await;
                Ok(Reply::News(parts.backlog.news()))
            }
            Call::Recheck(key) => {
                parts.merger.recheck(key).await.map_err(broken)?;
                Ok(Reply::News(parts.backlog.news()))
            }
            Call::Cache(_)
            | Call::Snapshot(_)
            | Call::Match(_)
            | Call::Directories { .. }
            | Call::Locate { .. } => {
                let (searches, place) = (parts.searches.clone(), parts.searches.threads.take_turn());
                let answering = async move { search::answer(&searches, place, None, call).await };
                Ok(parts.env.start(Lane::Search(place), answering).await?)
            }
            // Refused only if it was done already.
            Call::Swept(who) => {
                parts.journal.append(Record::Swept { who }).await.or(Ok(())).map(|()| Reply::Done)
            }
            Call::Leave { has_orphans } => {
                info!(event = "node_left", incarnation = self.who.0, "a node is leaving");
                parts
                    .journal
                    .append(Record::Closed { who: self.who, has_orphans })
                    .await
                    .map(|()| Reply::Done)
            }
        };
        match reply {
            Ok(reply) => Ok(Some(reply)),
            // It learns that it is fenced, and how far it got, when it reconnects.
            Err(refusal)
                if parts.journal.ahead(|accounts| accounts.open(self.who).is_err()).0
                    || self.with_roster(|_| ()).is_err() =>
            {
                Err(broken(refusal))
            }
            Err(refusal) => {
                error!(incarnation = %self.who, %refusal, "refused a node's request");
                Ok(Some(Reply::Refused(refusal)))
            }
        }
    }

    /// For a call that all nodes must commit for. It is the caller who tries again, so that ends when nobody is waiting.
    async fn unless_late<F: Future<Output = Result<Reply, Late>>>(&self, attempt: impl Fn() -> F) -> Reply {
        loop {
            let late = match attempt().await {
                Ok(reply) => return reply,
                Err(late) => late,
            };
            // Each try has all other nodes commit.
            self.parts.env.sleep(2 * self.parts.settings.heartbeat).await;
            if self.outbox.protocol() >= 17 {
                return Reply::Late(late.to_string());
            }
        }
    }

    async fn commit(
        &self,
        commit: Commit,
        directories: DirectoryChanges,
        sizes: Vec<(Ino, u64)>,
    ) -> Result<Reply, Refusal> {
        let Parts { env, journal, searches, .. } = &**self.parts;
        let (by, counter) = (self.who, commit.counter);
        // While the journal's queue is locked, and so before any view holds the commit.
        let number = |accounts: &Accounts| {
            searches.directories.alter(accounts.last_commit, &directories);
            accounts.last_commit
        };
        let (number, ticket) = match journal.enqueue(Record::Committed { by, commit }, number).await {
            Ok(queued) => {
                env.mark(Mark::Commit);
                searches.directories.remember(queued.0, directories.outlines);
                queued
            }
            Err(refusal) => {
                match journal.ahead(|accounts| accounts.open(by).map(|m| (m.counter, m.last_commit))) {
                    // A resend. The original may still be on its way to the disk.
                    (Ok((last, number)), ticket) if last == counter && counter > 0 => {
                        env.mark(Mark::DuplicateCommit);
                        (number, ticket)
                    }
                    _ => return Err(refusal),
                }
            }
        };
        if !sizes.is_empty() {
            let parts = self.parts.clone();
            self.parts.members.owe_sizes(by, sizes, async move { parts.journal.durable(ticket).await });
        }
        journal.durable(ticket).await;
        Ok(Reply::Committed { number, news: self.parts.backlog.news() })
    }

    async fn grant_inodes(&self, id: u64, count: u64) -> io::Result<Option<Reply>> {
        let mut count = count.clamp(1, 1 << 24).next_multiple_of(INODE_GROUP);
        let journal = &self.parts.journal;
        self.parts.generation.enqueue(journal).await.map_err(broken)?;
        if let Some(map) = &self.lock_map {
            let next = journal.ahead(|accounts| accounts.next_ino).0;
            count = count.min(map.stretch(next).end.0 - next.0);
        }
        loop {
            let (end, ticket) =
                journal.enqueue(Record::InodesGranted { count }, |a| a.next_ino).await.map_err(broken)?;
            journal.durable(ticket).await;
            let start = Ino(end.0 - count);
            if let Some(map) = &self.lock_map {
                // Another grant may have come between.
                return Ok(Some(Reply::Inodes(start..end.min(map.stretch(start).end))));
            }
            if self.parts.locks.grant_fresh(self.holder, id, start..end)? {
                return Ok(None);
            }
        }
    }
}
