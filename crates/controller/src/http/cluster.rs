//! Routes for health, the summary, events, waiting and watching.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::limits::check_limit;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::{HttpError, HttpResult};
use super::extract::{Body, LeaderAccess, Parameters};
use super::paging::{build_page, validate_page_size};
use crate::leader::{EXPIRED_LEASE_MESSAGE, LeaderHandle, LeaderState, SOFTWARE_VERSION};
use crate::role::Role;

const MIN_WAIT_INTERVAL: Duration = Duration::from_millis(1);
/// A waiter pauses for this multiple of its evaluation time, which bounds its share of the event loop.
const WAIT_BACKOFF_FACTOR: u32 = 10;
const MAX_WAIT_INTERVAL: Duration = Duration::from_millis(250);
const MIN_WATCH_INTERVAL: Duration = Duration::from_millis(200);
const MAX_WATCH_INTERVAL: Duration = Duration::from_secs(4);
const EVENTS_PER_WATCH_READ: usize = 1000;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .routes(routes!(get_status))
        .routes(routes!(get_cluster))
        .routes(routes!(back_up_store))
        .routes(routes!(recover_store))
        .routes(routes!(list_events))
        .routes(routes!(wait_until))
        .routes(routes!(watch_cluster))
}

/// Succeed while the process runs
#[utoipa::path(get, path = "/healthz", tag = "health", responses((status = OK, body = String)))]
async fn check_health() -> &'static str {
    "ok\n"
}

/// Succeed on the leader and on a standby that follows the store
#[utoipa::path(get, path = "/readyz", tag = "health", responses((status = OK, body = String)))]
async fn check_readiness(State(state): State<ServerState>) -> Result<&'static str, HttpError> {
    match state.check_leadership() {
        Ok(()) => Ok("leader\n"),
        Err(error) if error.kind == ErrorKind::NotLeader => Ok("standby\n"),
        // The cause names the store's addresses, and this route needs no certificate.
        Err(_) => Err(ApiError::new(ErrorKind::Unavailable, "not ready: /v1/status has the reason").into()),
    }
}

/// Get this controller's role
#[utoipa::path(get, path = "/v1/status", tag = "cluster", responses((status = OK, body = ControllerStatus)))]
async fn get_status(State(state): State<ServerState>) -> Json<ControllerStatus> {
    let message = state.check_leadership().err().map(|error| error.message);
    let (leader_name, leader_url) = match &*state.role.borrow() {
        Role::Standby { leader_name, leader_url } => (Some(leader_name.clone()), leader_url.clone()),
        Role::Leader(_) | Role::Unready { .. } => (None, None),
    };
    Json(ControllerStatus {
        leader_name,
        leader_url,
        name: state.name.to_string(),
        is_leader: message.is_none(),
        message,
        software_version: SOFTWARE_VERSION.to_owned(),
        certificates: state.certificates.list_certificates(),
        warnings: state.certificates.list_warnings(),
    })
}

impl ServerState {
    pub fn check_leadership(&self) -> Result<(), ApiError> {
        if !self.get_leader()?.is_lease_valid() {
            return Err(ApiError::new(ErrorKind::Unavailable, EXPIRED_LEASE_MESSAGE));
        }
        Ok(())
    }
}

/// Get the cluster's summary
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", responses((status = OK, body = ClusterSummary)))]
async fn get_cluster(access: LeaderAccess) -> HttpResult<ClusterSummary> {
    access.read_state(|state| Ok(state.build_summary())).await
}

/// Get a backup of the control store, for `voldrain controller restore`
#[utoipa::path(post, path = "/v1/backup", tag = "cluster",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn back_up_store(access: LeaderAccess) -> Result<Vec<u8>, HttpError> {
    Ok(access.leader.back_up_store().await?)
}

/// Declare whether the store is a backup, if the controller cannot tell
#[utoipa::path(post, path = "/v1/recover-store", tag = "cluster", request_body = RecoverStoreRequest,
    responses((status = OK, body = ClusterSummary)))]
async fn recover_store(
    access: LeaderAccess,
    Body(request): Body<RecoverStoreRequest>,
) -> HttpResult<ClusterSummary> {
    access.execute_command(Command::RecoverStore(request)).await?;
    get_cluster(access).await
}

/// List events, oldest first
#[utoipa::path(get, path = "/v1/events", tag = "cluster", params(EventQuery),
    responses((status = OK, body = Page<Event>)))]
