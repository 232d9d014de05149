//! Finds the machine of each node and worker, and runs one monitor on each of those machines.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::timeout;
use voldrain_api::Node;

use super::{Testbed, log_progress};
use crate::load::{LOCAL_MACHINE_NAME, Load, LoadPlan, Request, Response, WorkerLink, WorkerOptions};
use crate::monitor::{MachineRecord, Monitor};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// What the monitors have observed.
#[derive(Default)]
pub struct FleetRecord {
    pub machines: BTreeMap<String, MachineRecord>,
    /// The machine of each node that shares one with a worker.
    pub node_machines: HashMap<String, String>,
}

impl FleetRecord {
    pub fn find_node_machine(&self, node: &str) -> Option<(&str, &MachineRecord)> {
        let (name, record) = self.machines.get_key_value(self.node_machines.get(node)?)?;
        Some((name, record))
    }
}

pub struct Monitors {
    /// Set if there are no remote workers.
    local: Option<Monitor>,
    workers: Vec<WorkerLink>,
    node_machines: HashMap<String, String>,
}

/// Returns `None`, and logs why, if `worker` fails or is late.
async fn call_monitor(worker: &WorkerLink, request: Request) -> Option<Response> {
    let result = timeout(ANSWER_TIMEOUT, worker.call(request)).await.map_err(anyhow::Error::from).flatten();
    result
        .inspect_err(|error| log_progress(format_args!("cannot monitor {}: {error}", worker.get_name())))
        .ok()
}

impl Monitors {
    /// Returns what was observed since the previous call.
    pub async fn take_record(&self) -> FleetRecord {
        let records = join_all(self.workers.iter().map(async |worker| {
            let Response::Machine(record) = call_monitor(worker, Request::TakeMachineRecord).await? else {
                return None;
            };
            Some((worker.get_name(), record))
        }));
        let local = self.local.iter().map(|monitor| (LOCAL_MACHINE_NAME.to_owned(), monitor.take_record()));
        let machines = records.await.into_iter().flatten().chain(local).collect();
        FleetRecord { machines, node_machines: self.node_machines.clone() }
    }
}

impl Testbed {
    /// Returns the worker that stands for the machine at `address`, preferably one with a node.
    fn find_worker_at(&self, address: SocketAddr) -> Option<&WorkerLink> {
        let is_there =
            |worker: &&WorkerLink| worker.identity.probe_address.is_some_and(|own| own.ip() == address.ip());
        self.workers.iter().filter(is_there).min_by_key(|worker| worker.identity.node.is_none())
    }

    pub(super) fn find_node_worker(&self, node: &str) -> Option<&WorkerLink> {
        self.workers.iter().find(|worker| worker.identity.node.as_deref() == Some(node))
    }

    pub fn get_worker_machine(&self, worker: &WorkerLink) -> String {
        let address = worker.identity.probe_address.filter(|_| worker.identity.node.is_none());
        address.and_then(|address| self.find_worker_at(address)).unwrap_or(worker).get_name()
    }

    fn find_node_machine(&self, node: &Node) -> Option<String> {
        let address = node.nvme_endpoint.parse::<SocketAddr>().ok();
        if self.workers.is_empty() {
            let is_local = self.local.is_some() || UdpSocket::bind((address?.ip(), 0)).is_ok();
            return is_local.then(|| LOCAL_MACHINE_NAME.to_owned());
        }
        self.find_node_worker(&node.name).or_else(|| self.find_worker_at(address?)).map(WorkerLink::get_name)
    }

    pub async fn start_monitors(&self) -> Result<Monitors> {
        let nodes = self.client.list_nodes(&Default::default()).await?;
        let node_machines = nodes
            .iter()
            .filter_map(|node| Some((node.name.clone(), self.find_node_machine(node)?)))
            .collect();
        if self.workers.is_empty() {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            let (peers, directory) =
                (vec![socket.local_addr()?], self.local.as_ref().map(|local| local.get_directory()));
            let local = Some(Monitor::start(socket, peers, directory)?);
            return Ok(Monitors { local, workers: Vec::new(), node_machines });
        }
        let mut machines = BTreeMap::new();
        for worker in
            self.workers.iter().filter(|worker| self.get_worker_machine(worker) == worker.get_name())
        {
            machines.entry(worker.get_name()).or_insert_with(|| worker.clone());
        }
        let workers = Vec::from_iter(machines.into_values());
        let peers = Vec::from_iter(workers.iter().filter_map(|worker| worker.identity.probe_address));
        join_all(workers.iter().map(|worker| call_monitor(worker, Request::StartMonitor(peers.clone()))))
            .await;
        Ok(Monitors { local: None, workers, node_machines })
    }

    pub async fn connect_load(&self, plan: LoadPlan<'_>, options: &WorkerOptions) -> Result<Load> {
        let nodes = self.client.list_nodes(&Default::default()).await?;
        let mut load = Load::connect(plan, options, &self.workers).await?;
        let mut used_nodes = nodes.iter().filter(|node| node.replica_count > 0);
        load.covers_nodes = used_nodes.all(|node| self.find_node_machine(node).is_some());
        Ok(load)
    }
}
