//! Decides when a host may learn a namespace's size.
//!
//! Linux gives a device the size of the path that it scanned last, and disables each path of another size until it
//! scans that path again. So a single outdated answer shrinks the device and stops its I/O.
//!
//! Invariant: once one node has reported a size, no node reports a smaller one.
//! - A volume grows only after all its nodes have confirmed that they withhold the former size. They withhold the new one
//!   until the target has applied it. Standbys also wait until hosts have identified it there.
//! - The lease covers the nodes that a growth does not wait for: deleted ones, and those of a detached volume.
//! - A node holds the lease while the controller's heartbeats arrive without a gap and echo a recent time of its own.
//!   Without it, only a target reports a size, after a read has proved that no newer epoch exists.

use std::ops::Range;
use std::time::Duration;

use voldrain_types::control::{HEARTBEAT_INTERVAL, MAX_SIZE_WITHHOLDING_DURATION, SIZE_LEASE_DURATION};
use voldrain_types::{
    HostError, HostId, HostOperation, HostRequest, HostResponse, PathState, Timestamp, WaitCause,
};

use super::{ConnectionKey, NvmeServer, Output};
use crate::codec::{Command, Status};

/// The heartbeats that follow a gap may have waited in a socket, with updates behind them.
const LEASE_RENEWAL_DELAY: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The longest lease from the time that a heartbeat echoes. The rest of the controller's wait allows for clock drift.
const MAX_LEASE_AGE: Duration = MAX_SIZE_WITHHOLDING_DURATION.saturating_sub(Duration::from_millis(500));
/// Marks the tag of a `SizeProbe`. The index of an I/O command is lower.
const PROBE_TAG_BIT: u64 = 1 << 31;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SizeEvidence {
    Current,
    NeedsProbe,
    Missing,
}

/// The command that waits for a read of the volume's first block.
pub(super) enum SizeProbe {
    Identify { key: ConnectionKey, command: Command },
    OutOfRange { key: ConnectionKey, command_id: u16 },
}

impl NvmeServer {
    /// Reports that every update before a heartbeat of the controller has been applied. A server whose owner never
    /// calls this needs no lease.
    ///
    /// `lease_start` is the heartbeat's. It is old if the heartbeat has waited, and zero if its leader may be deposed.
    pub fn renew_lease(&mut self, now: Timestamp, lease_start: Option<Timestamp>) {
        let new_end = (now + SIZE_LEASE_DURATION).min(lease_start.unwrap_or(now) + MAX_LEASE_AGE);
        if self.lease.as_ref().is_some_and(|lease| new_end <= lease.end.max(now)) {
            return;
        }
        let start = match &self.lease {
            None => now,
            Some(Range { start, end }) if now < *end => *start,
            Some(_) => now + LEASE_RENEWAL_DELAY,
        };
        self.lease = Some(start..new_end);
        self.is_lease_confirmed = lease_start.is_some() || now >= start;
    }

    pub(super) fn has_lease(&self, now: Timestamp) -> bool {
        self.lease.as_ref().is_none_or(|lease| self.is_lease_confirmed && lease.contains(&now))
    }

    pub(super) fn get_size_evidence(&self, now: Timestamp, host: HostId, nsid: u32) -> SizeEvidence {
        let Some((volume, record)) = self.find_namespace(host, nsid) else { return SizeEvidence::Current };
        let is_target = matches!(volume.path_state, PathState::Optimized { .. });
        match volume.size_withheld_since {
            _ if record.is_size_withheld_by_standbys && !is_target => SizeEvidence::Missing,
            None if self.has_lease(now) => SizeEvidence::Current,
            Some(time) if now < time + MAX_SIZE_WITHHOLDING_DURATION => SizeEvidence::Missing,
            _ if is_target => SizeEvidence::NeedsProbe,
            _ => SizeEvidence::Missing,
        }
    }

    pub(super) fn start_size_probe(&mut self, now: Timestamp, host: HostId, nsid: u32, probe: SizeProbe) {
        let Some((volume, record)) = self.find_namespace(host, nsid) else {
            return self.finish_size_probe(now, probe, false);
        };
        let PathState::Optimized { epoch } = volume.path_state else {
            return self.finish_size_probe(now, probe, false);
        };
        let request = HostRequest {
            tag: PROBE_TAG_BIT | self.size_probes.vacant_key() as u64,
            host,
            volume: record.id,
            epoch,
            received_at: now,
            delay_cause: WaitCause::Unknown,
            deadline: None,
            is_continuation: false,
            operation: HostOperation::Read { offset_bytes: 0, length_bytes: record.logical_block_size },
        };
        self.size_probes.insert(probe);
        self.outputs.push_back(Output::Request(request));
    }

    /// Returns whether `response` was that of a probe.
    pub(super) fn handle_probe_response(&mut self, now: Timestamp, response: &HostResponse) -> bool {
        let is_probe = response.tag & PROBE_TAG_BIT != 0;
        if is_probe && let Some(probe) = self.size_probes.try_remove((response.tag ^ PROBE_TAG_BIT) as usize)
        {
            let is_confirmed = matches!(response.result, Ok(_) | Err(HostError::UnrecoverableRead));
            self.finish_size_probe(now, probe, is_confirmed);
        }
        is_probe
    }

    fn finish_size_probe(&mut self, now: Timestamp, probe: SizeProbe, is_confirmed: bool) {
        match probe {
            SizeProbe::Identify { key, command } => {
                let Some(host) = self.associations.get(&key).and_then(|current| current.get_host()) else {
                    return;
                };
                // A growth may have begun during the probe.
                if !is_confirmed || self.get_size_evidence(now, host, command.nsid) == SizeEvidence::Missing {
                    self.withhold_namespace(key, &command);
                } else if let Err(status) = self.report_namespace(now, key, host, &command) {
                    self.fail_command(key, command.id, status);
                }
            }
            SizeProbe::OutOfRange { key, command_id } => {
                let status = if is_confirmed { Status::LBA_OUT_OF_RANGE } else { Status::ANA_INACCESSIBLE };
                self.fail_command(key, command_id, status);
            }
        }
    }
}
