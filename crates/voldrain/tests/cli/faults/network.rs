//! Partitions a local cluster with TCP proxies. As in a real partition, bytes are held and arrive late.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::*;

pub const CONTROLLER: &str = "controller-0";
pub const NODES: [&str; 4] = ["node-0", "node-1", "node-2", "node-3"];

/// A daemon's name or a host's NQN.
type Machine = &'static str;
/// Returns the machine that has opened a connection, once its first bytes identify it.
type SourceFinder = Arc<dyn Fn(&[u8]) -> Option<Machine> + Send + Sync>;

#[derive(Clone, Default)]
pub struct Network {
    blocked_pairs: watch::Sender<BTreeSet<[Machine; 2]>>,
}

impl Network {
    /// Starts the fixture's cluster with a proxy on every link except the operator's.
    pub async fn start_fixture() -> (Self, Fixture) {
        let network = Self::default();
        let workspace = Workspace::with_cluster(&format!("--nodes {}", NODES.len())).await;
        let cluster = workspace.open_cluster();
        // A link's hello has the source's name, and a host's first command its NQN.
        let build_finder = |machines: &'static [Machine]| -> SourceFinder {
            Arc::new(|bytes| {
                let is_named =
                    |name: &Machine| bytes.windows(name.len()).any(|window| window == name.as_bytes());
                machines.iter().copied().find(is_named)
            })
        };
        let (find_node, find_host) = (build_finder(&NODES), build_finder(&[HOST_NQN, OTHER_HOST_NQN]));
        cluster.kill(&NODES).await.unwrap();
        let control_address = cluster.get_daemon(CONTROLLER).unwrap().addresses[1];
        for node in NODES {
            let addresses = &cluster.get_daemon(node).unwrap().addresses;
            let control =
                network.start_proxy(CONTROLLER, control_address, Arc::new(move |_| Some(node))).await;
            let replication = network.start_proxy(node, addresses[1], find_node.clone()).await;
            let nvme = network.start_proxy(node, addresses[2], find_host.clone()).await;
            let settings = toml::toml! {
                controllers = [control]
                replication_advertise = replication
                nvme_advertise = nvme
            };
            cluster.update_settings(node, settings).unwrap();
        }
        cluster.start(&NODES).await.unwrap();
        (network, Fixture::with_workspace(workspace).await)
    }

    /// Blocks both directions between each of `first` and each of `second`.
    pub fn block(&self, first: &[Machine], second: &[Machine]) {
        let pairs =
            first.iter().flat_map(|&one| second.iter().flat_map(move |&other| [[one, other], [other, one]]));
        self.blocked_pairs.send_modify(|blocked_pairs| blocked_pairs.extend(pairs));
    }

    /// Ends the partitions between daemons. Hosts stay cut off.
    pub fn reconnect_daemons(&self) {
        self.blocked_pairs
            .send_modify(|pairs| pairs.retain(|pair| pair.iter().any(|machine| machine.starts_with("nqn."))));
    }

    /// Returns the address of a new proxy for `address` on `destination`.
    async fn start_proxy(
        &self,
        destination: Machine,
        address: SocketAddr,
        find_source: SourceFinder,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (network, proxy_address) = (self.clone(), listener.local_addr().unwrap());
        tokio::spawn(async move {
            loop {
                let (client, _) = listener.accept().await.unwrap();
                tokio::spawn(network.clone().relay_connection(
                    client,
                    destination,
                    address,
                    find_source.clone(),
                ));
            }
        });
        proxy_address.to_string()
    }

    async fn relay_connection(
        self,
        mut client: TcpStream,
        destination: Machine,
        address: SocketAddr,
        find_source: SourceFinder,
    ) -> std::io::Result<()> {
        let mut server = TcpStream::connect(address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        // Only the exchange of versions passes before the source is known.
        let (source, mut first_bytes) = (std::sync::OnceLock::new(), Vec::new());
        let identify_source = |bytes: &[u8]| {
            if source.get().is_none() {
                first_bytes.extend(bytes);
                find_source(&first_bytes).inspect(|machine| _ = source.set(*machine));
            }
            Some([*source.get()?, destination])
        };
        tokio::select! {
            result = self.copy_bytes(client_reader, server_writer, identify_source) => result,
            result = self.copy_bytes(server_reader, client_writer, |_| Some([destination, *source.get()?])) => result,
        }
    }

    /// Copies until `reader` ends. Its end is held like its bytes.
    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        mut find_pair: impl FnMut(&[u8]) -> Option<[Machine; 2]>,
    ) -> std::io::Result<()> {
        let (mut buffer, mut blocked_pairs) = (vec![0; 64 << 10], self.blocked_pairs.subscribe());
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            if let Some(pair) = find_pair(&buffer[..length]) {
                drop(blocked_pairs.wait_for(|pairs| !pairs.contains(&pair)).await);
            }
            if length == 0 {
                return Ok(());
            }
            writer.write_all(&buffer[..length]).await?;
        }
    }
}
