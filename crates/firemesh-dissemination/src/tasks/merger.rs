//! Sums the global bundles of one region into one, when they leave it. Most collectors of a sparse
//! mesh have few runs, so signatures would otherwise be half of what crosses it.

use std::sync::Arc;

use firemesh_log::{VerifiedBundle, decode_bundle_header, encode_bundle};
use firemesh_replica::item::{ItemId, encode_bundle_item};
use firemesh_types::UnitId;

use crate::define_context;
use crate::state::store::{LiveItem, list_units};
use crate::wire::item::{NOTICE_OVERHEAD_BYTES, compute_item_id};

define_context! {
    read: [Load],
    write: [Store],
}

/// Takes an encoded bundle from `sender`, which counts as a copy of each bundle that it includes.
pub fn count_merged_copy(context: &mut Context, sender: UnitId, encoded: &[u8]) {
    let Some(header) = decode_bundle_header(encoded) else {
        return;
    };
    let units = Vec::from_iter(header.keys.iter().map(|key| key.unit));
    for id in context.store.list_parts(header.slot, &units) {
        context.store.count_copy(context.now_ms, id, sender);
    }
}

/// Returns `ids`, with the bundles of other regions replaced by as few as fit a frame each.
pub fn merge_bundles(context: &mut Context, ids: Vec<ItemId>) -> Vec<ItemId> {
    let max_length = context.load.get_max_payload() - NOTICE_OVERHEAD_BYTES;
    let mut groups: Vec<(Vec<ItemId>, VerifiedBundle)> = Vec::new();
    let mut merged_ids = Vec::new();
    for id in ids {
        // Within its region each node holds other parts, and sums that overlap would both be sent.
        let item = (context.store.get(id))
            .filter(|item| item.relay.is_some_and(|relay| !relay.is_in_region));
        let Some(bundle) = item.and_then(|item| item.bundle.clone()) else {
            merged_ids.push(id);
            continue;
        };
        let same_slot = (groups.iter_mut()).filter(|(_, sum)| sum.slot() == bundle.slot());
        let extension = same_slot.into_iter().find_map(|group| {
            let sum = VerifiedBundle::merge(&[group.1.clone(), bundle.clone()]).ok()?;
            (encode_bundle(&sum).len() < max_length).then_some((group, sum))
        });
        match extension {
            Some((group, sum)) => {
                group.0.push(id);
                group.1 = sum;
            }
            None => groups.push((vec![id], bundle)),
        }
    }
    merged_ids.extend(
        groups
            .into_iter()
            .map(|(part_ids, sum)| replace_parts(context, &part_ids, sum)),
    );
    merged_ids
}

/// The sum takes over the state of the first part.
fn replace_parts(context: &mut Context, part_ids: &[ItemId], sum: VerifiedBundle) -> ItemId {
    let Some(first) = (context.store.get(part_ids[0])).filter(|_| part_ids.len() > 1) else {
        return part_ids[0];
    };
    let live = first.live.as_ref().map(|live| LiveItem {
        units: list_units(&sum),
        is_pushed: false,
        ..*live
    });
    let (copies, relay) = (first.copies.clone(), first.relay);
    let bytes: Arc<[u8]> = encode_bundle_item(&encode_bundle(&sum)).into();
    let id = compute_item_id(&bytes);
    part_ids.iter().for_each(|id| context.store.end_life(*id));
    context.store.insert(context.now_ms, id, &bytes);
    if let Some(item) = context.store.get_mut(id) {
        (item.live, item.copies, item.relay, item.bundle) = (live, copies, relay, Some(sum));
    }
    id
}

#[cfg(test)]
mod tests {
    use firemesh_log::VerifyJob;

    use super::*;
    use crate::state::store::Relay;
    use crate::testing::{SLOT, create_context, sign_run_in_slot};
    use crate::view::NodeState;

    /// Returns a node that relays the items 0, 2 and 4: runs of the units 1 and 2 in `SLOT`, and of unit 3 in the next.
    fn create_relay(is_in_region: bool) -> NodeState {
        let (mut context, identities) = create_context(SLOT - 1);
        for (id, unit, slot) in [(0, 1, SLOT), (2, 2, SLOT), (4, 3, SLOT + 1)] {
            let job = VerifyJob {
                bundles: vec![sign_run_in_slot(&identities[unit], slot)],
                weight_seed: [1; 32],
            };
            context.store.insert(context.now_ms, id, &[id as u8].into());
            let item = context.store.get_mut(id).unwrap();
            item.bundle = job.run().remove(0).ok();
            item.live = Some(LiveItem::default());
            item.relay = Some(Relay {
                is_in_region,
                ..Relay::default()
            });
        }
        context
    }

    #[test]
    fn bundles_of_one_slot_are_merged_only_outside_their_region() {
        assert_eq!(
            merge_bundles(&mut create_relay(true).narrow(), vec![0, 2, 4]),
            [0, 2, 4]
        );
        let mut context = create_relay(false);
        let ids = merge_bundles(&mut context.narrow(), vec![0, 2, 4]);
        assert_eq!(ids[1..], [4]);
        let sum = context
            .decode_bundle(&context.store.get(ids[0]).unwrap().bytes[1..])
            .unwrap();
        let job = VerifyJob {
            bundles: vec![sum],
            weight_seed: [1; 32],
        };
        assert_eq!(
            list_units(&job.run().remove(0).unwrap()),
            [UnitId(1), UnitId(2)]
        );
        assert_eq!(context.store.iter_live().count(), 2);
    }

    #[test]
    fn a_sum_counts_as_a_copy_of_its_parts() {
        let mut sender = create_relay(false);
        let id = merge_bundles(&mut sender.narrow(), vec![0, 2])[0];
        let mut context = create_relay(false);
        count_merged_copy(
            &mut context.narrow(),
            UnitId(9),
            &sender.store.get(id).unwrap().bytes[1..],
        );
        let counts = [0, 2, 4].map(|id| context.store.get(id).unwrap().copies.len());
        assert_eq!(counts, [1, 1, 0]);
    }
}
