//! What a neighbour's digest can claim about the perimeter.

use firemesh_dissemination::testing::{SLOT, create_context, set_slot_age};
use firemesh_sync::{Collection, Summary};
use firemesh_types::UnitId;

use crate::tasks::sync::Reconciler;

/// Known issue: "An insider's false perimeter version".
#[test]
#[should_panic(expected = "a version that no authority signed still counts")]
fn perimeter_version_that_is_never_delivered_stops_counting() {
    let (mut context, _) = create_context(SLOT);
    let mut reconciler = Reconciler::new(context.replica.identity.clone());
    let mut digest = Summary::default();
    digest.states[Collection::Perimeter as usize].version = 1000;
    for second in 0..600 {
        set_slot_age(&mut context, second * 1000);
        let slot = context.time.slot;
        reconciler.observe_digest(&mut context.narrow(), UnitId(1), slot, &digest);
    }
    let version = (context.replica.spread).get_announced_perimeter_version(context.time.now);
    assert!(
        version != Some(1000),
        "a version that no authority signed still counts"
    );
}
