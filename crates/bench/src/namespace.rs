//! A network namespace for a cluster, so that no rule for its packets touches anything else or outlives the run.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};

/// Moves this thread, and all that it starts from now on, off the machine's network.
pub fn enter() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("can't make a network namespace, which takes root")?;
    run(Command::new("ip").args(["-batch", "-"]), "link set lo up\n")
}

/// Has a program such as `ip` or `nft` carry out `input`.
pub fn run(command: &mut Command, input: &str) -> Result<()> {
    let program = command.get_program().display().to_string();
    let spawned = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = spawned.with_context(|| format!("can't run {program}"))?;
    child.stdin.take().expect("it was piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{program} failed: {:.300}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
