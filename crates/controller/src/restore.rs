//! Marks a store as restored from a backup, before any controller uses it.

use anyhow::{Context, Result, bail};
use tokio::time::{sleep, timeout};
use voldrain_reconciler::{Record, RecordKey};

use crate::store::{Election, Standby, Write};
use crate::{Config, RunArgs};

/// No controller's name, so that this command never replaces a live leader as its own previous process.
const CANDIDATE_NAME: &str = "mark-restored command";
/// The leader that the backup names expires after one leader timeout.
const TIMEOUT_COUNT: u32 = 10;

/// Makes every later leader treat the store as rolled back, until `recover store` has completed.
/// Fails if a controller is running.
pub fn mark_store_restored(arguments: RunArgs) -> Result<()> {
    let config = arguments.load_config()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let time_limit = config.leader_timeout * TIMEOUT_COUNT;
    let result = runtime.block_on(async { timeout(time_limit, commit_mark(&config)).await });
    result.with_context(|| {
        format!("the store accepted no write within {time_limit:?}; run the command again")
    })?
}

async fn commit_mark(config: &Config) -> Result<()> {
    let backend = config.store.open_backend()?;
    let mut standby = Standby::new(backend, CANDIDATE_NAME.to_owned(), config.leader_timeout);
    let mut poll_count = 0;
    let (leadership, records) = loop {
        poll_count += 1;
        match standby.poll_election().await? {
            Election::Won(leadership, records) => break (leadership, records),
            Election::Following { leader_name } if poll_count > 3 * Standby::POLLS_PER_TIMEOUT => {
                bail!("controller {leader_name} is running; stop all controllers first")
            }
            Election::Following { .. } => {}
        }
        sleep(config.leader_timeout / Standby::POLLS_PER_TIMEOUT).await;
    };
    let key = RecordKey::Cluster.to_string();
    let Some(Record::Cluster(mut cluster)) =
        records.get(&key).map(|bytes| Record::decode(bytes)).transpose()?
    else {
        leadership.release_leader_key().await?;
        bail!("the store is empty; restore the backup first, and check data_dir or etcd_prefix");
    };
    cluster.mark_restored();
    let value = Some(Record::Cluster(cluster).encode().into());
    leadership.commit_writes(vec![Write { key, value }]).await?;
    Ok(leadership.release_leader_key().await?)
}
