//! Behaviour that both backends share. Each scenario runs once on each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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
    largest_transaction_commits_and_a_larger_one_is_refused
    standby_that_missed_many_transactions_loads_all_records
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

pub async fn win_election(standby: &mut Standby) -> (Leadership, Records) {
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

/// Applies the next transaction and reports it as failed, when armed.
struct LossyBackend {
    inner: Arc<dyn Backend>,
    should_lose_reply: AtomicBool,
}

#[async_trait]
impl Backend for LossyBackend {
    fn is_shared(&self) -> bool {
        self.inner.is_shared()
    }

    async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.inner.read_keys(keys).await
    }

    async fn scan_keys(&self) -> Result<Vec<(String, Bytes)>, StoreError> {
        self.inner.scan_keys().await
    }

    async fn apply_transaction(
        &self,
        conditions: &[Condition],
        writes: &[Write],
    ) -> Result<bool, StoreError> {
        let result = self.inner.apply_transaction(conditions, writes).await;
        if self.should_lose_reply.swap(false, Ordering::Relaxed) {
            return Err(StoreError::Unavailable("the reply was lost".to_owned()));
        }
        result
    }

    async fn compact_history(&self) -> Result<(), StoreError> {
        self.inner.compact_history().await
    }
}

async fn commit_with_a_lost_reply_is_applied_once(backend: Arc<dyn Backend>) {
    let lossy = Arc::new(LossyBackend { inner: backend.clone(), should_lose_reply: AtomicBool::new(false) });
    let (leader, _) =
        win_election(&mut Standby::new(lossy.clone(), "first".to_owned(), LEADER_TIMEOUT)).await;
    lossy.should_lose_reply.store(true, Ordering::Relaxed);
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    leader.commit_writes(vec![build_put("b", "2")]).await.unwrap();
    let head = backend.read_keys(&["head".to_owned()]).await.unwrap().remove(0).unwrap();
    assert!(head.ends_with(b" 2"), "{head:?}");
}

async fn largest_transaction_commits_and_a_larger_one_is_refused(backend: Arc<dyn Backend>) {
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    let build_writes = |count| (0..count).map(|index| build_put(&format!("key-{index}"), "value")).collect();
    assert!(matches!(
        leader.commit_writes(build_writes(MAX_WRITE_COUNT + 1)).await,
        Err(StoreError::Fatal(_))
    ));
    leader.commit_writes(build_writes(MAX_WRITE_COUNT)).await.unwrap();
    assert_eq!(win_election(&mut build_standby(&backend, "second")).await.1.len(), MAX_WRITE_COUNT);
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
    overwrite_key(&backend, "format", Some("2".into())).await;
    let Err(StoreError::Fatal(message)) = build_standby(&backend, "first").poll_election().await else {
        panic!("the standby accepted format 2");
    };
    assert!(message.contains("has format \"2\" and this release reads format 1"), "{message}");
}
