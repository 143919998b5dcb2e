use std::sync::Arc;

use firemesh_log::*;
use firemesh_types::Slot;
use proptest::prelude::*;

use crate::fleet::*;

const HOUR_SLOTS: Slot = 7200;

fn boot_signer(unit: &Arc<Identity>, counter: &[u8], slot: Slot) -> (Signer, Vec<u8>) {
    let mut signer = Signer::new(unit.clone(), counter, Scheme::Ed25519);
    let counter = signer.request_reservation(slot).unwrap();
    signer.confirm_reservation(true);
    (signer, counter)
}

fn renew_reservation(signer: &mut Signer, slot: Slot) -> Option<Vec<u8>> {
    let counter = signer.request_reservation(slot);
    signer.confirm_reservation(true);
    counter
}

#[test]
fn nothing_is_signed_without_a_durable_reservation() {
    let unit = &Fleet::new(1).units[0];
    let chain = build_chain(unit, &[101], 0);
    let mut signer = Signer::new(unit.clone(), &[], Scheme::Aggregate);
    assert!(signer.request_reservation(100).is_some());
    assert_eq!(signer.request_reservation(101), None);
    assert_eq!(signer.sign(&chain), Err(SignError::SlotUnavailable(101)));
    signer.confirm_reservation(false);
    assert_eq!(signer.sign(&chain), Err(SignError::SlotUnavailable(101)));
    assert_eq!(signer.request_reservation(100), None);
    renew_reservation(&mut signer, 101).unwrap();
    let bundle = signer.sign(&chain).unwrap();
    assert_eq!(build_job(&[(*bundle).clone()]).run(), [Ok(bundle)]);
    assert_eq!(signer.sign(&chain), Err(SignError::SlotUnavailable(101)));
    assert!(signer.can_sign(106) && !signer.can_sign(107));
}

#[test]
fn reservation_is_renewed_once_a_second_before_it_runs_out() {
    let (mut signer, _) = boot_signer(&Fleet::new(1).units[0], &[], 100);
    let mut write_count = 0;
    for slot in 101..=120 {
        assert!(signer.can_sign(slot + 3));
        write_count += usize::from(renew_reservation(&mut signer, slot).is_some());
    }
    assert_eq!(write_count, 10);
}

#[test]
fn key_change_under_a_future_time_blocks_only_the_slots_of_that_time() {
    let unit = &Fleet::new(1).units[0];
    let (mut signer, _) = boot_signer(unit, &[], 7300);
    signer.sign(&build_chain(unit, &[7301], 0)).unwrap();
    signer.set_identity(unit.clone());
    renew_reservation(&mut signer, 110).unwrap();
    assert!(signer.can_sign(110));
    renew_reservation(&mut signer, 7301).unwrap();
    assert!(!signer.can_sign(7301));
}

#[test]
fn restart_skips_the_reservation_unless_the_counter_is_corrupt() {
    let unit = &Fleet::new(1).units[0];
    let (_, counter) = boot_signer(unit, &[], 100);
    let (signer, _) = boot_signer(unit, &counter, 102);
    assert!(!signer.can_sign(105) && signer.can_sign(106));
    for corrupt in iter_corruptions(&counter) {
        assert!(boot_signer(unit, &corrupt, 102).0.can_sign(102));
    }
}

#[test]
fn each_jump_back_raises_the_max_used_slot() {
    let unit = &Fleet::new(1).units[0];
    for is_restarted in [false, true] {
        let (mut signer, mut counter) = boot_signer(unit, &[], 3000);
        signer.sign(&build_chain(unit, &[3000], 0)).unwrap();
        assert_eq!(signer.get_max_used_slot(3000), None);
        for (slot, expected) in [(2000, 3005), (1000, 3006)] {
            if is_restarted {
                signer = Signer::new(unit.clone(), &counter, Scheme::Ed25519);
            }
            counter = renew_reservation(&mut signer, slot).unwrap();
            signer.sign(&build_chain(unit, &[slot], 0)).unwrap();
            assert_eq!(signer.get_max_used_slot(slot), Some(expected));
        }
    }
}

