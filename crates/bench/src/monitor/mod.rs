//! Observes a machine from outside voldrain: its stalls, its round trips, and what its processors do.
//!
//! The probes run on threads of their own, so a busy load generator does not delay them. All times are Unix
//! times, so a report over several machines needs synchronized clocks.

mod round_trip;
mod stall;
mod usage;

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};

pub use self::stall::{Stall, StallKind};
pub use self::usage::{Usage, UsageSample};
use crate::load::LatencyHistogram;

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn compute_overlap(first: &Range<Duration>, second: &Range<Duration>) -> Duration {
    first.end.min(second.end).saturating_sub(first.start.max(second.start))
}

/// What a monitor has observed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineRecord {
    pub stalls: Vec<Stall>,
    pub samples: Vec<UsageSample>,
    pub round_trips: LatencyHistogram,
}

/// A probe thread's reference to the record. The thread ends when the `Monitor` is dropped.
#[derive(Clone)]
struct Recorder(Weak<Mutex<MachineRecord>>);

impl Recorder {
    fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    fn update_record(&self, update: impl FnOnce(&mut MachineRecord)) {
        if let Some(record) = self.0.upgrade() {
            update(&mut record.lock().expect("no update panics"));
        }
    }

    fn spawn_probe(&self, name: &str, probe: impl FnOnce(&Self) + Send + 'static) -> Result<()> {
        let recorder = self.clone();
        std::thread::Builder::new().name(name.to_owned()).spawn(move || probe(&recorder))?;
        Ok(())
    }
}

pub struct Monitor(Arc<Mutex<MachineRecord>>);

impl Monitor {
    /// `socket` exchanges probes with the monitors at `peers`, which may include its own address. The disk probe
    /// writes to an unlinked file in `disk_directory`.
    pub fn start(socket: UdpSocket, peers: Vec<SocketAddr>, disk_directory: Option<&Path>) -> Result<Self> {
        let monitor = Self(Arc::default());
        let recorder = Recorder(Arc::downgrade(&monitor.0));
        let affinity = rustix::thread::sched_getaffinity(None)?;
        let cpus = Vec::from_iter((0..rustix::thread::CpuSet::MAX_CPU).filter(|cpu| affinity.is_set(*cpu)));
        for &cpu in &cpus {
            stall::start_cpu_probe(&recorder, cpu)?;
        }
        if let Some(directory) = disk_directory {
            stall::start_disk_probe(&recorder, directory)?;
        }
        let has_several_machines = peers.iter().any(|peer| peer.ip() != peers[0].ip());
        round_trip::start_probe(&recorder, socket, peers)?;
        usage::start_sampler(&recorder, cpus, !has_several_machines)?;
        Ok(monitor)
    }

    /// Returns what was observed since the previous call.
    pub fn take_record(&self) -> MachineRecord {
        std::mem::take(&mut self.0.lock().expect("no update panics"))
    }
}
