//! The spread of records between nodes whose rosters differ, what a node's disk keeps, and how a
//! node rejoins.

mod convergence;
mod durability;
mod forks;
mod known_issues;
mod mesh;
mod radio;
mod rejoin;
mod retired_keys;
