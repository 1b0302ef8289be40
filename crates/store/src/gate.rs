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
use shoal_env::{Instant, Mark, Signal};
use shoal_format::Term;
use shoal_format::limits::MAX_ADDRESS;
use shoal_format::nbd::error;
use shoal_format::release::Since;
use shoal_format::reservation::{Access, Answer, Control, Hello, Lead, Unwelcome, Written};
use shoal_format::witness::{Fork, Phase};
use tokio::sync::OwnedMutexGuard;

use crate::attendance::Attendance;
use crate::rounds::Rounds;
use crate::state::{Relatives, State};
use crate::{Refusal, Shared};

/// An answer waits no longer for a new leader. The link would begin to doubt the connection.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// How long a leader's hello waits for a closed disk, so that it is back as soon as that opens. Nodes are too many for that.
const OPENING_TIME: Duration = Duration::from_secs(2);

pub struct Gate {
    pub shared: Arc<Shared>,
    /// Whether a disk that becomes a volume's first gets a roster.
    pub keeps_roster: bool,
    /// Never held across I/O, so that confirming the lead never waits for the disk.
    pub inner: Mutex<Inner>,
    saves: Rounds,
    lead_taken: Signal,
    /// Held through each step of `opening`.
    pub stepping: tokio::sync::Mutex<()>,
    /// Raised after each step.
    pub changed: Signal,
    has_knocks: AtomicBool,
    pub has_had_writer: AtomicBool,
    /// Machines' keys wait while the first store is asked which are revoked.
    pub is_asking_for_keys: AtomicBool,
}

/// A change that nobody may hear of until it is saved, and what is then done along with it.
type Step = (Box<dyn Fn(&mut State) + Send>, Box<dyn FnOnce(&mut Inner) + Send>);

pub struct Inner {
    /// A change takes effect here at once, but its caller hears of it only when it is saved.
    pub state: State,
    pub relatives: Relatives,
    pub attendance: Attendance,
    /// For the next save.
    step: Option<Step>,
    /// A leader of this release is at work, so no earlier release will need to read the medium again.
    has_been_led: bool,
    /// A link lives for as long as it has a connection, or a write under way.
    links: BTreeMap<u64, Weak<Link>>,
    /// How many were alive when the dead were last cleared out.
    live_links: usize,
    /// Whose turn it is to claim.
    claimant: Weak<Link>,
}

pub struct Link {
    access: Access,
    is_witness: bool,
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

