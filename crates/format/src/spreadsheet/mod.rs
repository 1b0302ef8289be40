//! Keeps a spreadsheet from running any part of a cell of a CSV file as a formula, by an apostrophe in front of that part.
//!
//! A part that would look escaped gets one more apostrophe, so [`unescape`] undoes [`escape`] exactly.

mod dates;

use std::borrow::Cow;

pub use self::dates::Date;
use crate::filter::number;

/// A spreadsheet that expects another separator than ours ignores our quotes, and begins a new cell after each of these.
const BREAKS: &[u8] = b";\t\r\n";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Field {
    Path,
    /// A tag's key or value. One that an import would tidy is put between two apostrophes, and is then left alone.
    Tag,
}

pub fn escape(value: &[u8], field: Field) -> Cow<'_, [u8]> {
    let escaped =
        parts(value).flat_map(|(part, is_escaped)| is_escaped.then_some(&b'\'').into_iter().chain(part));
    let cell: Cow<[u8]> = if parts(value).any(|(_, is_escaped)| is_escaped) {
        escaped.copied().collect()
    } else {
        value.into()
    };
    if field == Field::Tag && needs_wrapping(&cell) { [b"'", &cell[..], b"'"].concat().into() } else { cell }
}

/// Also says whether the cell began with an escape.
pub fn unescape(cell: &[u8], field: Field) -> (Cow<'_, [u8]>, bool) {
    if !cell.contains(&b'\'') {
        return (cell.into(), false);
    }
    let inner = unwrapped(cell).filter(|inner| field == Field::Tag && needs_wrapping(inner));
    let cell = inner.unwrap_or(cell);
    let plain = parts(cell)
        .flat_map(|(part, is_escaped)| part.strip_prefix(b"'").filter(|_| is_escaped).unwrap_or(part));
    (plain.copied().collect(), inner.is_some() || matches!(parts(cell).next(), Some(([b'\'', ..], true))))
}

fn unwrapped(cell: &[u8]) -> Option<&[u8]> {
    cell.strip_prefix(b"'")?.strip_suffix(b"'")
}

fn needs_wrapping(cell: &[u8]) -> bool {
    std::iter::successors(Some(cell), |cell| unwrapped(cell)).last().is_some_and(is_untidy)
}

/// Each with whether it takes an apostrophe. Apostrophes in front of any part make no difference to that.
fn parts(cell: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let is_marked = matches!(bare(cell), [b'\t' | b'\r', ..]);
    let parts = cell.split_inclusive(|byte| BREAKS.contains(byte)).enumerate();
    parts.map(move |(nth, part)| (part, nth == 0 && is_marked || is_formula(bare(part))))
}

fn bare(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|byte| **byte == b'\'').count()..]
}

fn is_formula(part: &[u8]) -> bool {
    let text = part.split(|byte| BREAKS.contains(byte)).next().unwrap_or_default();
    // Some spreadsheets drop leading spaces, quotes and control characters before they look.
    let first = text.iter().find(|byte| **byte > b' ' && **byte != b'"');
    // Where it is no break, what follows a number would be part of a formula.
    first.is_some_and(|first| b"=+-@".contains(first)) && (text != part || number::nearest(text).is_none())
}

/// It has spaces around it or Windows' line ends, may be a number with a locale's own signs, or is a date that an import would respell.
fn is_untidy(value: &[u8]) -> bool {
    let is_of_number = |it: char| it.is_ascii_digit() || "+-.,eE\u{2212}\u{a0}\u{202f}".contains(it);
    str::from_utf8(value).is_ok_and(|text| {
        text.trim() != text
            || text.contains("\r\n")
            || !text.is_ascii() && text.chars().all(is_of_number)
            || Date::respelled(text).is_some()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formulas_are_escaped_and_numbers_are_not_and_both_read_back() {
        let formulas = ["=1+1", "+A1", "-2+3", "@SUM(A1)", " =x", "\tx", "\rx", "-", "-inf", "'=1", "''-x"];
        let others = ["", "-5", "-1.5e-3", "+7", "a=b", "'", "'tis", "'-5", "2024-03-01"];
        for (values, front) in [(&formulas[..], "'"), (&others[..], "")] {
            for value in values {
                let cell = escape(value.as_bytes(), Field::Tag);
                assert_eq!(*cell, *format!("{front}{value}").as_bytes());
                assert_eq!(unescape(&cell, Field::Tag).0, value.as_bytes());
            }
        }
    }

    #[test]
    fn no_part_of_any_short_value_is_a_formula_and_each_reads_back() {
        let letters = b"'=-5 ;\r\n";
        for (length, field) in (0..6).flat_map(|length| [(length, Field::Path), (length, Field::Tag)]) {
            for number in 0..1usize << (3 * length) {
                let value = Vec::from_iter((0..length).map(|place| letters[(number >> (3 * place)) % 8]));
                let cell = escape(&value, field);
                assert!(
                    !cell.split(|byte| BREAKS.contains(byte)).any(|part| part.trim_ascii().starts_with(b"="))
                );
                assert_eq!(unescape(&cell, field).0, value);
            }
        }
    }
}
