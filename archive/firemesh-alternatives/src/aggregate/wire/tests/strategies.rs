//! Generators of valid wire values, weighted toward the limits of each field.

use std::sync::LazyLock;

use firemesh_log::Seal;
use firemesh_log::aggsig::Signature;
use firemesh_log::{Authority, HashedUpdate, Identity, Link, MAX_RUN_LENGTH, Update};
use firemesh_types::{Fix, KeyId, MAX_UNIT_COUNT, Report, Slot, UnitId, UnitKind, UnixMs};
use fixedbitset::FixedBitSet;
use proptest::collection::{btree_map, btree_set, vec};
use proptest::option;
use proptest::prelude::*;

use crate::aggregate::schedule::Turn;
use crate::aggregate::wire::announce::{Announce, Digest, RelayState};
use crate::aggregate::wire::bundle::WireBundle;
use crate::aggregate::wire::item::{Item, LOCAL_HOP_COUNT, Tip};
use crate::aggregate::wire::pull::{MAX_LIST_LENGTH, Nack, Pull};
use crate::aggregate::wire::run::WireRun;
use crate::aggregate::wire::stream_frame::{Poll, StreamFrame};
use crate::aggregate::wire::uplink::Uplink;
use firemesh_proto::common::records::{BUCKET_COUNT, RecordDigest};
use firemesh_proto::common::token_chain::Token;

pub const SLOT: Slot = 3_600_000_000;
pub const NOW_MS: UnixMs = to_start_ms(SLOT);
pub const MAX_LATITUDE: i32 = 9_000_000;
pub const MAX_LONGITUDE: i32 = 18_000_000;
const SLOT_MS: u32 = 500;

pub static IDENTITY: LazyLock<Identity> = LazyLock::new(|| {
    let mut authority = Authority::new(&[1; 32], SLOT_MS);
    authority.enroll("Crew", UnitKind::Crew, &[2; 32]).unwrap()
});

/// What a receiver reports in one slot.
#[derive(Clone, Debug)]
enum Measurement {
    /// A fix unrelated to the previous one. Its time is relative to the start of the slot.
    Jump(Fix),
    Move {
        offset_ms: i64,
        displacement: [i32; 2],
        acceleration: i16,
    },
    Repeat,
    NoFix,
    NeverMeasured,
}

pub const fn to_start_ms(slot: Slot) -> UnixMs {
    slot as UnixMs * SLOT_MS as UnixMs
}

/// Returns one update for each report, the last of them in [`SLOT`].
pub fn link_reports(mut previous: Option<Link>, reports: &[Report]) -> Vec<HashedUpdate> {
    let slots = SLOT + 1 - reports.len() as Slot..;
    let updates = slots.zip(reports).map(|(slot, &report)| {
        let update = Update {
            slot,
            report,
            previous,
        };
        let hashed = HashedUpdate::new(&IDENTITY.certificate, update);
        previous = Some(hashed.to_link());
        hashed
    });
    updates.collect()
}

pub fn build_run(base: Option<&HashedUpdate>, updates: &[HashedUpdate]) -> WireRun {
    let updates: Vec<_> = updates.iter().map(HashedUpdate::update).collect();
    WireRun::new(
        &IDENTITY.certificate,
        base.map(HashedUpdate::update),
        &updates,
    )
}

pub fn generate_unit() -> impl Strategy<Value = UnitId> {
    prop_oneof![0u16..50, 0..MAX_UNIT_COUNT as u16].prop_map(UnitId)
}

prop_compose! {
    pub fn generate_chain()(
        measurements in vec(generate_measurement(), 1..=MAX_RUN_LENGTH),
        link in option::of((prop_oneof![1u64..4, 1..SLOT / 2], any::<[u8; 16]>())),
    ) -> Vec<HashedUpdate> {
        let first_slot = SLOT + 1 - measurements.len() as Slot;
        let mut report = Report::default();
        let reports: Vec<_> = (first_slot..).zip(measurements).map(|(slot, measurement)| {
            report = measurement.apply(report, to_start_ms(slot));
            report
        }).collect();
        link_reports(link.map(|(distance, hash)| Link { slot: first_slot - distance, hash }), &reports)
    }
}

prop_compose! {
    pub fn generate_uplink()(
        signature in generate_signature(),
        run in generate_run(),
        [is_joining, is_dependent, signs_every_slot] in any::<[bool; 3]>(),
    ) -> Uplink {
        Uplink { slot: SLOT, signature, run, is_joining, is_dependent, signs_every_slot }
    }
}

