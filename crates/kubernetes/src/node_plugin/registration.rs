//! Registers the node plugin with the kubelet, which needs no sidecar then.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::mpsc;
use tonic::{Request, Response};

use self::messages::registration_server::{Registration, RegistrationServer};
use self::messages::{Empty, PluginInfo, RegistrationStatus};
use crate::csi::{DRIVER_NAME, Reply, bind_socket};

mod messages {
    tonic::include_proto!("pluginregistration");
}

/// The kubelet sends the percent-encoded path of the socket as `:authority`. The HTTP library accepts
/// percent-encoding only in the userinfo of an authority, which is the part before an `@`.
const SOCKET_NAME: &str = "registration@csi.voldrain.io.sock";
const RELEASE_0_2_SOCKET_NAME: &str = "csi.voldrain.io-reg.sock";
/// The kubelet compares its plugins with the sockets once a second.
const DEREGISTRATION_DELAY: Duration = Duration::from_secs(5);

struct RegistrationService {
    endpoint: String,
    errors: mpsc::Sender<String>,
}

#[tonic::async_trait]
impl Registration for RegistrationService {
    async fn get_info(&self, _: Request<Empty>) -> Reply<PluginInfo> {
        Ok(Response::new(PluginInfo {
            r#type: "CSIPlugin".into(),
            name: DRIVER_NAME.into(),
            endpoint: self.endpoint.clone(),
            supported_versions: vec!["1.0.0".into()],
        }))
    }

    async fn notify_registration_status(&self, request: Request<RegistrationStatus>) -> Reply<Empty> {
        let status = request.into_inner();
        if status.plugin_registered {
            tracing::info!("registered with the kubelet");
        } else {
            // A full channel already holds the error that ends the process.
            let _ = self.errors.try_send(status.error);
        }
        Ok(Response::new(Empty {}))
    }
}

/// Removes the socket when dropped. The kubelet refuses a second socket of one driver, such as that of
/// release 0.2 after a `helm rollback`.
struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        if let Err(error) = std::fs::remove_file(&self.0) {
            tracing::warn!("cannot remove {}: {error}", self.0.display());
        }
    }
}

/// Fails if the kubelet refuses the plugin, so that a restart makes it try again.
pub async fn serve_registration(directory: &Path, plugin_socket: &Path) -> Result<()> {
    // The kubelet deregisters by driver name, so that must not follow the new registration.
    if std::fs::remove_file(directory.join(RELEASE_0_2_SOCKET_NAME)).is_ok() {
        tokio::time::sleep(DEREGISTRATION_DELAY).await;
    }
    let (errors, mut error_receiver) = mpsc::channel(1);
    let service = RegistrationService { endpoint: plugin_socket.to_string_lossy().into_owned(), errors };
    let socket = SocketFile(directory.join(SOCKET_NAME));
    let server = tonic::transport::Server::builder().add_service(RegistrationServer::new(service));
    tokio::select! {
        result = server.serve_with_incoming(bind_socket(&socket.0)?) => Ok(result?),
        Some(error) = error_receiver.recv() => Err(anyhow!("the kubelet refused the plugin: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use tonic::codegen::http::uri::Authority;

    use super::*;

    #[test]
    fn authority_that_the_kubelet_sends_is_valid() {
        format!("%2Fvar%2Flib%2Fkubelet%2Fplugins_registry%2F{SOCKET_NAME}").parse::<Authority>().unwrap();
    }
}
