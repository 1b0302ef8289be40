//! Trees on a real store, checked against a `BTreeMap` and page by page.

mod damage;
mod middle;
mod model;
mod rig;
mod shape;
mod subject;