prop_compose! {
    pub fn generate_pull()(
        time_ms in NOW_MS - 30_000..NOW_MS + 30_000,
        [requests_signatures, is_dependent] in any::<[bool; 2]>(),
        nack in option::of((any::<u8>(), any::<u16>(), 0u8..32)),
        heads in vec((generate_unit(), generate_slot()), 0..40),
        bundles in vec((generate_unit(), generate_slot()), 0..=MAX_LIST_LENGTH),
        members in vec((generate_unit(), generate_slot()), 0..=MAX_LIST_LENGTH),
        keys in vec((generate_unit(), any::<u16>()), 0..=MAX_LIST_LENGTH),
        record_checksums in any::<Option<[u8; BUCKET_COUNT]>>(),
    ) -> Pull {
        Pull {
            time_ms,
            requests_signatures,
            is_dependent,
            nack: nack.map(|(frame_index, first_missing, deficit)| Nack { frame_index, first_missing, deficit }),
            heads,
            bundles,
            members,
            certificates: keys.into_iter().map(|(unit, epoch)| KeyId { unit, epoch }).collect(),
            record_checksums,
        }
    }
}

prop_compose! {
    pub fn generate_announce()(
        time_ms in NOW_MS - 86_400_000..NOW_MS + 86_400_000,
        [needs_relay, is_repairing, is_catching_up] in any::<[bool; 3]>(),
        time_source in (0..3u8).prop_filter_map("time source", firemesh_proto::common::mesh_clock::TimeSource::from_repr),
        digest in generate_digest(),
        relay in option::of(generate_relay_state()),
    ) -> Announce {
        Announce { time_ms, time_source, needs_relay, primary: relay.as_ref().and_then(|state| state.sponsor), nominees: relay.iter().flat_map(|state| state.neighbours.iter().copied().take(2)).collect(), is_repairing, is_catching_up, digest, relay }
    }
}

prop_compose! {
    /// The caller adds the symbol, which borrows its data.
    pub fn generate_stream_frame()(
        (index, token, previous_check, symbol_count, is_idle) in any::<(u8, Token, u8, u16, bool)>(),
        poll in option::of((NOW_MS - 1000..NOW_MS + 1000, generate_units(), generate_units())),
    ) -> StreamFrame<'static> {
        let poll = poll.map(|(time_ms, missing, joined)| Poll { time_ms, missing, joined });
        StreamFrame { index, token, previous_check, symbol_count, is_idle, ends_signing: index % 2 == 0, poll, symbol: None }
    }
}

pub fn generate_item() -> impl Strategy<Value = Item<'static>> {
    let tip =
        (generate_unit(), generate_slot(), any::<u32>()).prop_map(|(unit, slot, checksum)| Tip {
            unit,
            slot,
            checksum,
        });
    prop_oneof![
        (0..=LOCAL_HOP_COUNT, generate_bundle())
            .prop_map(|(hop_count, bundle)| Item::Bundle { hop_count, bundle }),
        (any::<u32>(), vec(tip, 0..40)).prop_map(|(salt, tips)| Item::Tips { salt, tips }),
    ]
}

prop_compose! {
    fn generate_bundle()(
        slot in generate_slot(),
        signature in generate_signature(),
        members in btree_map(generate_unit(), generate_run(), 1..8),
    ) -> WireBundle {
        WireBundle { slot, signature, members: members.into_iter().collect() }
    }
}

prop_compose! {
    fn generate_run()(chain in generate_chain(), has_base: bool) -> WireRun {
        match chain.split_first() {
            Some((base, rest @ [_, ..])) if has_base => build_run(Some(base), rest),
            _ => build_run(None, &chain),
        }
    }
}

prop_compose! {
    fn generate_digest()(
        unit_count in prop_oneof![0usize..100, Just(MAX_UNIT_COUNT)],
        listed in generate_units(),
        are_others_live: bool,
        silent_age in 0u64..1 << 50,
        (hop_key_epoch, perimeter_version) in any::<(u32, u32)>(),
        records in option::of((1u32.., any::<u32>())),
    ) -> Digest {
        let mut live = FixedBitSet::with_capacity(unit_count);
        live.extend(listed.iter().map(|unit| unit.to_index()).filter(|index| *index < unit_count));
        if are_others_live {
            live.toggle_range(..);
        }
        let (count, checksum) = records.unwrap_or_default();
        Digest { live, silent_age, records: RecordDigest { hop_key_epoch, perimeter_version, count, checksum } }
    }
}

