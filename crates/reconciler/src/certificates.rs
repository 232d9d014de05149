//! The certificates of the nodes: which expire soon, and which would keep a node out after a restart.
//!
//! An established connection outlives its certificates. So a node that works now may be unable to rejoin.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{Certificate, CertificateKind};
use voldrain_types::NodeId;
use voldrain_types::control::CredentialStatus;

use crate::Reconciler;

/// A certificate that expires this soon may expire while a node reboots.
const RESTART_MARGIN: Duration = Duration::from_secs(15 * 60);
/// The certificates of a fleet are usually issued together, and expire together.
const MAX_WARNING_COUNT: usize = 10;

/// What the leader's process knows from its own TLS files and handshakes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderCredentials {
    pub controller_name: String,
    pub status: CredentialStatus,
    /// The nodes that it refuses because their certificates have expired, by name, with the expiry times.
    pub expired_nodes: BTreeMap<String, u64>,
}

/// Empty in a cluster without TLS.
#[derive(Default)]
pub(crate) struct CertificateMonitor {
    leader: Option<LeaderCredentials>,
    /// The reports of the nodes that have a stream.
    reports: BTreeMap<String, CredentialStatus>,
}

impl CertificateMonitor {
    pub fn record_report(&mut self, node_name: &str, status: CredentialStatus) {
        self.reports.insert(node_name.to_owned(), status);
    }

    pub fn forget_report(&mut self, node_name: &str) {
        self.reports.remove(node_name);
    }

    pub fn get_node_certificate(&self, name: &str) -> Option<Certificate> {
        let expires_at_ms = self.reports.get(name).map(|status| status.expires_at_ms);
        expires_at_ms
            .map(|time_ms| Certificate::new(CertificateKind::Node, name, time_ms))
            .or_else(|| self.find_refusal(name))
    }

    /// Returns the certificate for which the leader keeps the node `name` out.
    fn find_refusal(&self, name: &str) -> Option<Certificate> {
        let expires_at_ms = self.leader.as_ref()?.expired_nodes.get(name)?;
        (!self.reports.contains_key(name))
            .then(|| Certificate::new(CertificateKind::Node, name, *expires_at_ms))
    }

    /// Returns what is wrong with the TLS files of the node `name`, apart from their expiry.
    fn find_file_fault(&self, name: &str, now_ms: u64) -> Option<String> {
        let (status, leader) = (self.reports.get(name)?, &self.leader.as_ref()?.status);
        let fault = match &status.load_error {
            Some(error) => error,
            None if status.valid_from_ms > now_ms => "its certificate is not valid yet",
            None if status.issuer.is_none() => "its certificate is not from a CA in its ca.crt",
            None if !leader.trusts_issuer_of(status) => {
                "the controller does not trust the CA of its certificate"
            }
            None if !status.trusts_issuer_of(leader) => {
                "its ca.crt lacks the CA of the controller's certificate"
            }
            None => return None,
        };
        Some(format!("the TLS files of node {name} are unusable: {fault}"))
    }
}

impl Reconciler {
    pub fn set_leader_credentials(&mut self, credentials: LeaderCredentials) {
        if self.certificates.leader.as_ref() != Some(&credentials) {
            self.certificates.leader = Some(credentials);
            self.change_count += 1;
        }
    }

    /// Returns the certificates of the nodes and of their CAs, those that expire first at the front.
    pub fn list_node_certificates(&self) -> Vec<Certificate> {
        let monitor = &self.certificates;
        let refused = monitor.leader.iter().flat_map(|leader| leader.expired_nodes.keys());
        let mut certificates: Vec<Certificate> = (monitor.reports.iter())
            .flat_map(|(name, status)| Certificate::list_for_holder(CertificateKind::Node, name, status))
            .chain(refused.filter_map(|name| monitor.find_refusal(name)))
            .collect();
        certificates
            .sort_by(|left, right| (left.expires_at_ms, &left.name).cmp(&(right.expires_at_ms, &right.name)));
        certificates.dedup();
        certificates
    }

    pub(crate) fn list_certificate_warnings(&self) -> Vec<String> {
        let now_ms = self.get_unix_time_ms();
        let faults = self
            .certificates
            .reports
            .keys()
            .filter_map(|name| self.certificates.find_file_fault(name, now_ms));
        let certificates = self.list_node_certificates();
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

    /// Returns why node `id` is kept out, if its expired certificate is the cause.
    pub(crate) fn describe_expired_node(&self, id: NodeId) -> Option<String> {
        self.certificates
            .find_refusal(self.get_node_name(id))?
            .describe_expiry(self.get_unix_time_ms(), RESTART_MARGIN)
    }

    /// Returns the remedy if the leader keeps any node out for its expired certificate. Advice that assumes
    /// those nodes to be down or lost would be wrong.
    pub(crate) fn describe_expired_nodes(&self) -> Option<String> {
        let is_refused = |(name, _): &(&String, &NodeId)| self.certificates.find_refusal(name).is_some();
        // This is called for each volume of a listing.
        self.certificates.leader.as_ref().filter(|leader| !leader.expired_nodes.is_empty())?;
        let names = self.abbreviate_node_names(self.node_names.iter().filter(is_refused).map(|(_, id)| *id));
        (!names.is_empty()).then(|| {
            format!(
                "the controller waits for {names}, whose certificates have expired; renew them with \
                 `voldrain certificate issue --renew`, which needs no restart"
            )
        })
    }

    /// Returns why node `id` could not connect to the leader, or to a node with which it shares a volume, if it
    /// restarted now. The expiry of a CA is no such cause, because daemons do not check it.
    pub(crate) fn describe_rejoin_risk(&self, id: NodeId) -> Option<String> {
        let (monitor, now_ms) = (&self.certificates, self.get_unix_time_ms());
        let (leader, node) = (monitor.leader.as_ref()?, &self.nodes[&id]);
        let name = &node.record.name;
        let own = monitor.get_node_certificate(name)?;
        let controller = Certificate::new(
            CertificateKind::Controller,
            &leader.controller_name,
            leader.status.expires_at_ms,
        );
        let is_peer = |other: &NodeId| !self.nodes[other].volumes.is_disjoint(&node.volumes);
        let describe_peer = |(other, status): (&String, &CredentialStatus)| {
            let certificate = Certificate::new(CertificateKind::Node, other, status.expires_at_ms);
            certificate
                .describe_expiry(now_ms, RESTART_MARGIN)
                .filter(|_| self.node_names.get(other).is_some_and(is_peer))
        };
        let cause = (monitor.find_file_fault(name, now_ms))
            .or_else(|| own.describe_expiry(now_ms, RESTART_MARGIN))
            .or_else(|| controller.describe_expiry(now_ms, RESTART_MARGIN))
            .or_else(|| monitor.reports.iter().find_map(describe_peer))?;
        Some(format!("node {name} could not rejoin after a restart: {cause}"))
    }
}
