//! Answers Identify Namespace, and makes a host scan again until it has the present form of each namespace.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_types::{HostId, Timestamp, VolumeId};

use super::admin::describe_namespace;
use super::inventory::Host;
use super::sizes::{SizeEvidence, SizeProbe};
use super::{ConnectionKey, MAX_NSID, NvmeServer};
use crate::codec::{Command, Notice, Status};

/// An answer with the old size that is delayed on another path makes Linux disable the target's path. So the target
/// requests further scans, this long after it has announced a growth.
const GROWTH_RESCAN_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(16)];
const MIN_RESCAN_DELAY: Duration = Duration::from_secs(1);
/// Linux visits every namespace when it reads the ANA log. So beyond this many namespaces, a scan gets one notice when it
/// is complete or has paused for `SCAN_PAUSE`, and not one for each.
const MAX_NOTIFIED_NAMESPACE_COUNT: usize = 128;
const SCAN_PAUSE: Duration = Duration::from_secs(1);

/// How far Linux has come with a namespace that is new to the association. It reads the descriptors, identifies the
/// namespace, ignores it if another NSID on any controller still has its UUID, and otherwise identifies it again.
#[derive(Clone, Copy)]
struct Addition {
    is_identified: bool,
    /// Each rescan doubles the time since then, so a host that never identifies twice gets few.
    started_at: Timestamp,
    rescan_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Scans {
    /// The namespaces that need a notice as soon as their size may be reported.
    withheld_namespaces: BTreeSet<u32>,
    /// The namespaces that the host has identified only with a former size. Linux disables such a path once another
    /// has reported the new one.
    pub grown_namespaces: BTreeSet<u32>,
    additions: BTreeMap<u32, Addition>,
    growth_rescan_times: Vec<Timestamp>,
    /// Linux can leave a new path disabled if it scans another path of that namespace at the same time, and no command
    /// shows that. Only a further scan enables the path, so one follows the latest addition.
    addition_rescan_at: Option<Timestamp>,
    /// When the ANA notice for the namespaces that were identified without one is due.
    ana_notice_at: Option<Timestamp>,
    /// `HostStatus::unidentified_volumes` lists volumes that have been identified since.
    is_status_outdated: bool,
}

impl Scans {
    pub fn has_pending_work(&self) -> bool {
        self.is_status_outdated
            || self.addition_rescan_at.is_some()
            || self.ana_notice_at.is_some()
            || !(self.withheld_namespaces.is_empty()
                && self.additions.is_empty()
                && self.growth_rescan_times.is_empty())
    }

    pub fn forget_namespace(&mut self, nsid: u32) {
        self.withheld_namespaces.remove(&nsid);
        self.grown_namespaces.remove(&nsid);
        self.additions.remove(&nsid);
        self.is_status_outdated = true;
    }

    /// A change of a volume's record may be the return of the node whose path kept the former NSID.
    pub fn restart_rescans(&mut self, now: Timestamp, nsid: u32) {
        if let Some(addition) = self.additions.get_mut(&nsid) {
            addition.started_at = now;
            addition.rescan_at = addition.rescan_at.min(now + MIN_RESCAN_DELAY);
        }
    }
}

impl NvmeServer {
    pub(super) fn identify_namespace(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        command: &Command,
    ) -> Result<(), Status> {
        let host = self.associations.get(&key).and_then(|current| current.get_host());
        let host = host.ok_or(Status::INVALID_FIELD)?;
        match self.get_size_evidence(now, host, command.nsid) {
            SizeEvidence::Current => return self.report_namespace(now, key, host, command),
            SizeEvidence::NeedsProbe => {
                self.start_size_probe(now, host, command.nsid, SizeProbe::Identify { key, command: *command })
            }
            SizeEvidence::Missing => self.withhold_namespace(key, command),
        }
        Ok(())
    }

    /// Without Do Not Retry, Linux skips the namespace and leaves an existing path as it is. The client library of
    /// release 0.3.0 would end its association after any other status.
    pub(super) fn withhold_namespace(&mut self, key: ConnectionKey, command: &Command) {
        if let Some((association, connection)) =
            self.associations.get_mut(&key).zip(self.connections.get_mut(&key))
        {
            association.scans.withheld_namespaces.insert(command.nsid);
            connection.complete(&mut self.outputs, command.id, Status::INVALID_NAMESPACE, 0);
        }
    }

