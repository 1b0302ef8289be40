//! Healthy volumes pass, and each kind of damage, planted with valid checksums, is named.

mod blocks;
mod files;
mod forge;
mod sample;
mod shards;
mod space;
mod tags;

use shoal_check::{Damage, Report};

/// Asserts that the report has problems of just these kinds, and for each one that says these words.
#[track_caller]
fn assert_names(report: &Report, expected: &[(Damage, &str)]) {
    assert_mentions(report, expected);
    for problem in &report.problems {
        assert!(expected.iter().any(|(kind, _)| *kind == problem.kind), "unexpected: {problem}\n{report:#?}");
    }
}

/// The same, for damage that has further effects.
#[track_caller]
fn assert_mentions(report: &Report, expected: &[(Damage, &str)]) {
    for (kind, words) in expected {
        let named =
            report.problems.iter().any(|problem| problem.kind == *kind && problem.what.contains(words));
        assert!(named, "no {kind:?} problem says `{words}`\n{report:#?}");
    }
}
mod real;
