//! The process: its runtimes and listeners, and the alternation between standby and leader.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};
use voldrain_transport::{Credentials, Identity, TlsFiles, resolve_host_aliases};

use crate::certificates::OwnCertificates;
use crate::leader::{Leader, ResignationLimits, list_own_hosts, wait_for_own_fault};
use crate::listener::accept_connections;
use crate::restore::{RestoreDetector, decode_cluster};
use crate::role::Role;
use crate::store::leader_url::find_leader_url;
use crate::store::{Backend, Election, Leadership, Maintenance, Presence, Records, Standby, StoreError};
use crate::{Config, RunArgs, http, node_stream};

const WORKER_THREAD_COUNT: usize = 2;
const STREAM_THREAD_COUNT: usize = 4;
/// All nodes connect at once after an election.
const LISTEN_BACKLOG: u32 = 4096;
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);
const RESIGN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a standby reports a node's attempt to connect. The search after an election ends well before the new leader
/// looks for missing nodes.
const NODE_CONNECTION_WINDOW: Duration = Duration::from_secs(5);
const LEADER_TIMEOUTS_PER_MEASUREMENT: u32 = 5;

/// Runs a controller until SIGTERM or SIGINT.
pub fn run(arguments: RunArgs) -> Result<()> {
    let config = arguments.load_config()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut terminate, mut interrupt) = {
        let _context = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    let mut controller = Controller::start(config)?;
    runtime.block_on(async {
        tokio::select! {
            result = &mut controller.supervisor => return result?,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
        controller.stop_sender.send_replace(true);
        (&mut controller.supervisor).await?
    })
}

/// A running controller. Dropping it stops it abruptly, as a crash does. Not for use inside a runtime.
pub struct Controller {
    pub api_address: SocketAddr,
    pub node_address: SocketAddr,
    stop_sender: watch::Sender<bool>,
    supervisor: JoinHandle<Result<()>>,
    _http_runtime: Runtime,
    /// Separate, so that no commit or lease renewal queues behind the messages of every node.
    _stream_runtime: Runtime,
    control_runtime: Runtime,
}

impl Controller {
    /// Returns once it listens. It becomes the leader or a standby in the background.
    pub fn start(config: Config) -> Result<Self> {
        let credentials = (config.tls_directory.as_deref())
            .map(|directory| Credentials::load_for(&TlsFiles::in_directory(directory), &Identity::Controller))
            .transpose()?;
        let control_runtime = build_runtime("control", WORKER_THREAD_COUNT)?;
        let http_runtime = build_runtime("http", WORKER_THREAD_COUNT)?;
        let stream_runtime = build_runtime("streams", STREAM_THREAD_COUNT)?;
        let api_listener = bind_listener(&http_runtime, config.api_listen)?;
        let node_listener = bind_listener(&stream_runtime, config.node_listen)?;
        let (api_address, node_address) = (api_listener.local_addr()?, node_listener.local_addr()?);
        let backend = config.store.open_backend()?;
        let detector = Arc::new(RestoreDetector::open(config.data_directory.as_deref())?);
        control_runtime.spawn(detector.save_watermarks());
        tracing::info!(name = config.name, %api_address, %node_address, tls = credentials.is_some(), "listening");

        let (role_sender, role) = watch::channel(Role::Unready { reason: "starting".to_owned() });
        let maintenance = Arc::new(Maintenance::new(backend.clone()));
        let (monitor, interval) =
            (maintenance.clone(), config.leader_timeout * LEADER_TIMEOUTS_PER_MEASUREMENT);
        control_runtime.spawn(async move { monitor.measure_usage_periodically(interval).await });
        let presence = Presence::new(backend.clone(), config.name.clone(), config.leader_timeout);
        let certificates = OwnCertificates::new(&config, credentials.clone());
        let (own_hosts, own_role, own_certificates) =
            (list_own_hosts(&config), role.clone(), certificates.clone());
        let (refusal_sender, refusal_time) = watch::channel(None::<Instant>);
        control_runtime.spawn(async move {
            let has_node_connections =
                || refusal_time.borrow().is_some_and(|time| time.elapsed() < NODE_CONNECTION_WINDOW);
            let is_standby = || matches!(*own_role.borrow(), Role::Standby { .. });
            let find_fault = || own_certificates.find_standby_fault();
            presence
                .announce_standby(
                    resolve_host_aliases(&own_hosts).await,
                    is_standby,
                    find_fault,
                    has_node_connections,
                )
                .await
        });
        let (name, store_health) = (config.name.clone(), maintenance.subscribe());
        http_runtime.spawn(certificates.clone().watch_etcd_files());
        http_runtime.spawn(http::serve(
            api_listener,
            credentials.clone(),
            name,
            role.clone(),
            store_health,
            certificates.clone(),
        ));
        stream_runtime.spawn(accept_connections(
            node_listener,
            node_stream::MAX_STREAM_COUNT,
            move |socket| {
                let (role, credentials) = (role.borrow().clone(), credentials.clone());
                // A standby closes the connection, and the node tries the next controller.
                if matches!(role, Role::Standby { .. }) {
                    refusal_sender.send_replace(Some(Instant::now()));
                }
                async move {
                    if let Role::Leader(leader) = role {
                        node_stream::serve_node(socket, credentials, leader).await;
                    }
                }
            },
        ));
        let (stop_sender, stop) = watch::channel(false);
        let supervisor = Supervisor {
            config: Arc::new(Config { api_listen: api_address, ..config }),
            start_time: Instant::now(),
            backend,
            detector,
            maintenance,
            certificates,
            role: role_sender,
            stop,
        };
        let supervisor = control_runtime.spawn(supervisor.run());
        Ok(Self {
            api_address,
            node_address,
            stop_sender,
            supervisor,
            _http_runtime: http_runtime,
            _stream_runtime: stream_runtime,
            control_runtime,
        })
    }

    /// Resigns and stops, as on SIGTERM. Returns the error that had already stopped it, if any.
    pub fn stop(mut self) -> Result<()> {
        self.stop_sender.send_replace(true);
        self.control_runtime.block_on(&mut self.supervisor)?
    }

    /// Whether a fatal error has stopped it.
    pub fn has_failed(&self) -> bool {
        self.supervisor.is_finished()
    }
}

fn build_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(thread_name)
        .enable_all()
        .build()
}

