//! Registers the node plugin with the kubelet, which needs no sidecar then.
//!
//! The kubelet sends the percent-encoded path of the socket as `:authority`, which the HTTP/2 library
//! refuses. So each request's headers are rewritten on their way to the server.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::UnixStream;
use tokio::sync::mpsc;
use tonic::{Request, Response};

use self::messages::registration_server::{Registration, RegistrationServer};
use self::messages::{Empty, PluginInfo, RegistrationStatus};
use crate::csi::{DRIVER_NAME, Reply, bind_socket};

mod messages {
    tonic::include_proto!("pluginregistration");
}

// RFC 9113, sections 3.4, 4.1, 4.2 and 6.2.
const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const HEADERS_FRAME: u8 = 1;
const END_STREAM_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;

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

/// Copies the frames of a client, with a valid `:authority`. A gRPC client neither pads nor splits headers
/// as short as these.
async fn rewrite_authority(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
) -> Result<()> {
    tokio::io::copy(&mut (&mut input).take(PREFACE_BYTES as u64), &mut output).await?;
    let (mut decoder, mut encoder) = (loona_hpack::Decoder::new(), loona_hpack::Encoder::new());
    let mut header = [0; FRAME_HEADER_BYTES];
    while input.read_exact(&mut header).await.is_ok() {
        let [high, middle, low, kind, flags, ..] = header;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        ensure!(length <= MAX_FRAME_BYTES, "a frame has {length} bytes, and the limit is {MAX_FRAME_BYTES}");
        let mut payload = vec![0; length];
        input.read_exact(&mut payload).await?;
        if kind == HEADERS_FRAME {
            ensure!(flags & !END_STREAM_FLAG == END_HEADERS_FLAG, "a HEADERS frame has the flags {flags:#x}");
            let fields = decoder.decode(&payload).context("malformed headers")?;
            payload = encoder.encode(fields.iter().map(|(name, value)| {
                (&name[..], if name == b":authority" { &b"localhost"[..] } else { &value[..] })
            }));
            header[..3].copy_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
        }
        output.write_all(&[&header[..], &payload].concat()).await?;
    }
    Ok(())
}

/// Returns the server's end of `socket`.
fn spawn_rewriter(mut socket: UnixStream) -> DuplexStream {
    let (server_end, rewriter_end) = tokio::io::duplex(MAX_FRAME_BYTES);
    tokio::spawn(async move {
        let ((from_client, mut to_client), (mut from_server, to_server)) =
            (socket.split(), tokio::io::split(rewriter_end));
        tokio::select! {
            result = rewrite_authority(from_client, to_server) => if let Err(error) = result {
                tracing::warn!("closing a connection of the kubelet: {error:#}");
            },
            _ = tokio::io::copy(&mut from_server, &mut to_client) => {}
        }
    });
    server_end
}

/// Fails if the kubelet refuses the plugin, so that a restart makes it try again.
pub async fn serve_registration(directory: &Path, plugin_socket: &Path) -> Result<()> {
    let (errors, mut error_receiver) = mpsc::channel(1);
    let service = RegistrationService { endpoint: plugin_socket.to_string_lossy().into_owned(), errors };
    let connections = bind_socket(&directory.join(format!("{DRIVER_NAME}-reg.sock")))?.map_ok(spawn_rewriter);
    let server = tonic::transport::Server::builder().add_service(RegistrationServer::new(service));
    tokio::select! {
        result = server.serve_with_incoming(connections) => Ok(result?),
        Some(error) = error_receiver.recv() => Err(anyhow!("the kubelet refused the plugin: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_authority_changes() {
        let build_stream = |authority: &str| {
            let fields = [(":path", "/pluginregistration.Registration/GetInfo"), (":authority", authority)];
            let block = loona_hpack::Encoder::new()
                .encode(fields.map(|(name, value)| (name.as_bytes(), value.as_bytes())));
            let header = [0, 0, block.len() as u8, HEADERS_FRAME, END_HEADERS_FLAG, 0, 0, 0, 1];
            let data_frame = [0, 0, 1, 0, END_STREAM_FLAG, 0, 0, 0, 1, 42];
            [&[b'P'; PREFACE_BYTES][..], &header, &block, &data_frame].concat()
        };
        let mut output = Vec::new();
        rewrite_authority(&build_stream("%2Fvar%2Flib%2Freg.sock")[..], &mut output).await.unwrap();
        assert_eq!(output, build_stream("localhost"));
    }
}
