//! `host-secret`. Secrets travel in files, because arguments are visible to other users.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use voldrain_api::{HostSecret, HostSecretRequest};
use voldrain_nvme::auth::Secret;
use voldrain_transport::write_file_atomically;

use crate::context::Context;
use crate::manifest::read_input;

#[derive(clap::Subcommand)]
pub enum HostSecretCommand {
    /// Require a host to authenticate with the secret in a file
    #[command(
        after_help = "Examples:\n  voldrain host-secret set --host NQN --file host-1.secret --generate\n  nvme gen-dhchap-key --nqn NQN | tee host-1.secret | voldrain host-secret set --host NQN --file -"
    )]
    Set {
        #[arg(long, value_name = "NQN")]
        host: String,
        /// Holds a secret of the form DHHC-1:..., or - for stdin
        #[arg(short, long)]
        file: PathBuf,
        /// Create the file with a random secret unless it exists
        #[arg(long)]
        generate: bool,
    },
    /// Remove a host's secret. It can then connect only from loopback and trusted networks
    Delete {
        #[arg(long, value_name = "NQN")]
        host: String,
    },
}

impl HostSecretCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        let request = match self {
            Self::Set { host, file, generate } => {
                if generate && file.as_os_str() != "-" && !file.exists() {
                    let text = Secret::from_key(rand::random()).to_text() + "\n";
                    write_file_atomically(&file, text.as_bytes(), 0o600)
                        .with_context(|| format!("cannot write {}", file.display()))?;
                }
                let text = read_input(&file)?.trim().to_owned();
                Secret::parse(&text).with_context(|| format!("invalid secret in {}", file.display()))?;
                HostSecretRequest { host_nqn: host, secret: Some(HostSecret(text)) }
            }
            Self::Delete { host } => HostSecretRequest { host_nqn: host, secret: None },
        };
        context.output.print_row(&client.set_host_secret(&request).await?)
    }
}
