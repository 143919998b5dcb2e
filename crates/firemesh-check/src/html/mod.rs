//! `report.html`: one page without scripts or outside resources. `maud` escapes all text.

mod channel;
mod charts;
mod events;
mod layout;
mod phases;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::findings::format_name;
use crate::report::{Example, Report};
use crate::world::World;

/// The Okabe-Ito colours, which readers with a colour-vision deficiency can tell apart.
const PALETTE: [&str; 8] = [
    "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#f0e442", "#333333",
];
/// The width of every drawing, in SVG units.
const WIDTH: f64 = 960.0;

pub fn render_page(world: &World, report: &Report) -> String {
    let events = events::list_events(world);
    let page = html! {
        (DOCTYPE)
        html data-generator=(report.generator) lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.get_outcome()) " " (report.scenario) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 { (report.format_title()) }
                p.outcome.failed[!report.passed] { (report.get_outcome()) }
                @for failure in &report.harness.failures { p.failed { (failure) } }
                @for outage in &report.harness.unscripted_outages { p.failed { "Unscripted outage at " (outage) } }
                h2 { "Channel" }
                (channel::render_table(&world.header))
                h2 { "Promises" }
                (render_promises(report))
                h2 { "Figures" }
                table { @for (name, value) in report.list_figures() { tr { th { (name) } td { (value) } } } }
                h2 { "Latency" }
                p.note { "From a fix to its display at each connected node, by the second of the fix. Shaded seconds have late pairs." }
                (charts::render_latency(report, &events))
                (events::render_table(&events))
                h2 { "Phases of delivery" }
                (phases::render_phases(report))
                h2 { "Airtime" }
                p.note { "The share of the channel's time that each type of frame took." }
                (charts::render_airtime(world, &events))
                (phases::render_airtime_causes(report))
                h2 { "Layout" }
                p.note { "Positions at the start, north up. Circles are crews, triangles are drones, and rings mark rogue or revoked units." }
                (layout::render_layout(world))
                @for (promise, result) in report.promises.iter().filter(|(_, result)| result.violations > 0) {
                    h2 id=(promise.get_name()) { "Examples of " (promise.get_name()) " violations" }
                    (render_examples(world, &result.examples))
                }
            }
        }
    };
    page.into_string()
}

fn render_promises(report: &Report) -> Markup {
    html! {
        table {
            tr { th { "promise" } th { "verdict" } th.number { "checks" } th.number { "violations" } }
            @for (promise, result) in &report.promises {
                tr {
                    td { (promise.get_name()) }
                    td.failed[result.violations > 0] { (result.get_outcome()) }
                    td.number { (result.checked) }
                    td.number {
                        @if result.violations > 0 { a href={ "#" (promise.get_name()) } { (result.violations) } } @else { "0" }
                    }
                }
            }
        }
    }
}

fn render_examples(world: &World, examples: &[Example]) -> Markup {
    html! {
        table.examples {
            tr { th.number { "time (s)" } th { "origin" } th { "observer" } th { "sequence" } th { "cause" } }
            @for example in examples {
                tr {
                    td.number { (format!("{:.3}", example.time_s)) }
                    td { @if let Some(origin) = example.origin { (format_node(world, origin)) } }
                    td { (format_node(world, example.observer)) }
                    td { @if let Some(sequence) = example.sequence { (sequence) } }
                    td title=(format_name(example.clause)) { (example.cause) }
                }
            }
        }
    }
}

/// Takes each item's index in [`PALETTE`] and its name.
fn render_legend(items: impl IntoIterator<Item = (usize, String)>) -> Markup {
    html! {
        ul.legend { @for (index, name) in items { li { span style={ "background:" (get_color(index)) } {} (name) } } }
    }
}

fn get_color(index: usize) -> &'static str {
    PALETTE[index % PALETTE.len()]
}

fn format_node(world: &World, index: usize) -> String {
    world
        .header
        .nodes
        .get(index)
        .map_or(index.to_string(), |node| {
            format!("{index} {}", node.callsign)
        })
}

/// Returns the smallest step of 1, 2 or 5 times a power of ten that is at least `minimum`.
fn find_round_step(minimum: f64) -> f64 {
    let magnitude = 10_f64.powf(minimum.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .find(|factor| factor * magnitude >= minimum)
        .unwrap_or(10.0)
        * magnitude
}

/// Keeps a tenth of an SVG unit, which is finer than a screen shows.
fn round_coordinate(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
