//! Lists and deletes backups through a node, so that neither the controller nor a client needs a repository's secrets.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{Feature, NodeId, RepositoryAnswer, RepositoryQuery, Timestamp};

use super::Reply;
use crate::state::ClusterState;
use crate::{CommandId, Output};

/// Exceeds the node's own timeout, so it passes only if a stream has lost the query or its answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(100);
/// A slow repository must not use up the pending commands, and one identity must not use up the queries.
const MAX_QUERY_COUNT: usize = 128;
const MAX_ACTOR_QUERY_COUNT: usize = 32;

struct PendingQuery {
    command: CommandId,
    actor: String,
    query: RepositoryQuery,
    node: NodeId,
    deadline: Timestamp,
}

/// By request identifier.
#[derive(Default)]
pub(crate) struct RepositoryQueries(BTreeMap<u64, PendingQuery>);

impl RepositoryQueries {
    /// Returns the request for a random node, so that a repetition can avoid one that is cut off from the repository.
    pub fn start_query(
        &mut self,
        cluster: &mut ClusterState,
        command: CommandId,
        actor: &str,
        query: RepositoryQuery,
    ) -> Result<(NodeId, ControllerMessage), ApiError> {
        let actor_count = self.0.values().filter(|pending| pending.actor == actor).count();
        if self.0.len() >= MAX_QUERY_COUNT || actor_count >= MAX_ACTOR_QUERY_COUNT {
            let message =
                format!("{} queries of repositories are pending already; try again later", self.0.len());
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        let candidates = (cluster.nodes.values()).filter(|node| {
            node.is_reachable() && node.record.feature_level >= Feature::Snapshots.get_level()
        });
        let node = candidates.map(|node| node.record.id).choose(&mut cluster.rng).ok_or_else(|| {
            let message = "no node of release 0.5.0 or later is online to read the repository; start one, or add the \
                           repository to the client configuration";
            ApiError::new(ErrorKind::Unavailable, message)
        })?;
        let (request_id, deadline) = (cluster.rng.random(), cluster.now + ANSWER_TIMEOUT);
        self.0.insert(
            request_id,
            PendingQuery { command, actor: actor.to_owned(), query: query.clone(), node, deadline },
        );
        Ok((node, ControllerMessage::QueryRepository { request_id, query }))
    }

    pub fn finish_query(
        &mut self,
        cluster: &mut ClusterState,
        node: NodeId,
        request_id: u64,
        answer: RepositoryAnswer,
    ) -> Option<Output> {
        self.0.get(&request_id).filter(|pending| pending.node == node)?;
        let PendingQuery { command, actor, query, .. } = self.0.remove(&request_id)?;
        let result = match (&answer.error, query) {
            (Some(error), _) => Err(ApiError::new(
                ErrorKind::Conflict,
                format!("node {}: {error}", cluster.nodes[&node].record.name),
            )),
            (None, RepositoryQuery::Delete { id }) => {
                if answer.existed {
                    cluster.log_event("backup", Some(&actor), None, None, format!("deleted the backup {id}"));
                }
                Ok(Reply::Deleted(api::Deletion { existed: answer.existed, ..Default::default() }))
            }
            (None, RepositoryQuery::List { .. } | RepositoryQuery::Find { .. }) => {
                Ok(Reply::Backups(answer.into()))
            }
        };
        Some(Output::CommandFinished { id: command, result })
    }

    /// Every query is idempotent, so its client may repeat it on another node.
    pub fn expire_queries(&mut self, cluster: &ClusterState) -> impl Iterator<Item = Output> {
        let expired = self.0.extract_if(.., |_, pending| {
            cluster.now >= pending.deadline
                || cluster.nodes.get(&pending.node).is_none_or(|node| !node.is_reachable())
        });
        expired.map(|(_, pending)| {
            let error =
                ApiError::new(ErrorKind::Unavailable, "the node that reads the repository does not answer");
            Output::CommandFinished { id: pending.command, result: Err(error) }
        })
    }

    /// The node's next stream carries neither its queries nor their answers.
    pub fn handle_disconnection(&mut self, node: NodeId, now: Timestamp) {
        self.0.values_mut().filter(|pending| pending.node == node).for_each(|pending| pending.deadline = now);
    }
}
