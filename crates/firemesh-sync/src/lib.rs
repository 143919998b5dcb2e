//! The sets that all nodes reconcile, and what a node has yet to spread of them.

mod announced_perimeter;
pub mod records;
mod retirement_gate;
mod spread;

pub use spread::RecordSpread;
