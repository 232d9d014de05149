//! The check that runs before `helm uninstall` removes the storage pods.

use anyhow::{Context, Result, bail, ensure};
use k8s_openapi::api::core::v1::Pod;
use k8s_openapi::api::storage::v1::VolumeAttachment;
use kube::Api;
use voldrain_api::{Client, ClientConfig};

use super::upgrade::{is_node_running, select_storage_objects};
use super::{Args, Settings, authority};
use crate::csi::DRIVER_NAME;

pub async fn check_uninstall(args: Args) -> Result<()> {
    check_attachments(args).await.context(
        "the release is not uninstalled. Remove the cause, or uninstall with --no-hooks. To keep the release, run \
         `helm rollback` to its latest revision",
    )
}

async fn check_attachments(args: Args) -> Result<()> {
    let (settings, kubernetes) = (Settings::load(&args.settings)?, kube::Client::try_default().await?);
    check_volume_attachments(&kubernetes).await?;
    if settings.cluster.is_none() {
        return Ok(());
    }
    // Hosts outside this Kubernetes cluster have no VolumeAttachment.
    settings.save_own_certificates(&authority::load_or_create_authority(&kubernetes, &settings).await?)?;
    let voldrain = Client::new(&ClientConfig::load(&args.config)?)?;
    let (cluster, hosts) = async {
        anyhow::Ok((voldrain.get_cluster().await?, voldrain.list_hosts(&Default::default()).await?))
    }
    .await
    .context("cannot ask the controller which volumes are attached")?;
    if let Some(host) = hosts.iter().find(|host| host.volume_count > 0) {
        bail!("{} volumes are attached to {}; see `voldrain get hosts`", host.volume_count, host.host_nqn);
    }
    if let Some(rollback) = cluster.store_rollback {
        bail!("the controller may not know every attachment: {rollback}");
    }
    let pods =
        Api::<Pod>::default_namespaced(kubernetes).list(&select_storage_objects(&settings.release)).await?;
    ensure!(
        cluster.node_count > 0 || !pods.iter().any(is_node_running),
        "the controller knows none of the running storage pods, so its store may be lost"
    );
    Ok(())
}

async fn check_volume_attachments(kubernetes: &kube::Client) -> Result<()> {
    let api = Api::<VolumeAttachment>::all(kubernetes.clone());
    let mut attachments = api.list(&Default::default()).await?.items;
    attachments.retain(|attachment| attachment.spec.attacher == DRIVER_NAME);
    let Some(VolumeAttachment { spec, .. }) = attachments.first() else { return Ok(()) };
    bail!(
        "{} volumes are attached, such as {} on {}; stop their pods first",
        attachments.len(),
        spec.source.persistent_volume_name.as_deref().unwrap_or("an inline volume"),
        spec.node_name
    )
}