fn bind_listener(runtime: &Runtime, address: SocketAddr) -> Result<TcpListener> {
    let _context = runtime.enter();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .and_then(|()| socket.listen(LISTEN_BACKLOG))
        .with_context(|| format!("cannot listen on {address}"))
}

struct Supervisor {
    /// When the node listener opened.
    start_time: Instant,
    config: Arc<Config>,
    backend: Arc<dyn Backend>,
    maintenance: Arc<Maintenance>,
    certificates: Arc<OwnCertificates>,
    detector: Arc<RestoreDetector>,
    role: watch::Sender<Role>,
    stop: watch::Receiver<bool>,
}

impl Supervisor {
    async fn run(self) -> Result<()> {
        let mut standby =
            Standby::new(self.backend.clone(), self.config.name.clone(), self.config.leader_timeout);
        let mut limits = ResignationLimits::new(Instant::now().into());
        loop {
            let (leadership, records) = tokio::select! {
                result = self.win_election(&mut standby, &limits) => result?,
                () = self.wait_for_stop() => return Ok(()),
            };
            let result = tokio::select! {
                result = self.run_event_loop(leadership.clone(), records, standby.get_last_change_time()) => result,
                error = leadership.renew_until_lost() => Err(error),
                error = leadership.flush_until_lost() => Err(error),
                never = self.maintenance.compact_periodically(self.config.compaction_interval) => match never {},
                reason = self.wait_for_resignation(&limits) => Err(StoreError::Resigned(reason)),
                () = self.prepare_stop() => Ok(()),
            };
            match result {
                Err(error @ (StoreError::Deposed | StoreError::Unavailable(_))) => {
                    self.set_role(Role::Unready { reason: format!("lost the leadership: {error}") });
                }
                Err(error @ StoreError::Resigned(reason)) => {
                    self.set_role(Role::Unready { reason: error.to_string() });
                    limits.record_resignation(reason, Instant::now().into());
                    _ = timeout(RESIGN_TIMEOUT, leadership.release_leader_key()).await;
                }
                // etcd still accepts a deletion, which tells the standbys at once.
                Err(error @ StoreError::Full) => {
                    self.set_role(Role::Unready { reason: error.to_string() });
                    _ = timeout(RESIGN_TIMEOUT, leadership.release_leader_key()).await;
                }
                result => {
                    self.role.send_replace(Role::Unready { reason: "stopping".to_owned() });
                    // If this fails, a standby takes over after the leader timeout.
                    _ = timeout(RESIGN_TIMEOUT, leadership.release_leader_key()).await;
                    return Ok(result?);
                }
            }
        }
    }

    async fn wait_for_stop(&self) {
        _ = self.stop.clone().wait_for(|should_stop| *should_stop).await;
    }

    /// Waits for the request to stop, and then saves the newest waits, which a patch night's restart would erase.
    async fn prepare_stop(&self) {
        self.wait_for_stop().await;
        let role = self.role.borrow().clone();
        if let Role::Leader(leader) = role {
            _ = timeout(SAVE_TIMEOUT, leader.get_history().save_changes(Duration::ZERO)).await;
        }
    }

