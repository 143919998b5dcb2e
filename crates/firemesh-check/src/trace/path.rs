//! The hops by which a run reached an observer, found backwards from the display.

use firemesh_types::Slot;

use super::index::{FrameIndex, Item, Run, Transmission};
use super::sample::ShownPair;
use crate::record::HarnessMicros;

pub struct Path<'a> {
    pub pair: ShownPair,
    /// The run that the observer showed. `None` if no honest frame explains the display.
    pub slot: Option<Slot>,
    /// From the origin on. The first sender is another node if it had the run from no honest frame.
    pub hops: Vec<Hop<'a>>,
}

pub struct Hop<'a> {
    pub item: &'a Item<'a>,
    /// The sender's first frame with the item or its parity.
    pub first: Transmission<'a>,
    /// The sender's frame that gave the next node the item.
    pub delivery: Transmission<'a>,
    /// True if that node is a gateway, from which the item crossed the backhaul.
    pub is_exported: bool,
}

type Arrival<'a> = (&'a Item<'a>, Transmission<'a>);

impl<'a> Hop<'a> {
    fn new((item, delivery): Arrival<'a>) -> Self {
        let own_frames = (item.copies.iter().chain(&item.parity))
            .filter(|other| other.frame.get_sender() == delivery.frame.get_sender());
        let first = own_frames.min_by_key(|other| other.get_queued_time());
        Self {
            item,
            first: first.copied().unwrap_or(delivery),
            delivery,
            is_exported: false,
        }
    }

    pub fn get_sender(&self) -> usize {
        self.delivery.frame.get_sender()
    }

    /// Returns whether the sender had been asked for the item when it queued `transmission`.
    pub fn is_requested(&self, transmission: Transmission) -> bool {
        (self.item.requests.iter()).any(|(request, target)| {
            *target == self.get_sender()
                && request.has_reached(*target, transmission.get_queued_time())
        })
    }
}

impl<'a> Path<'a> {
    pub fn find(index: &'a FrameIndex<'a>, pair: ShownPair, last_slot: Slot) -> Self {
        let mut runs = index.list_runs(pair.origin, pair.shown_sequence..=last_slot);
        let found = runs.find_map(|(slot, run)| {
            // Most observers that overhear an uplink wait for its bundle.
            let (observer, time) = (pair.observer, pair.shown_time);
            let hop = (find_arrival(index, &run.bundles, observer, time).map(Hop::new))
                .or_else(|| {
                    find_arrival(index, run.uplink.as_slice(), observer, time).map(Hop::new)
                })
                .or_else(|| find_export(index, run, [pair.origin, observer], time))?;
            Some((slot, list_hops(index, run, pair.origin, hop)))
        });
        let (slot, hops) = found.unzip();
        Self {
            pair,
            slot,
            hops: hops.unwrap_or_default(),
        }
    }
}

fn list_hops<'a>(
    index: &'a FrameIndex<'a>,
    run: &Run,
    origin: usize,
    last_hop: Hop<'a>,
) -> Vec<Hop<'a>> {
    let find_previous = |hop: &Hop<'a>| {
        // Each hop ends earlier than the next, even in a damaged record, so the search ends.
        let deadline = hop.first.get_queued_time().min(hop.delivery.end - 1);
        let sender = hop.get_sender();
        let find_source = || {
            find_arrival(index, run.uplink.as_slice(), sender, deadline)
                .or_else(|| find_arrival(index, &run.bundles, sender, deadline))
        };
        // A sender that had not received the item has made it.
        (find_item_arrival([hop.item], sender, deadline).map(Hop::new))
            .or_else(|| find_export(index, run, [origin, sender], deadline))
            .or_else(|| (sender != origin).then(find_source)?.map(Hop::new))
    };
    let mut hops = Vec::from_iter(std::iter::successors(Some(last_hop), find_previous));
    hops.reverse();
    hops
}

/// Returns the first bundle with the run that a gateway of the origin's net sent or received, if `node`
/// has a backhaul and is outside that net.
fn find_export<'a>(
    index: &'a FrameIndex<'a>,
    run: &Run,
    [origin, node]: [usize; 2],
    deadline: HarnessMicros,
) -> Option<Hop<'a>> {
    let is_in_origin_net =
        |gateway: usize| index.nodes[gateway].net_index == index.nodes[origin].net_index;
    if !index.gateways.contains(&node) || is_in_origin_net(node) {
        return None;
    }
    let exporters = (index.gateways.iter().copied()).filter(|gateway| is_in_origin_net(*gateway));
    let arrivals = exporters.filter_map(|gateway| {
        let mut items = run.bundles.iter().map(|&item| &index.items[item]);
        let own_bundle = items.find_map(|item| {
            let first = *item.copies.first()?;
            (first.frame.get_sender() == gateway && first.end <= deadline).then_some((item, first))
        });
        own_bundle.or_else(|| find_arrival(index, &run.bundles, gateway, deadline))
    });
    Some(Hop {
        is_exported: true,
        ..Hop::new(arrivals.min_by_key(|(_, copy)| copy.end)?)
    })
}

fn find_arrival<'a>(
    index: &'a FrameIndex<'a>,
    item_indexes: &[usize],
    node: usize,
    deadline: HarnessMicros,
) -> Option<Arrival<'a>> {
    let items = item_indexes.iter().map(|&item| &index.items[item]);
    find_item_arrival(items, node, deadline)
}

/// Returns the first copy of any of `items` that reached `node` by `deadline`. Without one, the
/// node must have decoded the item, and the last parity is taken as the one that sufficed.
fn find_item_arrival<'a>(
    items: impl IntoIterator<Item = &'a Item<'a>> + Clone,
    node: usize,
    deadline: HarnessMicros,
) -> Option<Arrival<'a>> {
    let has_reached = |transmission: &&Transmission| transmission.has_reached(node, deadline);
    let copies = (items.clone().into_iter())
        .filter_map(|item| Some((item, *item.copies.iter().find(has_reached)?)));
    let parity = (items.into_iter())
        .filter_map(|item| Some((item, *item.parity.iter().rfind(has_reached)?)));
    (copies.min_by_key(|(_, copy)| copy.end)).or_else(|| parity.max_by_key(|(_, last)| last.end))
}
