//! Finds the library that programs load, by where this program is.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, ensure};

const LIBRARY: &str = "libshoal_preload.so";

/// Where Cargo builds it, where somebody may have copied it, and where the package has it.
const PLACES: [&str; 3] = ["deps", ".", "../lib/shoal"];

/// The value for `LD_PRELOAD`. Ours comes last, so that any others still see every call.
pub fn preload_list() -> Result<OsString> {
    let program = std::env::current_exe().context("can't tell where this program is")?;
    let library =
        PLACES.iter().find_map(|place| program.with_file_name(place).join(LIBRARY).canonicalize().ok());
    let library =
        library.with_context(|| format!("can't find {LIBRARY}; put it beside {}", program.display()))?;
    let (is_separator, ours) = (|byte: &u8| b": ".contains(byte), library.as_os_str().as_bytes());
    ensure!(
        !ours.iter().any(is_separator),
        "can't preload {}: its path has a space or a colon",
        library.display()
    );
    let mut list = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    if !list.as_bytes().split(is_separator).any(|other| other == ours) {
        list.push(if list.is_empty() { "" } else { ":" });
        list.push(&library);
    }
    Ok(list)
}
