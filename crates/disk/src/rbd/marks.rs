//! What must go with an image when it is copied or rolled back, and so can't be in its record. Every call blocks.
//!
//! It is one line of JSON, 4 KiB into the image, or zeros.

use std::io;

use serde::{Deserialize, Serialize};
use shoal_format::Incarnation;
use shoal_format::witness::{ClaimKind, Fork};

use super::image::Image;
use super::stamp::Stamp;

const OFFSET: u64 = 4096;
/// As many as fit in the sector.
const MAX_ANCESTORS: usize = 6;

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// The highest incarnation that has been admitted.
    pub last_node: u64,
    pub copy: Option<Fork>,
    /// The branches that claims have moved this image off, oldest first, each with the count that it had reached there.
    #[serde(default)]
    ancestors: Vec<(u64, u64)>,
}

impl Marks {
    pub fn leave(&mut self, left: Stamp) {
        self.ancestors.retain(|(branch, _)| *branch != left.branch);
        self.ancestors.drain(..self.ancestors.len().saturating_sub(MAX_ANCESTORS - 1));
        self.ancestors.push((left.branch, left.count));
    }

    /// Whether an image that is at `now` was once at `seen`. Counts alone can't tell, since they rise on every branch.
    pub fn has_reached(&self, now: Stamp, seen: Stamp) -> bool {
        let mut ends = self.ancestors.iter().copied().chain([(now.branch, now.count)]);
        let end = match ends.find(|(branch, _)| *branch == seen.branch) {
            Some((_, end)) => end,
            // Earlier releases noted no branch.
            None if seen.branch == 0 => now.count,
            None if self.ancestors.len() == MAX_ANCESTORS => self.ancestors[0].1,
            None => return false,
        };
        seen.count <= end
    }

    pub fn claim(&mut self, kind: &ClaimKind) {
        self.copy = match kind {
            ClaimKind::Copy(copy) => Some(Fork { last_node: Incarnation(self.last_node), ..copy.clone() }),
            kind => kind.copy(self.copy.as_ref()).cloned(),
        };
    }
}

pub fn read(image: &Image) -> io::Result<Marks> {
    Ok(decode(&image.read(OFFSET, 512)?))
}

/// If they are damaged a copy takes itself for the volume, whose line doesn't name it. So it is closed until it is claimed.
fn decode(sector: &[u8]) -> Marks {
    serde_json::from_slice(sector.split(|&byte| byte == 0).next().unwrap_or_default()).unwrap_or_default()
}

pub fn change(image: &Image, change: impl Fn(&mut Marks)) -> io::Result<()> {
    loop {
        let old = image.read(OFFSET, 512)?;
        let mut marks = decode(&old);
        change(&mut marks);
        let mut new = [0; 512];
        serde_json::to_writer(&mut new[..], &marks)?;
        if marks == decode(&old) || image.replace(OFFSET, &old.try_into().expect("it is that long"), &new)? {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_higher_count_on_another_branch_has_not_reached_a_lower() {
        let at = |branch, count| Stamp { branch, count };
        let mut restored = Marks::default();
        restored.leave(at(0, 100));
        assert!(restored.has_reached(at(7, 900), at(0, 100)) && restored.has_reached(at(7, 900), at(7, 900)));
        assert!(!restored.has_reached(at(7, 900), at(0, 101)));
        assert!(!Marks::default().has_reached(at(0, 500), at(7, 120)));
    }

    #[test]
    fn the_longest_marks_fit_in_their_sector() {
        let name = "n".repeat(shoal_format::witness::MAX_NAME);
        let copy = Some(Fork { name, id: u64::MAX, last_node: Incarnation(u64::MAX) });
        let mut marks = Marks { last_node: u64::MAX, copy, ancestors: Vec::new() };
        (0..20).for_each(|n| marks.leave(Stamp { branch: u64::MAX - n, count: u64::MAX }));
        assert!(serde_json::to_vec(&marks).unwrap().len() <= 512);
    }
}
