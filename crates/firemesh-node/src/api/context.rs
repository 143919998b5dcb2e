//! What the request handlers share.

use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender, TryRecvError};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::basemap::BasemapSource;
use super::disk_reader::DiskReader;
use super::document::{Document, DocumentCache, DocumentReader};
use super::error::ApiError;
use super::fleet::FleetCache;
use super::idempotency::RequestLog;
use super::local_account::describe_restriction;
use super::messages::Messages;
use super::snapshot::Snapshot;
use super::{ApiConfig, Picture, Status, geojson, read_token_file};
use crate::alerts::{Alert, AlertEvaluator};
use crate::handle::{Command, NodeHandle};

pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Context {
    pub node: NodeHandle,
    pub alerts: AlertEvaluator,
    pub token: Option<String>,
    pub read_token: Option<String>,
    pub basemap: Option<BasemapSource>,
    pub tile_reader: DiskReader,
    /// Has one permit, so that the node holds one uploaded file at a time.
    pub upload_limit: Semaphore,
    /// Likewise for the exported record file.
    pub export_limit: Arc<Semaphore>,
    pub fleet: FleetCache,
    pub requests: RequestLog,
    pub stale_after_ms: u32,
    pictures: DocumentCache,
    geojson_pictures: DocumentCache,
    alert_reports: DocumentCache,
    message_lists: DocumentCache,
}

impl Context {
    pub fn new(
        config: &ApiConfig,
        node: NodeHandle,
        alerts: AlertEvaluator,
    ) -> anyhow::Result<Self> {
        let [token, read_token] = [&config.token_file, &config.read_token_file]
            .map(|path| path.as_deref().map(read_token_file).transpose());
        let (token, read_token) = (token?, read_token?);
        anyhow::ensure!(
            token.is_none() || token != read_token,
            "api.read_token_file holds the same token as api.token_file"
        );
        config.validate()?;
        Ok(Self {
            node,
            alerts,
            token,
            read_token,
            basemap: config.basemap.as_ref().map(BasemapSource::new),
            tile_reader: DiskReader::default(),
            upload_limit: Semaphore::new(1),
            export_limit: Arc::new(Semaphore::new(1)),
            fleet: FleetCache::default(),
            requests: RequestLog::default(),
            stale_after_ms: config.stale_after_ms,
            pictures: DocumentCache::default(),
            geojson_pictures: DocumentCache::default(),
            alert_reports: DocumentCache::default(),
            message_lists: DocumentCache::default(),
        })
    }

    pub fn open_picture(&self) -> DocumentReader {
        self.pictures.open_reader(|| {
            let mut picture = self.build_picture();
            let units_without_position = mem::take(&mut picture.units_without_position);
            let units = mem::take(&mut picture.units);
            // In this order, because a unit may gain a position during the response.
            Document::new(&picture, &["units_without_position", "units"])
                .with_list("units_without_position", units_without_position, |unit| {
                    unit.id.0.into()
                })
                .with_list("units", units, |unit| unit.id.0.into())
        })
    }

    pub fn open_geojson_picture(&self) -> DocumentReader {
        (self.geojson_pictures).open_reader(|| geojson::convert_picture(self.build_picture()))
    }

    pub fn open_alerts(&self) -> DocumentReader {
        self.alert_reports.open_reader(|| {
            let mut report = self.alerts.build_report();
            match report.alerts.take() {
                Some(alerts) => {
                    Document::new(&report, &["alerts"]).with_list("alerts", alerts, get_alert_key)
                }
                None => Document::new(&report, &[]),
            }
        })
    }

    pub fn open_messages(&self) -> DocumentReader {
        (self.message_lists)
            .open_reader(|| Messages::build(&Snapshot::capture(&self.node)).into_document())
    }

    fn build_picture(&self) -> Picture {
        Picture::build(&Snapshot::capture(&self.node), self.stale_after_ms)
    }

    pub fn build_status(&self) -> Status {
        Status {
            api_restriction: describe_restriction(self),
            ..Status::build(&self.node, &self.alerts, self.stale_after_ms)
        }
    }

    pub async fn request_reply<T>(
        &self,
        make_command: impl FnOnce(SyncSender<T>) -> Command,
    ) -> Result<T, ApiError> {
        (timeout(REPLY_TIMEOUT, self.wait_for_reply(make_command)).await)
            .unwrap_or_else(|_| Err(create_timeout_error()))
    }

    /// Polls for the reply, because a blocking receive would stall every other client.
    pub async fn wait_for_reply<T>(
        &self,
        make_command: impl FnOnce(SyncSender<T>) -> Command,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.node.send_command(make_command(sender));
        loop {
            match receiver.try_recv() {
                Err(TryRecvError::Empty) => sleep(REPLY_POLL_INTERVAL).await,
                result => return result.map_err(|_| create_timeout_error()),
            }
        }
    }
}

pub(super) fn create_timeout_error() -> ApiError {
    let message = "the protocol thread did not answer";
    ApiError(StatusCode::SERVICE_UNAVAILABLE, message.to_owned())
}

/// One unit can have several alerts of a kind, which only their ids tell apart.
fn get_alert_key(alert: &Alert) -> u32 {
    xxhash_rust::xxh3::xxh3_64_with_seed(alert.id.as_bytes(), alert.kind as u64) as u32
}
