//! Judges a cell against its column. In a column of numbers, or of dates, a cell that has digits and that no range would
//! find is a fault, however it is spelled: a search would leave its file out without a word.
//!
//! A cell with no digit, such as `NA`, is never one. Memory doesn't grow with the rows.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::Ipv4Addr;

use crate::{Error, MAX_FAULTS};

/// Beyond so many different cells without digits, each further one counts as new.
const KNOWN_WORDS: usize = 64;

/// The first few cells of some kind, with their rows.
#[derive(Default)]
pub struct Examples(Vec<(u64, String)>);

impl Examples {
    pub fn note(&mut self, row: u64, text: &str) {
        // One more than is reported shows that there are more.
        if self.0.len() <= MAX_FAULTS {
            self.0.push((
                row,
                text.chars()
                    .take(60)
                    .flat_map(|it| if it.is_control() { Vec::from_iter(it.escape_debug()) } else { vec![it] })
                    .collect(),
            ));
        }
    }

    pub fn faults(&self, why: impl Fn(&str) -> String) -> Vec<Error> {
        self.0.iter().map(|(row, text)| Error::Row { row: *row, why: why(text) }).collect()
    }
}

#[derive(Default)]
pub struct Census {
    numbers: u64,
    has_fractions: bool,
    /// Not counting months, since `2024-03` may as well be the year's third cruise.
    dates: u64,
    /// Cells that are one number with something around it: `3009.7 m`, `(11.98)`.
    quantities: u64,
    /// Other cells that start with a digit, or have a year.
    codes: u64,
    /// The rest. One without digits counts once, since it may stand for every missing value.
    texts: u64,
    words: BTreeSet<u64>,
    /// What would be a fault among whole numbers, among numbers with fractions, and among dates.
    not_whole: Examples,
    not_measured: Examples,
    not_dates: Examples,
}

impl Census {
    pub fn add_date(&mut self, row: u64, text: &str) {
        self.dates += u64::from(text.len() > "2024-03".len());
        self.note_among_numbers(row, text);
    }

    /// `value` is as it will be stored.
    pub fn add(&mut self, row: u64, value: &str) {
        if !value.contains(|it: char| it.is_numeric()) {
            let word = BuildHasherDefault::<DefaultHasher>::default().hash_one(value);
            if !value.is_empty() && !self.words.contains(&word) {
                self.texts += 1;
                self.words.extend((self.words.len() < KNOWN_WORDS).then_some(word));
            }
            return;
        }
        // A range of years finds a bare year. Zeros and -1 stand for a missing date.
        let is_year = value.len() == 4 && value.bytes().all(|it| it.is_ascii_digit());
        if !is_year && value != "-1" && value.contains(|it: char| it.is_numeric() && it != '0') {
            self.not_dates.note(row, value);
        }
        if value.parse::<f64>().is_ok() {
            self.numbers += 1;
            self.has_fractions |= value.contains('.');
            return;
        }
        let count = match value {
            _ if is_quantity(value) => &mut self.quantities,
            _ if value.starts_with(|it: char| it.is_numeric()) || has_year(value) => &mut self.codes,
            _ => &mut self.texts,
        };
        *count += 1;
        self.note_among_numbers(row, value);
    }

    fn note_among_numbers(&mut self, row: u64, value: &str) {
        if !is_version(value) {
            self.not_measured.note(row, value);
            if !is_label(value) {
                self.not_whole.note(row, value);
            }
        }
    }

    /// Once all rows are read. A column is of numbers, or of dates, if it has one and is at least half like that.
    pub fn faults(&self) -> Vec<Error> {
        let (strays, kind, advice) = if self.dates > 0
            && self.dates >= self.numbers
            && self.dates + self.codes >= self.texts
        {
            (&self.not_dates, "dates", "save dates as 2024-03-31 09:30:00")
        } else if self.numbers > 0 && self.numbers + self.quantities >= self.dates + self.codes + self.texts {
            let strays = if self.has_fractions { &self.not_measured } else { &self.not_whole };
            (strays, "numbers", "save plain numbers, with any unit in the header")
        } else {
            return Vec::new();
        };
        strays.faults(|text| {
            format!("among {kind}, no range would find `{text}`; {advice}, or give --verbatim")
        })
    }
}

/// Its digits stand together, but for what groups them and for a unit's power. A word before them stands apart, or they have a fraction.
fn is_quantity(text: &str) -> bool {
    let is_of_number = |it: char| it.is_numeric() || it.is_whitespace() || ".,'’".contains(it);
    let (before, rest) = text.split_at(text.find(char::is_numeric).unwrap_or(0));
    let unit = rest.trim_start_matches(is_of_number);
    let power = |it: char| "123²³".contains(it);
    before.chars().count() <= 4
        && (!before.contains(char::is_alphabetic) || before.ends_with(' ') || rest.contains('.'))
        && unit.chars().count() <= 10
        && !unit
            .strip_suffix(power)
            .filter(|it| it.contains(char::is_alphabetic))
            .unwrap_or(unit)
            .contains(char::is_numeric)
}

fn has_year(text: &str) -> bool {
    text.split_whitespace().any(|word| word.len() == 4 && matches!(word.parse(), Ok(1800..2100)))
}

/// Like `1.2.3`, `v1.2`, `2.0-rc1` or an address. `1.234.567` is more likely a number.
fn is_version(text: &str) -> bool {
    let digits = |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    let (front, suffix) = text.split_once('-').unwrap_or((text, ""));
    let mut parts = front.strip_prefix(['v', 'V']).unwrap_or(front).split('.');
    let is_marked =
        front.starts_with(['v', 'V']) || front.contains('.') && suffix.starts_with(char::is_alphabetic);
    text.parse::<Ipv4Addr>().is_ok()
        || parts.clone().all(digits)
            && (is_marked || parts.clone().count() > 2 && parts.by_ref().skip(1).any(|it| it.len() != 3))
}

/// Like `B3`, `NR-7` or `12A`, which stand among whole numbers that name things, as stations' do.
fn is_label(text: &str) -> bool {
    text.starts_with(char::is_alphabetic) && text.chars().all(|it| it.is_alphanumeric() || "-_/".contains(it))
        || text.strip_suffix(|it: char| it.is_ascii_uppercase()).is_some_and(|it| it.parse::<u64>().is_ok())
}
