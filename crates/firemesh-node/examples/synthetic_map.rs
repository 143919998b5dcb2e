//! Serves the map over a made-up incident, for work on the map and for its browser tests.
//!
//! Usage: `synthetic_map UNIT_COUNT [API_TABLE]`, where `API_TABLE` is the TOML text of `[api]`.
//! Prints the map's URL.

#[path = "../tests/api/incident.rs"]
mod incident;

use std::time::Duration;
use std::{env, thread};

use anyhow::Context;
use firemesh_node::api;
use firemesh_node::clock::read_monotonic_clock;

fn main() -> anyhow::Result<()> {
    let unit_count = env::args()
        .nth(1)
        .context("UNIT_COUNT is missing")?
        .parse()?;
    let config = toml::from_str(&env::args().nth(2).unwrap_or_default())?;
    let node = incident::create_node(unit_count);
    println!("http://{}/", api::start_server(&config, node.clone())?);
    loop {
        node.update_state(|state| {
            if let Some(now_ms) = state.get_gnss_time_ms(read_monotonic_clock()) {
                incident::move_units(state, now_ms);
            }
        });
        thread::sleep(Duration::from_millis(incident::SLOT_MS.into()));
    }
}
