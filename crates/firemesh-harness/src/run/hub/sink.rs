//! Where the hub's threads send their reports.

use std::sync::Arc;

use crate::run::messages::Report;

/// Called from the hub's threads. It may wait, which shows as lag.
pub type ReportSink = Arc<dyn Fn(Report) + Send + Sync>;
