//! The first machine's side: all the run's workers, on whichever machine, as if they were its own.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use super::{Bulletin, Hello, LOST_TIME, Link, POLL, Phase, Reply, Usage, Welcome};
use crate::clock::Clock;
use crate::crew::{Crew, frame};
use crate::ingest::board::{Board, Stage};
use crate::ingest::earlier::Earlier;
use crate::ingest::news::{News, Reporter, writers_on};
use crate::ingest::tally::Latencies;
use crate::ingest::worker::Event;
use crate::ingest::workload::Job;
use crate::ingest::{Args, NOTICE, PATIENCE};
use crate::interrupt;

/// A machine says hello as soon as it has connected. Anything else is a stranger.
const HELLO_TIME: Duration = Duration::from_secs(10);

/// A node's number and what its worker said, which is `None` if it has exited.
type Heard = (usize, Option<Event>);

pub struct Team {
    /// This machine's workers, whose nodes are numbered from 0.
    pub crew: Crew<Event>,
    others: Vec<Machine>,
    job: Job,
    board: Arc<Board>,
    reporter: Reporter,
    /// From the last exchange: news for the other machines, and events that wait for the next.
    news: Vec<News>,
    unsettled: Vec<Heard>,
    settled: VecDeque<Heard>,
    /// Since the start.
    exchanges: Latencies,
    start_spread: Option<Duration>,
    clock: Option<Clock>,
    /// These are no longer among the `others`.
    pub lost: Vec<Lost>,
}

#[derive(Debug, Serialize)]
pub struct Lost {
    pub nodes: Range<u32>,
    /// When it was last asked for its news.
    pub at_s: f64,
    pub why: String,
    #[serde(skip)]
    usage: Usage,
}

pub struct Machine {
    link: Link,
    nodes: Range<u32>,
    usage: Usage,
}

/// How closely the machines kept in touch.
pub struct Contact {
    pub exchanges: Latencies,
    /// No machine's clock was started later than this after the first's.
    pub start_spread: Option<Duration>,
    /// Of each other machine.
    pub usages: Vec<Usage>,
    pub lost: Vec<Lost>,
}

pub fn listen(address: &str) -> Result<TcpListener> {
    let listener = TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Waits until every node of the job is on some machine.
pub fn gather(listener: &TcpListener, args: &Args, job: &Job) -> Result<Vec<Machine>> {
    let (mut machines, began) = (Vec::new(), Instant::now());
    let mut is_here: Vec<_> = (0..job.nodes).map(|node| job.local_nodes.contains(&node)).collect();
    while let Some(absent) = is_here.iter().position(|is_here| !is_here) {
        interrupt::check()?;
        ensure!(began.elapsed() < PATIENCE, "no machine has come with node {absent} in {PATIENCE:?}");
        let mut link = match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(POLL);
                continue;
            }
            accepted => Link::new(accepted?.0)?,
        };
        let Ok(Hello { terms, nodes }) = link.receive(HELLO_TIME) else { continue };
        let places =
            is_here.get_mut(nodes.start as usize..nodes.end as usize).filter(|all| !all.contains(&true));
        let why = match places {
            _ if terms != args.terms() => {
                format!("the machine with nodes {nodes:?} was given {terms}, but the first {}", args.terms())
            }
            None => format!("nodes {nodes:?} overlap another machine's; check --first-node"),
            Some(places) => {
                places.fill(true);
                machines.push(Machine { link, nodes, usage: Usage::default() });
                continue;
            }
        };
        drop(link.send(&Welcome::Err(why.clone())));
        bail!(why);
    }
    Ok(machines)
}

/// Lets the machines start their workers.
pub fn welcome(machines: &mut [Machine], job: &Job, earlier: &[Earlier]) -> Result<()> {
    let welcome = frame(&Welcome::Ok((job.run.clone(), earlier.to_vec())))?;
    machines
        .iter_mut()
        .try_for_each(|machine| machine.link.send_frame(&welcome).with_context(|| lost(&machine.nodes)))
}

impl Team {
    pub fn new(crew: Crew<Event>, others: Vec<Machine>, job: Job, board: Arc<Board>) -> Self {
        let (news, unsettled, settled, exchanges, start_spread, clock, lost) = Default::default();
        let reporter = Reporter::new(&job);
        Self {
            crew,
            others,
            job,
            board,
            reporter,
            news,
            unsettled,
            settled,
            exchanges,
            start_spread,
            clock,
            lost,
        }
    }

    /// The next word from any worker. Waits only briefly. Other machines hear news only while this is called.
    pub fn listen(&mut self) -> Result<Option<Heard>> {
        if self.others.is_empty() && self.lost.is_empty() {
            return self.crew.listen();
        }
        if self.settled.is_empty() {
            if self.others.is_empty() {
                self.unsettled.extend(self.crew.listen()?);
            }
            self.exchange(None)?;
        }
        Ok(self.settled.pop_front())
    }

