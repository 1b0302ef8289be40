//! Puts an `fcntl` lock from `SEEK_END` at the file's true end.
//!
//! The kernel works its range out from the size that it has, without asking. That size is stale if the file is open only
//! for appending, and [`ENDLESS`] after a time without a lease. It keeps no record of the lock, so we may choose another range.
//!
//! The request doesn't say whether it counts from the end. If we can't see its call either, and the size may have been
//! stale, it is refused. To look at the kernel's size wouldn't do, since any `stat` can set that right meanwhile.
//! An unlock is never refused, since its lock would stay. It frees the range that the kernel gave.

use std::ops::Range;

use fuser::{FileHandle, LockType};
use shoal_node::{Error, FileLock, Result};

use super::Mounted;
use super::opens::needs_no_size;
use crate::caller;
use crate::caller::LockRange;
use crate::coherence::open_files::ENDLESS;

/// Just past the last byte that can be locked.
const LIMIT: i128 = i64::MAX as i128 + 1;
/// An unseen lock that begins this near to [`ENDLESS`] counts from the end. Some programs lock a byte whose offset is a
/// hash, and only one such offset in 67 million is as near.
const NEAR: u64 = 1 << 36;

impl Mounted {
    /// The `lock` is as the kernel gave it.
    pub async fn lock_as_meant(
        &self,
        thread: u32,
        by: FileHandle,
        lock: FileLock,
        kind: LockType,
    ) -> Result<FileLock> {
        let may_be_endless = lock.bytes.start >= ENDLESS / 2 && self.warden.lapses() != Some(0);
        if !needs_no_size(by) && !may_be_endless {
            return Ok(lock);
        }
        let seen = match self.node.env().blocking(move || caller::lock_range(thread)).await {
            Some(LockRange { whence: libc::SEEK_END, start, len }) => Some((start, len)),
            None if lock.bytes != FileLock::WHOLE_FILE => None,
            _ => return Ok(lock),
        };
        let size = Box::pin(self.node.glance(lock.owner.ino)).await?.size;
        let Some((start, len)) = seen.or_else(|| from_endless(size, &lock.bytes)) else {
            if kind != LockType::Unlock && needs_no_size(by) && self.node.has_shared(lock.owner.ino) {
                return Err(Error::LockInDoubt);
            }
            return Ok(lock);
        };
        let bytes =
            from_end(size, start, len).ok_or(Error::Invalid("a lock outside the file's possible range"))?;
        Ok(FileLock { bytes, ..lock })
    }
}

/// The `l_start` and `l_len` that give these `bytes` in an endless file, if they are near its end. Its true size is `size`.
fn from_endless(size: u64, bytes: &Range<u64>) -> Option<(i64, i64)> {
    let len = if i128::from(bytes.end) == LIMIT { 0 } else { bytes.end - bytes.start };
    (size < ENDLESS / 2 && (ENDLESS - size - NEAR..ENDLESS + NEAR).contains(&bytes.start))
        .then(|| (bytes.start as i64 - ENDLESS as i64, len as i64))
}

/// A length of 0 has no end, and a negative one goes backwards.
fn from_end(size: u64, start: i64, len: i64) -> Option<Range<u64>> {
    let at = i128::from(size) + i128::from(start);
    let other = if len == 0 { LIMIT } else { at + i128::from(len) };
    let (first, end) = (at.min(other), at.max(other));
    (first >= 0 && at < LIMIT && end <= LIMIT).then_some(first as u64..end as u64)
}

#[cfg(test)]
mod tests {
    use super::from_end;

    #[test]
    fn a_range_is_worked_out_as_posix_says() {
        assert_eq!(from_end(100, 0, 10), Some(100..110));
        assert_eq!(from_end(100, -100, 0), Some(0..1 << 63));
        assert_eq!(from_end(100, 5, -105), Some(0..105));
        for (start, len) in [(-101, 1), (0, -101), (0, i64::MAX), (i64::MAX, 0), (i64::MIN, i64::MIN)] {
            assert_eq!(from_end(100, start, len), None);
        }
    }
}
