//! Disk reads on threads of their own, so that a hung disk never stops the API's thread.

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::error::ApiError;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the threads.
const MAX_READ_COUNT: usize = 64;
/// With this many reads past their timeout, others are refused at once. Waiting requests would
/// take the few connections that a browser also needs for the picture.
const MAX_STALLED_READ_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct DiskReader {
    /// Each running read keeps its start time alive.
    start_times: Mutex<Vec<Weak<Instant>>>,
}

impl DiskReader {
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let make_error = || {
            let message = format!("the disk does not answer within {READ_TIMEOUT:?}");
            ApiError(StatusCode::SERVICE_UNAVAILABLE, message)
        };
        let start_time = self.register_read().ok_or_else(make_error)?;
        let task = spawn_blocking(move || (read(), drop(start_time)).0);
        let result = timeout(READ_TIMEOUT, task).await;
        result.ok().and_then(Result::ok).ok_or_else(make_error)
    }

    fn register_read(&self) -> Option<Arc<Instant>> {
        let mut start_times = (self.start_times.lock()).unwrap_or_else(PoisonError::into_inner);
        start_times.retain(|time| time.strong_count() > 0);
        let stalled_count = (start_times.iter().filter_map(Weak::upgrade))
            .filter(|time| time.elapsed() >= READ_TIMEOUT)
            .count();
        (start_times.len() < MAX_READ_COUNT && stalled_count < MAX_STALLED_READ_COUNT).then(|| {
            let start_time = Arc::new(Instant::now());
            start_times.push(Arc::downgrade(&start_time));
            start_time
        })
    }
}
