//! A node process, and the controller's side of its stream.

use std::net::SocketAddr;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use rustix::process::{Pid, Signal};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use uuid::Uuid;
use voldrain_cluster::reserve_address;
use voldrain_transport::{Credentials, MessageStream};
use voldrain_types::control::{ControllerMessage, Hello, NodeMessage, Peer, Report, Update};
use voldrain_types::{NodeId, StoreRevision};

pub const CLUSTER: Uuid = Uuid::from_u128(7);
const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("the operation timed out")
}

pub struct NodeProcess(Child);

impl NodeProcess {
    /// Returns a command for a node whose listeners use reserved loopback ports.
    pub fn build_command(name: &str, data_directory: &Path, controllers: &[&ScriptedController]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_voldrain"));
        command.args(["node", "run", "--name", name, "--data-dir"]).arg(data_directory);
        for flag in ["--replication-listen", "--nvme-listen"] {
            command.args([flag, &reserve_address().unwrap().to_string()]);
        }
        for controller in controllers {
            command.args(["--controllers", &controller.get_address().to_string()]);
        }
        command.env_remove("NOTIFY_SOCKET").stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn start(data_directory: &Path, controllers: &[&ScriptedController]) -> Self {
        Self::spawn(&mut Self::build_command("node-1", data_directory, controllers))
    }

    pub fn send_signal(&self, signal: Signal) {
        rustix::process::kill_process(Pid::from_raw(self.0.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        run_with_timeout(self.0.wait()).await.unwrap()
    }
}

pub struct ScriptedController {
    listener: TcpListener,
    pub credentials: Option<Credentials>,
}

impl ScriptedController {
    pub async fn bind() -> Self {
        Self { listener: TcpListener::bind(reserve_address().unwrap()).await.unwrap(), credentials: None }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.listener.local_addr().unwrap()
    }

    /// Returns the next stream that delivers a `Hello`, skipping attempts that the node has abandoned.
    pub async fn accept_stream(&self) -> NodeStream {
        loop {
            let (socket, _) = run_with_timeout(self.listener.accept()).await.unwrap();
            let Ok((stream, _)) = voldrain_transport::accept(socket, self.credentials.as_ref()).await else {
                continue;
            };
            if let Ok(mut messages) = voldrain_transport::open_control_stream(stream).await
                && let Some(Ok(NodeMessage::Hello(hello))) = run_with_timeout(messages.next()).await
            {
                return NodeStream { messages, hello };
            }
        }
    }
}

pub struct NodeStream {
    messages: MessageStream<NodeMessage, ControllerMessage>,
    pub hello: Hello,
}

impl NodeStream {
    pub async fn send_message(&mut self, message: ControllerMessage) {
        self.messages.send(message).await.unwrap();
    }

    /// Sends a snapshot without volumes to node 1.
    pub async fn send_empty_snapshot(&mut self, cluster: Uuid, revision: u64) {
        let update = Update { revision: StoreRevision(revision), ..Default::default() };
        self.send_message(ControllerMessage::Snapshot { cluster, node: NodeId(1), update }).await;
    }

    /// Returns `None` when the node has closed the stream.
    pub async fn receive_message(&mut self) -> Option<NodeMessage> {
        run_with_timeout(self.messages.next()).await?.ok()
    }

    /// Skips messages until `select` returns a value.
    pub async fn wait_for_message<T>(&mut self, mut select: impl FnMut(NodeMessage) -> Option<T>) -> T {
        run_with_timeout(async {
            loop {
                let message = self.receive_message().await.expect("the node closed the stream");
                if matches!(message, NodeMessage::Heartbeat(_)) {
                    // Fails if the node has exited behind the message that the caller waits for.
                    let _ = self
                        .messages
                        .send(ControllerMessage::Heartbeat {
                            revision: Default::default(),
                            lease_start: None,
                        })
                        .await;
                }
                if let Some(value) = select(message) {
                    return value;
                }
            }
        })
        .await
    }

    pub async fn wait_for_report(&mut self, mut is_expected: impl FnMut(&Report) -> bool) -> Report {
        self.wait_for_message(|message| match message {
            NodeMessage::Report(report) if is_expected(&report) => Some(report),
            _ => None,
        })
        .await
    }

    pub async fn wait_for_revision(&mut self, revision: u64) {
        self.wait_for_report(|report| report.applied_revision == StoreRevision(revision)).await;
    }

    pub async fn wait_for_shutdown_request(&mut self) {
        self.wait_for_message(|message| (message == NodeMessage::ShutdownRequested).then_some(())).await;
    }

    pub fn build_peer(&self, id: NodeId) -> Peer {
        let Hello { name, run, shard_count, replication_endpoint, nvme_endpoint, .. } = self.hello.clone();
        Peer {
            id,
            name,
            run,
            is_online: true,
            degradation: None,
            min_lease_revision: Default::default(),
            disks: Default::default(),
            shard_count,
            replication_endpoint,
            nvme_endpoint,
            tag: Default::default(),
        }
    }
}
