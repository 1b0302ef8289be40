//! `shoal run`: becomes a program, with the preloaded library.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use clap::Args;
use nix::libc;

use crate::Exit;

/// Rust ignores that signal before `main`, and gives a program that it starts the default. A service is started with it ignored.
static WAS_SIGPIPE_IGNORED: AtomicBool = AtomicBool::new(false);

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = note_sigpipe;

extern "C" fn note_sigpipe() {
    // SAFETY: it only reads, into a structure for which zeros are valid.
    let handler = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGPIPE, std::ptr::null(), &mut action);
        action.sa_sigaction
    };
    WAS_SIGPIPE_IGNORED.store(handler == libc::SIG_IGN, Relaxed);
}

fn restore_sigpipe() -> io::Result<()> {
    if WAS_SIGPIPE_IGNORED.load(Relaxed) {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    }
    Ok(())
}

#[derive(Args)]
pub struct Run {
    /// The program, and its arguments
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let (program, arguments) = self.command.split_first().expect("it is required");
        let mut command = Command::new(program);
        command.args(arguments).envs(shoal_cluster::preload_variables()?);
        // SAFETY: it makes only system calls.
        let error = unsafe { command.pre_exec(restore_sigpipe) }.exec();
        // As a shell does.
        let code = if error.kind() == ErrorKind::NotFound { 127 } else { 126 };
        Err(Exit::with(code, format!("can't run {}: {error}", program.display())))
    }
}
