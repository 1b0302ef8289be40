//! Worker processes, and the messages between them and the process that runs a benchmark.
//!
//! Each node has a process of its own, as it would have a machine: threads of one process would
//! contend for its table of descriptors, and library nodes would share an allocator.

use std::io::{self, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::interrupt;
use crate::site::Via;

/// Workers that send messages of type `M`. Dropping it kills those that are left.
pub struct Crew<M> {
    subcommand: String,
    via: Via,
    workers: Vec<Child>,
    /// Set before a worker is killed on purpose, so that its end is no news.
    replaced: Vec<Arc<AtomicBool>>,
    sender: Sender<(usize, Option<M>)>,
    inbox: Receiver<(usize, Option<M>)>,
    dismissed: Arc<OnceLock<usize>>,
}

/// Once it is given, one worker is told nothing more, and its end is no surprise.
pub struct Dismissal(usize, Arc<OnceLock<usize>>);

impl Dismissal {
    pub fn give(&self) {
        self.1.get_or_init(|| self.0);
    }
}

impl<M: DeserializeOwned + Send + 'static> Crew<M> {
    /// Starts `count` copies of this program as `shoal bench SUBCOMMAND`.
    pub fn start(subcommand: &str, count: usize) -> Result<Self> {
        Self::start_via(Via::Mount, subcommand, count)
    }

    /// The same, with the preloaded library if `via` asks for it.
    pub fn start_via(via: Via, subcommand: &str, count: usize) -> Result<Self> {
        let ((sender, inbox), subcommand) = (mpsc::channel(), subcommand.to_owned());
        let (workers, replaced, dismissed) = Default::default();
        let mut crew = Self { subcommand, via, workers, replaced, sender, inbox, dismissed };
        for index in 0..count {
            let (worker, is_replaced) = crew.spawn(index)?;
            crew.workers.push(worker);
            crew.replaced.push(is_replaced);
        }
        Ok(crew)
    }

    fn spawn(&mut self, index: usize) -> Result<(Child, Arc<AtomicBool>)> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", &self.subcommand]).stdin(Stdio::piped()).stdout(Stdio::piped());
        if self.via == Via::Preload {
            command.envs(shoal_cluster::preload_variables()?);
        }
        if let Some(group) = crate::network::group_of_worker(index) {
            command.gid(group);
        }
        let mut worker = command.spawn().context("can't start a worker")?;
        let mut pipe = BufReader::new(worker.stdout.take().expect("it was piped"));
        let (sender, replaced) = (self.sender.clone(), Arc::<AtomicBool>::default());
        let is_replaced = replaced.clone();
        std::thread::spawn(move || {
            while let Ok(message) = read_message(&mut pipe) {
                drop(sender.send((index, Some(message))));
            }
            if !is_replaced.load(SeqCst) {
                drop(sender.send((index, None)));
            }
        });
        Ok((worker, replaced))
    }

    /// Kills a worker, and starts another in its place once it has gone.
    pub fn replace(&mut self, worker: usize) -> Result<()> {
        self.replaced[worker].store(true, SeqCst);
        self.workers[worker].kill()?;
        self.workers[worker].wait()?;
        (self.workers[worker], self.replaced[worker]) = self.spawn(worker)?;
        Ok(())
    }

    pub fn pids(&self) -> Vec<u32> {
        self.workers.iter().map(Child::id).collect()
    }

    pub fn dismissal(&self, worker: usize) -> Dismissal {
        Dismissal(worker, self.dismissed.clone())
    }

    pub fn dismissed(&self) -> Option<usize> {
        self.dismissed.get().copied()
    }

    pub fn tell(&mut self, worker: usize, message: &impl Serialize) -> Result<()> {
        let pipe = self.workers[worker].stdin.as_mut().expect("it was piped");
        write_message(pipe, message).map_err(|error| anyhow!("worker {worker} is gone: {error}"))
    }

    pub fn tell_all(&mut self, message: &impl Serialize) -> Result<()> {
        let dismissed = self.dismissed();
        (0..self.workers.len())
            .filter(|worker| Some(*worker) != dismissed)
            .try_for_each(|worker| self.tell(worker, message))
    }

    /// The next word from any worker, which is `None` if it has exited. Waits only briefly.
    pub fn listen(&self) -> Result<Option<(usize, Option<M>)>> {
        let heard = self.inbox.recv_timeout(Duration::from_millis(50)).ok();
        interrupt::check()?;
        Ok(heard)
    }

    /// All that has been said so far, with no wait.
    pub fn heard(&self) -> impl Iterator<Item = (usize, Option<M>)> {
        self.inbox.try_iter()
    }
}

impl<M> Drop for Crew<M> {
    fn drop(&mut self) {
        for worker in &mut self.workers {
            drop(worker.kill());
        }
        // One that is stuck in a mount can't die until the cluster is stopped, which comes after this.
        let workers = std::mem::take(&mut self.workers);
        std::thread::spawn(move || workers.into_iter().for_each(|mut worker| drop(worker.wait())));
    }
}

/// For a worker, first of all. Linux may share the cores out by session, and in one session all
/// workers together would get no more than a single mount does.
pub fn start_own_session() -> Result<()> {
    rustix::process::setsid().context("this is for a benchmark to start")?;
    Ok(())
}

/// For a worker: the next thing that it is told.
pub fn hear<T: DeserializeOwned>() -> Result<T> {
    read_message(&mut io::stdin().lock()).context("the benchmark that started this worker is gone")
}

/// For a worker, on any of its threads.
pub fn say(message: &impl Serialize) -> Result<()> {
    Ok(write_message(&mut io::stdout().lock(), message)?)
}

/// A message's length, and then the message.
pub fn frame(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    Ok(bytes)
}

pub fn write_message(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    pipe.write_all(&frame(message)?)?;
    pipe.flush()
}

pub fn read_message<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    pipe.read_exact(&mut length)?;
    // The length may be a stranger's, so memory is taken only as the bytes arrive.
    pipe.take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
