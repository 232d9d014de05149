//! The replica moves and replica counts of docs/placement.md.

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::api::{Api, get_items, list_replica_nodes};
use crate::daemon::{kill_daemons, list_names, start_daemons};
use crate::scenario::Fixture;

/// Requests a change, and returns the volume once it has ended with `expected_count` replicas in sync.
async fn change_replicas(
    api: &Api,
    path: &str,
    call: &str,
    request: Value,
    expected_count: usize,
) -> Result<Value> {
    let volume = api.post(&format!("{path}/{call}"), request).await?;
    api.require(json!({"condition": "replica-change-ended", "volume": volume["name"]})).await?;
    let has_expected_count = |volume: &Value| {
        get_items(&volume["replicas"]).len() == expected_count
            && list_replica_nodes(volume, &["in-sync"]).len() == expected_count
    };
    api.poll(path, &format!("{expected_count} replicas in sync"), has_expected_count).await
}

/// All three replicas of a volume under load move to other nodes, and their number then changes. The last
/// move is interrupted by a restart of the controllers.
pub async fn check_replica_moves(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let names = list_names(&cluster.shuffle_nodes(rng));
    let (sources, destinations) = names.split_at(3);
    let devices = load.create_volume(api, json!({"replica_nodes": sources})).await?;
    let path = devices[0].volume.get_api_path();
    devices[0].write_all_blocks().await;
    load.start_workers(&devices);
    for (source, destination) in sources.iter().zip(destinations) {
        let request = json!({"from": source, "to": destination});
        if Some(source) == sources.last() {
            api.post(&format!("{path}/move-replica"), request).await?;
            kill_daemons(&cluster.controllers).await?;
            start_daemons(&cluster.controllers)?;
        } else {
            change_replicas(api, &path, "move-replica", request, 3).await?;
        }
    }
    let is_moved = |volume: &Value| {
        let replicas = get_items(&volume["replicas"]);
        replicas.iter().all(|replica| destinations.iter().any(|name| replica["node"] == *name))
    };
    let volume = api.poll(&path, &format!("replicas only on {destinations:?}"), is_moved).await?;
    ensure!(get_items(&volume["replicas"]).len() == 3, "a move has lost a replica: {volume}");
    for count in [5, 2, 3] {
        change_replicas(api, &path, "set", json!({"replicas": count}), count).await?;
    }
    fixture.check_recovery().await?;
    load.delete_volume(api, &devices).await
}
