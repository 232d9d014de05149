//! `host-secret`. Secrets travel in files, because arguments are visible to other users.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use bytesize::ByteSize;
use voldrain_api::{Client, Condition, ErrorKind, Host, HostSecret, HostSecretRequest};
use voldrain_nvme::auth::Secret;
use voldrain_transport::write_file_atomically;

use crate::context::{Context, WaitOptions};
use crate::manifest::read_input;
use crate::output::print_message;

const MAX_SECRET_FILE_SIZE: ByteSize = ByteSize::kib(4);

#[derive(clap::Subcommand)]
pub enum HostSecretCommand {
    /// Require a host to authenticate with the secret in a file. A first secret ends its connections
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
        /// Lock out every other secret at once [default: accept the previous one until the host uses this one]
        #[arg(long)]
        revoke_previous: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Remove a host's secret. It can then connect only from trusted networks
    Delete {
        #[arg(long, value_name = "NQN")]
        host: String,
        #[command(flatten)]
        wait: WaitOptions,
    },
}

impl HostSecretCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        let (host, wait) = match self {
            Self::Set { host, file, generate, revoke_previous, wait } => {
                let request = HostSecretRequest { host_nqn: host, secret: None, revoke_previous };
                (set_secret(&client, request, &file, generate).await?, wait)
            }
            Self::Delete { host, wait } => {
                let request = HostSecretRequest { host_nqn: host, ..HostSecretRequest::default() };
                (client.set_host_secret(&request).await?, wait)
            }
        };
        let condition = Condition::HostSecretApplied { host_nqn: host.host_nqn.clone() };
        wait.wait_until(&client, condition, "the host's nodes to apply the change").await?;
        context.output.print_row(&host)
    }
}

async fn set_secret(
    client: &Client,
    request: HostSecretRequest,
    path: &Path,
    generate: bool,
) -> Result<Host> {
    // The file is written first, so that the cluster never requires a secret that nobody has.
    let is_generated = generate && path.as_os_str() != "-" && !path.exists();
    if is_generated {
        let text = Secret::from_key(rand::random()).to_text() + "\n";
        write_file_atomically(path, text.as_bytes(), 0o600)
            .with_context(|| format!("cannot write {}", path.display()))?;
    } else if generate {
        print_message(format!("{} exists, so its secret is used and none is generated", path.display()));
    }
    let text = read_input(path, MAX_SECRET_FILE_SIZE)?.trim().to_owned();
    Secret::parse(&text).with_context(|| format!("invalid secret in {}", path.display()))?;
    let result =
        client.set_host_secret(&HostSecretRequest { secret: Some(HostSecret(text)), ..request }).await;
    // After any other error the secret may have been committed.
    if is_generated
        && result.as_ref().is_err_and(|error| error.get_kind() == Some(ErrorKind::InvalidArgument))
    {
        std::fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(result?)
}
