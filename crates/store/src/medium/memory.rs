//! A medium in memory that can lose power, for tests and the simulation.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_format::limits::SECTOR;

use super::{Medium, parts};

static ZEROS: [u8; SECTOR as usize] = [0; SECTOR as usize];

/// Sparse: only what is written takes memory. A clone is an independent copy, as of that moment.
pub struct Memory {
    size: u64,
    /// `None` once it has lost power.
    contents: Mutex<Option<Contents>>,
}

#[derive(Clone, Default)]
struct Contents {
    sectors: BTreeMap<u64, Bytes>,
    /// For each sector changed since the last flush, all that it has held since. `None` is a hole.
    earlier: BTreeMap<u64, Vec<Option<Bytes>>>,
    flushes: u64,
    state: Option<Vec<u8>>,
}

impl Contents {
    fn put(&mut self, sector: u64, version: Option<Bytes>) -> Option<Bytes> {
        match version {
            Some(bytes) => self.sectors.insert(sector, bytes),
            None => self.sectors.remove(&sector),
        }
    }

    fn change(&mut self, sector: u64, version: Option<Bytes>) {
        let old = self.put(sector, version);
        self.earlier.entry(sector).or_default().push(old);
    }
}

impl Memory {
    pub fn new(size: u64) -> Self {
        Self { size: size - size % SECTOR, contents: Mutex::new(Some(Contents::default())) }
    }

    /// Cuts the power, and returns the medium as it comes back. Each sector that wasn't flushed holds
    /// any of its versions, or is torn between two. This one fails from now on, so a store that is
    /// still running on it can do no harm.
    #[must_use]
    pub fn lose_power(&self, seed: u64) -> Self {
        let mut contents = self.contents.lock().take().expect("power is lost only once");
        let mut random = SmallRng::seed_from_u64(seed);
        // Losing all, or only a sector or two, finds other bugs than losing half.
        let loss = [1.0, 0.9, 0.5, 0.1, 0.01][random.random_range(0..5)];
        for (sector, mut versions) in std::mem::take(&mut contents.earlier) {
            if random.random_bool(loss) {
                let mut version = versions.swap_remove(random.random_range(0..versions.len()));
                if loss < 1.0 && random.random_bool(0.25) {
                    let mut torn = version.as_deref().unwrap_or(&ZEROS).to_vec();
                    let newest = contents.sectors.get(&sector).map_or(&ZEROS[..], |bytes| bytes);
                    let cut = random.random_range(1..torn.len());
                    let landed = if random.random() { 0..cut } else { cut..torn.len() };
                    torn[landed.clone()].copy_from_slice(&newest[landed]);
                    version = Some(torn.into());
                }
                contents.put(sector, version);
            }
        }
        Self { size: self.size, contents: Mutex::new(Some(contents)) }
    }

    /// The bytes that are not holes.
    pub fn used_bytes(&self) -> u64 {
        self.powered().map_or(0, |contents| contents.sectors.len() as u64 * SECTOR)
    }

    fn powered(&self) -> io::Result<MappedMutexGuard<'_, Contents>> {
        MutexGuard::try_map(self.contents.lock(), Option::as_mut)
            .map_err(|_| io::Error::other("it has lost power"))
    }
}

impl Clone for Memory {
    fn clone(&self) -> Self {
        Self { size: self.size, contents: Mutex::new(self.contents.lock().clone()) }
    }
}

impl Medium for Memory {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.powered()?;
        for (sector, within, place) in parts(offset, buffer.len(), SECTOR) {
            let bytes = contents.sectors.get(&sector).map_or(&ZEROS[..], |bytes| bytes);
            buffer[place.clone()].copy_from_slice(&bytes[within as usize..][..place.len()]);
        }
        Ok(())
    }

    /// Some reads always miss, so that the store's slow path runs too, and replies overtake one another.
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        offset / SECTOR % 5 != 4 && self.read(offset, buffer).is_ok()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut contents = self.powered()?;
        for (sector, bytes) in (offset / SECTOR..).zip(data.chunks(SECTOR as usize)) {
            contents.change(sector, Some(Bytes::copy_from_slice(bytes)));
        }
        Ok(())
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        let mut contents = self.powered()?;
        let written = contents.sectors.range(offset / SECTOR..(offset + len) / SECTOR);
        for sector in written.map(|(sector, _)| *sector).collect::<Vec<_>>() {
            contents.change(sector, None);
        }
        Ok(())
    }

    fn flush(&self) -> io::Result<u64> {
        let mut contents = self.powered()?;
        contents.flushes += u64::from(!contents.earlier.is_empty());
        contents.earlier.clear();
        Ok(contents.flushes)
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        let next = self.powered()?.sectors.range(offset / SECTOR..).next().map(|(sector, _)| sector * SECTOR);
        Ok(match next {
            Some(start) if start <= offset => (start + SECTOR - offset, true),
            _ => (next.unwrap_or(self.size) - offset, false),
        })
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.powered()?.state.clone())
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        self.powered()?.state = Some(state.to_vec());
        Ok(())
    }
}
