//! `backup store` and `controller restore`: the control store as one file.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use voldrain_api::{ApiError, ClientError};
use voldrain_controller::{Backup, RunArgs};

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write the control store to a file, while the cluster runs
    #[command(after_help = "Example:\n  voldrain backup store /var/backups/voldrain-$(date +%F)")]
    Store {
        /// A file, a named pipe, or `-` for standard output
        file: PathBuf,
    },
    /// Upload what has changed in a volume since its previous backup, without pausing it
    #[command(after_help = "Example:\n  voldrain backup volume db-1 --repository offsite")]
    Volume(crate::volume_backups::BackupArguments),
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
        let file = match self {
            Self::Store { file } => file,
            Self::Volume(arguments) => return arguments.run(context).await,
        };
        let is_stdout = is_standard_output(&file);
        ensure!(
            !(is_stdout && std::io::stdout().is_terminal()),
            "a backup is binary, and standard output is a terminal; redirect it, or name a file"
        );
        let bytes = context.create_client()?.back_up_store().await?;
        let Backup { summary, .. } =
            Backup::decode(&bytes).context("the controller sent an invalid backup")?;
        if is_stdout {
            let mut stdout = std::io::stdout().lock();
            // Not an `io::Error`, so that a closed pipe is never taken for success.
            stdout
                .write_all(&bytes)
                .and_then(|()| stdout.flush())
                .map_err(|error| anyhow::anyhow!("cannot write the backup to standard output: {error}"))?;
            eprintln!("saved {summary}");
            return Ok(());
        }
        write_backup(&file, &bytes)
            .map_err(|error| anyhow::anyhow!("cannot write {}: {error}", file.display()))?;
        context.output.print(&summary, || format!("saved {summary}"))
    }
}

/// Whether `path` is `-`, or a name such as `/dev/stdout` for the same file.
fn is_standard_output(path: &Path) -> bool {
    let compare_inodes = || -> std::io::Result<bool> {
        let stdout = File::from(std::io::stdout().as_fd().try_clone_to_owned()?).metadata()?;
        let named = path.metadata()?;
        Ok((stdout.dev(), stdout.ino()) == (named.dev(), named.ino()))
    };
    path == Path::new("-") || compare_inodes().unwrap_or(false)
}

/// Writes into a pipe or a device, and replaces a regular file.
fn write_backup(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    if !path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return replace_file(&follow_links(path)?, contents);
    }
    let mut file = File::options().write(true).open(path)?;
    file.write_all(contents)?;
    match file.sync_all() {
        // Pipes and character devices cannot be synchronized.
        Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

/// Returns the file to which `path` leads. Unlike `canonicalize`, it also follows a link to a file yet to be created.
fn follow_links(path: &Path) -> std::io::Result<PathBuf> {
    match (path.metadata(), path.read_link()) {
        // This includes a cycle of links.
        (Err(error), _) if error.kind() != std::io::ErrorKind::NotFound => Err(error),
        (_, Ok(target)) => follow_links(&path.with_file_name("").join(target)),
        (_, Err(_)) => Ok(path.to_owned()),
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
