//! The optional basemap: a directory of raster tiles.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use serde::Serialize;

use super::BasemapConfig;
use crate::warning::ThrottledWarning;

const MAX_ZOOM: u8 = 24;
const TILE_FORMATS: [(&str, &str); 3] = [
    ("png", "image/png"),
    ("jpg", "image/jpeg"),
    ("webp", "image/webp"),
];

#[derive(Clone, Serialize)]
pub(super) struct Basemap {
    #[serde(skip)]
    directory: PathBuf,
    /// Ascending.
    zoom_levels: Vec<u8>,
    attribution: String,
}

/// The tiles' drive may be mounted after the node has started.
#[derive(Clone)]
pub(super) struct BasemapSource {
    config: BasemapConfig,
    basemap: Arc<OnceLock<Basemap>>,
}

impl BasemapSource {
    pub fn new(config: &BasemapConfig) -> Self {
        let source = Self {
            config: config.clone(),
            basemap: Arc::default(),
        };
        if let Err(error) = source.load_basemap() {
            ThrottledWarning::default().print(format_args!("{error:#}; the map has no basemap"));
        }
        source
    }

    pub fn get_basemap(&self) -> Option<&Basemap> {
        self.basemap.get()
    }

    /// Reads the disk until a call has succeeded.
    pub fn load_basemap(&self) -> anyhow::Result<&Basemap> {
        if let Some(basemap) = self.get_basemap() {
            return Ok(basemap);
        }
        let basemap = Basemap::open(&self.config)?;
        Ok(self.basemap.get_or_init(|| basemap))
    }
}

impl Basemap {
    fn open(config: &BasemapConfig) -> anyhow::Result<Self> {
        let directory = config.directory.clone();
        let name = format!("api.basemap.directory = \"{}\"", directory.display());
        fs::read_dir(&directory).with_context(|| format!("cannot read {name}"))?;
        let zoom_levels: Vec<_> = (0..=MAX_ZOOM)
            .filter(|zoom| directory.join(zoom.to_string()).is_dir())
            .collect();
        ensure!(
            !zoom_levels.is_empty(),
            "{name} holds no tiles; expected ZOOM/X/Y.png"
        );
        Ok(Self {
            directory,
            zoom_levels,
            attribution: config.attribution.clone(),
        })
    }

    /// Returns the content type and the bytes. The path is built from three integers, so no request
    /// can leave the directory.
    pub fn read_tile(&self, zoom: u8, x: u32, y: u32) -> Option<(&'static str, Vec<u8>)> {
        TILE_FORMATS.iter().find_map(|(extension, content_type)| {
            let path = self.directory.join(format!("{zoom}/{x}/{y}.{extension}"));
            Some((*content_type, fs::read(path).ok()?))
        })
    }
}
