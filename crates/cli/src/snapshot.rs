//! `shoal snapshot`: makes, lists and deletes snapshots, through a mount.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Subcommand;
use shoal_cluster::Bar;
use shoal_format::snapshot::Summary;

use crate::{Exit, print, print_json};

#[derive(Subcommand)]
#[command(
    after_help = "A snapshot is read at MOUNT/.snapshots/NAME, on any node. Restore from it with `cp -a`."
)]
pub enum Snapshot {
    /// Keep all that any node has done so far. Only root may
    Create {
        /// Any directory of a mount. The snapshot is of the whole volume
        mount: PathBuf,
        name: String,
    },
    /// List the snapshots, oldest first, with the space that each holds
    List {
        /// Any directory of a mount
        mount: PathBuf,
        /// An object a line, with name, created and held_bytes
        #[arg(long)]
        json: bool,
        /// Only the names, each ending in NUL
        #[arg(short = '0', conflicts_with = "json")]
        null: bool,
    },
    /// Delete a snapshot, and free the space that no other uses. Only root may
    Delete {
        /// Any directory of a mount
        mount: PathBuf,
        name: String,
    },
}

impl Snapshot {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { mount, name } => {
                let made = Bar::during("Making the snapshot", || shoal_fuse::create_snapshot(&mount, &name));
                made.map_err(|error| failure(&mount, &error))
            }
            Self::Delete { mount, name } => {
                let deleted =
                    Bar::during("Deleting the snapshot", || shoal_fuse::delete_snapshot(&mount, &name));
                deleted.map_err(|error| failure(&mount, &error))
            }
            Self::List { mount, json, null } => {
                let all = shoal_fuse::snapshots(&mount).map_err(|error| failure(&mount, &error))?;
                match (json, null) {
                    (true, _) => all.iter().try_for_each(|it| {
                        print_json(&serde_json::json!({ "name": it.name, "created": created(it), "held_bytes": it.held_bytes }))
                    }),
                    (_, true) => all.iter().try_for_each(|it| print(&format!("{}\0", it.name))),
                    _ => print(&table(&all)),
                }
            }
        }
    }
}

pub fn failure(mount: &Path, error: &io::Error) -> anyhow::Error {
    let code = match error.kind() {
        io::ErrorKind::InvalidInput => Exit::USAGE,
        io::ErrorKind::WouldBlock => Exit::RETRY,
        _ => Exit::FAILED,
    };
    Exit::with(code, format!("{}: {error}", mount.display()))
}

fn created(snapshot: &Summary) -> String {
    humantime::format_rfc3339_seconds(snapshot.created.into()).to_string()
}

/// With no snapshots it has no heading either.
fn table(all: &[Summary]) -> String {
    let Some(width) = all.iter().map(|it| it.name.chars().count().max("NAME".len())).max() else {
        return String::new();
    };
    let row = |name: &str, created: &str, held: &str| format!("{name:width$}  {created:20}  {held:>10}\n");
    let rows = all.iter().map(|it| row(&it.name, &created(it), &ByteSize(it.held_bytes).to_string()));
    std::iter::once(row("NAME", "CREATED", "HOLDS")).chain(rows).collect()
}
