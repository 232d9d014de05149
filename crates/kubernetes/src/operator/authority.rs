//! The release's CA: its key in a Secret, and its certificate wherever a client needs it.

use std::time::Duration;

use anyhow::{Context, Result};
use k8s_openapi::ByteString;
use k8s_openapi::api::admissionregistration::v1::MutatingWebhookConfiguration;
use k8s_openapi::api::core::v1::{ConfigMap, Secret};
use kube::Api;
use kube::api::{ObjectMeta, Patch, PatchParams};
use serde_json::json;
use voldrain_transport::CertificateAuthority;

use super::{Operator, Settings};

/// An upgrade of the chart may replace the webhook's configuration.
pub const PUBLICATION_INTERVAL: Duration = Duration::from_secs(30);
const VALIDITY: Duration = Duration::from_secs(30 * 365 * 86_400);
const FILE_NAMES: [&str; 2] =
    [CertificateAuthority::CERTIFICATE_FILE_NAME, CertificateAuthority::KEY_FILE_NAME];

/// Helm does not own the Secret, so it outlives an uninstallation, as the nodes' data does.
pub async fn load_or_create_authority(
    client: &kube::Client,
    settings: &Settings,
) -> Result<CertificateAuthority> {
    let (secrets, name) = (Api::<Secret>::default_namespaced(client.clone()), settings.get_name("ca"));
    let directory = settings.server_tls_dir.with_file_name("authority");
    let Some(secret) = secrets.get_opt(&name).await? else {
        let authority = CertificateAuthority::generate(VALIDITY)?;
        authority.save(&directory)?;
        let read_file = |file_name: &str| {
            Ok((file_name.to_owned(), ByteString(std::fs::read(directory.join(file_name))?)))
        };
        let secret = Secret {
            metadata: ObjectMeta { name: Some(name), ..ObjectMeta::default() },
            data: Some(FILE_NAMES.into_iter().map(read_file).collect::<Result<_>>()?),
            ..Secret::default()
        };
        // If another operator was first, this fails, and the next start loads its CA.
        secrets.create(&Default::default(), &secret).await?;
        return Ok(authority);
    };
    for file_name in FILE_NAMES {
        let contents = secret.data.as_ref().and_then(|data| data.get(file_name));
        let contents = contents.with_context(|| format!("the Secret {name} lacks {file_name}"))?;
        voldrain_transport::write_file_atomically(&directory.join(file_name), &contents.0, 0o600)?;
    }
    CertificateAuthority::load(&directory).with_context(|| format!("the Secret {name} is not a valid CA"))
}

pub async fn publish_authority(operator: &Operator) -> Result<()> {
    let Operator { settings, kubernetes, .. } = operator;
    let certificate =
        std::fs::read_to_string(settings.server_tls_dir.join(CertificateAuthority::CERTIFICATE_FILE_NAME))?;
    let config_map = json!({
        "apiVersion": "v1",
        "kind": "ConfigMap",
        "metadata": { "name": settings.get_name("ca") },
        "data": { CertificateAuthority::CERTIFICATE_FILE_NAME: certificate },
    });
    let parameters = PatchParams::apply("voldrain-operator").force();
    let config_maps = Api::<ConfigMap>::default_namespaced(kubernetes.clone());
    config_maps.patch(&settings.get_name("ca"), &parameters, &Patch::Apply(config_map)).await?;
    if settings.cluster.is_some() {
        let webhook = json!({ "name": "guard.voldrain.io", "clientConfig": { "caBundle": ByteString(certificate.into()) } });
        let configurations = Api::<MutatingWebhookConfiguration>::all(kubernetes.clone());
        let patch = Patch::Strategic(json!({ "webhooks": [webhook] }));
        configurations.patch(&settings.get_name("guard"), &Default::default(), &patch).await?;
    }
    Ok(())
}
