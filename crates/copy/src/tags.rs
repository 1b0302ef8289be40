//! A manifest's tags, which can be looked up by path.
//!
//! The whole manifest is read and held against the source first, so a mistake in it changes nothing. It may have a row for
//! each of a billion files. So the rows are kept in a temporary file, and their index, sorted by hash, in another.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::MmapMut;
use rayon::prelude::*;
use shoal_files::attributes::Xattrs;
use shoal_files::tree::Tree;
use shoal_files::{Progress, about};
use shoal_format::tag::XATTR_PREFIX;
use shoal_format::{Tag, codec};
use shoal_tagging::{Cells, Error, Faults, Import, Row};
use xxhash_rust::xxh3::xxh3_64;

/// The hash of a row's path, and the row's offset and length, of 8, 8 and 4 bytes. They are big-endian, and so sort as bytes.
type Slot = [u8; 20];
/// A row's line, path and tags.
type Record = (u64, Vec<u8>, Vec<Tag>);

pub struct Tags {
    rows: File,
    index: MmapMut,
}

impl Tags {
    /// The manifest's paths start from `source`, or else with the path of either tree.
    pub fn read(
        manifest: impl Read,
        cells: Cells,
        [source, dest]: [&Path; 2],
        progress: &Progress,
    ) -> Result<Self, Error> {
        let tree = Tree::open(source).map_err(about(source)).map_err(Error::Read)?.across_mounts();
        let prefixes = [source, dest].map(|it| [std::path::absolute(it), it.canonicalize()]);
        let prefixes = Vec::from_iter(prefixes.into_iter().flatten().flatten());
        let spool = || tempfile::tempfile().map(BufWriter::new).map_err(Error::Spool);
        let (mut rows, mut index, mut offset, mut faults) = (spool()?, spool()?, 0u64, Faults::default());
        for batch in Import::open(manifest, cells)?.judge(&prefixes)? {
            progress.check_cancelled().map_err(Error::Read)?;
            let encode = |row: Row| {
                let path = resolve(&tree, &row.path).map_err(|error| row.failed(error))?;
                Ok((xxh3_64(&path), codec::encode::<Record>(&(row.number, path, row.retag.set))))
            };
            for encoded in batch?.into_par_iter().map(encode).collect::<Vec<_>>() {
                let Ok((hash, record)) = encoded.map_err(|error| faults.add(error)) else { continue };
                let slot =
                    [&hash.to_be_bytes()[..], &offset.to_be_bytes(), &(record.len() as u32).to_be_bytes()];
                index
                    .write_all(&slot.concat())
                    .and_then(|()| rows.write_all(&record))
                    .map_err(Error::Spool)?;
                offset += record.len() as u64;
                progress.seen.fetch_add(1, Relaxed);
            }
            if faults.is_full() {
                break;
            }
        }
        faults.into_result()?;
        let flushed = |file: BufWriter<File>| file.into_inner().map_err(|error| Error::Spool(error.into()));
        // SAFETY: the file has no name, so nothing else changes it.
        let mut index = unsafe { MmapMut::map_mut(&flushed(index)?) }.map_err(Error::Spool)?;
        index.as_chunks_mut::<{ size_of::<Slot>() }>().0.par_sort_unstable();
        Ok(Self { rows: flushed(rows)?, index })
    }

    /// The attributes for a file that has these paths. For each key, the latest row wins.
    pub(crate) fn of(&self, paths: &[&[u8]]) -> io::Result<Xattrs> {
        let (slots, mut records): (&[Slot], _) = (self.index.as_chunks().0, Vec::<Record>::new());
        for path in paths {
            let hash = xxh3_64(path).to_be_bytes();
            let from = slots.partition_point(|slot| slot[..8] < hash[..]);
            for &[_, _, _, _, _, _, _, _, ref offset @ .., a, b, c, d] in
                slots[from..].iter().take_while(|slot| slot[..8] == hash)
            {
                let mut encoded = vec![0; u32::from_be_bytes([a, b, c, d]) as usize];
                self.rows.read_exact_at(&mut encoded, u64::from_be_bytes(*offset))?;
                let record: Record = codec::decode(&encoded, "row").map_err(io::Error::other)?;
                records.extend((record.1 == *path).then_some(record));
            }
        }
        records.sort_by_key(|(line, ..)| *line);
        let mut xattrs = Xattrs::new();
        for tag in records.iter().flat_map(|(.., tags)| tags) {
            xattrs.insert([XATTR_PREFIX, tag.key()].concat(), tag.value());
        }
        Ok(xattrs)
    }
}

/// The path by which the walk will meet a row's file. A row may go through `..` and symbolic links, within the source.
fn resolve(source: &Tree, path: &[u8]) -> io::Result<Vec<u8>> {
    let has_dots = path.split(|byte| *byte == b'/').any(|name| name == b"..");
    let (path, file) = match source.at(path) {
        Ok(file) if !has_dots && !file.status.is_symlink() => (path.to_vec(), file),
        _ => {
            let top = source.top()?.path().canonicalize()?;
            let end = top.join(OsStr::from_bytes(path)).canonicalize()?;
            let within =
                end.strip_prefix(&top).map_err(|_| io::Error::other("it leads out of the source"))?;
            let path =
                if end == top { b".".into() } else { within.to_path_buf().into_os_string().into_vec() };
            source.at(&path).map(|file| (path, file))?
        }
    };
    if file.status.is_file() || file.status.is_dir() {
        Ok(path)
    } else {
        Err(io::Error::other("only files and directories have tags"))
    }
}
