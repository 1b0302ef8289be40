//! The flags that describe an emulated network.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;

#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "An emulated network for the cluster in --dir. It takes root, and iptables")]
pub struct NetworkArgs {
    /// Give every store and server a link of its own, such as rtt=2ms,packets=120000,bytes=300MB. Rates are for a second
    #[arg(long, value_name = "CONDITIONS")]
    pub(super) network: Option<Conditions>,
    /// Change one link, such as store-2,rtt=50ms or node-0,bytes=1MB or leader,cut,at=10s,for=5s. Its rtt is added
    #[arg(long = "link", value_name = "NAME,CONDITIONS", requires = "network")]
    pub(super) changes: Vec<Change>,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Conditions {
    pub rtt: Duration,
    /// For a second, in both directions together.
    pub packets: Option<u64>,
    pub bytes: Option<u64>,
    /// One packet in so many is lost.
    pub lose: Option<u64>,
}

#[derive(Debug, Clone, Default)]
pub struct Change {
    pub name: String,
    pub conditions: Conditions,
    pub is_cut: bool,
    /// From the start of the timed run.
    at: Duration,
    lasts: Option<Duration>,
}

impl Conditions {
    fn set(&mut self, word: &str) -> Result<()> {
        let rate = |text: &str| {
            let rate = text.parse::<ByteSize>().ok().filter(|rate| rate.0 > 0);
            rate.map(|rate| Some(rate.0)).with_context(|| format!("{text:?} isn't a number above 0"))
        };
        match word.split_once('=') {
            Some(("rtt", text)) => self.rtt = time(text)?,
            Some(("packets", text)) => self.packets = rate(text)?,
            Some(("bytes", text)) => self.bytes = rate(text)?,
            Some(("lose-one-in", text)) => self.lose = rate(text)?,
            _ => bail!("{word:?} is no condition; there are rtt=, packets=, bytes= and lose-one-in="),
        }
        Ok(())
    }
}

impl Change {
    pub fn holds_after(&self, time: Duration) -> bool {
        time >= self.at && self.lasts.is_none_or(|lasts| time < self.at + lasts)
    }
}

fn time(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    ensure!(time.as_secs() <= 1_000_000, "{text} is longer than any run");
    Ok(time)
}

impl FromStr for Conditions {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut conditions = Self::default();
        text.split(',').try_for_each(|word| conditions.set(word)).map(|()| conditions)
    }
}

impl FromStr for Change {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, words) = text.split_once(',').context("give a name, a comma, and conditions")?;
        let mut change = Self { name: name.into(), ..Self::default() };
        for word in words.split(',') {
            match word.split_once('=') {
                None if word == "cut" => change.is_cut = true,
                Some(("at", text)) => change.at = time(text)?,
                Some(("for", text)) => change.lasts = Some(time(text)?),
                _ => change.conditions.set(word)?,
            }
        }
        Ok(change)
    }
}
