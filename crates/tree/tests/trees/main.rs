//! Trees on a real store, checked against a `BTreeMap` and page by page.

mod damage;
mod middle;
mod model;
// The leader's own choice of runs, so that jobs here are like real ones.
#[allow(dead_code, reason = "the scheduler uses the rest")]
#[path = "../../../server/src/merge/plan.rs"]
mod plan;
mod rig;
mod shape;
mod subject;
mod weather;
