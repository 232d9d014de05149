//! The commands that change a store while no controller uses it. Each acts as a leader, so it fails beside one.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tokio::time::{sleep, timeout};
use voldrain_api::{ApiError, ErrorKind};
use voldrain_reconciler::{Record, RecordKey};

use super::backup::{Backup, summarize_records};
use super::decode_cluster;
use crate::store::{Election, Leadership, Records, Standby, Write};
use crate::{Config, RunArgs};

/// No controller's name, so that a command never replaces a live leader as its own previous process.
const CANDIDATE_NAME: &str = "restore command";
/// The leader that a backup names expires after one leader timeout.
const TIMEOUT_COUNT: u32 = 10;
/// A transaction ends with the record that exceeds this. etcd's limit is 1.5 MiB by default.
const MAX_BATCH_BYTES: usize = 512 << 10;

/// Makes the next leader treat the store as rolled back, after a restore that leaves no evidence.
pub fn mark_store_restored(arguments: RunArgs) -> Result<()> {
    run_as_leader(arguments, async |leadership, records| {
        let mut cluster = decode_cluster(&records)?
            .context("the store is empty; restore the backup first, and check data_dir or etcd_prefix")?;
        cluster.history.mark_restored();
        let value = Some(Record::Cluster(cluster).encode().into());
        Ok(leadership.commit_writes(vec![Write { key: RecordKey::Cluster.to_string(), value }]).await?)
    })
}

/// Replaces the store's records by those of `backup`. Without `force`, the store must have no node.
pub fn restore_store(arguments: RunArgs, backup: &Backup, force: bool) -> Result<()> {
    run_as_leader(arguments, async |leadership, records| {
        if records == backup.records {
            return Ok(());
        }
        if let Some(summary) = summarize_records(&records)?.filter(|summary| summary.node_count > 0 && !force)
        {
            let message =
                format!("the store holds {summary}; pass --force to replace it by {}", backup.summary);
            bail!(ApiError::new(ErrorKind::Unsafe, message));
        }
        for writes in plan_transactions(&records, &backup.records) {
            leadership.commit_writes(writes).await?;
        }
        Ok(())
    })
}

/// The cluster's record is deleted first and written last, so no leader loads a partly restored store.
fn plan_transactions(current: &Records, expected: &Records) -> Vec<Vec<Write>> {
    let cluster_key = RecordKey::Cluster.to_string();
    let build_write = |key: &String| Write { key: key.clone(), value: expected.get(key).cloned() };
    // Volumes come first, because a store with nothing but events would count as a new one.
    let put_keys = expected.keys().rev().filter(|key| **key != cluster_key);
    let deleted_keys = current.keys().filter(|key| !expected.contains_key(*key));
    let mut transactions = vec![vec![Write { key: cluster_key.clone(), value: None }]];
    let mut batch_bytes = 0;
    for write in put_keys.chain(deleted_keys).map(build_write) {
        if batch_bytes > MAX_BATCH_BYTES {
            transactions.push(Vec::new());
            batch_bytes = 0;
        }
        batch_bytes += write.key.len() + write.value.as_ref().map_or(0, |value| value.len());
        transactions.last_mut().expect("there is a first transaction").push(write);
    }
    transactions.push(vec![build_write(&cluster_key)]);
    transactions
}

fn run_as_leader(
    arguments: RunArgs,
    command: impl AsyncFnOnce(&Leadership, Records) -> Result<()>,
) -> Result<()> {
    let config = arguments.load_config()?;
    let time_limit = config.leader_timeout * TIMEOUT_COUNT;
    let describe_timeout =
        || format!("the store accepted no write within {time_limit:?}; run the command again");
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (leadership, records) =
            timeout(time_limit, win_election(&config)).await.with_context(describe_timeout)??;
        let result = tokio::select! {
            result = command(&leadership, records) => result,
            error = leadership.renew_until_lost() => bail!("{error}; run the command again"),
        };
        // If this fails, a controller takes over after the leader timeout.
        _ = timeout(config.leader_timeout, leadership.release_leader_key()).await;
        result
    })
}

async fn win_election(config: &Config) -> Result<(Arc<Leadership>, Records)> {
    let backend = config.store.open_backend()?;
    let mut standby = Standby::new(backend, CANDIDATE_NAME.to_owned(), config.leader_timeout);
    let mut poll_count = 0;
    loop {
        poll_count += 1;
        match standby.poll_election().await? {
            Election::Won(leadership, records) => return Ok((leadership, records)),
            Election::Following { leader_name } if poll_count > 3 * Standby::POLLS_PER_TIMEOUT => {
                bail!("controller {leader_name} is running; stop all controllers first")
            }
            Election::Following { .. } => {}
        }
        sleep(config.leader_timeout / Standby::POLLS_PER_TIMEOUT).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_has_records_and_no_cluster_record_until_the_last_transaction() {
        let build_records = |indexes: std::ops::Range<usize>, byte| -> Records {
            let keys = indexes.map(|index| format!("volume/{index}")).chain([RecordKey::Cluster.to_string()]);
            keys.map(|key| (key, vec![byte; 10_000].into())).collect()
        };
        let (mut records, expected) = (build_records(0..300, 1), build_records(100..400, 2));
        let transactions = plan_transactions(&records, &expected);
        assert!(transactions.len() > 5);
        for Write { key, value } in transactions.concat() {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
            assert!(!records.is_empty() && (records == expected || !records.contains_key("cluster")));
        }
        assert_eq!(records, expected);
    }
}
