//! Dates as cameras, instruments, databases and locales spell them, put into the form that ranges find.
//!
//! Whatever this gives is a date to [`moment`], and stands for the same time. Nothing is guessed: a year of two digits, or a
//! zone such as `CST`, makes the text no date here.

use std::sync::LazyLock;

use regex_lite::{Captures, Regex};

use crate::filter::moment;

#[derive(Debug, PartialEq, Eq)]
pub enum Date {
    /// The year came first, or the month had its name.
    Certain(String),
    /// Two numbers came before the year. At least one of their orders gives a date.
    YearLast { day_first: Option<String>, month_first: Option<String> },
}

const LONGEST: usize = 64;
const YEAR: &str = r"(?<year>(18|19|20)\d\d)";
const TIME: &str =
    r"(?<hour>\d\d?):(?<minute>\d\d)(:(?<second>\d\d)([.,](?<fraction>\d{1,9}))?)?( ?(?<half>[AP]M))?";
const ZONE: &str = r"( ?(?<utc>Z|UTC|GMT))?( ?(?<offset>[+-]\d\d(:?\d\d)?))?( UTC)?";
const WEEKDAY: &str = r"((Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,? )?";
const DAY: &str = r"(?<day>\d\d?)(\.|st|nd|rd|th)?";
const NAME: &str = r"(?<name>[a-zä]{3,9})\.?";
/// In English and in German. Three letters are enough.
const MONTHS: [&str; 12] = [
    "january januar",
    "february februar",
    "march märz mrz",
    "april",
    "may mai",
    "june juni",
    "july juli",
    "august",
    "september",
    "october oktober",
    "november",
    "december dezember",
];

static SPELLINGS: LazyLock<[Regex; 7]> = LazyLock::new(|| {
    let then_time = format!("((,? +|T){TIME}{ZONE})?");
    [
        format!(r"{YEAR}[-/:年](?<month>\d\d?)[-/:月](?<day>\d\d?)日?{then_time}"),
        format!(r"{YEAR}(?<month>\d\d)(?<day>\d\d)T(?<hour>\d\d)(?<minute>\d\d)((?<second>\d\d)([.,](?<fraction>\d{{1,9}}))?)?{ZONE}"),
        format!(r"(?<first>\d\d?)([-/]|\. ?)(?<next>\d\d?)([-/]|\. ?){YEAR}{then_time}"),
        format!(r"{WEEKDAY}{DAY}[ -]?{NAME},?[ -]?{YEAR}{then_time}"),
        format!(r"{WEEKDAY}{NAME} +{DAY},? {YEAR}{then_time}"),
        format!(r"{WEEKDAY}{NAME} +{DAY} {TIME}{ZONE} {YEAR}"),
        format!(r"{YEAR}[ -]{NAME}[ -]{DAY}{then_time}"),
    ]
    .map(|it| Regex::new(&format!("(?i)^{it}$")).expect("the pattern is sound"))
});

impl Date {
    /// `None` for what is no date, and for one that ranges find already.
    pub fn respelled(text: &str) -> Option<Self> {
        // Most values are turned away without a pattern.
        let mut numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let may_be_one = (8..=LONGEST).contains(&text.len())
            && numbers.clone().nth(1).is_some()
            && numbers.any(|it| matches!(it.len(), 4 | 8) && ["18", "19", "20"].contains(&&it[..2]));
        if !may_be_one || moment(text.as_bytes()).is_some() {
            return None;
        }
        let parts = SPELLINGS.iter().find_map(|it| it.captures(text))?;
        let number = |name| parts.name(name)?.as_str().parse().ok();
        if let Some((first, next)) = number("first").zip(number("next")) {
            let (day_first, month_first) = (iso(&parts, next, first), iso(&parts, first, next));
            return (day_first.is_some() || month_first.is_some())
                .then_some(Self::YearLast { day_first, month_first });
        }
        let month = number("month").or_else(|| month_named(&parts["name"]))?;
        iso(&parts, month, number("day")?).map(Self::Certain)
    }
}

fn month_named(name: &str) -> Option<u8> {
    let name = name.to_lowercase();
    (1..)
        .zip(MONTHS)
        .find(|(_, names)| names.split(' ').any(|it| it.starts_with(&name)))
        .map(|(month, _)| month)
}

fn iso(parts: &Captures, month: u8, day: u8) -> Option<String> {
    let part = |name| parts.name(name).map(|it| it.as_str());
    let mut text = format!("{}-{month:02}-{day:02}", &parts["year"]);
    if let Some(hour) = part("hour") {
        let hour = match (hour.parse::<u8>().ok()?, part("half")) {
            (hour, None) => hour,
            (hour @ 1..=12, Some(half)) => hour % 12 + if half.eq_ignore_ascii_case("PM") { 12 } else { 0 },
            _ => return None,
        };
        text += &format!("T{hour:02}:{}", &parts["minute"]);
        text.extend(part("second").into_iter().flat_map(|it| [":", it]));
        text.extend(part("fraction").into_iter().flat_map(|it| [".", it]));
        match part("offset").map(|it| it.replace(':', "")) {
            Some(offset) => text += &format!("{}:{:0>2}", &offset[..3], &offset[3..]),
            None => text.extend(
                (part("utc").is_some() || parts[0].to_ascii_uppercase().ends_with("UTC")).then_some('Z'),
            ),
        }
    }
    moment(text.as_bytes()).map(|_| text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_with_one_meaning_keeps_it() {
        for (text, iso) in [
            ("2024:03:01 09:30:00", "2024-03-01T09:30:00"),
            ("2024:03:01 09:30:00.25-05:00", "2024-03-01T09:30:00.25-05:00"),
            ("20240501T000000Z", "2024-05-01T00:00:00Z"),
            ("2024-03-31 09:30:00 UTC", "2024-03-31T09:30:00Z"),
            ("2024-03-31 09:30:00 +0200", "2024-03-31T09:30:00+02:00"),
            ("2024-3-1 9:30 +02", "2024-03-01T09:30+02:00"),
            ("2024/03/01", "2024-03-01"),
            ("2024年3月1日", "2024-03-01"),
            ("March 5, 2024 12:05 AM", "2024-03-05T00:05"),
            ("5th Sept 2024, 12:05 pm", "2024-09-05T12:05"),
            ("Sun Mar 31 09:30:00 UTC 2024", "2024-03-31T09:30:00Z"),
            ("Sun, 31 Mar 2024 09:30:00 GMT", "2024-03-31T09:30:00Z"),
            ("31-MAR-2024", "2024-03-31"),
            ("31. März 2024", "2024-03-31"),
            ("2024-Mar-31", "2024-03-31"),
        ] {
            assert_eq!(Date::respelled(text), Some(Date::Certain(iso.into())), "{text}");
        }
        let others = "2024-03-01|2024:02:30|31.03.24|2024/03/01 09:30 CST|2024/03/01 13:00 PM|5 Marks 2024|13/13/2024|2024.03.01|NR-2024-1";
        others.split('|').for_each(|text| assert_eq!(Date::respelled(text), None, "{text}"));
    }
}
