//! What must go with an image when it is copied or rolled back, and so can't be in its record. Every call blocks.
//!
//! It is one line of JSON, 4 KiB into the image, or zeros.

use std::io;

use serde::{Deserialize, Serialize};
use shoal_format::Incarnation;
use shoal_format::witness::{ClaimKind, Fork};

use super::image::Image;

const OFFSET: u64 = 4096;

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// The highest incarnation that has been admitted.
    pub last_node: u64,
    pub copy: Option<Fork>,
}

impl Marks {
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
