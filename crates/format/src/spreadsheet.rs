//! Keeps a spreadsheet from running a cell of a CSV file as a formula, by an apostrophe in front of it.
//!
//! A value that would look escaped gets one more apostrophe, so [`unescape`] undoes [`escape`] exactly.

use std::borrow::Cow;

use crate::filter::number;

pub fn escape(value: &[u8]) -> Cow<'_, [u8]> {
    if needs_escape(value) { [b"'", value].concat().into() } else { value.into() }
}

pub fn unescape(cell: &[u8]) -> &[u8] {
    cell.strip_prefix(b"'").filter(|value| needs_escape(value)).unwrap_or(cell)
}

fn needs_escape(value: &[u8]) -> bool {
    let text = &value[value.iter().take_while(|byte| **byte == b'\'').count()..];
    // Some spreadsheets drop leading spaces and control characters before they look.
    let has_sign = text.iter().find(|byte| **byte > b' ').is_some_and(|first| b"=+-@".contains(first));
    has_sign && number::nearest(text).is_none() || matches!(text, [b'\t' | b'\r', ..])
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
                let cell = escape(value.as_bytes());
                assert_eq!(*cell, *format!("{front}{value}").as_bytes());
                assert_eq!(unescape(&cell), value.as_bytes());
            }
        }
    }
}
