//! Bounds the volumes that are staged at once, because each takes memory and starts several programs.

use std::time::Duration;

use tokio::sync::Semaphore;

const MAX_CONCURRENT_COUNT: usize = 8;
/// A call that takes longer waits for its volume's I/O or for a long e2fsck, and must not keep other volumes waiting.
const PERMIT_LIFETIME: Duration = Duration::from_secs(2);

pub struct StagingLimit {
    permits: Semaphore,
    permit_lifetime: Duration,
}

impl Default for StagingLimit {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_COUNT), permit_lifetime: PERMIT_LIFETIME }
    }
}

impl StagingLimit {
    pub async fn run_call<T>(&self, call: impl Future<Output = T>) -> T {
        let (permit, mut call) = (self.permits.acquire().await, std::pin::pin!(call));
        let result = tokio::time::timeout(self.permit_lifetime, &mut call).await;
        drop(permit);
        match result {
            Ok(value) => value,
            Err(_) => call.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures::future::join_all;
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn call_above_the_limit_waits() {
        let limit = StagingLimit { permit_lifetime: Duration::MAX, ..Default::default() };
        let started_count = Cell::new(0);
        let hang = async || {
            started_count.update(|count| count + 1);
            pending::<()>().await
        };
        assert!(
            futures::poll!(join_all((0..=MAX_CONCURRENT_COUNT).map(|_| limit.run_call(hang())))).is_pending()
        );
        assert_eq!(started_count.get(), MAX_CONCURRENT_COUNT);
    }

    #[tokio::test]
    async fn hung_calls_release_their_permits_and_continue() {
        let limit = StagingLimit { permit_lifetime: Duration::from_millis(1), ..Default::default() };
        let barrier = Barrier::new(MAX_CONCURRENT_COUNT + 1);
        let calls = join_all((0..=MAX_CONCURRENT_COUNT).map(|_| limit.run_call(barrier.wait())));
        assert!(tokio::time::timeout(Duration::from_secs(60), calls).await.is_ok());
    }
}
