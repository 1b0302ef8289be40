//! `shoal run`: becomes a program, with the preloaded library.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Result;
use clap::Args;

use crate::Exit;

#[derive(Args)]
pub struct Run {
    /// The program, and its arguments
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let (program, arguments) = self.command.split_first().expect("it is required");
        let error = Command::new(program).args(arguments).envs(shoal_cluster::preload_variables()?).exec();
        // As a shell does.
        let code = if error.kind() == ErrorKind::NotFound { 127 } else { 126 };
        Err(Exit::with(code, format!("can't run {}: {error}", program.display())))
    }
}
