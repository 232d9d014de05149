//! Runs system commands.

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

pub async fn run_command(arguments: &[&str]) -> Result<()> {
    let output = Command::new(arguments[0]).args(&arguments[1..]).output().await;
    let output = output.with_context(|| format!("cannot run {}", arguments[0]))?;
    ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
