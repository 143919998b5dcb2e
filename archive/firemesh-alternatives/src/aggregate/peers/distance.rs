//! Judges relays by where they are: who should hear them, and who cannot. Positions are only hints.

use firemesh_types::UnitId;

use super::{Peers, SETTLING_SPAN};
use crate::aggregate::context::Context;
use crate::aggregate::survey::get_fix;

impl Peers {
    /// A link beyond the usual range can be real, so that counts only while forgeries are about.
    pub fn mark_copied(&mut self, context: &Context) {
        let now = context.time.now;
        let is_forger_near = self.is_forger_near(now);
        for (unit, peer) in &mut self.heard {
            peer.is_copied =
                is_forger_near && !peer.is_signing(now) && self.reach.is_beyond(context, *unit);
        }
    }

    /// A censor's victims see a complete stream, and only other relays' neighbour lists show its failure.
    pub(super) fn mark_left_out(&mut self, context: &Context) {
        let now = context.time.now;
        let witnesses: Vec<_> = self.iter_working(now).collect();
        let is_left_out = |unit: &UnitId| {
            (witnesses.iter())
                .filter(|(witness, _)| self.has_left_out(context, *witness, *unit))
                .count()
                > (witnesses.iter())
                    .filter(|(_, peer)| peer.state.neighbours.contains(unit))
                    .count()
        };
        let left_out: Vec<_> = self.heard.keys().copied().filter(is_left_out).collect();
        for (unit, peer) in &mut self.heard {
            peer.left_out_since = left_out
                .contains(unit)
                .then(|| peer.left_out_since.unwrap_or(now));
        }
    }

    /// Returns whether the relay `witness` does not list `unit` as a neighbour, though it lists a farther one.
    fn has_left_out(&self, context: &Context, witness: UnitId, unit: UnitId) -> bool {
        let check = || {
            let (neighbours, fix) = (
                &self.heard.get(&witness)?.state.neighbours,
                get_fix(context, witness)?,
            );
            let compute_distance_m =
                |other| Some(fix.compute_distance_m(&get_fix(context, other)?));
            let is_settled =
                context.time.now - self.heard.get(&unit)?.first_heard_at > SETTLING_SPAN / 2;
            if witness == unit || neighbours.contains(&unit) || !is_settled {
                return None;
            }
            let distance_m = compute_distance_m(unit)?;
            Some(neighbours.iter().any(|other| {
                context.is_drone(*other) <= context.is_drone(unit)
                    && compute_distance_m(*other) > Some(distance_m)
            }))
        };
        check().unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::context::ms;
    use crate::aggregate::test_node::{TestNode, TestUnit};
    use crate::aggregate::wire::announce::RelayState;

    #[test]
    fn a_relay_is_left_out_only_by_one_that_lists_a_farther_neighbour() {
        let list_unit_3 = || RelayState {
            neighbours: vec![UnitId(3)],
            ..RelayState::default()
        };
        let is_left_out = |listed_east_m| {
            let mut node = TestNode::new(vec![
                TestUnit::new_crew(0.0),
                TestUnit {
                    relay: Some(RelayState::default),
                    ..TestUnit::new_crew(-400.0)
                },
                TestUnit {
                    relay: Some(list_unit_3),
                    ..TestUnit::new_crew(400.0)
                },
                TestUnit::new_crew(listed_east_m),
            ]);
            node.run_for(ms(3000), |node| node.peers.mark_left_out(&node.context));
            node.peers.heard[&UnitId(1)].left_out_since.is_some()
        };
        assert_eq!([1400.0, 1000.0].map(is_left_out), [true, false]);
    }
}
