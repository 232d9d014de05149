//! One method for each API call. Listings return all pages.

use std::collections::HashSet;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

use super::{Client, ClientError, RETRY_INTERVAL, describe_error, parse_json, send_request};
use crate::*;

type Result<T> = std::result::Result<T, ClientError>;

const NO_QUERY: &[(); 0] = &[];
/// The controller sends a line at least every 5 s.
const WATCH_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The leader holds a page twice, as views and as JSON, which takes 1.4 KB for each volume.
const VOLUME_PAGE_SIZE: usize = 2_000;

impl Client {
    pub async fn get_cluster(&self) -> Result<ClusterSummary> {
        self.get_json(&["cluster"], NO_QUERY).await
    }

    /// Returns the status of the first controller that answers, which may be a standby.
    pub async fn get_status(&self) -> Result<ControllerStatus> {
        self.get_json(&["status"], NO_QUERY).await
    }

    pub async fn list_nodes(&self, query: &NodeQuery) -> Result<Vec<Node>> {
        let limit = query.limit.or(Some(limits::MAX_PAGE_SIZE));
        self.list_all_pages("nodes", |after| NodeQuery {
            after: after.or(query.after.clone()),
            limit,
            ..query.clone()
        })
        .await
    }

    pub async fn get_node(&self, name: &str) -> Result<Node> {
        self.get_json(&["nodes", name], NO_QUERY).await
    }

    pub async fn list_volumes(&self, query: &VolumeQuery) -> Result<Vec<Volume>> {
        let limit = query.limit.or(Some(VOLUME_PAGE_SIZE));
        let build_query = |after: Option<String>| VolumeQuery {
            after: after.or(query.after.clone()),
            limit,
            ..query.clone()
        };
        self.list_all_pages("volumes", build_query).await
    }

    pub async fn get_volume(&self, name: &str) -> Result<Volume> {
        self.get_json(&["volumes", name], NO_QUERY).await
    }

    pub async fn get_volume_activity(&self, name: &str) -> Result<VolumeActivity> {
        self.get_json(&["volumes", name, "activity"], NO_QUERY).await
    }

    pub async fn rank_volumes(&self, query: &TopQuery) -> Result<Vec<VolumeActivity>> {
        self.get_json(&["top", "volumes"], query).await
    }

    pub async fn list_long_waits(&self, query: &LongWaitQuery) -> Result<Vec<LongWait>> {
        self.get_json(&["top", "waits"], query).await
    }

    pub async fn rank_nodes(&self, query: &TopQuery) -> Result<Vec<NodeActivity>> {
        self.get_json(&["top", "nodes"], query).await
    }

    pub async fn list_hosts(&self, query: &HostQuery) -> Result<Vec<Host>> {
        let limit = query.limit.or(Some(limits::MAX_PAGE_SIZE));
        self.list_all_pages("hosts", |after| HostQuery {
            after: after.or(query.after.clone()),
            limit,
            ..query.clone()
        })
        .await
    }

    pub async fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>> {
        let limit = query.limit.or(Some(limits::MAX_PAGE_SIZE));
        let build_query = |after: Option<String>| {
            let after = after.and_then(|sequence| sequence.parse().ok()).or(query.after);
            EventQuery { after, limit, ..query.clone() }
        };
        self.list_all_pages("events", build_query).await
    }

    /// Returns the drains of all nodes that have a drain label or are shutting down.
    pub async fn list_drains(&self) -> Result<Vec<Drain>> {
        self.get_json(&["drains"], NO_QUERY).await
    }

    /// Returns the drains of `nodes`, in that order, whether or not they have a drain label.
    pub async fn get_drains(&self, nodes: &[String]) -> Result<Vec<Drain>> {
        self.post_json(&["drain-status"], &DrainStatusRequest { nodes: nodes.to_vec() }).await
    }

    pub async fn create_volume(&self, spec: &VolumeSpec) -> Result<Volume> {
        let query = CreateVolumeQuery { create_only: spec.update_scope == UpdateScope::Nothing };
        self.call_route(Method::POST, &["volumes"], |request| request.query(&query).json(spec)).await
    }

