//! The agent against a fake sysfs tree and the production discovery controller.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use std::{fs, io};

use clap::Parser;
use tempfile::TempDir;
use tokio::task::JoinSet;
use uuid::Uuid;
use voldrain_host_agent::{Agent, Kernel, RunArgs, Settings, Sysfs, list_volumes};
use voldrain_nvme::auth::Secret;
use voldrain_nvme::codec::{encode_namespace_list, encode_namespace_uuid, identify_kind, log_id};
use voldrain_nvme_fixture::{HOST_NQN, SUBSYSTEM_NQN, SocketCluster};
const OLD_SECRET: &str = "DHHC-1:00:old:";

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    args: RunArgs,
}

/// Creates controllers in a directory, each named after its port.
#[derive(Clone)]
struct FakeKernel {
    root: Arc<TempDir>,
    connect_lines: Arc<Mutex<Vec<String>>>,
    network: Arc<(Mutex<FakeNetwork>, Condvar)>,
}

/// Nodes are identified by their ports.
#[derive(Default)]
struct FakeNetwork {
    silent_ports: HashSet<u16>,
    keep_alive_counts: HashMap<u16, usize>,
    aborted_ports: Vec<u16>,
    /// The controller and the dwords of each Set Features command.
    features: Vec<(String, [u32; 6])>,
    /// The NSID and UUID of a namespace that every node lists, and that the kernel has not added.
    ignored_namespace: Option<(u32, Uuid)>,
    /// What every node's log of detached namespaces lists.
    detached_nsids: Vec<u32>,
    log_read_count: usize,
    accepts_secret: bool,
    /// The ID of a new controller at each port.
    controller_ids: HashMap<u16, u16>,
}

fn write_attributes(directory: &Path, attributes: &[(&str, &str)]) {
    fs::create_dir_all(directory).unwrap();
    attributes
        .iter()
        .for_each(|(name, value)| fs::write(directory.join(name), format!("{value}\n")).unwrap());
}

impl FakeKernel {
    fn new() -> Self {
        let kernel = Self {
            root: Arc::new(TempDir::new().unwrap()),
            connect_lines: Arc::default(),
            network: Arc::default(),
        };
        fs::create_dir_all(kernel.root.path().join("class/nvme")).unwrap();
        kernel
    }

    fn get_directory(&self, port: u16) -> PathBuf {
        self.root.path().join(format!("class/nvme/nvme{port}"))
    }

    /// Each of `paths` is an NSID and its ANA state.
    fn add_controller(&self, port: u16, subsystem_nqn: &str, state: &str, paths: &[(u32, &str)]) {
        let staging = self.root.path().join(format!("staging-{port}"));
        write_attributes(
            &staging,
            &[
                ("transport", "tcp"),
                ("address", &format!("traddr=127.0.0.1,trsvcid={port},src_addr=127.0.0.1")),
                ("hostnqn", HOST_NQN),
                ("subsysnqn", subsystem_nqn),
                ("model", if subsystem_nqn == SUBSYSTEM_NQN { "voldrain    " } else { "Linux" }),
                ("state", state),
                ("delete_controller", ""),
                ("rescan_controller", ""),
                ("dhchap_secret", OLD_SECRET),
            ],
        );
        if let Some(id) = self.update_network(|network| network.controller_ids.get(&port).copied()) {
            write_attributes(&staging, &[("cntlid", &id.to_string())]);
        }
        for (nsid, ana_state) in paths {
            write_attributes(
                &staging.join(format!("nvme0c{port}n{}", nsid + 10)),
                &[
                    ("nsid", &nsid.to_string()),
                    ("uuid", &format!("uuid-{nsid}")),
                    ("size", "2048"),
                    ("ana_state", ana_state),
                ],
            );
        }
        fs::rename(staging, self.get_directory(port)).unwrap();
    }

    fn read_attribute(&self, port: u16, name: &str) -> String {
        fs::read_to_string(self.get_directory(port).join(name)).unwrap().trim().into()
    }

    fn is_deleted(&self, port: u16) -> bool {
        self.read_attribute(port, "delete_controller") == "1"
    }

    /// Writes a secret file and returns the secret and the flag that names the file.
    fn create_secret(&self) -> (String, String) {
        let (secret, path) = (Secret::from_key([1; 32]).to_text(), self.root.path().join("secret"));
        fs::write(&path, format!("{secret}\r\n")).unwrap();
        (secret, format!("--secret-file={}", path.display()))
    }

    fn update_network<T>(&self, update: impl FnOnce(&mut FakeNetwork) -> T) -> T {
        let result = update(&mut self.network.0.lock().unwrap());
        self.network.1.notify_all();
        result
    }

    fn set_path_attribute(&self, port: u16, nsid: u32, name: &str, value: &str) {
        let directory = self.get_directory(port).join(format!("nvme0c{port}n{}", nsid + 10));
        write_attributes(&directory, &[(name, value)]);
    }

    fn set_ana_state(&self, port: u16, nsid: u32, state: &str) {
        self.set_path_attribute(port, nsid, "ana_state", state);
    }

    /// Waits for four more Keep Alives on `port`, in which time a silent node is checked many times.
    async fn wait_for_keep_alives(&self, port: u16) {
        let get_count =
            || self.update_network(|network| network.keep_alive_counts.get(&port).copied().unwrap_or(0));
        let expected_count = get_count() + 4;
        wait_until(|| get_count() >= expected_count).await;
    }

    /// Waits for four more reads of the log of detached namespaces, which take as many passes for one live controller.
    async fn wait_for_queries(&self) {
        let get_count = || self.update_network(|network| network.log_read_count);
        let expected_count = get_count() + 4;
        wait_until(|| get_count() >= expected_count).await;
    }

