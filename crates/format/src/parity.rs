//! A sector of parity after each page that many files depend on, so that any one bad sector of it costs nothing.
//!
//! It is the XOR of the block's sectors, padding included. For a block of one sector that is a second copy. Nothing says
//! which sector is bad, so each is tried in turn, and the pointer's checksum decides. Readers fetch the parity only
//! when the block doesn't match.

use crate::inode::{FileType, Head};
use crate::item::Entry;
use crate::limits::SECTOR;
use crate::page::Page;
use crate::{Kind, Malformed, Ptr, VolumeId};

const BYTES: usize = SECTOR as usize;

/// The XOR of whole sectors.
pub fn of(sectors: &[u8]) -> Vec<u8> {
    let mut parity = vec![0; BYTES];
    sectors.chunks(BYTES).for_each(|sector| xor(&mut parity, sector));
    parity
}

fn xor(target: &mut [u8], other: &[u8]) {
    target.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Whole,
    /// The sector at this offset was wrong, and has been worked out again. It may be the parity itself.
    Restored(usize),
    Lost,
}

/// Makes `sectors` right, which are those of `ptr`'s whole [extent](Ptr::extent).
pub fn restore(volume: VolumeId, ptr: Ptr, sectors: &mut [u8]) -> Condition {
    let (error, len, parity_at) = (of(sectors), ptr.len as usize, sectors.len() - BYTES);
    if error.iter().all(|byte| *byte == 0) {
        return if volume.verifies(ptr, &sectors[..len]) { Condition::Whole } else { Condition::Lost };
    }
    // The parity comes first. So a block that reads right is never changed, not even in its padding.
    for at in (0..=parity_at).rev().step_by(BYTES) {
        xor(&mut sectors[at..], &error);
        if volume.verifies(ptr, &sectors[..len]) {
            return Condition::Restored(at);
        }
        xor(&mut sectors[at..], &error);
    }
    Condition::Lost
}

/// Whether a page of the main tree leads to files whose items it doesn't hold: by pointers, or by a directory's inode or name.
pub fn leads_to_others(page: &Page) -> Result<bool, Malformed> {
    const INODE: u8 = Kind::Inode as u8;
    const ENTRY: u8 = Kind::Entry as u8;
    if page.level() > 0 {
        return Ok(true);
    }
    let mut reader = page.clone().read()?;
    while let Some((key, value)) = reader.item() {
        let file_type = match (key.get(size_of::<u64>()), value) {
            (Some(&INODE), Some(inode)) => Head::type_of(inode).ok(),
            (Some(&ENTRY), Some(entry)) => Entry::decode(entry).ok().map(|entry| entry.file_type),
            _ => None,
        };
        if file_type == Some(FileType::Directory) {
            return Ok(true);
        }
        reader.advance()?;
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskAddr, codec};

    #[test]
    fn any_one_sector_is_restored_and_two_are_never_taken_for_right() {
        let volume = VolumeId(7);
        for len in [1, BYTES, 3 * BYTES + 100] {
            let mut right = Vec::from_iter((0..len).map(|i| (i * i / 7 % 251) as u8));
            let ptr = Ptr { has_parity: true, ..volume.point_to(DiskAddr(0), &right) };
            right.resize(len.next_multiple_of(BYTES), 0);
            right.extend(of(&right));
            assert_eq!(right.len() as u64, ptr.extent().len);
            assert_eq!(restore(volume, ptr, &mut right.clone()), Condition::Whole);
            for at in (0..right.len()).step_by(BYTES) {
                let mut read = right.clone();
                read[at..at + BYTES].fill(0xee);
                let mut worse = read.clone();
                assert_eq!((restore(volume, ptr, &mut read), &read), (Condition::Restored(at), &right));
                worse[(at + BYTES) % right.len()] ^= 1;
                assert_eq!(restore(volume, ptr, &mut worse), Condition::Lost);
            }
        }
    }

    #[test]
    fn a_pointer_with_no_parity_is_stored_as_it_always_was() {
        let plain = Ptr { addr: DiskAddr(5), len: 300, front: 2, sum: 9, has_parity: false };
        assert_eq!(codec::encode(&plain), [5, 0xac, 2, 2, 9, 0, 0, 0, 0, 0, 0, 0]);
        for ptr in [plain, Ptr { has_parity: true, ..plain }] {
            assert_eq!(codec::decode::<Ptr>(&codec::encode(&ptr), "pointer"), Ok(ptr));
        }
    }
}
