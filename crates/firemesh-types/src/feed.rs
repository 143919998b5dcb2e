//! The changes that a node publishes. Its API and the checker both follow them.

use serde::{Deserialize, Serialize};

use crate::{
    HealthReport, KeyId, Message, MessageId, PictureEntry, Report, ShownMessage, Slot, TimeBase,
    TimeBound, UnitId, UnitProfile, UnitRole, UpdateHash,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedEvent {
    /// The node learned or corrected GNSS time. Before the first one, every age is unknown.
    TimeSet(TimeBase),
    /// The node learned of a unit. It precedes that unit's first `Shown`.
    Enrolled(UnitProfile),
    /// The node appended an update to its own log.
    Made {
        key: KeyId,
        sequence: Slot,
        hash: UpdateHash,
        report: Report,
        previous: Option<(Slot, UpdateHash)>,
    },
    /// The node verified an update and does not show it, because it shows a later one.
    Received {
        key: KeyId,
        sequence: Slot,
        hash: UpdateHash,
    },
    /// This entry replaces the unit's entry. The node's own unit is shown too.
    Shown(PictureEntry),
    /// The node learned that this key replaces the unit's earlier ones.
    KeyReplaced(KeyId),
    /// The node learned that this key, and the unit's earlier ones, are revoked.
    KeyRevoked(KeyId),
    /// The node marked this key untrusted.
    KeyMarked(KeyId),
    /// The node started to use this hop key. Enrolment provides epoch 0.
    HopKeyAdopted { epoch: u32 },
    /// The node sent these updates under one signature. Reported only if one is over 5 s old,
    /// and not for proofs.
    RelayedOld(Vec<(UnitId, Slot)>),
    /// The node holds a newer perimeter. The payload is what the authority signed.
    PerimeterSet { version: u32, payload: Vec<u8> },
    /// The unit's stored entry from before the restart, which its first `Shown` replaces. The disk
    /// may be an old copy, so its sequence number does not count as shown.
    Restored(PictureEntry),
    /// The node refused the described record, because it holds another that the authority issued
    /// under the same number.
    RecordRefused(String),
    /// The node verified an update under a key that it knows to be retired, later than the unit's
    /// entry. A thief may have signed it, so it is not shown as the entry.
    RetiredKeyReport(PictureEntry),
    /// What else the unit's certificate states. It follows `Enrolled`, unless a first one has neither.
    Certified {
        unit: UnitId,
        role: Option<UnitRole>,
        division: Option<String>,
    },
    /// The node signed this message. Its `MessageShown` follows.
    MessageSigned(Box<Message>),
    /// The message is new, or replaces the one with its id.
    MessageShown(Box<ShownMessage>),
    /// The message has expired, or a later one has made it redundant.
    MessageRemoved(MessageId),
    /// The upper end of the node's time, from which `age_max_ms` is computed. It precedes the
    /// `TimeSet` of the same change. Without one, the time of `TimeSet` is exact.
    TimeBoundSet(TimeBound),
    /// Sets [`PictureEntry::age_offset_ms`] of the unit's entry and of its later ones.
    AgeOffsetSet { unit: UnitId, offset_ms: u64 },
    /// This report replaces that of its unit.
    HealthReported(Box<HealthReport>),
    /// The node may have shown this zone, in any boot, before its key was revoked or marked. A
    /// `MessageRemoved` follows at its expiry.
    ZoneVoided(Box<Message>),
}
