//! The certificates of the nodes: which expire soon, and which would be refused after a restart.
//!
//! An established connection outlives its certificates. So a node that works now may be unable to rejoin.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{Certificate, CertificateKind};
use voldrain_types::NodeId;
use voldrain_types::control::CredentialStatus;

use crate::FleetMeasurements;
use crate::state::{ClusterState, Node};

/// A certificate that expires this soon may expire while a node reboots.
pub const RESTART_MARGIN: Duration = Duration::from_secs(15 * 60);
/// The certificates of a fleet are usually issued together, and expire together.
const MAX_WARNING_COUNT: usize = 10;

pub fn get_node_certificate(cluster: &ClusterState, node: &Node) -> Option<Certificate> {
    let name = &node.record.name;
    let reported = node.observed.credentials.as_ref();
    reported
        .map(|status| Certificate::new(CertificateKind::Node, name, status.expires_at_ms))
        .or_else(|| find_refused_certificate(cluster, name))
}

/// Returns the certificate for which the leader keeps the process `name` out. It may be no registered node.
fn find_refused_certificate(cluster: &ClusterState, name: &str) -> Option<Certificate> {
    let expires_at_ms = cluster.leader_credentials.as_ref()?.expired_nodes.get(name)?;
    let is_connected =
        cluster.index.node_names.get(name).is_some_and(|id| cluster.nodes[id].observed.credentials.is_some());
    (!is_connected).then(|| Certificate::new(CertificateKind::Node, name, *expires_at_ms))
}

/// Returns what is wrong with the TLS files of `node`, apart from their expiry.
fn find_file_fault(cluster: &ClusterState, node: &Node) -> Option<String> {
    let (status, leader) =
        (node.observed.credentials.as_ref()?, &cluster.leader_credentials.as_ref()?.status);
    let fault = match status.load_error.as_deref().or(status.find_fault(cluster.wall_clock_ms)) {
        Some(fault) => fault,
        None if !leader.trusts_issuer_of(status) => "the controller does not trust the CA of its certificate",
        None if !status.trusts_issuer_of(leader) => "its ca.crt lacks the CA of the controller's certificate",
        None => return None,
    };
    Some(format!("the TLS files of node {} are unusable: {fault}", node.record.name))
}

/// Returns a sentence if `node` would refuse the certificate of `peer` for its CA.
fn describe_missing_issuer(node: &Node, peer: &Node) -> Option<String> {
    let (status, peer_status) = (node.observed.credentials.as_ref()?, peer.observed.credentials.as_ref()?);
    (!status.trusts_issuer_of(peer_status)).then(|| {
        format!(
            "the ca.crt of node {} lacks the CA of the certificate of node {}; copy the current files to both",
            node.record.name, peer.record.name
        )
    })
}

/// Returns one node for each CA that has issued a node's certificate and that the leader trusts.
fn find_issuer_examples(cluster: &ClusterState) -> Vec<&Node> {
    let examples = BTreeMap::from_iter(cluster.iter_nodes().filter_map(|node| {
        let key = &node.observed.credentials.as_ref()?.issuer.as_ref()?.public_key;
        cluster.leader_credentials.as_ref()?.status.trusted_keys.contains(key).then_some((key, node))
    }));
    examples.into_values().collect()
}

/// Returns the certificates of the nodes and of their CAs, those that expire first at the front.
pub fn list_node_certificates(cluster: &ClusterState) -> Vec<Certificate> {
    let reports = cluster
        .iter_nodes()
        .filter_map(|node| Some((&node.record.name, node.observed.credentials.as_ref()?)));
    let refused = cluster.leader_credentials.iter().flat_map(|leader| leader.expired_nodes.keys());
    let mut certificates: Vec<Certificate> = reports
        .flat_map(|(name, status)| Certificate::list_for_holder(CertificateKind::Node, name, status))
        .chain(refused.filter_map(|name| find_refused_certificate(cluster, name)))
        .collect();
    certificates
        .sort_by(|left, right| (left.expires_at_ms, &left.name).cmp(&(right.expires_at_ms, &right.name)));
    certificates.dedup();
    certificates
}

