//! A thread that puts every answer to the oracle of its run. Answers carry their own bounds, so it
//! may fall behind without judging any less strictly.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use foldhash::HashMap;
use serde::Serialize;

use super::board::{Board, Stage, View};
use super::oracle::{Answer, History, Oracle};
use super::worker::Event;

/// So many wrong answers are described. The rest are only counted.
const EXAMPLES: usize = 20;
/// Of one node's searches, or of its reads, so that the examples show how far the trouble reaches.
const EXAMPLES_OF_A_KIND: usize = 5;

#[derive(Debug, Default, Serialize)]
pub struct Verdicts {
    /// Searches, scans and reads, the audit's too.
    pub answers_checked: u64,
    pub wrong_answers: u64,
    pub wrong_answer_examples: Vec<String>,
}

pub struct Judge {
    inbox: Sender<(usize, Event)>,
    wrong: Arc<AtomicU64>,
    thread: JoinHandle<(Oracles, Verdicts)>,
}

pub struct Oracles {
    pub current: Oracle,
    pub earlier: Vec<Oracle>,
}

impl Oracles {
    /// The oracle of a run, once it knows the changes in `view`.
    fn ready(&mut self, run: Option<usize>, view: &View, board: &Board) -> &Oracle {
        let oracle = run.map_or(&mut self.current, |run| &mut self.earlier[run]);
        oracle.learn(view, |writer, nth| {
            let edit = board.change(writer, nth);
            (edit.earlier == run).then_some((edit.file, edit.change))
        });
        oracle
    }
}

impl Judge {
    pub fn start(board: Arc<Board>, current: History, earlier: Vec<History>) -> Self {
        let mut oracles = Oracles {
            current: Oracle::new(current),
            earlier: earlier.into_iter().map(Oracle::new).collect(),
        };
        let (inbox, events) = mpsc::channel();
        let wrong = Arc::<AtomicU64>::default();
        let shown = wrong.clone();
        let thread = thread::spawn(move || {
            let (mut verdicts, mut scanned) = (Verdicts::default(), Vec::new());
            let mut wrong_by_kind = HashMap::<_, usize>::default();
            for (node, event) in events {
                let kind = (node, matches!(event, Event::Found { .. }));
                let outcome = match event {
                    Event::Scanning { files, .. } => {
                        scanned.extend(files);
                        continue;
                    }
                    Event::Scanned(mut answer) => {
                        answer.hits.files = std::mem::take(&mut scanned);
                        judge_search(oracles.ready(None, &answer.bounds.possible, &board), answer)
                    }
                    Event::Answered { earlier, answer } => {
                        judge_search(oracles.ready(earlier, &answer.bounds.possible, &board), answer)
                    }
                    Event::Found { earlier, reading } => {
                        let oracle = oracles.ready(earlier, &reading.bounds.possible, &board);
                        oracle.judge_reading(reading).map_err(|wrong| format!("a read {wrong}"))
                    }
                    _ => continue,
                };
                verdicts.answers_checked += 1;
                if let Err(wrong) = outcome {
                    verdicts.wrong_answers = shown.fetch_add(1, Ordering::Relaxed) + 1;
                    let like_it = wrong_by_kind.entry(kind).or_default();
                    *like_it += 1;
                    if *like_it <= EXAMPLES_OF_A_KIND && verdicts.wrong_answer_examples.len() < EXAMPLES {
                        // At once, in case the run never gets to its report.
                        let example = format!("on node {node}, {wrong}");
                        shoal_cluster::say(format_args!("Wrong answer: {example}"));
                        verdicts.wrong_answer_examples.push(example);
                    }
                }
            }
            for run in (0..oracles.earlier.len()).map(Some).chain([None]) {
                oracles.ready(run, &board.view(Stage::Begun), &board);
            }
            (oracles, verdicts)
        });
        Self { inbox, wrong, thread }
    }

    /// Takes any event, and ignores those that hold no answer.
    pub fn submit(&self, node: usize, event: Event) {
        self.inbox.send((node, event)).expect("the judge panicked");
    }

    /// So far.
    pub fn wrong_answers(&self) -> u64 {
        self.wrong.load(Ordering::Relaxed)
    }

    /// The oracles then know every change.
    pub fn finish(self) -> (Oracles, Verdicts) {
        drop(self.inbox);
        self.thread.join().expect("the judge panicked")
    }
}

fn judge_search(oracle: &Oracle, answer: Answer) -> Result<(), String> {
    let tags: Vec<_> = answer.query.labels.iter().map(|&label| oracle.workload.tag(label)).collect();
    oracle.judge_answer(answer).map_err(|wrong| format!("a search for {tags:?} {wrong}"))
}
