//! The perimeter, in the form of ATAK's free-form drawings.

use std::fmt::Write;

use firemesh_types::{Perimeter, PerimeterVertex, UnixMs};

use super::{CotStyle, UNKNOWN_M, append_point, escape_text, format_event_start};
use crate::time::try_format_time;

const SHAPE_TYPE: &str = "u-d-f";
/// At 36 bytes a vertex, an event then fits a datagram and a stream reader's 64 KiB buffer.
const MAX_SHAPE_EDGE_COUNT: usize = 1500;
const VALIDITY_MS: UnixMs = 24 * 3600 * 1000;
/// Red, as signed ARGB.
const STROKE_COLOR: i32 = 0xFF_FF_00_00_u32 as i32;
const FILL_COLOR: i32 = 0x40_FF_00_00;

impl CotStyle {
    /// Returns one event for each shape. A polygon that is too long for one becomes several lines.
    pub fn encode_perimeter(
        &self,
        perimeter: &Perimeter,
        version: u32,
        now_ms: UnixMs,
    ) -> Vec<String> {
        let label = escape_text(&format!("{} perimeter v{version}", perimeter.name));
        let mapped_time = perimeter.mapped_time_ms.and_then(try_format_time);
        let mapped_time = mapped_time.as_deref().unwrap_or("an unknown time");
        let mut events = Vec::new();
        for polygon in &perimeter.polygons {
            // ATAK closes a shape whose last point repeats its first.
            let ring: Vec<_> = polygon.iter().chain(polygon.first()).collect();
            let fill_color = if polygon.len() <= MAX_SHAPE_EDGE_COUNT {
                FILL_COLOR
            } else {
                0
            };
            for start_index in (0..polygon.len()).step_by(MAX_SHAPE_EDGE_COUNT) {
                let end_index = polygon.len().min(start_index + MAX_SHAPE_EDGE_COUNT);
                let mut event =
                    self.format_shape_start(events.len(), &ring[start_index..=end_index], now_ms);
                let _ = write!(
                    event,
                    "<strokeColor value=\"{STROKE_COLOR}\"/><strokeWeight value=\"4.0\"/>\
                     <fillColor value=\"{fill_color}\"/><contact callsign=\"{label}\"/>\
                     <remarks>Burned ground, mapped at {mapped_time}</remarks>\
                     <labels_on value=\"false\"/></detail></event>"
                );
                events.push(event);
            }
        }
        events
    }

    /// Returns the event that removes a shape of an earlier perimeter.
    pub fn encode_shape_deletion(&self, shape_index: usize, now_ms: UnixMs) -> String {
        let uid = self.format_shape_uid(shape_index);
        let times_ms = [now_ms, now_ms, now_ms + VALIDITY_MS];
        let mut event = format_event_start(&format!("{uid}-delete"), "t-x-d-d", times_ms);
        append_point(&mut event, 0.0, 0.0, UNKNOWN_M);
        format!(
            "{event}<detail><link uid=\"{}\" relation=\"none\" type=\"{SHAPE_TYPE}\"/>\
             <__forcedelete/></detail></event>",
            escape_text(&uid)
        )
    }

    fn format_shape_start(
        &self,
        index: usize,
        vertices: &[&PerimeterVertex],
        now_ms: UnixMs,
    ) -> String {
        let times_ms = [now_ms, now_ms, now_ms + VALIDITY_MS];
        let mut event = format_event_start(&self.format_shape_uid(index), SHAPE_TYPE, times_ms);
        let [longitude_deg, latitude_deg] = vertices[0].to_degrees();
        append_point(&mut event, latitude_deg, longitude_deg, UNKNOWN_M);
        event.push_str("<detail>");
        for [longitude_deg, latitude_deg] in vertices.iter().map(|vertex| vertex.to_degrees()) {
            let _ = write!(
                event,
                "<link point=\"{latitude_deg:.5},{longitude_deg:.5}\"/>"
            );
        }
        event
    }

    fn format_shape_uid(&self, index: usize) -> String {
        self.format_uid(format_args!("perimeter-{index}"))
    }
}
