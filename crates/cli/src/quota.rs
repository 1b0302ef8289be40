//! `shoal quota`: sets, lists and removes quotas, through a mount.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use nix::unistd::User;
use serde::Serialize;
use shoal_cluster::Bar;
use shoal_format::filter::{Word, parse_size};
use shoal_node::{LimitChange, ListedQuota, Subject};

use crate::du::{Owner, size};
use crate::snapshot::failure;
use crate::{Exit, print, print_json};

#[derive(Subcommand)]
#[command(
    after_help = "Once a quota is used up, whatever would add to it fails with \"Disk quota exceeded\"."
)]
pub enum Quota {
    /// Limit what a user owns, or what a directory holds. Only root may
    Set {
        #[command(flatten)]
        whose: Whose,
        #[command(flatten)]
        limits: Limits,
        /// Any directory of a mount
        mount: PathBuf,
    },
    /// List the quotas that you may see, with how much of each is used
    List {
        /// Any directory of a mount. Only trees beneath it are listed
        mount: PathBuf,
        /// An object a line, with uid and user, or tree; and with files, bytes, max_files and max_bytes
        #[arg(long)]
        json: bool,
        /// Only the trees' paths, each ending in NUL
        #[arg(short = '0', conflicts_with = "json")]
        null: bool,
    },
    /// Remove a quota. Only root may
    Rm {
        #[command(flatten)]
        whose: Whose,
        /// Any directory of a mount
        mount: PathBuf,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Whose {
    /// A user's number or name. The quota covers the whole volume
    #[arg(long, value_name = "UID", value_parser = user)]
    user: Option<u32>,
    /// A directory, relative to MOUNT. The quota covers all beneath it, whoever owns that
    #[arg(long, value_name = "DIR")]
    tree: Option<PathBuf>,
}

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct Limits {
    /// The most files, or `none`. Without this, any such limit stays
    #[arg(long, value_name = "N", value_parser = |text: &str| limit(text, text.parse().ok(), "a whole number"))]
    files: Option<Limit>,
    /// The most that their sizes add up to, such as 500G, or `none`. Without this, any such limit stays
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| limit(text, parse_size(text).filter(|size| *size < u64::MAX), "a size such as 500G"))]
    bytes: Option<Limit>,
}

#[derive(Clone)]
struct Limit(Option<u64>);

fn limit(text: &str, number: Option<u64>, wanted: &str) -> Result<Limit, String> {
    if number.is_some() || text == "none" {
        Ok(Limit(number))
    } else {
        Err(format!("give {wanted}, or `none`"))
    }
}

fn user(text: &str) -> Result<u32, &'static str> {
    let by_name = || Some(User::from_name(text).ok()??.uid.as_raw());
    text.parse().ok().or_else(by_name).filter(|uid| *uid != u32::MAX).ok_or("there is no such user")
}

impl Whose {
    fn change(self, mount: &Path, change: LimitChange) -> Result<()> {
        let dir = self.tree.map_or(Ok(mount.into()), |tree| beneath(mount, &tree))?;
        let changed = Bar::during("Counting what the quota covers", || {
            shoal_fuse::change_quota(&dir, self.user, change)
        });
        changed.map_err(|error| failure(&dir, &error))
    }
}

fn beneath(mount: &Path, tree: &Path) -> Result<PathBuf> {
    let resolve = |path: &Path| {
        let resolved = shoal_fuse::as_chore(path, || {
            path.canonicalize().and_then(|real| Ok((real.metadata()?.dev(), real)))
        });
        resolved.map_err(|error| failure(path, &error))
    };
    let ((device, top), (its_device, dir)) = (resolve(mount)?, resolve(&mount.join(tree))?);
    if device != its_device || !dir.starts_with(top) {
        return Err(Exit::with(
            Exit::USAGE,
            format!("{} is not a directory of {}", tree.display(), mount.display()),
        ));
    }
    Ok(dir)
}

impl Quota {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Set { whose, limits: Limits { files, bytes }, mount } => {
                whose.change(&mount, LimitChange { files: files.map(|it| it.0), bytes: bytes.map(|it| it.0) })
            }
            Self::Rm { whose, mount } => whose.change(&mount, LimitChange::REMOVAL),
            Self::List { mount, json, null } => {
                let all = shoal_fuse::quotas(&mount).map_err(|error| failure(&mount, &error))?;
                if json {
                    all.iter().try_for_each(|quota| print_json(&Row::of(quota)))
                } else if null {
                    let paths =
                        all.iter().filter(|it| !it.path.is_empty()).flat_map(|it| [&it.path[..], b"\0"]);
                    Ok(std::io::Write::write_all(&mut std::io::stdout(), &Vec::from_iter(paths).concat())?)
                } else {
                    print(&table(&all))
                }
            }
        }
    }
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    owner: Option<Owner>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tree: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tree_bytes: Option<&'a [u8]>,
    files: i64,
    bytes: i128,
    max_files: Option<u64>,
    max_bytes: Option<u64>,
}

impl<'a> Row<'a> {
    fn of(ListedQuota { subject, path, limits, used }: &'a ListedQuota) -> Self {
        let owner = if let Subject::User(uid) = subject { Some(Owner::new(*uid)) } else { None };
        Self {
            tree: owner.is_none().then(|| String::from_utf8_lossy(path).into()),
            tree_bytes: str::from_utf8(path).is_err().then_some(path),
            owner,
            files: used.files,
            bytes: used.bytes,
            max_files: limits.files,
            max_bytes: limits.bytes,
        }
    }
}

/// With no quotas it has no heading either.
fn table(all: &[ListedQuota]) -> String {
    let line = |[a, b, c, d, whose]: [String; 5]| format!("{a:>12}  {b:>12}  {c:>10}  {d:>10}  {whose}\n");
    let row = |ListedQuota { subject, path, limits, used }: &ListedQuota| {
        let whose = match subject {
            Subject::User(uid) => match Owner::new(*uid).user {
                name if name == uid.to_string() => format!("user {uid}"),
                name => format!("user {uid} ({name})"),
            },
            // Another user may have chosen these bytes, and they go to a terminal.
            Subject::Tree(_) => format!("tree {}", Word(path)),
        };
        let files = limits.files.map_or("none".into(), |most| most.to_string());
        let bytes = limits.bytes.map_or("none".into(), |most| size(most.into()));
        [used.files.to_string(), files, size(used.bytes), bytes, whose]
    };
    let heading = all.first().map(|_| ["FILES", "LIMIT", "SIZE", "LIMIT", "OF"].map(String::from));
    heading.into_iter().chain(all.iter().map(row)).map(line).collect()
}
