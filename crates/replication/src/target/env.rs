//! What a target uses besides its own state.

use voldrain_types::PathState;

use crate::Output;
use crate::catch_up::CatchUp;
use crate::context::Context;
use crate::conversion::Conversion;
use crate::flow::Resource;
use crate::replica::Replica;

/// The shard's shared state, and the other parts of the target's volume on this node.
pub(crate) struct TargetEnv<'a> {
    pub context: &'a mut Context,
    pub replica: &'a mut Replica,
    pub catch_up: &'a mut CatchUp,
    pub conversion: &'a mut Conversion,
    pub path_state: &'a mut PathState,
}

impl TargetEnv<'_> {
    pub fn get_read_resource(&self) -> Resource {
        Resource::LocalReads(self.replica.disk.unwrap_or_default())
    }

    /// Call it before failing requests: a host that gets a path error reads the path state next.
    pub fn set_path_state(&mut self, state: PathState) {
        if std::mem::replace(self.path_state, state) != state {
            self.context.outputs.push_back(Output::PathState { volume: self.replica.volume, state });
        }
    }
}
