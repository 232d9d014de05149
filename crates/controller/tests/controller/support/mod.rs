//! Controllers in the test's process, with emulated nodes.

pub mod emulated_node;
pub mod etcd;

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use voldrain_api::*;
use voldrain_cluster::reserve_address;
use voldrain_controller::{Controller, Settings};
use voldrain_transport::{CertificateAuthority, Identity};

use self::emulated_node::EmulatedNode;

pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const HOST_NQN: &str = "nqn.2014-08.org.example:host-0";
const CERTIFICATE_VALIDITY: Duration = Duration::from_secs(86_400);

/// Polls `condition` until it yields a value.
pub async fn wait_until<T>(description: &str, mut condition: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match condition().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timed out waiting for {description}"))
}

pub fn build_settings(data_directory: &Path) -> Settings {
    Settings {
        api_listen: Some(reserve_address().unwrap()),
        node_listen: Some(reserve_address().unwrap()),
        data_dir: Some(data_directory.into()),
        ..Settings::default()
    }
}

pub fn build_volume_spec(name: &str) -> VolumeSpec {
    VolumeSpec { name: name.to_owned(), size: Size(1 << 20), ..VolumeSpec::default() }
}

pub fn generate_authority() -> CertificateAuthority {
    CertificateAuthority::generate(CERTIFICATE_VALIDITY).unwrap()
}

pub fn issue_certificate(authority: &CertificateAuthority, identity: &str, directory: &Path) -> TlsFiles {
    let identity: Identity = identity.parse().unwrap();
    let certificate = authority.issue_certificate(&identity, &["127.0.0.1".to_owned()], CERTIFICATE_VALIDITY);
    certificate.unwrap().save(directory).unwrap()
}

/// Dropping it stops the controller as a crash does.
pub struct TestController {
    controller: Option<Controller>,
    pub api_address: SocketAddr,
    pub node_address: SocketAddr,
}

impl TestController {
    pub fn start(settings: Settings) -> anyhow::Result<Self> {
        let controller = run_outside_runtime(|| Controller::start(settings.build_config()?))?;
        Ok(Self {
            api_address: controller.api_address,
            node_address: controller.node_address,
            controller: Some(controller),
        })
    }

    pub fn stop(mut self) -> anyhow::Result<()> {
        let controller = self.controller.take().unwrap();
        run_outside_runtime(|| controller.stop())
    }

    pub fn has_failed(&self) -> bool {
        self.controller.as_ref().unwrap().has_failed()
    }
}

impl Drop for TestController {
    fn drop(&mut self) {
        let controller = self.controller.take();
        run_outside_runtime(|| drop(controller));
        [self.api_address, self.node_address].into_iter().for_each(wait_until_closed);
    }
}

/// A child process that another test is spawning holds a copy of every listener until its exec.
fn wait_until_closed(address: SocketAddr) {
    let start_time = Instant::now();
    let is_refused = |error: std::io::Error| error.kind() == ErrorKind::ConnectionRefused;
    while !TcpStream::connect(address).is_err_and(is_refused) {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "{address} still accepts connections");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn run_outside_runtime<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(operation).join().unwrap())
}

pub fn build_client(api_addresses: &[SocketAddr], tls: Option<TlsFiles>) -> Client {
    let scheme = if tls.is_some() { "https" } else { "http" };
    let endpoints = api_addresses.iter().map(|address| format!("{scheme}://{address}")).collect();
    Client::new(&ClientConfig { endpoints, tls, ..Default::default() }).unwrap()
}

pub async fn start_nodes(
    client: &Client,
    controllers: &[SocketAddr],
    node_count: usize,
) -> Vec<EmulatedNode> {
    let nodes = (0..node_count)
        .map(|index| EmulatedNode::start(&format!("node-{index}"), controllers, None))
        .collect();
    wait_for_online_nodes(client, node_count).await;
    nodes
}

pub async fn wait_for_online_nodes(client: &Client, node_count: usize) {
    let is_online =
        async || (client.get_cluster().await.ok()?.online_node_count == node_count as u64).then_some(());
    wait_until("the nodes to be online", is_online).await;
}

pub async fn assert_condition(client: &Client, condition: Condition) {
    let result = client.wait_until(&condition, TEST_TIMEOUT).await.unwrap();
    assert!(result.satisfied, "{condition:?} does not hold: {result:?}");
}

/// Creates `volume-0000` onward, attached to `HOST_NQN`, and returns their names once they are ready.
pub async fn create_volumes(client: &Client, volume_count: usize) -> Vec<String> {
    let names: Vec<_> = (0..volume_count).map(|index| format!("volume-{index:04}")).collect();
    let volumes = names.iter().enumerate().map(|(index, name)| VolumeSpec {
        hosts: Vec::from_iter((index < 100).then(|| HOST_NQN.to_owned())),
        ..build_volume_spec(name)
    });
    client.apply(&ApplyRequest { volumes: volumes.collect(), dry_run: false }).await.unwrap();
    assert_condition(client, Condition::VolumesReady { volumes: names.clone() }).await;
    names
}

/// One controller with the embedded store.
pub struct TestCluster {
    pub nodes: Vec<EmulatedNode>,
    pub controller: TestController,
    pub client: Client,
    pub directory: TempDir,
}

impl TestCluster {
    pub async fn start(node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let controller = TestController::start(build_settings(directory.path())).unwrap();
        let client = build_client(&[controller.api_address], None);
        let nodes = start_nodes(&client, &[controller.node_address], node_count).await;
        Self { nodes, controller, client, directory }
    }

    /// Kills the controller, runs `while_stopped` on its data directory, and starts it again.
    pub fn restart_controller(self, while_stopped: impl FnOnce(&Path)) -> Self {
        let settings = Settings {
            api_listen: Some(self.controller.api_address),
            node_listen: Some(self.controller.node_address),
            ..build_settings(self.directory.path())
        };
        drop(self.controller);
        while_stopped(self.directory.path());
        Self { controller: TestController::start(settings).unwrap(), ..self }
    }

    /// Sends a request as given, and returns the status code and the body.
    pub async fn send_raw(&self, request_line: &str, headers: &[&str], body: &str) -> (u16, String) {
        let stream = tokio::net::TcpStream::connect(self.controller.api_address).await.unwrap();
        send_raw_request(stream, request_line, headers, body).await
    }
}

/// Adds `Host` and `Content-Length` unless `headers` has them.
pub async fn send_raw_request(
    mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin,
    request_line: &str,
    headers: &[&str],
    body: &str,
) -> (u16, String) {
    let mut lines: Vec<_> = headers.iter().map(ToString::to_string).collect();
    for (name, value) in [("Host", "localhost".to_owned()), ("Content-Length", body.len().to_string())] {
        if !headers.iter().any(|header| header.starts_with(name)) {
            lines.push(format!("{name}: {value}"));
        }
    }
    let request =
        format!("{request_line} HTTP/1.1\r\nConnection: close\r\n{}\r\n\r\n{body}", lines.join("\r\n"));
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}
