//! The flags that say how to reach a volume. They override the configuration file.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, CommandFactory, FromArgMatches};
use shoal_cluster::{Cluster, Config, DEFAULT_CONFIG};
use shoal_format::Settings;
use shoal_format::witness::MAX_NAME;

use crate::{Cli, Exit};

/// What even a store needs.
#[derive(Args)]
#[command(next_help_heading = "The cluster")]
pub struct Trust {
    /// A TOML file with `stores`, `keys` and `[settings]` [default: /etc/shoal/shoal.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The cluster's keys, from `shoal mkfs --make-keys`
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    // Off by default, as is `tls = false` in the file. It gains little but doing without keys: in one run of the store's
    // benchmark, a read took 7 to 15% less processor time. It is off because whoever can reach a port is then trusted.
    // Turn it on only for tests, or where no stranger can reach any port. See journal/decisions/010-the-store.md.
    /// Let anybody in, and encrypt nothing
    #[arg(long, conflicts_with = "keys")]
    no_tls: bool,
    /// Use the copy that `shoal claim copy` gave this name, and not the volume itself
    #[arg(long, value_name = "NAME", value_parser = copy_name)]
    copy: Option<String>,
}

impl Trust {
    /// Keys on the command line may be another cluster's, so they rule out this machine's file.
    fn file(&self) -> Option<PathBuf> {
        let is_wanted = |default: &PathBuf| self.keys.is_none() && !self.no_tls && default.exists();
        self.config.clone().or_else(|| Some(DEFAULT_CONFIG.into()).filter(is_wanted))
    }

    pub fn config(&self) -> Result<Config> {
        let mut config = self.file().as_deref().map(Config::load).transpose()?.unwrap_or_default();
        if self.keys.is_some() || self.no_tls {
            config.keys = self.keys.clone();
        } else if self.file().is_none() {
            let why = "give --keys DIR (`shoal mkfs --make-keys DIR` makes them), --config FILE, or --no-tls";
            return Err(Exit::with(Exit::USAGE, why));
        }
        config.copy = self.copy.clone().or(config.copy);
        Ok(config)
    }
}

#[derive(Args)]
#[command(next_help_heading = "The cluster")]
pub struct Reach {
    /// A store's address, a pair's as HOST:PORT+HOST:PORT, or rbd:POOL/IMAGE; name each of the volume's
    #[arg(long = "store", value_name = "HOST:PORT", value_delimiter = ',')]
    pub stores: Vec<String>,
    #[command(flatten)]
    trust: Trust,
    /// A TOML file with the S3 bucket for released files, and its keys [default: s3.toml beside --config]
    #[arg(long, value_name = "FILE")]
    pub s3: Option<PathBuf>,
    /// Change a setting, such as lease=2s
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = assignment)]
    settings: Vec<String>,
}

impl Reach {
    /// For a command that can be told of a volume in some other way, to list as conflicting with it.
    pub const FLAGS: [&str; 7] = ["stores", "config", "keys", "no_tls", "copy", "s3", "settings"];

    pub fn config(&self) -> Result<Config> {
        let nowhere = || {
            Exit::with(
                Exit::USAGE,
                format!("no volume is named; list its stores in {DEFAULT_CONFIG}, or see --help"),
            )
        };
        if self.stores.is_empty() && self.trust.file().is_none() {
            return Err(nowhere());
        }
        let mut config = self.trust.config()?;
        if !self.stores.is_empty() {
            config.stores = self.stores.clone();
        }
        for address in &config.stores {
            let is_store = |it: &&str| {
                it.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
                    && shoal_disk::split_pair(it).is_none()
            };
            if shoal_disk::split_pair(address)
                .is_some_and(|pair| pair[0] == pair[1] || !pair.iter().all(is_store))
            {
                return Err(Exit::with(
                    Exit::USAGE,
                    format!("{address:?} is no pair of stores; write HOST:PORT+HOST:PORT"),
                ));
            }
        }
        config.s3 = self.s3.clone().or(config.s3);
        self.settings.iter().try_for_each(|assignment| config.settings.set(assignment))?;
        if config.stores.is_empty() { Err(nowhere()) } else { Ok(config) }
    }
}

/// A running cluster, which may be one of `shoal up`.
#[derive(Args)]
pub struct Running {
    /// Ask the cluster in this directory, as given to `up`
    #[arg(long, conflicts_with_all = Reach::FLAGS)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    reach: Reach,
}

impl Running {
    pub fn config(&self) -> Result<Config> {
        match &self.dir {
            Some(dir) => {
                let cluster = Cluster::open(dir)?;
                cluster.ensure_own_addresses()?;
                Ok(cluster.access().clone())
            }
            None => self.reach.config(),
        }
    }
}

/// The command line, with the flags from the command's own section of the file put first, where the rest
/// override them.
pub fn arguments() -> Result<Vec<OsString>> {
    let mut arguments: Vec<_> = std::env::args_os().collect();
    let mut shoal = Cli::command().ignore_errors(true);
    let Ok(given) = shoal.try_get_matches_from_mut(&arguments) else { return Ok(arguments) };
    let Some((name @ ("store" | "server" | "mount"), given)) = given.subcommand() else {
        return Ok(arguments);
    };
    let Some(file) = Trust::from_arg_matches(given).ok().and_then(|trust| trust.file()) else {
        return Ok(arguments);
    };
    let command = shoal.find_subcommand(name).expect("it has just matched");
    let place = 1 + arguments.iter().position(|argument| argument == name).expect("likewise");
    for (flag, value) in Config::flags(&file, name)? {
        let is_known = command.get_arguments().any(|known| known.get_long() == Some(&flag));
        ensure!(is_known, "can't use {}: `shoal {name}` has no flag --{flag}", file.display());
        arguments
            .insert(place, value.map_or(format!("--{flag}"), |value| format!("--{flag}={value}")).into());
    }
    Ok(arguments)
}

pub fn copy_name(name: &str) -> Result<String> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
    ensure!(
        (1..=MAX_NAME).contains(&name.len()) && name.chars().all(is_plain) && !name.starts_with('-'),
        "a copy's name has 1 to {MAX_NAME} letters, digits, dots, dashes and underscores"
    );
    Ok(name.to_owned())
}

/// Checks a `--set` as it is parsed, so that a bad one counts as bad usage.
pub fn assignment(text: &str) -> Result<String> {
    Settings::default().set(text)?;
    Ok(text.to_owned())
}
