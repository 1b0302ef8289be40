//! Shell completions and man pages, made from the same definitions as `--help`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, CommandFactory};
use clap_complete::Shell;
use clap_mangen::Man;

use crate::fstab::Helper;
use crate::{Cli, print};

#[derive(Args)]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn run(self) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Cli::command(), "shoal", &mut script);
        print(&String::from_utf8(script)?)
    }
}

#[derive(Args)]
pub struct Manuals {
    dir: PathBuf,
}

impl Manuals {
    pub fn run(self) -> Result<()> {
        let mut shoal = Cli::command().disable_help_subcommand(true);
        shoal.build();
        write_pages(&shoal, "1", &self.dir)?;
        write_pages(&Helper::command(), "8", &self.dir)
    }
}

fn write_pages(command: &clap::Command, section: &str, dir: &Path) -> Result<()> {
    let source = concat!("Shoal ", env!("CARGO_PKG_VERSION"));
    Man::new(command.clone()).section(section).source(source).generate_to(dir)?;
    command.get_subcommands().filter(|it| !it.is_hide_set()).try_for_each(|it| write_pages(it, section, dir))
}
