//! Helpers for this crate's tests.

use proptest::test_runner::{Config, RngSeed};

/// A fixed seed makes a failure repeatable, so nothing is written to the source tree.
pub fn get_property_config() -> Config {
    Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
