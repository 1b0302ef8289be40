//! The process that holds one node's clients. It outlives the node's mounts, and moves to each new one.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::calls::Place;
use super::client::{Client, Session};
use super::record::{Answer, Call, Group, Kind, Life, Recorder, SECOND, Sync, Time};
use crate::clock::Clock;
use crate::crew::{hear, say, start_own_session};

/// On each node, besides those that watch.
const CLIENTS: u8 = 2;
/// Each by a client of its own, since the kernel may go on answering for one and not the other.
const WATCHED: [Kind; 2] = [Kind::Time, Kind::Mapped];
/// How long a dead mount is watched, if the kernel goes on answering for it.
const WAKE: Duration = Duration::from_secs(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// How long a group is written.
const EPOCH: Time = 10 * SECOND;
const NODES_PER_SHELF: u32 = 4;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    pub run: String,
    pub seed: u64,
    /// On all machines together.
    pub nodes: u32,
    /// Pieces of work a second, likewise.
    pub rate: u64,
    /// Whether clients fill the volume.
    pub fill: bool,
    /// Whether workers have the preloaded library, and are killed and stopped too.
    pub is_preloaded: bool,
    pub clock: Clock,
    pub record: PathBuf,
}

impl Job {
    pub fn now(&self) -> Time {
        self.clock.now().as_micros() as Time
    }

    pub fn shelves(&self) -> u32 {
        self.nodes.div_ceil(NODES_PER_SHELF).max(3)
    }

    pub fn group_now(&self, shelf: u32) -> Group {
        Group { shelf, epoch: (self.now() / EPOCH) as u32 }
    }
}

/// A worker is told its [`Job`], node and mount, and starts. Then it is told, each time with `()`, to
/// stop and to audit.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// A sync that started at this time has succeeded.
    Synced(Time),
    StepDone,
    Failed(String),
}

pub fn tell(event: &Event) {
    if say(event).is_err() {
        std::process::exit(1);
    }
}

pub fn fail(why: &str) -> ! {
    tell(&Event::Failed(why.into()));
    std::process::exit(1)
}

pub fn run() -> Result<()> {
    start_own_session()?;
    let (job, node, mount): (Job, u32, PathBuf) = hear()?;
    let (worker, stop) = (Worker { job: &job, node, mount }, AtomicBool::new(false));
    let session = thread::scope(|scope| {
        scope.spawn(|| {
            hear::<()>().unwrap_or_else(|_| std::process::exit(1));
            stop.store(true, Relaxed);
        });
        worker.until_it_works(worker.mount(), |session| {
            thread::scope(|scope| {
                for index in 0..CLIENTS + WATCHED.len() as u8 {
                    let (worker, stop) = (&worker, &stop);
                    scope.spawn(move || worker.keep_busy(session, index, stop));
                }
            });
            Client::new(session, 0).sync()
        })
    });
    tell(&Event::StepDone);
    hear::<()>()?;
    worker.until_it_works(session, |session| worker.audit(session));
    tell(&Event::StepDone);
    // Until the others are done too, since a worker that exits is taken to have died.
    hear()
}

struct Worker<'a> {
    job: &'a Job,
    node: u32,
    mount: PathBuf,
}

impl<'a> Worker<'a> {
    /// Waits until there is a live mount, with the run's directory in it.
    fn mount(&self) -> Session<'a> {
        loop {
            // Which also gives each life a time of birth of its own.
            thread::sleep(Duration::from_millis(100));
            let Ok(place) = Place::open(&self.mount, self.job, self.node) else { continue };
            // The judge takes what another life has seen to be saved, and the last one may have had this very mount.
            if self.job.is_preloaded && place.call(Call::Sync(Sync::Mount), &mut None) != Answer::Done {
                continue;
            }
            let life = Life { node: self.node, born_ms: (self.job.now() / 1000) as u32 };
            let recorder = Recorder::create(&self.job.record, life)
                .unwrap_or_else(|error| fail(&format!("can't start a record: {error}")));
            return Session {
                job: self.job,
                life,
                place,
                recorder,
                last_serial: 0.into(),
                is_dead: false.into(),
            };
        }
    }

    fn until_it_works(&self, mut session: Session<'a>, work: impl Fn(&Session) -> bool) -> Session<'a> {
        while session.place.is_dead() || !work(&session) {
            if session.place.is_dead() {
                drop(session);
                session = self.mount();
            }
        }
        session
    }

    /// A client that is held up doesn't make up for it, so that the load never exceeds the rate.
    fn keep_busy(&self, session: &Session, index: u8, stop: &AtomicBool) {
        let mut client = Client::new(session, index);
        let clients = self.job.nodes * u32::from(CLIENTS);
        let watched = index.checked_sub(CLIENTS).map(|watcher| WATCHED[usize::from(watcher)]);
        let interval = if watched.is_some() {
            WATCH_INTERVAL
        } else {
            Duration::from_secs(clients.into()) / self.job.rate as u32
        };
        while !stop.load(Relaxed) && !session.is_dead.load(Relaxed) {
            let next = self.job.clock.now() + interval.mul_f64(client.random.random_range(0.0..2.0));
            match watched {
                Some(kind) => drop(client.watch(kind)),
                None => client.act(),
            }
            self.job.clock.sleep_until(next);
        }
        let end = self.job.clock.now() + WAKE;
        while !stop.load(Relaxed) && self.job.clock.now() < end && watched.is_some_and(|it| client.watch(it))
        {
            thread::sleep(interval);
        }
    }

    /// Looks at this node's share of all that was ever written. False if the mount dies first.
    fn audit(&self, session: &Session) -> bool {
        let (mut client, Job { nodes, .. }) = (Client::new(session, 0), self.job);
        let (shelves, epochs) = (self.job.shelves(), self.job.group_now(0).epoch + 1);
        let ours = |count| (self.node..count).step_by(*nodes as usize);
        ours(shelves).for_each(|shelf| client.audit_shelf(shelf));
        for index in ours(shelves * epochs).take_while(|_| !session.is_dead.load(Relaxed)) {
            client.audit_group(Group { shelf: index / epochs, epoch: index % epochs });
            // Which shows that we are getting somewhere.
            client.sync();
        }
        client.sync()
    }
}
