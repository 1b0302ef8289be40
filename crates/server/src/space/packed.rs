//! Hundreds of millions of extents in memory, at a few bytes each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use shoal_format::limits::SECTOR;
use shoal_format::{DiskAddr, Extent, codec};

/// Extents in ascending order, none overlapping another. Each is its gap and length in sectors.
#[derive(Default, Clone)]
pub struct Packed {
    bytes: Vec<u8>,
    end: DiskAddr,
}

impl Packed {
    pub fn push(&mut self, extent: Extent) {
        let gap = extent.start.0.checked_sub(self.end.0).expect("extents ascend");
        self.bytes =
            codec::encode_onto(&(gap / SECTOR, extent.len / SECTOR), std::mem::take(&mut self.bytes));
        self.end = extent.end();
    }

    fn iter(&self) -> impl Iterator<Item = Extent> {
        let (mut rest, mut end) = (&self.bytes[..], DiskAddr(0));
        std::iter::from_fn(move || {
            let ((gap, len), after) = codec::decode_front::<(u64, u64)>(rest, "extent").ok()?;
            let extent = Extent { start: end + gap * SECTOR, len: len * SECTOR };
            (rest, end) = (after, extent.end());
            Some(extent)
        })
    }
}

impl FromIterator<Extent> for Packed {
    fn from_iter<I: IntoIterator<Item = Extent>>(extents: I) -> Self {
        let mut packed = Self::default();
        extents.into_iter().for_each(|extent| packed.push(extent));
        packed.bytes.shrink_to_fit();
        packed
    }
}

/// The extents of all, by a key that ascends within each. Ties go by address.
pub fn merge(packs: &[Packed], key: fn(Extent) -> u64) -> impl Iterator<Item = Extent> {
    let mut rests = Vec::from_iter(packs.iter().map(Packed::iter));
    let mut next_of = move |pack: usize| rests[pack].next().map(|it| Reverse((key(it), it, pack)));
    let mut heads: BinaryHeap<_> = (0..packs.len()).filter_map(&mut next_of).collect();
    std::iter::from_fn(move || {
        let Reverse((_, extent, pack)) = heads.pop()?;
        heads.extend(next_of(pack));
        Some(extent)
    })
}
