//! `backup volume`, and the flags and fields of schedules.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail};
use uuid::Uuid;
use voldrain_api::{BackupSummary, BackupVolumeRequest, Client, ErrorKind, Interval, Schedules, Volume};

use crate::Incomplete;
use crate::context::{Context, parse_duration, strip_volume_prefix};
use crate::output::{format_boolean, format_size, format_time, print_message};
use crate::progress::Progress;
use crate::tables::define_table;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The backup needs no controller, so the command outlasts their absence for this long.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct ScheduleArguments {
    /// Take a snapshot this often, such as 1h. 0s ends the schedule
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    snapshot_interval: Option<Duration>,
    /// The scheduled snapshots to keep [default: 24]
    #[arg(long, value_name = "COUNT")]
    snapshot_count: Option<u32>,
    /// Make a backup this often, such as 24h. 0s ends the schedule
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    backup_interval: Option<Duration>,
    /// The scheduled backups to keep [default: 30]
    #[arg(long, value_name = "COUNT")]
    backup_count: Option<u32>,
    /// The repository of the scheduled backups
    #[arg(long, value_name = "NAME")]
    repository: Option<String>,
}

impl From<ScheduleArguments> for Schedules {
    fn from(arguments: ScheduleArguments) -> Self {
        Self {
            snapshot_interval: arguments.snapshot_interval.map(Interval),
            snapshot_count: arguments.snapshot_count,
            backup_interval: arguments.backup_interval.map(Interval),
            backup_count: arguments.backup_count,
            repository: arguments.repository,
        }
    }
}

#[derive(clap::Args)]
pub struct BackupArguments {
    volume: String,
    /// A table [repositories.NAME] in the nodes' configuration files
    #[arg(long, value_name = "NAME", required_unless_present = "cancel")]
    repository: Option<String>,
    /// Back up this snapshot instead of the present contents
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Upload every block, and not only those that have changed since the previous backup
    #[arg(long)]
    full: bool,
    /// Return once the request is committed
    #[arg(long)]
    no_wait: bool,
    /// Exit with code 3 after this long. The backup itself continues [default: none]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Cancel the requested backup that is running
    #[arg(long, conflicts_with_all = ["repository", "snapshot", "full"])]
    cancel: bool,
}

define_table!(BackupSummary, |backup| {
    "ID" => backup.id,
    "CREATED" => format_time(backup.created_at_ms),
    "CHANGED" => format_size(backup.changed_bytes),
    "UPLOADED" => format_size(backup.uploaded_bytes),
});

impl BackupArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (&context.create_client()?, &self.volume);
        let Some(repository) = self.repository else {
            return context.output.print_row(&client.cancel_backup(name).await?);
        };
        let request_id = Some(Uuid::new_v4());
        let snapshot = self.snapshot.map(|snapshot| strip_volume_prefix(snapshot, name));
        let request = BackupVolumeRequest { repository, snapshot, full: self.full, request_id };
        if self.no_wait {
            return context.output.print_row(&client.request_backup(name, &request).await?);
        }
        let backup =
            tokio::time::timeout(self.timeout.unwrap_or(Duration::MAX), run_backup(client, name, &request));
        let backup = backup
            .await
            .map_err(|_| Incomplete(format!("timed out waiting for the backup of volume {name}")))?;
        context.output.print_row(&backup?)
    }
}

/// Waits for an earlier request first, because that one may lack the latest writes.
async fn run_backup(client: &Client, name: &str, request: &BackupVolumeRequest) -> Result<BackupSummary> {
    let is_pending = |volume: &Volume| {
        let mut requests = volume.protection.iter().flat_map(|protection| &protection.requests);
        requests.any(|request| request.backup.is_none() && request.error.is_none())
    };
    let mut has_retried = false;
    let volume = loop {
        match client.request_backup(name, request).await {
            Err(error) if error.get_kind() == Some(ErrorKind::Conflict) => {
                let volume = client.get_volume(name).await?;
                if is_pending(&volume) {
                    print_message(format!("waiting for an earlier backup of volume {name}"));
                    poll_volume(client, &volume, |volume| (!is_pending(volume)).then_some(())).await?;
                } else if std::mem::replace(&mut has_retried, true) {
                    return Err(error.into());
                }
            }
            result => break result?,
        }
    };
    let find_outcome = |volume: &Volume| {
        let mut requests = volume.protection.iter().flat_map(|protection| &protection.requests);
        match requests.find(|status| Some(status.request_id) == request.request_id) {
            Some(status) => status.backup.clone().map(Ok).or(status.error.clone().map(Err)),
            None => Some(Err("the controller no longer has the request; see `voldrain get backups`".into())),
        }
    };
    let outcome = poll_volume(client, &volume, find_outcome).await?;
    outcome.map_err(anyhow::Error::msg).with_context(|| format!("cannot back up volume {name}"))
}

/// Shows the progress of the volume's backup until `find_result` has a result.
async fn poll_volume<T>(
    client: &Client,
    volume: &Volume,
    find_result: impl Fn(&Volume) -> Option<T>,
) -> Result<T> {
    let progress = Progress::new("backup", volume.size_bytes);
    let (mut interval, mut answered_at) = (MIN_POLL_INTERVAL, Instant::now());
    loop {
        match client.get_volume(&volume.name).await {
            Ok(volume) => {
                if let Some(result) = find_result(&volume) {
                    return Ok(result);
                }
                progress.set_position(
                    volume.protection.and_then(|protection| protection.finished_bytes).unwrap_or(0),
                );
                answered_at = Instant::now();
            }
            Err(error) if !error.is_transient() => return Err(error.into()),
            Err(error) if answered_at.elapsed() > CONTROLLER_TIMEOUT => {
                bail!(Incomplete(format!("the backup may still be running: {error}")))
            }
            Err(_) => {}
        }
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval + interval / 4);
    }
}

/// Returns the fields for `describe volume`.
pub fn describe_protection(protection: &voldrain_api::Protection) -> Vec<(&'static str, String)> {
    let schedules = &protection.schedules;
    let describe_schedule = |interval: Option<Interval>, count: Option<u32>| {
        Some(format!("every {}, keeping {}", humantime::format_duration(interval?.0), count?))
    };
    let last_backup = protection.last_backup.as_ref();
    let fields = [
        ("Scheduled snapshots", describe_schedule(schedules.snapshot_interval, schedules.snapshot_count)),
        ("Scheduled backups", describe_schedule(schedules.backup_interval, schedules.backup_count)),
        ("Repository", schedules.repository.clone()),
        (
            "Last backup",
            last_backup.map(|backup| format!("{} of {}", backup.id, format_time(backup.created_at_ms))),
        ),
        ("Running backup", protection.finished_bytes.map(|bytes| format!("at {}", format_size(bytes)))),
        ("Overdue", protection.overdue.then(|| format_boolean(true))),
        ("Schedule error", protection.message.clone()),
    ];
    fields.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}
