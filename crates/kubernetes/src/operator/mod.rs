//! The operator: issues credentials, guards drains, evacuates machines and upgrades storage pods.
//!
//! It keeps no state of its own. While it is down, I/O continues and drains of storage nodes block.

mod authority;
mod guard;
mod hosts;
mod issuer;
mod rebalance;
mod uninstall;
mod upgrade;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::DefaultBodyLimit;
use axum_server::tls_rustls::RustlsConfig;
use k8s_openapi::api::core::v1::{Namespace, PodTemplateSpec};
use kube::{Api, ResourceExt};
use serde::Deserialize;
use uuid::Uuid;
use voldrain_api::ClientConfig;
use voldrain_transport::{CertificateAuthority, ClientAuthentication, Credentials, Identity, TlsFiles};

pub use self::uninstall::check_uninstall;
pub use self::upgrade::{RestartArgs, restart_storage_pod};
use crate::enrollment::HOST_NQN_PREFIX;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(86_400);
const MAX_BODY_BYTES: usize = 64 << 10;

/// Issue credentials, guard drains and upgrade storage pods
#[derive(clap::Args)]
pub struct Args {
    /// The settings, as JSON
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// The client configuration of the voldrain cluster
    #[arg(long, value_name = "FILE", env = "VOLDRAIN_CONFIG")]
    config: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Settings {
    /// Begins the name of every object of the release.
    release: String,
    listen: SocketAddr,
    /// The DNS names in the operator's certificate.
    host_names: Vec<String>,
    server_tls_dir: PathBuf,
    /// If false, a node plugin that registers without a secret loses the one that it had.
    host_authentication: bool,
    /// `None` if the voldrain cluster runs elsewhere.
    cluster: Option<ClusterSettings>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct ClusterSettings {
    /// Receives the operator's admin certificate.
    client_tls_dir: PathBuf,
    controller_host_names: Vec<String>,
    node_selector: BTreeMap<String, String>,
    /// The nodes whose disks hold the control store.
    store_nodes: Vec<String>,
    failure_domain_label: String,
    guard_template: PodTemplateSpec,
    /// Such as `v1beta2`, if Cluster API manages the machines from this cluster.
    machine_api_version: Option<String>,
    upgrade_wave_size: u32,
}

struct Operator {
    settings: Settings,
    kubernetes: kube::Client,
    voldrain: voldrain_api::Client,
    authority: CertificateAuthority,
    /// Differs between releases that share a voldrain cluster.
    host_nqn_prefix: String,
    /// The storage pod of every online node has the chart's current settings.
    are_online_storage_pods_current: AtomicBool,
}

impl Settings {
    fn load(path: &Path) -> Result<Self> {
        let contents = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&contents).with_context(|| format!("invalid {}", path.display()))
    }

    fn get_name(&self, component: &str) -> String {
        format!("{}-{component}", self.release)
    }

    fn save_own_certificates(&self, authority: &CertificateAuthority) -> Result<()> {
        // Of the identities, only a daemon's allows serving. Clients check the DNS name.
        issuer::issue_certificate(authority, &Identity::Controller, &self.host_names)?
            .save(&self.server_tls_dir)?;
        if let Some(cluster) = &self.cluster {
            let identity = Identity::Admin(self.get_name("operator"));
            issuer::issue_certificate(authority, &identity, &[])?.save(&cluster.client_tls_dir)?;
        }
        Ok(())
    }
}

/// Returns the label selector of the pods of one component of `release`.
fn format_selector(release: &str, component: &str) -> String {
    format!("app.kubernetes.io/instance={release},app.kubernetes.io/component={component}")
}

fn compute_short_hash(text: &str) -> String {
    format!("{:.12}", Uuid::new_v5(&Uuid::NAMESPACE_OID, text.as_bytes()).simple().to_string())
}

/// Runs `pass` for ever, with `interval` between runs. A failure is logged and tried again.
async fn repeat_pass(name: &str, interval: Duration, mut pass: impl AsyncFnMut() -> Result<()>) {
    loop {
        if let Err(error) = pass().await {
            tracing::warn!("cannot {name}: {error:#}");
        }
        tokio::time::sleep(interval).await;
    }
}

pub async fn run(args: Args) -> Result<()> {
    let settings = Settings::load(&args.settings)?;
    let kubernetes = kube::Client::try_default().await?;
    let authority = authority::load_or_create_authority(&kubernetes, &settings).await?;
    settings.save_own_certificates(&authority)?;
    // The one identifier that a Kubernetes cluster keeps for life.
    let cluster_id =
        Api::<Namespace>::all(kubernetes.clone()).get("kube-system").await?.uid().unwrap_or_default();
    let operator = Arc::new(Operator {
        voldrain: voldrain_api::Client::new(&ClientConfig::load(&args.config)?)?,
        host_nqn_prefix: format!("{HOST_NQN_PREFIX}{cluster_id:.8}:"),
        are_online_storage_pods_current: settings.cluster.is_none().into(),
        settings,
        kubernetes,
        authority,
    });
    let settings = &operator.settings;

    let guard = guard::Guard::start(&operator).await?;
    let mut router = issuer::build_router(operator.clone());
    if let Some(guard) = &guard {
        router = router.merge(guard::build_router(guard.clone()));
    }
    let credentials = Credentials::load(&TlsFiles::in_directory(&settings.server_tls_dir))?;
    let tls_config =
        RustlsConfig::from_config(Arc::new(credentials.build_server_config(ClientAuthentication::Optional)));
    let server = axum_server::bind_rustls(settings.listen, tls_config)
        .serve(router.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).into_make_service());

    let manage_cluster = async {
        if let (Some(guard), Some(cluster)) = (&guard, &settings.cluster) {
            tokio::join!(
                guard.reconcile_forever(),
                upgrade::upgrade_forever(&operator, cluster),
                rebalance::rebalance_after_drains(&operator)
            );
        }
    };
    let background = async {
        tokio::join!(
            manage_cluster,
            hosts::reattach_volumes_forever(&operator),
            hosts::delete_unused_hosts_forever(&operator),
            repeat_pass("renew certificates", RENEWAL_INTERVAL, async || settings
                .save_own_certificates(&operator.authority)),
            repeat_pass("publish the CA", authority::PUBLICATION_INTERVAL, async || {
                authority::publish_authority(&operator).await
            }),
        )
    };
    tokio::select! {
        result = server => result.with_context(|| format!("cannot serve at {}", settings.listen)),
        _ = background => unreachable!("the passes repeat for ever"),
    }
}
