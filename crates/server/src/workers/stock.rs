//! The space that a helping server has been granted, and has not used yet.
//!
//! It keeps some of every [size](SPACE_CLASSES), and asks for more well before it runs out, so that a job seldom
//! waits for the journal.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use shoal_disk::{Error, Result, Space};
use shoal_env::{Outbox, Signal};
use shoal_format::free::is_large;
use shoal_format::limits::MIN_LOG_EXTENT;
use shoal_format::work::{FromHelper, SPACE_CLASSES};
use shoal_format::{Extent, ExtentSet, Settings};

use crate::space::{Need, Pool, Resort, class_lengths};

pub struct Stock {
    outbox: Outbox,
    /// The bytes to keep of each class, and of the largest.
    small_bytes: u64,
    large_bytes: u64,
    shelf: Mutex<Shelf>,
    received: Signal,
}

struct Shelf {
    pool: Pool,
    /// Since we last asked.
    bytes_taken: u64,
    is_asking: bool,
    /// How many answers there have been, and how many in a row had nothing.
    answers: u64,
    refusals: u64,
}

/// One job's part of the stock.
pub struct Borrowed {
    stock: Arc<Stock>,
    need: Need,
    taken: Mutex<ExtentSet>,
}

impl Stock {
    pub fn new(settings: &Settings, outbox: Outbox) -> Self {
        let small_bytes = (settings.shard_bytes / 4).max(MIN_LOG_EXTENT);
        let pool = Pool::new(&ExtentSet::default(), 0);
        let shelf = Shelf { pool, bytes_taken: 0, is_asking: false, answers: 0, refusals: 0 };
        let large_bytes = small_bytes * super::threads(settings).max(2);
        Self { outbox, small_bytes, large_bytes, shelf: Mutex::new(shelf), received: Signal::default() }
    }

    pub fn lend(self: &Arc<Self>, need: Need) -> Arc<Borrowed> {
        Arc::new(Borrowed { stock: self.clone(), need, taken: Mutex::default() })
    }

    pub fn receive(&self, space: &ExtentSet) {
        let shelf = &mut *self.shelf.lock();
        space.iter().for_each(|extent| shelf.pool.insert(extent));
        shelf.pool.is_out_of_large = !space.iter().any(is_large);
        shelf.refusals = if space.is_empty() { shelf.refusals + 1 } else { 0 };
        (shelf.is_asking, shelf.answers) = (false, shelf.answers + 1);
        self.received.raise();
    }

    fn ask(&self, shelf: &mut Shelf) {
        if std::mem::replace(&mut shelf.is_asking, true) {
            return;
        }
        let mut excess = ExtentSet::default();
        let bytes = std::array::from_fn(|class| {
            let is_large = class + 1 == SPACE_CLASSES.len();
            let (target, lengths) =
                (if is_large { self.large_bytes } else { self.small_bytes }, class_lengths(class));
            let held = shelf.pool.bytes_between(&lengths);
            // What is left over when a page goes into a larger hole can pile up.
            if held > 2 * target && !is_large {
                excess.extend(shelf.pool.take_between(Need::FreeTree, &lengths, held - target, usize::MAX));
            }
            target.saturating_sub(held)
        });
        shelf.bytes_taken = 0;
        self.outbox.send(&FromHelper::WantSpace { bytes, excess });
    }
}

impl Borrowed {
    /// Puts back all that the job took but `used`. What it wrote there must be flushed.
    pub fn settle(&self, used: &ExtentSet) {
        let mut unused = std::mem::take(&mut *self.taken.lock());
        unused.remove_all(used);
        let pool = &mut self.stock.shelf.lock().pool;
        unused.iter().for_each(|extent| pool.insert(extent));
    }
}

#[async_trait]
impl Space for Borrowed {
    async fn take(&self, least: u64, most: u64) -> Result<Extent> {
        let (stock, mut has_waited) = (&self.stock, false);
        loop {
            let answers = {
                let shelf = &mut *stock.shelf.lock();
                if let Some(extent) = shelf.pool.take(self.need, Resort::Last, least, most) {
                    self.taken.lock().insert(extent);
                    shelf.bytes_taken += extent.len;
                    if shelf.bytes_taken >= stock.small_bytes {
                        stock.ask(shelf);
                    }
                    return Ok(extent);
                }
                // The first empty answer may be to a question from before we ran out.
                if has_waited && shelf.refusals >= 2 {
                    return Err(Error::NoSpace);
                }
                stock.ask(shelf);
                shelf.answers
            };
            stock.received.when(|| stock.shelf.lock().answers > answers).await;
            has_waited = true;
        }
    }

    fn give_back(&self, extent: Extent) {
        let shelf = &mut *self.stock.shelf.lock();
        self.taken.lock().remove(extent);
        shelf.pool.insert(extent);
        shelf.bytes_taken = shelf.bytes_taken.saturating_sub(extent.len);
    }

    fn longest(&self) -> Option<u64> {
        self.stock.shelf.lock().pool.longest_fragment()
    }
}
