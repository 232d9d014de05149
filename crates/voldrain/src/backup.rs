//! `backup store` and `controller restore`: the control store as one file.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use voldrain_api::{ApiError, ClientError};
use voldrain_controller::{Backup, RunArgs};

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write the control store to a file, while the cluster runs
    #[command(after_help = "Example:\n  voldrain backup store /var/backups/voldrain-$(date +%F)")]
    Store { file: PathBuf },
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file that `voldrain backup store` wrote
    file: PathBuf,
    /// Also replace a store that has nodes
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    controller: RunArgs,
}

impl BackupCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Store { file } = self;
        let bytes = context.create_client()?.back_up_store().await?;
        let Backup { summary, .. } =
            Backup::decode(&bytes).context("the controller sent an invalid backup")?;
        replace_file(&file, &bytes).with_context(|| format!("cannot write {}", file.display()))?;
        context.output.print(&summary, || format!("saved {summary}"))
    }
}

/// Only its owner can read the file. An earlier one stays until the new one is durable.
fn replace_file(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

impl RestoreArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        let read_backup = || Backup::decode(&std::fs::read(&self.file)?);
        let backup = read_backup().with_context(|| format!("cannot read {}", self.file.display()))?;
        // A refusal gets the exit code of the same refusal by a controller.
        voldrain_controller::restore_store(self.controller, &backup, self.force).map_err(|error| {
            error.downcast::<ApiError>().map_or_else(|error| error, |error| ClientError::from(error).into())
        })?;
        context
            .output
            .print(&backup.summary, || format!("restored {}; start the controllers", backup.summary))
    }
}
