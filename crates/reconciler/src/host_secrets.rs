//! Gives the driver, which encrypts secrets for the store, access to the hosts' secrets.

use voldrain_types::HostId;
use voldrain_types::control::AcceptedSecrets;

use crate::commit::Priority;
use crate::{Reconciler, RecordKey};

impl Reconciler {
    /// Returns the working copy of each host's secrets. A change to them queues no write.
    pub fn iter_host_secrets_mut(&mut self) -> impl Iterator<Item = (HostId, &mut AcceptedSecrets)> {
        self.hosts.iter_mut().filter_map(|(id, host)| Some((*id, host.record.secret.as_mut()?)))
    }

    /// Commits the record of `host` again, and then publishes its secrets if they have changed.
    pub fn rewrite_host(&mut self, host: HostId) {
        if self.hosts.contains_key(&host) {
            self.writes.enqueue(RecordKey::Host(host), Priority::Command);
        }
    }
}
