//! Makes files endless (`coherence/open_files`) without waiting for their node.
//!
//! Any user can read the last page of an endless file. That page then stays locked until the node answers, and the next call to
//! give the file its size waits for it. The size is in by then (`coherence/size/raise`), so that call is left behind on its thread.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use shoal_env::RealHost;
use shoal_format::Ino;

use crate::coherence::open_files::ENDLESS;
use crate::coherence::size::raise::{CHECK, is_at_page, raise_size};

/// The calls that were left behind.
#[derive(Default)]
pub struct Endless(BTreeMap<Ino, JoinHandle<()>>);

#[derive(Default)]
struct Shift {
    left: Vec<Ino>,
    doing: Option<(i32, Ino)>,
}

impl Endless {
    /// Their pages must have been dropped, or the zeros that fill up a last page would become data.
    pub fn make(&mut self, connection: &Arc<File>, mut left: Vec<Ino>) {
        while !left.is_empty() {
            left = self.raise_until_stuck(connection, left);
        }
    }

    /// The same, but for those that a call is still waiting for. So it can be repeated without end.
    pub fn renew(&mut self, connection: &Arc<File>, mut inos: Vec<Ino>) {
        self.0.retain(|_, call| !call.is_finished());
        inos.retain(|ino| !self.0.contains_key(ino));
        self.make(connection, inos);
    }

    /// Gives those that are left.
    fn raise_until_stuck(&mut self, connection: &Arc<File>, left: Vec<Ino>) -> Vec<Ino> {
        let shift = Arc::new(Mutex::new(Shift { left, doing: None }));
        let (theirs, device, waiter) = (shift.clone(), connection.clone(), thread::current());
        let raising = thread::Builder::new().spawn(move || {
            RealHost::put_first(RealHost::URGENT);
            let thread = nix::unistd::gettid().as_raw();
            let next = || {
                let mut shift = theirs.lock();
                shift.doing = shift.left.pop().map(|ino| (thread, ino));
                shift.doing
            };
            while let Some((_, ino)) = next() {
                raise_size(&device, ino, ENDLESS);
            }
            waiter.unpark();
        });
        let Ok(raising) = raising else {
            shift.lock().left.drain(..).for_each(|ino| _ = raise_size(connection, ino, ENDLESS));
            return Vec::new();
        };
        let (mut last, mut times_asleep) = (None, 0);
        loop {
            thread::park_timeout(CHECK);
            let shift = &mut *shift.lock();
            let is_same = std::mem::replace(&mut last, shift.doing) == shift.doing;
            match shift.doing {
                None if shift.left.is_empty() => return Vec::new(),
                Some((thread, ino)) if is_same && is_at_page(thread, &mut times_asleep) => {
                    self.0.insert(ino, raising);
                    return std::mem::take(&mut shift.left);
                }
                _ if is_same => {}
                _ => times_asleep = 0,
            }
        }
    }
}
