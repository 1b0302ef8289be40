//! How `status` and `top` put things.

use bytesize::ByteSize;
use shoal_format::Ino;
use shoal_format::accounts::Standing;
use shoal_format::status::{
    Backlog, DamageStatus, DamagedPart, Fence, Limit, MemberStatus, Status, Wait, Wanted,
};
use strum::{EnumIter, IntoEnumIterator, IntoStaticStr};

/// Several heartbeats at the usual settings. A paused node stays connected, so that tells nothing.
const SILENCE_S: f64 = 1.5;
/// By default a node has been fenced by then, unless its warden is late.
const LINGERING_S: f64 = 65.0;

/// Those that a line about damage names. `shoal give-up --dry-run` has them all.
const INODE_RANGES: usize = 4;

/// The worst last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum State {
    Live,
    /// It has left or was fenced, and what it held is being handed on.
    Gone,
    Silent,
}

impl State {
    pub fn of(member: &MemberStatus) -> Self {
        match member.standing {
            Standing::Open if member.connected && member.silent_s < SILENCE_S => State::Live,
            Standing::Open => State::Silent,
            Standing::Closed | Standing::Fenced => State::Gone,
        }
    }
}

pub fn state(member: &MemberStatus) -> String {
    let state = match State::of(member) {
        State::Silent if member.connected => format!("silent for {}", time(member.silent_s)),
        State::Silent => format!("disconnected, {}", time(member.silent_s)),
        state => <&str>::from(state).into(),
    };
    if member.is_lossy.0 { format!("{state}, loses packets") } else { state }
}

/// A name is its node's own choice, and must not steer the terminal.
pub fn name(name: &str) -> String {
    name.replace(char::is_control, "?")
}

/// To three figures, from a thousand on.
pub fn count(number: f64) -> String {
    let units = [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
    match units.into_iter().find(|(unit, _)| number.abs() >= 0.9995 * unit) {
        Some((unit, suffix)) => {
            let scaled = number / unit;
            let decimals = [9.995, 99.95].iter().filter(|bound| scaled.abs() < **bound).count();
            format!("{scaled:.decimals$}{suffix}")
        }
        None => (number.round() as i64).to_string(),
    }
}

pub fn bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn time(seconds: f64) -> String {
    match seconds {
        ..0.9995 => format!("{:.0} ms", seconds * 1e3),
        ..100.0 => format!("{seconds:.1} s"),
        ..6000.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.0} days", seconds / 86_400.0),
    }
}

pub fn unit_of(limit: &Limit) -> fn(u64) -> String {
    if limit.setting.ends_with("bytes") { bytes } else { |number| count(number as f64) }
}

pub fn leader(status: &Status) -> String {
    format!("{}, term {}, for {}", name(&status.leader), status.term, time(status.led_s))
}

pub fn members(status: &Status) -> String {
    let counted = State::iter().filter_map(|state| {
        let count = status.members.iter().filter(|member| State::of(member) == state).count();
        (count > 0 || state == State::Live).then(|| format!("{count} {}", <&str>::from(state)))
    });
    counted.collect::<Vec<_>>().join(", ")
}

pub fn volume(status: &Status) -> String {
    let [inodes, tags] = [status.inodes, status.tags].map(|number| count(number as f64));
    let [used, total] = [status.total_bytes.saturating_sub(status.free_bytes), status.total_bytes].map(bytes);
    let snapshots = match (status.snapshots, bytes(status.snapshot_bytes)) {
        (0, _) => String::new(),
        (1, held) => format!("; a snapshot holds {held}"),
        (count, held) => format!("; {count} snapshots hold {held}"),
    };
    format!(
        "{inodes} inodes, {tags} tags; {used} used of {total}, {:.0}% free{snapshots}",
        100.0 * free_share(status)
    )
}

/// It names `most` of them.
pub fn absent(status: &Status, most: usize) -> Option<String> {
    let all = Some(&status.absent.0).filter(|all| !all.is_empty())?;
    let mut names =
        Vec::from_iter(all.iter().take(most).map(|it| format!("{} ({})", name(&it.name), it.incarnation)));
    names.extend((all.len() > most).then(|| format!("{} more", all.len() - most)));
    let (files, held) = (count(status.nameless_files.0 as f64), bytes(status.nameless_bytes.0));
    Some(format!(
        "{}: open files are kept until each is back, mounts again or is evicted; {files} deleted files hold {held}",
        names.join(", ")
    ))
}

pub fn scrub(status: &Status) -> String {
    let Some(scrub) = &status.scrub else { return "off until `shoal upgrade`".into() };
    let last = scrub
        .last_ended_s
        .map_or("no pass has ended yet".into(), |ago| format!("the last pass ended {} ago", time(ago)));
    let used =
        status.total_bytes.saturating_sub(status.free_bytes + status.snapshot_bytes).max(scrub.bytes_read);
    match scrub.running_s {
        _ if scrub.bytes_per_s == 0 => format!("off; {last}"),
        Some(running) => format!(
            "has read {} of about {} in {}; {last}",
            bytes(scrub.bytes_read),
            bytes(used),
            time(running)
        ),
        None => format!("idle; {last}"),
    }
}

fn free_share(status: &Status) -> f64 {
    status.free_bytes as f64 / status.total_bytes.max(1) as f64
}