    /// Splits a request above the size limit, and then validates every part before it applies any.
    /// The parts are validated separately, so capacity can still run out after some were applied.
    pub async fn apply(&self, request: &ApplyRequest) -> Result<ApplyResult> {
        if request.volumes.len() <= limits::MAX_VOLUMES_PER_REQUEST {
            return self.post_json(&["apply"], request).await;
        }
        let mut names = HashSet::new();
        if let Some(duplicate) = request.volumes.iter().find(|spec| !names.insert(&spec.name)) {
            let message = format!("volume {:?} is listed more than once", duplicate.name);
            return Err(ApiError::new(ErrorKind::InvalidArgument, message).into());
        }
        // Each part that adds paths to a host sends its entry to all of its nodes again.
        let mut volumes = request.volumes.clone();
        volumes.sort_by(|left, right| left.hosts.first().cmp(&right.hosts.first()));
        let validation = self.apply_in_parts(&volumes, true).await?;
        if request.dry_run { Ok(validation) } else { self.apply_in_parts(&volumes, false).await }
    }

    async fn apply_in_parts(&self, volumes: &[VolumeSpec], dry_run: bool) -> Result<ApplyResult> {
        let mut total = ApplyResult::default();
        for part in volumes.chunks(limits::MAX_VOLUMES_PER_REQUEST) {
            let request = ApplyRequest { volumes: part.to_vec(), dry_run };
            let result: ApplyResult = match self.post_json(&["apply"], &request).await {
                Err(ClientError::Api(error)) if !dry_run && total != ApplyResult::default() => {
                    let ApplyResult { created_count, updated_count, .. } = total;
                    let message = format!(
                        "{error}; earlier parts of the request have created {created_count} volumes and updated {updated_count}"
                    );
                    return Err(ApiError::new(error.kind, message).into());
                }
                result => result?,
            };
            total.created_count += result.created_count;
            total.updated_count += result.updated_count;
            total.unchanged_count += result.unchanged_count;
        }
        Ok(total)
    }

