//! A write that is delayed in the network does not land after the host has retried and overwritten it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use voldrain_client::{Endpoint, Host, HostConfig};

use crate::fixture::{CONNECT_OPTIONS, Fixture, describe_volume, get_port, get_standby_node, wait_until};
use crate::guest::Kernel;

crate::test_on_both_kernels!(
    delayed_write_lands_if_nothing_has_superseded_it,
    delayed_write_is_discarded_after_a_retry_on_the_same_node,
    delayed_write_is_discarded_after_a_retry_on_another_node,
);

#[derive(Default)]
struct ProxyState {
    is_refusing: bool,
    links: Vec<Link>,
}

struct Link {
    host: TcpStream,
    node: TcpStream,
    /// `Some` while the host's bytes are being delayed.
    delayed_bytes: Option<Vec<u8>>,
    /// Once `host` is shut down, it ends with the node's next byte or its close.
    answer_forwarder: Option<thread::JoinHandle<std::io::Result<u64>>>,
}

/// Forwards the guest's connections to one node. It never passes on that the guest closed one.
struct DelayingProxy {
    port: u16,
    state: Arc<Mutex<ProxyState>>,
}

impl DelayingProxy {
    fn start(node_port: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self { port: listener.local_addr().unwrap().port(), state: Arc::default() };
        let shared_state = proxy.state.clone();
        thread::spawn(move || {
            for host in listener.incoming().map_while(Result::ok) {
                let mut state = shared_state.lock().unwrap();
                if !state.is_refusing
                    && let Ok(node) = TcpStream::connect(("127.0.0.1", node_port))
                {
                    let clone_streams = || (host.try_clone().unwrap(), node.try_clone().unwrap());
                    let ((mut host_writer, mut node_reader), (host_reader, _)) =
                        (clone_streams(), clone_streams());
                    let answer_forwarder =
                        Some(thread::spawn(move || std::io::copy(&mut node_reader, &mut host_writer)));
                    let (index, shared_state) = (state.links.len(), shared_state.clone());
                    thread::spawn(move || Self::forward_requests(host_reader, index, &shared_state));
                    state.links.push(Link { host, node, delayed_bytes: None, answer_forwarder });
                }
            }
        });
        proxy
    }

    fn forward_requests(mut host: TcpStream, index: usize, state: &Mutex<ProxyState>) {
        let mut buffer = [0; 16384];
        while let Ok(length @ 1..) = host.read(&mut buffer) {
            let link = &mut state.lock().unwrap().links[index];
            match &mut link.delayed_bytes {
                Some(bytes) => bytes.extend(&buffer[..length]),
                None => drop(link.node.write_all(&buffer[..length])),
            }
        }
    }

    /// Has the guest start a write of `A`, captures it, and resets the guest's side of every link.
    fn capture_write(&self, fixture: &mut Fixture, device: &str) {
        self.state.lock().unwrap().links.iter_mut().for_each(|link| link.delayed_bytes = Some(Vec::new()));
        fixture.guest.run(&format!("(write_block {device} A && touch /tmp/retried) >/tmp/write.log 2>&1 &"));
        wait_until("the write is captured", || {
            self.state.lock().unwrap().links.iter().any(Link::has_delayed_write)
        });
        let mut state = self.state.lock().unwrap();
        state.is_refusing = true;
        state.links.iter().for_each(|link| drop(link.host.shutdown(Shutdown::Both)));
    }

    /// Delivers the delayed write and waits until the node has answered it or closed its link.
    fn release_write(&self) {
        let mut state = self.state.lock().unwrap();
        let link = state.links.iter_mut().find(|link| link.has_delayed_write()).unwrap();
        // This fails if the node has closed the link.
        let _ = link.node.write_all(link.delayed_bytes.as_ref().unwrap());
        let answer_forwarder = link.answer_forwarder.take().unwrap();
        drop(state);
        wait_until("the node answers the write or closes its link", || answer_forwarder.is_finished());
    }
}

impl Link {
    fn has_delayed_write(&self) -> bool {
        self.delayed_bytes.as_ref().is_some_and(|bytes| bytes.ends_with(&[b'A'; 4096]))
    }
}

/// Connects the guest to the volume's target through a proxy, and directly to its other nodes.
fn capture_write(kernel: Kernel) -> (Fixture, DelayingProxy, String) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "4MiB")]);
    let volume = fixture.get_volume("volume");
    let proxy = DelayingProxy::start(get_port(&volume, &volume.target_node));
    let attachment = &volume.attachments[0];
    for path in &attachment.paths {
        let port = if path.node == volume.target_node { proxy.port } else { path.port };
        // The long keep-alive timeout keeps the abandoned association alive on the node.
        fixture.guest.run(&format!(
            "nvme connect {CONNECT_OPTIONS} --trsvcid={port} --nqn={} --keep-alive-tmo=900",
            attachment.subsystem_nqn
        ));
    }
    fixture.wait_for_paths();
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} Z"));
    proxy.capture_write(&mut fixture, &device);
    (fixture, proxy, device)
}

fn overwrite_and_release(fixture: &mut Fixture, proxy: &DelayingProxy, device: &str) {
    fixture.guest.run(&format!("wait_until test -e /tmp/retried; write_block {device} B"));
    proxy.release_write();
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "B");
    fixture.assert_consistent();
}

/// The control: the proxy does deliver a write that the node is willing to execute.
fn delayed_write_lands_if_nothing_has_superseded_it(kernel: Kernel) {
    let (fixture, proxy, _) = capture_write(kernel);
    let (volume, observer_nqn) = (fixture.get_volume("volume"), "nqn.2014-08.org.example:observer");
    fixture
        .run(&format!("voldrain set volume volume --shared; voldrain attach volume --host {observer_nqn}"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let endpoint = Endpoint { address: "127.0.0.1".into(), port: get_port(&volume, &volume.target_node) };
        let observer = Host::start(HostConfig::new(observer_nqn, vec![endpoint])).unwrap();
        let volume = observer.open_volume_by_uuid(volume.uuid).await.unwrap();
        assert_eq!(volume.read(0, 4096).await.unwrap()[0], b'Z');
        proxy.release_write();
        assert_eq!(volume.read(0, 4096).await.unwrap()[0], b'A');
    });
}

fn delayed_write_is_discarded_after_a_retry_on_the_same_node(kernel: Kernel) {
    let (mut fixture, proxy, device) = capture_write(kernel);
    proxy.state.lock().unwrap().is_refusing = false;
    overwrite_and_release(&mut fixture, &proxy, &device);
}

fn delayed_write_is_discarded_after_a_retry_on_another_node(kernel: Kernel) {
    let (mut fixture, proxy, device) = capture_write(kernel);
    fixture.run(&format!("voldrain move volume --to {}", get_standby_node(&fixture.get_volume("volume"))));
    overwrite_and_release(&mut fixture, &proxy, &device);
}
