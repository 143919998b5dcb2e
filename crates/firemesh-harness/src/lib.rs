//! Scenarios, motion, the process launcher, the virtual-time simulator and rogues.

mod access_links;
pub mod director;
pub mod fleet;
mod frame_inspector;
pub mod layout;
mod motion;
pub mod rogue;
pub mod run;
pub mod scenario;
mod seed;
pub mod sim;
