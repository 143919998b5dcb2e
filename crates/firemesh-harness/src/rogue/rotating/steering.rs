//! False positions and link reports, which every node feeds into its forwarder set.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::{LinkReport, MAX_UNHEARD_COUNT};
use firemesh_proto::Output;
use firemesh_types::{COORDINATE_STEPS_PER_DEGREE, FeedEvent, Monotonic, UnitId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::observer::Observer;
use crate::rogue::Role;
use crate::rogue::behavior::Context;

/// Long enough to have seen every unit's position.
const FIRST_LIE_DELAY: Duration = Duration::from_millis(1500);
const LIE_INTERVAL: Duration = Duration::from_secs(10);
const SAMPLE_COUNT: usize = 200;
/// In multiples of the distance to the farthest neighbour.
const DISTANT_RATIO: f64 = 1.5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    /// Claims the position with the most crews in range, the longest ranges and no blocked link,
    /// so that forwarder sets rely on the rogue.
    Central,
    /// Claims to be far away, so that every node that hears it measures too long a range.
    Distant,
    /// Claims the shortest ranges and no link to any forwarder, so that forwarder sets grow.
    Deaf,
}

pub struct Steering {
    lie: Lie,
    /// Latitude and longitude in degrees, of each unit that the honest protocol has shown.
    positions: BTreeMap<UnitId, [f64; 2]>,
    next_lie_at: Option<Monotonic>,
}

impl Lie {
    /// All forwarders of one run tell the same lie, because they are strongest together.
    pub fn draw_for_forwarder(role: &Role) -> Self {
        [Self::Central, Self::Central, Self::Distant][usize::from(role.shared_seed[0] % 3)]
    }
}

impl Steering {
    pub fn new(lie: Lie) -> Self {
        Self {
            lie,
            positions: BTreeMap::new(),
            next_lie_at: None,
        }
    }

    pub fn observe_output(&mut self, output: &Output) {
        if let Output::Feed(FeedEvent::Shown(entry)) = output
            && let Some(fix) = entry.report.fix
        {
            let to_degrees = |steps| f64::from(steps) / COORDINATE_STEPS_PER_DEGREE;
            (self.positions).insert(
                entry.key.unit,
                [fix.latitude, fix.longitude].map(to_degrees),
            );
        }
    }

    pub fn poll(&mut self, context: &mut Context, observer: &Observer) {
        if context.now
            < *self
                .next_lie_at
                .get_or_insert(context.now + FIRST_LIE_DELAY)
        {
            return;
        }
        self.next_lie_at = Some(context.now + LIE_INTERVAL);
        let mut link_report = LinkReport {
            range_codes: [u8::MAX; 2],
            unheard: Vec::new(),
        };
        if self.lie == Lie::Deaf {
            link_report.range_codes = [1; 2];
            link_report.unheard = observer.draw_units(context, MAX_UNHEARD_COUNT);
            link_report.unheard.sort_unstable();
        } else if context.false_position.is_none() {
            context.false_position = self.choose_position(context);
        }
        context.false_link_report = Some(link_report);
    }

    fn choose_position(&self, context: &mut Context) -> Option<[f64; 2]> {
        let own = *self.positions.get(&context.get_unit())?;
        let east_scale = own[0].to_radians().cos();
        let measure = |from: [f64; 2], to: [f64; 2]| {
            ((from[0] - to[0]).powi(2) + ((from[1] - to[1]) * east_scale).powi(2)).sqrt()
        };
        let is_crew = |unit| {
            context
                .find_certificate(unit)
                .is_some_and(|found| !found.kind.is_long_range())
        };
        let crews = Vec::from_iter(self.positions.iter().filter(|(unit, _)| is_crew(**unit)));
        let near_crews = crews
            .iter()
            .filter(|(unit, _)| context.is_honest_neighbour(**unit));
        let near_positions = Vec::from_iter(near_crews.map(|(_, position)| **position));
        let range = (near_positions
            .iter()
            .map(|position| measure(own, *position)))
        .reduce(f64::max)?;
        if self.lie == Lie::Distant {
            let sign = if context.rng.random() { 1.0 } else { -1.0 };
            return Some([
                (own[0] + sign * DISTANT_RATIO * range).clamp(-90.0, 90.0),
                own[1],
            ]);
        }
        let samples = (0..SAMPLE_COUNT).filter_map(|_| {
            let [from, to] = [(); 2].map(|()| near_positions.choose(&mut context.rng));
            from.zip(to)
                .map(|(from, to)| [0, 1].map(|axis| from[axis].midpoint(to[axis])))
        });
        let count_crews = |centre: &[f64; 2]| {
            crews
                .iter()
                .filter(|(_, crew)| measure(*centre, **crew) < range)
                .count()
        };
        samples.max_by_key(count_crews)
    }
}
