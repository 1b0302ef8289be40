//! Turns a cell into a tag's value. Spreadsheets save numbers and dates as their locale shows them, and ranges find only
//! `1234.5` and `2024-03-01`. What has one meaning is converted, and what could have two is refused.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::LazyLock;

use regex_lite::Regex;
use shoal_format::filter::moment;
use shoal_format::spreadsheet::Date;

use super::census::{Census, Examples};
use crate::Faults;

/// How a manifest's cells are read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Cells {
    /// Commas in numbers are decimal if semicolons separate the cells. Otherwise such a number is refused.
    #[default]
    BySeparator,
    /// `1.234,5` is 1234.5.
    DecimalComma,
    /// `1,234.5` is 1234.5.
    DecimalPoint,
    /// Nothing is trimmed, converted or refused.
    Verbatim,
}

const ADVICE: &str = "give --decimal comma or --decimal point, or --verbatim to keep cells as they are";
const DATE_ADVICE: &str = "save dates as 2024-03-31 09:30:00, or give --verbatim";

macro_rules! pattern {
    ($name:ident, $text:expr) => {
        static $name: LazyLock<Regex> = LazyLock::new(|| Regex::new($text).expect("the pattern is sound"));
    };
}
pattern!(WITH_COMMA, r"^[+-]?((\d+|[1-9]\d{0,2}(\.\d{3})+)(,\d+([eE][+-]?\d+)?)?|,\d+)$");
pattern!(WITH_POINT, r"^[+-]?(\d+|[1-9]\d{0,2}(,\d{3})+)(\.\d+([eE][+-]?\d+)?)?$");
pattern!(WITH_SPACES, r"^[+\u{2212}-]?[1-9]\d{0,2}( \d{3})+([.,]\d+)?$");
// What looks like a date, though it can't be converted. This is for columns that have no good date to be judged by.
pattern!(
    DATE,
    r"(?xi)^(
        \d\d?/\d\d?/(\d\d){1,2}
      | \d\d?[.-]\ ?\d\d?[.-]\ ?(18|19|20)\d\d
      | (0[1-9]|[12]\d|3[01]) (\.(0[1-9]|1[0-2])\. | -(0[1-9]|1[0-2])-) \d\d
      # With smaller numbers it would more likely be a version.
      | (1[3-9]|2\d|3[01])\.[1-9]\.[2-9]\d
      | (19|20)\d\d\.\ ?(0[1-9]|1[0-2])\.\ ?[0-3]\d\.?
      | (19|20)\d\d(0[1-9]|1[0-2])[0-3]\dT\d{4}(\d\d)?(Z|[+-]\d\d(\d\d)?)?
      | MONTH-\d\d | (19|20)\d\d[\ -]MONTH[\ -]\d\d?
      | \d\d?\.?[\ -](Mär|März|Mrz|Mai|Okt|Oktober|Dez|Dezember)\.?[\ -](\d\d){1,2}
      | \d{4}/\d\d?/\d\d? | (18|19|20)\d\d[-:](0?[1-9]|1[0-2])[-:][0-3]?\d
      | ((Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,?\ )? (
            \d\d?(\.|st|nd|rd|th)?[\ -]? MONTH[a-z]*\.? ([\ -]\d\d | [\ -]?\d{4})
          | MONTH[a-z]*\.? \ +\d\d?(st|nd|rd|th)?,?\ (\d\d?:\d\d.*\ )?\d{4}
        )
      # A year, two numbers and a time of day, whatever stands between them.
      | (18|19|20)\d\d([^\da-z]\d\d?){2}[\ _T-]\d\d:\d\d.*
    )((,?\ +|T)\d\d?[:.]\d\d.*)?$"
        .replace("MONTH", "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)")
        .as_str()
);

