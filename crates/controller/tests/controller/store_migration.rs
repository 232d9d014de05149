//! The migration of a store that commit 8422b84 wrote.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use tempfile::TempDir;
use voldrain_controller::store::*;
use voldrain_reconciler::Record;

use crate::store_conformance::{build_put, build_standby, connect_backend, win_election};
use crate::support::etcd::EtcdCluster;
use crate::support::wait_until;

type Entries = Vec<(String, Bytes)>;

pub fn copy_fixture(name: &str, directory: &Path) {
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/store-{name}/store.redb"));
    std::fs::copy(fixture, directory.join("store.redb")).unwrap();
}

async fn read_old_entries() -> Entries {
    let directory = TempDir::new().unwrap();
    copy_fixture("8422b84", directory.path());
    EmbeddedBackend::open(directory.path()).unwrap().scan_keys().await.unwrap()
}

/// Makes `entries` the whole contents of `backend`.
async fn replace_contents(backend: &Arc<dyn Backend>, entries: &Entries) {
    let deletes = backend.scan_keys().await.unwrap().into_iter().map(|(key, _)| Write { key, value: None });
    let puts = entries.iter().cloned().map(|(key, value)| Write { key, value: Some(value) });
    for writes in [Vec::from_iter(deletes), Vec::from_iter(puts)] {
        for chunk in writes.chunks(MAX_OPERATION_COUNT) {
            backend.apply_transaction(&[], chunk).await.unwrap();
        }
    }
}

fn open_embedded_backend() -> (TempDir, Arc<dyn Backend>) {
    let directory = TempDir::new().unwrap();
    let backend = Arc::new(EmbeddedBackend::open(directory.path()).unwrap());
    (directory, backend)
}

/// Fails every transaction after `remaining_count`, as the crash of its controller would.
struct CrashingBackend {
    inner: Arc<dyn Backend>,
    remaining_count: AtomicUsize,
}

#[async_trait]
impl Backend for CrashingBackend {
    fn is_shared(&self) -> bool {
        self.inner.is_shared()
    }

    async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.inner.read_keys(keys).await
    }

    async fn scan_keys(&self) -> Result<Entries, StoreError> {
        self.inner.scan_keys().await
    }

    async fn apply_transaction(
        &self,
        conditions: &[Condition],
        writes: &[Write],
    ) -> Result<bool, StoreError> {
        (self
            .remaining_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1)))
        .map_err(|_| StoreError::Fatal("the controller crashed".to_owned()))?;
        self.inner.apply_transaction(conditions, writes).await
    }
}

async fn check_crash_at_each_transaction(backend: Arc<dyn Backend>) {
    let old_entries = read_old_entries().await;
    replace_contents(&backend, &old_entries).await;
    let (_, expected) = win_election(&mut build_standby(&backend, "first")).await;
    assert_eq!(expected.keys().filter(|key| key.starts_with("volume/")).count(), 151);
    // The old controller was killed with this label only in its log.
    let has_label = |value: &Bytes| matches!(Record::decode(value), Ok(Record::Node(node)) if node.cordon_labels.contains("repair"));
    assert!(expected.values().any(has_label));
    for transaction_count in 1.. {
        replace_contents(&backend, &old_entries).await;
        let crashing: Arc<dyn Backend> =
            Arc::new(CrashingBackend { inner: backend.clone(), remaining_count: transaction_count.into() });
        if build_standby(&crashing, "first").poll_election().await.is_ok() {
            assert!(transaction_count >= 8, "the migration took only {transaction_count} transactions");
            break;
        }
        let format = backend.read_keys(&["format".to_owned()]).await.unwrap().remove(0).unwrap();
        assert_ne!(format, "1", "release 0.1.0 must refuse the store");
        let (_, records) = win_election(&mut build_standby(&backend, "second")).await;
        assert!(records == expected, "the records differ after a crash at transaction {transaction_count}");
        let mut keys = backend.scan_keys().await.unwrap().into_iter().map(|(key, _)| key);
        assert_eq!(keys.find(|key| key.starts_with("records/") || key.starts_with("log/")), None);
    }
}

