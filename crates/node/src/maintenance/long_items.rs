//! Shortens the items that the leader finds too long, while a volume is being upgraded. No program can tell: the
//! file keeps its contents, attributes and times.

use bytes::Bytes;
use shoal_format::inode::FileType;
use shoal_format::lock::Intent;
use shoal_format::pieces::{PIECE_BYTES, TARGET_XATTR};
use shoal_format::tag::NAMELESS_XATTR;
use shoal_format::{Key, Kind};

use crate::ops::File;
use crate::txn::{Step, Txn};

impl File {
    /// Does nothing if the item is short or gone by now.
    pub fn shorten_item(txn: &mut Txn, key: &Key) -> Step<()> {
        // The reserve is for deleting, and pieces take a little more than the whole did.
        txn.state.check_room_to_add()?;
        let Some(mut file) = File::find(txn, key.ino, Intent::Write)?.filter(|file| !file.is_dying()) else {
            return Ok(());
        };
        match (key.kind, txn.get(key)?) {
            (Kind::Xattr, Some(whole)) if whole.len() > PIECE_BYTES => {
                file.put_pieces(txn, &key.rest, &whole)
            }
            (Kind::Inode, _) if file.is_long() => file.shorten_inode(txn),
            _ => Ok(()),
        }
    }

    fn shorten_inode(&mut self, txn: &mut Txn) -> Step<()> {
        if self.has_long_contents() {
            if self.file_type == FileType::Symlink {
                let target = std::mem::take(&mut self.inline);
                self.put_xattr(txn, TARGET_XATTR, Some(&target))?;
            } else {
                self.write_outside_inode(txn, 0, &Bytes::new())?;
            }
        }
        for (name, value) in self.xattrs.clone().iter().filter(|(name, _)| *name != NAMELESS_XATTR) {
            if self.is_long() {
                self.xattrs.remove(name);
                self.put_pieces(txn, name, value)?;
                self.spilled_names += name.len() as u32 + 1;
            }
        }
        self.store(txn)
    }
}
