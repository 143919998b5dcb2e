//! What a neighbour's digest can claim about the perimeter.

use firemesh_dissemination::testing::{SLOT, create_context, set_slot_age};
use firemesh_dissemination::wire::broadcast::Digest;
use firemesh_types::UnitId;

use crate::tasks::synchronizer::Synchronizer;

/// Known issue: "An insider's false perimeter version".
#[test]
#[should_panic(expected = "a version that no authority signed still counts")]
fn perimeter_version_that_is_never_delivered_stops_counting() {
    let (mut context, _) = create_context(SLOT);
    let mut synchronizer = Synchronizer::default();
    let mut digest = Digest::default();
    digest.records.perimeter_version = 1000;
    for second in 0..600 {
        set_slot_age(&mut context, second * 1000);
        let slot = context.time.slot;
        synchronizer.observe_digest(&mut context, UnitId(1), slot, &digest);
    }
    let version = (context.replica.spread.announced_perimeter).get_version(context.time.now);
    assert!(
        version != Some(1000),
        "a version that no authority signed still counts"
    );
}