pub fn list_certificate_warnings(cluster: &ClusterState) -> Vec<String> {
    let now_ms = cluster.wall_clock_ms;
    let examples = find_issuer_examples(cluster);
    let faults = cluster.iter_nodes().filter_map(|node| {
        find_file_fault(cluster, node)
            .or_else(|| examples.iter().find_map(|peer| describe_missing_issuer(node, peer)))
    });
    let certificates = list_node_certificates(cluster);
    let mut warnings = Vec::from_iter(
        faults.chain(certificates.iter().filter_map(|certificate| certificate.build_warning(now_ms))),
    );
    if warnings.len() > MAX_WARNING_COUNT {
        let count = warnings.drain(MAX_WARNING_COUNT..).count();
        warnings.push(format!(
            "{count} more certificates are unusable or expire soon; `voldrain get nodes -o json` has the times"
        ));
    }
    warnings
}

/// Returns why node `id` is refused, if its expired certificate is the cause.
pub fn describe_expired_node(cluster: &ClusterState, id: NodeId) -> Option<String> {
    find_refused_certificate(cluster, cluster.get_node_name(id))?
        .describe_expiry(cluster.wall_clock_ms, RESTART_MARGIN)
}

/// Returns the remedy if the leader refuses any node for its expired certificate. Advice that assumes
/// those nodes to be down or lost would be wrong.
pub fn describe_expired_nodes(cluster: &ClusterState) -> Option<String> {
    let is_refused = |(name, _): &(&String, &NodeId)| find_refused_certificate(cluster, name).is_some();
    // This is called for each volume of a listing.
    cluster.leader_credentials.as_ref().filter(|leader| !leader.expired_nodes.is_empty())?;
    let names =
        cluster.abbreviate_node_names(cluster.index.node_names.iter().filter(is_refused).map(|(_, id)| *id));
    (!names.is_empty()).then(|| {
        format!(
            "the controller waits for {names}, whose certificates have expired; renew them with \
             `voldrain certificate issue --renew`, which needs no restart"
        )
    })
}

/// Returns why node `id` could not connect to the leader, or to a node with which it shares a volume, if it
/// restarted now, or why the control plane on its machine would fail for a certificate.
pub fn describe_rejoin_risk(
    cluster: &ClusterState,
    measurements: &FleetMeasurements,
    id: NodeId,
) -> Option<String> {
    let (leader, node) = (cluster.leader_credentials.as_ref()?, &cluster.nodes[&id]);
    let describe_expiry =
        |certificate: Certificate| certificate.describe_expiry(cluster.wall_clock_ms, RESTART_MARGIN);
    let own = get_node_certificate(cluster, node)?;
    let describe_holder = |kind, name: &str, status: &CredentialStatus| {
        Certificate::list_for_holder(kind, name, status).into_iter().find_map(describe_expiry)
    };
    let describe_control_plane = || {
        let standby_fault = measurements.standby_faults.first().filter(|_| measurements.is_only_controller);
        (leader.etcd_certificates.iter().cloned().find_map(describe_expiry))
            .or_else(|| Some(format!("no standby could lead meanwhile, because {}", standby_fault?)))
            .filter(|_| measurements.find_control_plane_nodes(cluster, &[]).contains(&id))
    };
    let describe_peer = |other: &Node| {
        let status = other.observed.credentials.as_ref()?;
        describe_holder(CertificateKind::Node, &other.record.name, status)
            .or_else(|| describe_missing_issuer(other, node))
            .or_else(|| describe_missing_issuer(node, other))
            .filter(|_| other.index.volumes.iter().any(|id| node.index.volumes.contains(id)))
    };
    let cause = find_file_fault(cluster, node)
        .or_else(|| describe_expiry(own))
        .or_else(|| describe_expiry(node.observed.credentials.as_ref()?.issuer.as_ref()?.into()))
        .or_else(|| describe_holder(CertificateKind::Controller, &leader.controller_name, &leader.status))
        .or_else(describe_control_plane)
        .or_else(|| cluster.iter_nodes().find_map(describe_peer))?;
    Some(format!("node {} could not rejoin after a restart: {cause}", node.record.name))
}
