//! Behaviour that both backends share. Each scenario runs once on each.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use voldrain_controller::store::*;

use crate::support::etcd::EtcdCluster;
use crate::support::wait_until;

pub const LEADER_TIMEOUT: Duration = Duration::from_millis(500);

macro_rules! test_both_backends {
    ($($scenario:ident)*) => {
        mod embedded {$(
            #[tokio::test]
            async fn $scenario() {
                let directory = tempfile::TempDir::new().unwrap();
                super::$scenario(super::Arc::new(super::EmbeddedBackend::open(directory.path()).unwrap())).await;
            }
        )*}
        mod etcd {$(
            #[tokio::test]
            #[ignore = "needs etcd"]
            async fn $scenario() {
                let cluster = super::EtcdCluster::start(1);
                super::$scenario(super::connect_backend(cluster.build_config()).await).await;
            }
        )*}
    };
}

test_both_backends! {
    transaction_applies_only_if_all_conditions_hold
    next_leader_loads_exactly_the_committed_records
    deposed_leader_commits_nothing
    leader_commits_nothing_after_the_store_is_rolled_back
    commit_with_a_lost_reply_is_applied_once
    commit_of_thousands_of_records_is_one_transaction
    flush_writes_each_record_once_with_its_last_value
    next_leader_continues_an_interrupted_flush
    flush_writes_nothing_after_the_store_is_rolled_back
    large_records_are_flushed_within_the_request_limit
    missing_log_entry_is_refused
    standby_that_missed_many_transactions_loads_all_records
    standby_whose_polls_are_all_slow_replaces_a_silent_leader
    unknown_format_is_refused
}

pub async fn connect_backend(config: EtcdConfig) -> Arc<dyn Backend> {
    let backend = Arc::new(EtcdBackend::new(config).unwrap());
    wait_until("etcd to be ready", async || backend.read_keys(&["key".to_owned()]).await.ok()).await;
    backend
}

pub fn build_put(key: &str, value: &str) -> Write {
    Write { key: key.to_owned(), value: Some(Bytes::copy_from_slice(value.as_bytes())) }
}

pub fn build_standby(backend: &Arc<dyn Backend>, name: &str) -> Standby {
    Standby::new(backend.clone(), name.to_owned(), LEADER_TIMEOUT)
}

pub async fn win_election(standby: &mut Standby) -> (Arc<Leadership>, Records) {
    wait_until("the election", async || match standby.poll_election().await {
        Ok(Election::Won(leadership, records)) => Some((leadership, records)),
        _ => None,
    })
    .await
}

fn build_condition(key: &str, value: Option<&'static str>) -> Condition {
    Condition { key: key.to_owned(), value: value.map(Bytes::from) }
}

async fn overwrite_key(backend: &Arc<dyn Backend>, key: &str, value: Option<Bytes>) {
    let condition = Condition {
        key: key.to_owned(),
        value: backend.read_keys(&[key.to_owned()]).await.unwrap().remove(0),
    };
    backend.apply_transaction(&[condition], &[Write { key: key.to_owned(), value }]).await.unwrap();
}

async fn transaction_applies_only_if_all_conditions_hold(backend: Arc<dyn Backend>) {
    backend
        .apply_transaction(&[build_condition("a", None)], &[build_put("a", "1"), build_put("b", "2")])
        .await
        .unwrap();
    for failing in
        [build_condition("b", None), build_condition("b", Some("3")), build_condition("c", Some("2"))]
    {
        let conditions = [build_condition("a", Some("1")), failing];
        assert!(
            !backend
                .apply_transaction(&conditions, &[build_put("a", "9"), build_put("c", "9")])
                .await
                .unwrap()
        );
    }
    let values = backend.read_keys(&["b", "c", "a"].map(str::to_owned)).await.unwrap();
    assert_eq!(values, [Some("2".into()), None, Some("1".into())]);
    assert_eq!(
        backend.scan_keys().await.unwrap(),
        [("a".to_owned(), "1".into()), ("b".to_owned(), "2".into())]
    );
}

