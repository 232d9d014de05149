//! The temporary host of one import or export, and its progress.
//!
//! A transfer that fails in mid copy stays attached. No application then gets a half-imported volume, or changes a
//! half-exported one, and the same command resumes.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use serde::Serialize;
use voldrain_api::{self as api, Client, EndTransferRequest, HostSecret, StartTransferRequest, TransferKind};
use voldrain_client::{Endpoint, Host, HostConfig, Volume};
use voldrain_nvme::auth::Secret;

use crate::context::WaitOptions;
use crate::output::{format_size, print_message};
use crate::progress::Progress;
use crate::tables::define_table;

pub const SERVING_WAIT: WaitOptions = WaitOptions { no_wait: false, timeout: Duration::from_secs(120) };

#[derive(Serialize)]
pub struct Summary {
    pub volume: String,
    /// The extent that was transferred, zeros included.
    pub size_bytes: u64,
    /// The blocks other than zeros that this run has written.
    pub copied_bytes: u64,
    pub duration_ms: u64,
}

define_table!(Summary, |summary| {
    "VOLUME" => summary.volume,
    "SIZE" => format_size(summary.size_bytes),
    "COPIED" => format_size(summary.copied_bytes),
    "TIME" => format!("{:.1?}", Duration::from_millis(summary.duration_ms)),
});

pub struct Session<'a> {
    pub client: &'a Client,
    kind: TransferKind,
    pub name: String,
    host: Host,
    pub volume: Volume,
    pub attachment: api::Attachment,
    /// An earlier attempt was still attached.
    pub is_resumed: bool,
    started_at: Instant,
    progress: Progress,
    copied_bytes: Cell<u64>,
}

impl<'a> Session<'a> {
    /// `total_bytes` is the extent of the progress bar.
    pub async fn start(
        client: &'a Client,
        volume: &api::Volume,
        kind: TransferKind,
        total_bytes: u64,
    ) -> Result<Self> {
        let (started_at, name, host_nqn) = (Instant::now(), volume.name.clone(), kind.get_host_nqn(volume));
        let is_resumed = volume.attachments.iter().any(|attachment| attachment.host_nqn == host_nqn);
        let secret = HostSecret(Secret::from_key(rand::random()).to_text());
        let attached =
            client.start_transfer(&name, &StartTransferRequest { kind, secret: secret.clone() }).await?;
        let connect = async {
            let condition = attached.build_serving_condition();
            SERVING_WAIT.wait_until(client, condition, &format!("volume {name} to take I/O")).await?;
            let mut attachments = client.get_volume(&name).await?.attachments.into_iter();
            let attachment =
                attachments.find(|attachment| attachment.host_nqn == host_nqn).context("it was detached")?;
            let paths = attachment.paths.iter();
            let endpoints = paths.map(|path| Endpoint { address: path.address.clone(), port: path.port });
            let mut config = HostConfig::new(&host_nqn, endpoints.collect());
            (config.secret, config.has_header_digest, config.has_data_digest) = (Some(secret), true, true);
            let host = Host::start(config)?;
            anyhow::Ok((host.open_volume(attachment.nsid).await?, host, attachment))
        };
        let result = connect.await;
        if result.is_err() && !is_resumed {
            client.end_transfer(&name, &EndTransferRequest { kind }).await?;
        }
        let (volume, host, attachment) =
            result.with_context(|| format!("cannot connect to volume {name}"))?;
        let (progress, copied_bytes) = (Progress::new(kind.as_str(), total_bytes), Cell::new(0));
        Ok(Self {
            client,
            kind,
            name,
            host,
            volume,
            attachment,
            is_resumed,
            started_at,
            progress,
            copied_bytes,
        })
    }

    /// Counts `length_bytes` as done, of which `copied_bytes` were written as data.
    pub fn record_progress(&self, length_bytes: u64, copied_bytes: u64) {
        self.copied_bytes.update(|sum| sum + copied_bytes);
        self.progress.set_position(self.progress.get_position() + length_bytes);
    }

    /// Runs `copy` until it ends or SIGINT arrives, and detaches unless it has failed and `can_resume`.
    pub async fn run(&self, can_resume: bool, copy: impl Future<Output = Result<()>>) -> Result<Summary> {
        let Self { client, kind, name, .. } = self;
        let result = tokio::select! {
            result = copy => result,
            _ = tokio::signal::ctrl_c() => Err(crate::Incomplete("interrupted".into()).into()),
        };
        self.progress.clear_bar();
        self.host.close().await;
        if result.is_err() && can_resume {
            let host_nqn = &self.attachment.host_nqn;
            print_message(format!(
                "volume {name} stays attached to its {kind}; repeat the command to resume, or give up with \
                 `voldrain detach {name} --host {host_nqn}`"
            ));
        } else {
            let detached = client.end_transfer(name, &EndTransferRequest { kind: *kind }).await?;
            let goal = format!("volume {name} to be detached");
            SERVING_WAIT.wait_until(client, detached.build_serving_condition(), &goal).await?;
        }
        result.with_context(|| format!("cannot {kind} volume {name}"))?;
        Ok(Summary {
            volume: name.clone(),
            size_bytes: self.progress.get_position(),
            copied_bytes: self.copied_bytes.get(),
            duration_ms: self.started_at.elapsed().as_millis() as u64,
        })
    }
}
