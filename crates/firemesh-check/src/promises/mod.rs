//! The clauses of the promises, grouped by the evidence that they need.

pub mod accountability;
pub mod deadline;
pub mod keys;
pub mod messages;
pub mod picture;
pub mod restart;
pub mod silence;

use crate::interval::SECOND;
use crate::network::Network;
use crate::summary::NodeSummary;
use crate::updates::UnitLog;
use crate::world::World;

/// The time that marks, key changes and silent units' last updates have to spread.
pub const SPREAD_MICROS: i64 = 10 * SECOND;

/// What is known before any picture is replayed.
pub struct Evidence<'a> {
    pub world: &'a World<'a>,
    pub network: Network<'a>,
    pub summaries: Vec<NodeSummary>,
    pub logs: Vec<UnitLog>,
}
