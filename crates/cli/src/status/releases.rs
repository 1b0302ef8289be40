//! Which release each process runs.

use std::collections::BTreeMap;

use shoal_format::status::{Process, Role, Status};

/// One line for each release that runs, the newest first, and one for what to do next.
pub fn summary(status: &Status) -> Vec<String> {
    let mut counts = BTreeMap::<_, BTreeMap<Role, usize>>::new();
    for Process { role, release, .. } in &status.processes {
        let Some(release) = release else { continue };
        *counts.entry((release.protocol, release.to_string())).or_default().entry(*role).or_default() += 1;
    }
    let mut lines = Vec::from_iter(counts.iter().rev().map(|((_, release), roles)| {
        let counted = roles.iter().map(|(role, n)| format!("{n} {role}{}", if *n == 1 { "" } else { "s" }));
        format!("{release} on {}", Vec::from_iter(counted).join(", "))
    }));
    if behind(status).next().is_some() {
        lines.push("restart the older ones on the new release, and then run `shoal upgrade`".into());
    } else if status.can_upgrade {
        lines.push("run `shoal upgrade` to turn on what this release adds".into());
    }
    lines
}

/// Those that are known to be older than some other.
pub fn behind(status: &Status) -> impl Iterator<Item = &Process> {
    let protocol = |process: &Process| process.release.as_ref().map(|release| release.protocol);
    let newest = status.processes.iter().filter_map(protocol).max();
    status.processes.iter().filter(move |process| protocol(process).is_some_and(|it| Some(it) < newest))
}
