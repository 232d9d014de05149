//! The check that runs before `helm uninstall` removes the storage pods.

use anyhow::{Result, bail};
use k8s_openapi::api::storage::v1::VolumeAttachment;
use kube::Api;

use crate::csi::DRIVER_NAME;

pub async fn check_uninstall() -> Result<()> {
    let api = Api::<VolumeAttachment>::all(kube::Client::try_default().await?);
    let mut attachments = api.list(&Default::default()).await?.items;
    attachments.retain(|attachment| attachment.spec.attacher == DRIVER_NAME);
    let Some(VolumeAttachment { spec, .. }) = attachments.first() else { return Ok(()) };
    bail!(
        "{} volumes are attached, such as {} on {}; stop their pods first, or uninstall with --no-hooks. To keep \
         the release, run `helm rollback` to its latest revision",
        attachments.len(),
        spec.source.persistent_volume_name.as_deref().unwrap_or("an inline volume"),
        spec.node_name
    )
}
