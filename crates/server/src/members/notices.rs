//! Tells nodes of changes to what their kernels keep for ever.
//!
//! A kernel judges `chmod`, `chown`, `utimes` and the sticky bit by the owner that it last saw, however
//! long ago, and refuses without asking its node. No lock says which kernels have seen a file, since
//! they keep one for as long as a program has it open or stands in it. So a new owner waits for all. So does a
//! directory's new place, which `getcwd` gives without asking.
//!
//! Some calls end a file at the size that the kernel last saw. Those need it open, and a lock does say
//! who may have it open. If the locks are spread, we ask that lock's server.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Lane, Signal};
use shoal_format::kernel_files::Keeps;
use shoal_format::wire::{Neighbours, Notice, Reply, Ticket, ToNode, Use};
use shoal_format::{Incarnation, Ino, Key};
use tokio::sync::oneshot;

use super::Members;
use super::forfeits::Forfeit;
use super::owed::Owed;
use super::roster::{Roster, Seat};
use crate::locks::{Holder, Locks};

#[derive(Default)]
pub struct Notices {
    /// Those that are under way, by their numbers.
    posted: Mutex<BTreeMap<u64, Arc<Answers>>>,
    pub(super) owed: Owed,
}

/// Each notice has its own, so that an answer wakes no other.
#[derive(Default)]
struct Answers {
    /// Who sent it, if it is of a larger size.
    grown_by: Option<Incarnation>,
    ino: Option<Ino>,
    /// Has the file's lock, if the sender has been fenced.
    stand_in: Mutex<Option<Holder>>,
    /// Who has answered, and whether they heeded it.
    noted: Mutex<BTreeMap<Incarnation, bool>>,
    /// The file's neighbours that their kernels have. Each answer is added here first.
    kept: Mutex<Neighbours>,
    /// Those without a lease whose commit, or else whose fence, it waits for.
    owing: Mutex<BTreeSet<Incarnation>>,
    arrived: Signal,
}

impl Notices {
    /// Whether some kernel may still lack a size that this node has given a file. Its locks must stay until then.
    pub fn has_untold_size(&self, of: Incarnation) -> bool {
        // In this order, since a size is posted before it is paid.
        self.owed.is_by(of) || self.posted.lock().values().any(|answers| answers.grown_by == Some(of))
    }

    /// For a node that is fenced although a follower still lacks a size, before its `holder` departs. The follower may need
    /// any of its other locks, but that file's stays until the notice is over.
    pub fn keep_untold_files(&self, of: Incarnation, holder: Holder, locks: &Locks) {
        for answers in self.posted.lock().values().filter(|answers| answers.grown_by == Some(of)) {
            let stand_in = &mut *answers.stand_in.lock();
            *stand_in = stand_in.or_else(|| locks.stand_in(holder, answers.ino?));
        }
    }

    /// Whether a snapshot waits for this node, which has no lease and may have changes. It is then needed as a reader would need it.
    pub fn awaits_commit_of(&self, who: Incarnation) -> bool {
        let awaits =
            |it: &Arc<Answers>| it.owing.lock().contains(&who) && !it.noted.lock().contains_key(&who);
        self.posted.lock().values().any(awaits)
    }

    /// They are only in our own table, so the locks must not be spread meanwhile.
    pub fn has_stand_ins(&self) -> bool {
        self.posted.lock().values().any(|answers| answers.stand_in.lock().is_some())
    }

    pub fn note(&self, ticket: Ticket, who: Incarnation, is_heeded: bool, kept: Neighbours) {
        let Some(answers) = self.posted.lock().get(&ticket.number).cloned() else { return };
        let mut all_kept = answers.kept.lock();
        *all_kept = all_kept.with(kept);
        drop(all_kept);
        *answers.noted.lock().entry(who).or_default() |= is_heeded;
        answers.arrived.raise();
    }
}