    pub async fn delete_volume(&self, name: &str, query: &DeleteVolumeQuery) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["volumes", name], |request| request.query(query)).await
    }

    pub async fn grow_volume(&self, name: &str, request: &GrowRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "grow"], request).await
    }

    pub async fn set_volume(&self, name: &str, request: &SetVolumeRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "set"], request).await
    }

    pub async fn attach(&self, volume: &str, request: &AttachRequest) -> Result<Volume> {
        self.post_json(&["volumes", volume, "attach"], request).await
    }

    pub async fn detach(&self, volume: &str, request: &DetachRequest) -> Result<Volume> {
        self.post_json(&["volumes", volume, "detach"], request).await
    }

    pub async fn start_transfer(&self, volume: &str, request: &StartTransferRequest) -> Result<Volume> {
        self.post_json(&["volumes", volume, "start-transfer"], request).await
    }

    pub async fn end_transfer(&self, volume: &str, request: &EndTransferRequest) -> Result<Volume> {
        self.post_json(&["volumes", volume, "end-transfer"], request).await
    }

    pub async fn move_volume(&self, name: &str, request: &MoveRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "move"], request).await
    }

    /// Returns when the comparison has finished.
    pub async fn verify_volume(&self, name: &str) -> Result<Verification> {
        self.call_route(Method::POST, &["volumes", name, "verify"], |request| request).await
    }

    /// Returns once the snapshot is committed.
    pub async fn create_snapshot(&self, request: &SnapshotRequest) -> Result<Snapshot> {
        self.post_json(&["snapshots"], request).await
    }

    /// Returns once the revert is committed. `Condition::VolumeFilled` completes it.
    pub async fn revert_volume(&self, name: &str, request: &RevertRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "revert"], request).await
    }

    pub async fn list_snapshot_page(&self, query: &SnapshotQuery) -> Result<Page<Snapshot>> {
        self.get_json(&["snapshots"], query).await
    }

    pub async fn list_snapshots(&self, query: &SnapshotQuery) -> Result<Vec<Snapshot>> {
        let limit = query.limit.or(Some(limits::MAX_PAGE_SIZE));
        self.list_all_pages("snapshots", |after| SnapshotQuery {
            after: after.or(query.after.clone()),
            limit,
            ..query.clone()
        })
        .await
    }

    /// `reference` is `VOLUME@NAME`.
    pub async fn delete_snapshot(&self, reference: &str) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["snapshots", reference], |request| request).await
    }

    pub async fn list_allocation(&self, name: &str, request: &AllocationRequest) -> Result<Allocation> {
        self.post_json(&["volumes", name, "allocation"], request).await
    }

    pub async fn request_backup(&self, name: &str, request: &BackupVolumeRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "backup"], request).await
    }

    pub async fn cancel_backup(&self, name: &str) -> Result<Volume> {
        self.call_route(Method::DELETE, &["volumes", name, "backup"], |request| request).await
    }

    pub async fn list_backup_page(&self, query: &BackupQuery) -> Result<BackupPage> {
        self.get_json(&["backups"], query).await
    }

    pub async fn delete_backup(&self, query: &DeleteBackupQuery) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["backups"], |request| request.query(query)).await
    }

    pub async fn recover_volume(&self, name: &str, request: &RecoverRequest) -> Result<Volume> {
        self.post_json(&["volumes", name, "recover"], request).await
    }

    pub async fn set_host_secret(&self, request: &HostSecretRequest) -> Result<Host> {
        self.call_route(Method::PUT, &["host-secret"], |builder| builder.json(request)).await
    }

    pub async fn delete_host(&self, host_nqn: &str, query: &DeleteHostQuery) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["hosts", host_nqn], |request| request.query(query)).await
    }

    pub async fn delete_host_conflict(&self, host_nqn: &str) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["hosts", host_nqn, "conflict"], |request| request).await
    }

    pub async fn cordon(&self, request: &LabelRequest) -> Result<Vec<Node>> {
        self.post_json(&["cordon"], request).await
    }

    pub async fn uncordon(&self, request: &LabelRequest) -> Result<Vec<Node>> {
        self.post_json(&["uncordon"], request).await
    }

    /// Like `uncordon`, also for a label that another identity has added.
    pub async fn force_uncordon(&self, request: &LabelRequest) -> Result<Vec<Node>> {
        let query = UncordonQuery { force: true };
        self.call_route(Method::POST, &["uncordon"], |builder| builder.query(&query).json(request)).await
    }

    pub async fn list_revocations(&self) -> Result<Vec<String>> {
        self.get_json(&["revocations"], NO_QUERY).await
    }

    pub async fn revoke_certificate(&self, request: &RevocationRequest) -> Result<Vec<String>> {
        self.post_json(&["revocations"], request).await
    }

    pub async fn list_quotas(&self) -> Result<Vec<Quota>> {
        self.get_json(&["quotas"], NO_QUERY).await
    }

    pub async fn set_quota(&self, request: &QuotaRequest) -> Result<Quota> {
        self.call_route(Method::PUT, &["quota"], |builder| builder.json(request)).await
    }

    pub async fn drain(&self, request: &DrainRequest) -> Result<Vec<Drain>> {
        self.post_json(&["drains"], request).await
    }

    pub async fn plan_drain(&self, request: &DrainRequest) -> Result<DrainPlan> {
        self.post_json(&["drain-plan"], request).await
    }

    pub async fn check_ok_to_stop(&self, request: &OkToStopRequest) -> Result<OkToStop> {
        self.post_json(&["ok-to-stop"], request).await
    }

    pub async fn rebalance(&self, request: &RebalanceRequest) -> Result<DrainPlan> {
        self.post_json(&["rebalance"], request).await
    }

    pub async fn evacuate(&self, request: &EvacuateRequest) -> Result<Vec<Node>> {
        self.post_json(&["evacuate"], request).await
    }

    pub async fn remove_node(&self, name: &str, query: &RemoveNodeQuery) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["nodes", name], |request| request.query(query)).await
    }

    /// Returns the contents of a backup file.
    pub async fn back_up_store(&self) -> Result<Vec<u8>> {
        self.run_on_leader(|index| async move {
            let response = send_request(self.build_request(index, Method::POST, &["backup"])).await?;
            Ok(response.bytes().await.map_err(super::convert_transport_error)?.into())
        })
        .await
    }

    pub async fn replace_node(&self, name: &str, request: &ReplaceNodeRequest) -> Result<NodeReplacement> {
        self.post_json(&["nodes", name, "replace"], request).await
    }

    pub async fn update_disk(&self, node: &str, request: &DiskRequest) -> Result<Vec<Node>> {
        self.post_json(&["nodes", node, "disks"], request).await
    }

    pub async fn list_orphans(&self, query: &OrphanQuery) -> Result<Vec<Orphan>> {
        let limit = query.limit.or(Some(limits::MAX_PAGE_SIZE));
        self.list_all_pages("orphans", |after| OrphanQuery {
            after: after.or(query.after.clone()),
            limit,
            ..query.clone()
        })
        .await
    }

    pub async fn delete_orphan(&self, name: &str, query: &DeleteOrphanQuery) -> Result<Deletion> {
        self.call_route(Method::DELETE, &["orphans", name], |request| request.query(query)).await
    }

    pub async fn recover_store(&self, request: &RecoverStoreRequest) -> Result<ClusterSummary> {
        self.post_json(&["recover-store"], request).await
    }

    pub async fn start_rollout(&self, request: &RolloutRequest) -> Result<Rollout> {
        self.post_json(&["rollouts"], request).await
    }

    pub async fn plan_rollout(&self, request: &RolloutRequest) -> Result<RolloutPlan> {
        self.post_json(&["rollout-plan"], request).await
    }

    pub async fn get_rollout(&self, label: &str) -> Result<Rollout> {
        self.get_json(&["rollouts", label], NO_QUERY).await
    }

    pub async fn get_rollout_report(&self, label: &str, query: &ReportQuery) -> Result<RolloutReport> {
        self.get_json(&["rollouts", label, "report"], query).await
    }

    pub async fn list_rollouts(&self) -> Result<Vec<Rollout>> {
        self.get_json(&["rollouts"], NO_QUERY).await
    }

    pub async fn update_rollout(&self, label: &str, action: &RolloutAction) -> Result<Rollout> {
        self.post_json(&["rollouts", label, "actions"], action).await
    }

    /// Waits through controller restarts. At the timeout the result is not `satisfied`, or it is a
    /// transient error if no controller answers.
    pub async fn wait_until(&self, condition: &Condition, wait_timeout: Duration) -> Result<WaitResult> {
        let start_time = Instant::now();
        let Condition::VolumesReady { volumes } = condition else {
            return self.wait_for_part(condition, start_time, wait_timeout).await;
        };
        let mut total = WaitResult { satisfied: true, ..WaitResult::default() };
        for part in volumes.chunks(limits::MAX_VOLUMES_PER_REQUEST) {
            let condition = Condition::VolumesReady { volumes: part.to_vec() };
            let result = self.wait_for_part(&condition, start_time, wait_timeout).await?;
            total.satisfied &= result.satisfied;
            total.remaining_count += result.remaining_count;
            total.blockers.extend(result.blockers);
        }
        Ok(total)
    }

    async fn wait_for_part(
        &self,
        condition: &Condition,
        start_time: Instant,
        wait_timeout: Duration,
    ) -> Result<WaitResult> {
        loop {
            let result: Result<WaitResult> = self
                .call_route(Method::POST, &["wait"], |request| {
                    let remaining = wait_timeout.saturating_sub(start_time.elapsed()).min(limits::MAX_WAIT);
                    let timeout_ms = remaining.as_micros().div_ceil(1000) as u64;
                    request.json(&WaitRequest { until: condition.clone(), timeout_ms })
                })
                .await;
            let is_expired = start_time.elapsed() >= wait_timeout;
            match result {
                Ok(result) if !result.satisfied && !is_expired => {}
                Err(error) if error.is_transient() && !is_expired => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Opens the watch stream. It ends, or yields a transient error, when the leader changes; open it
    /// again with `after` set to the last event's sequence number.
    pub async fn watch(&self, query: &WatchQuery) -> Result<BoxStream<'static, Result<WatchItem>>> {
        let response = self
            .run_on_leader(|index| {
                send_request(self.build_request(index, Method::GET, &["watch"]).query(query))
            })
            .await?;
        let reader = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other));
        let lines = FramedRead::new(reader, LinesCodec::new_with_max_length(limits::MAX_BODY_BYTES));
        let items = futures::stream::try_unfold(Box::pin(lines), |mut lines| async {
            let line = timeout(WATCH_IDLE_TIMEOUT, lines.try_next())
                .await
                .map_err(|_| format!("the watch stream was silent for {WATCH_IDLE_TIMEOUT:?}"))
                .and_then(|line| line.map_err(|error| describe_error(&error)))
                .map_err(ClientError::Unreachable)?;
            line.map(|line| Ok((parse_json(line.as_bytes())?, lines))).transpose()
        });
        Ok(items.boxed())
    }

    async fn list_all_pages<T: DeserializeOwned, Q: Serialize>(
        &self,
        resource: &str,
        build_query: impl Fn(Option<String>) -> Q,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        let mut after = None;
        loop {
            let page: Page<T> = self.get_json(&[resource], &build_query(after)).await?;
            items.extend(page.items);
            after = page.next;
            if after.is_none() {
                return Ok(items);
            }
        }
    }
}
