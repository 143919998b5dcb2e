//! The fire perimeter, decoded once for each version.

use std::sync::Arc;

use firemesh_alerts::BurnedGround;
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

pub(super) struct LoadedPerimeter {
    pub version: u32,
    pub perimeter: Perimeter,
    pub burned_ground: BurnedGround,
    payload: Arc<[u8]>,
}

#[derive(Default)]
pub(super) struct PerimeterCache(Option<Arc<LoadedPerimeter>>);

impl PerimeterCache {
    pub fn load(
        &mut self,
        version: u32,
        payload: Arc<[u8]>,
    ) -> Result<Arc<LoadedPerimeter>, String> {
        if let Some(loaded) = self
            .0
            .as_ref()
            .filter(|loaded| Arc::ptr_eq(&loaded.payload, &payload))
        {
            return Ok(loaded.clone());
        }
        let perimeter = Perimeter::decode(&payload)
            .map_err(|error| format!("cannot read perimeter version {version}: {error}"))?;
        let burned_ground = BurnedGround::new(&perimeter);
        let loaded = LoadedPerimeter {
            version,
            perimeter,
            burned_ground,
            payload,
        };
        Ok(self.0.insert(Arc::new(loaded)).clone())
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
