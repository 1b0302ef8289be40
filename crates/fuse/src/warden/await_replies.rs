//! Waits, on a mount whose node is dead, for setters that we can't see in `/proc` (`coherence/attrs/late_replies`).
//!
//! One that runs after the abort gives its file an old end for good. Each holds a lock in the kernel until it has
//! taken its answer in, so we take that lock after it. A node can't, since the next holder may be waiting for another node (`coherence/attrs/blksize_marker`).
//! Here nothing waits: we fail every request meanwhile, except for the one that lets our own thread into the mount.

use std::fs::File;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use super::fail_requests;
use super::fail_requests::Request;
use crate::coherence::open_files::OpenFiles;
use crate::reentry;
use crate::reentry::detached_mount::SideDoor;
use crate::reentry::find_mount::Entrance;

const GETATTR: u32 = 3;
/// For our thread to get hold of the mount. The path there may lead through a file system that hangs.
const PATIENCE: Duration = Duration::from_secs(5);

/// Returns once they have all run, or we find no way to their locks.
pub fn wait(connection: &Arc<File>, entrance: Arc<Entrance>, open_files: &OpenFiles) {
    entrance.side_door.get_or_init(|| SideDoor::new(connection, Default::default()));
    let unseen = open_files.setters().into_iter().filter(|setter| setter.thread == 0);
    let locked = Vec::from_iter(unseen.map(|setter| setter.locked));
    if !reentry::can_look() {
        return;
    }
    let (own, (running, ended)) = (Arc::new(AtomicU32::new(u32::MAX)), mpsc::channel::<()>());
    let (theirs, (entering, entered)) = (own.clone(), mpsc::channel::<()>());
    let take_locks = move |entrance: &Entrance| {
        theirs.store(nix::unistd::gettid().as_raw() as u32, Ordering::SeqCst);
        let held = entrance.hold();
        drop(entering);
        let entrance = held.as_ref().map_or(entrance, |(_, through)| through);
        entrance.open_each(&locked, |file| _ = reentry::set_no_time(file));
        drop(running);
    };
    let _ =
        std::thread::Builder::new().spawn(move || entrance.surely(|way| reentry::call(|| take_locks(way))));
    // Once a call has failed, a new `shoal mount` takes this one for dead and detaches it.
    let _ = entered.recv_timeout(PATIENCE);
    let let_in = |Request { opcode, node, thread }| {
        (opcode == GETATTR && thread == own.load(Ordering::SeqCst)).then(|| directory(node))
    };
    let mut room = fail_requests::room();
    while ended.try_recv() == Err(mpsc::TryRecvError::Empty)
        && fail_requests::answer_next(connection, &mut room, let_in)
    {}
}

/// A `fuse_attr_out` with no timeout, of a directory that only root may enter.
fn directory(node: u64) -> Vec<u8> {
    const INO: usize = 16;
    const MODE: usize = 76;
    let mut answer = vec![0; 104];
    answer[INO..][..8].copy_from_slice(&node.to_ne_bytes());
    answer[MODE..][..8].copy_from_slice([libc::S_IFDIR | 0o100, 1].map(u32::to_ne_bytes).as_flattened());
    answer
}
