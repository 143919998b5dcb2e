//! The perimeter, in the form of ATAK's free-form drawings.

use firemesh_types::{Perimeter, PerimeterVertex, UnixMs};

use super::{CotStyle, UNKNOWN_M, append_point, escape_text, format_event_start};
use crate::time::try_format_time;

pub(super) const SHAPE_TYPE: &str = "u-d-f";
pub(super) const DELETION_TYPE: &str = "t-x-d-d";
const VALIDITY_MS: UnixMs = 24 * 3600 * 1000;
/// Red, as signed ARGB.
const STROKE_COLOR: i32 = 0xFF_FF_00_00_u32 as i32;
const FILL_COLOR: i32 = 0x40_FF_00_00;

impl CotStyle {
    /// Returns one event for each shape. A polygon whose event would exceed `max_event_bytes`
    /// becomes several unfilled lines, of at least one edge each.
    pub fn encode_perimeter(
        &self,
        perimeter: &Perimeter,
        version: u32,
        max_event_bytes: usize,
        now_ms: UnixMs,
    ) -> Vec<String> {
        let label = escape_text(&format!("{} perimeter v{version}", perimeter.name));
        let mapped_time = perimeter.mapped_time_ms.and_then(try_format_time);
        let mapped_time = mapped_time.as_deref().unwrap_or("an unknown time");
        let [filled_end, unfilled_end] = [FILL_COLOR, 0].map(|fill_color| {
            format!(
                "<strokeColor value=\"{STROKE_COLOR}\"/><strokeWeight value=\"4.0\"/>\
                 <fillColor value=\"{fill_color}\"/><contact callsign=\"{label}\"/>\
                 <remarks>Burned ground, mapped at {mapped_time}</remarks>\
                 <labels_on value=\"false\"/></detail></event>"
            )
        });
        let mut events = Vec::new();
        for polygon in &perimeter.polygons {
            // ATAK closes a shape whose last point repeats its first.
            let links = Vec::from_iter(polygon.iter().chain(polygon.first()).map(format_link));
            let mut start_index = 0;
            while let Some(vertex) = polygon.get(start_index) {
                let mut event = self.format_shape_start(events.len(), vertex, now_ms);
                let mut link_count = 0;
                for link in &links[start_index..] {
                    if link_count >= 2
                        && event.len() + link.len() + filled_end.len() > max_event_bytes
                    {
                        break;
                    }
                    event += link;
                    link_count += 1;
                }
                events.push(
                    event
                        + if link_count == links.len() {
                            &filled_end
                        } else {
                            &unfilled_end
                        },
                );
                start_index += link_count - 1;
            }
        }
        events
    }

    /// Returns the event that removes a shape of an earlier perimeter.
    pub fn encode_shape_deletion(&self, shape_index: usize, now_ms: UnixMs) -> String {
        encode_deletion(&self.format_shape_uid(shape_index), SHAPE_TYPE, now_ms)
    }

    fn format_shape_start(&self, index: usize, vertex: &PerimeterVertex, now_ms: UnixMs) -> String {
        let times_ms = [now_ms, now_ms, now_ms + VALIDITY_MS];
        let mut event = format_event_start(&self.format_shape_uid(index), SHAPE_TYPE, times_ms);
        let [longitude_deg, latitude_deg] = vertex.to_degrees();
        append_point(&mut event, latitude_deg, longitude_deg, UNKNOWN_M);
        event + "<detail>"
    }

    fn format_shape_uid(&self, index: usize) -> String {
        self.format_uid(format_args!("perimeter-{index}"))
    }
}

pub(super) fn encode_deletion(uid: &str, event_type: &str, now_ms: UnixMs) -> String {
    let times_ms = [now_ms, now_ms, now_ms + VALIDITY_MS];
    let mut event = format_event_start(&format!("{uid}-delete"), DELETION_TYPE, times_ms);
    append_point(&mut event, 0.0, 0.0, UNKNOWN_M);
    format!(
        "{event}<detail><link uid=\"{}\" relation=\"none\" type=\"{event_type}\"/>\
         <__forcedelete/></detail></event>",
        escape_text(uid)
    )
}

pub(super) fn format_link(vertex: &PerimeterVertex) -> String {
    let [longitude_deg, latitude_deg] = vertex.to_degrees();
    format!("<link point=\"{latitude_deg:.5},{longitude_deg:.5}\"/>")
}
