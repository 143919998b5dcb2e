//! A node in the middle of a busy fleet, for the tests of this crate and of those above it.

use std::sync::Arc;

use firemesh_log::{Authority, Bundle, HashedUpdate, Identity, Run, Scheme};
use firemesh_replica::ReplicaBoot;
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::{Head, HeadItem};
use firemesh_types::{Monotonic, Ms, RadioProfile, Report, Slot, UnitKind};

use crate::view::NodeState;

pub const SLOT_MS: Ms = 500;
pub const SLOT: Slot = 100;
pub const ITEM_ID: ItemId = 2;
pub const UNIT_COUNT: u8 = 20;

/// Returns the context of unit 0 at the start of `SLOT`, and all identities. The node has an IP
/// radio, predicts the load of 600 units, and holds each unit's run of `head_slot`.
pub fn create_context(head_slot: Slot) -> (NodeState, Vec<Arc<Identity>>) {
    create_context_of_kind(head_slot, UnitKind::Crew)
}

/// As `create_context`, with units of `kind`.
pub fn create_context_of_kind(head_slot: Slot, kind: UnitKind) -> (NodeState, Vec<Arc<Identity>>) {
    let mut authority = Authority::new(&[1; 32], SLOT_MS as _);
    let enroll_unit = |index| {
        let identity = authority.enroll(&format!("unit-{index}"), kind, &[index; 32]);
        Arc::new(identity.unwrap())
    };
    let identities = Vec::from_iter((2..2 + UNIT_COUNT).map(enroll_unit));
    let boot = ReplicaBoot {
        identity: &identities[0],
        roster: &authority.build_roster(),
        stored: &Default::default(),
        now: Default::default(),
        wall_clock_ms: 0,
    };
    let radio = RadioProfile {
        has_send_reports: false,
        frame_overhead_bytes: 71,
        ..RadioProfile::default()
    };
    let mut context = NodeState::new(&boot, radio, true, [0; 32]);
    context.load.update(600, 600, 7.0, [1.0, 0.1], 0.4, false);
    context.load.signing_interval = 3;
    set_slot_age(&mut context, 0);
    for identity in &identities {
        set_head(&mut context, identity, head_slot);
    }
    (context, identities)
}

pub fn set_slot_age(context: &mut NodeState, age_ms: Ms) {
    context.now_ms = SLOT as Ms * SLOT_MS + age_ms;
    context.time.now = Monotonic::from_micros(context.now_ms as u64 * 1000);
    context.time.unix_ms = context.replica.get_incident().to_start_ms(SLOT) + age_ms;
    context.time.slot = SLOT + (age_ms / SLOT_MS) as Slot;
}

pub fn set_head(context: &mut NodeState, identity: &Identity, slot: Slot) {
    context.replica.ledger.set_head(Head {
        signed_slot: slot,
        max_used_slot: 0,
        received_slot: 0,
        key: identity.certificate.key,
        slot,
        run_length: 3,
        has_position: true,
        hash: Default::default(),
        item: Arc::new(HeadItem {
            id: ITEM_ID,
            member_count: 1,
            bytes: [].into(),
        }),
    });
}

/// Returns a run of one fix in `SLOT`.
pub fn sign_run(origin: &Identity) -> Bundle {
    sign_run_in_slot(origin, SLOT)
}

pub fn sign_run_in_slot(origin: &Identity, slot: Slot) -> Bundle {
    let update = HashedUpdate::open_run(&origin.certificate, slot, Report::default(), None);
    let seal = origin.sign_update(Scheme::Aggregate, &update);
    let run = Run {
        certificate: origin.certificate.clone(),
        updates: [update].into_iter().collect(),
        preamble: None,
    };
    Bundle::new(slot, vec![run], seal).unwrap()
}
