//! The thread that keeps one program's ring: it answers the bell, and notices when the program has gone.
//!
//! The program keeps no descriptor for its ring, since it could close that without knowing. It learns of our
//! death from the kernel, which clears a word in the ring as this thread ends.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::thread::{futex, gettid};
use shoal_env::Lane;
use shoal_node::{Node, Owner, Ring};
use shoal_ring::{ASKS, AskSlot, Shared};

use super::memory::Memory;
use super::remounts::Remounts;
use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;
use crate::coherence::invalidate::Revoker;
use crate::dispatch::linger;
use crate::dispatch::linger::Linger;
use crate::dispatch::parked::park;

/// A call that rings no bell waits this long to be applied, unless somebody looks.
const TICK: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

pub struct Program {
    pub pid: Pid,
    pub user: Owner,
    pub ring: Ring,
    /// See `remounts`. It stays locked while a permit is given.
    pub may_have_permits: Mutex<bool>,
    memory: Memory,
    process: Arc<OwnedFd>,
    is_dismissed: AtomicBool,
    node: Node,
    revoker: Revoker,
    has_our_numbers: bool,
    /// For each slot of asks, so that a program has only so many under way.
    is_answering: [AtomicBool; ASKS],
}

impl Program {
    /// Sends the program its ring, and waits until it has mapped that.
    pub fn new(
        node: &Node,
        revoker: &Revoker,
        pid: Pid,
        user: Owner,
        stream: &UnixStream,
    ) -> io::Result<Arc<Self>> {
        let (process, memory) =
            (Arc::new(pidfd_open(pid, PidfdFlags::empty())?), Memory::share(stream, user.uid)?);
        let watched = process.clone();
        let (ring, is_dismissed) =
            (node.add_ring(memory.clone(), move || has_exited(&watched)), AtomicBool::new(false));
        let (node, revoker, is_answering) = (node.clone(), revoker.clone(), Default::default());
        let has_our_numbers = Thread(pid.as_raw_nonzero().get() as u32).has_our_numbers();
        Ok(Arc::new(Self {
            pid,
            user,
            ring,
            may_have_permits: Mutex::new(false),
            memory,
            process,
            is_dismissed,
            node,
            revoker,
            has_our_numbers,
            is_answering,
        }))
    }

    pub fn shared(&self) -> &Shared {
        &self.memory
    }

    /// Whether a request is from one of its threads.
    pub fn is(&self, asker: Asker) -> bool {
        // SAFETY: signal 0 only checks.
        let is_its =
            || unsafe { libc::syscall(libc::SYS_tgkill, self.pid.as_raw_nonzero().get(), asker.thread, 0) };
        asker.uid == self.user.uid && is_its() == 0 && !has_exited(&self.process)
    }

    /// The slot for asks that a request's thread holds, if it is one of its threads.
    pub fn line_of(&self, asker: Asker) -> Option<&AskSlot> {
        let mut held = self.shared().asks.iter().filter(|slot| slot.thread.load(SeqCst) != 0).peekable();
        (held.peek().is_some() && self.is(asker)).then_some(())?;
        let number = if self.has_our_numbers { asker.thread } else { Thread(asker.thread).own_number()? };
        held.find(|slot| slot.thread.load(SeqCst) == number)
    }

    /// Answers at once those that need no waiting. Says whether there were any.
    fn answer_asks(self: &Arc<Self>) -> bool {
        let mut has_any = false;
        for (at, slot) in self.shared().asks.iter().enumerate() {
            let Some(question) = (!self.is_answering[at].load(SeqCst)).then(|| slot.take()).flatten() else {
                continue;
            };
            self.is_answering[at].store(true, SeqCst);
            let (program, env) = (self.clone(), self.node.env().clone());
            let answering = async move {
                let outcome = program.ring.answer(question, |dir| program.revoker.drop_attributes(dir)).await;
                let slot = &program.shared().asks[at];
                program.is_answering[at].store(false, SeqCst);
                slot.answer(outcome);
                let _ = futex::wake(&slot.state, futex::Flags::empty(), 1);
            };
            park(answering.boxed(), move |answering| env.spawn(Lane::Prompt, answering));
            has_any = true;
        }
        has_any
    }

    pub fn dismiss(&self) {
        self.is_dismissed.store(true, SeqCst);
        self.shared().bell.store(1, SeqCst);
        let _ = futex::wake(&self.shared().bell, futex::Flags::empty(), 1);
    }

    /// Serves the ring until either of us has gone. Keepers take `turns`, so that one at most queues for the node's mutex.
    pub fn keep(self: &Arc<Self>, stream: UnixStream, turns: &Mutex<()>) -> io::Result<()> {
        let (remounts, (stop, serving)) = (Remounts::of(self)?, io::pipe()?);
        std::thread::scope(|scope| {
            let _serving = serving;
            let watcher = std::thread::Builder::new().name("remounts".into());
            watcher.spawn_scoped(scope, || remounts.watch(self, stop))?;
            self.serve(stream, turns)
        })
    }

    fn serve(self: &Arc<Self>, stream: UnixStream, turns: &Mutex<()>) -> io::Result<()> {
        let shared = self.shared();
        while_alive(&shared.keeper, || {
            // This tells the program that its ring is ready.
            drop(stream);
            let linger = Linger::default();
            while !self.is_dismissed.load(SeqCst) {
                let _ = futex::wait(&shared.bell, futex::Flags::empty(), 0, Some(&TICK));
                if shared.bell.swap(0, SeqCst) == 0 && has_exited(&self.process) {
                    break;
                }
                let turn = turns.lock();
                let has_answered = self.answer_asks();
                self.ring.serve();
                drop(turn);
                // A program that is being paced looks again by itself.
                if shared.is_paced.load(SeqCst) == 0 && shared.waiting.swap(0, SeqCst) != 0 {
                    let _ = futex::wake(&shared.waiting, futex::Flags::empty(), 1);
                }
                let lingers = has_answered && linger.is_worthwhile(&self.node);
                shared.is_lingering.store(lingers.into(), SeqCst);
                if lingers {
                    linger::spin(&self.node, || shared.bell.load(SeqCst) != 0);
                }
            }
            Ok(())
        })
    }
}

fn has_exited(process: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// Keeps this thread's number in `word` until `work` is over or the thread is killed.
///
/// It is a robust futex. The C library's own would keep pointers beside the word, where the program could
/// change them. This list is on our stack, and replaces the library's, for which the thread has no use.
fn while_alive<T>(word: &AtomicU32, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    // The list's first entry, the distance from an entry to its word, an entry being added; and our one entry.
    let mut list = [0usize; 4];
    let (head, entry) = (list.as_ptr().expose_provenance(), (&raw const list[3]).expose_provenance());
    list = [entry, word.as_ptr().addr().wrapping_sub(entry), 0, head];
    // SAFETY: the kernel reads the list only as the thread ends, and it is withdrawn before it goes.
    let set_list =
        |head: usize| unsafe { libc::syscall(libc::SYS_set_robust_list, head, 3 * size_of::<usize>()) };
    if set_list(std::hint::black_box(&list).as_ptr().addr()) != 0 {
        return Err(io::Error::last_os_error());
    }
    word.store(gettid().as_raw_nonzero().get() as u32, SeqCst);
    let outcome = work();
    word.store(0, SeqCst);
    set_list(0);
    std::hint::black_box(&list);
    outcome
}
