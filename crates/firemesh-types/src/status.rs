//! A node's health, for operators.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BackhaulStatus, UnitId, UnixMs};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SigningState {
    /// Fewer than two advancing GNSS epochs have arrived.
    #[default]
    WaitingForTime,
    /// The current slot may have been signed before the restart, or its reservation is being saved.
    WaitingForCounter,
    /// The hop key may be one that a revoked device holds, so updates are made and not sent.
    WaitingForHopKey,
    Signing,
    /// The counter cannot be saved. The node keeps receiving.
    StorageFailed,
    /// The node's own key is replaced or revoked.
    KeyRetired,
    /// The node is a viewer, which signs no update.
    Viewer,
}

/// How the mesh sheds a load that exceeds the channel, and the fleet that causes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThinningStatus {
    /// The time between two positions of a unit that is over 1.5 km away.
    pub far_interval_ms: u32,
    pub unit_count: usize,
    pub forwarder_count: usize,
}

/// A hop key that the node holds and does not use yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopKeyChange {
    pub epoch: u32,
    pub activation_ms: UnixMs,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProtocolStatus {
    pub signing: SigningState,
    pub is_relay: bool,
    /// The relay that this node sends its updates to.
    pub primary_relay: Option<UnitId>,
    pub heard_relay_count: usize,
    /// The share of the heard relays' frames that were lost recently.
    pub frame_loss: Option<f64>,
    pub fixes_per_signature: u8,
    /// True while the channel cannot carry everything, so that far units age.
    pub is_congested: bool,
    /// `None` while every run crosses the whole mesh.
    #[serde(default)]
    pub thinning: Option<ThinningStatus>,
    /// True while the receiver's time contradicts the time that the node carries forward.
    pub has_time_conflict: bool,
    /// True if neighbours, and not only the receiver, cause `has_time_conflict`. The API omits it.
    #[serde(skip)]
    pub has_peer_time_conflict: bool,
    /// True while the node hears traffic, and can read none: it lacks the hop key or the certificates.
    #[serde(default)]
    pub has_unreadable_traffic: bool,
    /// True while the node makes updates, and no other node has shown for 6 s that it holds one.
    #[serde(default)]
    pub is_unheard: bool,
    /// Why the host's network cannot carry the radio's frames. The driver sets it.
    pub radio_problem: Option<String>,
    /// True while records or silent units' positions cannot be saved. The driver sets it.
    #[serde(default)]
    pub has_unsaved_state: bool,
    /// True while the node's records hold the hop key in use, and it cannot unwrap it. The API omits it.
    #[serde(skip)]
    pub has_missed_hop_key: bool,
    pub hop_key_epoch: u32,
    pub pending_hop_key: Option<HopKeyChange>,
    /// The newest perimeter that a neighbour has announced lately, where 0 is none. It is `None`
    /// without such an announcement. The alerts report it, so the API's status leaves it out.
    #[serde(skip)]
    pub announced_perimeter_version: Option<u32>,
    /// True while a neighbour may hold zones, emergencies or duty states that the node lacks. The
    /// alerts report it too.
    #[serde(skip)]
    pub has_missing_messages: bool,
    /// The neighbours that have announced a perimeter or messages for 30 s, which have not arrived.
    #[serde(default)]
    pub undelivering_units: BTreeSet<UnitId>,
    /// For how long each unit that runs without GNSS time, and has no update, has lacked a position.
    /// The alerts report it too.
    #[serde(skip)]
    pub no_time_ages_ms: BTreeMap<UnitId, u64>,
    /// True while the node has a last position from before its boot that it does not show yet, not
    /// even flagged. The alerts report it too.
    #[serde(skip)]
    pub has_withheld_position: bool,
    /// `None` on a node without a backhaul.
    #[serde(default)]
    pub backhaul: Option<BackhaulStatus>,
    /// `None` on a node with one radio.
    #[serde(default)]
    pub second_radio: Option<SecondRadioStatus>,
    /// Received frames that were dropped, by reason.
    pub dropped_frames: BTreeMap<String, u64>,
}

/// Each field means what that of the first radio does. The driver sets the problem and the airtime.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondRadioStatus {
    pub net: Option<String>,
    pub heard_relay_count: usize,
    pub frame_loss: Option<f64>,
    pub is_congested: bool,
    pub radio_problem: Option<String>,
    pub sent_airtime_fraction: f64,
    pub heard_airtime_fraction: f64,
    pub sent_import_count: u64,
    pub skipped_import_count: u64,
    pub dropped_frames: BTreeMap<String, u64>,
}
