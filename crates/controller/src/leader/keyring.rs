//! Encrypts the hosts' secrets on their way to the store, with a key that only the nodes keep.
//!
//! Each node creates a key at its first start, and offers all the keys that it has in `Hello`. A leader
//! takes those that the store refers to, or else the preferred key of the first node that it admits, and
//! gives them to every node that it admits. So a controller keeps no key, and one node's disk is enough to
//! read any backup. See journal/secret-encryption.md.
//!
//! Invariants:
//! - A key is durable on a node before it encrypts anything.
//! - A secret whose key is missing keeps its encrypted form, in the store and on nodes, so it admits nobody.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use uuid::Uuid;
use voldrain_reconciler::{HostRecord, Reconciler, Record, RecordKey, StreamId, Transaction};
use voldrain_types::HostId;
use voldrain_types::control::{AcceptedSecrets, HostEntry, HostSecret, SecretKey, Update};

use super::secret_cipher::{SecretCipher, get_key_id};

const MAX_NAMED_HOST_COUNT: usize = 3;

enum StreamKeys {
    /// The node is not admitted yet, and prefers this key.
    Offered(SecretKey),
    /// The node has received this many of the leader's keys.
    Received(usize),
}

#[derive(Default)]
pub struct Keyring {
    /// The first one encrypts.
    ciphers: Vec<SecretCipher>,
    /// The keys that the store refers to and that no node has offered.
    missing_key_ids: BTreeSet<String>,
    /// The NQN and the key's identifier of each host whose current secret needs a missing key.
    locked_hosts: BTreeMap<HostId, (String, String)>,
    /// The hosts whose secrets release 0.1.0 stored.
    clear_text_hosts: BTreeSet<HostId>,
    has_queued_clear_text_hosts: bool,
    streams: FxHashMap<StreamId, StreamKeys>,
    /// The preferred key of the latest `Hello` from a disk of this cluster.
    latest_offer: Option<SecretKey>,
    has_admitted_node: bool,
}

fn iter_secrets(secrets: &mut AcceptedSecrets) -> impl Iterator<Item = &mut HostSecret> {
    std::iter::once(&mut secrets.current).chain(&mut secrets.previous)
}

impl Keyring {
    pub fn new(records: &[Record]) -> Self {
        let mut keyring = Self::default();
        for record in records {
            let Record::Host(HostRecord { id, host_nqn, secret: Some(secrets), .. }) = record else {
                continue;
            };
            for secret in std::iter::once(&secrets.current).chain(&secrets.previous) {
                match get_key_id(secret) {
                    Some(key_id) => keyring.missing_key_ids.insert(key_id.to_owned()),
                    None => keyring.clear_text_hosts.insert(*id),
                };
            }
            if let Some(key_id) = get_key_id(&secrets.current) {
                keyring.locked_hosts.insert(*id, (host_nqn.clone(), key_id.to_owned()));
            }
        }
        keyring
    }

    pub fn can_encrypt(&self) -> bool {
        !self.ciphers.is_empty()
    }

    /// Whether a secret is in clear text after the latest transaction that has started.
    pub fn has_clear_text(&self) -> bool {
        !self.clear_text_hosts.is_empty()
    }

    /// Takes the keys that the store needs from the `Hello` of `stream`, whose disks belong to `cluster`.
    pub fn handle_offer(
        &mut self,
        stream: StreamId,
        cluster: Option<Uuid>,
        keys: &[SecretKey],
        reconciler: &mut Reconciler,
    ) {
        if let Some(&key) = keys.first() {
            self.streams.insert(stream, StreamKeys::Offered(key));
            // An empty or foreign disk may never join, and its key would be lost with it.
            if cluster == Some(reconciler.get_cluster_id()) {
                self.latest_offer = Some(key);
            }
        }
        for cipher in keys.iter().copied().map(SecretCipher::new) {
            if self.missing_key_ids.contains(&cipher.key_id) {
                self.add_cipher(cipher, reconciler);
            }
        }
    }

    fn add_cipher(&mut self, cipher: SecretCipher, reconciler: &mut Reconciler) {
        self.missing_key_ids.remove(&cipher.key_id);
        self.locked_hosts.retain(|_, (_, key_id)| *key_id != cipher.key_id);
        let mut decrypted_hosts = Vec::new();
        for (host, secrets) in reconciler.iter_host_secrets_mut() {
            for secret in iter_secrets(secrets) {
                if let Some(clear_text) = cipher.decrypt(secret) {
                    *secret = clear_text;
                    decrypted_hosts.push(host);
                }
            }
        }
        // The nodes that were admitted earlier have the encrypted form.
        if self.has_admitted_node {
            decrypted_hosts.into_iter().for_each(|host| reconciler.rewrite_host(host));
        }
        self.ciphers.push(cipher);
    }

