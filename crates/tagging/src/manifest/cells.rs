//! Turns a cell into a tag's value. Spreadsheets save numbers and dates as their locale shows them, and ranges find only
//! `1234.5` and `2024-03-01`. What has one meaning is converted, and what could have two is refused.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex_lite::Regex;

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

macro_rules! pattern {
    ($name:ident, $text:expr) => {
        static $name: LazyLock<Regex> = LazyLock::new(|| Regex::new($text).expect("the pattern is sound"));
    };
}
pattern!(WITH_COMMA, r"^[+-]?((\d+|[1-9]\d{0,2}(\.\d{3})+)(,\d+([eE][+-]?\d+)?)?|,\d+)$");
pattern!(WITH_POINT, r"^[+-]?(\d+|[1-9]\d{0,2}(,\d{3})+)(\.\d+([eE][+-]?\d+)?)?$");
pattern!(WITH_SPACES, r"^[+\u{2212}-]?[1-9]\d{0,2}( \d{3})+([.,]\d+)?$");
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
      | \d{4}/\d\d?/\d\d? | (18|19|20)\d\d-(0?[1-9]|1[0-2])-[0-3]?\d
      | ((Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,?\ )? (
            \d\d?(\.|st|nd|rd|th)?[\ -]? MONTH[a-z]*\.? ([\ -]\d\d | [\ -]?\d{4})
          | MONTH[a-z]*\.? \ +\d\d?(st|nd|rd|th)?,?\ (\d\d?:\d\d.*\ )?\d{4}
        )
    )((,?\ +|T)\d\d?[:.]\d\d.*)?$"
        .replace("MONTH", "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)")
        .as_str()
);

#[derive(Default)]
pub struct Values {
    cells: Cells,
    has_semicolons: bool,
    /// The first number that had a decimal comma.
    with_comma: Option<String>,
    /// By column, the first number such as `1.234`, whose point may group thousands, with its row.
    with_doubtful_point: BTreeMap<usize, (String, u64)>,
    /// The columns in which some number's point can only be a decimal point.
    with_decimal_point: BTreeSet<usize>,
    /// By column, the first number such as `1,234` whose comma was taken for decimal, with its row.
    with_doubtful_comma: BTreeMap<usize, (String, u64)>,
    /// Likewise for one such as `192.168.100.200`, which is an address or a number.
    with_doubtful_address: BTreeMap<usize, (String, u64)>,
    with_address: BTreeSet<usize>,
    /// Likewise for one such as `12 345`, which is a number or text.
    with_doubtful_space: BTreeMap<usize, (String, u64)>,
    /// Not counting 0 and -1, which may stand for a missing address.
    with_number: BTreeSet<usize>,
    /// The columns with a number such as `0.125` or `1,234.5`, which may be none if commas are decimal.
    with_decimal: BTreeSet<usize>,
}

impl Values {
    pub fn new(cells: Cells, separator: u8) -> Self {
        Self { cells, has_semicolons: separator == b';', ..Self::default() }
    }