async fn list_events(
    access: LeaderAccess,
    Parameters(query): Parameters<EventQuery>,
) -> HttpResult<Page<Event>> {
    let (history, filter) = (access.leader.get_history(), query.clone());
    if query.last.is_some() {
        let count = validate_page_size(query.last)?;
        let read_recent = move |state: &LeaderState| {
            Ok(state.events.iter_matches(&filter).rev().take(count).cloned().collect())
        };
        let recent = access.leader.read_state(read_recent).await?;
        return Ok(Json(Page { items: history.list_events(query, recent, count).await, next: None }));
    }
    let get_cursor = |event: &Event| event.sequence.to_string();
    let Json(recent) = build_page(&access, query.limit, get_cursor, move |state, previous, count| {
        let query =
            EventQuery { after: previous.map(|event| event.sequence).or(filter.after), ..filter.clone() };
        Ok(state.events.iter_matches(&query).take(count).cloned().collect())
    })
    .await?;
    let limit = validate_page_size(query.limit)?;
    let mut items = history.list_events(query, recent.items, limit + 1).await;
    let has_next = recent.next.is_some() || items.len() > limit;
    items.truncate(limit);
    Ok(Json(Page { next: items.last().filter(|_| has_next).map(get_cursor), items }))
}

/// Wait until a condition holds, or until the timeout
#[utoipa::path(post, path = "/v1/wait", tag = "cluster", request_body = WaitRequest,
    responses((status = OK, body = WaitResult)))]
async fn wait_until(mut access: LeaderAccess, Body(request): Body<WaitRequest>) -> HttpResult<WaitResult> {
    check_limit("timeout_ms", request.timeout_ms as usize, limits::MAX_WAIT.as_millis() as usize)?;
    let deadline = Instant::now() + Duration::from_millis(request.timeout_ms);
    let condition = Arc::new(request.until);
    loop {
        let condition = condition.clone();
        let (result, evaluation_time) = (access.leader)
            .read_state(move |state| {
                let start_time = Instant::now();
                Ok((state.reconciler.check_condition(&condition)?, start_time.elapsed()))
            })
            .await?;
        if result.satisfied || Instant::now() >= deadline {
            return Ok(Json(result));
        }
        let wait_for_change = async {
            sleep(MIN_WAIT_INTERVAL.max(evaluation_time * WAIT_BACKOFF_FACTOR)).await;
            access.leader.wait_for_change().await;
        };
        _ = timeout_at(deadline.min(Instant::now() + MAX_WAIT_INTERVAL), wait_for_change).await;
    }
}

/// Stream events and summaries, one JSON value a line, until the leader changes
#[utoipa::path(get, path = "/v1/watch", tag = "cluster", params(WatchQuery),
    responses((status = OK, body = WatchItem, content_type = "application/x-ndjson")))]
async fn watch_cluster(
    access: LeaderAccess,
    Parameters(query): Parameters<WatchQuery>,
) -> Result<impl IntoResponse, HttpError> {
    let last_sequence = access.leader.read_state(|state| Ok(state.events.get_last_sequence())).await?;
    // A cursor beyond the log comes from a store that has since been restored.
    let sequence = query.after.map_or(last_sequence, |after| after.min(last_sequence));
    let watcher = Watcher { leader: access.leader, sequence, is_caught_up: false };
    // The stream is polled only when the client has read the previous lines, so nothing queues up.
    let lines = futures::stream::unfold(watcher, async |mut watcher| {
        Some((Ok::<_, std::convert::Infallible>(watcher.read_lines().await.ok()?), watcher))
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], axum::body::Body::from_stream(lines)))
}

struct Watcher {
    leader: LeaderHandle,
    /// The last event that was sent.
    sequence: u64,
    is_caught_up: bool,
}

impl Watcher {
    async fn read_lines(&mut self) -> Result<Vec<u8>, ApiError> {
        if self.is_caught_up {
            let deadline = Instant::now() + MAX_WATCH_INTERVAL;
            sleep(MIN_WATCH_INTERVAL).await;
            _ = timeout_at(deadline, self.leader.wait_for_change()).await;
        }
        let sequence = self.sequence;
        let (summary, events) = (self.leader)
            .read_state(move |state| {
                let events: Vec<_> =
                    state.events.iter_after(sequence).take(EVENTS_PER_WATCH_READ).cloned().collect();
                Ok((state.build_summary(), events))
            })
            .await?;
        self.is_caught_up = events.len() < EVENTS_PER_WATCH_READ;
        self.sequence = events.last().map_or(sequence, |event| event.sequence);
        let mut lines = Vec::new();
        for item in [WatchItem::Summary(Box::new(summary))]
            .into_iter()
            .chain(events.into_iter().map(WatchItem::Event))
        {
            serde_json::to_writer(&mut lines, &item).expect("watch items serialize");
            lines.push(b'\n');
        }
        Ok(lines)
    }
}
