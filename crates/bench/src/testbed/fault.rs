//! Faults of the machines of an isolated cluster.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use voldrain_cluster::{DaemonKind, LocalCluster};

use super::cgroup::{Limit, LimitedCgroup, find_device};
use super::machines::{HOST_ADDRESS, set_dropped_packets, set_power};

const SLOW_DISK_IOPS: u32 = 200;
const SLOW_CPU_FRACTION: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// 0.1% of all packets are lost
    PacketLoss,
    /// The victim's disk does 200 reads and 200 writes a second
    SlowDisk,
    /// The victim gets 10 ms of CPU time in every 100 ms for each shard
    SlowCpu,
    /// 10% of the packets that the victim sends are lost
    SendLoss,
    /// 10% of the packets for the victim are lost
    ReceiveLoss,
    /// The victim falls silent and is killed, and later starts again
    PowerLoss,
    /// Two victims cannot reach each other
    NodeCut,
    /// The hosts cannot reach the victim
    HostCut,
}

impl std::fmt::Display for Fault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(clap::ValueEnum::to_possible_value(self).ok_or(std::fmt::Error)?.get_name())
    }
}

impl Fault {
    pub fn get_default_victim_count(self) -> usize {
        match self {
            Self::PacketLoss => 0,
            Self::NodeCut => 2,
            _ => 1,
        }
    }

    /// Returns the nftables conditions of the packets that it drops. `victims` is a set of addresses.
    fn list_drop_conditions(self, victims: &str) -> Vec<String> {
        match self {
            Self::PacketLoss => vec!["numgen random mod 1000 < 1".to_owned()],
            Self::SendLoss => vec![format!("ip saddr {victims} numgen random mod 10 < 1")],
            Self::ReceiveLoss => vec![format!("ip daddr {victims} numgen random mod 10 < 1")],
            Self::NodeCut => vec![format!("ip saddr {victims} ip daddr {victims}")],
            Self::HostCut => vec![
                format!("ip saddr {victims} ip daddr {HOST_ADDRESS}"),
                format!("ip saddr {HOST_ADDRESS} ip daddr {victims}"),
            ],
            Self::SlowDisk | Self::SlowCpu | Self::PowerLoss => Vec::new(),
        }
    }
}

pub fn find_pid(cluster: &LocalCluster, name: &str) -> Result<u32> {
    let status = cluster.get_status()?.into_iter().find(|status| status.name == name);
    status.and_then(|status| status.pid).with_context(|| format!("{name} is not running"))
}

/// Holds the disk requests of one node of an isolated cluster while it is closed.
pub struct DiskGate {
    cgroup: LimitedCgroup,
    device: (u32, u32),
}

impl DiskGate {
    pub fn create(cluster: &LocalCluster, node: &str) -> Result<Self> {
        let device = find_device(&cluster.get_daemon(node)?.get_data_directory())?;
        let limit = Limit::DiskStall { device, is_stalled: false };
        Ok(Self { cgroup: LimitedCgroup::create(find_pid(cluster, node)?, &limit)?, device })
    }

    pub fn set_closed(&self, is_closed: bool) -> Result<()> {
        self.cgroup.set_limit(&Limit::DiskStall { device: self.device, is_stalled: is_closed })
    }
}

impl Drop for DiskGate {
    fn drop(&mut self) {
        // The requests that the cgroup holds would outlast the move of their process.
        let _ = self.set_closed(false);
    }
}

/// A fault in force.
pub struct ActiveFault<'a> {
    cluster: &'a LocalCluster,
    powered_off_names: &'a [String],
    cgroups: Vec<LimitedCgroup>,
}

impl<'a> ActiveFault<'a> {
    /// `victims` are names of daemons of any kind.
    pub async fn begin(
        cluster: &'a LocalCluster,
        fault: Fault,
        victims: &'a [String],
        shard_count: u16,
    ) -> Result<Self> {
        let minimum_count = fault.get_default_victim_count();
        ensure!(victims.len() >= minimum_count, "{fault} needs {minimum_count} victims, not {victims:?}");
        let daemons = victims.iter().map(|name| cluster.get_daemon(name)).collect::<Result<Vec<_>>>()?;
        let addresses: Vec<_> =
            daemons.iter().map(|daemon| daemon.get_http_address().ip().to_string()).collect();
        set_dropped_packets(&fault.list_drop_conditions(&format!("{{ {} }}", addresses.join(", "))))?;
        let mut active = Self { cluster, powered_off_names: &[], cgroups: Vec::new() };
        for daemon in daemons {
            let core_count = if daemon.kind == DaemonKind::Node { shard_count } else { 1 };
            let limit = match fault {
                Fault::SlowDisk => {
                    Limit::Disk { device: find_device(&daemon.get_data_directory())?, iops: SLOW_DISK_IOPS }
                }
                Fault::SlowCpu => Limit::Cpu { core_fraction: SLOW_CPU_FRACTION * f64::from(core_count) },
                Fault::PowerLoss => {
                    set_power(daemon, false)?;
                    continue;
                }
                _ => continue,
            };
            active.cgroups.push(LimitedCgroup::create(find_pid(cluster, &daemon.name)?, &limit)?);
        }
        if fault == Fault::PowerLoss {
            cluster.kill(victims).await?;
            active.powered_off_names = victims;
        }
        Ok(active)
    }

    pub async fn end(self) -> Result<()> {
        drop(self.cgroups);
        set_dropped_packets(&[])?;
        for name in self.powered_off_names {
            set_power(self.cluster.get_daemon(name)?, true)?;
        }
        self.cluster.start(self.powered_off_names).await
    }
}
