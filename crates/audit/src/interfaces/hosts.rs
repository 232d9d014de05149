//! Which hosts a node admits (docs/security.md), and discovery and digests (docs/hosts.md).

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ring::hmac;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, expect_text, wait_until};
use crate::api::get_text;
use crate::nvme::{
    Association, Command, FABRICS, GET_LOG_PAGE, Host, HostConfig, OwnedQueue, PROPERTY_SET, Queue,
    build_command, build_connect_command,
};
use crate::volume::{Device, READ, Volume};

pub const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const OTHER_HOST_NQN: &str = "nqn.2014-08.org.example:host-2";
const DISCOVERY_NQN: &str = "nqn.2014-08.org.nvmexpress.discovery";
const KEY: [u8; 32] = [1; 32];
/// `KEY` and its CRC-32.
const SECRET: &str = "DHHC-1:00:AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQHMnzFi:";
const AUTHENTICATION_SEND: u32 = 5;
const AUTHENTICATION_RECEIVE: u32 = 6;
const AUTHENTICATION_PROTOCOL: u32 = 0xE901_0100;
const AUTHENTICATION_REQUESTED_FLAG: u32 = 1 << 17;

fn build_config(host_nqn: &str, subsystem_nqn: &str, source_address: IpAddr) -> HostConfig {
    // These hosts send no Keep Alive.
    let timeout = Duration::from_secs(120);
    HostConfig {
        index: 0,
        host_nqn: host_nqn.to_owned(),
        subsystem_nqn: subsystem_nqn.to_owned(),
        source_address,
        keep_alive_timeout: timeout,
        io_timeout: timeout,
        reconnect_delay: timeout,
        is_round_robin: false,
    }
}

/// Returns the configuration of a host that connects as `host_nqn` to the subsystem of `HOST_NQN`.
async fn fetch_config(cluster: &LocalCluster, host_nqn: &str, source_address: IpAddr) -> Result<HostConfig> {
    let hosts = cluster.query(&format!("get hosts {HOST_NQN}")).await?;
    Ok(build_config(host_nqn, get_text(&hosts[0]["subsystem_nqn"]), source_address))
}

fn read_endpoint(cluster: &LocalCluster, node: &str) -> Result<SocketAddr> {
    Ok(cluster.read_setting(node, "nvme_listen")?.parse()?)
}

pub async fn connect_host(
    cluster: &LocalCluster,
    node: &str,
    host_nqn: &str,
    source: IpAddr,
) -> Result<Association> {
    let (config, endpoint) = (fetch_config(cluster, host_nqn, source).await?, read_endpoint(cluster, node)?);
    wait_until(async || Association::connect(&config, endpoint).await).await
}

/// Returns an admin queue, and the status and the result of its Connect command.
async fn send_connect(config: &HostConfig, endpoint: SocketAddr) -> Result<(OwnedQueue, u16, u32)> {
    let queue = OwnedQueue(Queue::connect(config.source_address, endpoint, 31, 8192).await?);
    let completion = queue.0.execute(build_connect_command(config, 0, 31, 0xFFFF)).await?;
    Ok((queue, completion.status, completion.result))
}

async fn enable_controller(queue: &OwnedQueue) -> bool {
    let completion = queue.0.execute(build_command(FABRICS, PROPERTY_SET, [0, 0x14, 0x0046_0001], 0)).await;
    completion.is_ok_and(|completion| completion.status == 0)
}