    fn get_aborted_ports(&self) -> Vec<u16> {
        self.update_network(|network| network.aborted_ports.clone())
    }

    fn get_sysfs(&self) -> Sysfs {
        Sysfs::new(self.root.path())
    }

    fn parse_args(&self, flags: &[&str]) -> anyhow::Result<RunArgs> {
        let mut base = vec!["run", "--nvme-dir", self.root.path().to_str().unwrap()];
        if !flags.iter().any(|flag| flag.starts_with("--removal-delay")) {
            base.push("--removal-delay=0s");
        }
        Ok(CommandLine::try_parse_from(base.iter().chain(flags))?.args)
    }

    fn load_settings(&self, flags: &[&str]) -> anyhow::Result<Settings> {
        Settings::load(self.parse_args(flags)?)
    }

    /// The agent stops when the returned set is dropped.
    fn start_agent(&self, seed_port: u16, flags: &[&str]) -> JoinSet<anyhow::Result<()>> {
        fs::write(self.root.path().join("hostnqn"), format!("\u{feff}{HOST_NQN}\r\n\r\n")).unwrap();
        let discovery = format!("--discovery=127.0.0.1:{seed_port}");
        let settings = self.load_settings(&[&[discovery.as_str()], flags].concat()).unwrap();
        JoinSet::from_iter([Agent::new(settings, self.get_sysfs(), self.clone()).unwrap().run()])
    }
}

impl Kernel for FakeKernel {
    fn connect_controller(&self, line: &str) -> io::Result<()> {
        self.connect_lines.lock().unwrap().push(line.into());
        if line.ends_with(",duplicate_connect") {
            return Err(io::Error::other("the test adds a second controller itself"));
        }
        let options: HashMap<_, _> = line.split(',').filter_map(|option| option.split_once('=')).collect();
        self.add_controller(options["trsvcid"].parse().unwrap(), options["nqn"], "live", &[]);
        Ok(())
    }

    fn accepts_secret(&self) -> bool {
        self.update_network(|network| network.accepts_secret)
    }

    fn read_log_page(&self, _controller: &str, log_id: u8) -> io::Result<Vec<u8>> {
        assert_eq!(log_id, log_id::DETACHED_NAMESPACES);
        self.update_network(|network| {
            network.log_read_count += 1;
            Ok(encode_namespace_list(network.detached_nsids.clone()))
        })
    }

    fn read_volume_name(&self, controller: &str, nsid: u32) -> io::Result<String> {
        assert_eq!(self.read_attribute(controller["nvme".len()..].parse().unwrap(), "state"), "live");
        Ok(format!("volume-{nsid}"))
    }

    fn identify(&self, _controller: &str, kind: u8, _nsid: u32) -> io::Result<Vec<u8>> {
        let namespace = self.update_network(|network| network.ignored_namespace);
        Ok(match kind {
            identify_kind::ACTIVE_NAMESPACES => encode_namespace_list(namespace.map(|(nsid, _)| nsid)),
            _ => encode_namespace_uuid(namespace.unwrap().1),
        })
    }

    fn send_keep_alive(&self, controller: &str) -> io::Result<()> {
        let port = controller["nvme".len()..].parse().unwrap();
        let mut network = self.network.0.lock().unwrap();
        *network.keep_alive_counts.entry(port).or_default() += 1;
        // The timeout lets the runtime of a failed test shut down.
        drop(self.network.1.wait_timeout_while(network, Duration::from_secs(60), |network| {
            network.silent_ports.contains(&port)
        }));
        Ok(())
    }

    fn set_feature(&self, controller: &str, dwords: [u32; 6]) -> io::Result<()> {
        self.update_network(|network| network.features.push((controller.into(), dwords)));
        Ok(())
    }

    fn abort_connections(&self, address: SocketAddr) -> io::Result<usize> {
        write_attributes(&self.get_directory(address.port()), &[("state", "connecting")]);
        self.update_network(|network| {
            network.silent_ports.remove(&address.port());
            network.aborted_ports.push(address.port());
        });
        Ok(3)
    }
}

async fn wait_until(is_done: impl Fn() -> bool) {
    let wait = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("condition not reached");
}

/// Returns four nodes and their ports, with volume 1 on the first two.
async fn start_cluster() -> (SocketCluster, Vec<u16>, FakeKernel) {
    let cluster = SocketCluster::start(4).await.unwrap();
    cluster.update_cluster(|cluster| cluster.add_volume(1, &[0, 1], 4096));
    let ports = cluster.endpoints.iter().map(|endpoint| endpoint.port).collect();
    (cluster, ports, FakeKernel::new())
}

#[tokio::test]
async fn each_discovered_node_is_connected_once_with_the_recommended_options() {
    let (cluster, ports, kernel) = start_cluster().await;
    let host_id = "0d9f5a1c-6d5e-4c0b-9d65-1f0a2b3c4d5e";
    fs::write(kernel.root.path().join("hostid"), host_id).unwrap();
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| ports[..2].iter().all(|port| kernel.get_directory(*port).exists())).await;
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 1, 2]));
    wait_until(|| kernel.get_directory(ports[2]).exists()).await;

    let expected_line = format!(
        "nqn={SUBSYSTEM_NQN},transport=tcp,traddr=127.0.0.1,trsvcid={},hostnqn={HOST_NQN},hostid={host_id},\
         ctrl_loss_tmo=-1,reconnect_delay=1,keep_alive_tmo=10,nr_io_queues=2",
        ports[2]
    );
    assert_eq!(kernel.connect_lines.lock().unwrap()[2..], [expected_line]);
}

