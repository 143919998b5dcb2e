//! The conditions under which the verdict holds: the radio, its ranges and the jammers.

use maud::{Markup, html};

use crate::record::{Header, Jammer, JammerPattern};

pub fn render_table(header: &Header) -> Markup {
    html! {
        table {
            @if let Some(channel) = header.channel {
                tr { th { "bit rate" } td { (channel.bitrate_bps) " bit/s" } }
                tr {
                    th { "radio" }
                    td {
                        (if channel.is_ip_radio { "IP" } else { "hopping" })
                        ", " (channel.frame_overhead_bytes) " bytes of overhead for each frame"
                    }
                }
                tr { th { "blocked links" } td { (format_share(channel.blocked_link_fraction)) } }
                tr { th { "latency" } td { (channel.latency_ms[0]) " to " (channel.latency_ms[1]) " ms" } }
                @if channel.batch_interval_ms > 0.0 {
                    tr { th { "batch interval" } td { (channel.batch_interval_ms) " ms" } }
                }
            }
            @if let Some(far) = header.far_pairs {
                tr { th { "far deadline" } td { (far.deadline_s) " s for units over " (far.near_m) " m apart" } }
            }
            tr {
                th { "range" }
                td {
                    (header.range_ground_ground_m) " m ground to ground, "
                    (header.range_air_ground_m) " m air to ground, "
                    (header.range_air_air_m) " m air to air"
                }
            }
            tr { th { "fading loss" } td { (format_share(header.fading_loss)) } }
            @if header.jammers.is_empty() { tr { th { "jammers" } td { "none" } } }
            @for (index, jammer) in header.jammers.iter().enumerate() {
                tr { th { "jammer " (index + 1) } td { (describe_jammer(jammer)) } }
            }
        }
    }
}

fn describe_jammer(jammer: &Jammer) -> String {
    let pattern = match jammer.pattern {
        JammerPattern::Random => "random".into(),
        JammerPattern::Sweep => "sweep".into(),
        JammerPattern::Burst { period_ms, .. } => format!("burst every {period_ms} ms"),
        JammerPattern::Keyed => "keyed".into(),
    };
    let end = (jammer.end_s).map_or("the end".into(), |end_s| format!("{end_s} s"));
    let area = jammer.area.map_or("everywhere".into(), |area| {
        format!("within {} m of {:?}", area.radius_m, area.center_m)
    });
    let (loss, start_s) = (format_share(jammer.loss), jammer.start_s);
    format!("{pattern}, {loss} loss, from {start_s} s to {end}, {area}")
}

fn format_share(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
