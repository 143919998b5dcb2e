//! The replica's tunable values.

pub(crate) use firemesh_types::Ms;

pub const MAX_SIGNATURE_INTERVAL_MS: Ms = 2000;
/// How long a bundle is listed, pushed and pulled.
pub const LIVE_MS: Ms = 2600;
/// A head this old is reconciled like a record.
pub const SILENCE_MS: Ms = 5000;
pub const HISTORY_MS: Ms = 31 * 60_000;
pub(crate) const MAX_HISTORY_BYTES: usize = 18 << 20;
pub const HISTORY_SEGMENT_MS: Ms = 10_000;
/// Beyond this many intervals of one unit, its oldest gap is forgotten.
pub(crate) const MAX_INTERVAL_COUNT: usize = 32;
/// A gap is urgent only if the node held at most this many units for each that it lacked.
pub(crate) const MAX_SIDE_RATIO: usize = 3;
/// Two nodes were apart in a slot if they differ in this many units for each that they share, or
/// if they differ and share no more than the limit.
pub(crate) const SHARED_UNIT_RATIO: usize = 16;
pub const MIN_SHARED_UNIT_LIMIT: usize = 8;
/// A step of the fork search that no notice has carried in this time is dropped, except a long gap.
pub const SEARCH_TIMEOUT_MS: Ms = 10_000;
/// The search for gaps skips the slots of an outage of the node that lasts this long.
pub(crate) const LONG_OUTAGE_MS: Ms = 60_000;
