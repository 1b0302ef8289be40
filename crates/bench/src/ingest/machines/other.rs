//! The side of every machine but the first. It keeps its board up to date, and judges nothing.

use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};

use super::{Bulletin, Hello, Link, POLL, Phase, Reply, Usage, Welcome};
use crate::clock::Clock;
use crate::crew::Crew;
use crate::ingest::board::Board;
use crate::ingest::news::{Reporter, writers_on};
use crate::ingest::workload::Job;
use crate::ingest::{Args, NOTICE, PATIENCE, orders};
use crate::interrupt;
use crate::monitor::Monitor;
use crate::site::Site;

/// Sets the pace of the exchanges. It comes before the counters are read, so that they are passed on fresh.
const PAUSE: Duration = Duration::from_millis(10);
/// The first machine may have a large fill to survey before it answers.
const WELCOME_TIME: Duration = Duration::from_secs(3600);
const LOST: &str = "lost the first machine, which may have said why";

pub fn take_part(args: &Args, address: &str) -> Result<()> {
    let (job, site) = (args.job()?, Site::open(&args.site)?);
    let mut link = connect(address)?;
    link.send(&Hello { terms: args.terms(), nodes: job.local_nodes.clone() }).context(LOST)?;
    let (run, earlier) = link.receive::<Welcome>(WELCOME_TIME).context(LOST)?.map_err(|why| anyhow!(why))?;
    let nodes = job.local_nodes;
    let job = Job::new(run, job.seed, nodes.start, nodes.len() as u32, Some(job.nodes), job.shape)?;

    let board = Board::create(job.writers())?;
    let mut crew = Crew::start_via(args.site.via(), "ingest-worker", nodes.len())?;
    for worker in 0..nodes.len() {
        crew.tell(worker, &orders(args, &job, &site, &board, &earlier, worker))?;
    }
    let (mut reporter, mut meter) = (Reporter::new(&job), None);
    loop {
        let Bulletin { news, phase, lost } = link.receive(PATIENCE).context(LOST)?;
        news.iter().filter(|news| news.nodes != nodes).try_for_each(|news| news.post(&job, &board))?;
        reporter.note_heard(&board);
        lost.iter().flat_map(|nodes| writers_on(&job, nodes)).for_each(|writer| board.lose(writer));
        match phase {
            Some(Phase::Writing) => {
                let clock = Clock::starting_in(NOTICE);
                crew.tell_all(&clock)?;
                let monitor = Monitor::start(&site, crew.pids(), false);
                meter = Some(Meter { monitor, clock, seconds: 0, usage: Usage::default() });
                args.tell(&format!("Writing to {}. The first machine reports.", job.top_directory()));
            }
            Some(Phase::Audit) => crew.tell_all(&true)?,
            Some(Phase::Over) => return Ok(()),
            None => thread::sleep(PAUSE),
        }
        let usage = meter.as_mut().and_then(|meter| meter.read(args.secs));
        let events = crew.heard().map(|(worker, event)| (nodes.start as usize + worker, event)).collect();
        link.send(&Reply { events, news: reporter.news(&board), usage }).context(LOST)?;
    }
}

/// The machines may be started in any order.
fn connect(address: &str) -> Result<Link> {
    let began = Instant::now();
    loop {
        interrupt::check()?;
        match TcpStream::connect(address) {
            Err(_) if began.elapsed() < PATIENCE => thread::sleep(POLL),
            stream => {
                return stream
                    .and_then(Link::new)
                    .with_context(|| format!("can't reach the first machine at {address}"));
            }
        }
    }
}

/// Measures this machine's processes at the end of each second of the timed run.
struct Meter {
    monitor: Monitor,
    clock: Clock,
    seconds: u64,
    usage: Usage,
}

impl Meter {
    fn read(&mut self, window_secs: u64) -> Option<Usage> {
        let seconds = self.clock.now().as_secs().min(window_secs);
        if std::mem::replace(&mut self.seconds, seconds) == seconds {
            return None;
        }
        for (role, mib) in self.monitor.sample().rss_mib {
            let peak = self.usage.peak_rss_mib.entry(role).or_default();
            *peak = peak.max(mib);
        }
        self.usage.cpu_s = self.monitor.cpu_s();
        Some(self.usage.clone())
    }
}
