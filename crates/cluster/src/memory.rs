//! How much of a machine's memory its mounts may fill with file data.

const LEAST: u64 = 16 << 20;
const MOST: u64 = 1 << 30;

/// For each of `mounts` on this machine. One takes a 128th of its memory, and a crowd an eighth between them.
pub fn data_cache_bytes(mounts: usize) -> u64 {
    let memory = nix::sys::sysinfo::sysinfo().map_or(0, |machine| machine.ram_total());
    (memory / 128).clamp(LEAST, MOST).min((memory / 8 / mounts.max(1) as u64).max(LEAST / 4))
}
