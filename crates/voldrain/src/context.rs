//! What all client commands share: the connection, argument parsers and bounded waiting.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use bytesize::ByteSize;
use humantime::format_duration;
use voldrain_api::{Client, ClientConfig, Condition, Size};
use voldrain_transport::get_unix_time_ms;

use crate::Incomplete;
use crate::output::{OutputFormat, print_blockers};

const DEFAULT_CONFIG_PATH: &str = "/etc/voldrain/client.toml";
const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);

pub struct Context {
    pub config_flag: Option<PathBuf>,
    pub output: OutputFormat,
}

impl Context {
    pub fn get_config_path(&self) -> Result<PathBuf> {
        (self.config_flag.clone())
            .or_else(|| {
                std::env::var_os("VOLDRAIN_CONFIG").filter(|path| !path.is_empty()).map(PathBuf::from)
            })
            .or_else(|| Some(PathBuf::from(DEFAULT_CONFIG_PATH)).filter(|path| path.exists()))
            .with_context(|| {
                format!(
                    "no client configuration: pass --config FILE, set VOLDRAIN_CONFIG or create \
                     {DEFAULT_CONFIG_PATH}"
                )
            })
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&ClientConfig::load(&self.get_config_path()?)?)?)
    }
}

pub fn parse_size(text: &str) -> Result<Size, String> {
    let size: ByteSize = text.parse().map_err(|_| "expected a size such as 64MiB or 2TiB")?;
    Ok(Size(size.as_u64()))
}

/// Returns `NAME` if `snapshot` is `VOLUME@NAME` of this `volume`, and otherwise `snapshot`.
pub fn strip_volume_prefix(snapshot: String, volume: &str) -> String {
    match voldrain_api::split_snapshot_reference(&snapshot) {
        Ok((prefix, name)) if prefix == volume => name.to_owned(),
        _ => snapshot,
    }
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(duration) if duration <= MAX_DURATION => Ok(duration),
        _ => Err("expected a duration such as 30s, 5m or 2h, of at most 365d".to_owned()),
    }
}

/// Returns the Unix time in milliseconds of an RFC 3339 time, or of a duration before now.
pub fn parse_past_time(text: &str) -> Result<u64, String> {
    let parse_age =
        || parse_duration(text).ok().map(|age| get_unix_time_ms().saturating_sub(age.as_millis() as u64));
    let parse_time = || humantime::parse_rfc3339(text).ok()?.duration_since(std::time::UNIX_EPOCH).ok();
    parse_age().or_else(|| parse_time().map(|time| time.as_millis() as u64)).ok_or_else(|| {
        "expected a duration such as 30m, or a UTC time such as 2027-01-09T22:00:00Z".to_owned()
    })
}

#[derive(clap::Args)]
pub struct WaitOptions {
    /// Return once the change is committed, without waiting for its effect
    #[arg(long)]
    pub no_wait: bool,

    /// Exit with code 3 after this long. The operation itself continues
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = parse_duration)]
    pub timeout: Duration,
}

impl WaitOptions {
    /// Waits for the effect of a committed change. `goal` completes "waiting for ...".
    pub async fn wait_until(&self, client: &Client, condition: Condition, goal: &str) -> Result<()> {
        if self.no_wait {
            return Ok(());
        }
        let detail = match client.wait_until(&condition, self.timeout).await {
            Ok(result) if result.satisfied => return Ok(()),
            Ok(result) => {
                print_blockers(&result.blockers);
                format!("{} remaining", result.remaining_count)
            }
            Err(error) if error.is_transient() => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        bail!(Incomplete(format!(
            "timed out after {} waiting for {goal}: {detail}",
            format_duration(self.timeout)
        )))
    }
}
