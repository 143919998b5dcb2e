//! Divides the channel's busy time by what each byte achieved.

use std::collections::{BTreeMap, HashMap};

use firemesh_types::{FrameType, Slot, UnitId};
use fixedbitset::FixedBitSet;

use super::index::Transmission;
use crate::promises::deadline::DEADLINE_MICROS;
use crate::record::{AirFrame, BundleId, Content, HarnessMicros};
use crate::report::{AirtimeCause, NodeShares, RadioTime};
use crate::world::World;

#[derive(PartialEq, Eq, Hash)]
enum ItemKey {
    Uplink(UnitId),
    Bundle(BundleId),
}

/// The nodes that have had a copy of one item.
#[derive(Default)]
struct Spread {
    slot: Slot,
    holders: FixedBitSet,
    /// Those whose copy reached any node.
    senders: Vec<usize>,
}

/// Returns `None` for a record without frames.
pub fn measure_airtime_causes(world: &World) -> Option<BTreeMap<AirtimeCause, f64>> {
    let duration_nanos = world.header.duration_s.max(1e-6) * 1e9 * world.header.count_nets() as f64;
    let mut spreads = HashMap::new();
    let mut shares = BTreeMap::new();
    for &(time, ref frame) in &world.frames {
        let mut causes = Vec::from_iter(frame.parts.iter().map(|part| {
            let cause = classify_part(world, &mut spreads, time, frame, &part.content);
            (cause, f64::from(part.byte_count))
        }));
        let part_bytes: f64 = causes.iter().map(|(_, byte_count)| byte_count).sum();
        let overhead_bytes = (f64::from(frame.byte_count) - part_bytes).max(0.0);
        let overhead_cause = classify_overhead(frame, &causes);
        causes.push((Some(overhead_cause), overhead_bytes));
        let share_per_byte =
            frame.airtime_nanos as f64 / duration_nanos / (part_bytes + overhead_bytes).max(1.0);
        for (cause, byte_count) in causes {
            let cause = cause.unwrap_or(match overhead_cause {
                AirtimeCause::FrameOverhead => AirtimeCause::FrameSignature,
                cause => cause,
            });
            *shares.entry(cause).or_default() += byte_count * share_per_byte;
        }
    }
    (!world.frames.is_empty()).then_some(shares)
}

/// Returns `None` for a record without frames.
pub fn measure_radio_time(world: &World) -> Option<RadioTime> {
    let mut last_ends = vec![0; world.nodes.len()];
    let mut micros = vec![[0.0; 2]; world.nodes.len()];
    for &(end, ref frame) in &world.frames {
        if let Some([on_air, waiting]) = micros.get_mut(frame.get_sender()) {
            let transmission = Transmission { end, frame };
            let last_end = std::mem::replace(&mut last_ends[frame.get_sender()], end);
            let start = transmission.get_start_time();
            *on_air += (end - start) as f64;
            *waiting += (start - transmission.get_queued_time().max(last_end)).max(0) as f64;
        }
    }
    let duration_micros = world.header.duration_s.max(1e-6) * 1e6;
    let [on_air, waiting] = [0, 1].map(|index| {
        let mut shares = Vec::from_iter(micros.iter().map(|node| node[index] / duration_micros));
        shares.sort_by(f64::total_cmp);
        let [p50, p90, max] =
            [50, 90, 100].map(|percent| shares[(shares.len() * percent).div_ceil(100) - 1]);
        NodeShares { p50, p90, max }
    });
    (!world.frames.is_empty()).then_some(RadioTime { on_air, waiting })
}

/// Returns `None` for a frame's signature, whose cause depends on the other parts.
fn classify_part(
    world: &World,
    spreads: &mut HashMap<ItemKey, Spread>,
    time: HarnessMicros,
    frame: &AirFrame,
    content: &Content,
) -> Option<AirtimeCause> {
    let (key, slot, first_cause) = match *content {
        Content::Uplink { unit, slot } => (ItemKey::Uplink(unit), slot, AirtimeCause::Uplink),
        Content::Bundle { slot, .. } if time - world.get_slot_time(slot) > DEADLINE_MICROS => {
            return Some(AirtimeCause::OldBundle);
        }
        Content::Bundle { id, slot, .. } => (ItemKey::Bundle(id), slot, AirtimeCause::Bundle),
        Content::Parity { .. } if frame.receivers.is_clear() => return Some(AirtimeCause::Lost),
        Content::Parity { ref ids } => {
            let mut known = (ids.iter()).filter_map(|&id| spreads.get(&ItemKey::Bundle(id)));
            return Some(
                match known.all(|spread| frame.receivers.is_subset(&spread.holders)) {
                    true => AirtimeCause::NeedlessRepeat,
                    false => AirtimeCause::Parity,
                },
            );
        }
        Content::Request { .. } => return Some(AirtimeCause::Pull),
        Content::Poll { .. } => return Some(AirtimeCause::Poll),
        Content::Digest => return Some(AirtimeCause::Digest),
        Content::Notice => return Some(AirtimeCause::Notice),
        Content::Record => return Some(AirtimeCause::Record),
        Content::KeyRequest => return Some(AirtimeCause::KeyRequest),
        Content::Rogue => return Some(AirtimeCause::Rogue),
        Content::Signature => return None,
    };
    let spread = spreads.entry(key).or_default();
    if spread.slot != slot {
        *spread = Spread {
            slot,
            ..Spread::default()
        };
    }
    spread.holders.grow_and_insert(frame.get_sender());
    if frame.receivers.is_clear() {
        return Some(AirtimeCause::Lost);
    }
    let has_new_receiver = !frame.receivers.is_subset(&spread.holders);
    let is_repeat = spread.senders.contains(&frame.get_sender());
    spread.holders.union_with(&frame.receivers);
    spread
        .senders
        .extend((!is_repeat).then_some(frame.get_sender()));
    Some(match (has_new_receiver, is_repeat) {
        (true, _) => first_cause,
        (false, true) => AirtimeCause::NeedlessRepeat,
        (false, false) => AirtimeCause::NeedlessForwarding,
    })
}

/// Live data that arrives has its overhead counted apart. Any other overhead belongs to the data.
fn classify_overhead(frame: &AirFrame, parts: &[(Option<AirtimeCause>, f64)]) -> AirtimeCause {
    // The live causes come first.
    match parts.iter().filter_map(|&(cause, _)| cause).min() {
        Some(cause) if cause < AirtimeCause::FrameOverhead => AirtimeCause::FrameOverhead,
        Some(cause) => cause,
        None => match frame.frame_type {
            FrameType::Poll => AirtimeCause::Poll,
            FrameType::Digest => AirtimeCause::Digest,
            FrameType::Pull => AirtimeCause::Pull,
            FrameType::Record => AirtimeCause::Record,
            _ => AirtimeCause::Other,
        },
    }
}
