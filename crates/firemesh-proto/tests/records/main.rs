//! The spread of records between nodes whose rosters differ, and what a node's disk keeps.

mod convergence;
mod durability;
mod mesh;
