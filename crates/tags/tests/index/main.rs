//! The tag index on a real store, checked against a set of (tag, file) pairs.

mod cases;
mod model;
mod queries;
#[path = "../../../tree/tests/trees/rig.rs"]
mod rig;
mod subject;
