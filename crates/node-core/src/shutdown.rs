//! A shutdown, during which the node serves until the controller has retired it.

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_types::Timestamp;
use voldrain_types::control::NodeMessage;

use crate::{Exit, Output, StreamId};

pub(crate) enum Shutdown {
    NotRequested,
    Waiting {
        deadline: Timestamp,
        /// The last stream that carried the request. Each new leader must receive it again.
        requested_on: Option<StreamId>,
    },
    Exiting,
}

impl Shutdown {
    pub fn request(&mut self, now: Timestamp, timeout: Duration) {
        if matches!(self, Self::NotRequested) {
            tracing::info!(?timeout, "shutdown requested: serving until the controller retires this node");
            *self = Self::Waiting { deadline: now.saturating_add(timeout), requested_on: None };
        }
    }

    pub fn take_request(&mut self, stream: StreamId) -> Option<NodeMessage> {
        let Self::Waiting { requested_on, .. } = self else { return None };
        (requested_on.replace(stream) != Some(stream)).then_some(NodeMessage::ShutdownRequested)
    }

    pub fn permit(&mut self, outputs: &mut VecDeque<Output>) {
        if matches!(self, Self::Waiting { .. }) {
            tracing::info!("shutdown permitted");
            self.exit(outputs);
        }
    }

    pub fn process(&mut self, now: Timestamp, outputs: &mut VecDeque<Output>) {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            tracing::warn!("not retired within shutdown_timeout: this exit counts as a crash");
            self.exit(outputs);
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self {
            Self::Waiting { deadline, .. } => Some(*deadline),
            Self::NotRequested | Self::Exiting => None,
        }
    }

    fn exit(&mut self, outputs: &mut VecDeque<Output>) {
        *self = Self::Exiting;
        outputs.push_back(Output::Exit(Exit::Stop));
    }
}
