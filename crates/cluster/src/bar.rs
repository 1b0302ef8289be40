//! Shows how long work is getting on. Unless standard error is a terminal it writes nothing, except
//! that a long check writes a line now and then. Once it is dropped it leaves nothing on the screen.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use nix::time::{ClockId, clock_gettime};
use shoal_check::Progress;

const TICK: Duration = Duration::from_millis(100);
/// Between the lines that a check writes to a log.
const LINE_INTERVAL: Duration = Duration::from_secs(30);

pub struct Bar(ProgressBar);

impl Bar {
    pub fn of(doing: impl ToString, steps: usize) -> Self {
        let template = "{spinner} {msg} {bar:20} {human_pos}/{human_len}, {elapsed} gone, {eta} left";
        Self::start(ProgressBar::new(steps as u64), doing.to_string(), template)
    }

    /// Each step is a file. Their number may not be known beforehand.
    pub fn of_files(doing: &str, files: Option<usize>) -> Self {
        let template = match files {
            Some(_) => "{spinner} {msg} {bar:20} {human_pos} of {human_len} files, {eta} left",
            None => "{spinner} {msg}: {human_pos} files in {elapsed}",
        };
        let bar = files.map_or_else(ProgressBar::no_length, |files| ProgressBar::new(files as u64));
        Self::start(bar, doing.into(), template)
    }

    /// For steps that mean nothing to the reader.
    pub fn percent(doing: &str, steps: u64) -> Self {
        let template = "{spinner} {msg} {bar:30} {percent}%, {elapsed} gone, {eta} left";
        Self::start(ProgressBar::new(steps.max(1)), doing.into(), template)
    }

    /// Follows the checker, which finds out as it goes how much there is.
    pub fn checking<T>(check: impl FnOnce(&Progress) -> T) -> T {
        let (bar, progress) = (&Self::percent("Checking the volume", 1).0, &Progress::default());
        let (running, ended) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let (mut last, began) = (Used::so_far(progress), Instant::now());
                while ended.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                    let (done, total) = (progress.done(), progress.total().max(1));
                    bar.set_length(total);
                    bar.set_position(done);
                    if bar.is_hidden() && last.at.elapsed() >= LINE_INTERVAL {
                        let (now, percent) = (Used::so_far(progress), 100.0 * done as f64 / total as f64);
                        let rates = now.since(&std::mem::replace(&mut last, now));
                        say(format_args!(
                            "Checked {percent:.1}% in {} s; {rates}",
                            began.elapsed().as_secs()
                        ));
                    }
                }
            });
            let _running = running;
            check(progress)
        })
    }

    /// For work that has no steps to count.
    pub fn spinner(doing: impl ToString) -> Self {
        Self::start(ProgressBar::no_length(), doing.to_string(), "{spinner} {msg} {elapsed}")
    }

    pub fn during<T>(doing: &str, work: impl FnOnce() -> T) -> T {
        let _spinning = Self::spinner(doing);
        work()
    }

    fn start(bar: ProgressBar, doing: String, template: &str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the templates are sound");
        let bar = bar.with_style(style).with_message(doing).with_finish(ProgressFinish::AndClear);
        if !bar.is_hidden() {
            bar.tick();
            bar.enable_steady_tick(TICK);
        }
        Self(bar)
    }

    /// Runs `work` in a thread, and calls `show` now and then until it is over.
    pub fn following<T: Send>(show: impl Fn(), work: impl FnOnce() -> T + Send) -> T {
        let (sender, outcome) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || _ = sender.send(work()));
            loop {
                match outcome.recv_timeout(TICK) {
                    Err(RecvTimeoutError::Timeout) => show(),
                    outcome => break outcome.expect("a panic ends the process"),
                }
            }
        })
    }

    pub fn describe(&self, doing: String) {
        self.0.set_message(doing);
    }

    pub fn advance(&self, steps: usize) {
        self.0.inc(steps as u64);
    }

    pub fn reach(&self, step: usize) {
        self.0.set_position(step as u64);
    }

    /// Where work that is resumed had got to. It doesn't count towards the estimate of what is left.
    pub fn resume_at(&self, step: usize) {
        self.reach(step);
        self.0.reset_eta();
    }

    /// Keeps the bar out of the way of what `print` prints.
    pub fn above(&self, print: impl FnOnce()) {
        self.0.suspend(print);
    }
}

/// What tells whether a check is waiting for its processors or for its disks.
#[derive(Clone, Copy)]
struct Used {
    at: Instant,
    cpu: Duration,
    reads: u64,
    bytes: u64,
}

impl Used {
    fn so_far(progress: &Progress) -> Self {
        let cpu = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from).unwrap_or_default();
        let (reads, bytes) = (progress.cost().reads, progress.cost().bytes_read);
        Self { at: Instant::now(), cpu, reads, bytes }
    }

    fn since(&self, then: &Self) -> String {
        let secs = (self.at - then.at).as_secs_f64();
        let [reads, bytes] =
            [self.reads - then.reads, self.bytes - then.bytes].map(|count| count as f64 / secs);
        let cores = (self.cpu - then.cpu).as_secs_f64() / secs;
        format!("now {:.0} MB/s in {reads:.0} reads a second, with {cores:.1} cores busy", bytes / 1e6)
    }
}

/// A line on standard error. Unlike `eprintln!`, it doesn't panic if that is a closed pipe.
pub fn say(line: impl std::fmt::Display) {
    let _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{line}\n").as_bytes());
}
