//! Directed checks that writes are refused or delayed when they must be.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::api::{get_items, get_text};
use crate::load::{READ, WRITE, find_nsid, get_host_nqn};
use crate::nvme::Command;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};

/// Without a controller I/O continues, but no replica can be dropped. So while a node is frozen,
/// no volume with an in-sync replica on it may acknowledge a write.
pub async fn check_acknowledgements(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, load, .. } = fixture;
    let volumes = api.list("/v1/volumes").await?;
    futures::future::try_join_all(cluster.controllers.iter().map(|controller| controller.stop(Signal::KILL)))
        .await?;
    sleep(Duration::from_secs(1)).await;
    load.wait_for_progress(RECOVERY_TIMEOUT).await.context("I/O stopped without a controller")?;

    let node = &cluster.nodes[rng.random_range(0..cluster.nodes.len())];
    node.freeze().await?;
    let frozen_at = Instant::now();
    sleep(Duration::from_millis(rng.random_range(1000..6000))).await;
    for volume in &volumes {
        let mut replicas = get_items(&volume["replicas"]).iter();
        if replicas.any(|replica| replica["node"] == node.name && replica["role"] == "in-sync")
            && load.has_written_since(get_text(&volume["name"]), frozen_at)
        {
            let message = format!("a write was acknowledged while {} was frozen: {volume}", node.name);
            report::add_violation("early-acknowledgement", message);
        }
    }
    node.send_signal(Signal::CONT)?;
    report::add_count("directed.acknowledgements", 1);
    cluster.controllers.iter().try_for_each(|controller| controller.start())
}

/// A write that is delayed in the network until after a forced detach must not take effect.
pub async fn check_forced_detach(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, load, .. } = fixture;
    let name = format!("detach-{}", rng.random::<u32>());
    let request = json!({"name": name, "size": "1MiB", "hosts": [get_host_nqn(0), get_host_nqn(1)]});
    let volume = api.post("/v1/volumes", request).await?;
    let (writer, writer_nsid) = (&load.hosts[0], find_nsid(&volume, 0)?);
    let write_block = |byte| {
        let write_data = Rc::new(vec![byte; 4096]);
        writer.execute(Command { opcode: WRITE, nsid: writer_nsid, write_data, ..Command::default() })
    };
    let read =
        Command { opcode: READ, nsid: find_nsid(&volume, 1)?, read_length: 4096, ..Command::default() };
    let read_block = async || timeout(RECOVERY_TIMEOUT, load.hosts[1].execute(read.clone())).await?;
    timeout(RECOVERY_TIMEOUT, write_block(1)).await.context("the new volume does not serve")??;
    writer.expect_removal(writer_nsid);

    let hold_duration = Duration::from_millis(1500);
    (0..load.node_names.len()).for_each(|path_index| writer.hold_path(path_index, hold_duration));
    let detach = async {
        api.post(&format!("/v1/volumes/{name}/detach"), json!({"host_nqn": get_host_nqn(0), "force": true}))
            .await?;
        let condition = json!({"condition": "volumes-ready", "volumes": [name]});
        ensure!(
            api.wait_until(condition, RECOVERY_TIMEOUT).await?,
            "the forced detach of {name} did not complete"
        );
        read_block().await
    };
    let (_, data_after_detach) = tokio::join!(timeout(2 * hold_duration, write_block(2)), detach);
    if data_after_detach? != read_block().await? {
        report::add_violation("forced-detach", format!("{name} changed after its only writer was detached"));
    }
    report::add_count("directed.forced-detach", 1);
    load.hosts[1].expect_removal(read.nsid);
    api.delete(&format!("/v1/volumes/{name}?force=true")).await
}