    pub fn remove_stream(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    /// Decrypts the secrets in `update`, and adds the keys if the node of `stream` lacks one.
    pub fn complete_update(&mut self, stream: StreamId, update: &mut Update) {
        self.has_admitted_node = true;
        let state = self.streams.entry(stream).or_insert(StreamKeys::Received(0));
        if let StreamKeys::Offered(key) = state
            && self.ciphers.is_empty()
        {
            self.ciphers.push(SecretCipher::new(*key));
        }
        if !matches!(state, StreamKeys::Received(count) if *count == self.ciphers.len()) {
            *state = StreamKeys::Received(self.ciphers.len());
            update.secret_keys = self.ciphers.iter().map(|cipher| cipher.key).collect();
        }
        for host in &mut update.hosts {
            let Some(mut secrets) = host.secret.clone() else { continue };
            for secret in iter_secrets(&mut secrets) {
                if let Some(clear_text) = self.ciphers.iter().find_map(|cipher| cipher.decrypt(secret)) {
                    *secret = clear_text;
                }
            }
            secrets.previous.take_if(|previous| get_key_id(previous).is_some());
            *host = HostEntry { secret: Some(secrets), ..HostEntry::clone(host) }.into();
        }
    }

    /// Queues the secrets of release 0.1.0 for encryption, once the loss of one disk cannot lose the key.
    pub fn queue_clear_text_hosts(&mut self, reconciler: &mut Reconciler) {
        if !self.has_clear_text() || self.has_queued_clear_text_hosts || !self.can_encrypt() {
            return;
        }
        let holder_count =
            self.streams.values().filter(|state| matches!(state, StreamKeys::Received(1..))).count();
        if holder_count as u64 >= reconciler.get_summary().node_count.min(2) {
            self.has_queued_clear_text_hosts = true;
            self.clear_text_hosts.iter().for_each(|host| reconciler.rewrite_host(*host));
        }
    }

    /// Replaces each secret in clear text with its encrypted form.
    pub fn encrypt_transaction(&mut self, transaction: &mut Transaction) {
        for key in &transaction.deletes {
            if let RecordKey::Host(id) = key {
                self.locked_hosts.remove(id);
                self.clear_text_hosts.remove(id);
            }
        }
        for record in &mut transaction.puts {
            if let Record::Host(host) = record {
                self.encrypt_host(host);
            }
        }
    }

    fn encrypt_host(&mut self, host: &mut HostRecord) {
        if host.secret.as_ref().is_none_or(|secrets| get_key_id(&secrets.current).is_none()) {
            self.locked_hosts.remove(&host.id);
        }
        let secrets = host.secret.iter_mut().flat_map(iter_secrets);
        for secret in secrets.filter(|secret| get_key_id(secret).is_none()) {
            // The recovery of a restored store takes secrets from nodes before it admits any.
            if self.ciphers.is_empty() && !self.clear_text_hosts.contains(&host.id) {
                self.ciphers.extend(self.latest_offer.map(SecretCipher::new));
            }
            let Some(cipher) = self.ciphers.first() else { return };
            *secret = cipher.encrypt(secret);
        }
        self.clear_text_hosts.remove(&host.id);
    }

    /// Returns a warning if nodes refuse hosts because a key is missing.
    pub fn describe_locked_hosts(&self) -> Option<String> {
        if !self.has_admitted_node || self.locked_hosts.is_empty() {
            return None;
        }
        let names: Vec<_> =
            self.locked_hosts.values().take(MAX_NAMED_HOST_COUNT).map(|(nqn, _)| &**nqn).collect();
        Some(format!(
            "{} hosts, such as {}, cannot connect, because no connected node has the key that encrypts their \
             secrets: start a node that still has its disk, or run `voldrain host-secret set` with each host's file",
            self.locked_hosts.len(),
            names.join(", ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use voldrain_reconciler::{ClusterRecord, Config};
    use voldrain_types::Timestamp;

    use super::*;

    #[test]
    fn key_of_an_empty_or_foreign_disk_encrypts_nothing() {
        let cluster = Uuid::from_u128(1);
        let records = vec![Record::Cluster(ClusterRecord::new(cluster))];
        let mut keyring = Keyring::new(&records);
        let mut reconciler = Reconciler::new(Config::default(), 0, records, Timestamp::ZERO).unwrap();
        for (index, cluster) in (0..).zip([Some(cluster), None, Some(Uuid::from_u128(2))]) {
            keyring.handle_offer(StreamId(index.into()), cluster, &[SecretKey([index; 32])], &mut reconciler);
        }
        let secrets = AcceptedSecrets { current: HostSecret("secret".to_owned()), previous: None };
        let mut host =
            HostRecord { secret: Some(secrets), ..HostRecord::new(HostId(1), String::new(), String::new()) };
        keyring.encrypt_host(&mut host);
        let expected_key_id = SecretCipher::new(SecretKey([0; 32])).key_id;
        assert_eq!(get_key_id(&host.secret.unwrap().current), Some(&*expected_key_id));
    }
}
