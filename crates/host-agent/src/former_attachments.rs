//! Finds the namespaces of former attachments that only unreachable nodes still hold.
//!
//! Linux keeps a namespace while any controller has it, even a reconnecting one, and ignores every other NSID with
//! its UUID. So a volume that is detached and attached again while one of its nodes is down gets no usable device.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;
use voldrain_nvme::codec::{IDENTIFY_BYTES, decode_namespace_list, decode_namespace_uuid, identify_kind};

use crate::Kernel;
use crate::sysfs::{NamespacePath, NvmeController};

/// The shortest interval between two queries of one controller.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// The NSID of each UUID that a node lists and the kernel has not added.
type IgnoredNamespaces = BTreeMap<String, u32>;

#[derive(Default)]
pub(crate) struct FormerAttachments {
    /// At most one for each controller, because a query of a silent node blocks its thread.
    queries: BTreeMap<String, (Instant, JoinHandle<io::Result<IgnoredNamespaces>>)>,
    /// The NSIDs and UUIDs of the namespaces that are known to be replaced.
    replaced_namespaces: BTreeSet<(u32, String)>,
}

/// Lists only the namespaces above `after_nsid`, because a later attachment has a higher NSID.
fn list_ignored_namespaces(
    kernel: &impl Kernel,
    controller: &NvmeController,
    mut after_nsid: u32,
) -> io::Result<IgnoredNamespaces> {
    let known_nsids = BTreeSet::from_iter(controller.paths.iter().map(|path| path.nsid));
    let mut namespaces = IgnoredNamespaces::new();
    loop {
        let page = kernel.identify(&controller.name, identify_kind::ACTIVE_NAMESPACES, after_nsid)?;
        let nsids = decode_namespace_list(&page);
        for &nsid in nsids.iter().filter(|nsid| !known_nsids.contains(nsid)) {
            let page = kernel.identify(&controller.name, identify_kind::NAMESPACE_DESCRIPTORS, nsid)?;
            namespaces.insert(decode_namespace_uuid(&page).map_err(io::Error::other)?.to_string(), nsid);
        }
        match nsids.get(IDENTIFY_BYTES / 4 - 1) {
            Some(&last_nsid) if last_nsid > after_nsid => after_nsid = last_nsid,
            _ => return Ok(namespaces),
        }
    }
}

impl FormerAttachments {
    pub fn is_replaced(&self, path: &NamespacePath) -> bool {
        self.replaced_namespaces.contains(&(path.nsid, path.uuid.clone()))
    }

    /// While some namespace has no live path, asks the live controllers whether they list its UUID under a later NSID.
    pub fn query_controllers(&mut self, kernel: &Arc<impl Kernel>, controllers: &[NvmeController]) {
        let (live, unreachable): (Vec<_>, Vec<_>) =
            controllers.iter().partition(|controller| controller.is_live());
        let live_nsids = BTreeSet::from_iter(live.iter().flat_map(|live| &live.paths).map(|path| path.nsid));
        let stranded_namespaces: BTreeSet<_> = (unreachable.iter().flat_map(|controller| &controller.paths))
            .filter(|path| !live_nsids.contains(&path.nsid))
            .map(|path| (path.nsid, path.uuid.clone()))
            .collect();
        self.replaced_namespaces.retain(|namespace| stranded_namespaces.contains(namespace));
        let is_done = |_: &String, (started_at, task): &mut (Instant, JoinHandle<_>)| {
            task.is_finished() && started_at.elapsed() >= QUERY_INTERVAL
        };
        for (_, (_, task)) in self.queries.extract_if(.., is_done) {
            // A failed query is repeated.
            let Some(Ok(Ok(ignored))) = tokio::task::unconstrained(task).now_or_never() else { continue };
            let is_replaced = |(nsid, uuid): &&(u32, String)| ignored.get(uuid).is_some_and(|new| new > nsid);
            self.replaced_namespaces.extend(stranded_namespaces.iter().filter(is_replaced).cloned());
        }
        let Some(&(after_nsid, _)) = stranded_namespaces.difference(&self.replaced_namespaces).next() else {
            return;
        };
        for controller in live {
            self.queries.entry(controller.name.clone()).or_insert_with(|| {
                let (kernel, controller) = (kernel.clone(), controller.clone());
                (
                    Instant::now(),
                    spawn_blocking(move || list_ignored_namespaces(&*kernel, &controller, after_nsid)),
                )
            });
        }
    }
}
