//! Each test starts from an answer that passes, and spoils it in one way.

use super::*;
use crate::ingest::board::Progress;

const WRITERS: u32 = 4;
const STATION: Label = Label::Station(6);

/// Every writer has written so many files, and writer 0 has made so many changes.
fn view(files: u64, changes: u64) -> View {
    (0..WRITERS).map(|writer| Progress { files, changes: if writer == 0 { changes } else { 0 } }).collect()
}

fn between(sure: View, possible: View) -> Bounds {
    Bounds { sure, possible }
}

fn at_rest(changes: u64) -> Bounds {
    between(view(1000, changes), view(1000, changes))
}

fn oracle(change: Option<(FileId, Change)>) -> Oracle {
    let mut oracle = Oracle::new(History::new(Workload::for_test("--nodes 2 --files-per-dir 10").job));
    oracle.learn(&view(0, change.iter().len() as u64), |_, _| change);
    oracle
}

/// Found the slow way, among each writer's first `files`.
fn written_with(labels: &[Label], files: u64) -> Vec<FileId> {
    let workload = oracle(None).workload;
    let all = (0..WRITERS).flat_map(|writer| (0..files).map(move |serial| FileId::new(writer, serial)));
    all.filter(|&file| labels.iter().all(|label| workload.labels(file, None).any(|had| had == *label)))
        .collect()
}

fn answer(labels: &[Label], files: &[FileId], bounds: Bounds) -> Answer {
    let hits = Hits { files: files.to_vec(), stray: None };
    Answer { query: Query { labels: labels.to_vec(), limit: None }, hits, complete: true, bounds }
}

#[test]
fn every_kind_of_query_needs_all_its_files_and_no_others() {
    let oracle = oracle(None);
    for labels in [&[STATION][..], &[Label::Survey(0)], &[Label::Survey(0), Label::Instrument(1)]] {
        let judge = |files: &[FileId]| oracle.judge_answer(answer(labels, files, at_rest(0)));
        let right = written_with(labels, 1000);
        assert!(right.len() > 10);
        assert_eq!(judge(&right), Ok(()));
        for (i, &file) in right.iter().enumerate() {
            let without = [&right[..i], &right[i + 1..]].concat();
            assert_eq!(judge(&without), Err(Wrong::Missing(oracle.workload.name(file))));
        }
        let stranger = written_with(&[], 1000).into_iter().find(|file| !right.contains(file)).unwrap();
        assert!(matches!(judge(&[&right[..], &[stranger]].concat()), Err(Wrong::NeverTagged(_))));
        assert!(matches!(judge(&[&right[..], &right[..1]].concat()), Err(Wrong::Twice(_))));
    }
}

#[test]
fn a_file_may_be_found_once_begun_and_must_be_once_synced() {
    let judge = |found, sure, possible| {
        let bounds = between(view(sure, 0), view(possible, 0));
        oracle(None).judge_answer(answer(&[STATION], &written_with(&[STATION], found), bounds))
    };
    assert_eq!(judge(150, 150, 200), Ok(()));
    assert_eq!(judge(200, 150, 200), Ok(()));
    assert!(matches!(judge(145, 150, 200), Err(Wrong::Missing(_))));
    assert!(matches!(judge(205, 150, 200), Err(Wrong::Unwritten(_))));
}

#[test]
fn a_change_is_ambiguous_only_from_its_beginning_to_its_sync() {
    let first = written_with(&[STATION], 1000);
    let newcomer = written_with(&[Label::Station(7)], 1000)[0];
    let joined = [&first[..], &[newcomer]].concat();
    let cases = [
        ((first[0], Change::Delete), &first[1..]),
        ((first[0], Change::NewStation), &first[1..]),
        ((newcomer, Change::NewStation), &joined[..]),
    ];
    for (change, last) in cases {
        let oracle = oracle(Some(change));
        let passes = |bounds: Bounds| {
            [&first[..], last]
                .map(|files| oracle.judge_answer(answer(&[STATION], files, bounds.clone())).is_ok())
        };
        assert_eq!(passes(at_rest(0)), [true, false], "before {change:?}");
        assert_eq!(passes(between(view(1000, 0), view(1000, 1))), [true, true], "during {change:?}");
        assert_eq!(passes(at_rest(1)), [false, true], "after {change:?}");
    }
    let deleted = oracle(Some((first[0], Change::Delete)));
    assert!(matches!(deleted.judge_answer(answer(&[STATION], &first, at_rest(1))), Err(Wrong::Removed(_))));
}

