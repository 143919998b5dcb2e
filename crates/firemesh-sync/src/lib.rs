//! Set reconciliation, without I/O or radio state. `docs/protocol.md` has the rules and their reasons.
//!
//! Neighbours compare a [`Summary`] of each [`Collection`]. Their [`Exchange`] selects the few that
//! send a [`Request`], and the answer is the [`Fragment`]s of the records that its [`Listing`] lacks.

mod collection;
mod exchange;
mod fragment;
mod listing;
mod message;
mod message_lag;
mod open_claims;
mod priority;
pub mod records;
mod spread;
mod summary;

pub use collection::Collection;
pub use exchange::{Contention, Exchange};
pub use fragment::{Assembler, Fragment, MAX_ASSEMBLY_BYTES, PartialRecord, encode_fragments};
pub use listing::{Listing, RecordFilter};
pub use message::{MAX_UNKNOWN_KEY_COUNT, Request, Status, SyncMessage};
pub use message_lag::MessageLag;
pub use open_claims::OpenClaims;
pub use priority::Priority;
pub use spread::RecordSpread;
pub use summary::{Orderings, State, Summary};
