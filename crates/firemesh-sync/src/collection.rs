//! The sets that all nodes reconcile.

/// Each is compared and requested by itself, so that a large one delays no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Collection {
    /// Revocations, the certificates of rotations, and hop key chunks.
    Keys,
    Proofs,
    /// Emergencies, their cancellations, orders and their tallies.
    UrgentMessages,
    Perimeter,
    Messages,
    /// The receipts of units without the command role that no run carries. A whole fleet can have them at once.
    Receipts,
    /// Each unit's first certificate.
    Certificates,
    /// The last runs of silent units. They are bundles, and not records.
    Heads,
}

impl Collection {
    pub const COUNT: usize = 8;
    pub const ALL: [Self; Self::COUNT] = [
        Self::Keys,
        Self::Proofs,
        Self::UrgentMessages,
        Self::Perimeter,
        Self::Messages,
        Self::Receipts,
        Self::Certificates,
        Self::Heads,
    ];

    /// Returns whether its records have a deadline that congestion does not move.
    pub fn is_urgent(self) -> bool {
        self <= Self::UrgentMessages
    }

    /// Returns whether a revoked device, which holds the fallback key, may read its records.
    pub fn is_public(self) -> bool {
        matches!(self, Self::Keys | Self::Certificates)
    }

    pub fn is_message(self) -> bool {
        matches!(self, Self::UrgentMessages | Self::Messages | Self::Receipts)
    }

    /// Returns whether records leave it, so that a node with fewer can hold a newer one.
    pub fn has_removals(self) -> bool {
        self == Self::Keys || self.is_message()
    }
}