/// A notice that is under way.
pub struct Posted {
    members: Arc<Members>,
    by: Incarnation,
    ticket: Ticket,
    notice: Notice,
    told: BTreeSet<Holder>,
    openers: Openers,
    answers: Arc<Answers>,
    /// Those that it may concern, with and without a lease.
    awaited: Vec<Incarnation>,
    lapsed: Vec<Incarnation>,
}

/// Who may have the file open.
enum Openers {
    /// Our own table says.
    Here,
    Asked(oneshot::Receiver<Vec<Incarnation>>),
    These(Vec<Incarnation>),
    All,
}

impl Drop for Posted {
    fn drop(&mut self) {
        self.members.notices.posted.lock().remove(&self.ticket.number);
        if let Some(stand_in) = self.answers.stand_in.lock().take() {
            self.members.locks.depart(&[stand_in]);
        }
    }
}

impl Posted {
    pub fn new(members: &Arc<Members>, roster: &Roster, by: Incarnation, ino: Ino, notice: Notice) -> Self {
        let (ticket, (told, awaited, lapsed)) =
            (Ticket { ino, number: members.env.random() }, Default::default());
        let grown_by = matches!(notice, Notice::Size(_)).then_some(by);
        let answers = Arc::new(Answers { grown_by, ino: Some(ino), ..Answers::default() });
        members.notices.posted.lock().insert(ticket.number, answers.clone());
        if let Notice::Size(size) = notice {
            members.notices.owed.pay(by, ino, size);
        }
        let openers = match &roster.lock_map {
            _ if notice.is_for_all() => Openers::All,
            Some(_) if matches!(notice, Notice::Overwriting(_)) => Openers::All,
            Some(map) => Openers::Asked(members.lock_servers.ask_for_openers(map.place_of(ino), ino)),
            None => Openers::Here,
        };
        let mut posted =
            Self { members: members.clone(), by, ticket, notice, told, openers, answers, awaited, lapsed };
        posted.tell(roster);
        posted
    }

    /// For a follower that says in its hello that it lacks these files' sizes. Nobody gets their locks until it has them.
    pub fn keep_until_retold(members: &Arc<Members>, roster: &Roster, inos: &[Ino]) {
        let posted = Self::new(members, roster, Incarnation(0), Ino::ROOT, Notice::Lost);
        *posted.answers.stand_in.lock() = Some(members.locks.stand_in_for_all(inos));
        drop(posted.see_through());
    }

    fn tell(&mut self, roster: &Roster) {
        let key = if matches!(self.notice, Notice::Overwriting(_)) { Key::watch } else { Key::open };
        let (openers, now) = (self.members.locks.holders_of(&key(self.ticket.ino)), self.members.env.now());
        let is_opener = |who: &Incarnation, seat: &Seat| match &self.openers {
            Openers::Here if let Some(list) = &seat.stood_in_with => {
                list.has(self.ticket.ino, Keeps::Contents)
            }
            Openers::Here => seat.undeclared || seat.holder.is_some_and(|holder| openers.contains(&holder)),
            Openers::Asked(_) => false,
            Openers::These(openers) => openers.contains(who),
            Openers::All => true,
        };
        let others = roster.seats.iter().filter(|(who, _)| **who != self.by);
        (self.awaited, self.lapsed) = Default::default();
        for (who, seat) in others.filter(|(who, seat)| is_opener(who, seat)) {
            let is_past = |stretch| now > roster.leases.end(*who, seat.last_heard, stretch);
            // Whatever its clock, it will know that it was away, and look at its open files by itself.
            let is_spared = !self.notice.is_for_all() && is_past(|lease| lease.saturating_mul(2));
            if let Some(holder) = seat.holder.filter(|holder| !is_spared && self.told.insert(*holder)) {
                let protocol = roster.outboxes.get(&holder).map_or(0, |outbox| outbox.protocol());
                roster.send(holder, &ToNode::Notice(self.ticket, self.notice.in_protocol(protocol)));
            }
            let lingers = || {
                matches!(
                    self.notice,
                    Notice::Size(_) | Notice::Lost | Notice::Wanted(Use::Writing | Use::Mapping)
                ) && self.members.wardens.lingers(*who, seat)
                    && !self.members.has_evicted(*who)
                    && (seat.guard.is_none() || self.members.kernel_files(*who).is_none_or(|list| list.has(self.ticket.ino, Keeps::Contents)))
                    // A guard keeps its files from others instead.
                    && !(self.notice == Notice::Lost && (seat.guard.is_some() || self.members.may_stand_in_for(*who, seat)))
            };
            let mut is_lapsed = is_past(|lease| lease) && !lingers();
            let may_write = |holder| roster.lock_map.is_some() || self.members.locks.may_write(holder);
            let may_have_changes = || {
                seat.forfeit != Forfeit::Inherited && (seat.undeclared || seat.holder.is_some_and(may_write))
            };
            if is_lapsed && self.notice.asks_for_commit() && !may_have_changes() {
                continue;
            } else if is_lapsed && self.notice.asks_for_commit() {
                *seat.commit_missed.lock() = Some(seat.last_heard);
            }
            if is_lapsed && self.notice == (Notice::Commit { is_binding: true }) {
                self.answers.owing.lock().insert(*who);
                is_lapsed = false;
            }
            if is_lapsed { &mut self.lapsed } else { &mut self.awaited }.push(*who);
        }
    }

