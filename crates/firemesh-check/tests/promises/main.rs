//! Each clause of each promise: a clean record passes, and the same record with one fault fails.

mod accountability;
mod authenticity;
mod brute_force;
mod connectivity;
mod delivery;
mod fixture;
mod messages;
mod monotonicity;
mod overload;
mod phases;
mod record_files;
mod reports;
