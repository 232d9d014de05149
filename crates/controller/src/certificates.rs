//! This controller's own certificates: the one for nodes and clients, those for etcd, and their CAs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use voldrain_api::{Certificate, CertificateKind};
use voldrain_reconciler::{LeaderCredentials, RESTART_MARGIN};
use voldrain_transport::{Credentials, get_unix_time_ms, read_expiry_times};

use crate::{Config, StoreConfig};

const ETCD_READ_INTERVAL: Duration = Duration::from_secs(1);

/// Answers from memory, so that a stalled disk delays no request.
pub struct OwnCertificates {
    controller_name: String,
    credentials: Option<Credentials>,
    etcd_client_file: Option<PathBuf>,
    etcd_authority_file: Option<PathBuf>,
    etcd_certificates: Mutex<Vec<Certificate>>,
}

impl OwnCertificates {
    pub fn new(config: &Config, credentials: Option<Credentials>) -> Arc<Self> {
        let etcd = match &config.store {
            StoreConfig::Etcd(etcd) => Some(etcd),
            StoreConfig::Embedded { .. } => None,
        };
        let certificates = Self {
            controller_name: config.name.clone(),
            credentials,
            etcd_client_file: etcd.and_then(|etcd| etcd.client_certificate.clone()).map(|(path, _)| path),
            etcd_authority_file: etcd.and_then(|etcd| etcd.ca_file.clone()),
            etcd_certificates: Mutex::default(),
        };
        certificates.read_etcd_files();
        Arc::new(certificates)
    }

    /// Follows the files for etcd, which every new connection to it reads again.
    pub async fn watch_etcd_files(self: Arc<Self>) {
        while self.etcd_authority_file.is_some() {
            tokio::time::sleep(ETCD_READ_INTERVAL).await;
            let certificates = self.clone();
            _ = tokio::task::spawn_blocking(move || certificates.read_etcd_files()).await;
        }
    }

    /// A file that cannot be read is left out. The next connection to etcd reports it.
    fn read_etcd_files(&self) {
        let read_times =
            |path: Option<&Path>| path.and_then(|path| read_expiry_times(path).ok()).into_iter().flatten();
        // A chain needs all its certificates, and a bundle of CAs only one.
        let expiry_times = [
            (CertificateKind::EtcdClient, read_times(self.etcd_client_file.as_deref()).min()),
            (CertificateKind::EtcdAuthority, read_times(self.etcd_authority_file.as_deref()).max()),
        ];
        let certificates = (expiry_times.into_iter())
            .filter_map(|(kind, time_ms)| Some(Certificate::new(kind, &self.controller_name, time_ms?)));
        *self.etcd_certificates.lock().expect("not poisoned") = certificates.collect();
    }

    pub fn get_credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    pub fn list_certificates(&self) -> Vec<Certificate> {
        let own = self.credentials.iter().flat_map(|credentials| {
            Certificate::list_for_holder(
                CertificateKind::Controller,
                &self.controller_name,
                &credentials.get_status(),
            )
        });
        own.chain(self.etcd_certificates.lock().expect("not poisoned").clone()).collect()
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let load_error =
            self.credentials.as_ref().and_then(|credentials| credentials.get_status().load_error);
        let fault = load_error.map(|error| self.describe_file_fault(&error));
        let (certificates, now_ms) = (self.list_certificates(), get_unix_time_ms());
        fault
            .into_iter()
            .chain(certificates.iter().filter_map(|certificate| certificate.build_warning(now_ms)))
            .collect()
    }

    /// Whether nodes and clients could connect to this controller if it led.
    pub fn is_usable(&self) -> bool {
        self.credentials.as_ref().is_none_or(Credentials::is_usable)
    }

    /// Returns why this controller could not lead for as long as another machine takes to restart.
    pub fn find_standby_fault(&self) -> Option<String> {
        let now_ms = get_unix_time_ms();
        let fault =
            self.credentials.as_ref().and_then(|credentials| credentials.get_status().find_fault(now_ms));
        fault.map(|fault| self.describe_file_fault(fault)).or_else(|| {
            self.list_certificates()
                .iter()
                .find_map(|certificate| certificate.describe_expiry(now_ms, RESTART_MARGIN))
        })
    }

    fn describe_file_fault(&self, fault: &str) -> String {
        format!("the TLS files of controller {} are unusable: {fault}", self.controller_name)
    }

    pub fn build_leader_credentials(&self) -> Option<LeaderCredentials> {
        self.credentials.as_ref().map(|credentials| LeaderCredentials {
            controller_name: self.controller_name.clone(),
            status: credentials.get_status(),
            expired_nodes: credentials.list_expired_nodes(),
            etcd_certificates: self.etcd_certificates.lock().expect("not poisoned").clone(),
        })
    }
}
