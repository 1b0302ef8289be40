//! Which snapshots the leader makes by itself, and how many of them it keeps.

use std::time::Duration;

use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};

use super::{MAX_SNAPSHOTS, Maker, Snapshots};
use crate::Timestamp;

const WORDS: [(&str, &str); 3] = [("hourly", "1h"), ("daily", "1d"), ("weekly", "7d")];

/// Written as `hourly:24,daily:30`. A period can also be a time, as in `15m:4`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Schedule(pub Vec<Series>);

/// One snapshot in each period, of which the newest are kept.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Series {
    /// The period, as it was written.
    pub label: String,
    period: Duration,
    pub kept: usize,
}

impl Series {
    /// The name of the snapshot for the period that holds `now`. Periods are counted from 1970, in UTC.
    pub fn name_at(&self, now: Timestamp) -> String {
        self.name_for(self.start_at(now))
    }

    /// The same, for a new leader. If an earlier one may have made this period's, and it has been deleted, then the
    /// name has the present time. So no name comes back with later contents.
    pub fn first_name_at(&self, now: Timestamp, list: &Snapshots) -> String {
        let (start, maker) = (self.start_at(now), Maker::Schedule(self.label.clone()));
        let usual = self.name_for(start);
        match list.live().find(|it| it.maker == maker && it.name >= usual && it.name <= self.name_for(now)) {
            Some(made) => made.name.clone(),
            None if list.may_have_lost_one_made_since(start) => self.name_for(now),
            None => usual,
        }
    }

    /// How long a new leader waits before it asks for that. Names have whole seconds, and the lost one may have this one.
    pub fn first_delay(&self, now: Timestamp, list: &Snapshots) -> Duration {
        let rest = Duration::from_secs(1) - Duration::from_nanos(now.0.rem_euclid(1_000_000_000) as u64);
        if list.may_have_lost_one_made_since(self.start_at(now)) { rest } else { Duration::ZERO }
    }

    fn start_at(&self, now: Timestamp) -> Timestamp {
        Timestamp(now.0 - now.0.rem_euclid(self.period.as_nanos() as i128))
    }

    fn name_for(&self, time: Timestamp) -> String {
        let time = jiff::Timestamp::from_nanosecond(time.0).unwrap_or_default();
        format!("{}-{}", self.label, time.strftime("%Y-%m-%dT%H%M%SZ"))
    }

    fn parse(text: &str) -> Option<Self> {
        let (label, kept) = text.trim().split_once(':')?;
        let time = WORDS.iter().find(|(word, _)| *word == label).map_or(label, |(_, time)| time);
        let (period, kept) = (humantime::parse_duration(time).ok()?, kept.parse().ok()?);
        let is_sound = period >= Duration::from_secs(1)
            && (1..=MAX_SNAPSHOTS).contains(&kept)
            && label.len() <= 32
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric());
        is_sound.then(|| Self { label: label.into(), period, kept })
    }
}

impl TryFrom<String> for Schedule {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        const HOW: &str =
            "write each period, of a second or more, and how many to keep: hourly:24,daily:30 or 15m:4";
        let all: Vec<_> = text.split_terminator(',').map(Series::parse).collect::<Option<_>>().ok_or(HOW)?;
        if (1..all.len()).any(|at| all[..at].iter().any(|earlier| earlier.period == all[at].period)) {
            return Err("it has a period twice".into());
        }
        // Each makes its next before it deletes its oldest.
        if all.iter().map(|series| series.kept + 1).sum::<usize>() > MAX_SNAPSHOTS {
            return Err(format!("it needs more than {MAX_SNAPSHOTS} snapshots at once, which is the most"));
        }
        Ok(Self(all))
    }
}

impl From<Schedule> for String {
    fn from(Schedule(all): Schedule) -> Self {
        Vec::from_iter(all.iter().map(|series| format!("{}:{}", series.label, series.kept))).join(",")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_names_each_period_by_its_start_and_refuses_nonsense() {
        let Schedule(all) = Schedule::try_from("hourly:24, daily:30,15m:4".to_owned()).unwrap();
        let now = Timestamp("2027-01-08T16:50:07Z".parse::<jiff::Timestamp>().unwrap().as_nanosecond());
        assert_eq!(
            Vec::from_iter(all.iter().map(|series| series.name_at(now))),
            ["hourly-2027-01-08T160000Z", "daily-2027-01-08T000000Z", "15m-2027-01-08T164500Z"]
        );
        for bad in ["hourly", "hourly:0", "often:3", "10ms:3", "1h:2,hourly:3", "1h:1000,1d:1000", ","] {
            assert!(Schedule::try_from(bad.to_owned()).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_new_leader_never_names_a_snapshot_by_the_second_of_one_that_may_have_been_deleted() {
        let list = Snapshots { last_id: crate::SnapshotId(1), ..Snapshots::default() };
        for (series, millis) in [("1s:3", 0), ("1s:3", 999), ("hourly:3", 400)] {
            let (series, now) = (Series::parse(series).unwrap(), Timestamp(millis * 1_000_000));
            let later = Timestamp(now.0 + series.first_delay(now, &list).as_nanos() as i128);
            assert!(series.first_name_at(later, &list) > series.name_for(now));
            assert_eq!(series.first_delay(now, &Snapshots::default()), Duration::ZERO);
        }
    }
}