#[tokio::test]
async fn agent_with_all_its_paths_declares_its_address_on_each_of_them() {
    let (_cluster, ports, kernel) = start_cluster().await;
    ports[..2].iter().for_each(|port| kernel.add_controller(*port, SUBSYSTEM_NQN, "live", &[]));
    let _agent = kernel.start_agent(ports[0], &[]);
    let dwords = voldrain_nvme::codec::feature::encode_source_address([127, 0, 0, 1].into());
    wait_until(|| {
        let features = &kernel.network.0.lock().unwrap().features;
        ports[..2].iter().all(|port| features.contains(&(format!("nvme{port}"), dwords)))
    })
    .await;
}

#[tokio::test]
async fn host_id_of_a_connect_that_outlived_the_previous_agent_is_adopted() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let host_id = "766f6c64-726e-8c0b-9d65-1f0a2b3c4d5e";
    // The test's runtime has one thread, so the agent's first pass follows these lines.
    let _agent = kernel.start_agent(ports[0], &[]);
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[]);
    write_attributes(&kernel.get_directory(ports[0]), &[("hostid", host_id)]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
    let lines = kernel.connect_lines.lock().unwrap();
    assert!(lines[0].contains(&format!("hostid={host_id},")), "{lines:?}");
}

#[tokio::test]
async fn silent_node_is_never_passed_to_the_kernel() {
    let (cluster, ports, kernel) = start_cluster().await;
    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.update_cluster(|cluster| {
        cluster.endpoints[2].port = silent_listener.local_addr().unwrap().port();
        cluster.set_replicas(1, &[0, 2]);
    });
    let _agent = kernel.start_agent(ports[0], &[]);
    let _stream = silent_listener.accept().await.unwrap();
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 2, 3]));
    wait_until(|| kernel.get_directory(ports[0]).exists() && kernel.get_directory(ports[3]).exists()).await;
    assert_eq!(kernel.connect_lines.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn unlisted_controller_is_removed_only_if_no_namespace_needs_it() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized"), (3, "inaccessible")]);
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "connecting", &[(1, "inaccessible"), (4, "inaccessible")]);
    // Unlisted controllers are considered in port order, so the removable one comes last. The
    // agent also tries them for discovery, so the test must own their ports.
    let mut spare_nodes = SocketCluster::start(5).await.unwrap();
    spare_nodes.endpoints.sort_by_key(|endpoint| endpoint.port);
    let [last_path, serving, beside_dead, foreign, removable] =
        std::array::from_fn(|index| spare_nodes.endpoints[index].port);
    kernel.add_controller(
        last_path,
        SUBSYSTEM_NQN,
        "connecting",
        &[(1, "inaccessible"), (2, "inaccessible")],
    );
    kernel.add_controller(serving, SUBSYSTEM_NQN, "live", &[(3, "optimized")]);
    kernel.add_controller(beside_dead, SUBSYSTEM_NQN, "live", &[(4, "inaccessible")]);
    kernel.add_controller(foreign, "nqn.2014-08.org.example:other", "live", &[]);
    kernel.add_controller(removable, SUBSYSTEM_NQN, "connecting", &[(1, "optimized")]);

    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.is_deleted(removable)).await;
    for port in [ports[0], ports[1], last_path, serving, beside_dead, foreign] {
        assert!(!kernel.is_deleted(port));
    }
}

#[tokio::test]
async fn controllers_are_rescanned_once_an_old_namespace_has_left_the_last_of_them() {
    let (_cluster, [serving_port, other_port], kernel) = start_serving_cluster().await;
    let _agent = kernel.start_agent(serving_port, &[]);
    let remove_path = |port: u16| {
        let entries =
            std::fs::read_dir(kernel.get_directory(port)).unwrap().map(|entry| entry.unwrap().path());
        entries.filter(|path| path.is_dir()).for_each(|path| std::fs::remove_dir_all(path).unwrap());
    };
    let is_rescanned = |port: u16| kernel.read_attribute(port, "rescan_controller") == "1";
    kernel.wait_for_keep_alives(serving_port).await;
    remove_path(other_port);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(!is_rescanned(serving_port) && !is_rescanned(other_port));
    remove_path(serving_port);
    wait_until(|| is_rescanned(serving_port) && is_rescanned(other_port)).await;
}

