//! Latency and airtime over the time of the run.

use std::collections::BTreeMap;

use maud::{Markup, html};

use super::events::Event;
use super::{WIDTH, find_round_step, get_color, render_legend, round_coordinate};
use crate::findings::format_name;
use crate::record::TruthEvent;
use crate::report::{Report, TimelineSecond};
use crate::verdict::format_ms;
use crate::world::World;

const HEIGHT: f64 = 280.0;
const LEFT: f64 = 50.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = HEIGHT - 26.0;
const DEADLINE_S: f64 = 3.0;
/// Longer latencies, infinite ones included, get a marker at the top edge, so that the deadline stays legible.
const MAX_LATENCY_S: f64 = 12.0;
const MAX_AIRTIME_BIN_COUNT: f64 = 480.0;

struct Axes {
    duration_s: f64,
    max_value: f64,
    unit: &'static str,
}

pub fn render_latency(report: &Report, events: &[Event]) -> Markup {
    let list_values = |second: &TimelineSecond| {
        [second.p50_ms, second.p99_ms, second.max_ms].map(|value_ms| value_ms as f64 / 1e3)
    };
    let peak_s = report
        .timeline
        .iter()
        .flat_map(list_values)
        .fold(DEADLINE_S + 0.5, f64::max);
    let axes = Axes {
        duration_s: report.duration_s.max(1.0),
        max_value: peak_s.min(MAX_LATENCY_S),
        unit: " s",
    };
    let clipped_seconds: Vec<_> = (report.timeline.iter())
        .filter(|second| second.max_ms as f64 / 1e3 > MAX_LATENCY_S)
        .collect();
    let content = html! {
        @for second in report.timeline.iter().filter(|second| second.late_pairs > 0) {
            @let time_s = second.time_s as f64;
            rect.late x=(axes.to_x(time_s)) y=(TOP) width=(round_coordinate(axes.to_x(time_s + 1.0) - axes.to_x(time_s)).max(1.0)) height=(BOTTOM - TOP) {
                title { (second.late_pairs) " of " (second.pairs) " pairs late at " (time_s) " s" }
            }
        }
        line.deadline x1=(LEFT) x2=(RIGHT) y1=(axes.to_y(DEADLINE_S)) y2=(axes.to_y(DEADLINE_S)) {}
        text x=(LEFT + 4.0) y=(axes.to_y(DEADLINE_S) - 4.0) { "deadline" }
        // A second without connected pairs leaves a gap.
        @for seconds in report.timeline.chunk_by(|first, second| first.time_s + 1 == second.time_s) {
            @for index in 0..3 {
                @let points = seconds.iter().map(|second| (second.time_s as f64 + 0.5, list_values(second)[index]));
                polyline.series stroke=(get_color(index)) points=(axes.format_points(points)) {}
            }
        }
        @for second in &clipped_seconds {
            path.clipped d={ "M" (axes.to_x(second.time_s as f64 + 0.5)) " " (TOP - 6.0) "l4 7h-8z" } {
                title {
                    (second.time_s) " s: p50 " (format_ms(second.p50_ms)) ", p99 " (format_ms(second.p99_ms))
                    ", max " (format_ms(second.max_ms))
                }
            }
        }
    };
    html! {
        (render_legend(["p50", "p99", "max"].map(String::from).into_iter().enumerate()))
        (axes.render("Latency over time", content, events))
        @if let (Some(latency), false) = (report.latency_ms, clipped_seconds.is_empty()) {
            p.note.failed {
                "The chart is cut at " (MAX_LATENCY_S) " s. Triangles mark the seconds with longer latencies: "
                (clipped_seconds.len()) " of " (report.timeline.len()) ". The longest is " (format_ms(latency.max)) "."
            }
        }
    }
}

pub fn render_airtime(world: &World, events: &[Event]) -> Markup {
    let duration_s = world.header.duration_s.max(1.0);
    let bin_s = (duration_s / MAX_AIRTIME_BIN_COUNT).ceil();
    let bin_count = (duration_s / bin_s).ceil() as usize;
    let (mut layers, net_count) = (BTreeMap::new(), world.header.count_nets() as f64);
    for &(time, ref event) in &world.events {
        if let TruthEvent::Airtime {
            frame_type,
            busy_micros,
            ..
        } = *event
        {
            // An event covers the second before it.
            let bin = (((world.to_seconds(time) - 0.5) / bin_s) as usize).min(bin_count - 1);
            layers
                .entry(frame_type)
                .or_insert_with(|| vec![0.0; bin_count])[bin] +=
                busy_micros as f64 / 1e4 / bin_s / net_count;
        }
    }
    let mut totals = vec![0.0; bin_count];
    for percentages in layers.values_mut() {
        for (total, percentage) in totals.iter_mut().zip(percentages) {
            *total += *percentage;
            *percentage = *total;
        }
    }
    let axes = Axes {
        duration_s,
        max_value: totals.into_iter().fold(100.0, f64::max),
        unit: "%",
    };
    let content = html! {
        // Each layer is filled down to the axis, and the next one is drawn over it.
        @for (frame_type, tops) in layers.iter().rev() {
            @let steps = tops.iter().enumerate().flat_map(|(bin, &top)| [bin, bin + 1].map(|edge| (edge as f64 * bin_s, top)));
            polygon fill=(get_color(*frame_type as usize)) points=(axes.format_points(steps.chain([(duration_s, 0.0), (0.0, 0.0)]))) {}
        }
    };
    html! {
        (render_legend(layers.keys().map(|&frame_type| (frame_type as usize, format_name(frame_type)))))
        (axes.render("Airtime by frame type", content, events))
    }
}

impl Axes {
    fn to_x(&self, time_s: f64) -> f64 {
        round_coordinate(LEFT + (RIGHT - LEFT) * (time_s / self.duration_s).min(1.0))
    }

    fn to_y(&self, value: f64) -> f64 {
        round_coordinate(BOTTOM - (BOTTOM - TOP) * (value / self.max_value).min(1.0))
    }

    fn format_points(&self, points: impl Iterator<Item = (f64, f64)>) -> String {
        points
            .map(|(time_s, value)| format!("{},{} ", self.to_x(time_s), self.to_y(value)))
            .collect()
    }

    fn render(&self, label: &str, content: Markup, events: &[Event]) -> Markup {
        html! {
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(label) {
                @for value in list_ticks(self.max_value, 7.0) {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(self.to_y(value)) y2=(self.to_y(value)) {}
                    text x=(LEFT - 6.0) y=(self.to_y(value) + 4.0) text-anchor="end" { (value) (self.unit) }
                }
                @for time_s in list_ticks(self.duration_s, 12.0) {
                    text x=(self.to_x(time_s)) y=(HEIGHT - 8.0) text-anchor="middle" { (time_s) " s" }
                }
                (content)
                @for (index, event) in events.iter().enumerate() {
                    // Alternate rows keep the numbers of close events apart.
                    @let (x, label_y) = (self.to_x(event.time_s), TOP - 6.0 - 13.0 * (index % 2) as f64);
                    line.event x1=(x) x2=(x) y1=(label_y + 3.0) y2=(BOTTOM) {}
                    text x=(x) y=(label_y) text-anchor="middle" { title { (event.description) } (index + 1) }
                }
            }
        }
    }
}

fn list_ticks(max_value: f64, max_step_count: f64) -> impl Iterator<Item = f64> {
    let step = find_round_step(max_value / max_step_count);
    (0..=(max_value / step) as usize).map(move |index| round_coordinate(index as f64 * step))
}
