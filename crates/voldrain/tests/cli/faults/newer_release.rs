//! A rolling upgrade, in which every daemon meets fields and messages that a later release has added.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use prost::{decode_length_delimiter, encode_length_delimiter};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use voldrain_controller::store::{Election, EmbeddedBackend, Leadership, Records, Standby, Write};
use voldrain_transport::{PREAMBLE_BYTES, Protocol};

use super::*;

const NODES: [&str; 4] = ["node-0", "node-1", "node-2", "node-3"];
/// Field 1000, with an empty message: a new field, or at the top of a message a new kind.
const NEW_FIELD: [u8; 3] = [0xc2, 0x3e, 0];

/// Adds a field to the variant that `message` holds, whose tag has one or two bytes.
fn add_field(message: &[u8]) -> Vec<u8> {
    let (tag, mut variant) = message.split_at(1 + usize::from(message[0] >= 0x80));
    let mut extended = tag.to_vec();
    let length = decode_length_delimiter(&mut variant).unwrap();
    assert_eq!(length, variant.len());
    encode_length_delimiter(length + NEW_FIELD.len(), &mut extended).unwrap();
    [&extended, variant, &NEW_FIELD].concat()
}

async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), length: usize) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await.map(|_| bytes)
}

/// Copies one direction of a link as a later release would send it.
async fn extend_messages(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    protocol: Protocol,
    frame_count: &AtomicUsize,
) -> std::io::Result<()> {
    let mut preamble = read_bytes(&mut reader, PREAMBLE_BYTES).await?;
    // The newest version that the sender supports.
    preamble[13] += 1;
    writer.write_all(&preamble).await?;
    if protocol == Protocol::Replication {
        let length = reader.read_u16().await?;
        let handshake = [&read_bytes(&mut reader, length.into()).await?[..], &NEW_FIELD].concat();
        writer.write_all(&[&(handshake.len() as u16).to_be_bytes()[..], &handshake].concat()).await?;
    }
    loop {
        let frames = if protocol == Protocol::Control {
            let length = reader.read_u32().await?;
            let message = add_field(&read_bytes(&mut reader, length as usize).await?);
            [&NEW_FIELD[..], &message]
                .map(|message| [&(message.len() as u32).to_be_bytes(), message].concat())
        } else {
            let (header_length, payload_length) = (reader.read_u32_le().await?, reader.read_u32_le().await?);
            let header = match &read_bytes(&mut reader, header_length as usize).await?[..] {
                [0, message @ ..] => [vec![0], add_field(message)].concat(),
                fixed_header => [fixed_header, &[1; 8]].concat(),
            };
            let payload = read_bytes(&mut reader, payload_length as usize).await?;
            [(&[200][..], &[1, 2][..]), (&header, &payload)].map(|(header, payload)| {
                let lengths = [header, payload].map(|part| (part.len() as u32).to_le_bytes());
                [lengths.as_flattened(), header, payload].concat()
            })
        };
        writer.write_all(&frames.concat()).await?;
        frame_count.fetch_add(1, Ordering::Relaxed);
    }
}

async fn start_proxy(address: SocketAddr, protocol: Protocol, frame_count: &Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_address, frame_count) = (listener.local_addr().unwrap(), frame_count.clone());
    tokio::spawn(async move {
        loop {
            let ((mut client, _), frame_count) = (listener.accept().await.unwrap(), frame_count.clone());
            tokio::spawn(async move {
                let mut server = TcpStream::connect(address).await?;
                client.set_nodelay(true)?;
                server.set_nodelay(true)?;
                let ((client_reader, client_writer), (server_reader, server_writer)) =
                    (client.split(), server.split());
                tokio::try_join!(
                    extend_messages(client_reader, server_writer, protocol, &frame_count),
                    extend_messages(server_reader, client_writer, protocol, &frame_count),
                )
            });
        }
    });
    proxy_address.to_string()
}

async fn lead_stopped_store(workspace: &Workspace) -> (Arc<Leadership>, Records) {
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    let backend = EmbeddedBackend::open(&workspace.get_path("cluster/controller-0/data")).unwrap();
    match Standby::new(Arc::new(backend), "later release".to_owned(), TIMEOUT).poll_election().await.unwrap()
    {
        Election::Won(leadership, records) => (leadership, records),
        Election::Following { leader_name } => panic!("{leader_name} still leads"),
    }
}

#[tokio::test]
async fn new_fields_and_messages_do_not_break_a_rolling_upgrade() {
    let workspace = &Workspace::with_cluster(&format!("--nodes {}", NODES.len())).await;
    workspace.create_volumes(4).await;
    let cluster = workspace.open_cluster();

    // A leader of the later release rewrites every record and adds one of a new kind. This release then leads again.
    let (leadership, records) = lead_stopped_store(workspace).await;
    let new_record = Bytes::from([&records["cluster"][..1], &NEW_FIELD].concat());
    let mut writes = vec![Write { key: "new-kind/1".to_owned(), value: Some(new_record.clone()) }];
    for (key, value) in records.into_iter().filter(|(key, _)| !key.starts_with("events/")) {
        writes.push(Write { key, value: Some([&value[..1], &add_field(&value[1..])].concat().into()) });
    }
    leadership.commit_writes(writes).await.unwrap();
    drop(leadership);
    workspace.run_ok("cluster start --dir cluster controller-0").await;

    let [control_count, replication_count] = <[Arc<AtomicUsize>; 2]>::default();
    let control_address = cluster.get_daemon("controller-0").unwrap().addresses[1];
    for node in NODES {
        let control = start_proxy(control_address, Protocol::Control, &control_count).await;
        let replication_address = cluster.get_daemon(node).unwrap().addresses[1];
        let replication = start_proxy(replication_address, Protocol::Replication, &replication_count).await;
        let settings = toml::toml! {
            controllers = [control]
            replication_advertise = replication
        };
        cluster.update_settings(node, settings).unwrap();
    }
    workspace.run_ok("wait").await;
    let load = workspace.start_load().await;
    let restart = "voldrain cluster stop --dir cluster {node} && voldrain cluster start --dir cluster {node}";
    workspace.run_ok(&format!("rollout run --label upgrade --wave-size 1 --exec '{restart}'")).await;
    workspace.finish_load(load).await;

    assert!([control_count, replication_count].iter().all(|count| count.load(Ordering::Relaxed) > 20));
    assert_eq!(lead_stopped_store(workspace).await.1["new-kind/1"], new_record);
}