#[tokio::test]
async fn restarted_agent_discovers_through_connected_nodes_when_its_endpoint_has_no_path() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    let _agent = kernel.start_agent(ports[3], &[]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
    assert_eq!(kernel.connect_lines.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn agent_without_endpoints_discovers_through_connected_nodes() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    let mut args = kernel.parse_args(&["--discovery=localhost", "--host-nqn", HOST_NQN]).unwrap();
    args.discovery.clear();
    let settings = Settings::load(args).unwrap();
    let agent = Agent::new(settings, kernel.get_sysfs(), kernel.clone()).unwrap();
    let _agent = JoinSet::from_iter([agent.run()]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
}

#[tokio::test]
async fn host_that_was_deleted_and_created_again_is_connected_to_its_new_subsystem() {
    let (cluster, ports, kernel) = start_cluster().await;
    let _agent = kernel.start_agent(ports[0], &[&format!("--discovery=127.0.0.1:{}", ports[3])]);
    wait_until(|| ports[..2].iter().all(|port| kernel.get_directory(*port).exists())).await;
    cluster.update_cluster(|cluster| {
        cluster.remove_volume(1);
        cluster.recreate_host();
        cluster.add_volume(2, &[3, 2], 4096);
    });
    wait_until(|| kernel.get_directory(ports[2]).exists()).await;
    assert_eq!(kernel.read_attribute(ports[2], "subsysnqn"), format!("{SUBSYSTEM_NQN}-2"));
}

#[tokio::test]
async fn secret_from_the_file_reaches_new_and_existing_controllers() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let (secret, secret_flag) = kernel.create_secret();
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[]);
    let _agent = kernel.start_agent(ports[0], &["--digests", &secret_flag]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
    assert!(
        kernel.connect_lines.lock().unwrap()[0]
            .ends_with(&format!(",hdr_digest,data_digest,dhchap_secret={secret}"))
    );
    wait_until(|| kernel.read_attribute(ports[0], "dhchap_secret") == secret).await;
}

#[tokio::test]
async fn unchanged_secret_starts_no_reauthentication() {
    let (_cluster, mut ports, kernel) = start_cluster().await;
    let (secret, secret_flag) = kernel.create_secret();
    // Controllers are updated in port order.
    ports[..2].sort_unstable();
    ports[..2].iter().for_each(|port| kernel.add_controller(*port, SUBSYSTEM_NQN, "live", &[]));
    write_attributes(&kernel.get_directory(ports[0]), &[("dhchap_secret", &secret)]);
    let _agent = kernel.start_agent(ports[0], &[&secret_flag]);
    wait_until(|| kernel.read_attribute(ports[1], "dhchap_secret") == secret).await;
    // The agent would write no line end.
    assert!(
        fs::read_to_string(kernel.get_directory(ports[0]).join("dhchap_secret")).unwrap().ends_with('\n')
    );
}

#[tokio::test]
async fn controller_of_a_silent_node_gets_the_secret_only_once_it_reconnects() {
    let (cluster, ports, kernel) = start_cluster().await;
    let (secret, secret_flag) = kernel.create_secret();
    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_port = silent_listener.local_addr().unwrap().port();
    cluster.update_cluster(|cluster| {
        cluster.endpoints[1].port = silent_port;
        cluster.set_replicas(1, &[0, 1]);
    });
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[]);
    kernel.add_controller(silent_port, SUBSYSTEM_NQN, "live", &[]);
    let _agent = kernel.start_agent(ports[0], &[&secret_flag]);
    wait_until(|| kernel.read_attribute(ports[0], "dhchap_secret") == secret).await;
    assert_eq!(kernel.read_attribute(silent_port, "dhchap_secret"), OLD_SECRET);

    write_attributes(&kernel.get_directory(silent_port), &[("state", "connecting")]);
    wait_until(|| kernel.read_attribute(silent_port, "dhchap_secret") == secret).await;
}

#[tokio::test]
async fn controller_that_stays_resetting_is_removed_unless_it_holds_a_last_path() {
    let (cluster, mut ports, kernel) = start_cluster().await;
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 1, 2, 3]));
    ports.sort_unstable();
    let [live, connecting, last_path, removable] = ports[..].try_into().unwrap();
    kernel.add_controller(live, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(connecting, SUBSYSTEM_NQN, "connecting", &[(1, "inaccessible")]);
    kernel.add_controller(last_path, SUBSYSTEM_NQN, "resetting", &[(1, "inaccessible"), (2, "optimized")]);
    kernel.add_controller(removable, SUBSYSTEM_NQN, "resetting", &[(1, "optimized")]);

    let _agent = kernel.start_agent(live, &[&kernel.create_secret().1]);
    wait_until(|| kernel.is_deleted(removable)).await;
    assert_eq!([live, connecting, last_path].map(|port| kernel.is_deleted(port)), [false; 3]);
    // The write would block until the reset ends.
    assert_eq!(kernel.read_attribute(last_path, "dhchap_secret"), OLD_SECRET);

    fs::rename(kernel.get_directory(removable), kernel.root.path().join("deleted")).unwrap();
    wait_until(|| kernel.get_directory(removable).exists()).await;
}