    pub(super) fn report_namespace(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        host: HostId,
        command: &Command,
    ) -> Result<(), Status> {
        let nsid = command.nsid;
        let page = match self.find_namespace(host, nsid) {
            Some((volume, record)) => {
                let entry = self.hosts[&host].build_ana_entry(nsid, volume.get_ana_state());
                describe_namespace(record, entry.group_id).encode().to_vec()
            }
            None if (1..=MAX_NSID).contains(&nsid) => {
                return self.complete_with_page(key, command, Vec::new(), 0);
            }
            None => return Err(Status::INVALID_NAMESPACE),
        };
        self.complete_with_page(key, command, page, 0)?;
        let Some(association) = self.associations.get_mut(&key) else { return Ok(()) };
        if let Some(addition) = association.scans.additions.get_mut(&nsid) {
            addition.rescan_at = now + now.saturating_sub(addition.started_at).max(MIN_RESCAN_DELAY);
            if std::mem::replace(&mut addition.is_identified, true) {
                association.scans.additions.remove(&nsid);
                association.scans.addition_rescan_at = Some(now + MIN_RESCAN_DELAY);
            }
        }
        if association.scans.grown_namespaces.remove(&nsid) {
            self.report_host_status(host);
            self.report_prepared_volumes();
        } else if let Entry::Vacant(entry) = association.identified_namespaces.entry(nsid) {
            entry.insert(self.change_count.increment());
            association.scans.is_status_outdated = true;
            let is_scan_complete =
                self.hosts[&host].namespaces.len() == association.identified_namespaces.len();
            let is_deferred =
                !is_scan_complete && association.identified_namespaces.len() > MAX_NOTIFIED_NAMESPACE_COUNT;
            association.scans.ana_notice_at = is_deferred.then_some(now + SCAN_PAUSE);
            // Older Linux releases do not read the ANA log again after they add a namespace.
            if !is_deferred {
                self.raise_notice(key, Notice::AnaChanged);
            }
            if is_scan_complete {
                self.report_host_status(host);
            }
        }
        Ok(())
    }

    pub(super) fn record_descriptor_read(&mut self, now: Timestamp, key: ConnectionKey, nsid: u32) {
        let Some(association) = self.associations.get_mut(&key) else { return };
        let (is_identified, rescan_at) = (false, Timestamp::MAX);
        if let Some(addition) = association.scans.additions.get_mut(&nsid) {
            addition.is_identified = is_identified;
        } else if !association.identified_namespaces.contains_key(&nsid) {
            association.scans.additions.insert(nsid, Addition { is_identified, started_at: now, rescan_at });
        }
    }

    /// Tells `host` of the new size of `nsid`, as soon as it may be reported.
    pub(super) fn announce_growth(&mut self, now: Timestamp, host: HostId, nsid: u32) {
        if let Some(key) = self.hosts.get(&host).and_then(|host| host.association)
            && let Some(association) = self.associations.get_mut(&key)
        {
            association.scans.withheld_namespaces.insert(nsid);
            // A host that takes no such notices would never scan again.
            if association.identified_namespaces.contains_key(&nsid)
                && association.enabled_notices & Notice::NamespacesChanged.get_mask() != 0
            {
                association.scans.grown_namespaces.insert(nsid);
            }
            self.announce_if_reportable(now, key, host, nsid);
        }
    }

    /// Raises the notice of a withheld namespace if its size may be reported now.
    pub(super) fn announce_if_reportable(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        host: HostId,
        nsid: u32,
    ) {
        let is_reportable = self.get_size_evidence(now, host, nsid) != SizeEvidence::Missing;
        let is_served = self.find_namespace(host, nsid).is_some_and(|(volume, _)| volume.is_optimized());
        let Some(association) = self.associations.get_mut(&key) else { return };
        if is_reportable && association.scans.withheld_namespaces.remove(&nsid) {
            if is_served && association.identified_namespaces.contains_key(&nsid) {
                association.scans.growth_rescan_times = GROWTH_RESCAN_DELAYS.map(|delay| now + delay).into();
            }
            self.notify_namespace_change(host, nsid);
        }
    }

    /// Raises the notices that are due, and reports the progress of a long scan.
    pub(super) fn advance_scans(&mut self, now: Timestamp, key: ConnectionKey) {
        let Some(association) = self.associations.get_mut(&key) else { return };
        let (Some(host), scans) = (association.get_host(), &mut association.scans) else { return };
        let mut is_rescan_due = scans.growth_rescan_times.extract_if(.., |time| *time <= now).count() > 0;
        is_rescan_due |= scans.addition_rescan_at.take_if(|time| *time <= now).is_some();
        for addition in scans.additions.values_mut().filter(|addition| addition.rescan_at <= now) {
            (addition.rescan_at, is_rescan_due) = (Timestamp::MAX, true);
        }
        let is_ana_notice_due = scans.ana_notice_at.take_if(|time| *time <= now).is_some();
        let is_status_outdated = std::mem::take(&mut scans.is_status_outdated);
        for nsid in scans.withheld_namespaces.clone() {
            self.announce_if_reportable(now, key, host, nsid);
        }
        if is_rescan_due {
            self.raise_notice(key, Notice::NamespacesChanged);
            // Linux gives a new path the state of the group that Identify named, even if a later log has moved it.
            if self.hosts.get(&host).is_some_and(Host::has_shared_groups) {
                self.raise_notice(key, Notice::AnaChanged);
            }
        }
        if is_ana_notice_due {
            self.raise_notice(key, Notice::AnaChanged);
        }
        if is_status_outdated {
            self.report_host_status(host);
        }
    }

    /// Returns the volumes to which a connected `host` has no usable path through this node yet.
    pub(super) fn list_unidentified_volumes(&self, host: HostId) -> Vec<VolumeId> {
        let Some(association) = self.find_working_association(host) else { return Vec::new() };
        let (namespaces, identified) = (&self.hosts[&host].namespaces, &association.identified_namespaces);
        let grown = &association.scans.grown_namespaces;
        if namespaces.len() == identified.len() {
            return grown.iter().map(|nsid| namespaces[nsid]).collect();
        }
        let unidentified =
            namespaces.iter().filter(|(nsid, _)| !identified.contains_key(nsid) || grown.contains(nsid));
        unidentified.map(|(_, volume)| *volume).collect()
    }
}
