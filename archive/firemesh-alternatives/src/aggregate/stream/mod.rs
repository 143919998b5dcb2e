//! A relay's reliable broadcast: items are cut into symbols, and symbols are erasure coded.

pub mod erasure;
pub mod fragments;