#[test]
fn a_change_to_another_tag_excuses_nothing() {
    let right = written_with(&[STATION], 1000);
    let oracle = oracle(Some((right[0], Change::NewInstrument)));
    let lacking = answer(&[STATION], &right[1..], between(view(1000, 0), view(1000, 1)));
    assert!(matches!(oracle.judge_answer(lacking), Err(Wrong::Missing(_))));
}

#[test]
fn a_limit_is_met_exactly_unless_there_are_fewer() {
    let right = written_with(&[STATION], 1000);
    let judge = |files: &[FileId], limit| {
        let mut answer = answer(&[STATION], files, at_rest(0));
        answer.query.limit = Some(limit);
        oracle(None).judge_answer(answer)
    };
    assert_eq!(judge(&right[20..30], 10), Ok(()));
    assert_eq!(judge(&right, 1000), Ok(()));
    assert_eq!(judge(&right[..11], 10), Err(Wrong::OverLimit(11)));
    assert!(matches!(judge(&right[..9], 10), Err(Wrong::Missing(_))));
    assert!(matches!(judge(&[right[0], FileId::new(0, 0)], 2), Err(Wrong::NeverTagged(_))));
}

#[test]
fn an_answer_cut_short_may_lack_files_but_not_be_wrong() {
    let judge = |files| {
        oracle(None).judge_answer(Answer { complete: false, ..answer(&[STATION], files, at_rest(0)) })
    };
    assert_eq!(judge(&[]), Ok(()));
    assert!(matches!(judge(&[FileId(0)]), Err(Wrong::NeverTagged(_))));
}

#[test]
fn a_right_name_in_the_wrong_directory_is_wrong() {
    let (oracle, right) = (oracle(None), written_with(&[STATION], 1000));
    let mut answer = answer(&[STATION], &right, at_rest(0));
    answer.hits.add(&oracle.workload, b"run-test/survey-0000/elsewhere/0000-00000001".into());
    assert!(matches!(oracle.judge_answer(answer), Err(Wrong::Path(_))));
}

#[test]
fn another_machines_files_are_required_like_any() {
    let job = Job { local_nodes: 0..1, ..oracle(None).history.job };
    let right = written_with(&[STATION], 1000);
    let (local, foreign): (Vec<_>, Vec<_>) = right.iter().partition(|file| job.node_of(file.writer()) == 0);
    let oracle = Oracle::new(History::new(job));
    let judge = |files: &[FileId]| oracle.judge_answer(answer(&[STATION], files, at_rest(0)));
    assert_eq!(judge(&right), Ok(()));
    assert!(matches!(judge(&local), Err(Wrong::Missing(_))));
    assert!(matches!(judge(&foreign), Err(Wrong::Missing(_))));
    assert!(matches!(judge(&[&right[..], &[FileId::new(1, 0)]].concat()), Err(Wrong::NeverTagged(_))));
}