pub fn writers(backlog: &Backlog) -> String {
    let Some(limit) = backlog.fullest().filter(|_| backlog.pressure > 0.0) else { return "run free".into() };
    let how = match backlog.pressure {
        1.0.. => "stopped".into(),
        pressure => format!("slowed ({:.0}% of the way to a stop)", 100.0 * pressure),
    };
    format!("{how} by {}: {} is {}", limit.setting, limit.work, if limit.held { "held" } else { "behind" })
}

pub fn work(limit: &Limit, backlog: &Backlog) -> String {
    let lag = match limit.work.as_str() {
        "merging" => backlog.merge_lag_s,
        "compaction" => backlog.compact_lag_s,
        work => return work.into(),
    };
    format!("{}, {} behind{}", limit.work, time(lag), if limit.held { ", held" } else { "" })
}

/// What an operator should know at once, pacing and members aside.
pub fn troubles(status: &Status) -> Vec<String> {
    let mut all = Vec::new();
    if status.recovering {
        all.push("no lock is granted until every member has come back, or is fenced".into());
    }
    let lingering =
        status.members.iter().filter(|it| State::of(it) == State::Silent && it.silent_s > LINGERING_S);
    all.extend(lingering.map(|member| {
        let (name, silent) = (name(&member.name), time(member.silent_s));
        format!("{name} has been silent for {silent}, and keeps its locks; let it run, or use `shoal evict`")
    }));
    all.extend(silent_disks(status));
    if status.backlog.refuses_searches {
        all.push("searches are refused until compaction catches up".into());
    }
    if status.is_read_only {
        all.push(
            "the volume is read-only: an earlier release left it too full; add a disk with `shoal add-disk`"
                .into(),
        );
    } else if free_share(status) < 0.1 {
        all.push(format!("the volume has only {} left", bytes(status.free_bytes)));
    }
    let damage = ["index_frozen", "free_tree_rebuilt", "double_free_refused", "unbalanced"];
    let met = damage.into_iter().filter(|mark| status.marks.contains_key(*mark));
    all.extend(met.map(|mark| format!("the leader has met damage ({mark}); see its log")));
    all.extend(status.damage.iter().map(|damage| {
        let fate =
            if damage.is_given_up { "was given up, and took" } else { "doesn't read right, and holds up" };
        format!("{} {fate} {}", damaged_block(damage), inodes(&damage.inodes, INODE_RANGES))
    }));
    all
}

pub fn silent_disks(status: &Status) -> impl Iterator<Item = String> {
    status.disks.iter().enumerate().filter_map(|(number, disk)| {
        let (address, silent) = (name(&disk.address), time(disk.silent_s?));
        Some(format!(
            "the store of disk {number} is slow or down: {address} hasn't read and flushed for {silent}"
        ))
    })
}

pub fn damaged_block(damage: &DamageStatus) -> String {
    let whose = match damage.place {
        DamagedPart::Tree => "the main tree".into(),
        DamagedPart::Middle => "a middle level".into(),
        DamagedPart::Run(commit) => format!("the run of commit {commit}"),
        DamagedPart::Quarantine => "a `shoal repair` that is yet to end".into(),
        DamagedPart::Data { offset } => format!("a file's data, from byte {offset},"),
    };
    format!("the block at {:?} of {whose}", damage.block)
}

/// The first few of these ranges.
pub fn inodes(ranges: &[(Ino, Ino)], most: usize) -> String {
    let one = |(first, last): &(Ino, Ino)| {
        if first == last { first.to_string() } else { format!("{first} to {last}") }
    };
    let listed = ranges.iter().take(most).map(one).collect::<Vec<_>>().join(", ");
    format!("inodes {listed}{}", if ranges.len() > most { " and more" } else { "" })
}

pub fn wait(wait: &Wait) -> String {
    let wants = match wait.wants {
        Wanted::Read => "to read",
        Wanted::Write => "to change",
        Wanted::Names => "for names in",
        Wanted::LastClose => "to free",
        Wanted::FileLock => "for a file lock on",
    };
    let holders = wait.holders.iter().map(|holder| name(holder)).collect::<Vec<_>>().join(", ");
    let by = if wait.wants == Wanted::LastClose { "open on" } else { "held by" };
    let whom = match wait.holder_count.saturating_sub(wait.holders.len() as u64) {
        _ if wait.holders.is_empty() && wait.wants == Wanted::LastClose => {
            "which a node that is away may have open".into()
        }
        _ if wait.holders.is_empty() => "in a queue".into(),
        0 => format!("{by} {holders}"),
        more => format!("{by} {holders} and {more} more"),
    };
    format!("{} waits {wants} inode {}, {whom}", name(&wait.waiter), wait.ino)
}

pub fn fence(fence: &Fence) -> String {
    format!("ago, fenced {}: {}", name(&fence.name), fence.why)
}

#[cfg(test)]
mod tests {
    #[test]
    fn counts_have_three_figures_even_where_they_round_up() {
        let counts = [-0.2, 999.0, 999.6, 9996.0, -12_345.0, 999_600.0, 3e9].map(super::count);
        assert_eq!(counts, ["0", "999", "1.00k", "10.0k", "-12.3k", "1.00M", "3.00G"]);
    }
}
