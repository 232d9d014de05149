//! Waits for clones and reverts.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use humantime::format_duration;
use voldrain_api::{Client, Condition};

use crate::Incomplete;
use crate::context::WaitOptions;
use crate::output::{format_size, print_message};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// A large volume takes hours, so `wait.timeout` counts from the last progress.
pub async fn wait_for_fills(
    client: &Client,
    wait: &WaitOptions,
    names: impl IntoIterator<Item = String>,
) -> Result<()> {
    'volumes: for name in names.into_iter().filter(|_| !wait.no_wait) {
        let condition = Condition::VolumeFilled { volume: name.clone() };
        let (mut filled_bytes, mut progress_at) = (0, Instant::now());
        while let Some(remaining) = wait.timeout.checked_sub(progress_at.elapsed()) {
            match client.wait_until(&condition, remaining.min(PROGRESS_INTERVAL)).await {
                Ok(result) if result.satisfied => continue 'volumes,
                Err(error) if !error.is_transient() => return Err(error.into()),
                _ => {}
            }
            if let Ok(volume) = client.get_volume(&name).await
                && let Some(fill) = volume.fill.filter(|fill| fill.filled_bytes > filled_bytes)
            {
                (filled_bytes, progress_at) = (fill.filled_bytes, Instant::now());
                print_message(format!(
                    "{name}: {} of {}",
                    format_size(filled_bytes),
                    format_size(volume.size_bytes)
                ));
            }
        }
        let cause = client.get_volume(&name).await.ok().and_then(|volume| volume.message).unwrap_or_default();
        let timeout = format_duration(wait.timeout);
        bail!(Incomplete(format!("volume {name} has made no progress for {timeout}: {cause}")));
    }
    Ok(())
}
