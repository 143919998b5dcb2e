//! What a design may see and do. It learns nothing else about the topology, the loss or the rogues.

use crate::units::{Unit, UnitSet};
use std::rc::Rc;

pub const SLOT_MS: i64 = 500;
pub const TICK_MS: i64 = 5;
pub const SIGNATURE_LENGTH: usize = 48;
pub type Slot = i64;

/// Updates of one slot under one aggregate signature. It cannot be split. An uplink has one member.
pub struct Bundle {
    pub id: u64,
    pub slot: Slot,
    pub creator: Unit,
    pub members: UnitSet,
}

impl Bundle {
    /// Bytes in the self-contained form: 7 for a member's index and absolute fix, 1 for each further fix,
    /// and a 16-byte chain hash once in 64 slots.
    pub fn get_length(&self, cadence: i64) -> usize {
        let member_length = 7.0 + (cadence - 1) as f64 + 0.25 * cadence as f64;
        SIGNATURE_LENGTH + 10 + (self.members.len() as f64 * member_length).ceil() as usize
    }
}

pub struct Frame<M> {
    pub sender: Unit,
    /// All bytes but the channel's own overhead: header, tags, message and bundles.
    pub length: usize,
    pub message: M,
    /// Every bundle that the frame carries, plain or coded. Rogues filter frames by this.
    pub bundles: Vec<Rc<Bundle>>,
}

#[derive(Clone)]
pub struct NodeConfig {
    pub unit: Unit,
    pub unit_count: usize,
    pub drones: UnitSet,
    pub bytes_per_second: f64,
    pub frame_overhead: usize,
    /// The radio reports neither its queue nor which frames may have been jammed.
    pub is_ip_radio: bool,
}

pub struct Context<'a, M> {
    pub now_ms: i64,
    pub rng: &'a mut fastrand::Rng,
    /// Own frames that have not left yet. `None` on an IP radio.
    pub queue_depth: Option<usize>,
    /// The design must then send its most expensive requests, 50 a second.
    pub is_leech: bool,
    pub(crate) unit: Unit,
    pub(crate) outbox: &'a mut Vec<Frame<M>>,
    pub(crate) checker: &'a mut crate::checker::Checker,
}

impl<M> Context<'_, M> {
    pub fn transmit(&mut self, length: usize, message: M, bundles: Vec<Rc<Bundle>>) {
        assert!(
            length <= 1200,
            "length {length} exceeds the 1200-byte frame limit"
        );
        self.outbox.push(Frame {
            sender: self.unit,
            length,
            message,
            bundles,
        });
    }

    /// Signs this node's update for the current slot.
    pub fn sign_update(&mut self) -> Rc<Bundle> {
        let members = [self.unit].into_iter().collect();
        Rc::new(Bundle {
            id: self.rng.u64(..),
            slot: self.now_ms / SLOT_MS,
            creator: self.unit,
            members,
        })
    }

    /// Sums bundles of one slot that have no member in common.
    pub fn sum_bundles(&mut self, parts: &[Rc<Bundle>]) -> Rc<Bundle> {
        let mut members = UnitSet::default();
        for part in parts {
            assert!(part.slot == parts[0].slot && members.intersection(&part.members).is_empty());
            members = members.union(&part.members);
        }
        Rc::new(Bundle {
            id: self.rng.u64(..),
            slot: parts[0].slot,
            creator: self.unit,
            members,
        })
    }

    /// Verifies a bundle, which is counted as CPU work, and shows its members.
    pub fn show_bundle(&mut self, bundle: &Bundle) {
        self.checker.show_bundle(self.unit, bundle, self.now_ms);
    }

    /// The position of `unit` in this node's picture, in metres.
    pub fn get_position(&self, unit: Unit) -> Option<[f64; 2]> {
        self.checker.get_shown_position(self.unit, unit)
    }
}

pub trait Design {
    type Message: Clone;
    fn new(config: NodeConfig, now_ms: i64) -> Self;
    fn get_label(message: &Self::Message) -> &'static str;
    fn handle_frame(&mut self, context: &mut Context<Self::Message>, frame: &Frame<Self::Message>);
    /// An own frame has left. `is_suspect` is true if the node heard no other frame in its dwell. Never called on an IP radio.
    fn handle_sent(
        &mut self,
        _context: &mut Context<Self::Message>,
        _frame: &Frame<Self::Message>,
        _is_suspect: bool,
    ) {
    }
    fn handle_tick(&mut self, context: &mut Context<Self::Message>);
}

/// Reads a tuning value from the environment.
pub fn get_parameter(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| {
        text.parse().expect("a parameter must be a number")
    })
}

pub fn hash_pair(first: u64, second: u64) -> u64 {
    fastrand::Rng::with_seed(
        first.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ second.wrapping_mul(0xD6E8_FEB8_6659_FD93),
    )
    .u64(..)
}