    /// Each machine starts a clock of its own when it hears of this.
    pub fn start(&mut self) -> Result<Clock> {
        let (began, clock) = (Instant::now(), Clock::starting_in(NOTICE));
        self.crew.tell_all(&clock)?;
        if !self.others.is_empty() {
            self.exchange(Some(Phase::Writing))?;
            self.start_spread = Some(began.elapsed());
        }
        self.clock = Some(clock);
        Ok(clock)
    }

    /// When every worker has finished writing, and so every board shows all that was done.
    pub fn audit(&mut self, is_wanted: bool) -> Result<()> {
        self.crew.tell_all(&is_wanted)?;
        if self.others.is_empty() { Ok(()) } else { self.exchange(Some(Phase::Audit)) }
    }

    pub fn disband(mut self) -> Result<Contact> {
        self.broadcast(Some(Phase::Over))?;
        let usages = self.others.into_iter().map(|machine| machine.usage);
        let usages = usages.chain(self.lost.iter().map(|lost| lost.usage.clone())).collect();
        Ok(Contact { exchanges: self.exchanges, start_spread: self.start_spread, usages, lost: self.lost })
    }

    /// A machine that can't be told won't answer either.
    fn broadcast(&mut self, phase: Option<Phase>) -> Result<()> {
        self.news.push(self.reporter.news(&self.board));
        let lost = self.lost.iter().map(|lost| lost.nodes.clone()).collect();
        let bulletin = frame(&Bulletin { news: std::mem::take(&mut self.news), phase, lost })?;
        self.others.iter_mut().for_each(|machine| drop(machine.link.send_frame(&bulletin)));
        Ok(())
    }

    fn exchange(&mut self, phase: Option<Phase>) -> Result<()> {
        let began = Instant::now();
        // All these operations had ended before any machine reads the counters that it is about to send.
        let mut ended = std::mem::take(&mut self.unsettled);
        ended.extend(self.crew.heard());
        self.broadcast(phase)?;
        let (asked, at) = (Instant::now(), self.clock.map(Clock::now));
        let patience = if at.is_some() { LOST_TIME } else { PATIENCE };
        for mut machine in std::mem::take(&mut self.others) {
            match (machine.link.receive(patience.saturating_sub(asked.elapsed())), at) {
                (Ok(Reply { events, news, usage }), _) => {
                    news.post(&self.job, &self.board)?;
                    self.news.push(news);
                    self.unsettled.extend(events);
                    machine.usage = usage.unwrap_or(machine.usage);
                    self.others.push(machine);
                }
                (Err(error), None) => return Err(error).context(lost(&machine.nodes)),
                (Err(error), Some(at)) => {
                    interrupt::check()?;
                    let Machine { nodes, usage, .. } = machine;
                    shoal_cluster::say(format_args!("shoal: {}: {error}; going on without it", lost(&nodes)));
                    writers_on(&self.job, &nodes).for_each(|writer| self.board.lose(writer));
                    self.lost.push(Lost { nodes, at_s: at.as_secs_f64(), why: error.to_string(), usage });
                }
            }
        }
        if self.start_spread.is_some() && !self.others.is_empty() {
            self.exchanges.record(Duration::ZERO, began.elapsed());
        }

        for (node, event) in &mut ended {
            let Some(bounds) = event.as_mut().and_then(Event::bounds_mut) else { continue };
            // Of the writers on its own machine, the worker knew exactly.
            let lost = || self.lost.iter().map(|lost| &lost.nodes);
            let mut machines = self.others.iter().map(|machine| &machine.nodes).chain(lost());
            let own = machines.find(|nodes| nodes.contains(&(*node as u32))).unwrap_or(&self.job.local_nodes);
            for writer in (0..self.job.writers()).filter(|&writer| !own.contains(&self.job.node_of(writer))) {
                bounds.possible[writer as usize] = self.board.progress(writer, Stage::Begun);
            }
            // Nobody knows how many more files these wrote. The worker may not have heard of their loss.
            for writer in lost().filter(|nodes| *nodes != own).flat_map(|nodes| writers_on(&self.job, nodes))
            {
                let (sure, saved) =
                    (&mut bounds.sure[writer as usize], self.board.progress(writer, Stage::Synced));
                (sure.files, sure.changes) = (sure.files.min(saved.files), sure.changes.min(saved.changes));
                bounds.possible[writer as usize].files = u64::MAX;
            }
        }
        self.settled.extend(ended);
        Ok(())
    }
}

fn lost(nodes: &Range<u32>) -> String {
    format!("lost the machine with nodes {nodes:?}")
}
