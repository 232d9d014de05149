//! Extractors for a request's body, parameters and access to the leader.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, ErrorKind, limits};
use voldrain_reconciler::{Command, Reply};

use super::ServerState;
use super::access::Caller;
use super::error::{HttpError, HttpResult};
use crate::leader::{LeaderHandle, LeaderState};
use crate::role::Role;

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

fn build_invalid_error(message: String) -> HttpError {
    HttpError(ApiError::new(ErrorKind::InvalidArgument, message))
}

/// The JSON body.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> Result<Self, HttpError> {
        let length =
            request.headers().get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        check_limit("the body's size in bytes", length.unwrap_or(0), limits::MAX_BODY_BYTES)?;
        match timeout(BODY_TIMEOUT, Json::from_request(request, state)).await {
            Ok(Ok(Json(value))) => Ok(Self(value)),
            Ok(Err(rejection)) if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE => {
                let message = format!("the body exceeds the limit of {} bytes", limits::MAX_BODY_BYTES);
                Err(ApiError::new(ErrorKind::LimitExceeded, message).into())
            }
            Ok(Err(rejection)) => Err(build_invalid_error(rejection.body_text())),
            Err(_) => Err(build_invalid_error(format!("the body was incomplete after {BODY_TIMEOUT:?}"))),
        }
    }
}

/// The query string.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let query = Query::try_from_uri(&parts.uri)
            .map_err(|rejection| build_invalid_error(rejection.body_text()))?;
        Ok(Self(query.0))
    }
}

/// The route's only path parameter.
pub struct Name(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Name {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let Path(name) = Path::<String>::from_request_parts(parts, state)
            .await
            .map_err(|rejection| build_invalid_error(rejection.body_text()))?;
        check_limit("the name's size in bytes", name.len(), limits::MAX_NAME_BYTES)?;
        Ok(Self(name))
    }
}

impl ServerState {
    pub fn get_leader(&self) -> Result<LeaderHandle, ApiError> {
        match &*self.role.borrow() {
            Role::Leader(leader) => Ok(leader.clone()),
            Role::Standby { leader_name, .. } => {
                Err(ApiError::new(ErrorKind::NotLeader, format!("standby, the leader is {leader_name:?}")))
            }
            Role::Unready { reason } => Err(ApiError::new(ErrorKind::Unavailable, reason)),
        }
    }
}

/// A request's access to the leader. Refuses the request on a standby.
pub struct LeaderAccess {
    pub leader: LeaderHandle,
    pub caller: Caller,
}

impl FromRequestParts<ServerState> for LeaderAccess {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &ServerState) -> Result<Self, HttpError> {
        let caller = parts.extensions.get::<Caller>().expect("the connection sets the caller");
        Ok(Self { leader: state.get_leader()?, caller: caller.clone() })
    }
}

impl LeaderAccess {
    pub async fn read_state<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LeaderState) -> Result<T, ApiError> + Send + 'static,
    ) -> HttpResult<T> {
        Ok(Json(self.leader.read_state(read).await?))
    }

    /// Refuses a caller that may not use the volume `name`. A route needs it before any effect other than a command
    /// on that volume, which the reconciler checks itself.
    pub async fn check_volume_owner(&self, name: &str) -> Result<(), ApiError> {
        let (actor, name) = (self.caller.to_string(), name.to_owned());
        self.leader.read_state(move |state| state.reconciler.check_volume_owner(&actor, &name)).await
    }

    pub async fn execute_command(&self, command: Command) -> Result<Reply, ApiError> {
        // The duration of a comparison follows the volume's size.
        let has_timeout = !matches!(command, Command::Verify { .. });
        let execution = self.leader.execute_command(self.caller.to_string(), command);
        if !has_timeout {
            return execution.await;
        }
        timeout(COMMAND_TIMEOUT, execution).await.map_err(|_| {
            let message =
                format!("not committed within {COMMAND_TIMEOUT:?}: the request may still take effect");
            ApiError::new(ErrorKind::Timeout, message)
        })?
    }
}

/// Executes a command and responds with the content of the `Reply` variant that it yields.
macro_rules! respond_to_command {
    ($access:expr, $command:expr, $variant:ident) => {
        match $access.execute_command($command).await? {
            voldrain_reconciler::Reply::$variant(value) => Ok(axum::Json(value)),
            _ => Err($crate::http::error::HttpError(voldrain_api::ApiError::new(
                voldrain_api::ErrorKind::Internal,
                concat!("expected the reply ", stringify!($variant)),
            ))),
        }
    };
}
pub(super) use respond_to_command;
