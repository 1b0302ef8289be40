//! The digest in the [front](crate::block) of a leaf of items: the [outline](with_outline) of each of its inodes.
//!
//! That is all that a search needs of a leaf, and about a tenth of it.
//!
//! ```text
//! for each inode: its number less the one before (varint), its outline's length (varint), its outline
//! ```
//!
//! A tombstone has an empty outline. Invariant: the digest is a function of the leaf, and leaves out no inode.

use crate::inode::with_outline;
use crate::page::Page;
use crate::{Ino, Kind, Malformed, codec, varint};

const BAD: Malformed = Malformed("digest of a leaf");

/// The inode whose own item has this key.
pub fn inode_of(key: &[u8]) -> Option<Ino> {
    let (ino, rest) = key.split_first_chunk()?;
    (rest == [Kind::Inode as u8]).then(|| Ino(u64::from_be_bytes(*ino)))
}

/// `None` unless the page is a leaf that has inodes, and all of them are sound.
pub fn of(page: &Page) -> Option<Vec<u8>> {
    let mut reader = Some(page).filter(|page| page.level() == 0)?.clone().read().ok()?;
    let (mut digest, mut previous) = (Vec::with_capacity(page.bytes().len() / 3), 0);
    while let Some((key, value)) = reader.item() {
        if let Some(Ino(ino)) = inode_of(key) {
            digest = codec::encode_onto(&(ino - std::mem::replace(&mut previous, ino)), digest);
            let mut put = |outline: &[u8]| {
                varint::put(&mut digest, outline.len());
                digest.extend_from_slice(outline);
            };
            match value {
                Some(inode) => with_outline(inode, put).ok()?,
                None => put(&[]),
            }
        }
        reader.advance().ok()?;
    }
    Some(digest).filter(|digest| !digest.is_empty())
}

/// Finds inodes in a digest, in ascending order.
pub struct Outlines<'a> {
    rest: &'a [u8],
    /// The last that was passed.
    previous: u64,
}

impl<'a> Outlines<'a> {
    pub fn new(digest: &'a [u8]) -> Self {
        Self { rest: digest, previous: 0 }
    }

    /// The outer `Option` says whether the leaf has the inode, and the inner is `None` for a tombstone.
    pub fn find(&mut self, sought: Ino) -> Result<Option<Option<&'a [u8]>>, Malformed> {
        while !self.rest.is_empty() {
            let (gap, mut rest) = codec::decode_front::<u64>(self.rest, BAD.0)?;
            let (ino, len) = self.previous.checked_add(gap).zip(varint::take(&mut rest)).ok_or(BAD)?;
            let (outline, rest) = rest.split_at_checked(len).ok_or(BAD)?;
            if ino >= sought.0 {
                return Ok((ino == sought.0).then_some(Some(outline).filter(|_| len > 0)));
            }
            (self.previous, self.rest) = (ino, rest);
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::{ACCESS_ACL, FileType, Inode};
    use crate::page::PageWriter;
    use crate::{Key, Timestamp};

    #[test]
    fn a_digest_has_each_inode_with_its_place_and_its_permissions_and_nothing_else() {
        let mut bare = Inode {
            uid: 7,
            gid: 8,
            nlink: 2,
            parent: Ino(3),
            ..Inode::new(FileType::Regular, 0o640, Timestamp(0))
        };
        bare.name.extend(*b"name");
        let mut whole = Inode { nlink: 9, size: 5, ctime: Timestamp(99), ..bare.clone() };
        whole.xattrs.insert(b"user.before", b"x");
        [&mut bare, &mut whole].into_iter().for_each(|inode| inode.xattrs.insert(ACCESS_ACL, b"entries"));
        whole.xattrs.insert(b"user.after", b"y");

        let mut leaf = PageWriter::default();
        leaf.push(&Key::inode(Ino(5)).encode(), None);
        leaf.push(&Key::entry(Ino(6), b"").encode(), Some(b"no inode"));
        leaf.push(&Key::inode(Ino(1 << 40)).encode(), Some(&whole.encode()));
        let digest = of(&leaf.finish(0)).unwrap();
        let (mut outlines, bare) = (Outlines::new(&digest), bare.encode());
        let found = [4, 5, 5, 6, 1 << 40, 1 << 41].map(|ino| outlines.find(Ino(ino)).unwrap());
        assert_eq!(found, [None, Some(None), Some(None), None, Some(Some(&bare[..])), None]);
    }
}
