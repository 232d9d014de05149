//! Machines that share a host NQN, a Host Identifier and a source address.

use anyhow::{Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use voldrain_api::Attachment;
use voldrain_nvme::codec::*;

use crate::harness::{HOST_NQN, Workspace, wait_until};

const BLOCK_BYTES: u32 = 4096;

/// One queue of a host that has a single path, as after one `nvme connect`.
struct Queue {
    stream: TcpStream,
    decoder: Decoder,
    input: BytesMut,
}

impl Queue {
    /// Returns the queue and its controller's identifier.
    async fn connect(
        attachment: &Attachment,
        node: &str,
        queue_id: u16,
        controller_id: u16,
    ) -> Result<(Self, u16)> {
        let path = attachment.paths.iter().find(|path| path.node == node).unwrap();
        let stream = TcpStream::connect((path.address.as_str(), path.port)).await?;
        let mut queue = Self {
            stream,
            decoder: Decoder::new(Sender::Controller, BLOCK_BYTES as usize),
            input: BytesMut::new(),
        };
        queue.exchange_pdu(Pdu::InitializeRequest(Default::default())).await?;
        let data = ConnectData {
            host_id: uuid::Uuid::from_u128(7),
            controller_id,
            subsystem_nqn: attachment.subsystem_nqn.clone(),
            host_nqn: attachment.host_nqn.clone(),
            ..Default::default()
        };
        let connect = Operation::Connect {
            queue_id,
            queue_size: 32,
            disable_flow_control: false,
            keep_alive_timeout_ms: 0,
        };
        let result = queue.execute_command(connect, DataTransfer::InCapsule(1024), &data.encode()).await?;
        Ok((queue, result as u16))
    }

    async fn exchange_pdu(&mut self, pdu: Pdu) -> Result<Pdu> {
        let mut output = TransmitQueue::default();
        output.push(pdu);
        self.stream.write_all_buf(&mut output).await?;
        loop {
            match self.decoder.decode(&mut self.input)? {
                Some(Pdu::ControllerData { .. }) => {}
                Some(pdu) => return Ok(pdu),
                None => ensure!(
                    self.stream.read_buf(&mut self.input).await? > 0,
                    "the node closed the connection"
                ),
            }
        }
    }

    async fn execute_command(
        &mut self,
        operation: Operation,
        transfer: DataTransfer,
        data: &[u8],
    ) -> Result<u64> {
        let data = Bytes::copy_from_slice(data);
        let capsule_data =
            if matches!(transfer, DataTransfer::InCapsule(_)) { data.clone() } else { Bytes::new() };
        let mut reply = self
            .exchange_pdu(Pdu::Command { command: Command::new(0, operation, transfer), data: capsule_data })
            .await?;
        if let Pdu::ReadyToTransfer(range) = reply {
            reply = self.exchange_pdu(Pdu::HostData { range, is_last: true, data }).await?;
        }
        match reply {
            Pdu::Response(completion) if completion.status.is_success() => Ok(completion.result),
            other => bail!("{operation:?} got {other:?}"),
        }
    }
}

/// Connects to `node`, moves the target there and writes block 0. The association lasts until the returned queues are dropped.
async fn connect_and_write(workspace: &Workspace, attachment: &Attachment, node: &str) -> Result<[Queue; 2]> {
    let (mut admin, controller_id) = Queue::connect(attachment, node, 0, ANY_CONTROLLER_ID).await?;
    let enable =
        Operation::SetProperty { offset: property::CONFIGURATION, value: property::CONFIGURATION_ENABLE };
    admin.execute_command(enable, DataTransfer::None, &[]).await?;
    let (mut io, _) = Queue::connect(attachment, node, 1, controller_id).await?;
    let page = DataTransfer::Transport(BLOCK_BYTES);
    let identify = Operation::Identify { kind: identify_kind::NAMESPACE, nsid: attachment.nsid };
    admin.execute_command(identify, page, &[]).await?;
    // A move waits until the host has read the destination's state.
    let poll_ana_log = async {
        let length = BLOCK_BYTES.into();
        let read_log = Operation::GetLogPage { log_id: log_id::ANA, retain_event: false, offset: 0, length };
        while admin.execute_command(read_log, page, &[]).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let arguments = format!("move v --to {node} --timeout 5s");
    tokio::select! {
        _ = workspace.run(&arguments) => {}
        () = poll_ana_log => {}
    }
    let write = Operation::Write { nsid: attachment.nsid, start_block: 0, block_count: 1 };
    io.execute_command(write, DataTransfer::Transport(BLOCK_BYTES), &[1; BLOCK_BYTES as usize]).await?;
    Ok([admin, io])
}

#[tokio::test]
async fn deletion_of_a_conflict_needs_its_host() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run(&format!("delete conflict {HOST_NQN}")).await.expect_error("not found");
    workspace.create_volumes(1).await;
    assert_eq!(workspace.get_json(&format!("delete conflict {HOST_NQN}")).await["existed"], false);
}

/// See journal/bugs/clones-on-different-nodes.md.
#[tokio::test]
#[should_panic(expected = "both clones have written")]
async fn only_one_of_two_identical_clones_on_different_nodes_writes() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok(&format!("create volume v --size 4MiB --target-node node-0 --host {HOST_NQN}")).await;
    let volume = workspace.get_json("get volumes v").await;
    let attachment = serde_json::from_value(volume[0]["attachments"][0].clone()).unwrap();
    let mut clones = Vec::new();
    // Under load, a failover can undo a move, so each clone tries until the target is on its node.
    for node in ["node-0", "node-1"] {
        wait_until("the clone writes, or the conflict is noticed", async || {
            let queues = connect_and_write(&workspace, &attachment, node).await;
            queues.map(|queues| clones.push(queues)).is_ok()
                || workspace.run_ok("status").await.stdout.contains("several machines")
        })
        .await;
    }
    assert!(clones.len() < 2, "both clones have written");
}
