//! Finds a controller that speaks this release's protocol, before a one-way conversion of the disk.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use voldrain_transport::{Credentials, Identity};
use voldrain_types::control::{ControllerMessage, Endpoint, NodeMessage};

use super::service_manager::extend_start_during;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

async fn probe_controller(endpoint: &Endpoint, credentials: Option<&Credentials>) -> Result<()> {
    let address = (endpoint.address.as_str(), endpoint.port);
    let stream = voldrain_transport::connect(address, credentials, Identity::Controller).await?;
    voldrain_transport::open_control_stream::<ControllerMessage, NodeMessage>(stream).await?;
    Ok(())
}

/// Blocks until one of `endpoints` negotiates a control stream, or fails after `WAIT_TIMEOUT`.
pub(crate) fn wait_for_controller(endpoints: &[Endpoint], credentials: Option<&Credentials>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let deadline = Instant::now() + WAIT_TIMEOUT;
    let probe_all = async {
        loop {
            for endpoint in endpoints {
                let result =
                    tokio::time::timeout(PROBE_TIMEOUT, probe_controller(endpoint, credentials)).await;
                let Err(error) = result.unwrap_or_else(|_| Err(anyhow!("no answer in {PROBE_TIMEOUT:?}")))
                else {
                    return Ok(());
                };
                tracing::warn!(%endpoint, %error, "the conversion from release 0.1.0 waits for an upgraded controller");
            }
            ensure!(
                Instant::now() < deadline,
                "no upgraded controller answered in {WAIT_TIMEOUT:?}, so the replicas of release 0.1.0 were \
                 not converted; upgrade the controllers first"
            );
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    };
    extend_start_during("Waiting for an upgraded controller", || runtime.block_on(probe_all))
}
