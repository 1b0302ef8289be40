//! What a client chooses to do next. It judges nothing: every call and answer goes to the record.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::calls::Place;
use super::item::{Facet, Item, Phase, Stage};
use super::record::{Answer, Call, Group, Kind, Life, Recorder, Register, Sync, Value};
use super::worker::{Event, Job, tell};

/// A mount that its clients have open.
pub struct Session<'a> {
    pub job: &'a Job,
    pub life: Life,
    pub place: Place,
    pub recorder: Recorder,
    pub last_serial: AtomicU32,
    pub is_dead: AtomicBool,
}

pub struct Client<'a> {
    session: &'a Session<'a>,
    index: u8,
    pub random: SmallRng,
    locked: Option<File>,
    /// Our items, each with its stage, in the order in which they are to go on.
    growing: VecDeque<(Item, Stage)>,
    /// What we last read from the tag register of each shelf.
    tags_read: HashMap<u32, Value>,
}

impl<'a> Client<'a> {
    pub fn new(session: &'a Session, index: u8) -> Self {
        let seed = session.job.seed ^ Value { life: session.life, serial: index.into() }.noise(0);
        let random = SmallRng::seed_from_u64(seed);
        Self { session, index, random, locked: None, growing: VecDeque::new(), tags_read: HashMap::new() }
    }

    /// One piece of work, of a few calls.
    pub fn act(&mut self) {
        let shelf = self.shelf();
        let register = Register {
            shelf,
            kind: self.pick(&[Kind::Data, Kind::Time, Kind::Name, Kind::Tag, Kind::Mapped]),
        };
        match self.random.random_range(0..100) {
            // Only a directory's later files go through a ring.
            0..10 if self.session.job.is_preloaded => (0..4).for_each(|_| self.start_item(shelf)),
            0..10 => {
                let shelf = self.shelf();
                self.start_item(shelf)
            }
            10..35 => self.grow_item(),
            35..47 => drop(self.sync()),
            47..57 => drop(self.call(Call::Write { register, value: self.fresh(), after: None })),
            57..69 => drop(self.call(Call::Read(register))),
            69..73 => self.find(shelf),
            73..77 => self.count(Register { shelf, kind: Kind::Counter }),
            77..82 => drop(self.call(Call::Append(self.session.job.group_now(shelf), self.fresh()))),
            _ => self.look(shelf),
        }
        if self.session.job.fill && self.random.random_ratio(1, 10) {
            let is_emptying = self.session.job.group_now(shelf).epoch % 3 == 2;
            self.call(if is_emptying { Call::Release } else { Call::Hoard });
        }
        if self.random.random_ratio(1, 25) {
            self.count(Register { shelf, kind: Kind::Stored });
        }
        if self.random.random_ratio(1, 20) {
            self.sync();
        }
    }

    /// Asks only what the kernel may answer from its cache, and so goes on when the node is paused.
    pub fn watch(&mut self, kind: Kind) -> bool {
        matches!(self.call(Call::Read(Register { shelf: self.home(), kind })), Answer::Value(_))
    }

    pub fn sync(&mut self) -> bool {
        let form = self.pick(&[
            Sync::File,
            Sync::Data,
            Sync::Directory,
            Sync::Write,
            self.session.place.platform.syncfs(),
        ]);
        let start = self.session.job.now();
        let synced = match self.call(Call::Sync(form)) {
            // The write under `O_SYNC` found no space.
            Answer::Full => self.call(Call::Sync(Sync::File)) == Answer::Done,
            answer => answer == Answer::Done,
        };
        let synced = synced && (form != Sync::UnheardMount || !self.session.place.is_dead());
        if synced {
            tell(&Event::Synced(start));
        }
        synced
    }

    /// Looks at all that is in `group`, in every way.
    pub fn audit_group(&mut self, group: Group) {
        self.call(Call::ReadLog(group));
        for phase in [None, Some(Phase::Early), Some(Phase::Late)] {
            self.insist(Call::Search(Some(group), phase));
        }
        let Answer::Items(items) = self.call(Call::List(group)) else { return };
        for (item, name) in items {
            for facet in [Facet::Contents, Facet::Phase, Facet::Links] {
                self.call(Call::Inspect { item, name, facet });
            }
        }
    }

