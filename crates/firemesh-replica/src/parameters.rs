//! The replica's tunable values.

pub(crate) use firemesh_types::Ms;

pub const MAX_SIGNATURE_INTERVAL_MS: Ms = 2000;
/// How long a bundle is listed, pushed and pulled.
pub const LIVE_MS: Ms = 2600;
/// A head this old is reconciled like a record.
pub const SILENCE_MS: Ms = 5000;
pub const HISTORY_MS: Ms = 31 * 60_000;
pub const HISTORY_SEGMENT_MS: Ms = 10_000;
/// Beyond this many intervals of one unit, its oldest gap is forgotten.
pub(crate) const MAX_INTERVAL_COUNT: usize = 32;
/// The time in which a fork is to be marked.
pub const SEARCH_TIMEOUT_MS: Ms = 10_000;
/// A contact shorter than this may have ended before the search of the gap before it.
pub(crate) const BRIEF_CONTACT_MS: Ms = 30_000;
