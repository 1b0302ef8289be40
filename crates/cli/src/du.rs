//! `shoal du`: prints how much a directory holds.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use nix::unistd::User;
use serde::Serialize;
use shoal_cluster::{Bar, say};
use shoal_node::Amount;

use crate::snapshot::failure;
use crate::{print, print_json};

#[derive(Args)]
#[command(after_help = "It counts what your `find` would, and each file once. Exits as `shoal search` does.")]
pub struct Du {
    /// Any directory of a mount, or of a snapshot
    dir: PathBuf,
    /// A line for each owner, with the most bytes first
    #[arg(long)]
    by: Option<By>,
    /// An object a line, with files, directories and bytes; and with --by, uid and user
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum By {
    User,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    owner: Option<Owner>,
    #[serde(flatten)]
    amount: Amount,
}

#[derive(Serialize)]
pub struct Owner {
    uid: u32,
    /// Its name on this machine, or else its number.
    pub user: String,
}

impl Owner {
    pub fn new(uid: u32) -> Self {
        Self {
            uid,
            user: User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |user| user.name),
        }
    }
}

pub fn size(bytes: i128) -> String {
    u64::try_from(bytes).map_or_else(|_| format!("{} EiB", bytes >> 60), |bytes| ByteSize(bytes).to_string())
}

impl Du {
    pub fn run(self) -> Result<()> {
        let counted = Bar::during("Counting", || shoal_fuse::du(&self.dir));
        let (by_user, shut) = counted.map_err(|error| failure(&self.dir, &error))?;
        if shut > 0 {
            let noun = if shut == 1 { "directory" } else { "directories" };
            say(format_args!(
                "shoal: {}: this leaves out what is in {shut} {noun} that you may not enter",
                self.dir.display()
            ));
        }
        let mut rows = match self.by {
            None => vec![Row { owner: None, amount: by_user.into_values().sum() }],
            Some(By::User) => by_user
                .into_iter()
                .map(|(uid, amount)| Row { owner: Some(Owner::new(uid)), amount })
                .collect(),
        };
        rows.sort_by_key(|row| -row.amount.bytes);
        if self.json {
            return rows.iter().try_for_each(print_json);
        }
        let line = |[files, directories, bytes]: [&str; 3], user: Option<&str>| {
            let user = user.map(|user| format!("  {user}")).unwrap_or_default();
            print(&format!("{files:>12}  {directories:>12}  {bytes:>10}{user}\n"))
        };
        line(["FILES", "DIRECTORIES", "SIZE"], self.by.map(|By::User| "USER"))?;
        rows.iter().try_for_each(|Row { owner, amount: Amount { files, directories, bytes } }| {
            line(
                [&files.to_string(), &directories.to_string(), &size(*bytes)],
                owner.as_ref().map(|it| &*it.user),
            )
        })
    }
}
