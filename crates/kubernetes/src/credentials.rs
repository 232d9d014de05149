//! The sidecar that keeps a pod's certificate current. The daemons reload it by themselves.

use std::path::PathBuf;
use std::time::Duration;

use voldrain_transport::{IssuedCertificate, write_file_atomically};

use crate::enrollment::{CERTIFICATE_PATH, CertificateResponse, OperatorClient};

/// Get this pod's certificate from the operator, and renew it
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorClient,
    /// Receives ca.crt, tls.crt and tls.key, and for a storage node failure-domain
    #[arg(long, value_name = "DIR")]
    tls_dir: PathBuf,
    #[arg(long, value_name = "DURATION", default_value = "1day", value_parser = humantime::parse_duration)]
    renewal_interval: Duration,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    loop {
        let CertificateResponse { ca_pem, certificate_pem, key_pem, failure_domain } =
            args.operator.retry_request(CERTIFICATE_PATH, &()).await?;
        // The certificate comes last, because it starts the pod's other containers.
        if let Some(domain) = failure_domain {
            write_file_atomically(
                &args.tls_dir.join("failure-domain"),
                format!("{domain}\n").as_bytes(),
                0o644,
            )?;
        }
        IssuedCertificate { ca_pem, certificate_pem, key_pem }.save(&args.tls_dir)?;
        tracing::info!(directory = %args.tls_dir.display(), "saved a new certificate");
        tokio::time::sleep(args.renewal_interval).await;
    }
}
