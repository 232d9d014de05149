//! The namespaces of one association and their ANA states.
//!
//! A scan identifies only the namespaces that are new or listed as changed, and never stops I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_nvme::codec::{
    AnaGroupHeader, AnaLogHeader, AnaState, IDENTIFY_BYTES, IdentifyNamespace, Operation, Status,
    decode_ana_log, decode_namespace_list, decode_namespace_uuid, identify_kind, log_id,
};
use voldrain_types::{MAX_TRANSFER_BYTES, Timestamp};

use super::Shared;
use super::admin::Purpose;
use super::association::{Association, Failure, Notice};
use crate::{PathAccess, VolumeInfo};

const MAX_PARALLEL_IDENTIFY_COUNT: usize = 8;
const MAX_NAMESPACE_COUNT: usize = 1 << 16;
/// With two, the read for a new notice need not wait for an older read.
const MAX_PARALLEL_ANA_READ_COUNT: usize = 2;
/// The namespaces allowed for, beyond the known ones, in the length of an ANA log read.
const SPARE_ANA_ENTRY_COUNT: usize = 8;
/// Logs that may contradict a path error in a row before further reads are delayed. A few occur
/// naturally when an error and a change of state cross.
const TOLERATED_CONTRADICTION_COUNT: u32 = 2;
const MAX_ANA_READ_DELAY: Duration = Duration::from_millis(100);
const CONTRADICTION_WINDOW: Duration = Duration::from_secs(1);

/// The commands of a scan, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ScanStep {
    ChangedList,
    ActiveList { after_nsid: u32 },
    Namespace { nsid: u32 },
    Descriptors { nsid: u32, block_size: u32, size_bytes: u64 },
}

struct Namespace {
    info: VolumeInfo,
    /// `None` until the path has been reported to the machine.
    access: Option<PathAccess>,
    /// The first ANA log read that may set `access`: older ones predate the namespace or an error.
    min_read_serial: u64,
    has_path_error: bool,
}

#[derive(Default)]
struct Scan {
    changed: BTreeSet<u32>,
    active: BTreeSet<u32>,
    unidentified: Vec<u32>,
    identify_count: usize,
    should_repeat: bool,
}

#[derive(Default)]
pub(super) struct Namespaces {
    known: BTreeMap<u32, Namespace>,
    scan: Option<Box<Scan>>,
    next_read_serial: u64,
    read_count: usize,
    is_read_queued: bool,
    /// Set once a short read was truncated: the target also lists empty groups.
    needs_full_log: bool,
    /// The first ANA log read after the first scan.
    ready_read_serial: Option<u64>,
    contradiction_count: u32,
    last_contradiction_at: Timestamp,
    pub delayed_read_at: Option<Timestamp>,
}

impl Association {
    pub(super) fn request_scan(&mut self, shared: &mut Shared) {
        if let Some(scan) = &mut self.namespaces.scan {
            scan.should_repeat = true;
            return;
        }
        self.namespaces.scan = Some(Box::default());
        self.read_log(
            shared,
            Purpose::Scan(ScanStep::ChangedList),
            log_id::CHANGED_NAMESPACES,
            IDENTIFY_BYTES,
        );
    }

    fn send_identify(&mut self, shared: &mut Shared, step: ScanStep, kind: u8, nsid: u32) {
        self.send_admin(shared, Purpose::Scan(step), Operation::Identify { kind, nsid });
    }

    fn list_namespaces(&mut self, shared: &mut Shared, after_nsid: u32) {
        self.send_identify(
            shared,
            ScanStep::ActiveList { after_nsid },
            identify_kind::ACTIVE_NAMESPACES,
            after_nsid,
        );
    }

