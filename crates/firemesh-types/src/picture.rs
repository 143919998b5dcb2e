//! What a node shows of the other units.

use serde::{Deserialize, Serialize};

use crate::{KeyId, Report, Slot, UnitId, UnitKind};

/// The first 128 bits of an update's hash: what is signed, and what the next update links to.
pub type UpdateHash = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    Trusted,
    /// The node has verified a proof that the key signed conflicting updates.
    Untrusted,
    Revoked,
    /// The unit has a newer key, and the node has no update under it.
    Replaced,
}

impl Trust {
    /// Returns whether somebody other than its unit may have used the key.
    pub fn is_compromised(self) -> bool {
        matches!(self, Self::Revoked | Self::Untrusted)
    }
}

/// A local observation that is not a proof. It never changes [`Trust`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Suspicion {
    ImpossibleJump,
    FrequentRestarts,
}

/// A unit's certified description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitProfile {
    pub unit: UnitId,
    pub callsign: String,
    pub kind: UnitKind,
}

/// The newest verified update of one unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PictureEntry {
    pub key: KeyId,
    pub sequence: Slot,
    pub hash: UpdateHash,
    /// As signed, except that a report without any position keeps the unit's previous one.
    pub report: Report,
    pub trust: Trust,
    pub suspicion: Option<Suspicion>,
    /// The entry predates the node's boot, and the unit may have a newer one that the node has
    /// shown before. It is true in [`crate::FeedEvent::Restored`] only, so it is not serialized.
    #[serde(skip)]
    pub is_from_before_restart: bool,
    /// How much older the update is than its signed times say, because its signer's time was ahead
    /// of the node's. It follows [`crate::FeedEvent::AgeOffsetSet`], so it is not serialized.
    #[serde(skip)]
    pub age_offset_ms: u64,
}
