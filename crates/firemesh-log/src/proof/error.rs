//! Why a proof is refused.

use firemesh_types::KeyId;

use crate::{BundleError, DecodeError};

/// How a [`DecodeError`] names the format.
pub(super) const FORMAT_NAME: &str = "proof";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("no certificate for unit {} at key epoch {}", .0.unit, .0.epoch)]
    UnknownKey(KeyId),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error("the two updates do not conflict")]
    NoConflict,
    #[error("a signature over the updates is invalid")]
    InvalidSeal,
    #[error("the updates are not sealed under an accepted signature scheme")]
    WrongScheme,
}
