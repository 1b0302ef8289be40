//! The `shoal` binary: every part of a cluster, and the tools around it.
//!
//! A command that fails says why in one line. It exits with 2 for bad usage, 75 if it is worth
//! running again, and otherwise 1; but `check` keeps 1 for damage.

// These macros panic at a closed pipe. `print` and `say` don't.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod background;
mod backup;
mod change;
mod changes;
mod check;
mod claim;
mod cold;
mod compact;
mod copy;
mod daemon;
mod disks;
mod du;
mod fstab;
mod give_up;
mod keys;
mod local;
mod log_queue;
mod logging;
mod manuals;
mod metrics;
mod mkfs;
mod mount;
mod paths;
mod query;
mod quota;
mod reach;
mod remove_disk;
mod repair;
mod run;
mod scrub;
mod search;
mod server;
mod snapshot;
mod status;
mod store;
mod table;
mod tag;
mod tags;
mod top;
mod upgrade;

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{Parser, Subcommand};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_cluster::say;

/// Built without transparent huge pages, which would multiply the memory of an idle node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A clustered file system with tag search built in
#[derive(Parser)]
#[command(
    name = "shoal",
    version = version(),
    args_override_self = true,
    after_help = "Set SHOAL_LOG to error, warn, info or debug to choose what is logged,
and SHOAL_LOG_FORMAT to json for an object on each line."
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// The release, and the numbers by which two builds can work together or not.
fn version() -> &'static str {
    use shoal_format::limits::{FORMAT_VERSION, OLDEST_PROTOCOL, PROTOCOL_VERSION};
    let (release, ring) = (env!("CARGO_PKG_VERSION"), shoal_ring::VERSION);
    format!("{release} (format {FORMAT_VERSION}, protocol {PROTOCOL_VERSION}, oldest protocol {OLDEST_PROTOCOL}, ring {ring})").leak()
}

