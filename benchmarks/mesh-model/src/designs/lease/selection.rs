//! Chooses the two leases once a slot, from verified deliveries and a ranking that all nodes share.

use super::{Context, Node, parameter};
use crate::node::hash_pair;
use crate::scenario::get_distance;
use crate::units::Unit;

impl Node {
    /// Returns true if the change should not wait for this node's turn.
    pub fn select_leases(&mut self, context: &mut Context) -> bool {
        let (now_ms, peers, [primary, standby]) = (context.now_ms, &self.peers, self.origin.leases);
        let last_heard_ms = peers.iter().map(|peer| peer.heard_ms).max().unwrap_or(0);
        let neighbors: Vec<Unit> = (0..peers.len())
            .filter(|&unit| {
                peers[unit].heard_ms > (last_heard_ms - 1500 * self.cadence.max(2)).max(0)
            })
            .collect();
        let is_live = |unit: Unit| peers[unit].head > self.slot - 2 * self.cadence - 1;
        self.origin.live_count = (0..peers.len()).filter(|&unit| is_live(unit)).count();
        self.listener.neighbor_count = neighbors.len();
        let count_forwarders = |is_primary| {
            peers
                .iter()
                .filter(|peer| {
                    now_ms - peer.stream_heard_ms < 500 && (peer.follower_count > 0) == is_primary
                })
                .count()
        };
        self.listener.forwarder_counts = [
            1 + 2 * count_forwarders(false),
            1 + count_forwarders(true) * 3 / 2,
        ];
        // Silence of the whole channel says nothing about any neighbour.
        if now_ms - last_heard_ms > 450 && self.cadence > 1 {
            return false;
        }
        if context.is_leech {
            self.origin.next_leases = [(); 2].map(|_| context.rng.choice(&neighbors).copied());
            return true;
        }

        let get_range = |unit: Unit| {
            Some(get_distance(
                context.get_position(self.config.unit)?,
                context.get_position(unit)?,
            ))
        };
        let is_drone = |unit: Unit| self.config.drones.contains(unit);
        let reach_m = neighbors
            .iter()
            .filter_map(|&unit| get_range(unit))
            .fold(0.0, f64::max);
        let is_near = |unit: Unit, fraction: f64| {
            get_range(unit).is_none_or(|range_m| range_m < fraction * reach_m)
        };
        let is_streaming = |unit: Unit| {
            last_heard_ms - peers[unit].stream_heard_ms < parameter!("SILENCE_MS", 600) as i64
        };
        let reference_score = neighbors
            .iter()
            .filter(|&&unit| is_streaming(unit))
            .map(|&unit| peers[unit].score)
            .fold(0.0, f64::max)
            .min(self.origin.live_count as f64 * 2.0 / self.cadence as f64);
        let is_working = |unit: Unit| {
            is_streaming(unit) && peers[unit].score > parameter!("WORKING", 0.4) * reference_score
        };
        let draw_lot = |unit: Unit, epoch: i64| {
            (
                is_drone(unit),
                is_near(unit, parameter!("LOT_RANGE", 0.8)),
                hash_pair(epoch as u64, unit as u64),
            )
        };
        let candidates = || neighbors.iter().copied();

        // Joining the most followed forwarder keeps their number small.
        let rank_forwarder = |&unit: &Unit| {
            let is_current = Some(unit) == primary;
            let is_in_reach = is_near(unit, if is_current { 0.97 } else { 0.9 });
            (
                now_ms >= peers[unit].excluded_until_ms,
                is_drone(unit),
                is_in_reach,
                peers[unit]
                    .follower_count
                    .min(parameter!("FOLLOWER_LIMIT", 60) as usize)
                    + usize::from(is_current),
                unit,
            )
        };
        let next_primary = candidates()
            .filter(|&unit| is_working(unit))
            .max_by_key(rank_forwarder)
            .or_else(|| standby.filter(|&unit| neighbors.contains(&unit)))
            .or_else(|| candidates().max_by_key(|&unit| draw_lot(unit, self.slot / 2)));

        let others = || candidates().filter(|&unit| Some(unit) != next_primary);
        let has_missing_units = |&unit: &Unit| {
            now_ms - peers[unit].heard_ms < 500 * (self.cadence + 1)
                && (peers[unit].surplus > 0 || !is_live(unit))
        };
        let is_supplier = |&unit: &Unit| {
            Some(unit) != next_primary
                && peers[unit].first_score >= 1.0
                && peers[unit].follower_count == 0
        };
        let is_lagging = peers
            .iter()
            .filter(|peer| (self.slot - 8..self.slot - self.cadence - 1).contains(&peer.head))
            .count()
            * 4
            > peers.len();
        let sought = others().filter(has_missing_units).max_by_key(|&unit| {
            (
                peers[unit].surplus > 0,
                is_working(unit),
                draw_lot(unit, self.slot / 2),
            )
        });
        let next_standby = standby
            .filter(is_supplier)
            .or(sought)
            .or_else(|| {
                others()
                    .filter(|&unit| is_working(unit))
                    .max_by_key(|&unit| {
                        (
                            is_near(unit, 0.97),
                            hash_pair(self.slot as u64 / 16, unit as u64),
                        )
                    })
            })
            .or_else(|| {
                others().max_by_key(|&unit| {
                    draw_lot(
                        unit,
                        if is_lagging {
                            self.slot
                        } else {
                            self.slot / 16
                        },
                    )
                })
            });

        let is_urgent = next_primary != primary && !primary.is_some_and(is_working);
        self.origin.next_leases = [next_primary, next_standby];
        if parameter!("TRACE", 0) > 1.0 && self.collector.get_primary_count() > 0 {
            eprintln!(
                "R {} {} {}",
                self.slot,
                self.config.unit,
                self.collector.get_primary_count()
            );
        }
        if parameter!("TRACE", 0) > 1.0
            && self.collector.get_primary_count() == 0
            && !self.collector.followers.is_empty()
        {
            eprintln!("S {}", self.slot);
        }
        if parameter!("WATCH", -1) as i64 == self.config.unit as i64 {
            let streams: Vec<_> = candidates()
                .filter(|&unit| is_streaming(unit))
                .map(|unit| (unit, peers[unit].score as i64, peers[unit].follower_count))
                .collect();
            eprintln!(
                "age {:.0} slot {} own head {} live {} leases {:?} {streams:?}",
                self.listener.arrival_age_ms,
                self.slot,
                peers[self.config.unit].head,
                self.origin.live_count,
                self.origin.next_leases
            );
        }
        for peer in &mut self.peers {
            peer.score *= 0.6;
            peer.first_score *= 0.6;
            if now_ms - peer.heard_ms > 2000 {
                peer.surplus = 0;
            }
        }
        is_urgent
    }
}