    /// Returns why this controller should not lead, once `limits` allow it.
    async fn wait_for_resignation(&self, limits: &ResignationLimits) -> &'static str {
        let mut roles = self.role.subscribe();
        let role = roles.wait_for(|role| matches!(role, Role::Leader(_))).await.map(|role| role.clone());
        match role {
            Ok(Role::Leader(leader)) if self.backend.is_shared() => wait_for_own_fault(&leader, limits).await,
            _ => std::future::pending().await,
        }
    }

    /// A controller that no node could connect to comes last.
    fn get_takeover_delay(&self, limits: &ResignationLimits) -> Duration {
        if self.backend.is_shared() && !self.certificates.is_usable() {
            self.config.leader_timeout
        } else {
            limits.get_takeover_delay(self.config.leader_timeout, Instant::now().into())
        }
    }

    /// Lets a standby that has followed the previous leader win, because it needs no witnesses for the store.
    async fn get_cold_start_delay(&self) -> Duration {
        let Config { name, leader_timeout, .. } = &*self.config;
        let presence = Presence::new(self.backend.clone(), name.clone(), *leader_timeout);
        let should_wait = self.detector.is_cold_start()
            && self.backend.is_shared()
            && presence.has_other_registration().await.unwrap_or(false);
        if should_wait { *leader_timeout * 3 / 2 } else { Duration::ZERO }
    }

    async fn win_election(
        &self,
        standby: &mut Standby,
        limits: &ResignationLimits,
    ) -> Result<(Arc<Leadership>, Records), StoreError> {
        loop {
            standby.takeover_delay = self.get_takeover_delay(limits) + self.get_cold_start_delay().await;
            match standby.poll_election().await {
                Ok(Election::Won(leadership, records)) => return Ok((leadership, records)),
                Ok(Election::Following { leader_name }) => {
                    if let Some(records) = standby.get_records().filter(|_| standby.has_seen_live_leader()) {
                        standby.should_depose_leader |= self.detector.follow_records(records);
                    }
                    if let Some(credentials) = self.certificates.get_credentials()
                        && let Some(Ok(Some(cluster))) = standby.get_records().map(decode_cluster)
                    {
                        credentials.set_revocations(&cluster.revocations);
                    }
                    let leader_url =
                        standby.get_records().and_then(|records| find_leader_url(records, &leader_name));
                    self.set_role(Role::Standby { leader_name, leader_url });
                }
                Err(error @ StoreError::Fatal(_)) => return Err(error),
                Err(error) => self.set_role(Role::Unready { reason: error.to_string() }),
            }
            sleep(self.config.leader_timeout / Standby::POLLS_PER_TIMEOUT).await;
        }
    }

    /// Runs the event loop on a thread of its own. Dropping the future stops it.
    async fn run_event_loop(
        &self,
        leadership: Arc<Leadership>,
        records: Records,
        previous_leader_time: Option<tokio::time::Instant>,
    ) -> Result<(), StoreError> {
        let (_stop_guard, stop) = oneshot::channel();
        let (handle_sender, handle) = oneshot::channel();
        let (mut config, record_count) = (Config::clone(&self.config), records.len());
        config.policy.set_uptime(self.start_time.elapsed());
        config.policy.authenticates_nodes = config.tls_directory.is_some();
        let (detector, position) = (self.detector.clone(), self.backend.read_log_position().await?);
        let (store_health, certificates) = (self.maintenance.subscribe(), self.certificates.clone());
        let event_loop = spawn_blocking(move || {
            let (mut leader, handle) =
                Leader::load(&config, leadership, records, store_health, certificates, detector, position)
                    .map_err(|error| StoreError::Fatal(format!("{error:#}")))?;
            leader
                .set_leaderless_duration(previous_leader_time.map_or(Duration::ZERO, |time| time.elapsed()));
            _ = handle_sender.send(handle);
            Handle::current().block_on(leader.run(stop))
        });
        if let Ok(handle) = handle.await {
            tracing::info!(record_count, "became the leader");
            self.set_role(Role::Leader(handle));
        }
        event_loop.await.map_err(|error| StoreError::Fatal(format!("the event loop failed: {error}")))?
    }

    /// Logs only changes, because a standby sets its role at every observation.
    fn set_role(&self, role: Role) {
        match (&self.role.send_replace(role.clone()), &role) {
            (Role::Standby { leader_name: old, .. }, Role::Standby { leader_name: new, .. })
            | (Role::Unready { reason: old }, Role::Unready { reason: new })
                if old == new => {}
            (_, Role::Standby { leader_name, .. }) => tracing::info!(leader = leader_name, "standing by"),
            (_, Role::Unready { reason }) => tracing::warn!(reason, "not ready"),
            (_, Role::Leader(_)) => {}
        }
    }
}