#[test]
fn corrected_clock_resumes_below_the_future_range_and_later_skips_it() {
    let unit = &Fleet::new(1).units[0];
    let future = 100 + HOUR_SLOTS;
    let (mut same_boot, counter) = boot_signer(unit, &[], future);
    same_boot.sign(&build_chain(unit, &[future], 0)).unwrap();
    for mut signer in [
        same_boot,
        Signer::new(unit.clone(), &counter, Scheme::Ed25519),
    ] {
        for slot in 100..future + 10 {
            renew_reservation(&mut signer, slot);
            assert_eq!(
                signer.can_sign(slot),
                !(future..=future + 5).contains(&slot)
            );
        }
        assert!(!signer.can_link(future - 1, future + 6));
        let spanning = build_chain(unit, &[future - 1, future + 6], 0);
        assert_eq!(
            signer.sign(&spanning),
            Err(SignError::UnsafeLink(future + 6))
        );
        signer.sign(&build_chain(unit, &[future + 6], 0)).unwrap();
    }
}

#[test]
fn counter_stays_small_and_forgets_no_slot() {
    let unit = &Fleet::new(1).units[0];
    let slots = Vec::from_iter((1..40).map(|index| (1 << 40) + index * index * 100));
    let mut counter = Vec::new();
    for &slot in &slots {
        counter = boot_signer(unit, &counter, slot).1;
        assert!(counter.len() < 200);
    }
    for slot in slots {
        assert!(!boot_signer(unit, &counter, slot).0.can_sign(slot));
    }
}

#[test]
fn full_counter_keeps_the_slots_before_a_future_range_free() {
    let unit = &Fleet::new(1).units[0];
    let present = 1 << 32;
    let earlier_slots = (1..20)
        .rev()
        .map(|day_count| present - day_count * 24 * HOUR_SLOTS);
    for future_boot_count in [1, 20] {
        let future_slots = (0..future_boot_count).map(|index| present + HOUR_SLOTS + index * 100);
        let mut counter = Vec::new();
        for slot in earlier_slots.clone().chain([present]).chain(future_slots) {
            counter = boot_signer(unit, &counter, slot).1;
        }
        for slot in (present + 20..present + HOUR_SLOTS - 20).step_by(200) {
            let signer;
            (signer, counter) = boot_signer(unit, &counter, slot);
            assert!(
                signer.can_sign(slot),
                "{future_boot_count}: {}",
                slot - present
            );
        }
    }
}

#[test]
fn slots_that_a_wrong_clock_reserved_and_did_not_sign_stay_free() {
    let (mut signer, _) = boot_signer(&Fleet::new(1).units[0], &[], 200);
    for slot in (201..230).chain(100..240) {
        renew_reservation(&mut signer, slot);
        assert!(signer.can_sign(slot));
    }
}

#[test]
fn fork_of_the_signed_chain_is_refused() {
    let unit = &Fleet::new(1).units[0];
    let (mut signer, _) = boot_signer(unit, &[], 100);
    let chain = build_chain(unit, &[100, 101, 102], 0);
    signer.sign(&chain[..2]).unwrap();
    for fork in [
        build_update(unit, 102, 0, Some(&chain[0])),
        build_chain(unit, &[101, 102], 1)[1],
    ] {
        assert_eq!(signer.sign(&[fork]), Err(SignError::UnsafeLink(102)));
    }
    signer.sign(&chain).unwrap();
}

#[test]
fn peer_held_head_and_key_change_start_a_segment() {
    let mut fleet = Fleet::new(1);
    let unit = &fleet.units[0];
    let (mut signer, _) = boot_signer(unit, &[], 100);
    signer.sign(&build_chain(unit, &[100], 0)).unwrap();
    signer.skip_through(100);
    assert!(signer.can_link(100, 101));
    signer.skip_through(101);
    assert!(!signer.can_sign(101) && signer.can_sign(102) && !signer.can_link(100, 102));

    signer.sign(&build_chain(unit, &[102], 0)).unwrap();
    let rotated = fleet
        .authority
        .rotate(unit.certificate.key.unit, 0, &[99; 32]);
    signer.set_identity(Arc::new(rotated.unwrap()));
    assert!(!signer.can_sign(102) && signer.can_sign(103) && !signer.can_link(102, 103));
    assert!(signer.sign(&build_chain(unit, &[103], 0)).is_err());
}

