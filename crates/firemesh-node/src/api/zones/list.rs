//! The body of `GET /v1/zones`, sent so that a slow client holds no copy of the shapes.
//!
//! Its distances differ for each request, so it cannot be a shared `Document`.

use std::io;
use std::iter::once;
use std::sync::Arc;

use axum::body::Body;
use firemesh_interop::zone::ZoneGeometry;
use firemesh_types::ShownMessage;
use futures_util::stream;

use super::{ZoneFeature, ZoneFeatures, ZoneProperties};
use crate::api::document::encode_head;

/// A response of up to this size is a copy, so that it has a `Content-Length`.
const MAX_COPY_BYTES: usize = 64 << 10;

/// A feature whose geometry is still in its message.
pub(super) struct ListedZone {
    pub shown: Arc<ShownMessage>,
    pub properties: ZoneProperties,
}

/// `head` has empty lists, which `features` and `withdrawn` fill.
pub(super) fn build_body(
    head: &ZoneFeatures,
    features: Vec<ListedZone>,
    withdrawn: Vec<ListedZone>,
) -> Body {
    let encode_text = |text: &str| once(Ok(text.as_bytes().to_vec()));
    let encode_list = |zones: Vec<ListedZone>| zones.into_iter().enumerate().map(encode_feature);
    let mut chunks = once(Ok(encode_head(head, &["features", "withdrawn"])))
        .chain(encode_text(",\"features\":["))
        .chain(encode_list(features))
        .chain(encode_text("],\"withdrawn\":["))
        .chain(encode_list(withdrawn))
        .chain(encode_text("]}"));
    let mut bytes = Vec::new();
    while bytes.len() <= MAX_COPY_BYTES {
        match chunks.next() {
            Some(chunk) => bytes.extend(chunk.expect("a zone serializes")),
            None => return Body::from(bytes),
        }
    }
    Body::from_stream(stream::iter(once(Ok(bytes)).chain(chunks)))
}

fn encode_feature(
    (index, ListedZone { shown, properties }): (usize, ListedZone),
) -> io::Result<Vec<u8>> {
    let zone = (shown.message.body.get_zone()).ok_or(io::ErrorKind::InvalidData)?;
    let feature = ZoneFeature {
        id: shown.message.id.to_string(),
        geometry: ZoneGeometry::from_shape(&zone.shape).0,
        properties,
    };
    let mut bytes = Vec::from_iter((index > 0).then_some(b','));
    serde_json::to_writer(&mut bytes, &feature)?;
    Ok(bytes)
}
