//! Decides whose I/O may land, and makes sure that nobody else's does.
//!
//! A check before a write isn't enough: the write could be on a thread that hasn't run yet when the
//! fence returns. So each link has a *turn*. A write takes the turn, then checks, and holds the turn
//! until it has landed. A fence first makes the check fail, and then waits for the turn. A link's
//! connections share its turn, which in the same way puts an old one's last write before a new one's first.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use shoal_env::{Mark, Signal};
use shoal_format::limits::MAX_ADDRESS;
use shoal_format::nbd::error;
use shoal_format::reservation::{Access, Answer, Control, Hello, Unwelcome, Written};
use tokio::sync::OwnedMutexGuard;

use crate::rounds::Rounds;
use crate::state::State;
use crate::{Refusal, Shared};

/// An answer waits no longer for a new leader. The link would begin to doubt the connection.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub struct Gate {
    shared: Arc<Shared>,
    /// Never held across I/O, so that confirming the lead never waits for the disk.
    inner: Mutex<Inner>,
    saves: Rounds,
    lead_taken: Signal,
    pub is_outdated: AtomicBool,
    pub has_later_id: AtomicBool,
    pub has_new_batch: AtomicBool,
    has_knocks: AtomicBool,
}

struct Inner {
    /// A change takes effect here at once, but its caller hears of it only when it is saved.
    state: State,
    /// A link lives for as long as it has a connection, or a write under way.
    links: BTreeMap<u64, Weak<Link>>,
    /// How many were alive when the dead were last cleared out.
    live_links: usize,
}

struct Link {
    access: Access,
    fenced: AtomicBool,
    /// That of the one connection that may still do I/O.
    attempt: AtomicU64,
    connection: AtomicWaker,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Link {
    fn replace_connection(&self, attempt: u64) {
        if self.attempt.fetch_max(attempt, SeqCst) < attempt {
            self.connection.wake();
        }
    }
}

/// One connection's right to do I/O.
#[derive(Clone)]
pub struct Session {
    link: Arc<Link>,
    attempt: u64,
}

/// While this is held, no fence of its link returns.
pub struct Turn {
    _guard: OwnedMutexGuard<()>,
    _link: Arc<Link>,
}

impl Session {
    pub fn access(&self) -> Access {
        self.link.access
    }

    pub fn check(&self) -> Result<(), Refusal> {
        match (self.is_replaced(), self.link.fenced.load(SeqCst)) {
            (true, _) => Err(Refusal::HangUp),
            (_, true) => Err(Refusal::Error(error::FENCED)),
            _ => Ok(()),
        }
    }

    pub fn is_replaced(&self) -> bool {
        self.link.attempt.load(SeqCst) != self.attempt
    }

    /// Has `waker` woken when a newer connection replaces this one.
    pub fn watch(&self, waker: &Waker) {
        if !self.is_replaced() {
            self.link.connection.register(waker);
        }
    }

    pub async fn take_turn(&self) -> Result<Turn, Refusal> {
        let guard = self.link.turn.clone().lock_owned().await;
        self.check()?;
        Ok(Turn { _guard: guard, _link: self.link.clone() })
    }
}

impl Gate {
    pub fn new(shared: &Arc<Shared>, state: State) -> Self {
        let inner = Mutex::new(Inner { state, links: BTreeMap::new(), live_links: 0 });
        Self {
            shared: shared.clone(),
            inner,
            saves: Rounds::default(),
            lead_taken: Signal::default(),
            is_outdated: false.into(),
            has_later_id: false.into(),
            has_new_batch: false.into(),
            has_knocks: false.into(),
        }
    }

    pub async fn open(self: &Arc<Self>, hello: &Hello) -> Result<Session, Unwelcome> {
        let opened = self.inner.lock().open(hello);
        match opened {
            Err(Unwelcome::Fenced) => self.shared.env.mark(Mark::FencedIoRefused),
            Err(Unwelcome::RolledBack) => _ = self.save().await,
            _ => {}
        }
        opened
    }

    pub fn flushed(&self, flushes: u64) {
        self.inner.lock().state.progress.flushes = flushes;
    }

    pub fn answer(&self, yes: bool) -> Answer {
        let traffic = *self.shared.traffic.lock();
        let state = &self.inner.lock().state;
        Answer { progress: state.progress, lead: state.lead.clone(), yes, traffic, written: state.written }
    }

