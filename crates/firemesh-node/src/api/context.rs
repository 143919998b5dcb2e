//! What the request handlers share.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender, TryRecvError};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::basemap::BasemapSource;
use super::disk_reader::DiskReader;
use super::error::ApiError;
use super::snapshot::Snapshot;
use super::{ApiConfig, Picture, Status, read_token_file};
use crate::alerts::AlertEvaluator;
use crate::handle::{Command, NodeHandle};

const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Context {
    pub node: NodeHandle,
    pub alerts: AlertEvaluator,
    pub token: Option<String>,
    pub basemap: Option<BasemapSource>,
    pub tile_reader: DiskReader,
    /// Has one permit, so that the node holds one uploaded file at a time.
    pub upload_limit: Semaphore,
    /// Likewise for the exported record file.
    pub export_limit: Arc<Semaphore>,
    stale_after_ms: u32,
}

impl Context {
    pub fn new(
        config: &ApiConfig,
        node: NodeHandle,
        alerts: AlertEvaluator,
    ) -> anyhow::Result<Self> {
        let token = config
            .token_file
            .as_deref()
            .map(read_token_file)
            .transpose()?;
        config.validate()?;
        Ok(Self {
            node,
            alerts,
            token,
            basemap: config.basemap.as_ref().map(BasemapSource::new),
            tile_reader: DiskReader::default(),
            upload_limit: Semaphore::new(1),
            export_limit: Arc::new(Semaphore::new(1)),
            stale_after_ms: config.stale_after_ms,
        })
    }

    pub fn build_picture(&self) -> Picture {
        Picture::build(&Snapshot::capture(&self.node), self.stale_after_ms)
    }

    pub fn build_status(&self) -> Status {
        Status::build(&self.node, &self.alerts, self.stale_after_ms)
    }

    /// Polls for the reply, because a blocking receive would stall every other client.
    pub async fn request_reply<T>(
        &self,
        make_command: impl FnOnce(SyncSender<T>) -> Command,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.node.send_command(make_command(sender));
        let receive_reply = async move {
            loop {
                match receiver.try_recv() {
                    Err(TryRecvError::Empty) => sleep(REPLY_POLL_INTERVAL).await,
                    result => return result.ok(),
                }
            }
        };
        let reply = timeout(REPLY_TIMEOUT, receive_reply)
            .await
            .unwrap_or_default();
        reply.ok_or_else(|| {
            ApiError(
                StatusCode::SERVICE_UNAVAILABLE,
                "the protocol thread did not answer".to_owned(),
            )
        })
    }
}
