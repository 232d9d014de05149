//! `certificate`: the cluster's CA and the credentials that it issues.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::Serialize;
use voldrain_api::RevocationRequest;
use voldrain_transport::{CertificateDirectory, Identity, check_validity, parse_host_name, read_key_hash};

use crate::context::Context;
use crate::output::{format_list, print_message};
use crate::tables::define_table;

const ISSUE_HELP: &str = "\
Each identity gets a directory DIR/IDENTITY with ca.crt, tls.crt and tls.key. Copy it to its holder.
Keep DIR/ca.key off the nodes.

Examples:
  voldrain certificate issue --dir pki controller node/store-{1,2,3} admin/alice read-only/prometheus
  voldrain certificate issue --dir pki controller --host-name voldrain.example.org --renew";

const ROTATE_HELP: &str = "\
Run the three steps in order. After each, copy every identity's directory to its holder.
Daemons reload the files within a second, and I/O continues.";

#[derive(clap::Args)]
pub struct DirectoryOption {
    /// The CA's directory
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct ValidityOption {
    /// How long issued certificates are valid
    #[arg(long, value_name = "DURATION", default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RotationStep {
    /// Create the next CA, and make every identity trust both
    Prepare,
    /// Issue every certificate again from the next CA
    Activate,
    /// Stop trusting the previous CA
    Finish,
}

const REVOKE_HELP: &str = "\
Without an argument it lists what is revoked.

Examples:
  voldrain certificate revoke pki/admin/alice/tls.crt
  voldrain certificate revoke --identity node/store-4
  voldrain certificate revoke --identity node/store-4 --undo";

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// A certificate. Every certificate with its key is revoked
    #[arg(value_name = "FILE", group = "subject")]
    file: Option<PathBuf>,
    /// Revoke every certificate of this identity, also later ones
    #[arg(long, group = "subject")]
    identity: Option<Identity>,
    /// A key as the list shows it
    #[arg(long, value_name = "sha256:HASH", group = "subject")]
    key: Option<String>,
    /// Accept it again
    #[arg(long, requires = "subject")]
    undo: bool,
}

impl RevokeArguments {
    async fn run(self, context: &Context) -> Result<()> {
        let subject = self.file.as_deref().map(read_key_hash).transpose()?;
        let client = context.create_client()?;
        let subjects = match subject.or(self.identity.map(|identity| identity.to_string())).or(self.key) {
            Some(subject) => {
                client.revoke_certificate(&RevocationRequest { subject, undo: self.undo }).await?
            }
            None => client.list_revocations().await?,
        };
        context
            .output
            .print_rows(&Vec::from_iter(subjects.into_iter().map(|subject| RevocationRow { subject })))
    }
}

#[derive(Serialize)]
struct RevocationRow {
    subject: String,
}

define_table!(RevocationRow, |row| {
    "REVOKED" => row.subject,
});

#[derive(clap::Subcommand)]
pub enum CertificateCommand {
    #[command(flatten)]
    Directory(DirectoryCommand),
    /// Make the running cluster refuse a certificate, and end its connections
    #[command(after_help = REVOKE_HELP)]
    Revoke(RevokeArguments),
}

#[derive(clap::Subcommand)]
pub enum DirectoryCommand {
    /// Issue certificates, after creating the CA if DIR has none
    #[command(after_help = ISSUE_HELP)]
    Issue {
        #[command(flatten)]
        location: DirectoryOption,
        /// controller, node/NAME, admin/NAME, maintenance/NAME, volumes/NAME or read-only/NAME
        #[arg(value_name = "IDENTITY", required = true)]
        identities: Vec<Identity>,
        /// A DNS name or IP address for browsers and Prometheus to verify. May be repeated
        #[arg(long = "host-name", value_name = "HOST", value_delimiter = ',', value_parser = parse_host_name)]
        host_names: Vec<String>,
        /// Replace existing certificates and their keys
        #[arg(long)]
        renew: bool,
        #[command(flatten)]
        validity: ValidityOption,
    },
    /// List the issued certificates and when they expire
    List(DirectoryOption),
    /// Replace the CA, which also revokes every certificate whose directory was deleted from DIR
    #[command(after_help = ROTATE_HELP)]
    RotateCa {
        #[command(flatten)]
        location: DirectoryOption,
        #[arg(value_enum)]
        step: RotationStep,
        #[command(flatten)]
        validity: ValidityOption,
    },
}

#[derive(Serialize)]
struct CertificateRow {
    identity: String,
    directory: PathBuf,
    expires_at: String,
    is_expired: bool,
    host_names: Vec<String>,
}

define_table!(CertificateRow, |row| {
    "IDENTITY" => row.identity,
    "DIRECTORY" => row.directory.display(),
    "EXPIRES" => if row.is_expired { format!("{} (expired)", row.expires_at) } else { row.expires_at.clone() },
    "HOST-NAMES" => format_list(&row.host_names),
});

impl CertificateCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Directory(command) => command.run(context),
            Self::Revoke(arguments) => tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(arguments.run(context)),
        }
    }
}

impl DirectoryCommand {
    fn run(self, context: &Context) -> Result<()> {
        let (Self::Issue { location, .. } | Self::List(location) | Self::RotateCa { location, .. }) = &self;
        let directory = CertificateDirectory::new(&location.directory);
        if let Self::Issue { validity, .. } | Self::RotateCa { validity, .. } = &self {
            check_validity(validity.valid_for)?;
        }
        match &self {
            Self::Issue { identities, host_names, renew, validity, .. } => {
                if directory.create_authority_if_missing()? {
                    print_message(format!("created a new CA in {}", location.directory.display()));
                }
                for identity in identities {
                    if *renew || !directory.has_certificate(identity) {
                        directory.issue_certificate(identity, host_names, validity.valid_for)?;
                    } else {
                        print_message(format!("{identity} already has a certificate; --renew replaces it"));
                    }
                }
            }
            Self::List(_) => {}
            Self::RotateCa { step: RotationStep::Prepare, .. } => directory.prepare_rotation()?,
            Self::RotateCa { step: RotationStep::Activate, validity, .. } => {
                directory.activate_rotation(validity.valid_for)?
            }
            Self::RotateCa { step: RotationStep::Finish, .. } => directory.finish_rotation()?,
        }
        let rows: Vec<CertificateRow> = (directory.list_certificates()?.into_iter())
            .map(|certificate| CertificateRow {
                identity: certificate.identity.to_string(),
                directory: directory.get_identity_directory(&certificate.identity),
                expires_at: humantime::format_rfc3339_seconds(certificate.expiry_time).to_string(),
                is_expired: certificate.expiry_time < SystemTime::now(),
                host_names: certificate.host_names,
            })
            .collect();
        context.output.print_rows(&rows)
    }
}