    pub async fn control(self: Arc<Self>, session: Session, control: Control) -> Result<Answer, Refusal> {
        let (mut took_lead, mut victims) = (false, Vec::new());
        if let Control::LeadAfter(term, patience) = control {
            let replaced = self.lead_taken.when(|| self.inner.lock().state.lead.term > term);
            let _ = self.shared.env.timeout(patience.min(LONGEST_WAIT), replaced).await;
        }
        if let Control::Wrote(written) = control {
            self.has_new_batch.fetch_or(matches!(session.access(), Access::Leader(_)), SeqCst);
            return self.hear(written).await;
        }
        let must_save = !matches!(control, Control::Lead | Control::LeadAfter(..) | Control::ConfirmLead);
        {
            // Under the lock, so that a leader can't be deposed between the check and the change.
            let mut inner = self.inner.lock();
            session.check()?;
            let state = &mut inner.state;
            match control {
                Control::Lead | Control::LeadAfter(..) | Control::Wrote(_) => {}
                Control::HasReached(progress) => {
                    let has_reached = state.has_reached(progress);
                    drop(inner);
                    return Ok(self.answer(has_reached));
                }
                Control::IsOutdated => {
                    drop(inner);
                    return Ok(self.answer(self.is_outdated.load(SeqCst)));
                }
                Control::HasLaterId => {
                    drop(inner);
                    return Ok(
                        self.answer(self.has_later_id.load(SeqCst) && !self.has_new_batch.load(SeqCst))
                    );
                }
                Control::Knock => {
                    drop(inner);
                    self.has_knocks.store(true, SeqCst);
                    return Ok(self.answer(false));
                }
                Control::TakeLead { address, .. } if address.len() > MAX_ADDRESS => {
                    return Err(Refusal::Error(error::INVALID));
                }
                Control::TakeLead { term, address, seen, token } => {
                    took_lead = state.take_lead(term, address, seen, token);
                    if !took_lead {
                        drop(inner);
                        return Ok(self.answer(false));
                    }
                    victims = inner.shut_out();
                }
                _ if !matches!(session.access(), Access::Leader(_)) => {
                    return Err(Refusal::Error(error::NOT_PERMITTED));
                }
                Control::TakeJournal(found) => {
                    let is_whole = state.take_journal(found);
                    drop(inner);
                    return Ok(self.answer(is_whole));
                }
                Control::TakeKnocks => {
                    drop(inner);
                    return Ok(self.answer(self.has_knocks.swap(false, SeqCst)));
                }
                Control::ConfirmLead => state.lead.beat += 1,
                Control::Resign => state.lead.address = None,
                Control::Admit(nodes) => state.admit(&nodes),
                Control::Fence(nodes) => {
                    state.fence(&nodes);
                    victims = inner.shut_out();
                }
            }
        }
        // A repeat that changed nothing waits too: the call that did may not have got this far.
        if must_save {
            let saved = self.save();
            for victim in victims {
                drop(victim.turn.lock().await);
            }
            saved.await?;
        }
        if took_lead {
            self.lead_taken.raise();
        }
        Ok(self.answer(took_lead))
    }

    async fn hear(self: &Arc<Self>, written: Written) -> Result<Answer, Refusal> {
        if self.inner.lock().state.hear(written).is_ok() {
            return Ok(self.answer(false));
        }
        self.inner.lock().shut();
        self.save().await.and(Err(Refusal::HangUp))
    }

    fn save(self: &Arc<Self>) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let gate = self.clone();
        self.saves.join(&self.shared.env, move || {
            let mut state = gate.inner.lock().state.clone();
            state.progress.saves += 1;
            gate.shared.must(|medium| medium.save_state(&state.encode()))?;
            gate.inner.lock().state.progress.saves = state.progress.saves;
            Ok(())
        })
    }
}

impl Inner {
    fn open(&mut self, hello: &Hello) -> Result<Session, Unwelcome> {
        let vouched = hello.seen.map_or(Ok(()), |seen| self.state.vouch_for(seen));
        let vouched = vouched.and_then(|()| hello.written.map_or(Ok(()), |written| self.state.hear(written)));
        if vouched == Err(Unwelcome::RolledBack) {
            self.shut();
        }
        vouched?;
        if self.state.rolled_back {
            return Err(Unwelcome::RolledBack);
        }
        if !self.state.allows(hello.access) {
            return Err(Unwelcome::Fenced);
        }
        if self.links.len() > 2 * self.live_links {
            self.links.retain(|_, link| link.strong_count() > 0);
            self.live_links = self.links.len();
        }
        let link = self.links.get(&hello.link).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (fenced, attempt, connection, turn) = Default::default();
            Arc::new(Link { access: hello.access, fenced, attempt, connection, turn })
        });
        self.links.insert(hello.link, Arc::downgrade(&link));
        // A hello that was delayed in the network replaces nothing, and its session is born dead.
        link.replace_connection(hello.attempt);
        Ok(Session { link, attempt: hello.attempt })
    }

    /// The disk has been shown to be rolled back.
    fn shut(&mut self) {
        if !std::mem::replace(&mut self.state.rolled_back, true) {
            tracing::error!("a client has seen this disk further on: {}", Unwelcome::RolledBack);
            self.links.values().filter_map(Weak::upgrade).for_each(|link| link.replace_connection(u64::MAX));
        }
    }

    /// Fails the checks of all links that the state no longer allows, and returns them.
    fn shut_out(&self) -> Vec<Arc<Link>> {
        let links = self.links.values().filter_map(Weak::upgrade);
        let victims: Vec<_> = links.filter(|link| !self.state.allows(link.access)).collect();
        victims.iter().for_each(|link| link.fenced.store(true, SeqCst));
        victims
    }
}
