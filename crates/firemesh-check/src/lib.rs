//! The record of a run and the promise checker.

pub mod record;
