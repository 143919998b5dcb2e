//! The sets that all nodes reconcile, and what a node has yet to spread of them.

mod announced_perimeter;
mod filter;
pub mod records;
mod retirement_gate;
mod spread;
mod summary;

pub use filter::RecordFilter;
pub use spread::RecordSpread;
pub use summary::Summary;
