//! The optional basemap: a directory of raster tiles.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use serde::Serialize;

use super::BasemapConfig;
use super::context::Context;
use super::error::ApiError;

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

impl Basemap {
    pub fn open(config: &BasemapConfig) -> anyhow::Result<Self> {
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
}

pub(super) async fn get_basemap(State(context): State<Arc<Context>>) -> Json<Option<Basemap>> {
    Json(context.basemap.clone())
}

/// The path is built from three integers, so no request can leave the directory.
pub(super) async fn get_tile(
    State(context): State<Arc<Context>>,
    coordinates: Result<Path<(u8, u32, u32)>, PathRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Path((zoom, x, y)) = coordinates?;
    let tile = TILE_FORMATS.iter().find_map(|(extension, content_type)| {
        let path = context
            .basemap
            .as_ref()?
            .directory
            .join(format!("{zoom}/{x}/{y}.{extension}"));
        Some((
            [(header::CONTENT_TYPE, *content_type)],
            fs::read(path).ok()?,
        ))
    });
    tile.ok_or_else(|| ApiError(StatusCode::NOT_FOUND, format!("no tile {zoom}/{x}/{y}")))
}
