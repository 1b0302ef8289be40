//! Values that are ISO 8601 dates: `2024-03-01`, perhaps with a time, and perhaps an offset. With none it is UTC.

use std::ops::Range;

use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::Pieces;
use jiff::{SignedDuration, ToSpan};

/// Nanoseconds since 1970.
pub type Moment = i128;

const DAY: Moment = 86_400_000_000_000;
const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

/// The moment that a value stands for. A day stands for its start.
pub fn moment(text: &[u8]) -> Option<Moment> {
    day_or_moment(text).map(|period| period.start)
}

/// All that a query's bound stands for: a whole month, a whole day, or one moment.
pub fn period(text: &[u8]) -> Option<Range<Moment>> {
    if text.len() != "2024-03".len() {
        return day_or_moment(text);
    }
    let first = [text, b"-01"].concat();
    let (start, days) = (moment(&first)?, Pieces::parse(&first).ok()?.date().days_in_month());
    Some(start..start + DAY * Moment::from(days))
}

fn day_or_moment(text: &[u8]) -> Option<Range<Moment>> {
    // Only this form sorts by its day. `20240301` is a number.
    let [b'0'..=b'9', _, _, _, b'-', _, _, b'-', ..] = text else { return None };
    let pieces = Pieces::parse(text).ok()?;
    let offset = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
    let local = pieces.date().to_datetime(pieces.time().unwrap_or_default()).duration_since(EPOCH);
    let start = (local - SignedDuration::from_secs(offset.into())).as_nanos();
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
