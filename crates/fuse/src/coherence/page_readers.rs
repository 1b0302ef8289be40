//! Makes the threads run that a drop of pages may be waiting for.
//!
//! A thread keeps the pages that it is reading locked until it next has a processor. One of the lowest priority may get
//! none for minutes, and other nodes are waiting for the file. So while a drop lasts, the file's readers are hurried.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Lane};
use shoal_format::Ino;
use shoal_node::Side;

use crate::caller;
use crate::warden::boost;

/// How long a drop may last before its file's readers get a turn, and again after that.
const PATIENCE: Duration = Duration::from_millis(50);
/// Each time that a file has had so many more readers, those that have ended are struck off.
const CROWD: usize = 4096;

#[derive(Default)]
pub struct PageReaders(Mutex<Table>);

#[derive(Default)]
struct Table {
    threads: BTreeMap<(Ino, Side), BTreeSet<u32>>,
    /// The drops that are under way, by their serials.
    drops: BTreeMap<u64, (Ino, Side)>,
    next_serial: u64,
    is_watching: bool,
}

impl PageReaders {
    pub fn note(&self, pages: (Ino, Side), thread: u32) {
        let table = &mut *self.0.lock();
        let threads = table.threads.entry(pages).or_default();
        if threads.insert(thread) && threads.len().is_multiple_of(CROWD) {
            threads.retain(|thread| caller::exists(*thread));
        }
    }

    /// Whether any visible page of this open file has been read.
    pub fn has_any(&self, ino: Ino) -> bool {
        self.0.lock().threads.contains_key(&(ino, Side::Visible))
    }

    /// Nothing can read these any more.
    pub fn forget(&self, pages: (Ino, Side)) {
        self.0.lock().threads.remove(&pages);
    }

    /// Makes the call `dropping`, which blocks.
    pub fn while_dropping<T>(
        self: &Arc<Self>,
        env: &Env,
        pages: (Ino, Side),
        dropping: impl FnOnce() -> T,
    ) -> T {
        let mut table = self.0.lock();
        let serial = table.next_serial;
        table.next_serial += 1;
        table.drops.insert(serial, pages);
        if !std::mem::replace(&mut table.is_watching, true) {
            env.detach(Lane::Prompt, self.clone().watch(env.clone()));
        }
        drop(table);
        let result = dropping();
        self.0.lock().drops.remove(&serial);
        result
    }

    async fn watch(self: Arc<Self>, env: Env) {
        loop {
            let first_new = self.0.lock().next_serial;
            env.sleep(PATIENCE).await;
            let Some(threads) = self.in_the_way_of_drops(first_new) else { return };
            if !threads.is_empty() {
                env.blocking(move || boost::make_all_run(threads, PATIENCE)).await;
            }
        }
    }

    /// Of the drops before this serial. `None` if there are no drops at all, and the watch is over.
    fn in_the_way_of_drops(&self, first_new: u64) -> Option<Vec<u32>> {
        let table = &mut *self.0.lock();
        table.is_watching = !table.drops.is_empty();
        let slow = BTreeSet::from_iter(table.drops.range(..first_new).map(|(_, pages)| pages));
        let threads = slow.into_iter().filter_map(|pages| table.threads.get(pages)).flatten();
        table.is_watching.then(|| threads.copied().collect())
    }
}
