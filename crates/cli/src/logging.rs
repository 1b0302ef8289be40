//! The log, which goes to standard error: for people, or as one JSON object a line.
//!
//! Only the processes of a cluster log in JSON. What a command says to whoever runs it stays prose.

use std::io::{self, IsTerminal};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shoal_cluster::say;
use tracing_subscriber::EnvFilter;

use crate::log_queue;

static IS_JSON: AtomicBool = AtomicBool::new(false);

pub fn wants_json() -> bool {
    std::env::var_os("SHOAL_LOG_FORMAT").is_some_and(|format| format == "json")
}

pub fn start(is_daemon: bool) {
    let default = if is_daemon { "info,fuser=error" } else { "error,shoal_cluster=warn,shoal_waiting=warn" };
    let filter = EnvFilter::try_from_env("SHOAL_LOG").unwrap_or_else(|_| default.into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| log_queue::Writer);
    let logger = logger.with_target(is_daemon).log_internal_errors(false);
    if is_daemon && wants_json() {
        IS_JSON.store(true, Relaxed);
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(io::stderr().is_terminal()).init();
    }
}

/// Why the process exits with an error.
pub fn last_words(why: &str) {
    if IS_JSON.load(Relaxed) && tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!(event = "exit", "{why}");
        log_queue::drain();
    } else {
        say(format_args!("shoal: {why}"));
    }
}