#[derive(Subcommand)]
enum Command {
    /// Watch a cluster on this machine do the main job and lose its leader; cleans up
    Demo(shoal_bench::demo::Demo),
    /// Start a cluster on this machine, in the background
    Up(local::Up),
    /// List that cluster's processes
    Ps(local::Ps),
    /// Start one of them again, if it is dead
    Restart(local::Restart),
    /// Stop them all and unmount, keeping the data
    Down(local::Down),
    /// Run a program so that it makes new files faster, and exit as it does
    Run(run::Run),
    /// Copy a tree onto a mount, or whatever of it is lacking or has changed
    Copy(copy::Copy),
    /// Print the files that have the given tags, or match a query
    Search(search::Search),
    /// Print the paths of the files with these inode numbers
    Paths(paths::Paths),
    /// Set, remove or list the tags of files
    #[command(subcommand)]
    Tag(tag::Tagging),
    /// List the keys of all tags, or one key's values, with counts
    Tags(tags::Tags),
    /// Count the files, directories and bytes beneath a directory
    Du(du::Du),
    /// Set, list or remove limits on what a user owns or a directory holds
    #[command(subcommand)]
    Quota(quota::Quota),
    /// Make, list or delete snapshots of the whole volume
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    /// Print what has been created, modified, moved or deleted since a snapshot
    Changes(changes::Changes),
    /// Make an ordinary directory equal to a fresh snapshot, copying only what has changed
    Backup(backup::Backup),
    /// Copy files' data to S3, verify it, and free their blocks. Only root may
    Release(cold::Files),
    /// Bring released files' data back from S3, before they are opened
    Stage(cold::Files),
    /// Delete the objects in S3 that no file or snapshot needs any more. Only root may
    Prune(cold::Prune),
    /// Show the leader, the members, the backlog, the index's tiers and who waits for whom
    Status(status::Status),
    /// Watch all that live, with rates
    Top(top::Top),
    /// Merge the tag index into one file now, dropping what deleted tags still take
    Compact(compact::Compact),
    /// Check a volume, through a mount or while it is stopped
    Check(check::Check),
    /// Have the leader verify all data and metadata now, in the background
    Scrub(scrub::Scrub),
    /// Make a cluster's keys, or format its stores as one volume
    Mkfs(mkfs::Mkfs),
    /// Issue, revoke or list the keys of single machines
    #[command(subcommand)]
    Keys(keys::Keys),
    /// Say which disk is the volume, after a move, a restore or a copy
    Claim(claim::Claim),
    /// Show each disk's use, latency and errors
    Disks(disks::Disks),
    /// Give a running volume one more disk
    AddDisk(change::AddDisk),
    /// Move everything off a disk, and take it out of the running volume
    RemoveDisk(remove_disk::RemoveDisk),
    /// Turn on what this release adds, once every process runs it
    Upgrade(upgrade::Upgrade),
    /// Fence a node that is stuck or lost, and hand on its locks
    Evict(change::Evict),
    /// List the files that damaged blocks hold up, and let them go for good
    GiveUp(give_up::GiveUp),
    /// Rebuild the names that damage has taken, and put what is left of damaged files in lost+found
    Repair(repair::RepairVolume),
    /// Serve one disk
    Store(store::Store),
    /// Run a server, which stands by until it can lead
    Server(server::Server),
    /// Run a node, and mount the volume
    Mount(mount::Mount),
    /// Print a script that completes commands in this shell
    Completions(manuals::Completions),
    /// Write the man pages into a directory
    #[command(hide = true)]
    Manuals(manuals::Manuals),
    #[command(skip)]
    Fstab(fstab::Helper),
    /// Started by `mount`
    #[command(hide = true)]
    Warden { keys: Option<std::path::PathBuf> },
    /// Started by `mount`
    #[command(hide = true)]
    Peeker,
    /// Started by `mount`
    #[command(hide = true)]
    PageTester,
    /// Started by `mount`
    #[command(hide = true)]
    UmountHook { path: String },
    /// Started by a warden's sentinel
    #[command(hide = true)]
    LastWarden,
    /// Run a benchmark
    #[command(subcommand)]
    Bench(shoal_bench::Bench),
}

impl Command {
    fn run(self) -> Result<()> {
        match self {
            Command::Demo(demo) => demo.run(),
            Command::Up(up) => up.run(),
            Command::Ps(ps) => ps.run(),
            Command::Restart(restart) => restart.run(),
            Command::Down(down) => down.run(),
            Command::Run(run) => run.run(),
            Command::Copy(copy) => copy.run(),
            Command::Search(search) => search.run(),
            Command::Paths(paths) => paths.run(),
            Command::Tag(tag) => tag.run(),
            Command::Tags(tags) => tags.run(),
            Command::Quota(quota) => quota.run(),
            Command::Du(du) => du.run(),
            Command::Snapshot(snapshot) => snapshot.run(),
            Command::Changes(changes) => changes.run(),
            Command::Backup(backup) => backup.run(),
            Command::Release(files) => files.release(),
            Command::Stage(files) => files.stage(),
            Command::Prune(prune) => prune.run(),
            Command::Status(status) => status.run(),
            Command::Top(top) => top.run(),
            Command::Compact(compact) => compact.run(),
            Command::Check(check) => check.run(),
            Command::Scrub(scrub) => scrub.run(),
            Command::Mkfs(mkfs) => mkfs.run(),
            Command::Keys(keys) => keys.run(),
            Command::Claim(claim) => claim.run(),
            Command::Disks(disks) => disks.run(),
            Command::RemoveDisk(remove) => remove.run(),
            Command::AddDisk(add) => add.run(),
            Command::Upgrade(upgrade) => upgrade.run(),
            Command::Evict(evict) => evict.run(),
            Command::GiveUp(give_up) => give_up.run(),
            Command::Repair(repair) => repair.run(),
            Command::Store(store) => store.run(),
            Command::Server(server) => server.run(),
            Command::Mount(mount) => mount.run(),
            Command::Completions(completions) => completions.run(),
            Command::Manuals(manuals) => manuals.run(),
            Command::Fstab(helper) => helper.run(),
            Command::Warden { keys } => Ok(shoal_fuse::run_warden(keys.as_deref())?),
            Command::LastWarden => Ok(shoal_fuse::run_last_warden()?),
            Command::PageTester => Ok(shoal_fuse::run_page_tester()?),
            Command::UmountHook { path } => Ok(shoal_fuse::run_umount_hook(&path)?),
            Command::Peeker => Ok(shoal_fuse::run_peeker()?),
            Command::Bench(bench) => bench.run(),
        }
    }
}

