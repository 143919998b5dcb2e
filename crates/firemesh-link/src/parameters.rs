//! The link's tunable values.

pub(crate) use firemesh_types::{Ms, NEVER};

/// For how long a frame counts as recent.
pub(crate) const RECENT_MS: Ms = 1000;
/// A sender pauses for this many of its last waits for the air, up to the limit: before a record,
/// as a crew on a congested channel, and as a crew before it forwards.
pub(crate) const RECORD_YIELD_COUNT: Ms = 8;
pub(crate) const CREW_YIELD_COUNT: Ms = 4;
pub(crate) const CREW_FORWARD_YIELD_COUNT: Ms = 30;
pub(crate) const MAX_YIELD_MS: Ms = 1500;
/// After a longer wait it learns a frame's outcome before it queues the next, so that a repeat is first.
pub(crate) const CONTENDED_WAIT_MS: Ms = 15;
/// The longest estimated queue that a node builds in an IP radio.
pub const MAX_IP_BACKLOG_MS: Ms = 400;
/// The part of a frame's delay that is not a wait for the air.
pub const IDLE_DELAY_MS: Ms = 40;
/// The contention while only stale frames arrive. The fleet then offers under half of the channel.
pub(crate) const SATURATED_CONTENTION: f64 = 1500.0;
/// Each frame that was wrongly taken for lost raises the allowance for reordering by up to this, to the limit.
pub(crate) const REORDER_STEP_MS: Ms = 8;
pub(crate) const MAX_REORDER_MS: Ms = 60;
/// A node that has had no authentic frame for this long suspects its keys. After a start it waits
/// longer, because it has just asked for them.
pub const ISOLATION_MS: Ms = 3000;
pub(crate) const FIRST_CONTACT_MS: Ms = 5000;
/// How long the node tags its frames after a sign of a flood.
pub const FLOOD_MEMORY_MS: Ms = 2000;
/// How long a sender of provably invalid data is ignored.
pub(crate) const BLAME_MS: Ms = 10 * 60_000;