#[tokio::test]
async fn controller_without_a_secret_is_replaced_unless_it_holds_a_last_path() {
    let (_cluster, mut ports, kernel) = start_cluster().await;
    ports[..2].sort_unstable();
    let [last_path, replaceable] = ports[..2].try_into().unwrap();
    kernel.add_controller(last_path, SUBSYSTEM_NQN, "live", &[(1, "inaccessible"), (2, "optimized")]);
    kernel.add_controller(replaceable, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    for port in [last_path, replaceable] {
        write_attributes(&kernel.get_directory(port), &[("dhchap_secret", "none")]);
    }
    let _agent = kernel.start_agent(last_path, &[&kernel.create_secret().1]);
    wait_until(|| kernel.is_deleted(replaceable)).await;
    assert!(!kernel.is_deleted(last_path));
    // The kernel would refuse the write.
    assert_eq!(kernel.read_attribute(last_path, "dhchap_secret"), "none");
}

#[test]
fn invalid_settings_name_the_cause() {
    let kernel = FakeKernel::new();
    let secret_path = kernel.root.path().join("secret");
    fs::write(&secret_path, "hunter2").unwrap();
    let describe_error = |flags: &[&str]| format!("{:#}", kernel.load_settings(flags).unwrap_err());
    assert!(describe_error(&["--discovery=a"]).contains("hostnqn"));
    assert!(describe_error(&["--discovery=a:b", "--host-nqn=n"]).contains("invalid port"));
    assert!(describe_error(&["--discovery=a,[::1]:5,::1", "--host-nqn=n,hostid=1"]).contains("comma"));
    let message =
        describe_error(&["--discovery=a", "--host-nqn=n", "--secret-file", secret_path.to_str().unwrap()]);
    assert!(message.contains("DHHC-1") && !message.contains("hunter2"), "{message}");
}

#[test]
fn kernel_without_native_multipath_is_refused() {
    let kernel = FakeKernel::new();
    let parameters = kernel.root.path().join("module/nvme_core/parameters");
    assert!(kernel.get_sysfs().check_multipath().unwrap_err().to_string().contains("modprobe"));
    write_attributes(&parameters, &[("multipath", "N")]);
    assert!(kernel.get_sysfs().check_multipath().unwrap_err().to_string().contains("nvme_core.multipath=Y"));
    write_attributes(&parameters, &[("multipath", "Y")]);
    kernel.get_sysfs().check_multipath().unwrap();
}

#[test]
fn listing_maps_names_to_multipath_devices_and_skips_other_storage() {
    let kernel = FakeKernel::new();
    kernel.add_controller(1, SUBSYSTEM_NQN, "connecting", &[(1, "optimized"), (2, "optimized")]);
    kernel.add_controller(2, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(3, "nqn.2014-08.org.example:other", "live", &[(3, "optimized")]);
    write_attributes(&kernel.get_directory(4), &[("transport", "pcie")]);

    let volumes = list_volumes(&kernel.get_sysfs(), &kernel).unwrap();
    let summaries: Vec<_> = (volumes.iter())
        .map(|volume| (volume.name.as_deref(), volume.device.as_str(), volume.size_bytes, volume.paths.len()))
        .collect();
    assert_eq!(
        summaries,
        [(None, "/dev/nvme0n12", 1 << 20, 1), (Some("volume-1"), "/dev/nvme0n11", 1 << 20, 2)]
    );
}

/// Namespace 1 is served by the first of the two nodes, and namespace 2 by the second.
async fn start_serving_cluster() -> (SocketCluster, [u16; 2], FakeKernel) {
    let (cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized"), (2, "inaccessible")]);
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "live", &[(1, "inaccessible"), (2, "optimized")]);
    (cluster, [ports[0], ports[1]], kernel)
}

#[tokio::test]
async fn silent_node_is_aborted_only_once_another_node_serves_its_volume() {
    let (_cluster, [silent_port, other_port], kernel) = start_serving_cluster().await;
    kernel.update_network(|network| network.silent_ports.insert(silent_port));
    let _agent = kernel.start_agent(other_port, &[]);
    kernel.set_ana_state(other_port, 1, "non-optimized");
    kernel.wait_for_keep_alives(other_port).await;
    assert_eq!(kernel.get_aborted_ports(), [0_u16; 0]);
    assert_eq!(kernel.update_network(|network| network.keep_alive_counts[&silent_port]), 1);

    kernel.set_ana_state(other_port, 1, "optimized");
    wait_until(|| !kernel.get_aborted_ports().is_empty()).await;
    kernel.wait_for_keep_alives(other_port).await;
    assert_eq!(kernel.get_aborted_ports(), [silent_port]);
}

#[tokio::test]
async fn silent_node_is_aborted_although_it_still_serves_another_volume() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized"), (2, "optimized")]);
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "live", &[(1, "optimized"), (2, "inaccessible")]);
    kernel.update_network(|network| network.silent_ports.insert(ports[0]));
    let started_at = std::time::Instant::now();
    let _agent = kernel.start_agent(ports[1], &[]);
    wait_until(|| !kernel.get_aborted_ports().is_empty()).await;
    assert!(started_at.elapsed() >= Duration::from_millis(400), "the abort preceded the silence threshold");
    assert_eq!(kernel.get_aborted_ports(), [ports[0]]);
}

#[tokio::test]
async fn node_that_answers_is_not_aborted_while_two_paths_are_optimized() {
    let (_cluster, [old_port, new_port], kernel) = start_serving_cluster().await;
    kernel.set_ana_state(new_port, 1, "optimized");
    let _agent = kernel.start_agent(old_port, &[]);
    kernel.wait_for_keep_alives(old_port).await;
    assert_eq!(kernel.get_aborted_ports(), [0_u16; 0]);
}

#[tokio::test]
async fn optimized_path_of_a_silent_or_reconnecting_node_supersedes_no_other() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(ports[2], SUBSYSTEM_NQN, "connecting", &[(1, "optimized")]);
    kernel.add_controller(ports[3], SUBSYSTEM_NQN, "live", &[(2, "optimized")]);
    kernel.update_network(|network| network.silent_ports.extend(&ports[..2]));
    let _agent = kernel.start_agent(ports[0], &[]);
    kernel.wait_for_keep_alives(ports[3]).await;
    kernel.update_network(|network| network.silent_ports.clear());
    assert_eq!(kernel.get_aborted_ports(), [0_u16; 0]);
}

#[tokio::test]
async fn controllers_are_rescanned_once_an_old_size_has_left_the_last_path() {
    let (_cluster, ports, kernel) = start_serving_cluster().await;
    let _agent = kernel.start_agent(ports[0], &[]);
    kernel.wait_for_keep_alives(ports[0]).await;
    ports.iter().for_each(|port| kernel.set_path_attribute(*port, 1, "size", "4096"));
    wait_until(|| ports.iter().all(|port| kernel.read_attribute(*port, "rescan_controller") == "1")).await;
}

#[tokio::test]
async fn unreachable_controller_is_removed_only_if_it_holds_a_former_attachment_and_no_last_path() {
    let (cluster, mut ports, kernel) = start_cluster().await;
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 1, 2, 3]));
    ports.sort_unstable();
    let [live, still_attached, last_path, removable] = ports[..].try_into().unwrap();
    let uuid = Uuid::from_u128(7);
    kernel.add_controller(live, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(still_attached, SUBSYSTEM_NQN, "connecting", &[(2, "optimized")]);
    kernel.add_controller(last_path, SUBSYSTEM_NQN, "connecting", &[(3, "inaccessible"), (4, "optimized")]);
    kernel.add_controller(
        removable,
        SUBSYSTEM_NQN,
        "connecting",
        &[(1, "inaccessible"), (3, "inaccessible")],
    );
    for port in [last_path, removable] {
        kernel.set_path_attribute(port, 3, "uuid", &uuid.to_string());
    }
    kernel.update_network(|network| network.ignored_namespace = Some((5, uuid)));
    let _agent = kernel.start_agent(live, &[]);
    wait_until(|| kernel.is_deleted(removable)).await;
    assert_eq!([live, still_attached, last_path].map(|port| kernel.is_deleted(port)), [false; 3]);
}

