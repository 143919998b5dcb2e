//! Wrong, late and missing time, on whole nodes in virtual time.

mod corrections;
mod delays;
mod followers;
mod future_fixes;
mod jumps;
mod leads;
mod listeners;
mod mesh;
mod outvoted;
mod properties;
mod random_faults;
mod restarts;
mod slow_disk;