/// What one column has had so far.
#[derive(Default)]
struct Seen {
    census: Census,
    /// Numbers such as `1.234`, whose point may group thousands.
    doubtful_points: Examples,
    /// Some number's point can only be a decimal point.
    has_decimal_point: bool,
    /// Numbers such as `1,234`, whose comma was taken for decimal.
    doubtful_commas: Examples,
    /// Such as `192.168.100.200`, which is an address or a number.
    doubtful_addresses: Examples,
    has_address: bool,
    /// Not counting 0 and -1, which may stand for a missing address.
    has_number: bool,
    /// Such as `01/02/2024`.
    doubtful_dates: Examples,
    /// Some date can only be read with its day first; and likewise its month.
    has_day_first: bool,
    has_month_first: bool,
}

pub struct Values {
    cells: Cells,
    has_semicolons: bool,
    /// The first number that had a decimal comma.
    with_comma: Option<String>,
    columns: Vec<Seen>,
    /// The columns with cells that are kept as they are until [`Values::settle`].
    unsettled: BTreeSet<usize>,
}

impl Values {
    pub fn new(cells: Cells, separator: u8, columns: usize) -> Self {
        let columns = (0..columns).map(|_| Seen::default()).collect();
        Self { cells, has_semicolons: separator == b';', with_comma: None, columns, unsettled: [].into() }
    }

