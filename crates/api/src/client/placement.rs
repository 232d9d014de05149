//! The calls for replica moves, background work and capacity.

use super::{Client, ClientError};
use crate::*;

impl Client {
    pub async fn move_replica(
        &self,
        volume: &str,
        request: &MoveReplicaRequest,
    ) -> Result<Volume, ClientError> {
        self.post_json(&["volumes", volume, "move-replica"], request).await
    }

    pub async fn rebalance_replicas(&self, request: &RebalanceRequest) -> Result<ReplicaPlan, ClientError> {
        self.post_json(&["rebalance-replicas"], request).await
    }

    pub async fn get_background(&self) -> Result<Background, ClientError> {
        self.get_json(&["background"], &()).await
    }

    pub async fn set_background(&self, request: &BackgroundRequest) -> Result<Background, ClientError> {
        self.post_json(&["background"], request).await
    }

    pub async fn list_capacities(&self) -> Result<Vec<Capacity>, ClientError> {
        self.get_json(&["capacity"], &()).await
    }
}
