//! A simulated controller: the production reconciler on a simulated store with a leadership lease.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use voldrain_reconciler::{
    Config, FleetMeasurements, Output, Reconciler, Record, RecordKey, StreamId, Transaction,
};
use voldrain_replication::Safeguard;
use voldrain_types::control::{ControllerMessage, NodeMessage};
use voldrain_types::{LagReport, Timestamp};

use crate::network::{Machine, Message, Packet, Socket};
use crate::process::{Environment, Process, Store, get_node_name};

const LEASE_DURATION: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const UNIX_TIME_AT_START_MS: u64 = 1_800_000_000_000;

enum PendingTransaction {
    Sent(Transaction),
    Applied { is_committed: bool },
}

pub struct ControllerProcess {
    index: usize,
    /// Exists while this process believes that it leads.
    pub reconciler: Option<Reconciler>,
    term: u64,
    started_at: Timestamp,
    commit_count_at_start: u64,
    renewal_at: Timestamp,
    /// Until then the store does not answer, so a deposed leader does not find out.
    pub store_outage_end: Timestamp,
    transaction: Option<(Timestamp, PendingTransaction)>,
    sockets: BTreeSet<Socket>,
    /// See `World::repeat_first_lag_reports`.
    pub first_lag_reports: Option<(Socket, Vec<LagReport>)>,
}

impl ControllerProcess {
    pub fn start(environment: &mut Environment, index: usize) -> Self {
        environment.network.listening_machines.insert(Machine::Controller(index));
        Self {
            index,
            reconciler: None,
            term: 0,
            started_at: environment.now,
            commit_count_at_start: environment.store.commit_count,
            renewal_at: environment.now,
            store_outage_end: Timestamp::ZERO,
            transaction: None,
            sockets: BTreeSet::new(),
            first_lag_reports: None,
        }
    }

    /// Ends the process. A transaction that it has sent may still commit.
    pub fn crash(mut self, environment: &mut Environment) {
        if let Some((_, PendingTransaction::Sent(transaction))) = self.transaction.take()
            && environment.random.random_bool(0.5)
        {
            self.apply_transaction(environment, transaction);
        }
        environment.network.close_all(Machine::Controller(self.index), true);
    }

    pub fn is_leader(&self, store: &Store) -> bool {
        self.reconciler.is_some() && self.term == store.term
    }

    fn resign(&mut self, environment: &mut Environment) {
        self.reconciler = None;
        self.transaction = None;
        for socket in std::mem::take(&mut self.sockets) {
            environment.network.close(socket);
        }
    }

    fn renew_lease(&mut self, environment: &mut Environment) {
        let (now, store) = (environment.now, &mut environment.store);
        if self.is_leader(store) {
            store.lease_expiry = now + LEASE_DURATION;
        } else if self.reconciler.is_some() {
            self.resign(environment);
        } else if now >= store.lease_expiry {
            store.term += 1;
            store.lease_expiry = now + LEASE_DURATION;
            self.term = store.term;
            let records =
                store.records.values().map(|bytes| Record::decode(bytes).expect("a stored record decodes"));
            let records =
                records.map(|record| remove_lag_knowledge(record, environment.settings.removed_safeguard));
            let mut config = Config {
                rebuild_after: environment.settings.rebuild_after,
                unix_time_at_origin_ms: UNIX_TIME_AT_START_MS,
                is_cold_start: environment.control_plane_nodes.is_some()
                    && store.commit_count == self.commit_count_at_start,
                removed_safeguard: environment.settings.removed_safeguard.and_then(find_reconciler_safeguard),
                ..Config::default()
            };
            config.set_uptime(now - self.started_at);
            match Reconciler::new(config, environment.random.random(), records.collect(), now) {
                Ok(mut reconciler) => {
                    if let Some(nodes) = &environment.control_plane_nodes {
                        let control_plane_hosts = nodes.iter().copied().map(get_node_name).collect();
                        reconciler.set_measurements(FleetMeasurements {
                            control_plane_hosts,
                            ..Default::default()
                        });
                    }
                    self.reconciler = Some(reconciler);
                }
                Err(error) => {
                    environment.monitor.require(false, || format!("the store does not load: {error}"))
                }
            }
        }
    }

    fn apply_transaction(&self, environment: &mut Environment, transaction: Transaction) -> bool {
        if self.term != environment.store.term {
            return false;
        }
        environment.store.commit_count += 1;
        let recovery = transaction.puts.iter().find_map(|record| match record {
            Record::Cluster(cluster) => cluster.history.recovery,
            _ => None,
        });
        for record in transaction.puts {
            environment.store.records.insert(record.get_key(), record.encode());
            let Record::Volume(volume) = record else { continue };
            let is_confirmed =
                recovery.is_none_or(|recovery| volume.record.revision >= recovery.first_revision);
            environment.monitor.observe_commit(volume.record, is_confirmed);
        }
        for key in transaction.deletes {
            environment.store.records.remove(&key);
            if let RecordKey::Volume(id) = key {
                environment.monitor.records.remove(&id);
                environment.monitor.deleted_volumes.insert(id);
            }
        }
        true
    }

