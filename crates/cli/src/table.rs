//! Prints hits as the rows of a table, in CSV or as JSON objects.

use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use serde::Serializer;
use serde::ser::SerializeMap;
use serde_json::{Value, json};
use shoal_format::filter::{Cell, Column, IsoTime};
use shoal_format::spreadsheet::{Field, escape};
use shoal_node::Hit;

use crate::Exit;

/// The object for a hit when no columns are named.
pub fn json_of(hit: &Hit) -> Value {
    let mut object = json!({ "inode": hit.ino, "path": String::from_utf8_lossy(&hit.path) });
    if str::from_utf8(&hit.path).is_err() {
        object["path_bytes"] = json!(hit.path);
    }
    object
}

pub struct Table {
    pub columns: Vec<Column>,
    /// As they were given.
    names: Vec<Vec<u8>>,
    is_json: bool,
}

impl Table {
    /// `header` is a line of CSV, so that a key with a comma can be put in quotes.
    pub fn new(header: &OsStr, is_json: bool) -> Result<Self> {
        let mut reader =
            csv::ReaderBuilder::new().terminator(csv::Terminator::Any(0)).from_reader(header.as_bytes());
        let names =
            Vec::from_iter(reader.byte_headers()?.iter().map(|name| name.trim_ascii_start().to_vec()));
        let columns = Column::all_named(&names).map_err(|why| Exit::with(Exit::USAGE, why))?;
        Ok(Self { columns, names, is_json })
    }

    pub fn has_paths(&self) -> bool {
        self.columns.contains(&Column::Path)
    }

    pub fn write_header(&self, out: &mut impl Write) -> io::Result<()> {
        if self.is_json {
            return Ok(());
        }
        // The names of attributes are our own, and programs look for them as they are.
        let names = self.names.iter().zip(&self.columns);
        let names =
            names.map(
                |(name, column)| {
                    if column.tag_key().is_some() { escape(name, Field::Tag) } else { name.into() }
                },
            );
        write_csv(out, |csv| csv.write_record(names))
    }

    pub fn write_rows(&self, out: &mut impl Write, hits: Vec<Hit>) -> io::Result<()> {
        let mut rows = hits.into_iter().map(|hit| hit.into_row(&self.columns));
        if self.is_json {
            return rows.try_for_each(|row| self.write_object(out, &row));
        }
        write_csv(out, |csv| {
            rows.try_for_each(|row| {
                csv.write_record(row.iter().zip(&self.columns).map(|(cell, column)| match cell {
                    Cell::Missing => Default::default(),
                    Cell::Text(text) if column.tag_key().is_some() => escape(text, Field::Tag),
                    Cell::Text(text) => escape(text, Field::Path),
                    Cell::Number(number) => number.to_string().into_bytes().into(),
                    Cell::Time(time) => IsoTime(*time).to_string().into_bytes().into(),
                }))
            })
        })
    }

    fn write_object(&self, out: &mut impl Write, row: &[Cell]) -> io::Result<()> {
        let mut serializer = serde_json::Serializer::new(&mut *out);
        let mut object = serializer.serialize_map(None)?;
        let mut added = Vec::new();
        for (name, cell) in self.names.iter().zip(row) {
            let field = String::from_utf8_lossy(name);
            match cell {
                Cell::Missing => object.serialize_entry(&field, &Value::Null)?,
                Cell::Text(text) => object.serialize_entry(&field, &String::from_utf8_lossy(text))?,
                Cell::Number(number) => object.serialize_entry(&field, number)?,
                Cell::Time(time) => object.serialize_entry(&field, &format_args!("{}", IsoTime(*time)))?,
            }
            if let Cell::Text(bytes) = cell
                && str::from_utf8(bytes).is_err()
            {
                let mut name = name.clone();
                while self.names.contains(&name) || added.contains(&name) {
                    name.extend(b"_bytes");
                }
                object.serialize_entry(&String::from_utf8_lossy(&name), bytes)?;
                added.push(name);
            }
        }
        object.end()?;
        writeln!(out)
    }
}

/// By way of memory, since the library's errors would hide that the reader has closed the pipe.
fn write_csv(
    out: &mut impl Write,
    fill: impl FnOnce(&mut csv::Writer<Vec<u8>>) -> csv::Result<()>,
) -> io::Result<()> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    fill(&mut csv)?;
    csv.flush()?;
    out.write_all(csv.get_ref())
}