prop_compose! {
    fn generate_relay_state()(
        (token_index, token, session, follower_count) in any::<(u16, Token, u16, u16)>(),
        (cadence, phase) in (1u8..=4, 0u8..4),
        [is_retiring, is_congested] in any::<[bool; 2]>(),
        sponsor in option::of(generate_unit()),
        neighbours in generate_units(),
    ) -> RelayState {
        RelayState {
            is_answering: session % 2 == 0,
            is_established: session % 3 == 0,
            is_successor: session % 5 == 0,
            offers: neighbours.iter().copied().step_by(2).collect(),
            token_index,
            token,
            session,
            turn: Turn { cadence, phase },
            follower_count,
            is_retiring,
            is_congested,
            sponsor,
            neighbours,
        }
    }
}

prop_compose! {
    fn generate_fix()(
        time_ms in prop_oneof![0i64..500, -86_400_000i64..0],
        latitude in generate_coordinate(MAX_LATITUDE),
        longitude in generate_coordinate(MAX_LONGITUDE),
        altitude_hae_m in option::of(generate_quantity()),
        ground_velocity in option::of([generate_quantity(), generate_quantity()]),
        climb in option::of(generate_quantity()),
    ) -> Fix {
        Fix { time_ms, latitude, longitude, altitude_hae_m, ground_velocity, climb }
    }
}

fn generate_measurement() -> impl Strategy<Value = Measurement> {
    let offset_ms = prop_oneof![Just(0), 0i64..500];
    prop_oneof![
        3 => generate_fix().prop_map(Measurement::Jump),
        6 => (offset_ms, [-30..30, -30..30], -2i16..=2).prop_map(|(offset_ms, displacement, acceleration)| {
            Measurement::Move { offset_ms, displacement, acceleration }
        }),
        1 => Just(Measurement::Repeat),
        1 => Just(Measurement::NoFix),
        1 => Just(Measurement::NeverMeasured),
    ]
}

fn generate_coordinate(limit: i32) -> impl Strategy<Value = i32> {
    prop_oneof![Just(limit), Just(-limit), limit - 20..limit, -limit..limit]
}

fn generate_quantity() -> impl Strategy<Value = i16> {
    prop_oneof![3 => -60i16..60, 1 => Just(i16::MIN), 1 => Just(i16::MAX), 1 => any::<i16>()]
}

fn generate_slot() -> impl Strategy<Value = Slot> {
    prop_oneof![Just(0), SLOT - 70..SLOT + 70, 0u64..1 << 44]
}

fn generate_units() -> impl Strategy<Value = Vec<UnitId>> {
    btree_set(generate_unit(), 0..40).prop_map(Vec::from_iter)
}

fn generate_signature() -> impl Strategy<Value = Seal> {
    any::<[u8; 48]>().prop_map(|bytes| Seal::Aggregate(Signature(bytes)))
}

impl Measurement {
    fn apply(self, before: Report, slot_start_ms: UnixMs) -> Report {
        let fix = match (self, before.fix) {
            (Self::Jump(fix), _) => Fix {
                time_ms: slot_start_ms + fix.time_ms,
                ..fix
            },
            (
                Self::Move {
                    offset_ms,
                    displacement: [north, east],
                    acceleration,
                },
                Some(fix),
            ) => Fix {
                time_ms: slot_start_ms + offset_ms,
                latitude: (fix.latitude + north).clamp(-MAX_LATITUDE, MAX_LATITUDE),
                // Crosses the antimeridian.
                longitude: (fix.longitude + east + MAX_LONGITUDE).rem_euclid(2 * MAX_LONGITUDE)
                    - MAX_LONGITUDE,
                ground_velocity: (fix.ground_velocity)
                    .map(|axes| axes.map(|speed| speed.saturating_add(acceleration))),
                ..fix
            },
            (Self::Move { .. } | Self::Repeat, _) => return before,
            (Self::NoFix, fix) => {
                return Report {
                    fix,
                    has_fix: false,
                };
            }
            (Self::NeverMeasured, _) => return Report::default(),
        };
        Report {
            fix: Some(fix),
            has_fix: true,
        }
    }
}
