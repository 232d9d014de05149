//! Commands on volumes and attachments.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use voldrain_api::{
    ApplyRequest, AttachRequest, Client, Condition, DetachRequest, ErrorKind, GrowRequest, MoveRequest,
    RevertRequest, SetVolumeRequest, Size, SnapshotRequest, UpdateScope, Volume, VolumeSource, VolumeSpec,
};

use crate::backup_catalog::complete_restores;
use crate::context::{Context, WaitOptions, parse_size, strip_volume_prefix};
use crate::fill::wait_for_fills;
use crate::manifest::read_manifest;
use crate::moves::wait_for_move;
use crate::output::{format_list, format_rows, print_message};
use crate::verify::verify_volumes;
use crate::volume_backups::ScheduleArguments;

const APPLY_EXAMPLE: &str = "\
Example manifest. Only name and size are required:
  volumes:
    - name: db-1
      size: 64MiB
      replicas: 3
      replica_nodes: [node-0, node-1, node-2]
      target_node: node-0
      hosts: [nqn.2014-08.org.example:host-1]";

#[derive(clap::Subcommand)]
pub enum VolumeCommand {
    /// Create a volume or a snapshot
    #[command(subcommand)]
    Create(CreateCommand),
    /// Create, grow and attach the volumes of a YAML or JSON manifest
    #[command(after_help = APPLY_EXAMPLE)]
    Apply {
        /// The manifest, or - for stdin
        #[arg(short, long)]
        file: PathBuf,
        /// Validate the manifest against the cluster and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Return a detached volume to the contents of one of its snapshots. Later snapshots are kept
    #[command(after_help = "Example:\n  voldrain revert db-1 --to before-migration")]
    Revert {
        volume: String,
        /// One of the volume's snapshots, as NAME or VOLUME@NAME
        #[arg(long, value_name = "SNAPSHOT", required_unless_present = "cancel")]
        to: Option<String>,
        /// End an unfinished revert. The volume then has a mix of both contents
        #[arg(long, conflicts_with = "to")]
        cancel: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Enlarge a volume while it is in use
    #[command(after_help = "Example:\n  voldrain grow db-1 --size 2GiB")]
    Grow {
        volume: String,
        /// The new size
        #[arg(long, value_parser = parse_size)]
        size: Size,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Change the settings or the owner of a volume, or a quota
    #[command(subcommand)]
    Set(SetCommand),
    /// Give a host access to a volume. Exits with 3 if it has another host and is not shared
    #[command(after_help = "Example:\n  voldrain attach db-1 --host \"$(cat /etc/nvme/hostnqn)\"")]
    Attach {
        volume: String,
        #[arg(long, value_name = "NQN")]
        host: String,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// End a host's access to a volume
    #[command(after_help = "Example:\n  voldrain detach db-1 --host nqn.2014-08.org.example:host-1 --force")]
    Detach {
        volume: String,
        #[arg(long, value_name = "NQN")]
        host: String,
        /// Fence the host of a shared volume too: once this exits with 0, the host cannot write
        #[arg(long, conflicts_with = "no_wait")]
        force: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Switch a volume's target over to another node
    #[command(after_help = "Example:\n  voldrain move db-1 --to node-2")]
    Move {
        volume: String,
        #[arg(long, value_name = "NODE")]
        to: String,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Compare the replicas of volumes online. Exits with 3 if they differ or one is out of sync
    #[command(after_help = "Examples:\n  voldrain verify db-1 db-2\n  voldrain verify --all")]
    Verify {
        #[arg(value_name = "VOLUME", required_unless_present = "all")]
        volumes: Vec<String>,
        /// Verify every volume
        #[arg(long, conflicts_with = "volumes")]
        all: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum CreateCommand {
    /// Create a volume and wait until it can take I/O
    #[command(
        after_help = "Examples:\n  voldrain create volume db-1 --size 10GiB\n  voldrain create volume db-2 --size 64MiB --replica-nodes node-0,node-1,node-2\n  voldrain create volume staging --from-snapshot db-1@nightly"
    )]
    Volume {
        #[command(flatten)]
        spec: Box<SpecArguments>,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Keep a volume's present contents, without pausing it
    #[command(after_help = "Example:\n  voldrain create snapshot before-migration --volume db-1")]
    Snapshot {
        name: String,
        #[arg(long)]
        volume: String,
    },
}

#[derive(clap::Subcommand)]
pub enum SetCommand {
    #[command(flatten)]
    Ownership(crate::ownership::OwnershipCommand),
    /// Change the settings of a volume while it is in use
    #[command(
        after_help = "Examples:\n  voldrain set volume db-1 --shared\n  voldrain set volume db-1 --max-iops 5000 --max-bandwidth 200MiB",
 group = clap::ArgGroup::new("settings").args(["replicas", "min_copies", "shared", "demotion", "max_iops", "max_bandwidth", "snapshot_space", "claim", "snapshot_interval", "snapshot_count", "backup_interval", "backup_count", "repository"]).required(true).multiple(true)
    )]
    Volume {
        name: String,
        /// The number of full replicas
        #[arg(long, value_name = "COUNT")]
        replicas: Option<u8>,
        /// The fewest copies on which a write is acknowledged [default: unchanged, at most --replicas]
        #[arg(long, value_name = "COUNT")]
        min_copies: Option<u8>,
        /// Whether several hosts may be attached at once. They must coordinate their writes
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        shared: Option<bool>,
        /// Whether writes may be acknowledged without one late replica. It needs a third replica to have an effect
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        demotion: Option<bool>,
        /// Its PersistentVolumeClaim, which labels its metrics
        #[arg(long, value_name = "NAMESPACE/NAME")]
        claim: Option<String>,
        #[command(flatten)]
        limits: LimitArguments,
        #[command(flatten)]
        wait: WaitOptions,
        #[command(flatten)]
        schedules: ScheduleArguments,
    },
}

#[derive(clap::Args)]
pub struct LimitArguments {
    /// The most reads and writes a second, or 0 for no limit
    #[arg(long, value_name = "COUNT")]
    max_iops: Option<u64>,
    /// The most bytes read and written a second, such as 200MiB, or 0 for no limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_bandwidth: Option<Size>,
    /// The capacity that the first snapshot reserves on each replica, and the limit of scheduled snapshots [default: a fifth of the size]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    snapshot_space: Option<Size>,
}

#[derive(clap::Args)]
pub struct SpecArguments {
    name: String,
    /// A multiple of 4KiB, such as 64MiB [default: the size of the source]
    #[arg(long, value_parser = parse_size, required_unless_present = "source")]
    size: Option<Size>,
    /// Copy this snapshot
    #[arg(long, value_name = "VOLUME@NAME", group = "source")]
    from_snapshot: Option<String>,
    /// Copy this volume as it is now, without pausing it
    #[arg(long, value_name = "VOLUME", group = "source")]
    from_volume: Option<String>,
    /// Restore this backup, as `get backups` prints it
    #[arg(long, value_name = "ID", group = "source")]
    from_backup: Option<voldrain_types::BackupId>,
    /// The number of full replicas [default: the length of --replica-nodes, or else 3]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u8>,
    /// Where to place the replicas [default: spread over failure domains]
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    replica_nodes: Vec<String>,
    /// Where to place the target at first
    #[arg(long, value_name = "NODE")]
    target_node: Option<String>,
    /// The fewest copies on which a write is acknowledged [default: 2, or 1 for one replica]
    #[arg(long, value_name = "COUNT")]
    min_copies: Option<u8>,
    /// 512 or 4096 [default: 4096]
    #[arg(long, value_name = "BYTES")]
    logical_block_size: Option<u32>,
    /// Allow several hosts at once. They must coordinate their writes, as a cluster file system does
    #[arg(long)]
    shared: bool,
    #[command(flatten)]
    limits: LimitArguments,
    /// Whether writes may be acknowledged without one late replica [default: true]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    demotion: Option<bool>,
    /// The identity that may use it besides the admins, such as volumes/billing [default: the caller]
    #[arg(long, value_name = "IDENTITY")]
    owner: Option<String>,
    /// Also attach this host. May be repeated with --shared
    #[arg(long = "host", value_name = "NQN")]
    hosts: Vec<String>,
    #[command(flatten)]
    schedules: ScheduleArguments,
}

impl From<SpecArguments> for VolumeSpec {
    fn from(arguments: SpecArguments) -> Self {
        Self {
            update_scope: UpdateScope::Nothing,
            name: arguments.name,
            size: arguments.size.unwrap_or_default(),
            source: arguments
                .from_snapshot
                .map(VolumeSource::Snapshot)
                .or(arguments.from_volume.map(VolumeSource::Volume))
                .or(arguments.from_backup.map(|id| VolumeSource::Backup(id.to_string()))),
            snapshot_space: arguments.limits.snapshot_space,
            replicas: arguments.replicas,
            replica_nodes: arguments.replica_nodes,
            target_node: arguments.target_node,
            min_copies: arguments.min_copies,
            logical_block_size: arguments.logical_block_size,
            shared: arguments.shared.then_some(true),
            demotion: arguments.demotion,
            max_iops: arguments.limits.max_iops,
            max_bandwidth: arguments.limits.max_bandwidth,
            hosts: arguments.hosts,
            owner: arguments.owner,
            claim: None,
            schedules: arguments.schedules.into(),
        }
    }
}

impl VolumeCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.create_client()?;
        match self {
            Self::Create(CreateCommand::Volume { spec, wait }) => {
                let mut spec = VolumeSpec::from(*spec);
                complete_restores(context, client, std::slice::from_mut(&mut spec)).await?;
                // A controller of 0.3.0 ignores its `update_scope`, and would change an existing volume of that name.
                let plan = client.apply(&ApplyRequest { volumes: vec![spec.clone()], dry_run: true }).await;
                let differs = match plan {
                    // It has another host.
                    Err(error) if error.get_kind() == Some(ErrorKind::Unsafe) => {
                        client.get_volume(&spec.name).await.map(|_| true).map_err(|_| error)?
                    }
                    plan => plan?.updated_count > 0,
                };
                ensure!(
                    !differs,
                    "volume {} exists with another size, other hosts or other settings; change it with `voldrain grow`, `voldrain attach` or `voldrain set volume`",
                    spec.name
                );
                let volume = client.create_volume(&spec).await?;
                wait_for_fills(client, &wait, spec.source.map(|_| spec.name)).await?;
                print_ready_volume(context, client, &wait, &volume.name).await
            }
            Self::Create(CreateCommand::Snapshot { name, volume }) => {
                context.output.print_row(&client.create_snapshot(&SnapshotRequest { name, volume }).await?)
            }
            Self::Revert { volume, to, cancel, wait } => {
                let snapshot = to.map(|snapshot| strip_volume_prefix(snapshot, &volume));
                client.revert_volume(&volume, &RevertRequest { snapshot, cancel }).await?;
                wait_for_fills(client, &wait, [volume.clone()]).await?;
                context.output.print_row(&client.get_volume(&volume).await?)
            }
            Self::Grow { volume, size, wait } => {
                client.grow_volume(&volume, &GrowRequest { size }).await?;
                wait_until_ready(client, &wait, vec![volume.clone()]).await?;
                context.output.print_row(&client.get_volume(&volume).await?)
            }
            Self::Set(SetCommand::Ownership(command)) => command.run(context, client).await,
            Self::Set(SetCommand::Volume {
                claim,
                name,
                replicas,
                min_copies,
                shared,
                demotion,
                limits: LimitArguments { max_iops, max_bandwidth, snapshot_space },
                schedules,
                wait,
            }) => {
                client
                    .set_volume(
                        &name,
                        &SetVolumeRequest {
                            owner: None,
                            claim,
                            replicas,
                            min_copies,
                            shared,
                            demotion,
                            max_iops,
                            max_bandwidth,
                            snapshot_space,
                            schedules: schedules.into(),
                        },
                    )
                    .await?;
                if replicas.or(min_copies).is_some() {
                    crate::placement::wait_for_replica_change(client, &wait, &name).await?;
                }
                print_ready_volume(context, client, &wait, &name).await
            }
            Self::Attach { volume, host, wait } => {
                client.attach(&volume, &AttachRequest { host_nqn: host }).await?;
                let volume = wait_until_serving(client, &wait, &volume).await?;
                context.output.print(&volume, || format_rows(&volume.attachments))
            }
            Self::Detach { volume, host, force, wait } => {
                let request = DetachRequest { host_nqn: host, force };
                let remaining = client.detach(&volume, &request).await?.attachments;
                // Detaching a host that is not attached succeeds, so this is what shows a mistyped NQN.
                if !remaining.is_empty() {
                    let hosts = format_list(remaining.iter().map(|attachment| &attachment.host_nqn));
                    print_message(format!("volume {volume} stays attached to {hosts}"));
                }
                print_ready_volume(context, client, &wait, &volume).await
            }
            Self::Move { volume, to, wait } => {
                client.move_volume(&volume, &MoveRequest { to: to.clone() }).await?;
                wait_for_move(client, &wait, &volume, &to).await?;
                context.output.print_row(&client.get_volume(&volume).await?)
            }
            Self::Apply { file, dry_run, wait } => apply_manifest(context, client, file, dry_run, wait).await,
            Self::Verify { volumes, all } => verify_volumes(context, client, volumes, all).await,
        }
    }
}

/// Waits until the volume can take I/O, and prints it.
pub async fn print_ready_volume(
    context: &Context,
    client: &Client,
    wait: &WaitOptions,
    name: &str,
) -> Result<()> {
    context.output.print_row(&wait_until_serving(client, wait, name).await?)
}

async fn wait_until_serving(client: &Client, wait: &WaitOptions, name: &str) -> Result<Volume> {
    let condition = client.get_volume(name).await?.build_serving_condition();
    wait.wait_until(client, condition, &format!("volume {name} to take I/O")).await?;
    Ok(client.get_volume(name).await?)
}

async fn wait_until_ready(client: &Client, wait: &WaitOptions, volumes: Vec<String>) -> Result<()> {
    let goal = match &volumes[..] {
        [name] => format!("volume {name} to take I/O"),
        names => format!("{} volumes to take I/O", names.len()),
    };
    wait.wait_until(client, Condition::VolumesReady { volumes }, &goal).await
}

async fn apply_manifest(
    context: &Context,
    client: &Client,
    file: PathBuf,
    dry_run: bool,
    wait: WaitOptions,
) -> Result<()> {
    let mut request = read_manifest(&file)?;
    request.dry_run |= dry_run;
    complete_restores(context, client, &mut request.volumes).await?;
    let result = client.apply(&request).await?;
    if !request.dry_run {
        let copies = request.volumes.iter().filter(|spec| spec.source.is_some());
        wait_for_fills(client, &wait, copies.map(|spec| spec.name.clone())).await?;
        wait_until_ready(client, &wait, request.volumes.into_iter().map(|spec| spec.name).collect()).await?;
    }
    context.output.print(&result, || {
        let suffix = if request.dry_run { " (dry run)" } else { "" };
        format!(
            "{} created, {} updated, {} unchanged{suffix}",
            result.created_count, result.updated_count, result.unchanged_count
        )
    })
}
