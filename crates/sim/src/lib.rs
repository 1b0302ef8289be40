//! The whole cluster in one process, under one seed.
//!
//! The real stores, servers and nodes (`cluster`) run in a simulated `world`. A seed draws a `plan`:
//! settings, a `workload` and `faults`. Every call goes through a `client`, whose answers the `model`
//! judges at once, and a `run` ends with an `audit`. A `batch` is many runs. The tests add scenarios,
//! each of which aims at one case. An `estate` is for histories in which an operator moves, copies and restores the disk.

mod array;
mod audit;
mod batch;
mod client;
mod cluster;
pub mod estate;
mod faults;
pub mod feed;
pub mod model;
mod old_store;
mod plan;
mod program;
mod queries;
mod run;
mod snapshots;
mod totals;
mod witness;
mod workload;
mod world;

pub use array::Array;
pub use batch::Batch;
pub use client::{Client, Searching};
pub use cluster::{Cluster, Shape};
pub use plan::{
    ABSENCE_SEEDS, CROWDED_SEEDS, HELPER_SEEDS, MIDDLE_SEEDS, OLD_STORE_SEEDS, QUERY_SEEDS, RING_SEEDS,
    SNAPSHOT_SEEDS, SPREAD_SEEDS, WALK_SEEDS,
};
pub use program::Program;
pub use run::{run, run_on_arrays, run_on_many_disks, run_with, run_witnessed};
pub use world::{Blow, Machine, Outcome, Physics, Process, World, show_logs};