async fn next_leader_loads_exactly_the_committed_records(backend: Arc<dyn Backend>) {
    let (leader, records) = win_election(&mut build_standby(&backend, "first")).await;
    assert!(records.is_empty());
    leader.commit_writes(vec![build_put("a", "1"), build_put("b", "2")]).await.unwrap();
    leader
        .commit_writes(vec![Write { key: "a".to_owned(), value: None }, build_put("b", "3")])
        .await
        .unwrap();
    let (_, records) = win_election(&mut build_standby(&backend, "second")).await;
    assert_eq!(records, Records::from([("b".to_owned(), "3".into())]));
}

async fn deposed_leader_commits_nothing(backend: Arc<dyn Backend>) {
    let (frozen_leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    let (new_leader, _) = win_election(&mut build_standby(&backend, "second")).await;
    assert!(matches!(
        frozen_leader.commit_writes(vec![build_put("a", "old")]).await,
        Err(StoreError::Deposed)
    ));
    new_leader.commit_writes(vec![build_put("b", "new")]).await.unwrap();
    let (_, records) = win_election(&mut build_standby(&backend, "third")).await;
    assert_eq!(records, Records::from([("b".to_owned(), "new".into())]));
}

async fn leader_commits_nothing_after_the_store_is_rolled_back(backend: Arc<dyn Backend>) {
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    let old_head = backend.read_keys(&["head".to_owned()]).await.unwrap().remove(0);
    leader.commit_writes(vec![build_put("a", "2")]).await.unwrap();
    overwrite_key(&backend, "head", old_head).await;
    assert!(matches!(leader.commit_writes(vec![build_put("a", "3")]).await, Err(StoreError::Deposed)));
}

/// Records transactions and injects faults into them.
struct ObservedBackend {
    inner: Arc<dyn Backend>,
    /// Applies the next transaction and reports it as failed.
    should_lose_reply: AtomicBool,
    /// The size of each transaction since the election.
    write_counts: Mutex<Vec<usize>>,
    /// Further transactions fail without effect.
    max_transaction_count: AtomicUsize,
    heartbeat_read_delay: Duration,
    /// While it is set, `read_keys` answers from this snapshot.
    stale_snapshot: Mutex<Option<Records>>,
}

fn observe_backend(backend: &Arc<dyn Backend>, heartbeat_read_delay: Duration) -> Arc<ObservedBackend> {
    Arc::new(ObservedBackend {
        inner: backend.clone(),
        should_lose_reply: AtomicBool::new(false),
        write_counts: Mutex::default(),
        max_transaction_count: AtomicUsize::new(usize::MAX),
        heartbeat_read_delay,
        stale_snapshot: Mutex::default(),
    })
}

async fn start_observed_leader(backend: &Arc<dyn Backend>) -> (Arc<ObservedBackend>, Arc<Leadership>) {
    let observed = observe_backend(backend, Duration::ZERO);
    let (leader, _) =
        win_election(&mut Standby::new(observed.clone(), "first".to_owned(), LEADER_TIMEOUT)).await;
    observed.write_counts.lock().unwrap().clear();
    (observed, leader)
}

#[async_trait]
impl Backend for ObservedBackend {
    fn is_shared(&self) -> bool {
        self.inner.is_shared()
    }

    async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        if let Some(snapshot) = &*self.stale_snapshot.lock().unwrap() {
            return Ok(keys.iter().map(|key| snapshot.get(key).cloned()).collect());
        }
        self.inner.read_keys(keys).await
    }

    async fn read_keys_through_log(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.inner.read_keys_through_log(keys).await
    }

    async fn scan_keys(&self) -> Result<Vec<(String, Bytes)>, StoreError> {
        self.inner.scan_keys().await
    }

    async fn apply_transaction(
        &self,
        conditions: &[Condition],
        writes: &[Write],
    ) -> Result<bool, StoreError> {
        if self.write_counts.lock().unwrap().len() == self.max_transaction_count.load(Ordering::Relaxed) {
            return Err(StoreError::Fatal("the controller crashed".to_owned()));
        }
        self.write_counts.lock().unwrap().push(writes.len());
        let result = self.inner.apply_transaction(conditions, writes).await;
        if self.should_lose_reply.swap(false, Ordering::Relaxed) {
            return Err(StoreError::Unavailable("the reply was lost".to_owned()));
        }
        result
    }

    async fn write_heartbeat(&self, term: u64, number: u64) -> Result<(), StoreError> {
        self.inner.write_heartbeat(term, number).await
    }

    async fn read_heartbeat(&self, term: u64) -> Result<Heartbeat, StoreError> {
        tokio::time::sleep(self.heartbeat_read_delay).await;
        self.inner.read_heartbeat(term).await
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn stale_read_does_not_renew_a_deposed_leader() {
    let cluster = EtcdCluster::start(1);
    let backend = connect_backend(cluster.build_config()).await;
    let (observed, deposed_leader) = start_observed_leader(&backend).await;
    let snapshot = Records::from_iter(backend.scan_keys().await.unwrap());
    *observed.stale_snapshot.lock().unwrap() = Some(snapshot);
    win_election(&mut build_standby(&backend, "second")).await;
    let lease_renewal = wait_until("a renewal", async || deposed_leader.is_lease_valid().then_some(()));
    tokio::select! {
        error = deposed_leader.renew_until_lost() => assert!(matches!(error, StoreError::Deposed), "{error}"),
        () = lease_renewal => panic!("the deposed leader has a valid lease"),
    }
}

async fn standby_whose_polls_are_all_slow_replaces_a_silent_leader(backend: Arc<dyn Backend>) {
    win_election(&mut build_standby(&backend, "first")).await;
    let slow_backend: Arc<dyn Backend> = observe_backend(&backend, LEADER_TIMEOUT / 2);
    win_election(&mut build_standby(&slow_backend, "second")).await;
}

async fn commit_with_a_lost_reply_is_applied_once(backend: Arc<dyn Backend>) {
    let (observed, leader) = start_observed_leader(&backend).await;
    observed.should_lose_reply.store(true, Ordering::Relaxed);
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    leader.commit_writes(vec![build_put("b", "2")]).await.unwrap();
    let head = backend.read_keys(&["head".to_owned()]).await.unwrap().remove(0).unwrap();
    assert_eq!(str::from_utf8(&head).unwrap().split(' ').nth(1), Some("2"), "{head:?}");
}

fn build_puts(count: usize, value: &str) -> Vec<Write> {
    (0..count).map(|index| build_put(&format!("key-{index}"), value)).collect()
}

async fn scan_flushed_records(backend: &Arc<dyn Backend>) -> Records {
    let entries = backend.scan_keys().await.unwrap().into_iter();
    entries
        .filter_map(|(key, value)| {
            Some((key.strip_prefix("record/")?.to_owned(), strip_checksum(&key, value).unwrap()))
        })
        .collect()
}

async fn flush_until_stored(leader: &Leadership, backend: &Arc<dyn Backend>, expected: &[Write]) {
    let is_flushed =
        async || (scan_flushed_records(backend).await == convert_to_records(expected)).then_some(());
    tokio::select! {
        error = leader.flush_until_lost() => panic!("{error}"),
        () = wait_until("the flush", is_flushed) => {}
    }
}

fn convert_to_records(puts: &[Write]) -> Records {
    puts.iter().map(|write| (write.key.clone(), write.value.clone().unwrap())).collect()
}

async fn commit_of_thousands_of_records_is_one_transaction(backend: Arc<dyn Backend>) {
    let (observed, leader) = start_observed_leader(&backend).await;
    leader.commit_writes(build_puts(4096, "value")).await.unwrap();
    assert_eq!(*observed.write_counts.lock().unwrap(), [2]);
    let (_, records) = win_election(&mut build_standby(&backend, "second")).await;
    assert_eq!(records, convert_to_records(&build_puts(4096, "value")));
}

async fn flush_writes_each_record_once_with_its_last_value(backend: Arc<dyn Backend>) {
    let (observed, leader) = start_observed_leader(&backend).await;
    leader.commit_writes(build_puts(300, "old")).await.unwrap();
    leader.commit_writes(build_puts(300, "new")).await.unwrap();
    leader.commit_writes(vec![Write { key: "key-299".to_owned(), value: None }]).await.unwrap();
    flush_until_stored(&leader, &backend, &build_puts(299, "new")).await;
    // Three commits, and then the 300 records with a checkpoint in each flush.
    assert_eq!(*observed.write_counts.lock().unwrap(), [2, 2, 2, 128, 128, 47]);
}

async fn next_leader_continues_an_interrupted_flush(backend: Arc<dyn Backend>) {
    let (observed, leader) = start_observed_leader(&backend).await;
    leader.commit_writes(build_puts(300, "old")).await.unwrap();
    leader.commit_writes(build_puts(200, "new")).await.unwrap();
    observed.max_transaction_count.store(3, Ordering::Relaxed);
    assert!(matches!(leader.flush_until_lost().await, StoreError::Fatal(_)));
    assert_eq!(scan_flushed_records(&backend).await.len(), MAX_OPERATION_COUNT - 1);

    let expected = [build_puts(300, "old"), build_puts(200, "new")].concat();
    let (leader, records) = win_election(&mut build_standby(&backend, "second")).await;
    assert_eq!(records, convert_to_records(&expected));
    flush_until_stored(&leader, &backend, &expected).await;
}

async fn flush_writes_nothing_after_the_store_is_rolled_back(backend: Arc<dyn Backend>) {
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    let old_head = backend.read_keys(&["head".to_owned()]).await.unwrap().remove(0);
    leader.commit_writes(vec![build_put("a", "2")]).await.unwrap();
    overwrite_key(&backend, "head", old_head).await;
    assert!(matches!(leader.flush_until_lost().await, StoreError::Deposed));
    let (_, records) = win_election(&mut build_standby(&backend, "second")).await;
    assert_eq!(records, Records::from([("a".to_owned(), "1".into())]));
}

async fn large_records_are_flushed_within_the_request_limit(backend: Arc<dyn Backend>) {
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    let puts = build_puts(40, &"x".repeat(64 << 10));
    for chunk in puts.chunks(10) {
        leader.commit_writes(chunk.to_vec()).await.unwrap();
    }
    flush_until_stored(&leader, &backend, &puts).await;
}

async fn missing_log_entry_is_refused(backend: Arc<dyn Backend>) {
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    overwrite_key(&backend, "entry/1", None).await;
    let Err(StoreError::Fatal(message)) = build_standby(&backend, "second").poll_election().await else {
        panic!("the standby accepted a store without entry/1");
    };
    assert!(message.contains("\"entry/1\" is corrupt"), "{message}");
}

async fn standby_that_missed_many_transactions_loads_all_records(backend: Arc<dyn Backend>) {
    let mut standby = build_standby(&backend, "second");
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    if backend.is_shared() {
        assert!(matches!(standby.poll_election().await, Ok(Election::Following { .. })));
    }
    for index in 0..200 {
        leader.commit_writes(vec![build_put(&format!("key-{index}"), "value")]).await.unwrap();
    }
    assert_eq!(win_election(&mut standby).await.1.len(), 200);
}

async fn unknown_format_is_refused(backend: Arc<dyn Backend>) {
    overwrite_key(&backend, "format", Some(append_checksum("format", b"3"))).await;
    let Err(StoreError::Fatal(message)) = build_standby(&backend, "first").poll_election().await else {
        panic!("the standby accepted format 3");
    };
    assert!(message.contains("has format \"3\" and this release reads format 2"), "{message}");
}
