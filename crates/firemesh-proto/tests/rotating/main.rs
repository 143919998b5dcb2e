//! Property tests of the pure parts of the rotating protocol.

mod forwarder_set;
mod parity;
mod wire;

use proptest::test_runner::{Config, RngSeed};

/// A fixed seed makes a failure repeatable, so nothing is written to the source tree.
fn get_property_config(case_count: u32) -> Config {
    Config {
        cases: case_count,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