/// A host without a secret reaches only its own volumes, and only from a trusted network.
pub async fn check_admission(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start(r#"--nodes 1 --node-setting 'trusted_networks=["192.0.2.1/32"]'"#).await?;
    cluster.create_volumes(1, json!({"replicas": 1, "hosts": [HOST_NQN]})).await?;
    for name in ["b", "c"] {
        cluster
            .query(&format!("create volume {name} --size 1MiB --replicas 1 --host {OTHER_HOST_NQN}"))
            .await?;
    }
    let association = connect_host(cluster, "node-0", HOST_NQN, "192.0.2.1".parse()?).await?;
    expect_equal("the host's namespaces", association.list_namespaces().await?, HashSet::from([1]))?;
    let is_readable = async |nsid| {
        let completion = association.io_queue.0.execute(build_command(READ, nsid, [0; 3], 4096)).await;
        completion.is_ok_and(|completion| completion.status == 0)
    };
    for nsid in 1..=3 {
        expect_equal(&format!("the success of a read of NSID {nsid}"), is_readable(nsid).await, nsid == 1)?;
    }
    for (host_nqn, source) in [
        (HOST_NQN, "192.0.2.2".parse()?),
        (OTHER_HOST_NQN, LOOPBACK),
        ("nqn.2014-08.org.example:unattached", LOOPBACK),
    ] {
        let config = fetch_config(cluster, host_nqn, source).await?;
        let (_, status, _) = send_connect(&config, read_endpoint(cluster, "node-0")?).await?;
        ensure!(status != 0, "{host_nqn} connected from {source} to the subsystem of {HOST_NQN}");
    }
    ensure!(is_readable(1).await, "a refused Connect ended the association");
    cluster.query(&format!("detach volume-0 --host {HOST_NQN} --force")).await?;
    ensure!(!is_readable(1).await, "a read succeeded after a forced detach");
    Ok(())
}

/// Runs DH-HMAC-CHAP with SHA-256 and the NULL group, and ignores its outcome.
async fn authenticate(queue: &OwnedQueue, config: &HostConfig, key: &[u8]) -> Result<()> {
    let exchange = async |message: Vec<u8>| {
        let send = build_command(
            FABRICS,
            AUTHENTICATION_SEND,
            [AUTHENTICATION_PROTOCOL, message.len() as u32, 0],
            0,
        );
        queue.0.execute(Command { write_data: Rc::new(message), ..send }).await?;
        queue
            .0
            .execute(build_command(FABRICS, AUTHENTICATION_RECEIVE, [AUTHENTICATION_PROTOCOL, 4096, 0], 4096))
            .await
    };
    let mut negotiate = vec![0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 1, 1, 1];
    negotiate.resize(72, 0);
    let challenge = exchange(negotiate).await?.data;
    ensure!(challenge.starts_with(&[1, 1]), "expected a challenge, got {:?}", challenge.get(..16));
    // The challenge, its sequence number, the transaction ID and SC_C, and the two NQNs.
    let names = format!("HostHost{}\0{}", config.host_nqn, config.subsystem_nqn);
    let input = [&challenge[16..48], &challenge[12..16], &[0; 3], names.as_bytes()].concat();
    let response = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &input);
    // After a wrong response, the node may close the queue instead of answering.
    let _ = exchange([&[1, 2, 0, 0, 0, 0, 32, 0], &[0; 8], response.as_ref(), &[0; 32]].concat()).await;
    Ok(())
}

/// A host with a secret is admitted from any network with that secret, and from none without it.
pub async fn check_authentication(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1").await?;
    cluster.run(&format!("echo {SECRET} | voldrain host-secret set --host {HOST_NQN} --file -")).await?;
    cluster.create_volumes(1, json!({"replicas": 1, "hosts": [HOST_NQN]})).await?;
    for source in [LOOPBACK, "192.0.2.2".parse()?] {
        let config = fetch_config(cluster, HOST_NQN, source).await?;
        for key in [None, Some([2; 32]), Some(KEY)] {
            let (queue, status, result) = send_connect(&config, read_endpoint(cluster, "node-0")?).await?;
            expect_equal(
                "Connect's status and flag",
                (status, result & AUTHENTICATION_REQUESTED_FLAG != 0),
                (0, true),
            )?;
            if let Some(key) = key {
                authenticate(&queue, &config, &key).await?;
            }
            let subject = format!("the admission from {source} with the key {key:?}");
            expect_equal(&subject, enable_controller(&queue).await, key == Some(KEY))?;
        }
    }
    Ok(())
}

/// A secret that was set after a backup is still required after the restore, with and without a restart of the
/// nodes, and whether or not the host had a volume meanwhile.
pub async fn check_secret_after_restore(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1").await?;
    cluster.create_volumes(1, json!({"replicas": 1, "hosts": [HOST_NQN]})).await?;
    let detach = format!("voldrain detach volume-0 --host {HOST_NQN}");
    for (change, daemons) in [(&*detach, ""), (&detach, "node-0"), ("", "node-0")] {
        let restore = format!(
            "voldrain host-secret delete --host {HOST_NQN}
            rm -f backup; voldrain backup store backup
            echo {SECRET} | voldrain host-secret set --host {HOST_NQN} --file -
            {change}
            voldrain cluster kill --dir cluster controller-0 {daemons}
            voldrain controller restore backup --force --config-file cluster/controller-0/config.toml
            voldrain cluster start --dir cluster controller-0 {daemons}
            voldrain wait
            voldrain attach volume-0 --host {HOST_NQN}"
        );
        cluster.run(&restore).await?;
        let config = fetch_config(cluster, HOST_NQN, LOOPBACK).await?;
        let (queue, ..) = send_connect(&config, read_endpoint(cluster, "node-0")?).await?;
        ensure!(!enable_controller(&queue).await, "the host needs no secret after `{restore}`");
    }
    Ok(())
}

/// Starts a host with `HOST_NQN` that keeps a path to each of three nodes.
pub async fn start_multipath_host(cluster: &LocalCluster, source: IpAddr) -> Result<Rc<Host>> {
    let config = fetch_config(cluster, HOST_NQN, source).await?;
    let config = HostConfig { reconnect_delay: Duration::from_millis(100), ..config };
    let endpoints = (0..3).map(|index| read_endpoint(cluster, &format!("node-{index}")));
    Ok(Host::start(config, &endpoints.collect::<Result<Vec<_>>>()?))
}

