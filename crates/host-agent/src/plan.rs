//! Decides which controllers may be removed.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use voldrain_nvme::server::is_controller_of_port;

use crate::former_attachments::FormerAttachments;
use crate::sysfs::{NamespacePath, NvmeController};

/// Returns a device that still needs `controller`, which is a candidate for removal.
///
/// Removing a namespace's last path deletes its device and fails its I/O. So each of its namespaces
/// must also be on a live controller that is `listed`. It must not be served through this one, unless
/// this one is `listed` too and so is connected again at once. Nobody needs the path of a former attachment.
pub(crate) fn find_dependent_device<'a>(
    controller: &'a NvmeController,
    controllers: &[NvmeController],
    listed: &BTreeSet<SocketAddr>,
    former_attachments: &FormerAttachments,
) -> Option<&'a str> {
    let has_other_path = |path: &NamespacePath| {
        (controllers.iter())
            .filter(|other| {
                other.name != controller.name && other.is_live() && listed.contains(&other.address)
            })
            .any(|other| other.paths.iter().any(|other_path| other_path.device == path.device))
    };
    let is_replaced = listed.contains(&controller.address);
    let is_needed =
        |path: &&NamespacePath| (controller.is_path_served(path) && !is_replaced) || !has_other_path(path);
    let path =
        controller.paths.iter().filter(|path| !former_attachments.is_replaced(path)).find(is_needed)?;
    Some(&path.device)
}

/// Returns the controller that the node with `port_id` has at an address that is no longer `listed`.
pub(crate) fn find_former_controller<'a>(
    port_id: u16,
    controllers: &'a [NvmeController],
    listed: &BTreeSet<SocketAddr>,
) -> Option<&'a NvmeController> {
    let former_controllers = controllers.iter().filter(|controller| {
        !listed.contains(&controller.address)
            && controller.controller_id.is_some_and(|id| is_controller_of_port(id, port_id))
    });
    former_controllers.max_by_key(|controller| controller.is_live())
}

/// Returns whether some namespace has no live optimized path.
pub(crate) fn has_stalled_namespace(controllers: &[NvmeController]) -> bool {
    let served: BTreeSet<&str> = controllers
        .iter()
        .flat_map(NvmeController::iter_served_paths)
        .map(|path| path.device.as_str())
        .collect();
    controllers
        .iter()
        .flat_map(|controller| &controller.paths)
        .any(|path| !served.contains(path.device.as_str()))
}