    pub(super) fn continue_scan(
        &mut self,
        shared: &mut Shared,
        step: ScanStep,
        status: Status,
        data: &[u8],
    ) -> Result<(), Failure> {
        let scan = self.namespaces.scan.as_mut().expect("a scan ends only after its last command");
        match step {
            ScanStep::ChangedList => {
                // The list holds only `u32::MAX` when it overflowed. Without it, assume the same.
                scan.changed.extend(if status.is_success() {
                    decode_namespace_list(data)
                } else {
                    vec![u32::MAX]
                });
                self.list_namespaces(shared, 0);
                return Ok(());
            }
            // The node cannot vouch for the size now, and sends a notice when it can.
            ScanStep::Namespace { .. } if status == Status::INVALID_NAMESPACE => scan.identify_count -= 1,
            ScanStep::Namespace { nsid } | ScanStep::Descriptors { nsid, .. }
                if status.get_code() == Status::INVALID_NAMESPACE =>
            {
                scan.identify_count -= 1;
                self.remove_namespace(shared, nsid);
            }
            _ if !status.is_success() => return Err(Failure::Broken(format!("Identify failed: {status}"))),
            ScanStep::ActiveList { after_nsid } => {
                let nsids = decode_namespace_list(data);
                scan.active.extend(&nsids);
                if let Some(&last_nsid) = nsids.get(IDENTIFY_BYTES / 4 - 1) {
                    if last_nsid <= after_nsid || scan.active.len() > MAX_NAMESPACE_COUNT {
                        return Err(Failure::Broken("the active namespace list does not end".into()));
                    }
                    self.list_namespaces(shared, last_nsid);
                    return Ok(());
                }
                self.compare_active_list(shared);
            }
            ScanStep::Namespace { nsid } => {
                let identity = IdentifyNamespace::decode(data)?;
                if let Some(block_size) = identity.get_block_size()
                    && let Some(size_bytes @ 1..) = identity.size_blocks.checked_mul(block_size.into())
                    && block_size <= self.controller.max_transfer_bytes
                {
                    let step = ScanStep::Descriptors { nsid, block_size, size_bytes };
                    self.send_identify(shared, step, identify_kind::NAMESPACE_DESCRIPTORS, nsid);
                } else {
                    scan.identify_count -= 1;
                    self.remove_namespace(shared, nsid);
                }
            }
            ScanStep::Descriptors { nsid, block_size, size_bytes } => {
                scan.identify_count -= 1;
                let uuid = decode_namespace_uuid(data).unwrap_or_default();
                let max_transfer_bytes = self.controller.max_transfer_bytes.min(MAX_TRANSFER_BYTES as u32);
                self.record_namespace(
                    shared,
                    VolumeInfo { nsid, uuid, size_bytes, block_size, max_transfer_bytes },
                );
            }
        }
        self.identify_next_namespaces(shared);
        Ok(())
    }

    fn compare_active_list(&mut self, shared: &mut Shared) {
        let Namespaces { known, scan: Some(scan), .. } = &mut self.namespaces else { return };
        for (nsid, _) in known.extract_if(.., |nsid, _| !scan.active.contains(nsid)) {
            shared.notices.push_back(Notice::PathRemoved { nsid });
        }
        let has_overflowed = scan.changed.contains(&u32::MAX);
        scan.unidentified = (scan.active.iter().copied())
            .filter(|nsid| has_overflowed || scan.changed.contains(nsid) || !known.contains_key(nsid))
            .collect();
    }

    fn identify_next_namespaces(&mut self, shared: &mut Shared) {
        while let Some(scan) = &mut self.namespaces.scan
            && scan.identify_count < MAX_PARALLEL_IDENTIFY_COUNT
            && let Some(nsid) = scan.unidentified.pop()
        {
            scan.identify_count += 1;
            self.send_identify(shared, ScanStep::Namespace { nsid }, identify_kind::NAMESPACE, nsid);
        }
        if let Some(scan) = self.namespaces.scan.take_if(|scan| scan.identify_count == 0) {
            self.namespaces.ready_read_serial.get_or_insert(self.namespaces.next_read_serial);
            self.read_ana_log(shared);
            if scan.should_repeat {
                self.request_scan(shared);
            }
        }
    }

    fn remove_namespace(&mut self, shared: &mut Shared, nsid: u32) {
        if self.namespaces.known.remove(&nsid).is_some() {
            shared.notices.push_back(Notice::PathRemoved { nsid });
        }
    }

    fn record_namespace(&mut self, shared: &mut Shared, info: VolumeInfo) {
        if let Some(namespace) = self.namespaces.known.get_mut(&info.nsid)
            && (namespace.info.uuid, namespace.info.block_size) == (info.uuid, info.block_size)
        {
            namespace.info = info;
            shared.notices.extend(namespace.access.map(|access| Notice::PathChanged { info, access }));
            return;
        }
        self.remove_namespace(shared, info.nsid);
        let min_read_serial = self.namespaces.next_read_serial;
        self.namespaces
            .known
            .insert(info.nsid, Namespace { info, access: None, min_read_serial, has_path_error: false });
    }

