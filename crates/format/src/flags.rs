//! What `chattr` sets on an inode. Only an inode that has some flag stores any.

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::inode::Inode;

/// In the inode's [tail](crate::inode::Tail), once the volume has [`FLAGS`](crate::features::FLAGS).
const FIELD: u8 = 2;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    #[default]
    None,
    /// Somebody is making sure that no node could store to it through a mapping. It protects nothing. Whoever opens
    /// the file for that meanwhile clears it, and the number tells it from a later attempt's.
    Pending(u64),
    Immutable,
}

impl Inode {
    pub fn protection(&self) -> Protection {
        let decode = |bytes| codec::decode(bytes, "flags").unwrap_or(Protection::Immutable);
        self.tail.get(FIELD).map_or(Protection::None, decode)
    }

    pub fn set_protection(&mut self, protection: Protection) {
        let bytes = (protection != Protection::None).then(|| codec::encode(&protection));
        self.tail.set(FIELD, bytes.as_deref());
    }

    pub fn is_immutable(&self) -> bool {
        self.protection() == Protection::Immutable
    }
}
