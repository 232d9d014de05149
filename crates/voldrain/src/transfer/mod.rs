//! `import` and `export` of raw images and block devices.

mod export;
mod export_file;
mod image;
mod import;
mod segments;
mod session;

use std::path::PathBuf;

use anyhow::Result;

use crate::backup_catalog::open_repository;
use crate::context::Context;

pub const THREAD_COUNT: usize = 4;
/// The size of a request to the volume, which is the most that one NVMe command carries.
const CHUNK_BYTES: usize = 1 << 20;
/// Chunks in progress at a time, which bounds the memory.
const MAX_CONCURRENT_CHUNKS: usize = 32;

#[derive(clap::Subcommand)]
pub enum TransferCommand {
    /// Overwrite a detached volume with a raw image or a block device, and read it back. Repeat it to resume
    #[command(
        after_help = "Examples:\n  voldrain import db-1 /dev/vg0/db-1\n  zstdcat db-1.img.zst | voldrain import db-1 -"
    )]
    Import {
        volume: String,
        /// The image or device, or - for stdin
        file: PathBuf,
        /// Import the bytes as they are, although they look like a compressed file or another image format
        #[arg(long)]
        raw: bool,
    },
    /// Copy a detached volume, a snapshot or a backup to a sparse raw image or a block device. Repeat it to resume
    #[command(
        after_help = "Examples:\n  voldrain export db-1 db-1.img\n  voldrain export db-1 - | zstd > db-1.img.zst",
        allow_missing_positional = true
    )]
    Export {
        #[arg(value_name = "VOLUME[@SNAPSHOT]", required_unless_present = "from_backup")]
        volume: Option<String>,
        /// Copy this backup instead, straight from its repository
        #[arg(long, value_name = "ID", conflicts_with = "volume")]
        from_backup: Option<voldrain_types::BackupId>,
        /// The image to create or replace, the device to overwrite, or - for stdout
        file: PathBuf,
    },
}

impl TransferCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Import { volume, file, raw } => {
                let client = context.create_client()?;
                context.output.print_row(&import::import_image(&client, &volume, &file, raw).await?)
            }
            Self::Export { volume, from_backup, file } => {
                let summary = match from_backup {
                    Some(id) => {
                        export::export_backup(&open_repository(context, &id).await?, &id, &file).await?
                    }
                    None => {
                        export::export_source(&context.create_client()?, &volume.unwrap_or_default(), &file)
                            .await?
                    }
                };
                if file.as_os_str() == "-" { Ok(()) } else { context.output.print_row(&summary) }
            }
        }
    }
}