/// A second machine with the same NQN is refused by every node and reported, while the first one answers.
pub async fn check_second_machine(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.create_volumes(1, json!({"hosts": [HOST_NQN]})).await?;
    let record = cluster.api.get("/v1/volumes/volume-0").await?;
    let owner = start_multipath_host(cluster, LOOPBACK).await?;
    let device = Device::new(&Volume::new(&record, 0)?, &record, &owner)?;
    device.write_all_blocks().await;
    let config = fetch_config(cluster, HOST_NQN, "127.0.0.2".parse()?).await?;
    for node in ["node-0", "node-1", "node-2"] {
        let result = Association::connect(&config, read_endpoint(cluster, node)?).await;
        ensure!(result.is_err(), "{node} admitted a second machine with the NQN {HOST_NQN}");
    }
    wait_until(async || {
        let events = cluster.run("voldrain get events --kind host-conflict").await?;
        expect_text("the list of conflicts", &events, "127.0.0.2")
    })
    .await?;
    device.read_all_blocks().await;
    Ok(())
}

/// Returns the subsystem and the endpoint of each NVM subsystem record in the discovery log.
async fn read_discovery_log(host_nqn: &str, endpoint: SocketAddr) -> Result<BTreeSet<String>> {
    let (queue, status, _) = send_connect(&build_config(host_nqn, DISCOVERY_NQN, LOOPBACK), endpoint).await?;
    ensure!(
        status == 0 && enable_controller(&queue).await,
        "cannot connect to discovery: status {status:#x}"
    );
    let log = queue.0.execute(build_command(GET_LOG_PAGE, 0, [0x70 | 2047 << 16, 0, 0], 8192)).await?.data;
    ensure!(!log.is_empty(), "cannot read the discovery log");
    let read_text = |field: &[u8]| String::from_utf8_lossy(field).trim_end_matches(['\0', ' ']).to_owned();
    let records = log.chunks(1024).skip(1).take(log[8].into()).filter(|record| record[2] == 2);
    let describe =
        |record: &[u8]| [&record[256..512], &record[512..768], &record[32..64]].map(read_text).join(":");
    Ok(records.map(describe).collect())
}

pub async fn check_discovery(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3").await?;
    cluster.create_volumes(1, json!({"replica_nodes": ["node-0", "node-1"], "hosts": [HOST_NQN]})).await?;
    let subsystem_nqn = fetch_config(cluster, HOST_NQN, LOOPBACK).await?.subsystem_nqn;
    let endpoints = [read_endpoint(cluster, "node-0")?, read_endpoint(cluster, "node-1")?];
    let expected = BTreeSet::from(endpoints.map(|endpoint| format!("{subsystem_nqn}:{endpoint}")));
    for endpoint in endpoints {
        wait_until(async || {
            expect_equal("the paths", &read_discovery_log(HOST_NQN, endpoint).await?, &expected)
        })
        .await?;
    }
    for (host_nqn, endpoint) in
        [(OTHER_HOST_NQN, endpoints[0]), (HOST_NQN, read_endpoint(cluster, "node-2")?)]
    {
        expect_equal(
            "the record count without a path",
            read_discovery_log(host_nqn, endpoint).await?.len(),
            0,
        )?;
    }
    Ok(())
}

fn append_digest(bytes: &[u8]) -> Vec<u8> {
    [bytes, &(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()].concat()
}

/// A Connect with both digests succeeds, unless a bit of its header or its data changed in transit.
pub async fn check_digests(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1").await?;
    cluster.create_volumes(1, json!({"replicas": 1, "hosts": [HOST_NQN]})).await?;
    let connect = build_connect_command(&fetch_config(cluster, HOST_NQN, LOOPBACK).await?, 0, 31, 0xFFFF);
    let mut header = [0; 72];
    header[..13].copy_from_slice(&[4, 3, 72, 76, 0x50, 0x04, 0, 0, FABRICS, 0x40, 0, 0, 1]);
    (header[41], header[47], header[52]) = (4, 1, 31);
    // The offsets are those of the command ID and the host ID, which may have any value.
    for flipped_offset in [Some(10), Some(80), None] {
        let mut stream = TcpStream::connect(read_endpoint(cluster, "node-0")?).await?;
        let mut handshake = [0; 128];
        (handshake[2], handshake[4], handshake[11]) = (128, 128, 3);
        stream.write_all(&handshake).await?;
        stream.read_exact(&mut handshake).await?;
        expect_equal("the negotiated digests", handshake[11], 3)?;
        let mut capsule = [append_digest(&header), append_digest(&connect.write_data)].concat();
        if let Some(offset) = flipped_offset {
            capsule[offset] ^= 1;
        }
        stream.write_all(&capsule).await?;
        let mut response = [0; 28];
        let is_accepted = stream.read_exact(&mut response).await.is_ok()
            && (response[0], response[22] >> 1, response[23]) == (5, 0, 0)
            && append_digest(&response[..24]) == response;
        let subject = format!("the success of a Connect with a bit flipped at {flipped_offset:?}");
        expect_equal(&subject, is_accepted, flipped_offset.is_none())?;
    }
    Ok(())
}
