//! What a caller may ask of any disk.

use shoal_format::limits::SECTOR;

use crate::{Access, Error, Result};

pub struct Bounds {
    pub disk: String,
    pub size: u64,
    pub access: Access,
}

impl Bounds {
    pub fn check_range(&self, offset: u64, len: u64) -> Result<()> {
        match offset.checked_add(len) {
            Some(end) if end <= self.size => Ok(()),
            _ => Err(self.refuse(format!("{len} bytes at {offset} are beyond its end"))),
        }
    }

    /// A change that a disk refused would end its handle, so a caller's mistake stops here.
    pub fn check_change(&self, offset: u64, len: u64) -> Result<()> {
        if self.access == Access::Observer {
            return Err(self.refuse("it is open for reading only"));
        }
        if !(offset | len).is_multiple_of(SECTOR) {
            return Err(self.refuse(format!("{len} bytes at {offset} are not whole sectors")));
        }
        self.check_range(offset, len)
    }

    pub fn refuse(&self, why: impl ToString) -> Error {
        Error::Failed { disk: self.disk.clone(), why: why.to_string() }
    }
}
