//! Scenarios, motion, the process launcher, the simulator and rogues.