    /// Stops using a path that returned a path error, until a newer ANA log reports it usable.
    pub(super) fn disable_path(&mut self, shared: &mut Shared, nsid: u32) {
        let namespaces = &mut self.namespaces;
        let Some(namespace) = namespaces.known.get_mut(&nsid) else { return };
        if namespace.access.is_none_or(|access| access == PathAccess::Inaccessible) {
            return;
        }
        namespace.access = Some(PathAccess::Inaccessible);
        namespace.min_read_serial = namespaces.next_read_serial;
        namespace.has_path_error = true;
        shared
            .notices
            .push_back(Notice::PathChanged { info: namespace.info, access: PathAccess::Inaccessible });

        if shared.now > namespaces.last_contradiction_at + CONTRADICTION_WINDOW {
            namespaces.contradiction_count = 0;
        }
        // A target that keeps failing commands on a path that its log calls usable must not cause
        // a hot loop. A notice still triggers a read at once.
        match namespaces.contradiction_count.checked_sub(TOLERATED_CONTRADICTION_COUNT) {
            None => self.read_ana_log(shared),
            Some(exponent) => {
                let delay = Duration::from_millis(1 << exponent.min(16)).min(MAX_ANA_READ_DELAY);
                namespaces.delayed_read_at.get_or_insert(shared.now + delay);
            }
        }
    }

    /// Reads the ANA log unless a read is outstanding.
    pub fn refresh_ana_log(&mut self, shared: &mut Shared) {
        if self.namespaces.read_count == 0 {
            self.read_ana_log(shared);
        }
    }

    pub(super) fn read_ana_log(&mut self, shared: &mut Shared) {
        let namespaces = &mut self.namespaces;
        namespaces.delayed_read_at = None;
        namespaces.is_read_queued = namespaces.read_count == MAX_PARALLEL_ANA_READ_COUNT;
        if namespaces.is_read_queued {
            return;
        }
        let purpose = Purpose::AnaLog { serial: namespaces.next_read_serial };
        namespaces.next_read_serial += 1;
        namespaces.read_count += 1;
        let Some(max_bytes) = self.controller.max_ana_log_bytes else {
            // Without ANA every path is optimized, and any round trip stands in for the read.
            return self.send_admin(shared, purpose, Operation::KeepAlive);
        };
        // The read is inside the pause, and the full page is mostly padding.
        let entry_count = namespaces.known.len() + SPARE_ANA_ENTRY_COUNT;
        let short_bytes = AnaLogHeader::SIZE + entry_count * (AnaGroupHeader::SIZE + 4);
        let length_bytes = if namespaces.needs_full_log { max_bytes } else { short_bytes.min(max_bytes) };
        shared.statistics.ana_log_read_count += 1;
        self.read_log(shared, purpose, log_id::ANA, length_bytes);
    }

    pub(super) fn apply_ana_log(
        &mut self,
        shared: &mut Shared,
        serial: u64,
        data: &[u8],
    ) -> Result<(), Failure> {
        self.namespaces.read_count -= 1;
        let states: FxHashMap<u32, AnaState> = match self.controller.max_ana_log_bytes {
            None => self.namespaces.known.keys().map(|nsid| (*nsid, AnaState::Optimized)).collect(),
            Some(max_bytes) => match decode_ana_log(data) {
                Ok(entries) => entries.into_iter().map(|entry| (entry.nsid, entry.state)).collect(),
                Err(error) if data.len() >= max_bytes => return Err(error.into()),
                Err(_) => {
                    self.namespaces.needs_full_log = true;
                    self.read_ana_log(shared);
                    return Ok(());
                }
            },
        };
        let namespaces = &mut self.namespaces;
        // Stay with full reads only while short ones cannot hold the log.
        if let Ok(header) = AnaLogHeader::decode(data) {
            let entry_count = states.len().max(header.group_count.into());
            namespaces.needs_full_log = entry_count > namespaces.known.len() + SPARE_ANA_ENTRY_COUNT;
        }
        let mut is_contradiction = false;
        for (nsid, namespace) in
            namespaces.known.iter_mut().filter(|(_, known)| known.min_read_serial <= serial)
        {
            let access = match states.get(nsid) {
                Some(AnaState::Optimized) => PathAccess::Optimized,
                Some(AnaState::NonOptimized) => PathAccess::NonOptimized,
                _ => PathAccess::Inaccessible,
            };
            namespace.min_read_serial = serial;
            is_contradiction |=
                std::mem::take(&mut namespace.has_path_error) && access != PathAccess::Inaccessible;
            if namespace.access.replace(access) != Some(access) {
                shared.notices.push_back(Notice::PathChanged { info: namespace.info, access });
            }
        }
        if is_contradiction {
            namespaces.contradiction_count = namespaces.contradiction_count.saturating_add(1);
            namespaces.last_contradiction_at = shared.now;
        }
        if !self.is_ready && namespaces.ready_read_serial.is_some_and(|ready_serial| ready_serial <= serial) {
            self.is_ready = true;
            shared.notices.push_back(Notice::Ready);
        }
        if self.namespaces.is_read_queued {
            self.read_ana_log(shared);
        }
        Ok(())
    }
}
