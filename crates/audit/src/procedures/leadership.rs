//! A deposed leader answers no request with outdated state.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::api::{Api, get_items};
use crate::daemon::{freeze_daemons, thaw_daemons};
use crate::faults::draw_duration;
use crate::faults::partition::isolate_side;
use crate::operator::LabelKind;
use crate::report;
use crate::scenario::Fixture;

const READER_COUNT: usize = 4;
const READ_DURATION: Duration = Duration::from_secs(2);

/// The leader is frozen together with each etcd member in turn, so once with etcd's leader. Its successor confirms a
/// label. Requests then wait in the sockets of the former leader until both resume, sometimes in a partition of their
/// own. Each answer must have the label.
pub async fn check_deposed_leader(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, operator, .. } = fixture;
    for etcd_member in &cluster.etcd_members {
        api.post("/v1/ok-to-stop", json!({"nodes": [cluster.nodes[0].name]})).await?;
        let leader_index = api.get_leader_index();
        let leader = &cluster.controllers[leader_index];
        let leader_api = Api::new(vec![cluster.get_api_endpoints().swap_remove(leader_index)], None);
        // The pause then starts at any time of a renewal.
        sleep(draw_duration(rng, 0..500)).await;
        freeze_daemons([etcd_member]).await?;
        sleep(draw_duration(rng, 0..300)).await;
        freeze_daemons([leader]).await?;
        api.rotate_endpoint();
        let node_name = &cluster.nodes[0].name;
        let label = operator.add_label(api, std::slice::from_ref(node_name), LabelKind::Cordon).await?;

        let (path, is_isolated) = (format!("/v1/nodes/{node_name}"), rng.random_bool(0.5));
        let answer_count = Cell::new(0);
        let read_label = async || {
            if let Ok(Ok(node)) = timeout(READ_DURATION, leader_api.get(&path)).await {
                answer_count.update(|count| count + 1);
                if !get_items(&node["cordon_labels"]).contains(&json!(label)) {
                    report::add_violation("stale-leader", format!("{} lacks {label}: {node}", leader.name));
                }
            }
        };
        let isolate = async {
            match is_isolated {
                true => isolate_side(fixture, &[leader.number, etcd_member.number], READ_DURATION).await,
                false => Ok(()),
            }
        };
        let thaw = async {
            sleep(Duration::from_millis(300)).await;
            thaw_daemons([leader, etcd_member])
        };
        let (_, isolation, thaw) =
            tokio::join!(join_all((0..READER_COUNT).map(|_| read_label())), isolate, thaw);
        isolation.and(thaw)?;
        report::log(format!("the deposed {} gave {} answers", leader.name, answer_count.get()));
        report::add_count("deposed_leaders", 1);
        operator.remove_label(api, &label).await?;
    }
    Ok(())
}
