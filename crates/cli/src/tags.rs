//! `shoal tags`: prints keys, or one key's values, with counts.

use std::ffi::OsString;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shoal_format::Tag;
use shoal_node::Count;

use crate::Exit;
use crate::search::failure;

#[derive(Args)]
#[command(after_help = "Only files that a search would give you are counted. Exits as `shoal search` does.")]
pub struct Tags {
    /// Any directory of a mount. Only files beneath it are counted
    mount: PathBuf,
    /// List this key's values instead of the keys
    key: Option<OsString>,
    /// Print an object a line, with `files` and `key` or `value`; and `key_bytes` or `value_bytes` if that isn't UTF-8
    #[arg(long)]
    json: bool,
}

impl Tags {
    pub fn run(self) -> Result<()> {
        let key = self.key.as_ref().map(|key| key.as_bytes());
        key.map(|key| Tag::new(key, b"")).transpose().map_err(|why| Exit::with(Exit::USAGE, why))?;
        let failed = |error| failure(&self.mount, error);
        let mut out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
        for batch in shoal_fuse::counts(&self.mount, key).map_err(failed)? {
            batch.map_err(failed)?.iter().try_for_each(|count| self.write(&mut out, count))?;
            out.flush()?;
        }
        Ok(())
    }

    fn write(&self, out: &mut impl Write, Count { name, files }: &Count) -> io::Result<()> {
        let text = str::from_utf8(name).ok();
        if self.json {
            let field = if self.key.is_some() { "value" } else { "key" };
            let mut object = json!({ field: String::from_utf8_lossy(name), "files": files });
            if text.is_none() {
                object[format!("{field}_bytes")] = json!(name);
            }
            return writeln!(out, "{object}");
        }
        // Another user chose these bytes, and they go to a terminal.
        match text.filter(|text| !text.contains(char::is_control)) {
            Some(text) => writeln!(out, "{files}\t{text}"),
            None => writeln!(out, "{files}\t{}", shoal_format::filter::Word(name)),
        }
    }
}
