//! The spread of records between nodes whose rosters differ, what a node's disk keeps, and how a
//! node rejoins.

mod blocked_links;
mod bursts;
mod catch_up;
mod convergence;
mod durability;
mod forks;
mod mesh;
mod message_model;
mod messages;
mod old_authority;
mod one_way_links;
mod radio;
mod random_operations;
mod rejoin;
mod repeated_ids;
mod retired_key_reports;
mod retired_keys;
mod stored_messages;
mod submission_backlog;
mod uncovered_crews;