    /// Sees it through, even if its sender goes: the commit that followed it may well be in.
    pub fn see_through(self) -> oneshot::Receiver<Reply> {
        let (env, (finish, reply)) = (self.members.env.clone(), oneshot::channel());
        env.detach(Lane::Prompt, async move { drop(finish.send(self.answered().await)) });
        reply
    }

    /// Waits no longer than `patience`, and gives those who haven't answered: with a lease, and without.
    pub(super) async fn unanswered_after(mut self, patience: Duration) -> [Vec<Incarnation>; 2] {
        let members = self.members.clone();
        if members.env.timeout(patience, self.wait()).await.is_err() {
            members.with_roster(|roster| self.tell(roster));
        }
        let noted = self.answers.noted.lock();
        [&self.awaited, &self.lapsed]
            .map(|all| all.iter().copied().filter(|who| !noted.contains_key(who)).collect())
    }

    /// Returns once each node that it may concern has answered, or has lost its lease. Such a node isn't fenced
    /// for this: it gets the notice when it wakes, or looks at all its files again when it reconnects.
    pub async fn answered(mut self) -> Reply {
        self.wait().await
    }

    async fn wait(&mut self) -> Reply {
        let members = self.members.clone();
        if let Openers::Asked(answer) = &mut self.openers {
            self.openers = answer.await.map_or(Openers::All, Openers::These);
            members.with_roster(|roster| self.tell(roster));
        }
        loop {
            let all_noted = self.answers.arrived.until(|| {
                let noted = self.answers.noted.lock();
                while self.awaited.pop_if(|who| noted.contains_key(who)).is_some() {}
                let is_unknown = !self.lapsed.is_empty()
                    && !matches!(self.notice, Notice::Wanted(_) | Notice::Overwriting(_));
                let is_heeded = || is_unknown || noted.values().any(|is_heeded| *is_heeded);
                self.awaited.is_empty().then(is_heeded)
            });
            match members.env.timeout(members.settings.heartbeat, all_noted).await {
                Ok(_) if self.notice.asks_for_commit() && self.lapsed.is_empty() => {
                    return Reply::Kept(Neighbours::default());
                }
                Ok(_) if self.notice.is_for_all() => {
                    // Nothing is known of a kernel whose node hasn't answered.
                    let kept = *self.answers.kept.lock();
                    return Reply::Kept(if self.lapsed.is_empty() { kept } else { Neighbours::ALL });
                }
                Ok(true) => return Reply::Done,
                Ok(false)
                    if matches!(self.notice, Notice::Wanted(Use::Writing | Use::Mapping))
                        && members.runs_unheard(self.ticket.ino, &self.lapsed) =>
                {
                    return Reply::Done;
                }
                Ok(false) => return Reply::Unheeded,
                Err(_) => members.with_roster(|roster| self.tell(roster)),
            }
        }
    }
}
