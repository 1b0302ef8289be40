//! Values that are ISO 8601 dates: `2024-03-01`, perhaps with a time, and perhaps an offset. With none it is UTC.

use std::ops::Range;

use jiff::ToSpan;
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::Pieces;

use crate::Timestamp;

/// Counts from 1970. Each second has room for its nanoseconds, and then for those of a leap second.
pub type Moment = i128;

const NANOSECONDS: Moment = 1_000_000_000;
const SECOND: Moment = 2 * NANOSECONDS;
const DAY: Moment = 86_400 * SECOND;
const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

/// The moment that a value stands for. A day or a month stands for its start.
pub fn moment(text: &[u8]) -> Option<Moment> {
    hyphenated(text).map(|period| period.start)
}

pub fn moment_of(Timestamp(nanoseconds): Timestamp) -> Moment {
    nanoseconds
        .div_euclid(NANOSECONDS)
        .saturating_mul(SECOND)
        .saturating_add(nanoseconds.rem_euclid(NANOSECONDS))
}

/// All that a query's bound stands for: a whole year, month or day, or one moment. `2024` and `20240301` count here.
pub fn period(text: &[u8]) -> Option<Range<Moment>> {
    match (text.iter().all(u8::is_ascii_digit), text.len()) {
        (true, 4) => {
            let [first, last] = [b"-01", b"-12"].map(|month| hyphenated(&[text, month].concat()));
            Some(first?.start..last?.end)
        }
        (true, 8) => day_or_moment(&[&text[..4], &text[4..6], &text[6..]].join(&b'-')),
        _ => hyphenated(text),
    }
}

/// Whether it starts as a date does, though it may be none: `2024-02-30`, `2024-3`.
pub fn resembles_a_date(text: &[u8]) -> bool {
    matches!(text.split_at_checked(4), Some((year, [b'-' | b'/', b'0'..=b'9', ..])) if year.iter().all(u8::is_ascii_digit))
}

fn hyphenated(text: &[u8]) -> Option<Range<Moment>> {
    if text.len() != "2024-03".len() {
        return day_or_moment(text);
    }
    let first = [text, b"-01"].concat();
    let (start, days) = (day_or_moment(&first)?.start, Pieces::parse(&first).ok()?.date().days_in_month());
    Some(start..start + DAY * Moment::from(days))
}

fn day_or_moment(text: &[u8]) -> Option<Range<Moment>> {
    // Only this form sorts by its day. `20240301` is a number.
    let [b'0'..=b'9', _, _, _, b'-', _, _, b'-', ..] = text else { return None };
    let pieces = Pieces::parse(text).ok()?;
    let offset = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
    let time = pieces.time().unwrap_or_default();
    let seconds = pieces.date().to_datetime(time).duration_since(EPOCH).as_nanos().div_euclid(NANOSECONDS);
    // The parser reads second 60 as 59, so only the text tells them apart.
    let mut digits = text.iter().skip("2024-03-01T".len()).filter(|byte| byte.is_ascii_digit());
    let leap = if time.second() == 59 && digits.nth("hhmm".len()) == Some(&b'6') { NANOSECONDS } else { 0 };
    let start = (seconds - Moment::from(offset)) * SECOND + leap + Moment::from(time.subsec_nanosecond());
    Some(start..start + if pieces.time().is_some() { 1 } else { DAY })
}

/// Bounds on the text of values within `moments`. An offset moves a date by less than 26 hours.
pub fn texts(moments: &Range<Moment>) -> Range<Vec<u8>> {
    let slack = DAY * 26 / 24;
    let day = |moment: Moment| {
        let days = i64::try_from(moment.div_euclid(DAY)).ok().filter(|days| days.abs() < 4_000_000)?;
        EPOCH.date().checked_add(days.days()).ok().filter(|day: &Date| day.year() >= 0)
    };
    let start = day(moments.start.saturating_sub(slack)).map_or("0".into(), |day| day.to_string());
    let end = day(moments.end.saturating_add(slack + DAY)).map_or(":".into(), |day| day.to_string());
    start.into_bytes()..end.into_bytes()
}