/// Attaches volume 3 again as NSID 5 and detaches volume 2, while a node in `state` keeps the paths `nsids`.
/// Returns whether the agent removes that node's controller.
async fn is_outdated_controller_removed(state: &str, nsids: &[u32]) -> bool {
    let (cluster, ports, kernel) = start_cluster().await;
    cluster.update_cluster(|cluster| {
        (2..=3).for_each(|nsid| cluster.add_volume(nsid, &[0, 1, 2, 3], 4096));
        cluster.remove_volume(2);
        cluster.reattach_volume(3, 5);
    });
    let [live, outdated] = ports[..2].try_into().unwrap();
    let uuid = Uuid::from_u128(7);
    kernel.add_controller(live, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    let paths = Vec::from_iter(nsids.iter().map(|nsid| (*nsid, "inaccessible")));
    kernel.add_controller(outdated, SUBSYSTEM_NQN, state, &paths);
    kernel.set_path_attribute(outdated, 3, "uuid", &uuid.to_string());
    kernel.update_network(|network| {
        (network.ignored_namespace, network.detached_nsids) = (Some((5, uuid)), vec![2])
    });
    let _agent = kernel.start_agent(live, &[]);
    tokio::time::timeout(Duration::from_secs(20), wait_until(|| kernel.is_deleted(outdated))).await.is_ok()
}

#[tokio::test]
async fn former_attachment_is_removed_beside_a_detached_volume() {
    assert!(is_outdated_controller_removed("connecting", &[3]).await, "NSID 3 alone is not removed");
    assert!(
        is_outdated_controller_removed("connecting", &[2, 3]).await,
        "the path of detached NSID 2 keeps the former attachment"
    );
}

#[tokio::test]
async fn former_attachment_is_removed_from_a_live_standby() {
    assert!(
        is_outdated_controller_removed("live", &[3]).await,
        "a live standby path keeps the former attachment"
    );
}

#[tokio::test]
async fn new_address_of_a_node_is_connected_only_once_the_former_one_is_dead() {
    let (cluster, ports, kernel) = start_cluster().await;
    // It stands for the former address of node 1, whose first controller ID is 2. It never answers.
    let former_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let former_port = former_listener.local_addr().unwrap().port();
    kernel.add_controller(former_port, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    write_attributes(&kernel.get_directory(former_port), &[("cntlid", "2")]);
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.get_directory(ports[0]).exists()).await;
    cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 1, 2]));
    wait_until(|| kernel.get_directory(ports[2]).exists()).await;
    assert!(!kernel.get_directory(ports[1]).exists());

    write_attributes(&kernel.get_directory(former_port), &[("state", "connecting")]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
}

/// Makes node 1 advertise the port of node 3, while node 0 still lists the former one. Both ports answer.
fn change_address_beside_outdated_log(cluster: &SocketCluster) {
    cluster.update_cluster(|cluster| {
        cluster.isolated_nodes.insert(0);
        cluster.endpoints[1] = cluster.endpoints[3].clone();
        cluster.set_replicas(1, &[0, 1, 2]);
    });
}

#[tokio::test]
async fn new_address_is_not_connected_beside_a_live_one_that_an_outdated_log_lists() {
    let (cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "live", &[(1, "inaccessible")]);
    write_attributes(&kernel.get_directory(ports[1]), &[("cntlid", "2")]);
    change_address_beside_outdated_log(&cluster);
    let _agent = kernel.start_agent(ports[0], &[&format!("--discovery=127.0.0.1:{}", ports[1])]);
    wait_until(|| kernel.get_directory(ports[2]).exists()).await;
    kernel.wait_for_queries().await;
    kernel.wait_for_queries().await;
    assert!(!kernel.get_directory(ports[3]).exists());
}

#[tokio::test]
async fn node_that_is_listed_at_two_addresses_is_connected_at_one() {
    let (cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "inaccessible")]);
    kernel.update_network(|network| network.controller_ids.extend([(ports[1], 2), (ports[3], 2)]));
    change_address_beside_outdated_log(&cluster);
    let _agent = kernel.start_agent(ports[0], &[&format!("--discovery=127.0.0.1:{}", ports[1])]);
    let count_controllers =
        || [1, 3].iter().filter(|index| kernel.get_directory(ports[**index]).exists()).count();
    wait_until(|| kernel.get_directory(ports[2]).exists() && count_controllers() > 0).await;
    kernel.wait_for_queries().await;
    kernel.wait_for_queries().await;
    assert_eq!(count_controllers(), 1);
}

#[tokio::test]
async fn unreachable_controller_is_removed_once_its_only_namespace_is_known_to_be_detached() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(ports[1], SUBSYSTEM_NQN, "connecting", &[(1, "inaccessible"), (2, "optimized")]);
    let _agent = kernel.start_agent(ports[0], &["--removal-delay=1h"]);
    kernel.wait_for_queries().await;
    assert!(!kernel.is_deleted(ports[1]));
    kernel.update_network(|network| network.detached_nsids = vec![2]);
    wait_until(|| kernel.is_deleted(ports[1])).await;
}

