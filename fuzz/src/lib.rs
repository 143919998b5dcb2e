//! What the fuzz targets share: an enrolled fleet, a small mesh, and a rogue that the fuzzer drives.

pub mod fleet;
pub mod history;
pub mod mesh;
pub mod patch;
pub mod rotating;
pub mod runs;

mod node;