#[tokio::test]
async fn embedded_store_migrates_across_a_crash_at_each_transaction() {
    let (_directory, backend) = open_embedded_backend();
    check_crash_at_each_transaction(backend).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_store_migrates_across_a_crash_at_each_transaction() {
    let etcd = EtcdCluster::start(1);
    check_crash_at_each_transaction(connect_backend(etcd.build_config()).await).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn controllers_that_start_together_load_the_same_records() {
    let etcd = EtcdCluster::start(1);
    let backend = connect_backend(etcd.build_config()).await;
    replace_contents(&backend, &read_old_entries().await).await;
    // A winner does not renew, so each wins in turn.
    let elections = ["first", "second", "third"]
        .map(async |name| win_election(&mut build_standby(&backend, name)).await.1);
    let results = futures::future::join_all(elections).await;
    assert!(results[0].len() > 151 && results.iter().all(|records| *records == results[0]));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn store_is_not_migrated_under_a_running_leader_of_the_old_release() {
    let etcd = EtcdCluster::start(1);
    let backend = connect_backend(etcd.build_config()).await;
    replace_contents(&backend, &read_old_entries().await).await;
    let write_heartbeats = async {
        for counter in 0u64.. {
            backend.apply_transaction(&[], &[build_put("heartbeat", &format!("1 {counter}"))]).await.unwrap();
        }
    };
    let mut standby = build_standby(&backend, "new");
    let error = tokio::select! {
        () = write_heartbeats => unreachable!(),
        result = standby.poll_election() => result.err().expect("the election fails"),
    };
    assert!(error.to_string().contains("stop every controller of release 0.1.0"), "{error}");
    assert_eq!(backend.read_keys(&["format".to_owned()]).await.unwrap(), [Some("1".into())]);
}

#[tokio::test]
async fn old_store_with_a_changed_identifier_is_refused_and_stays_untouched() {
    let mut entries = read_old_entries().await;
    let (key, value) = entries.iter_mut().find(|(key, _)| key.starts_with("records/volume/")).unwrap();
    // The identifier follows the format version and the kind of record.
    let (key, mut bytes) = (key.clone(), value.to_vec());
    bytes[2] ^= 2;
    *value = bytes.into();
    let (_directory, backend) = open_embedded_backend();
    replace_contents(&backend, &entries).await;
    let error = build_standby(&backend, "first").poll_election().await.err().expect("the election fails");
    assert!(error.to_string().contains(&format!("{key:?} is corrupt")), "{error}");
    assert!(backend.scan_keys().await.unwrap() == entries);
}

#[tokio::test]
async fn replaced_secrets_are_erased_from_the_file_of_a_migrated_store() {
    let directory = TempDir::new().unwrap();
    copy_fixture("8422b84", directory.path());
    let backend: Arc<dyn Backend> = Arc::new(EmbeddedBackend::open(directory.path()).unwrap());
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    let count_secrets = || {
        let bytes = std::fs::read(directory.path().join("store.redb")).unwrap();
        bytes.windows(7).filter(|window| window == b"DHHC-1:").count()
    };
    for value in ["DHHC-1:".repeat(20), "encrypted".to_owned()] {
        let puts = (1..=2000).map(|id| build_put(&format!("host/{id:010}"), &value));
        leader.commit_writes(puts.collect()).await.unwrap();
    }
    assert!(count_secrets() > 2000);
    leader.request_erasure();
    let is_erased =
        async || (backend.read_keys(&["unerased".to_owned()]).await.unwrap() == [None]).then_some(());
    tokio::select! {
        error = leader.flush_until_lost() => panic!("{error}"),
        () = wait_until("the erasure", is_erased) => {}
    }
    assert_eq!(count_secrets(), 0);
    assert_eq!(win_election(&mut build_standby(&backend, "second")).await.1["host/0000000001"], "encrypted");
}
