//! Decides which controllers may be removed.

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;

use voldrain_nvme::server::is_controller_of_port;

use crate::former_attachments::FormerAttachments;
use crate::sysfs::{NamespacePath, NvmeController};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RemovalReason {
    FormerAttachment,
    /// A second controller has been connected to its node.
    Superseded,
    Unlisted,
    /// The controller can never take the secret (journal/secret-rotation.md).
    WithoutSecret,
    /// The controller hangs in a re-authentication, if this lasts.
    Resetting,
}

impl RemovalReason {
    /// Whether the reason may pass by itself, so that it must last for the removal delay.
    pub fn needs_delay(self) -> bool {
        !matches!(self, Self::FormerAttachment | Self::Superseded)
    }

    pub fn describe(self, controller: &NvmeController) -> String {
        let reason = match self {
            Self::FormerAttachment => "with a former attachment on",
            Self::Superseded => "beside a later connection to",
            Self::Unlisted => "to unlisted",
            Self::WithoutSecret => "without a secret to",
            Self::Resetting => "hung in a reset with",
        };
        format!("{} {reason} node {}", controller.name, controller.address)
    }
}

/// Returns why `controller` should be removed, unless a device depends on it.
pub(crate) fn find_removal_reason(
    controller: &NvmeController,
    controllers: &[NvmeController],
    listed: &BTreeSet<SocketAddr>,
    former_attachments: &FormerAttachments,
    has_secret: bool,
) -> Option<RemovalReason> {
    // A live controller may serve other volumes, so it goes only if a later attachment then gets its device.
    let can_free_device = |path: &NamespacePath| {
        (controllers.iter())
            .filter(|holder| holder.paths.iter().any(|other| other.device == path.device))
            .all(|holder| find_dependent_device(holder, controllers, listed, former_attachments).is_none())
    };
    let is_obstructive = |path: &NamespacePath| match controller.is_live() {
        true => former_attachments.find_blocked_nsid(path).is_some() && can_free_device(path),
        false => former_attachments.contains(path),
    };
    let is_superseded = !controller.is_live()
        && !controller.paths.is_empty()
        && controllers.iter().any(|other| other.address == controller.address && other.is_live());
    if controller.paths.iter().any(is_obstructive) {
        Some(RemovalReason::FormerAttachment)
    } else if is_superseded {
        Some(RemovalReason::Superseded)
    } else if !listed.contains(&controller.address) {
        Some(RemovalReason::Unlisted)
    } else if has_secret && controller.lacks_secret {
        Some(RemovalReason::WithoutSecret)
    } else {
        (has_secret && controller.is_resetting()).then_some(RemovalReason::Resetting)
    }
}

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
    let others = (controllers.iter())
        .filter(|other| other.name != controller.name && other.is_live() && listed.contains(&other.address));
    let other_devices: HashSet<_> = others.flat_map(|other| &other.paths).map(|path| &path.device).collect();
    let has_other_path = |path: &NamespacePath| other_devices.contains(&path.device);
    let is_replaced = listed.contains(&controller.address);
    let is_needed =
        |path: &&NamespacePath| (controller.is_path_served(path) && !is_replaced) || !has_other_path(path);
    let path = controller.paths.iter().filter(|path| !former_attachments.contains(path)).find(is_needed)?;
    Some(&path.device)
}

/// Returns the controller that the node with `port_id` has at any address but `excluded_addresses`.
pub(crate) fn find_former_controller<'a>(
    port_id: u16,
    controllers: &'a [NvmeController],
    excluded_addresses: &BTreeSet<SocketAddr>,
) -> Option<&'a NvmeController> {
    let former_controllers = controllers.iter().filter(|controller| {
        !excluded_addresses.contains(&controller.address)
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