    pub fn audit_shelf(&mut self, shelf: u32) {
        for kind in [Kind::Data, Kind::Time, Kind::Name, Kind::Counter, Kind::Mapped, Kind::Stored] {
            self.call(Call::Read(Register { shelf, kind }));
        }
        self.find(shelf);
        if shelf == 0 {
            self.insist(Call::Search(None, Some(Phase::Late)));
        }
    }

    fn start_item(&mut self, shelf: u32) {
        let item = Item { group: self.session.job.group_now(shelf), id: self.fresh() };
        let steps = [Stage::Created, Stage::Written, Stage::Grouped, Stage::Tagged];
        if steps.into_iter().all(|stage| self.call(Call::Advance(item, stage)) == Answer::Done) {
            self.growing.push_back((item, Stage::Tagged));
        }
    }

    /// Some are left at each stage, and over half are deleted in the end.
    fn grow_item(&mut self) {
        let Some((item, mut stage)) = self.growing.pop_front() else { return };
        for _ in 0..self.random.random_range(1..=5) {
            let Some(next) = stage.next().filter(|_| !self.random.random_ratio(1, 18)) else { return };
            if self.call(Call::Advance(item, next)) != Answer::Done {
                return;
            }
            stage = next;
        }
        self.growing.push_back((item, stage));
    }

    fn find(&mut self, shelf: u32) {
        let register = Register { shelf, kind: Kind::Tag };
        let Answer::Value(value) = self.call(Call::Read(register)) else { return };
        self.call(Call::Find { register, value, outdated: false });
        if let Some(value) = self.tags_read.insert(shelf, value).filter(|&earlier| earlier != value) {
            self.call(Call::Find { register, value, outdated: true });
        }
    }

    fn count(&mut self, register: Register) {
        if self.call(Call::Lock(register)) == Answer::Done
            && let Answer::Value(found) = self.call(Call::Read(register))
        {
            // Gives faults a chance to catch a node that has the lock, and nothing else to lose.
            if self.random.random_ratio(1, 8) && self.sync() {
                std::thread::sleep(Duration::from_millis(self.random.random_range(0..400)));
            }
            self.call(Call::Write { register, value: self.fresh(), after: Some(found) });
            if self.random.random() {
                self.sync();
            }
        }
        self.locked = None;
    }

    /// Mostly at a group that is being written, or just was.
    fn look(&mut self, shelf: u32) {
        let mut group = self.session.job.group_now(shelf);
        let reach = self.pick(&[0, 0, 1, 2, group.epoch]).min(group.epoch);
        group.epoch -= self.random.random_range(0..=reach);
        let search = |phase| Call::Search(Some(group), phase);
        let (early, late) = (search(Some(Phase::Early)), search(Some(Phase::Late)));
        let call = self.pick(&[Call::List(group), Call::ReadLog(group), search(None), early, late]);
        let Answer::Items(items) = self.call(call) else { return };
        if let Some(&(item, name)) = items.choose(&mut self.random) {
            for _ in 0..2 {
                let facet = self.pick(&[Facet::Size, Facet::Links, Facet::Contents, Facet::Phase]);
                self.call(Call::Inspect { item, name, facet });
            }
        }
    }

    /// A few nodes share each shelf, and all visit the others now and then: the first most of all.
    fn shelf(&mut self) -> u32 {
        match self.random.random_range(0..100) {
            0..2 => 0,
            2..20 => self.random.random_range(0..self.session.job.shelves()),
            _ => self.home(),
        }
    }

    fn home(&self) -> u32 {
        self.session.life.node % self.session.job.shelves()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())]
    }

    fn fresh(&self) -> Value {
        Value { life: self.session.life, serial: self.session.last_serial.fetch_add(1, Relaxed) + 1 }
    }

    fn insist(&mut self, search: Call) {
        while self.call(search) == Answer::Retry {}
    }

    fn call(&mut self, call: Call) -> Answer {
        let Session { job, place, recorder, is_dead, .. } = self.session;
        let keep = |written: std::io::Result<()>| {
            written.unwrap_or_else(|error| super::worker::fail(&format!("can't keep the record: {error}")))
        };
        keep(recorder.sent(self.index, job.now(), call));
        let answer = place.call(call, &mut self.locked);
        keep(recorder.got(self.index, job.now(), answer.clone()));
        if matches!(answer, Answer::Failed(_)) {
            // A node that has lost changes mustn't vouch for them, so this is the moment to ask it to.
            if !matches!(call, Call::Sync(_)) {
                self.sync();
            }
            is_dead.fetch_or(place.is_dead(), Relaxed);
        }
        answer
    }
}
