//! `shoal top`: the status as it changes, with [`rates`], on a [`screen`] or as lines of JSON.
//!
//! The leader is asked on a thread of its own, so the keys work and the last report stays up whatever
//! has become of the cluster.

mod rates;
mod screen;

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use shoal_format::status::Status;

use self::rates::Rates;
use self::screen::View;
use crate::Exit;
use crate::status::Target;

/// Nodes commit about once a second, so the rates on the screen are taken over a few seconds.
const SMOOTHING_S: f64 = 3.0;
/// Points in a graph: more than any terminal is wide.
const HISTORY: usize = 512;

#[derive(Args)]
pub struct Top {
    /// How often to ask the leader
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Print a line of JSON each time: {"rates": …, "status": …}. The rates are null after a failover
    #[arg(long)]
    json: bool,
    /// Stop after so many lines
    #[arg(long, value_name = "N", requires = "json")]
    count: Option<usize>,
    #[command(flatten)]
    target: Target,
}

/// All that the screen shows.
struct Watch {
    /// The last few seconds' reports, the latest last. Never empty.
    reports: VecDeque<Status>,
    rates: Option<Rates>,
    /// The latest first.
    files_per_s: VecDeque<u64>,
    heard: Instant,
    /// By when the next report should have come.
    patience: Duration,
    failure: Option<String>,
}

impl Top {
    pub fn run(self) -> Result<()> {
        if !self.json && !io::stdout().is_terminal() {
            return Err(Exit::with(
                Exit::USAGE,
                "this is not a terminal; give --json, or use `shoal status`",
            ));
        }
        let ask = self.target.asker()?;
        let mut last = ask()?;
        let (sender, answers) = mpsc::sync_channel(1);
        std::thread::spawn(move || {
            std::thread::sleep(self.every);
            while sender.send(ask()).is_ok() {
                std::thread::sleep(self.every);
            }
        });
        if self.json {
            for status in answers.iter().take(self.count.unwrap_or(usize::MAX)) {
                let status = status?;
                let line = serde_json::json!({ "rates": Rates::between(&last, &status), "status": status });
                writeln!(io::stdout(), "{line}")?;
                last = status;
            }
            return Ok(());
        }
        let shown = Watch::new(last, self.every).show(&mut ratatui::try_init()?, &answers);
        ratatui::restore();
        shown
    }
}

impl Watch {
    fn new(first: Status, every: Duration) -> Self {
        let (rates, files_per_s, failure) = Default::default();
        let patience = every + Duration::from_secs(1);
        Self { reports: [first].into(), rates, files_per_s, heard: Instant::now(), patience, failure }
    }

    fn status(&self) -> &Status {
        self.reports.back().expect("it is never empty")
    }

    fn hear(&mut self, answer: Result<Status>) {
        let status = match answer {
            Ok(status) => status,
            Err(error) => return self.failure = Some(format!("{error:#}")),
        };
        self.reports.retain(|report| report.term == status.term);
        while self.reports.get(1).is_some_and(|next| status.led_s - next.led_s >= SMOOTHING_S) {
            self.reports.pop_front();
        }
        self.rates = self.reports.front().and_then(|then| Rates::between(then, &status));
        self.files_per_s.push_front(self.rates.as_ref().map_or(0, |rates| rates.committed.files as u64));
        self.files_per_s.truncate(HISTORY);
        self.reports.push_back(status);
        (self.heard, self.failure) = (Instant::now(), None);
    }

    fn show(mut self, terminal: &mut DefaultTerminal, answers: &Receiver<Result<Status>>) -> Result<()> {
        let (mut view, mut is_stale) = (View::default(), true);
        loop {
            if is_stale || self.heard.elapsed() > self.patience {
                terminal.draw(|frame| view.draw(frame, &self))?;
            }
            is_stale = event::poll(Duration::from_millis(100))?;
            if is_stale && let Event::Key(key) = event::read()? {
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
                    code => view.press(code),
                }
            }
            if let Ok(answer) = answers.try_recv() {
                self.hear(answer);
                is_stale = true;
            }
        }
    }
}
