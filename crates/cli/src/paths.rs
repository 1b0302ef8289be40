//! `shoal paths`: from inode numbers to paths.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use shoal_format::Ino;

use crate::search::failure;
use crate::table::json_of;

#[derive(Args)]
#[command(after_help = "Prints every name that `find MOUNT -inum INODE` would give you, in order of inode, \
    and nothing for a number that has none. Exits as `shoal search` does.")]
pub struct Paths {
    /// Any directory of a mount. Only paths beneath it are printed, and relative to it
    mount: PathBuf,
    /// Inode numbers, as `ls -i` prints them
    #[arg(required = true, value_name = "INODE")]
    inodes: Vec<u64>,
    /// End each path with NUL instead of a newline
    #[arg(short = '0', long, conflicts_with = "json")]
    null: bool,
    /// Print an object a line, with `inode` and `path`; and `path_bytes` if the path isn't UTF-8
    #[arg(long)]
    json: bool,
}

impl Paths {
    pub fn run(self) -> Result<()> {
        let failed = |error| failure(&self.mount, error);
        let mut out = BufWriter::new(io::stdout().lock());
        for batch in
            shoal_fuse::paths_of(&self.mount, self.inodes.iter().copied().map(Ino)).map_err(failed)?
        {
            for hit in batch.map_err(failed)? {
                if self.json { write!(out, "{}", json_of(&hit)) } else { out.write_all(&hit.path) }?;
                out.write_all(if self.null { b"\0" } else { b"\n" })?;
            }
        }
        Ok(out.flush()?)
    }
}
