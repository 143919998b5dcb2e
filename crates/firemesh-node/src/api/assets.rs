//! The files embedded in the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

macro_rules! embed {
    ($name:literal, $content_type:expr) => {
        (
            concat!("/", $name),
            $content_type,
            include_str!(concat!("../../web/", $name)),
        )
    };
}

/// The URL path, the content type and the content.
const ASSETS: &[(&str, &str, &str)] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../web/index.html"),
    ),
    (
        "/v1/openapi.json",
        "application/json",
        include_str!("openapi.json"),
    ),
    embed!("icon.svg", "image/svg+xml"),
    embed!("style.css", "text/css; charset=utf-8"),
    embed!("acknowledgements.js", SCRIPT_TYPE),
    embed!("action-dialog.js", SCRIPT_TYPE),
    embed!("actions.js", SCRIPT_TYPE),
    embed!("adsb-layer.js", SCRIPT_TYPE),
    embed!("alert-list.js", SCRIPT_TYPE),
    embed!("alert-notice.js", SCRIPT_TYPE),
    embed!("alert-text.js", SCRIPT_TYPE),
    embed!("api.js", SCRIPT_TYPE),
    embed!("basemap.js", SCRIPT_TYPE),
    embed!("dom.js", SCRIPT_TYPE),
    embed!("emergency-button.js", SCRIPT_TYPE),
    embed!("fleet-layer.js", SCRIPT_TYPE),
    embed!("format.js", SCRIPT_TYPE),
    embed!("geodesy.js", SCRIPT_TYPE),
    embed!("gestures.js", SCRIPT_TYPE),
    embed!("health.js", SCRIPT_TYPE),
    embed!("labels.js", SCRIPT_TYPE),
    embed!("main.js", SCRIPT_TYPE),
    embed!("message-panels.js", SCRIPT_TYPE),
    embed!("message-rows.js", SCRIPT_TYPE),
    embed!("model.js", SCRIPT_TYPE),
    embed!("notices.js", SCRIPT_TYPE),
    embed!("position-readout.js", SCRIPT_TYPE),
    embed!("proof-panel.js", SCRIPT_TYPE),
    embed!("renderer.js", SCRIPT_TYPE),
    embed!("roll-call.js", SCRIPT_TYPE),
    embed!("row-hold.js", SCRIPT_TYPE),
    embed!("search.js", SCRIPT_TYPE),
    embed!("signal.js", SCRIPT_TYPE),
    embed!("storage.js", SCRIPT_TYPE),
    embed!("symbols.js", SCRIPT_TYPE),
    embed!("tabs.js", SCRIPT_TYPE),
    embed!("unit-card.js", SCRIPT_TYPE),
    embed!("viewport.js", SCRIPT_TYPE),
    embed!("zone-editor.js", SCRIPT_TYPE),
    embed!("zone-layer.js", SCRIPT_TYPE),
    embed!("zone-panel.js", SCRIPT_TYPE),
];

pub(super) fn build_asset_router() -> Router {
    ASSETS
        .iter()
        .fold(Router::new(), |router, &(path, content_type, content)| {
            router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
        })
}
