//! The store's seam to whatever holds its bytes.

mod block;
mod cache;
mod common;
mod drive;
mod files;
mod forgetful;
mod memory;
mod roll;
mod state_file;
mod sys;

use std::io;
use std::ops::Range;

pub use block::BlockDevice;
pub use drive::Drive;
pub use files::Files;
pub use forgetful::Forgetful;
pub use memory::Memory;

/// Every call but [`Medium::size`] and [`Medium::read_cached`] may block, and many run at once.
/// Ranges are inside the medium, and those of writes and discards are whole sectors.
pub trait Medium: Send + Sync {
    fn size(&self) -> u64;

    /// Holes read as zeros.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Reads if that needs no waiting, and says whether it did.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool;

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes a hole. After a crash the old contents may be back.
    fn discard(&self, offset: u64, len: u64) -> io::Result<()>;

    /// Makes durable the writes that have returned. One runs at a time.
    ///
    /// Returns how many flushes have ever had something to do. That count is as durable as the
    /// writes, and is kept with them, so that an old copy of the medium has a lower one.
    fn flush(&self) -> io::Result<u64>;

    /// The length, not zero, of some bytes from `offset` that are all data or all hole, and whether
    /// they are data. Calling a hole data is allowed.
    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)>;

    /// Only a sparse medium has a host.
    fn host_room(&self) -> io::Result<Option<shoal_format::reservation::HostRoom>> {
        Ok(None)
    }

    /// What was last saved, if anything was.
    fn load_state(&self) -> io::Result<Option<Vec<u8>>>;

    /// Atomic and durable. One runs at a time.
    fn save_state(&self, state: &[u8]) -> io::Result<()>;

    /// After this, each save marks the medium's end too, unless it has no need of that. Release 0.2.0 may then refuse it.
    fn make_room_for_tail(&self) -> io::Result<()> {
        Ok(())
    }

    /// Makes earlier releases refuse the medium, since they would drop its roster. Until then it keeps the layout that it
    /// was found in, so that a store that was upgraded by mistake can be put back. Call it before a save.
    fn raise_version(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Cuts a range of bytes where it crosses from one unit to the next. Gives each part's unit, its
/// offset in that unit, and its place in the range.
fn parts(offset: u64, len: usize, unit: u64) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
    let end = offset + len as u64;
    (offset / unit..end.div_ceil(unit)).map(move |index| {
        let (from, to) = (offset.max(index * unit), end.min((index + 1) * unit));
        (index, from % unit, (from - offset) as usize..(to - offset) as usize)
    })
}
