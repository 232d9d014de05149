//! Collects what the health gate of rollouts needs, away from the reconciler's thread.

use std::sync::Arc;
use std::time::Duration;

use hyper::Uri;
use tokio::sync::{mpsc, watch};
use voldrain_reconciler::FleetMeasurements;
use voldrain_transport::resolve_host_aliases;

use super::handle::Request;
use crate::activity::ActivityStore;
use crate::store::StoreHealth;
use crate::{Config, StoreConfig};

const INTERVAL: Duration = Duration::from_secs(1);

/// Returns the names and addresses by which this controller knows the machines of the control plane.
fn list_control_plane_hosts(config: &Config) -> Vec<String> {
    let mut hosts =
        vec![config.name.clone(), config.api_listen.ip().to_string(), config.node_listen.ip().to_string()];
    hosts.push(rustix::system::uname().nodename().to_string_lossy().into_owned());
    if let StoreConfig::Etcd(etcd) = &config.store {
        let uris = etcd.endpoints.iter().filter_map(|endpoint| endpoint.parse::<Uri>().ok());
        hosts.extend(uris.filter_map(|uri| uri.host().map(str::to_owned)));
    }
    hosts
}

/// Runs until the term ends.
pub async fn send_measurements(
    activity: Arc<ActivityStore>,
    store_health: watch::Receiver<StoreHealth>,
    config: Config,
    requests: mpsc::Sender<Request>,
) {
    let hosts = list_control_plane_hosts(&config);
    // The names serve until a slow resolver has answered.
    let aliases = watch::Sender::new(hosts.clone());
    let resolve = async { aliases.send_replace(resolve_host_aliases(&hosts).await) };
    let send = async {
        loop {
            let measurements = FleetMeasurements {
                control_plane_hosts: Vec::clone(&aliases.borrow()),
                is_only_controller: matches!(config.store, StoreConfig::Embedded { .. }),
                is_store_quorum_at_risk: { store_health.borrow().is_quorum_at_risk },
                ..Default::default()
            };
            let measurements =
                activity.clone().read_fleet(|fleet| fleet.add_measurements(measurements)).await;
            if requests.send(Request::Measurements(measurements)).await.is_err() {
                return;
            }
            tokio::time::sleep(INTERVAL).await;
        }
    };
    tokio::join!(resolve, send);
}