#[tokio::test]
async fn outdated_target_is_disconnected_only_for_a_later_attachment_and_until_that_has_a_device() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let ([current, outdated], uuid) = (ports[..2].try_into().unwrap(), Uuid::from_u128(7));
    kernel.add_controller(current, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(outdated, SUBSYSTEM_NQN, "live", &[(1, "inaccessible"), (3, "optimized")]);
    kernel.set_path_attribute(outdated, 3, "uuid", &uuid.to_string());
    kernel.update_network(|network| network.detached_nsids = vec![3]);
    let _agent = kernel.start_agent(current, &[]);
    kernel.wait_for_queries().await;
    assert!(!kernel.is_deleted(outdated));

    let attached_at = std::time::Instant::now();
    kernel.update_network(|network| network.ignored_namespace = Some((5, uuid)));
    wait_until(|| kernel.is_deleted(outdated)).await;
    fs::rename(kernel.get_directory(outdated), kernel.root.path().join("deleted")).unwrap();
    // The fake kernel never adds NSID 5, so only the timeout ends the wait.
    wait_until(|| kernel.get_directory(outdated).exists()).await;
    assert!(attached_at.elapsed() >= Duration::from_secs(4));
}

#[tokio::test]
async fn hung_controller_with_a_last_path_is_removed_once_a_second_one_has_that_path() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let [live, hung, second] = ports[..3].try_into().unwrap();
    kernel.add_controller(live, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(hung, SUBSYSTEM_NQN, "resetting", &[(2, "optimized")]);
    let _agent = kernel.start_agent(live, &[&kernel.create_secret().1]);
    wait_until(|| !kernel.connect_lines.lock().unwrap().is_empty()).await;
    let line = kernel.connect_lines.lock().unwrap()[0].clone();
    assert!(line.contains(&format!("trsvcid={hung},")) && line.ends_with(",duplicate_connect"), "{line}");
    assert!(!kernel.is_deleted(hung));

    kernel.add_controller(second, SUBSYSTEM_NQN, "new", &[(2, "optimized")]);
    let address = kernel.read_attribute(hung, "address");
    write_attributes(&kernel.get_directory(second), &[("address", &address), ("state", "live")]);
    wait_until(|| kernel.is_deleted(hung)).await;
}

#[tokio::test]
async fn host_without_a_secret_connects_with_a_placeholder_if_the_kernel_takes_one() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.update_network(|network| network.accepts_secret = true);
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.get_directory(ports[0]).exists()).await;
    let line = kernel.connect_lines.lock().unwrap()[0].clone();
    let (_, secret) = line.split_once(",dhchap_secret=").expect("a secret");
    Secret::parse(secret).unwrap();

    kernel.add_controller(1, SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    write_attributes(&kernel.get_directory(1), &[("dhchap_secret", secret)]);
    assert_eq!(kernel.get_sysfs().list_controllers_without_secret(HOST_NQN).await.unwrap(), ["nvme1"]);
}

#[tokio::test]
async fn other_subsystem_is_disconnected_only_if_it_is_an_earlier_host_of_the_same_cluster() {
    let (_cluster, ports, kernel) = start_cluster().await;
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    write_attributes(&kernel.get_directory(ports[0]), &[("serial", "host-5")]);
    // Controllers are considered in port order, so the removable ones come last. The agent also tries them for
    // discovery, so the test must own their ports.
    let mut spare_nodes = SocketCluster::start(4).await.unwrap();
    spare_nodes.endpoints.sort_by_key(|endpoint| endpoint.port);
    let [other_cluster, later_host, deleted, deleted_without_path] =
        std::array::from_fn(|index| spare_nodes.endpoints[index].port);
    let [uuid, other_uuid] = [7, 8].map(Uuid::from_u128);
    for (port, serial, uuid) in [
        (other_cluster, "host-1", Some(other_uuid)),
        (later_host, "host-6", Some(uuid)),
        (deleted, "host-4", Some(uuid)),
        (deleted_without_path, "host-4", None),
    ] {
        let paths = Vec::from_iter(uuid.map(|_| (2, "optimized")));
        // A node that has no controller keeps the association of a deleted host.
        kernel.add_controller(port, &format!("nqn.2014-08.org.example:{serial}"), "live", &paths);
        write_attributes(&kernel.get_directory(port), &[("model", "voldrain"), ("serial", serial)]);
        uuid.inspect(|uuid| kernel.set_path_attribute(port, 2, "uuid", &uuid.to_string()));
    }
    kernel.update_network(|network| network.ignored_namespace = Some((2, uuid)));
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.is_deleted(deleted) && kernel.read_attribute(ports[0], "rescan_controller") == "1")
        .await;
    fs::rename(kernel.get_directory(deleted), kernel.root.path().join("deleted")).unwrap();
    wait_until(|| kernel.is_deleted(deleted_without_path)).await;
    assert_eq!([ports[0], other_cluster, later_host].map(|port| kernel.is_deleted(port)), [false; 3]);
}

/// Returns another cluster of the same host NQN. `kernel` is connected to the first of its two nodes.
async fn connect_other_cluster(kernel: &FakeKernel) -> SocketCluster {
    let other_cluster = SocketCluster::start(2).await.unwrap();
    other_cluster.update_cluster(|cluster| {
        cluster.recreate_host();
        cluster.add_volume(1, &[0, 1], 4096);
    });
    let other_port = other_cluster.endpoints[0].port;
    kernel.add_controller(other_port, &format!("{SUBSYSTEM_NQN}-2"), "live", &[]);
    write_attributes(&kernel.get_directory(other_port), &[("model", "voldrain")]);
    other_cluster
}

/// Starts an agent while its endpoint has no path for the host and another cluster is connected. Returns whether it
/// connects to the path that its endpoint gets later.
async fn is_own_cluster_followed(is_endpoint_connected: bool) -> bool {
    let (own_cluster, ports, kernel) = start_cluster().await;
    let _other_cluster = connect_other_cluster(&kernel).await;
    if is_endpoint_connected {
        kernel.add_controller(ports[3], SUBSYSTEM_NQN, "connecting", &[]);
    }
    let _agent = kernel.start_agent(ports[3], &["--removal-delay=1h"]);
    let has_connected = || !kernel.connect_lines.lock().unwrap().is_empty();
    let timeout = Duration::from_secs(if is_endpoint_connected { 5 } else { 25 });
    let _ = tokio::time::timeout(timeout, wait_until(has_connected)).await;
    own_cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 3]));
    wait_until(has_connected).await;
    kernel.connect_lines.lock().unwrap()[0].starts_with(&format!("nqn={SUBSYSTEM_NQN},"))
}