    fn use_store(&mut self, environment: &mut Environment) {
        let now = environment.now;
        match self.transaction.take_if(|(due_at, _)| *due_at <= now) {
            Some((_, PendingTransaction::Sent(transaction))) => {
                let is_committed = self.apply_transaction(environment, transaction);
                let delay = environment.choose_delay(environment.settings.max_store_delay);
                self.transaction = Some((now + delay, PendingTransaction::Applied { is_committed }));
            }
            Some((_, PendingTransaction::Applied { is_committed: false })) => self.resign(environment),
            Some((_, PendingTransaction::Applied { is_committed: true })) => {
                self.reconciler
                    .iter_mut()
                    .for_each(|reconciler| reconciler.handle_transaction_committed(now));
            }
            None => {}
        }
        if now >= self.renewal_at {
            self.renewal_at = now + RENEWAL_INTERVAL;
            self.renew_lease(environment);
        }
    }
}

fn find_reconciler_safeguard(safeguard: Safeguard) -> Option<voldrain_reconciler::Safeguard> {
    Some(match safeguard {
        Safeguard::SingleGrant => voldrain_reconciler::Safeguard::SingleGrant,
        Safeguard::ReportCounter => voldrain_reconciler::Safeguard::ReportCounter,
        Safeguard::InSyncDrop => voldrain_reconciler::Safeguard::InSyncDrop,
        Safeguard::UncertainCopy => voldrain_reconciler::Safeguard::UncertainCopy,
        Safeguard::OutdatedSuccessor => voldrain_reconciler::Safeguard::OutdatedSuccessor,
        Safeguard::DeltaForRepair => voldrain_reconciler::Safeguard::DeltaForRepair,
        _ => return None,
    })
}

/// Changes a stored record so that a new leader acts as if it lacked `removed_safeguard`.
fn remove_lag_knowledge(mut record: Record, removed_safeguard: Option<Safeguard>) -> Record {
    match (&mut record, removed_safeguard) {
        (Record::Volume(volume), Some(Safeguard::UnknownLagAfterElection)) => {
            Arc::make_mut(&mut volume.record).allows_demotion = false
        }
        (Record::Volume(volume), Some(Safeguard::RecordedLag)) => {
            Arc::make_mut(&mut volume.record).lagging_nodes.clear()
        }
        _ => {}
    }
    record
}

impl Process for ControllerProcess {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet) {
        let Some(reconciler) = &mut self.reconciler else { return environment.network.close(socket) };
        match packet {
            Packet::Accept(_) => _ = self.sockets.insert(socket),
            Packet::Data(Message::FromNode(message)) if self.sockets.contains(&socket) => {
                if let NodeMessage::LagReports { reports } = &*message {
                    self.first_lag_reports.get_or_insert_with(|| (socket, reports.clone()));
                }
                reconciler.handle_node_message(environment.now, StreamId(socket.0), *message);
            }
            Packet::Closed if self.sockets.remove(&socket) => {
                reconciler.handle_stream_closed(environment.now, StreamId(socket.0))
            }
            _ => {}
        }
    }

    fn run(&mut self, environment: &mut Environment) -> Option<Timestamp> {
        let now = environment.now;
        if now >= self.store_outage_end {
            self.use_store(environment);
        }
        if let Some(reconciler) = &mut self.reconciler {
            reconciler.process(now);
            if let Some(transaction) = reconciler.poll_transaction(now) {
                let delay = environment.choose_delay(environment.settings.max_store_delay);
                self.transaction = Some((now + delay, PendingTransaction::Sent(transaction)));
            }
            reconciler.assert_indexes();
            reconciler.take_pauses();
            while let Some(output) = reconciler.poll_output() {
                match output {
                    Output::Send { stream, mut message } => {
                        if let ControllerMessage::Snapshot { update, .. }
                        | ControllerMessage::Update(update) = &mut message
                        {
                            update.store_positions.retain(|_| !environment.withholds_store_positions);
                        }
                        environment.network.send(Socket(stream.0), Message::FromController(Box::new(message)))
                    }
                    Output::CloseStream(stream) => {
                        self.sockets.remove(&Socket(stream.0));
                        environment.network.close(Socket(stream.0));
                    }
                    Output::CommandFinished { id, result } => {
                        tracing::info!(error = ?result.as_ref().err(), ?id, "the command ended");
                        if let Err(error) = &result {
                            environment.monitor.allowed_losses.observe_error(id, error);
                        }
                        environment.command_results.insert(id, result);
                    }
                }
            }
        }
        if environment.monitor.lag.is_enabled && self.term == environment.store.term {
            environment.monitor.observe_leader(self.reconciler.as_ref());
        }
        let store_deadline =
            self.transaction.as_ref().map_or(self.renewal_at, |(due_at, _)| self.renewal_at.min(*due_at));
        self.reconciler
            .iter()
            .map(Reconciler::get_next_deadline)
            .chain([store_deadline.max(self.store_outage_end)])
            .min()
    }
}
