//! The agent's flags, and the connect options that follow from them.

use std::fmt::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use uuid::Uuid;
use voldrain_client::{Endpoint, HostConfig, HostSecret};
use voldrain_nvme::auth::Secret;

const DEFAULT_PORT: u16 = 4420;

/// The flags of `voldrain host run`.
#[derive(Clone, Debug, clap::Args)]
pub struct RunArgs {
    /// NVMe/TCP endpoints at which discovery starts; one must hold a replica of this host's volumes
    #[arg(long, env = "VOLDRAIN_DISCOVERY", value_name = "ADDRESS[:PORT]", required = true,
          value_delimiter = ',', value_parser = parse_endpoint)]
    pub discovery: Vec<Endpoint>,
    /// The NQN that volumes are attached to [default: the contents of hostnqn in --nvme-dir]
    #[arg(long, env = "VOLDRAIN_HOST_NQN", value_name = "NQN")]
    pub host_nqn: Option<String>,
    /// The directory with nvme-cli's hostnqn and hostid files
    #[arg(long, value_name = "DIR", default_value = "/etc/nvme")]
    pub nvme_dir: PathBuf,
    /// A file with this host's DH-HMAC-CHAP secret (DHHC-1:...)
    #[arg(long, env = "VOLDRAIN_SECRET_FILE", value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// I/O queues, each a TCP connection, for each node
    #[arg(long, env = "VOLDRAIN_IO_QUEUES", value_name = "COUNT", default_value_t = 2,
          value_parser = clap::value_parser!(u16).range(1..=128))]
    pub io_queues: u16,
    /// The kernel's Keep Alive timeout in seconds; below 10, Linux 6.1 may wait that long for a silent target
    #[arg(long, env = "VOLDRAIN_KEEP_ALIVE_SECONDS", value_name = "SECONDS", default_value_t = 10,
          value_parser = clap::value_parser!(u16).range(1..=3600))]
    pub keep_alive_seconds: u16,
    /// Protect PDU headers and data with CRC-32C, for networks where the TCP checksum is not trusted
    #[arg(long, env = "VOLDRAIN_DIGESTS")]
    pub digests: bool,
    /// Add no routes that lower the retransmission timeout towards the nodes; a lost packet then costs 200 ms
    #[arg(long, env = "VOLDRAIN_NO_PEER_ROUTES")]
    pub no_peer_routes: bool,
    /// How long a node must be absent from the discovery log, or its connection hung in a reset, before the connection is removed
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub removal_delay: Duration,
}

fn parse_endpoint(text: &str) -> Result<Endpoint, String> {
    let text = text.trim();
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Ok(Endpoint { address: address.ip().to_string(), port: address.port() });
    }
    if text.parse::<IpAddr>().is_ok() {
        return Ok(Endpoint { address: text.into(), port: DEFAULT_PORT });
    }
    let (address, port) = match text.split_once(':') {
        Some((address, port)) => (address, port.parse().map_err(|_| format!("invalid port {port:?}"))?),
        None => (text, DEFAULT_PORT),
    };
    if address.is_empty()
        || !address.chars().all(|letter| letter.is_ascii_alphanumeric() || "-._".contains(letter))
    {
        return Err(format!("invalid address {address:?}"));
    }
    Ok(Endpoint { address: address.into(), port })
}

