//! The map of the nodes' start positions.

use maud::{Markup, html};

use super::{WIDTH, find_round_step, format_node, get_color, render_legend, round_coordinate};
use crate::world::World;

const MARGIN: f64 = 30.0;
const MAX_MAP_HEIGHT: f64 = 560.0;
const MIN_EXTENT_M: f64 = 100.0;

pub fn render_layout(world: &World) -> Markup {
    let nodes = &world.header.nodes;
    let positions: Vec<[f64; 2]> = world.get_positions(world.start)[..nodes.len()]
        .iter()
        .map(|position| position.map(f64::from))
        .collect();
    let [(center_east_m, width_m), (center_north_m, height_m)] = [0, 1].map(|axis| {
        let values = positions.iter().map(|position| position[axis]);
        let (min, max) = (
            values.clone().fold(f64::MAX, f64::min),
            values.fold(f64::MIN, f64::max),
        );
        ((min + max) / 2.0, (max - min).max(MIN_EXTENT_M))
    });
    let scale = ((WIDTH - 2.0 * MARGIN) / width_m).min(MAX_MAP_HEIGHT / height_m);
    let height = (height_m * scale + 3.0 * MARGIN).round();
    let project = |[east_m, north_m]: [f64; 2]| {
        [
            WIDTH / 2.0 + (east_m - center_east_m) * scale,
            (height - MARGIN) / 2.0 - (north_m - center_north_m) * scale,
        ]
        .map(round_coordinate)
    };
    let bar_m = find_round_step(80.0 / scale);
    let mut groups: Vec<&str> = nodes.iter().map(|node| node.group.as_str()).collect();
    groups.dedup();
    html! {
        (render_legend(groups.iter().map(ToString::to_string).enumerate()))
        svg viewBox={ "0 0 " (WIDTH) " " (height) } role="img" aria-label="Layout" {
            @for area in world.header.jammers.iter().filter_map(|jammer| jammer.area) {
                @let [x, y] = project(area.center_m);
                circle.jammer cx=(x) cy=(y) r=(round_coordinate(area.radius_m * scale)) { title { "jammer" } }
            }
            @for (index, node) in nodes.iter().enumerate() {
                @let [x, y] = project(positions[index]);
                g transform={ "translate(" (x) " " (y) ")" } fill=(get_color(groups.iter().position(|&group| group == node.group).unwrap_or(0))) {
                    title { (format_node(world, index)) }
                    @if node.kind.has_air_ranges() { path d="M0-5L5 4H-5Z" {} } @else { circle r="3" {} }
                    @if !world.nodes[index].is_honest() { circle r="9" fill="none" stroke="#b3261e" stroke-width="2" {} }
                }
            }
            path d={ "M" (MARGIN) " " (height - 10.0) "h" (round_coordinate(bar_m * scale)) } stroke="#1c2330" stroke-width="2" {}
            text x=(MARGIN) y=(height - 16.0) { (bar_m) " m" }
        }
    }
}
