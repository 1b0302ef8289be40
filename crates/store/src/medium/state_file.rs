//! The file `state` of a store's directory. It is two equal halves of whole sectors, and either will do:
//!
//! ```text
//! 0  `shoal-state 3\n`    14  checksum (u64, XXH3, of the rest)    22  a `StateFile` in `postcard`, and zeros
//! ```

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use shoal_format::codec;
use shoal_format::limits::SECTOR;
use xxhash_rust::xxh3::xxh3_64;

use super::common::{COUNT_BYTES, decode_count, encode_count};
use super::roll::Roll;
use super::sys;

const SIGNATURE_BYTES: usize = 14;
const HEADER: usize = SIGNATURE_BYTES + 8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Layout {
    Format7,
    /// Formats 8 and 9 differ from the present one only in the signature.
    Format8,
    #[default]
    Present,
}

impl Layout {
    fn signature(self) -> &'static [u8; SIGNATURE_BYTES] {
        if self == Self::Present { b"shoal-state 3\n" } else { b"shoal-state 2\n" }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct StateFile {
    /// The disk's, in case the file `disk` is damaged.
    pub size: Option<u64>,
    /// The number of this save.
    pub saves: u64,
    pub roll: Roll,
    pub state: Vec<u8>,
    /// It was read in that layout, or is to be written in it.
    #[serde(skip)]
    pub layout: Layout,
}

impl StateFile {
    pub fn encode(&self) -> Vec<u8> {
        if self.layout == Layout::Format7 {
            let [len, saves] = [self.state.len() as u64, self.saves].map(encode_count);
            return [&self.state[..], &self.roll.encode(), &len, &saves].concat();
        }
        let mut half = codec::encode_onto(self, [&self.layout.signature()[..], &[0; 8]].concat());
        half.resize(half.len().next_multiple_of(SECTOR as usize), 0);
        let checksum = xxh3_64(&half[HEADER..]);
        half[SIGNATURE_BYTES..HEADER].copy_from_slice(&checksum.to_le_bytes());
        half.repeat(2)
    }

    pub fn read(dir: &File) -> io::Result<Option<Self>> {
        let file = match sys::open_in(dir, "state", OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        let middle = bytes.len() / 2;
        let (first, second) = bytes.split_at_mut(middle);
        let reads = [file.read_exact_at(first, 0), file.read_exact_at(second, middle as u64)];
        if let Some(whole) = Self::decode_half(first).or_else(|| Self::decode_half(second)) {
            return Ok(Some(whole));
        }
        reads.into_iter().collect::<io::Result<()>>()?;
        Ok(Some(Self::decode_former(&bytes)))
    }

    fn decode_half(half: &[u8]) -> Option<Self> {
        let layout =
            [Layout::Present, Layout::Format8].into_iter().find(|it| half.starts_with(it.signature()))?;
        let (checksum, rest) = half[SIGNATURE_BYTES..].split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == xxh3_64(rest)).then_some(())?;
        Some(Self { layout, ..codec::decode_front(rest, "store's state file").ok()?.0 })
    }

    /// In format 7 the state was followed by a roll, and as two counts by its length and the number of the save.
    /// Before that it was all of the file. Such a store must open for its volume to be refused by its version.
    fn decode_former(bytes: &[u8]) -> Self {
        let with_counts = || {
            let (rest, saves) = bytes.split_last_chunk::<COUNT_BYTES>()?;
            let (rest, len) = rest.split_last_chunk::<COUNT_BYTES>()?;
            let (state, roll) = rest.split_at_checked(decode_count(len) as usize)?;
            Some(Self {
                size: None,
                saves: decode_count(saves),
                roll: Roll::decode(roll),
                state: state.into(),
                layout: Layout::Format7,
            })
        };
        let all_state = || Self { state: bytes.into(), layout: Layout::Format8, ..Self::default() };
        with_counts().filter(|file| file.saves > 0).unwrap_or_else(all_state)
    }
}
