//! Asks a volume's target which ranges may have data. It asks once, since a caller can read a range instead.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{Allocation, BLOCK_SIZE, Feature, NodeId, Timestamp};

use super::Reply;
use crate::moves::destinations::is_movable;
use crate::state::ClusterState;
use crate::validation::{find_volume, reject_argument};
use crate::{CommandId, Output};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

fn build_unavailable_error() -> ApiError {
    ApiError::new(ErrorKind::Conflict, "the volume's target cannot list its allocated ranges now")
}

/// By request identifier, with their deadlines.
#[derive(Default)]
pub(crate) struct AllocationQueries(BTreeMap<u64, (CommandId, NodeId, Timestamp)>);

impl AllocationQueries {
    pub fn count_pending(&self) -> usize {
        self.0.len()
    }

    /// Returns the request for the node of the volume's target.
    pub fn start_query(
        &mut self,
        cluster: &mut ClusterState,
        id: CommandId,
        name: &str,
        offset_bytes: u64,
    ) -> Result<(NodeId, ControllerMessage), ApiError> {
        let request_id = rand::Rng::random(&mut cluster.rng);
        let volume = &cluster.volumes[&find_volume(cluster, name)?];
        let (record, node) = (volume.get_record(), volume.get_record().target_node);
        if !offset_bytes.is_multiple_of(BLOCK_BYTES) || offset_bytes >= record.size_bytes {
            let size_bytes = record.size_bytes;
            return reject_argument(format!(
                "offset is {offset_bytes}, expected a multiple of {BLOCK_SIZE} below {size_bytes}"
            ));
        } else if !is_movable(cluster, volume)
            || cluster.nodes[&node].record.feature_level < Feature::Snapshots.get_level()
        {
            return Err(build_unavailable_error());
        }
        self.0.insert(request_id, (id, node, cluster.now + ANSWER_TIMEOUT));
        let (volume, epoch, first_block) = (record.id, record.epoch, offset_bytes / BLOCK_BYTES);
        Ok((node, ControllerMessage::ListAllocation { request_id, volume, epoch, first_block }))
    }

    pub fn finish_query(
        &mut self,
        node: NodeId,
        request_id: u64,
        allocation: Option<Allocation>,
    ) -> Option<Output> {
        self.0.get(&request_id).filter(|(_, asked_node, _)| *asked_node == node)?;
        let (id, ..) = self.0.remove(&request_id)?;
        let get_offset = |block: u64| block.saturating_mul(BLOCK_BYTES);
        let build_range = |(start, end)| api::ByteRange { start: get_offset(start), end: get_offset(end) };
        let result =
            allocation.ok_or_else(build_unavailable_error).map(|Allocation { ranges, next_block }| {
                let ranges = ranges.into_iter().map(build_range).collect();
                Reply::Allocation(api::Allocation { ranges, next_offset: get_offset(next_block) })
            });
        Some(Output::CommandFinished { id, result })
    }

    pub fn expire_queries(&mut self, now: Timestamp) -> impl Iterator<Item = Output> {
        let expired = self.0.extract_if(.., move |_, (.., deadline)| now >= *deadline);
        expired.map(|(_, (id, ..))| Output::CommandFinished { id, result: Err(build_unavailable_error()) })
    }
}
