//! A manifest's records, with what the `csv` crate leaves to its caller: a bound on their size, their line numbers, and
//! an error for a quote that is never closed.

use std::io::{self, BufRead, BufReader, Chain, Read};

use csv::{ByteRecord, ReaderBuilder};

use crate::{Error, Result};

const MAX_ROW_BYTES: usize = 1 << 20;
/// Follows the manifest. It is read as a record of its own unless a quote is still open.
const END: &[u8] = b"\n\0end";

/// Gives at most one line for each read, so that the parser is never beyond the record that it has just returned.
struct Lines<R> {
    source: BufReader<R>,
    /// The line of the last byte that was given.
    line: u64,
    last_byte: u8,
    /// The line on which the present record began, and its bytes so far.
    record: Option<(u64, Vec<u8>)>,
}

impl<R: Read> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.record.as_ref().is_some_and(|(_, bytes)| bytes.len() > MAX_ROW_BYTES) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let ahead = self.source.fill_buf()?;
        let len =
            ahead.split_inclusive(|byte| b"\r\n".contains(byte)).next().unwrap_or_default().read(buffer)?;
        self.source.consume(len);
        if let (Some(&first), Some(&last)) = (buffer[..len].first(), buffer[..len].last()) {
            self.line += u64::from(self.last_byte == b'\n' || self.last_byte == b'\r' && first != b'\n');
            self.last_byte = last;
            if self.record.is_some() || !b"\r\n".contains(&first) {
                self.record.get_or_insert((self.line, Vec::new())).1.extend(&buffer[..len]);
            }
        }
        Ok(len)
    }
}

pub struct Records<R> {
    parser: csv::Reader<Lines<Chain<R, &'static [u8]>>>,
    record: ByteRecord,
    has_ended: bool,
}

impl<R: Read> Records<R> {
    pub fn new(source: R, separator: u8) -> Self {
        let lines =
            Lines { source: BufReader::new(source.chain(END)), line: 0, last_byte: b'\n', record: None };
        let parser =
            ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(lines);
        Self { parser, record: ByteRecord::new(), has_ended: false }
    }

    /// The next record, and the line on which it begins.
    pub fn next(&mut self) -> Result<Option<(u64, &ByteRecord)>> {
        if self.has_ended {
            return Ok(None);
        }
        let outcome = self.parser.read_byte_record(&mut self.record);
        let (line, bytes) = self.parser.get_mut().record.take().unwrap_or_default();
        if bytes.len() > MAX_ROW_BYTES {
            let why =
                format!("it is longer than {} MiB; perhaps a quote is never closed", MAX_ROW_BYTES >> 20);
            return Err(Error::Row { row: line, why });
        }
        outcome.map_err(|error| Error::Read(error.into()))?;
        // The parser takes a later row's opening quote for the closing one, and carries on.
        let is_runaway = |cell: &[u8]| {
            let quoted = || format!("\"{}\"", String::from_utf8_lossy(cell).replace('"', "\"\""));
            cell.iter().any(|byte| b"\r\n".contains(byte))
                && !String::from_utf8_lossy(&bytes).contains(&quoted())
        };
        if self.record.as_slice().ends_with(END) || self.record.iter().any(is_runaway) {
            return Err(Error::Row { row: line, why: "a quote is never closed".into() });
        }
        self.has_ended =
            self.record.as_slice() == &END[1..] && self.parser.get_ref().last_byte == END[END.len() - 1];
        Ok((!self.has_ended).then_some((line, &self.record)))
    }
}
