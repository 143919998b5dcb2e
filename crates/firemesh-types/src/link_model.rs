//! What a node has learned of its radio's links.

use serde::{Deserialize, Serialize};

use crate::{RadioProfile, UnitId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkModel {
    /// By the number of long-range units on the link. `None` until most units have reported.
    pub ranges_m: [Option<f32>; 3],
    /// One unit of each pair reports that it does not hear or trust the other.
    pub blocked_links: Vec<[UnitId; 2]>,
    /// The share of frames that this node loses although other nodes receive them.
    pub fading_loss: f64,
    pub radio: RadioProfile,
    pub slot_ms: u32,
}