#[tokio::test]
async fn restarted_agent_follows_the_cluster_that_is_connected_at_its_endpoint() {
    assert!(is_own_cluster_followed(true).await);
}

#[tokio::test]
#[should_panic(expected = "the agent follows the other cluster")]
async fn agent_whose_endpoints_have_no_path_follows_no_other_cluster() {
    assert!(is_own_cluster_followed(false).await, "the agent follows the other cluster");
}

#[tokio::test]
#[should_panic(expected = "the agent has replaced the other cluster's secret")]
async fn agent_whose_endpoints_have_no_path_keeps_the_secret_of_another_cluster() {
    let (_own_cluster, ports, kernel) = start_cluster().await;
    let other_cluster = connect_other_cluster(&kernel).await;
    let _agent = kernel.start_agent(ports[3], &["--removal-delay=1h", &kernel.create_secret().1]);
    let is_replaced =
        || kernel.read_attribute(other_cluster.endpoints[0].port, "dhchap_secret") != OLD_SECRET;
    let _ = tokio::time::timeout(Duration::from_secs(25), wait_until(is_replaced)).await;
    assert!(!is_replaced(), "the agent has replaced the other cluster's secret");
}

#[tokio::test]
async fn agent_in_its_fallback_replaces_the_secret_of_a_live_controller() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let (secret, secret_flag) = kernel.create_secret();
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[]);
    let _agent = kernel.start_agent(ports[3], &[&secret_flag]);
    wait_until(|| kernel.read_attribute(ports[0], "dhchap_secret") == secret).await;
}

#[tokio::test]
async fn agent_leaves_another_cluster_once_its_endpoint_has_a_path() {
    let (own_cluster, ports, kernel) = start_cluster().await;
    let other_cluster = connect_other_cluster(&kernel).await;
    kernel.add_controller(ports[2], SUBSYSTEM_NQN, "connecting", &[]);
    let (secret, secret_flag) = kernel.create_secret();
    let _agent = kernel.start_agent(ports[3], &["--removal-delay=1h", &secret_flag]);
    wait_until(|| kernel.get_directory(other_cluster.endpoints[1].port).exists()).await;
    own_cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 3]));
    wait_until(|| [0, 3].iter().all(|index| kernel.get_directory(ports[*index]).exists())).await;
    wait_until(|| kernel.read_attribute(ports[2], "dhchap_secret") == secret).await;
}

#[tokio::test]
async fn agent_whose_fallback_found_its_own_cluster_joins_no_other_later() {
    let (own_cluster, ports, kernel) = start_cluster().await;
    let other_cluster = connect_other_cluster(&kernel).await;
    other_cluster.update_cluster(|cluster| cluster.remove_volume(1));
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[]);
    let _agent = kernel.start_agent(ports[3], &["--removal-delay=1h"]);
    wait_until(|| kernel.get_directory(ports[1]).exists()).await;
    own_cluster.update_cluster(|cluster| cluster.set_replicas(1, &[0, 3]));
    // The agent asks its endpoint every 5 s. A slower one must pass too.
    tokio::time::sleep(Duration::from_secs(6)).await;
    other_cluster.update_cluster(|cluster| cluster.add_volume(1, &[0, 1], 4096));
    own_cluster.update_cluster(|cluster| cluster.remove_volume(1));
    tokio::time::sleep(Duration::from_secs(4)).await;
    own_cluster.update_cluster(|cluster| cluster.add_volume(2, &[3, 2], 4096));
    wait_until(|| kernel.get_directory(ports[2]).exists()).await;
}

#[tokio::test]
async fn agent_whose_endpoint_has_an_outdated_log_asks_its_connected_nodes() {
    let (cluster, ports, kernel) = start_cluster().await;
    cluster.update_cluster(|cluster| {
        cluster.isolated_nodes.insert(0);
        cluster.set_replicas(1, &[2, 3]);
    });
    kernel.add_controller(ports[2], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.get_directory(ports[3]).exists()).await;
}

#[tokio::test]
async fn agent_asks_its_endpoint_before_the_connected_nodes_of_another_cluster() {
    let (_own_cluster, ports, kernel) = start_cluster().await;
    let other_nodes = Vec::from_iter((0..8).map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap()));
    for listener in &other_nodes {
        let port = listener.local_addr().unwrap().port();
        kernel.add_controller(port, "nqn.2014-08.org.example:other", "live", &[]);
        write_attributes(&kernel.get_directory(port), &[("model", "voldrain")]);
        listener.set_nonblocking(true).unwrap();
    }
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.get_directory(ports[0]).exists()).await;
    assert!(other_nodes.iter().all(|listener| listener.accept().is_err()), "another cluster was asked");
}

#[tokio::test]
async fn live_controller_of_a_silent_node_is_aborted_before_it_is_deleted() {
    let (_cluster, ports, kernel) = start_cluster().await;
    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_port = silent_listener.local_addr().unwrap().port();
    kernel.add_controller(ports[0], SUBSYSTEM_NQN, "live", &[(1, "optimized")]);
    kernel.add_controller(silent_port, SUBSYSTEM_NQN, "live", &[(1, "inaccessible")]);
    let _agent = kernel.start_agent(ports[0], &[]);
    wait_until(|| kernel.is_deleted(silent_port)).await;
    assert_eq!(kernel.read_attribute(silent_port, "state"), "connecting");
}