#[derive(Clone, Debug)]
enum Step {
    Advance(Slot),
    SetClock(Slot),
    /// A write that reports failure may still have reached the disk.
    FinishWrite {
        is_durable: bool,
        is_on_disk: bool,
    },
    Restart {
        is_write_on_disk: bool,
    },
    Append {
        should_sign: bool,
    },
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (1..3_u64).prop_map(Step::Advance),
        1 => (0..150_u64).prop_map(Step::SetClock),
        8 => (prop::bool::weighted(0.8), any::<bool>())
            .prop_map(|(is_durable, is_on_disk)| Step::FinishWrite { is_durable, is_on_disk }),
        1 => any::<bool>().prop_map(|is_write_on_disk| Step::Restart { is_write_on_disk }),
        12 => any::<bool>().prop_map(|should_sign| Step::Append { should_sign }),
    ]
}

proptest! {
    #![proptest_config(build_config(300))]

    /// The caller ignores `can_link` half of the time, so `sign` alone must prevent a fork.
    #[test]
    fn crashes_and_clock_jumps_never_cause_a_conflict(
        steps in prop::collection::vec(generate_step(), 300),
        uses_can_link: bool,
    ) {
        let unit = &Fleet::new(1).units[0];
        let mut signer = Signer::new(unit.clone(), &[], Scheme::Ed25519);
        let (mut slot, mut disk, mut pending_write) = (0, Vec::new(), None);
        let (mut run, mut signed) = (Vec::<HashedUpdate>::new(), Vec::new());
        for (step, latitude) in steps.into_iter().zip(0..) {
            pending_write = signer.request_reservation(slot).or(pending_write);
            match step {
                Step::Advance(slot_count) => slot += slot_count,
                Step::SetClock(new_slot) => slot = new_slot,
                Step::FinishWrite { is_durable, is_on_disk } => {
                    disk = pending_write.take().filter(|_| is_durable || is_on_disk).unwrap_or(disk);
                    signer.confirm_reservation(is_durable);
                }
                Step::Restart { is_write_on_disk } => {
                    disk = pending_write.take().filter(|_| is_write_on_disk).unwrap_or(disk);
                    signer = Signer::new(unit.clone(), &disk, Scheme::Ed25519);
                    run.clear();
                }
                Step::Append { should_sign } => {
                    let can_link = run.last().is_some_and(|last| signer.can_link(last.slot(), slot));
                    if uses_can_link && !can_link {
                        run.clear();
                    }
                    run.push(build_update(unit, slot, latitude, run.last()));
                    if should_sign && signer.sign(&run).is_ok() {
                        signed.extend(run.iter().copied());
                        run.drain(..run.len() - 1);
                    } else if should_sign {
                        run.clear();
                    }
                }
            }
        }
        prop_assume!(!signed.is_empty());
        for a in &signed {
            prop_assert!(!signed.iter().any(|b| is_conflict(a, b)), "{a:?}");
        }
    }
}

#[test]
fn every_slot_can_be_signed_on_a_disk_whose_writes_take_seconds() {
    let unit = &Fleet::new(1).units[0];
    for write_slot_count in [4, 6, 20] {
        let mut signer = Signer::new(unit.clone(), &[], Scheme::Ed25519);
        let mut done_slot = 0;
        for slot in 100..300 {
            if slot == done_slot {
                signer.confirm_reservation(true);
            }
            if signer.request_reservation(slot).is_some() {
                done_slot = slot + write_slot_count;
            }
            let is_settled = slot >= 100 + 2 * write_slot_count;
            assert!(
                !is_settled || signer.can_sign(slot),
                "{write_slot_count}, {slot}"
            );
        }
    }
}

/// Starts at `monotonic_slot` half seconds on the monotonic clock `clock_id`.
fn start_with_clock(
    unit: &Arc<Identity>,
    counter: &[u8],
    clock_id: u8,
    monotonic_slot: Slot,
) -> Signer {
    let mut signer = Signer::new(unit.clone(), counter, Scheme::Ed25519);
    signer.set_monotonic_clock([clock_id; 16], monotonic_slot as i64 * 500);
    signer
}

