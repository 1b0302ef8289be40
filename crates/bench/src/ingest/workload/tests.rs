use std::collections::{BTreeMap, BTreeSet};

use super::*;

fn files(workload: &Workload, each: u64) -> impl Iterator<Item = FileId> + use<> {
    (0..workload.job.writers())
        .flat_map(move |writer| (0..each).map(move |serial| FileId::new(writer, serial)))
}

fn count_by<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, u64> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

#[test]
fn the_defaults_are_the_main_job() {
    let workload = Workload::for_test("--nodes 60");
    let all: Vec<_> = files(&workload, 3000).collect();
    let share = |holds: &dyn Fn(FileId) -> bool| {
        (all.iter().filter(|&&file| holds(file)).count() as f64 * 100.0 / all.len() as f64).round()
    };
    let size = |file| {
        let mut contents = Vec::new();
        workload.contents(file, &mut contents);
        contents.len()
    };
    assert_eq!(share(&|file| size(file) == 4096), 5.0);
    assert_eq!(share(&|file| size(file) <= 128), 95.0);
    assert_eq!(share(&|file| matches!(workload.directory(file), Directory::Shared { .. })), 5.0);
    // Zipf's first of 50 has 22%, and its first of 100 has 19%.
    assert_eq!(share(&|file| workload.instrument(file, None) == Label::Instrument(0)), 22.0);
    assert_eq!(share(&|file| workload.directory(file) == Directory::Shared { survey: 0 }), 1.0);
    assert_eq!(all.iter().flat_map(|&file| workload.labels(file, None)).count(), all.len() * 10 / 3);

    let directories = count_by(all.iter().map(|&file| workload.directory_path(workload.directory(file))));
    assert_eq!(directories.keys().filter(|path| path.ends_with(b"shared")).count(), 100);
    assert_eq!(directories.values().filter(|&&files| files == 1000).count(), 120 * 2);
    assert_eq!(directories.len() as u64, 100 + 120 * workload.own_directories(0, 3000));

    let in_station = all.iter().filter(|&&file| workload.station(file, None) == Label::Station(500));
    let by_node = count_by(in_station.map(|file| workload.job.node_of(file.writer())));
    assert_eq!((by_node.values().sum::<u64>(), by_node.len()), (100, 60));
}

#[test]
fn a_survey_lists_exactly_its_files() {
    for percent in [0, 5, 37, 100] {
        let workload = Workload::for_test(&format!(
            "--nodes 2 --files-per-dir 7 --shared-dirs 3 --shared-percent {percent}"
        ));
        for (survey, each) in [(0, 0), (0, 1), (0, 5003), (2, 5003), (3, 5003)] {
            let mut listed: Vec<_> =
                (0..4).flat_map(|writer| workload.in_survey(survey, writer, each)).collect();
            listed.sort();
            let right: Vec<_> =
                files(&workload, each).filter(|&f| workload.survey(f) == Label::Survey(survey)).collect();
            assert_eq!(listed, right, "{percent}% shared, survey {survey}, {each} files each");
        }
    }
}

#[test]
fn a_station_lists_exactly_the_files_that_can_be_in_it() {
    for flags in ["--nodes 1 --writers 1", "--nodes 3", "--nodes 150 --writers 1"] {
        let workload = Workload::for_test(flags);
        for station in 0..8 {
            let can_be_in =
                |file| [None, Some(Change::NewStation)].map(|change| workload.station(file, change));
            let right =
                files(&workload, 1000).filter(|&file| can_be_in(file).contains(&Label::Station(station)));
            assert_eq!(workload.near_station(station).collect::<BTreeSet<_>>(), right.collect());
        }
    }
}

#[test]
fn only_its_own_path_identifies_a_file() {
    for flags in ["--nodes 3", "--nodes 3 --random-names", "--nodes 3 --interleaved-names"] {
        let workload = Workload::for_test(flags);
        for file in files(&workload, 50) {
            let name = workload.name(file);
            assert_eq!(workload.identify(name.as_bytes()), Some(file));
            for wrong in
                [format!("/{name}"), name.replace("run-", "run-x"), name.replace("survey-", "survey-1")]
            {
                assert_eq!(workload.identify(wrong.as_bytes()), None);
            }
        }
        assert_eq!(workload.identify(workload.name(FileId::new(6, 0)).as_bytes()), None);
    }
}