    pub fn of<'a>(&mut self, cell: &'a [u8], row: u64, column: usize) -> Result<Cow<'a, [u8]>, String> {
        if self.cells == Cells::Verbatim {
            return Ok(cell.into());
        }
        let text = super::text(cell)?.trim();
        let may_be_date =
            text.bytes().filter(u8::is_ascii_digit).count() >= 2 && text.parse::<f64>().is_err();
        if may_be_date && shoal_format::filter::moment(text.as_bytes()).is_none() && DATE.is_match(text) {
            return Err(format!(
                "no range would find the date `{text}`; save dates as 2024-03-31 09:30:00, or give --verbatim"
            ));
        }
        let converted =
            if text.starts_with(|first: char| first.is_ascii_digit() || "+-,\u{2212}".contains(first)) {
                self.convert(text, row, column)?
            } else {
                None
            };
        let converted = converted.or_else(|| text.contains("\r\n").then(|| text.replace("\r\n", "\n")));
        Ok(converted.map_or(text.as_bytes().into(), |text| text.into_bytes().into()))
    }

    /// At the manifest's end. Semicolons mostly come from locales in which a point groups thousands.
    pub fn conclude(&self) -> crate::Result<()> {
        let refuse = |doubts: &BTreeMap<usize, (String, u64)>,
                      stays: &dyn Fn(&usize) -> bool,
                      [what, could]: [&str; 2]| {
            let Some((_, (text, row))) = doubts.iter().find(|(column, _)| stays(column)) else {
                return Ok(());
            };
            Err(crate::Error::Row { row: *row, why: format!("{what} `{text}` could be {could}; {ADVICE}") })
        };
        if let Some((_, (text, row))) = self
            .with_doubtful_space
            .iter()
            .find(|(column, _)| self.with_number.contains(column) || self.with_decimal.contains(column))
        {
            let why = format!(
                "among numbers, no range would find `{text}`; save numbers without spaces, or give --verbatim"
            );
            return Err(crate::Error::Row { row: *row, why });
        }
        let has_point = |column: &usize| self.with_decimal_point.contains(column);
        refuse(
            &self.with_doubtful_point,
            &|it| self.has_semicolons && !has_point(it),
            ["the point in", "a decimal point or not"],
        )?;
        refuse(&self.with_doubtful_comma, &has_point, ["the comma in", "a decimal comma or not"])?;
        refuse(
            &self.with_doubtful_address,
            &|it| {
                self.with_number.contains(it)
                    && !self.has_only_numbers(*it)
                    && (self.cells == Cells::DecimalComma || !has_point(it))
            },
            ["among numbers,", "an address or a number"],
        )
    }

    /// At the manifest's end, whether the cells of this column that were kept as addresses are numbers after all.
    pub fn has_only_numbers(&self, column: usize) -> bool {
        self.cells == Cells::DecimalComma
            && self.with_number.contains(&column)
            && !self.with_address.contains(&column)
    }

    fn convert(&mut self, text: &str, row: u64, column: usize) -> Result<Option<String>, String> {
        // Most numbers can be read in only one way, and need no pattern.
        if text.parse::<f64>().is_ok() && text.bytes().nth_back(3) != Some(b'.') {
            self.with_decimal_point.extend(text.contains('.').then_some(column));
            self.with_number.extend((!matches!(text, "0" | "-1")).then_some(column));
            return Ok(None);
        }
        if WITH_SPACES.is_match(text) {
            if !text.contains(['.', ',']) {
                self.with_doubtful_space.entry(column).or_insert_with(|| (text.into(), row));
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
        if text.parse::<std::net::Ipv4Addr>().is_ok() {
            if as_comma.is_none() {
                self.with_address.insert(column);
            } else if self.cells == Cells::DecimalComma
                || self.cells == Cells::BySeparator && self.has_semicolons
            {
                self.with_doubtful_address.entry(column).or_insert_with(|| (text.into(), row));
            }
            return Ok(None);
        }
        self.with_number.extend(as_comma.as_ref().map(|_| column));
        self.with_decimal.extend(as_point.as_ref().map(|_| column));
        let converted = match (self.cells, as_comma, as_point) {
            (Cells::DecimalComma, number, _) | (Cells::DecimalPoint, _, number) => return Ok(number),
            (_, Some(_), _) if !text.contains(',') => {
                self.with_doubtful_point.entry(column).or_insert_with(|| (text.into(), row));
                None
            }
            (_, None, None) => None,
            (_, _, as_point) if !text.contains(',') => {
                self.with_decimal_point.extend(as_point.map(|_| column));
                None
            }
            (_, Some(number), as_point) if self.has_semicolons => {
                if as_point.is_some() {
                    self.with_doubtful_comma.entry(column).or_insert_with(|| (text.into(), row));
                }
                self.with_comma.get_or_insert_with(|| text.into());
                Some(number)
            }
            _ => return Err(format!("the comma in `{text}` could be a decimal comma or not; {ADVICE}")),
        };
        match (&self.with_comma, self.with_doubtful_point.values().next()) {
            (Some(comma), Some((point, _))) => Err(format!(
                "beside `{comma}`, the point in `{point}` could be a decimal point or not; {ADVICE}"
            )),
            _ => Ok(converted),
        }
    }
}
