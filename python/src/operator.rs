//! Checking and upgrading a volume that is in use.

use std::io;
use std::sync::mpsc::sync_channel;

use pyo3::prelude::*;
use shoal_check::{Limits, Progress};
use shoal_format::release::Release;
use shoal_format::wire::Order;

use crate::errors::{io_error, value_error};
use crate::search::{Index, Way, path_to};
use crate::wait::{finish, receive};

/// Files, directories, tags, problems and affected paths.
type Checked = (u64, u64, u64, Vec<String>, Vec<String>);

#[pyfunction]
pub fn check(index: &Bound<Index>, data: bool, rate: Option<u64>) -> PyResult<Checked> {
    if rate == Some(0) {
        return Err(value_error("the rate must be more than 0"));
    }
    let limits = Limits { reads_data: data, bytes_per_s: rate, ..Limits::default() };
    let (way, progress, (sender, mut receiver)) =
        (index.get().0.clone(), Progress::default(), sync_channel(1));
    let shared = progress.clone();
    std::thread::Builder::new().spawn(move || {
        sender
            .send(match way {
                Way::Mount(root) => shoal_cluster::check_mount(&path_to(&root), None, &limits, &shared),
                Way::Node(node) => shoal_cluster::check_node(&node, &limits, &shared),
            })
            .ok()
    })?;
    let report = loop {
        match receive(index.py(), &mut receiver) {
            Some(outcome) => break outcome,
            None => index.py().check_signals().inspect_err(|_| progress.cancel())?,
        }
    };
    let report = report.map_err(|error| {
        io::Error::new(
            error.downcast_ref().map_or(io::ErrorKind::Other, io::Error::kind),
            format!("{error:#}"),
        )
    })?;
    if let Some(why) = report.unread_bucket.as_ref().filter(|_| report.is_clean()) {
        return Err(io::Error::other(format!("released files couldn't be checked: {why}")).into());
    }
    let problems = report.problems.into_iter().map(|problem| problem.what).collect();
    Ok((report.files, report.directories, report.tags, problems, report.paths))
}

/// `shoal upgrade` or `shoal scrub`. Only a node has the keys for them.
#[pyfunction]
pub fn order(index: &Bound<Index>, command: &str) -> PyResult<()> {
    let (node, order) = match (index.get().0.clone(), command) {
        (Way::Node(node), "upgrade") => (node, Order::Upgrade(Release::ours())),
        (Way::Node(node), "scrub") => (node, Order::Scrub),
        _ => return Err(value_error("no such order")),
    };
    Ok(finish(index.py(), &node.env().clone(), async move { node.order(order).await })?.map_err(io_error)?)
}
