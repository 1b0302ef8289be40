//! A process that makes calls when it is told to, by one way in. It checks what it reads and finds.

use std::ffi::CStr;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use shoal_format::Tag;
use shoal_fuse::tracepoint;

use crate::client::{Client, Library, Mounted, Route};
use crate::crew::{hear, read_message, say, write_message};
use crate::site::Via;

/// What the main job's files have, as a rule, and what one in twenty has.
const SMALL: usize = 100;
const BLOCK: usize = 4096;
const STATION: &CStr = c"user.tag.station";

/// Paths start at the directory that was last entered.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Call {
    /// Its path starts at the root.
    Enter(String),
    MakeDir(String),
    /// A small file with three tags.
    Create(String),
    /// A file of one block, whose `station` is this.
    Archive(String, String),
    /// One of those.
    Read(String),
    Retag(String),
    Delete(String),
    Rename(String, String),
    /// Takes the others' right to read away.
    Chmod(String),
    Sync,
    /// For a `station` that so many files have.
    Search(String, usize),
    Leave,
}

/// Dropping it kills the process.
pub struct Caller {
    process: Child,
    fuse_requests: File,
}

impl Caller {
    /// Returns once it has reached its node.
    pub fn start(via: Via, route: &Route, name: &str) -> Result<Self> {
        let sends = tracepoint::find("fuse/fuse_request_send")
            .context("can't find the tracepoint of FUSE requests")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "costs-caller"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        if via == Via::Preload {
            command.envs(shoal_cluster::preload_variables()?);
        }
        let process = command.spawn().context("can't start a caller")?;
        let fuse_requests =
            tracepoint::open_counter(sends, process.id() as i32).context("can't count FUSE requests")?;
        let mut caller = Self { process, fuse_requests };
        caller.tell(&(route, name))?;
        caller.outcome().map(|()| caller)
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// All that its calls have sent so far.
    pub fn fuse_requests(&self) -> Result<u64> {
        Ok(tracepoint::count(&self.fuse_requests)?)
    }

    pub fn call(&mut self, call: &Call) -> Result<()> {
        self.tell(call).and_then(|()| self.outcome())
    }

    pub fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        write_message(self.process.stdin.as_mut().expect("it was piped"), message).context("a caller is gone")
    }

    pub fn has_returned(&self) -> Result<bool> {
        let said = self.process.stdout.as_ref().expect("it was piped");
        Ok(poll(&mut [PollFd::new(said, PollFlags::IN)], Some(&Timespec::default()))? == 1)
    }

    pub fn outcome(&mut self) -> Result<()> {
        let said = read_message::<Result<(), String>>(self.process.stdout.as_mut().expect("it was piped"));
        said.context("a caller is gone")?.map_err(|why| anyhow!(why))
    }
}

impl Drop for Caller {
    /// It isn't waited for, since one that is stuck in a mount can't die until the cluster is stopped.
    fn drop(&mut self) {
        drop(self.process.kill());
    }
}

/// `shoal bench costs-caller`.
pub fn run() -> Result<()> {
    match hear::<(Route, String)>()? {
        (Route::Mount(path), _) => serve(&Mounted::open(Path::new(&path))?),
        (Route::Library(config), name) => serve(&Library::join(&config, &name)?),
    }
}

fn serve<C: Client>(client: &C) -> Result<()> {
    let (mut entered, mut outcome) = (None, Ok(()));
    loop {
        say(&outcome.map_err(|error: anyhow::Error| format!("{error:#}")))?;
        let call = hear()?;
        outcome = make(client, &mut entered, &call).with_context(|| format!("{call:?} failed"));
    }
}

pub fn make<C: Client>(client: &C, entered: &mut Option<C::Dir>, call: &Call) -> Result<()> {
    let at = entered.as_ref().unwrap_or(client.root());
    let create = |path: &str, len, station: &str| {
        let tags = [(c"user.tag.survey", "NR-26"), (c"user.tag.instrument", "ctd"), (STATION, station)];
        client.create(
            at,
            path.as_bytes(),
            &contents(len),
            tags.into_iter().map(|(key, value)| (key, value.as_bytes())),
        )
    };
    match call {
        Call::Enter(path) => *entered = Some(client.open_dir(client.root(), path.as_bytes())?),
        Call::MakeDir(path) => client.make_dir(at, path.as_bytes())?,
        Call::Create(path) => create(path, SMALL, "new")?,
        Call::Archive(path, station) => create(path, BLOCK, station)?,
        Call::Read(path) => {
            ensure!(
                client.starts_with(at, path.as_bytes(), [contents(BLOCK)].into_iter())?,
                "it has other bytes"
            )
        }
        Call::Retag(path) => client.replace_xattr(at, path.as_bytes(), STATION, b"other")?,
        Call::Delete(path) => client.remove(at, path.as_bytes())?,
        Call::Rename(from, to) => client.rename(at, from.as_bytes(), to.as_bytes())?,
        Call::Chmod(path) => client.set_mode(at, path.as_bytes(), 0o640)?,
        Call::Sync => client.sync()?,
        Call::Search(station, files) => {
            let mut found = 0;
            client.search(vec![Tag::new(b"station", station.as_bytes())?], None, |_| found += 1)?;
            ensure!(found == *files, "it found {found} files");
        }
        Call::Leave => client.leave()?,
    }
    Ok(())
}

fn contents(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    crate::draw::fill(&mut bytes, 1);
    bytes.into()
}
