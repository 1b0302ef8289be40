//! Makes `kill -9` as bad as losing power.
//!
//! The page cache outlives a process, so killing a store tests no flush. This keeps unflushed writes
//! in the process instead, and lets a random part of each through, torn at any byte.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_format::limits::SECTOR;

use super::{Medium, parts};

pub struct Forgetful<M> {
    medium: M,
    /// Held across the calls to `medium`, so that no read finds a sector in neither place.
    held: RwLock<Held>,
}

struct Held {
    sectors: BTreeMap<u64, Bytes>,
    random: SmallRng,
}

impl Held {
    fn overlay(&self, offset: u64, buffer: &mut [u8]) {
        for (sector, within, place) in parts(offset, buffer.len(), SECTOR) {
            if let Some(bytes) = self.sectors.get(&sector) {
                buffer[place.clone()].copy_from_slice(&bytes[within as usize..][..place.len()]);
            }
        }
    }
}

impl<M: Medium> Forgetful<M> {
    pub fn new(medium: M, seed: u64) -> Self {
        Self {
            medium,
            held: RwLock::new(Held { sectors: BTreeMap::new(), random: SmallRng::seed_from_u64(seed) }),
        }
    }

    /// What the death of the process would leave.
    pub fn kill(self) -> M {
        self.medium
    }
}

impl<M: Medium> Medium for Forgetful<M> {
    fn size(&self) -> u64 {
        self.medium.size()
    }

    fn host_room(&self) -> io::Result<Option<shoal_format::reservation::HostRoom>> {
        self.medium.host_room()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let held = self.held.read();
        self.medium.read(offset, buffer).map(|()| held.overlay(offset, buffer))
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let Some(held) = self.held.try_read() else { return false };
        self.medium.read_cached(offset, buffer).then(|| held.overlay(offset, buffer)).is_some()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let copy = Bytes::copy_from_slice(data);
        let mut held = self.held.write();
        held.sectors
            .extend(parts(offset, data.len(), SECTOR).map(|(sector, _, place)| (sector, copy.slice(place))));
        let [a, b] = [(); 2].map(|()| held.random.random_range(0..=data.len()));
        let leaked = match held.random.random_range(0..8) {
            0 => 0..data.len(),
            1 => 0..a,
            2 => a..data.len(),
            3 => a.min(b)..a.max(b),
            _ => return Ok(()),
        };
        let start = leaked.start - leaked.start % SECTOR as usize;
        let mut torn = vec![0; leaked.end.next_multiple_of(SECTOR as usize) - start];
        self.medium.read(offset + start as u64, &mut torn)?;
        torn[leaked.start - start..leaked.end - start].copy_from_slice(&data[leaked]);
        self.medium.write(offset + start as u64, &torn)
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        let mut held = self.held.write();
        held.sectors.extract_if(offset / SECTOR..(offset + len) / SECTOR, |_, _| true).for_each(drop);
        self.medium.discard(offset, len)
    }

    fn flush(&self) -> io::Result<u64> {
        {
            let mut held = self.held.write();
            let sectors: Vec<_> = std::mem::take(&mut held.sectors).into_iter().collect();
            for stretch in sectors.chunk_by(|a, b| a.0 + 1 == b.0) {
                let bytes: Vec<&[u8]> = stretch.iter().map(|(_, bytes)| &bytes[..]).collect();
                self.medium.write(stretch[0].0 * SECTOR, &bytes.concat())?;
            }
        }
        self.medium.flush()
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        let held = self.held.read();
        let (len, is_data) = self.medium.stretch_at(offset)?;
        Ok(match held.sectors.range(offset / SECTOR..).next().map(|(sector, _)| sector * SECTOR) {
            Some(start) if start <= offset => (start + SECTOR - offset, true),
            Some(start) => (len.min(start - offset), is_data),
            None => (len, is_data),
        })
    }

    fn make_room_for_tail(&self) -> io::Result<()> {
        self.medium.make_room_for_tail()
    }

    fn raise_version(&self) -> io::Result<()> {
        self.medium.raise_version()
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        self.medium.load_state()
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        self.medium.save_state(state)
    }
}
