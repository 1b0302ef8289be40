//! Finds the library that programs load, by where this program is, and tries it under this process's seccomp filters.

use std::ffi::{CStr, OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use shoal_ring::{REHEARSAL_CODE, REHEARSAL_VARIABLE, TRIED_FILTERS_VARIABLE};

const LIBRARY: &str = "libshoal_preload.so";

/// Where Cargo builds it, where somebody may have copied it, and where the package has it.
const PLACES: [&str; 3] = ["deps", ".", "../lib/shoal"];

/// What to add to a program's environment.
pub fn preload_variables() -> Result<Vec<(&'static OsStr, OsString)>> {
    let program = std::env::current_exe().context("can't tell where this program is")?;
    let list = preload_list(&program)?;
    let tried = harmless_filters(&program, &list).map(|count| (name(TRIED_FILTERS_VARIABLE), count.into()));
    Ok(tried.into_iter().chain([(OsStr::new("LD_PRELOAD"), list)]).collect())
}

fn name(variable: &CStr) -> &OsStr {
    OsStr::from_bytes(variable.to_bytes())
}

/// How many seccomp filters we have, if there are any and a process outlives the library's calls under them.
///
/// A sandbox, which gives up new privileges, may kill us even for starting one. The library stands aside there.
fn harmless_filters(program: &Path, list: &OsStr) -> Option<String> {
    // `fs::read` would call `statx`, which is among those in doubt.
    let mut status = Vec::new();
    File::open("/proc/self/status").ok()?.take(u64::MAX).read_to_end(&mut status).ok()?;
    let status = String::from_utf8_lossy(&status);
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    let count =
        field("Seccomp_filters:\t").filter(|count| *count != "0" && field("NoNewPrivs:\t") == Some("0"))?;
    let mut rehearsal = Command::new(program);
    rehearsal.env("LD_PRELOAD", list).env(name(REHEARSAL_VARIABLE), "1");
    let status = rehearsal.stdout(Stdio::null()).stderr(Stdio::null()).status().ok()?;
    (status.code() == Some(REHEARSAL_CODE)).then(|| count.to_owned())
}

/// The value for `LD_PRELOAD`. Ours comes last, so that any others still see every call.
fn preload_list(program: &Path) -> Result<OsString> {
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
