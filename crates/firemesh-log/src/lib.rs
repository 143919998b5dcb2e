//! Updates, chains, certificates and proofs, without I/O. Randomness is always an argument.
//!
//! An [`Authority`] certifies each unit's keys. A unit chains its [`Update`]s by hash, and signs
//! the newest through its [`Signer`]. Signed runs travel in a [`Bundle`], which a [`VerifyJob`]
//! turns into a [`VerifiedBundle`]. Two of those that contradict each other form a [`Proof`].

pub mod archive;
pub mod bits;

mod authority;
mod bundle;
mod certificate;
mod codec;
mod description;
mod extension;
mod format;
mod hop_key;
mod identity;
mod incident;
mod message;
mod preamble;
mod proof;
mod record;
mod roster;
mod seal;
mod signer;
mod simulation_cache;
mod slot_extension;
mod slot_ranges;
mod update;
mod verify;

pub use authority::*;
pub use bundle::*;
pub use certificate::*;
pub use codec::*;
pub use description::*;
pub use extension::*;
pub use firemesh_aggsig as aggsig;
pub use format::DecodeError;
pub use hop_key::*;
pub use identity::*;
pub use incident::*;
pub use message::*;
pub use preamble::*;
pub use proof::*;
pub use record::*;
pub use roster::*;
pub use seal::*;
pub use signer::*;
pub use simulation_cache::{SimulationCache, enable_simulation_cache, take_modelled_time};
pub use update::*;
pub use verify::*;
