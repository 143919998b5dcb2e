//! Near a flood, a listener that has none of this node's tokens needs a tag for its first frame.

use firemesh_link::frame::Stamp;
use firemesh_types::UnitId;
use rand::Rng;

use crate::define_context;
use crate::parameters::*;
use crate::wire::broadcast::ReceiverTags;

define_context! {
    read: [Replica, Selector],
    write: [Link, Random],
}

#[derive(Default)]
pub struct Tagger {
    due_ms: Ms,
}

impl Tagger {
    /// `resumed_ms` is when the node sent its first broadcast after a pause.
    pub fn make_tags(
        &mut self,
        context: &mut Context,
        stamp: Stamp,
        room: usize,
        resumed_ms: Ms,
    ) -> Vec<u8> {
        let (now_ms, is_flooded) = (
            context.now_ms,
            context.link.radio.is_flooded(context.now_ms),
        );
        (context.link.radio.flood_claims_ms)
            .retain(|_, claimed_ms| now_ms - *claimed_ms < FLOOD_CLAIM_MS);
        if !is_flooded && context.link.radio.flood_claims_ms.is_empty()
            || context.now_ms < self.due_ms
        {
            return ReceiverTags::EMPTY.to_vec();
        }
        let (topology, own_index) = (
            &context.selector.topology,
            context.get_own_unit().to_index(),
        );
        let may_hear = |unit: &UnitId| {
            topology
                .get_distance_m(own_index, unit.to_index())
                .is_none()
                || topology.get_range_m(own_index, unit.to_index()) == 0.0
                || topology.is_in_range(own_index, unit.to_index(), 1.15)
        };
        let units = match is_flooded {
            true => Vec::from_iter(context.replica.directory.iter_current().filter(may_hear)),
            false => Vec::from_iter(context.link.radio.flood_claims_ms.keys().copied()),
        };
        let span = (units.last().map_or(0, |unit| unit.to_index()) + 1)
            .min(ReceiverTags::MAX_UNIT_SPAN - 64);
        let max_count = room.saturating_sub(3 + span / 8);
        if max_count < units.len().min(MIN_TAGGED_COUNT) {
            return ReceiverTags::EMPTY.to_vec();
        }
        let interval_ms = match context.now_ms - resumed_ms < ROUND_MS {
            true => TAG_INTERVAL_MS,
            false => SETTLED_TAG_INTERVAL_MS,
        };
        self.due_ms = context.now_ms
            + interval_ms * max_count.min(units.len()) as Ms / units.len().max(1) as Ms;
        // If they do not all fit, each frame has a random part.
        let start = context
            .rng
            .random_range(0..units.len().max(1))
            .saturating_sub(max_count / 2);
        let part = &units[start.min(units.len().saturating_sub(max_count))..];
        let tags = (part
            .iter()
            .take(max_count)
            .take_while(|unit| usize::from(unit.0 - part[0].0) < span))
        .filter_map(|unit| {
            Some((
                *unit,
                ReceiverTags::compute_tag(&context.get_send_key(*unit)?, stamp),
            ))
        });
        ReceiverTags::encode(&Vec::from_iter(tags))
    }
}