    pub fn of<'a>(&mut self, cell: &'a [u8], row: u64, column: usize) -> Result<Cow<'a, [u8]>, String> {
        if self.cells == Cells::Verbatim {
            return Ok(cell.into());
        }
        let text = super::text(cell)?.trim();
        if let Some(date) = self.date(text, row, column)? {
            self.columns[column].census.add_date(row, text);
            return Ok(date.into_bytes().into());
        }
        let converted =
            if text.starts_with(|first: char| first.is_ascii_digit() || "+-,\u{2212}".contains(first)) {
                self.convert(text, row, column)?
            } else {
                None
            };
        self.columns[column].census.add(row, converted.as_deref().unwrap_or(text));
        let converted = converted.or_else(|| text.contains("\r\n").then(|| text.replace("\r\n", "\n")));
        Ok(converted.map_or(text.as_bytes().into(), |text| text.into_bytes().into()))
    }

    /// At the manifest's end, adds the faults that took a whole column to tell.
    pub fn conclude(&self, faults: &mut Faults) {
        for seen in &self.columns {
            let doubt = |cells: &Examples, what: &str, could| {
                cells.faults(|text| format!("{what} `{text}` could be {could}; {ADVICE}"))
            };
            let mut found = Vec::new();
            // Semicolons mostly come from locales in which a point groups thousands.
            if let Some(comma) = &self.with_comma {
                found.extend(doubt(
                    &seen.doubtful_points,
                    &format!("beside `{comma}`, the point in"),
                    "a decimal point or not",
                ));
            } else if self.has_semicolons && !seen.has_decimal_point {
                found.extend(doubt(&seen.doubtful_points, "the point in", "a decimal point or not"));
            }
            if seen.has_decimal_point {
                found.extend(doubt(&seen.doubtful_commas, "the comma in", "a decimal comma or not"));
            }
            if seen.has_number
                && !self.has_only_numbers(seen)
                && (self.cells == Cells::DecimalComma || !seen.has_decimal_point)
            {
                found.extend(doubt(&seen.doubtful_addresses, "among numbers,", "an address or a number"));
            }
            if seen.has_day_first == seen.has_month_first {
                found.extend(seen.doubtful_dates.faults(|text| {
                    format!("the date `{text}` could have its day or its month first; {DATE_ADVICE}")
                }));
            }
            // While some cells have two meanings, it isn't known what the column is of.
            if found.is_empty() {
                found = seen.census.faults();
            }
            found.into_iter().for_each(|fault| faults.add(fault));
        }
    }

    pub fn unsettled(&self) -> impl Iterator<Item = usize> {
        self.unsettled.iter().copied()
    }

    /// At the manifest's end, what to store in place of a value whose column has shown what it means.
    pub fn settle(&self, text: &str, column: usize) -> Option<String> {
        let seen = &self.columns[column];
        match Date::respelled(text) {
            Some(Date::YearLast { day_first, .. }) if seen.has_day_first => day_first,
            Some(Date::YearLast { month_first, .. }) => month_first,
            _ => (self.has_only_numbers(seen) && text.parse::<Ipv4Addr>().is_ok())
                .then(|| text.replace('.', "")),
        }
    }

    /// Whether the cells of this column that were kept as addresses are numbers after all.
    fn has_only_numbers(&self, seen: &Seen) -> bool {
        self.cells == Cells::DecimalComma && seen.has_number && !seen.has_address
    }

    /// What to store for it, if it is a date.
    fn date(&mut self, text: &str, row: u64, column: usize) -> Result<Option<String>, String> {
        if text.bytes().filter(u8::is_ascii_digit).count() < 2 || text.parse::<f64>().is_ok() {
            return Ok(None);
        } else if moment(text.as_bytes()).is_some() {
            return Ok(Some(text.into()));
        }
        let seen = &mut self.columns[column];
        Ok(match Date::respelled(text) {
            Some(Date::Certain(date)) => Some(date),
            Some(Date::YearLast { day_first: Some(one), month_first: Some(other) }) if one != other => {
                seen.doubtful_dates.note(row, text);
                self.unsettled.insert(column);
                Some(text.into())
            }
            Some(Date::YearLast { day_first, month_first }) => {
                seen.has_day_first |= month_first.is_none();
                seen.has_month_first |= day_first.is_none();
                day_first.or(month_first)
            }
            None if DATE.is_match(text) => {
                return Err(format!("no range would find the date `{text}`; {DATE_ADVICE}"));
            }
            None => None,
        })
    }

    fn convert(&mut self, text: &str, row: u64, column: usize) -> Result<Option<String>, String> {
        let seen = &mut self.columns[column];
        // Most numbers can be read in only one way, and need no pattern.
        if text.parse::<f64>().is_ok() && text.bytes().nth_back(3) != Some(b'.') {
            seen.has_decimal_point |= text.contains('.');
            seen.has_number |= !matches!(text, "0" | "-1");
            return Ok(None);
        }
        if WITH_SPACES.is_match(text) {
            if !text.contains(['.', ',']) {
                // It could be a telephone number. Its column will tell.
                return Ok(None);
            }
            let plain = text.replace(' ', "");
            return Ok(self.convert(&plain, row, column)?.or(plain.parse::<f64>().is_ok().then_some(plain)));
        }
        // Some locales have a minus sign of their own, and group thousands by a no-break space.
        if !text.is_ascii() {
            let plain = text.replace('\u{2212}', "-").replace(['\u{a0}', '\u{202f}'], "");
            let is_number = WITH_COMMA.is_match(&plain) || WITH_POINT.is_match(&plain);
            return Ok(if is_number { self.convert(&plain, row, column)?.or(Some(plain)) } else { None });
        }
        let as_comma = WITH_COMMA.is_match(text).then(|| text.replace('.', "").replace(',', "."));
        let as_point = WITH_POINT.is_match(text).then(|| text.replace(',', ""));
        if text.parse::<Ipv4Addr>().is_ok() {
            if as_comma.is_none() {
                seen.has_address = true;
            } else if self.cells == Cells::DecimalComma
                || self.cells == Cells::BySeparator && self.has_semicolons
            {
                seen.doubtful_addresses.note(row, text);
                self.unsettled.insert(column);
            }
            return Ok(None);
        }
        seen.has_number |= as_comma.is_some();
        Ok(match (self.cells, as_comma, as_point) {
            (Cells::DecimalComma, number, _) | (Cells::DecimalPoint, _, number) => return Ok(number),
            (_, Some(_), _) if !text.contains(',') => {
                seen.doubtful_points.note(row, text);
                None
            }
            (_, None, None) => None,
            (_, _, as_point) if !text.contains(',') => {
                seen.has_decimal_point |= as_point.is_some();
                None
            }
            (_, Some(number), as_point) if self.has_semicolons => {
                if as_point.is_some() {
                    seen.doubtful_commas.note(row, text);
                }
                self.with_comma.get_or_insert_with(|| text.into());
                Some(number)
            }
            _ => return Err(format!("the comma in `{text}` could be a decimal comma or not; {ADVICE}")),
        })
    }
}