#[test]
fn an_earlier_runs_files_are_judged_by_its_own_changes_and_by_those_of_later_runs() {
    let right = written_with(&[STATION], 1000);
    // The later runs have one writer, which has written nothing.
    let later = |changes| vec![Progress { files: 0, changes }];
    let passes = |oracle: &Oracle, sure, possible| {
        [0, 1, 2, 3].map(|gone| {
            let bounds = between(later(sure), later(possible));
            oracle.judge_answer(answer(&[STATION], &right[gone..], bounds)).is_ok()
        })
    };
    let mut second = Oracle::new(oracle(Some((right[0], Change::Delete))).into_history(&view(1000, 1)));
    second.learn(&later(2), |_, nth| (nth == 1).then_some((right[1], Change::NewStation)));
    assert_eq!(passes(&second, 1, 1), [false, true, false, false]);
    assert_eq!(passes(&second, 1, 2), [false, true, true, false]);
    assert_eq!(passes(&second, 2, 2), [false, false, true, false]);
    assert_eq!(passes(&Oracle::new(second.into_history(&later(2))), 0, 0), [false, false, true, false]);
}

#[test]
fn a_run_that_is_cut_short_leaves_only_its_own_lane_in_doubt() {
    let (mut history, mut recorded) = (oracle(None).into_history(&view(1000, 0)), Vec::new());
    for lane in [0, 1] {
        assert_eq!(
            history.take_lane(|all| postcard::to_stdvec(all).map(|all| recorded = all)),
            Ok(Some(lane))
        );
    }
    let (going_on, cut_short) = (Oracle::new(history), Oracle::new(postcard::from_bytes(&recorded).unwrap()));
    let right = written_with(&[Label::Survey(0)], 1000);
    assert!([0, 1].iter().all(|&lane| right.iter().any(|&file| lane_of(file) == lane)));
    for (i, &file) in right.iter().enumerate() {
        let without = answer(&[Label::Survey(0)], &[&right[..i], &right[i + 1..]].concat(), at_rest(0));
        assert!(going_on.judge_answer(without.clone()).is_err());
        assert_eq!(cut_short.judge_answer(without).is_ok(), lane_of(file) == 1);
    }
}

#[test]
fn a_file_reads_back_as_it_was_written_and_changed() {
    let (file, workload) = (FileId::new(1, 30), oracle(None).workload);
    let found = |state| {
        let mut contents = Vec::new();
        workload.contents(file, &mut contents);
        (
            xxh3_64(&contents),
            workload.labels(file, state).map(|label| workload.tag(label)).collect::<Vec<_>>(),
        )
    };
    let judge = |change: Option<Change>, found| {
        let bounds = at_rest(change.iter().len() as u64);
        oracle(change.map(|change| (file, change))).judge_reading(Reading { file, found, bounds })
    };
    let ((hash, tags), retag) = (found(None), Some(Change::NewInstrument));
    assert_eq!(judge(None, Some(found(None))), Ok(()));
    assert_eq!(judge(retag, Some(found(retag))), Ok(()));
    assert_eq!(judge(Some(Change::Delete), None), Ok(()));
    assert!(matches!(judge(None, None), Err(Wrong::Missing(_))));
    assert!(matches!(judge(None, Some((!hash, tags.clone()))), Err(Wrong::Contents(_))));
    assert!(matches!(judge(None, Some((hash, tags[..3].to_vec()))), Err(Wrong::Tags(..))));
    assert!(matches!(judge(retag, Some(found(None))), Err(Wrong::Tags(..))));
    assert!(matches!(judge(Some(Change::Delete), Some(found(None))), Err(Wrong::Removed(_))));

    // Of a file that its node had not synced when it was struck, the later steps may be missing.
    let in_doubt = |found| {
        oracle(None).judge_reading(Reading { file, found, bounds: between(view(0, 0), view(1000, 0)) })
    };
    for found in [None, Some((xxh3_64(&[]), vec![])), Some((hash, tags[..2].to_vec()))] {
        assert_eq!(in_doubt(found), Ok(()));
    }
    assert!(matches!(in_doubt(Some((xxh3_64(&[]), tags.clone()))), Err(Wrong::Contents(_))));
    assert!(matches!(in_doubt(Some((hash, tags[1..].to_vec()))), Err(Wrong::Tags(..))));
}
