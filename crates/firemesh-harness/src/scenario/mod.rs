//! Scenario files: who is where, what the channel is like, and what goes wrong when.

mod generate;
mod load;
mod model;
mod validate;

pub use load::{Overrides, ScenarioError};
pub use model::*;