    pub fn link(&self) -> Weak<Link> {
        Arc::downgrade(&self.link)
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
    /// The disk is closed.
    pub fn new(shared: &Arc<Shared>, state: State, relatives: Relatives, keeps_roster: bool) -> Self {
        let phase = if state.rolled_back { Phase::Disproved } else { Phase::Vouching };
        let attendance = Attendance::new(phase, shared.env.random(), shared.env.now());
        let (step, has_been_led, links, live_links, claimant) = Default::default();
        let (saves, lead_taken, stepping, changed, has_knocks, has_had_writer, is_asking_for_keys) =
            Default::default();
        let inner = Mutex::new(Inner {
            state,
            relatives,
            attendance,
            step,
            has_been_led,
            links,
            live_links,
            claimant,
        });
        Self {
            shared: shared.clone(),
            keeps_roster,
            inner,
            saves,
            lead_taken,
            stepping,
            changed,
            has_knocks,
            has_had_writer,
            is_asking_for_keys,
        }
    }

    /// Opens a disk that has no roster.
    pub async fn boot(self: &Arc<Self>) -> Result<(), Refusal> {
        let (boot_id, now) = (self.shared.env.random(), self.shared.env.now());
        let change = move |state: &mut State| {
            state.begin_boot(boot_id);
            state.move_beat();
        };
        self.save_first(change, move |inner| inner.attendance.enter(Phase::Open, now)).await
    }

    pub async fn open(self: &Arc<Self>, hello: &Hello) -> Result<Session, Unwelcome> {
        // Observers too: what they saw of the copy would turn them against the original.
        if self.is_unclaimed_copy() && !(hello.is_witness && hello.access == Access::Observer) {
            return Err(Unwelcome::UnclaimedCopy);
        }
        let attempt = || self.inner.lock().open(hello, self.shared.env.now());
        let mut opened = attempt();
        if matches!((&opened, hello.access), (Err(Unwelcome::Closed), Access::Leader(_))) {
            let is_open = || self.inner.lock().attendance.phase == Phase::Open;
            let _ = self.shared.env.timeout(OPENING_TIME, self.changed.when(is_open)).await;
            opened = attempt();
        }
        match opened {
            Ok(_) if hello.access != Access::Observer && !self.has_had_writer.swap(true, SeqCst) => {
                self.changed.raise()
            }
            Err(Unwelcome::Fenced) => self.shared.env.mark(Mark::FencedIoRefused),
            Err(Unwelcome::RolledBack) => _ = self.save().await,
            _ => {}
        }
        opened
    }

    /// Whether the store's `--copy`, if it has one, lets the disk belong to this copy, or with `None` to the volume.
    pub fn may_belong_to(&self, copy: Option<&Fork>) -> bool {
        self.shared.declared_copy.get().is_none_or(|name| copy.is_some_and(|copy| copy.name == *name))
    }

    /// A blank disk may yet be added to the copy, and a first disk is kept closed by its witnesses.
    pub fn is_unclaimed_copy(&self) -> bool {
        let state = &self.inner.lock().state;
        state.roster.is_none() && state.past.now.flushes > 0 && !self.may_belong_to(state.copy.as_ref())
    }

    pub fn may_become_copy(&self, name: &str) -> bool {
        self.shared.declared_copy.get().is_some_and(|declared| declared == name)
            && !self.inner.lock().state.is_part_of_copy(name)
    }

    pub fn flushed(&self, flushes: u64) {
        self.inner.lock().state.past.now.flushes = flushes;
    }

    pub fn answer(&self, yes: bool) -> Answer {
        let traffic = *self.shared.traffic.lock();
        let Inner { state, attendance, .. } = &*self.inner.lock();
        let (progress, mut lead, written) = (state.past.now, state.lead.clone(), state.written);
        // A closed disk may be a snapshot, with its original's boot, and that one's leader would take us for its own store.
        lead.address.take_if(|_| attendance.phase != Phase::Open);
        Answer { progress, lead, yes, traffic, written, ..Answer::default() }
    }

    pub async fn control(self: Arc<Self>, session: Session, control: Control) -> Result<Answer, Refusal> {
        let (mut took_lead, mut victims, mut revoked) = (false, Vec::new(), Vec::new());
        let mut claimed = None;
        if let Control::LeadAfter(term, patience) = control {
            let replaced = self.lead_taken.when(|| self.inner.lock().state.lead.term > term);
            let _ = self.shared.env.timeout(patience.min(LONGEST_WAIT), replaced).await;
        }
        let control = match control {
            Control::Wrote(written) => return self.hear(&session, written).await,
            Control::Attend(report) => return self.attend(&session, report).await,
            Control::Claim(round, claim) => return self.claim(round, claim).await,
            Control::MayBecomeCopy(name) => return Ok(self.answer(self.may_become_copy(&name))),
            Control::MarkEnd if matches!(session.access(), Access::Leader(_)) => {
                session.check()?;
                let shared = self.shared.clone();
                self.shared.env.blocking(move || shared.must(|medium| medium.make_room_for_tail())).await?;
                // The end may be as the save before the last left it, so this takes two.
                self.save().await.map(|()| Control::MarkEnd)?
            }
            Control::HostRoom => {
                let medium = self.shared.medium.clone();
                let room = self.shared.env.blocking(move || medium.host_room()).await;
                return Ok(Answer {
                    host_room: shoal_format::release::Since(room.unwrap_or_default()),
                    ..self.answer(false)
                });
            }
            other => other,
        };
        let must_save = match &control {
            Control::Lead | Control::LeadAfter(..) | Control::ConfirmLead => false,
            Control::Revoke(keys) => !keys.is_empty(),
            Control::Claimed(new) => new.is_some(),
            _ => true,
        };
        {
            // Under the lock, so that a leader can't be deposed between the check and the change.
            let mut inner = self.inner.lock();
            session.check()?;
            let now = self.shared.env.now();
            // Not when it takes the lead, since it may yet find the earlier release running, and withdraw.
            inner.has_been_led |= matches!(control, Control::TakeJournal(_) | Control::Admit(_));
            let state = &mut inner.state;
            match control {
                Control::Lead | Control::LeadAfter(..) => {}
                Control::Wrote(_)
                | Control::Attend(_)
                | Control::Claim(..)
                | Control::MayBecomeCopy(_)
                | Control::HostRoom => {
                    unreachable!("it was answered")
                }
                Control::HasReached(progress) => {
                    let has_reached = state.past.has_reached(progress);
                    drop(inner);
                    return Ok(self.answer(has_reached));
                }
                Control::TakeTurnToClaim => {
                    if inner.claimant.strong_count() == 0 {
                        inner.claimant = session.link();
                    }
                    let has_turn = inner.claimant.ptr_eq(&session.link());
                    drop(inner);
                    return Ok(self.answer(has_turn));
                }
                Control::Knock => {
                    drop(inner);
                    self.has_knocks.store(true, SeqCst);
                    return Ok(self.answer(false));
                }
                Control::TakeLead { address, .. } | Control::FirstStore(address)
                    if address.len() > MAX_ADDRESS =>
                {
                    return Err(Refusal::Error(error::INVALID));
                }
                Control::TakeLead { term, address, seen, token } => {
                    took_lead = inner.take_lead(term, address, seen, token, now);
                    if !took_lead {
                        drop(inner);
                        return Ok(self.answer(false));
                    }
                    victims = inner.shut_out();
                }
                Control::Revoke(keys) if keys.is_empty() => revoked = self.shared.env.revocations().all(),
                Control::Claimed(new) => {
                    claimed = new.or(inner.relatives.claimed.take());
                    inner.relatives.claimed.clone_from(&claimed);
                }
                Control::Close if state.roster.is_some() => return Err(Refusal::Error(error::INVALID)),
                Control::Close => {
                    tracing::warn!("a claim has put another disk in this one's place");
                    state.rolled_back = true;
                    inner.hang_up();
                }
                _ if !matches!(session.access(), Access::Leader(_)) => {
                    return Err(Refusal::Error(error::NOT_PERMITTED));
                }
                Control::TakeJournal(found) => {
                    let is_whole = state.take_journal(found);
                    if !is_whole && state.roster.is_some() {
                        inner.attendance.enter(Phase::Disproved, now);
                    }
                    drop(inner);
                    return Ok(self.answer(is_whole));
                }
                Control::TakeKnocks => {
                    drop(inner);
                    return Ok(self.answer(self.has_knocks.swap(false, SeqCst)));
                }
                Control::Enlist(_, copy) if !self.may_belong_to(copy.as_ref()) => {
                    return Err(Refusal::Error(error::INVALID));
                }
                Control::Enlist(first_of, copy) => self.enlist(&mut inner, first_of, copy),
                Control::MarkEnd => {}
                Control::ConfirmLead => state.lead.beat += 1,
                Control::FirstStore(address) => inner.relatives.first_store = Some(address),
                Control::Resign => state.lead.address = None,
                Control::Admit(nodes) => state.admit(&nodes),
                Control::Revoke(keys) => {
                    state.revoked.extend(&keys);
                    revoked.extend(&state.revoked);
                    self.shared.env.revocations().add(keys);
                }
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
        if must_save && !revoked.is_empty() {
            self.have_revocations_noted().await;
        }
        if took_lead {
            self.lead_taken.raise();
        }
        Ok(Answer { revoked, claimed: Since(claimed), ..self.answer(took_lead) })
    }

    async fn hear(self: &Arc<Self>, session: &Session, written: Written) -> Result<Answer, Refusal> {
        let is_lacking = {
            let mut inner = self.inner.lock();
            // Or one that a restore has shut out would bring back what that gave up.
            if session.is_replaced() {
                return Err(Refusal::HangUp);
            }
            let is_lacking = inner.state.hear(written).is_err();
            if is_lacking {
                inner.shut(self.shared.env.now());
            }
            is_lacking
        };
        if is_lacking { self.save().await.and(Err(Refusal::HangUp)) } else { Ok(self.answer(false)) }
    }

    /// Saves a change, and only then lets it take effect, in the same moment as `then`. One runs at a time.
    pub async fn save_first(
        self: &Arc<Self>,
        change: impl Fn(&mut State) + Send + 'static,
        then: impl FnOnce(&mut Inner) + Send + 'static,
    ) -> Result<(), Refusal> {
        self.inner.lock().step = Some((Box::new(change), Box::new(then)));
        self.save().await.inspect(|()| self.changed.raise())
    }

    /// It happens even if nobody waits for it.
    pub fn save(self: &Arc<Self>) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let gate = self.clone();
        self.saves.join(&self.shared.env, move || {
            let (mut state, relatives, step, has_been_led) = {
                let mut inner = gate.inner.lock();
                (inner.state.clone(), inner.relatives.clone(), inner.step.take(), inner.has_been_led)
            };
            let boot = state.past.now.boot;
            step.iter().for_each(|(change, _)| change(&mut state));
            // An old copy that has merely been started must not seem to have anything that the true disk lacks.
            state.past.now.saves += u64::from(state.past.now.boot == boot);
            if has_been_led {
                gate.shared.must(|medium| medium.raise_version())?;
            }
            gate.shared.must(|medium| medium.save_state(&state.encode(&relatives)))?;
            let inner = &mut *gate.inner.lock();
            if let Some((change, then)) = step {
                change(&mut inner.state);
                then(inner);
            }
            inner.state.past.now.saves = state.past.now.saves;
            Ok(())
        })
    }
}

impl Inner {
    fn open(&mut self, hello: &Hello, now: Instant) -> Result<Session, Unwelcome> {
        let vouched = hello.seen.map_or(Ok(()), |seen| self.state.vouch_for(seen));
        let vouched = vouched.and_then(|()| hello.written.map_or(Ok(()), |written| self.state.hear(written)));
        if vouched == Err(Unwelcome::RolledBack) {
            self.shut(now);
        }
        vouched?;
        let is_witness = hello.is_witness && hello.access == Access::Observer;
        if self.state.rolled_back && !is_witness {
            return Err(Unwelcome::RolledBack);
        }
        if self.attendance.phase != Phase::Open && hello.access != Access::Observer {
            return Err(Unwelcome::Closed);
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
            Arc::new(Link { access: hello.access, is_witness, fenced, attempt, connection, turn })
        });
        self.links.insert(hello.link, Arc::downgrade(&link));
        // A hello that was delayed in the network replaces nothing, and its session is born dead.
        link.replace_connection(hello.attempt);
        Ok(Session { link, attempt: hello.attempt })
    }

    /// On a first disk, only a member of the roster may, and only while that is open.
    fn take_lead(
        &mut self,
        term: Term,
        address: String,
        seen: Option<Lead>,
        token: u64,
        now: Instant,
    ) -> bool {
        let call = self.attendance.call(&self.state, now);
        let Some(member) = call.map_or(Some(None), |call| call.may_lead(&address)) else { return false };
        let took_lead = self.state.take_lead(term, address, seen, token);
        if let Some(roster) = self.state.roster.as_mut().filter(|_| took_lead) {
            roster.leader = member;
        }
        took_lead
    }

    /// The disk has been shown to be rolled back. Gives whether that is news, which the caller must save.
    pub fn shut(&mut self, now: Instant) -> bool {
        let is_news = !std::mem::replace(&mut self.state.rolled_back, true);
        if is_news {
            tracing::error!("a client has seen this disk further on: {}", Unwelcome::RolledBack);
            self.hang_up();
            if !self.attendance.phase.is_overruling() {
                self.attendance.enter(Phase::Disproved, now);
            }
        }
        is_news
    }

    /// Ends the connections of all but witnesses.
    pub fn hang_up(&self) {
        let links = self.links.values().filter_map(Weak::upgrade);
        links.filter(|link| !link.is_witness).for_each(|link| link.replace_connection(u64::MAX));
    }

    /// Fails the checks of all links that the state no longer allows, and returns them.
    fn shut_out(&self) -> Vec<Arc<Link>> {
        let links = self.links.values().filter_map(Weak::upgrade);
        let victims: Vec<_> = links.filter(|link| !self.state.allows(link.access)).collect();
        victims.iter().for_each(|link| link.fenced.store(true, SeqCst));
        victims
    }
}
