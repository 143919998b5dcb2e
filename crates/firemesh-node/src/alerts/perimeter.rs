//! The fire perimeter, decoded once for each version.

use std::sync::Arc;

use firemesh_interop::time::try_format_time;
use firemesh_types::{Perimeter, UnixMs};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PerimeterSummary {
    pub name: String,
    pub version: u32,
    /// `None` if the source did not say when the fire was mapped.
    pub mapped_time: Option<String>,
    pub mapped_age_ms: Option<u64>,
    pub signed_time: Option<String>,
    pub signed_age_ms: Option<u64>,
}

pub struct LoadedPerimeter {
    pub version: u32,
    pub perimeter: Perimeter,
}

#[derive(Default)]
pub(super) struct PerimeterCache {
    payload: Option<Arc<[u8]>>,
    decoded: Option<Result<Arc<LoadedPerimeter>, String>>,
}

impl PerimeterCache {
    /// `held` is the node's version and payload. Returns whether the perimeter has changed.
    pub fn replace(&mut self, held: Option<(u32, Arc<[u8]>)>) -> bool {
        let payload = held.as_ref().map(|(_, payload)| payload);
        if payload.map(Arc::as_ptr) == self.payload.as_ref().map(Arc::as_ptr) {
            return false;
        }
        self.payload = payload.cloned();
        self.decoded = held.map(|(version, payload)| {
            Perimeter::decode(&payload)
                .map(|perimeter| Arc::new(LoadedPerimeter { version, perimeter }))
                .map_err(|error| format!("cannot read perimeter version {version}: {error}"))
        });
        true
    }

    pub fn get_perimeter(&self) -> Result<Option<Arc<LoadedPerimeter>>, String> {
        self.decoded.clone().transpose()
    }
}

impl LoadedPerimeter {
    pub fn summarize(&self, now_ms: Option<UnixMs>) -> PerimeterSummary {
        let Perimeter {
            name,
            mapped_time_ms,
            signed_time_ms,
            ..
        } = &self.perimeter;
        let compute_age_ms = |time_ms: UnixMs| u64::try_from(now_ms?.checked_sub(time_ms)?).ok();
        PerimeterSummary {
            name: name.clone(),
            version: self.version,
            mapped_time: mapped_time_ms.and_then(try_format_time),
            mapped_age_ms: mapped_time_ms.and_then(compute_age_ms),
            signed_time: try_format_time(*signed_time_ms),
            signed_age_ms: compute_age_ms(*signed_time_ms),
        }
    }
}