/// A failure with an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
struct Exit {
    code: u8,
    why: String,
}

impl Exit {
    const FAILED: u8 = 1;
    const USAGE: u8 = 2;
    /// `EX_TEMPFAIL`
    const RETRY: u8 = 75;
    /// `EX_NOPERM`, so that a supervisor knows not to start the node again.
    const EVICTED: u8 = 77;

    fn with(code: u8, why: impl std::fmt::Display) -> anyhow::Error {
        Exit { code, why: format!("{why:#}") }.into()
    }
}

/// A node searches once in a few seconds, and the server merges as often. Memory given back in between
/// would be faulted in again each time, which in a virtual machine costs more than the work.
fn keep_freed_memory_a_while() {
    const MILLISECONDS: std::ffi::c_long = 30_000;
    // SAFETY: no other thread has started.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, MILLISECONDS) };
}

/// As a release build does. Cargo builds for tests with unwinding, and a process that lost one task would carry on.
fn abort_at_a_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

fn main() -> ExitCode {
    abort_at_a_panic();
    keep_freed_memory_a_while();
    let Err(error) = parse().and_then(|command| {
        logging::start(matches!(command, Command::Store(_) | Command::Server(_) | Command::Mount(_)));
        if !matches!(command, Command::Run(_)) {
            raise_file_limit();
        }
        let outcome = command.run();
        log_queue::drain();
        outcome
    }) else {
        return ExitCode::SUCCESS;
    };
    // Whoever was reading a listing has seen enough. Any other broken pipe is a failure.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
        && is_output_closed()
    {
        return ExitCode::SUCCESS;
    }
    if error.is::<query::Picture>() {
        say(format_args!("shoal: {error}"));
        return Exit::USAGE.into();
    }
    let message = format!("{error:#}");
    logging::last_words(&message.lines().map(str::trim).collect::<Vec<_>>().join(" "));
    error.downcast_ref::<Exit>().map_or(Exit::FAILED, |exit| exit.code).into()
}

fn is_output_closed() -> bool {
    poll(&mut [PollFd::new(&io::stdout(), PollFlags::empty())], Some(&Timespec::default())) == Ok(1)
}

fn parse() -> Result<Command> {
    if fstab::Helper::is_called() {
        return Ok(Command::Fstab(fstab::Helper::parse()));
    }
    Cli::try_parse_from(reach::arguments()?).map(|cli| cli.command).map_err(|error| {
        if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
            error.exit();
        }
        let text = error.to_string();
        let complaint = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
        Exit::with(Exit::USAGE, format!("{complaint}; see --help"))
    })
}

/// A store or server has a connection or two for every node.
fn raise_file_limit() {
    if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, most, most);
    }
}

/// One line of JSON on standard output.
fn print_json(value: &impl serde::Serialize) -> Result<()> {
    print(&(serde_json::to_string(value)? + "\n"))
}

/// If the reader has gone the text is dropped, so that the command finishes its work and exits by how that went.
/// Only a listing may stop there, and so writes to standard output itself.
fn print(text: &str) -> Result<()> {
    match io::Write::write_all(&mut io::stdout(), text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
