//! The phases into which a run is divided.

use std::rc::Rc;
use std::time::{Duration, Instant};

use voldrain_api::Volume;

use super::layout::Group;
use super::victims::is_dependent;
use crate::load::PhaseResult;

pub const AWAY_PHASE: &str = "away";
pub const NODE_FAILURE_PHASE: &str = "node-failure";
pub const ROLLOUT_PHASE: &str = "rollout";

/// What a wave does to each volume.
#[derive(Clone, Debug, Default)]
pub struct WaveImpact {
    /// As they were before the wave.
    pub volumes: Vec<Volume>,
    /// The nodes that go away.
    pub absent_nodes: Vec<String>,
    pub groups: Vec<Group>,
    /// The number of its full replicas that go away.
    pub overlaps: Vec<usize>,
    pub probes: Vec<bool>,
}

impl WaveImpact {
    /// Moves the volumes whose full replicas outside `wave` are all on `victims` to `Group::Dependent`, and bystanders with
    /// a delta replica there to `Group::Replica`.
    pub fn regroup_for_victims(&mut self, wave: &[String], victims: &[String]) {
        for (volume, group) in self.volumes.iter().zip(&mut self.groups) {
            if is_dependent(volume, wave, victims) {
                *group = Group::Dependent;
            } else if *group == Group::Bystander
                && volume.replicas.iter().any(|replica| victims.contains(&replica.node))
            {
                *group = Group::Replica;
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct Phase {
    /// `None` for a phase that is not reported.
    pub name: Option<&'static str>,
    pub is_control: bool,
    pub wave_index: usize,
    pub impact: Rc<WaveImpact>,
    pub start_time: Instant,
    /// For comparison with the times of events.
    pub start_unix_time: Duration,
    pub duration: Duration,
    /// The associations that hosts had established when the phase began.
    pub connection_count: u64,
}

impl Phase {
    pub fn get_unix_period(&self) -> std::ops::Range<Duration> {
        self.start_unix_time..self.start_unix_time + self.duration
    }
}

pub type PhaseData<'a> = (&'a Phase, &'a PhaseResult);