fn request_at(signer: &mut Signer, monotonic_slot: Slot, slot: Slot) -> Option<Vec<u8>> {
    signer.observe_time(monotonic_slot as i64 * 500, slot as i64 * 500);
    signer.request_reservation(slot)
}

#[test]
fn one_slow_write_does_not_pause_signing() {
    let unit = &Fleet::new(1).units[0];
    for stall_end_slot in [116, 122] {
        let mut signer = start_with_clock(unit, &[], 1, 0);
        for slot in 100..150 {
            request_at(&mut signer, slot - 100, slot);
            if !(110..stall_end_slot).contains(&slot) {
                signer.confirm_reservation(true);
            }
            assert!(signer.can_sign(slot), "signing is paused in slot {slot}");
        }
    }
}

#[test]
fn restart_skips_an_extension_only_as_far_as_it_may_have_been_signed() {
    let unit = &Fleet::new(1).units[0];
    let counter = request_at(&mut start_with_clock(unit, &[], 1, 0), 0, 100).unwrap();
    // The last case has a time that is 4 s behind the earlier boot's.
    for (clock_id, monotonic_slot, slot, expected_slot) in [
        (1, 1, 101, 106),
        (1, 8, 108, 109),
        (2, 8, 108, 116),
        (1, 12, 104, 113),
    ] {
        let mut signer = start_with_clock(unit, &counter, clock_id, monotonic_slot);
        let first_slot = (slot..).find(|next_slot| {
            request_at(&mut signer, monotonic_slot + next_slot - slot, *next_slot);
            signer.confirm_reservation(true);
            signer.can_sign(*next_slot)
        });
        assert_eq!(first_slot, Some(expected_slot));
    }
}

proptest! {
    /// Writes stall for long here, so that many slots are signed under an extension alone.
    #[test]
    fn no_slot_is_signed_twice_under_an_extension(
        steps in prop::collection::vec((0..40u8, any::<bool>(), 0..30u64), 400),
    ) {
        let unit = &Fleet::new(1).units[0];
        let (mut clock_id, mut monotonic_slot, mut slot) = (0, 0, 1000);
        let mut signer = start_with_clock(unit, &[], clock_id, monotonic_slot);
        let (mut disk, mut pending_write) = (Vec::new(), None);
        let mut signed_slots = std::collections::BTreeSet::new();
        for (action, flag, slot_count) in steps {
            match action {
                0..=4 => {
                    let is_durable = action > 0;
                    disk = pending_write.take().filter(|_| is_durable || flag).unwrap_or(disk);
                    signer.confirm_reservation(is_durable);
                }
                5 => slot = if flag { slot + slot_count } else { slot.saturating_sub(slot_count) },
                6 | 7 => {
                    disk = pending_write.take().filter(|_| flag).unwrap_or(disk);
                    if action == 7 && slot_count < 10 {
                        (clock_id, monotonic_slot) = (clock_id + 1, 0);
                    }
                    slot = slot.saturating_sub(slot_count / 3);
                    signer = start_with_clock(unit, &disk, clock_id, monotonic_slot);
                }
                _ => (monotonic_slot, slot) = (monotonic_slot + 1, slot + 1),
            }
            pending_write = request_at(&mut signer, monotonic_slot, slot).or(pending_write);
            if signer.can_sign(slot) {
                signer.sign(&[build_update(unit, slot, 0, None)]).unwrap();
                prop_assert!(signed_slots.insert(slot), "slot {slot} is signed twice");
            }
        }
    }
}

#[test]
fn one_stalled_write_does_not_lengthen_the_silence_of_a_later_restart() {
    let unit = &Fleet::new(1).units[0];
    let mut signer = Signer::new(unit.clone(), &[], Scheme::Ed25519);
    let mut counter = Vec::new();
    for slot in 100..=121 {
        if slot >= 120 {
            signer.confirm_reservation(true);
        }
        counter = signer.request_reservation(slot).unwrap_or(counter);
    }
    let mut restarted = Signer::new(unit.clone(), &counter, Scheme::Ed25519);
    restarted.request_reservation(124).unwrap();
    restarted.confirm_reservation(true);
    assert!(restarted.can_sign(127) && !restarted.can_sign(126));
    // The shorter counter may be on the disk before its write is confirmed.
    assert!(signer.can_sign(126) && !signer.can_sign(127));
}
