//! Reads a manifest's rows, as Excel, LibreOffice, pandas or `shoal search --csv` saved them.

mod cells;
mod census;
mod records;
#[cfg(test)]
mod tests;

use std::io::{Chain, Cursor, Read};

use csv::ByteRecord;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use shoal_format::Tag;
use shoal_format::filter::Attribute;
use shoal_format::spreadsheet::{Field, unescape};

pub use self::cells::Cells;
use self::cells::Values;
use self::records::Records;
use crate::{Error, Faults, Result, Row};

/// The header begins within so many bytes.
const MAX_TITLE_BYTES: u64 = 1 << 16;
const SEPARATORS: [u8; 4] = *b",;\t|";

#[derive(PartialEq)]
enum Column {
    Path,
    Key(String),
    Ignored,
}

/// The start of a manifest, which has been read once in a search for the header, and then the rest.
type Reread<R> = Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>;

pub struct Manifest<R> {
    records: Records<Reread<R>>,
    columns: Vec<Column>,
    values: Values,
    has_ended: bool,
}

impl<R: Read> Manifest<R> {
    pub fn open(source: R, cells: Cells) -> Result<Self> {
        let mut source = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
        let mut start = Vec::new();
        source.by_ref().take(MAX_TITLE_BYTES).read_to_end(&mut start).map_err(Error::Read)?;
        let headers =
            SEPARATORS.into_iter().filter_map(|separator| Some((find_header(&start, separator)?, separator)));
        let (row, separator) = headers.min_by_key(|(row, _)| *row).ok_or(Error::NoHeader)?;
        let mut records = Records::new(Cursor::new(start).chain(source), separator);
        let columns = loop {
            let (line, record) = records.next()?.ok_or(Error::NoHeader)?;
            if line == row {
                break columns(record).map_err(|why| Error::Row { row, why })?;
            }
        };
        let values = Values::new(cells, separator, columns.len());
        Ok(Self { records, columns, values, has_ended: false })
    }

    /// The next row that has a path, without any cells that are at fault. `None` at the end, or once there are enough faults.
    pub fn next_row(&mut self, faults: &mut Faults) -> Option<Row> {
        while !self.has_ended && !faults.is_full() {
            match self.records.next() {
                Ok(Some((_, record))) if record.as_slice().trim_ascii().is_empty() => {}
                Ok(Some((number, record))) => {
                    match read_row(number, record, &self.columns, &mut self.values, faults) {
                        Ok(row) => return Some(row),
                        Err(why) => faults.add(Error::Row { row: number, why }),
                    }
                }
                Ok(None) => {
                    self.has_ended = true;
                    self.values.conclude(faults);
                }
                // Nothing shows where the next row would begin.
                Err(error) => {
                    self.has_ended = true;
                    faults.add(error);
                }
            }
        }
        None
    }

    /// Once all rows are read, converts those of a row's cells whose meaning took their whole column to tell.
    pub fn settle(&self, row: &mut Row) {
        for place in self.values.unsettled() {
            let Column::Key(key) = &self.columns[place] else { unreachable!("only keys have values") };
            if let Some(tag) = row.retag.set.iter_mut().find(|tag| tag.key() == key.as_bytes())
                && let Some(value) =
                    str::from_utf8(&tag.value()).ok().and_then(|it| self.values.settle(it, place))
            {
                *tag = Tag::new(tag.key(), value.as_bytes()).expect("numbers and dates are short");
            }
        }
    }
}

fn read_row(
    number: u64,
    record: &ByteRecord,
    columns: &[Column],
    values: &mut Values,
    faults: &mut Faults,
) -> std::result::Result<Row, String> {
    if record.len() > columns.len() {
        return Err(format!("it has {} cells, and the header has {}", record.len(), columns.len()));
    }
    let mut row = Row { number, ..Row::default() };
    for (place, (column, cell)) in columns.iter().zip(record).enumerate() {
        match column {
            Column::Path => row.path = unescape(cell, Field::Path).0.into(),
            Column::Key(key) => {
                let (cell, is_escaped) = unescape(cell, Field::Tag);
                let value = if is_escaped { Ok(cell[..].into()) } else { values.of(&cell, number, place) };
                if value.as_ref().is_ok_and(|it| it.is_empty()) {
                    continue;
                }
                match value.and_then(|it| Tag::new(key.as_bytes(), &it).map_err(|why| why.to_string())) {
                    Ok(tag) => row.retag.set.push(tag),
                    Err(why) => faults.add(Error::Row {
                        row: number,
                        why: format!("column `{}`: {why}", key.escape_debug()),
                    }),
                }
            }
            Column::Ignored => {}
        }
    }
    if row.path.is_empty() { Err("it has no path".into()) } else { Ok(row) }
}

fn text(cell: &[u8]) -> std::result::Result<&str, String> {
    str::from_utf8(cell).map_err(|_| {
        format!("`{}` is not UTF-8; save the file as CSV in UTF-8", cell[..cell.len().min(60)].escape_ascii())
    })
}

fn is_path(name: &[u8]) -> bool {
    name.trim_ascii().eq_ignore_ascii_case(b"path")
}

/// The line of the first record that has `path` and another cell. What comes before it is a title.
fn find_header(start: &[u8], separator: u8) -> Option<u64> {
    let mut records = Records::new(start, separator);
    loop {
        let (line, record) = records.next().ok()??;
        if record.len() > 1 && record.iter().any(is_path) {
            return Some(line);
        }
    }
}

fn columns(header: &ByteRecord) -> std::result::Result<Vec<Column>, String> {
    let mut columns = Vec::new();
    for cell in header {
        let (cell, is_exact) = unescape(cell, Field::Tag);
        let name = if is_exact { text(&cell)? } else { text(&cell)?.trim() };
        let column = if !is_exact && is_path(name.as_bytes()) {
            Column::Path
        } else if name.is_empty() || name == "@inode" || Attribute::with_key(name.as_bytes()).is_some() {
            // `shoal search --csv` writes attributes, which are no tags.
            Column::Ignored
        } else {
            let key = name.strip_prefix("tag=").unwrap_or(name);
            Tag::new(key.as_bytes(), b"")
                .map_err(|why| format!("column `{}`: {why}", name.escape_debug()))?;
            Column::Key(key.into())
        };
        if column != Column::Ignored && columns.contains(&column) {
            return Err(format!("the header has `{}` twice", name.escape_debug()));
        }
        columns.push(column);
    }
    Ok(columns)
}