fn read_trimmed(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

/// The kernel splits its options at commas and line ends, and has no quoting.
fn check_option_value(name: &str, value: &str) -> anyhow::Result<()> {
    ensure!(
        !value.is_empty() && !value.contains(|letter: char| letter == ',' || letter.is_control()),
        "{name} {value:?} is empty or contains a comma or a control character"
    );
    Ok(())
}

/// The flags together with the files that they name.
#[derive(Debug)]
pub struct Settings {
    pub(crate) args: RunArgs,
    pub(crate) host_nqn: String,
    /// For the first connection. Later ones use that of the existing connections.
    pub(crate) host_id: Uuid,
    pub(crate) secret: Option<Secret>,
}

impl Settings {
    /// Reads and validates the host's identity and secret.
    pub fn load(args: RunArgs) -> anyhow::Result<Self> {
        let host_nqn = match &args.host_nqn {
            Some(host_nqn) => host_nqn.clone(),
            None => read_trimmed(&args.nvme_dir.join("hostnqn")).context("no --host-nqn was given")?,
        };
        check_option_value("the host NQN", &host_nqn)?;
        // The kernel refuses one host ID under two NQNs, so the ID in the file goes only with the
        // NQN in the file.
        let id_path = args.nvme_dir.join("hostid");
        let is_default_nqn = read_trimmed(&args.nvme_dir.join("hostnqn")).is_ok_and(|nqn| nqn == host_nqn);
        let host_id = if is_default_nqn && id_path.exists() {
            read_trimmed(&id_path)?.parse().with_context(|| format!("{} is not a UUID", id_path.display()))?
        } else {
            voldrain_types::create_instance_id(Uuid::new_v4().into_bytes())
        };
        let load_secret = |path: &Path| {
            Secret::parse(&read_trimmed(path)?)
                .with_context(|| format!("invalid secret in {}", path.display()))
        };
        let secret = args.secret_file.as_deref().map(load_secret).transpose()?;
        Ok(Self { args, host_nqn, host_id, secret })
    }

    pub(crate) fn create_discovery_config(&self, endpoints: Vec<Endpoint>) -> HostConfig {
        let mut config = HostConfig::new(&self.host_nqn, endpoints);
        config.secret = self.secret.as_ref().map(|secret| HostSecret(secret.to_text()));
        config.has_header_digest = self.args.digests;
        config.has_data_digest = self.args.digests;
        config
    }

    /// Returns the line for `/dev/nvme-fabrics`. It contains the secret.
    ///
    /// The kernel must never give up on a node (`ctrl_loss_tmo`), because deleting a namespace's
    /// last controller deletes its block device.
    pub(crate) fn format_connect_options(
        &self,
        subsystem_nqn: &str,
        address: SocketAddr,
    ) -> anyhow::Result<String> {
        check_option_value("the subsystem NQN", subsystem_nqn)?;
        let Self { args, host_nqn, host_id, .. } = self;
        let mut options = format!(
            "nqn={subsystem_nqn},transport=tcp,traddr={},trsvcid={},hostnqn={host_nqn},hostid={host_id},\
             ctrl_loss_tmo=-1,reconnect_delay=1,keep_alive_tmo={},nr_io_queues={}",
            address.ip(),
            address.port(),
            args.keep_alive_seconds,
            args.io_queues,
        );
        if args.digests {
            options.push_str(",hdr_digest,data_digest");
        }
        if let Some(secret) = &self.secret {
            write!(options, ",dhchap_secret={}", secret.to_text())?;
        }
        Ok(options)
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use voldrain_fuzz::fuzz_text;

    use super::*;

    #[test]
    fn fuzzed_endpoints_are_rejected_or_round_trip() {
        fuzz_text(&["10.0.0.1:4420", "[fd00::1]:4421", "fd00::1", "store-1.example:4420"], |text| {
            let endpoint = parse_endpoint(text).ok()?;
            let Endpoint { address, port } = &endpoint;
            let canonical = if address.contains(':') {
                format!("[{address}]:{port}")
            } else {
                format!("{address}:{port}")
            };
            let address = address.parse().map_or(address.clone(), |address: IpAddr| address.to_string());
            assert_eq!(parse_endpoint(&canonical), Ok(Endpoint { address, ..endpoint }));
            Some(canonical)
        });
    }

    #[test]
    fn fuzzed_identity_files_add_no_connect_option() {
        let directory = tempfile::tempdir().unwrap();
        let matches = RunArgs::augment_args(clap::Command::new("run"))
            .get_matches_from(["run", "--discovery=127.0.0.1"]);
        let args = RunArgs {
            nvme_dir: directory.path().into(),
            secret_file: Some(directory.path().join("secret")),
            ..RunArgs::from_arg_matches(&matches).unwrap()
        };
        let sample = "nqn.2014-08.org.example:host|6ba7b810-9dad-11d1-80b4-00c04fd430c8|\
                      DHHC-1:00:CQkJCQkJCQkJCQkJCQkJCQkJCQkJCQkJCQkJCQkJCQlGwA0N:|nqn.2014-08.org.example:subsystem";
        fuzz_text(&[sample], |text| {
            let mut parts = text.splitn(4, '|');
            for name in ["hostnqn", "hostid", "secret"] {
                // Overwriting a file would make ext4 flush it.
                std::fs::remove_file(directory.path().join(name)).ok();
                std::fs::write(directory.path().join(name), parts.next()?).unwrap();
            }
            let settings = Settings::load(args.clone()).ok()?;
            let options =
                settings.format_connect_options(parts.next()?, ([127, 0, 0, 1], DEFAULT_PORT).into()).ok()?;
            assert_eq!(options.split([',', '\n', '\0']).count(), 11, "{options:?}");
            Some(text.to_owned())
        });
    }
}
