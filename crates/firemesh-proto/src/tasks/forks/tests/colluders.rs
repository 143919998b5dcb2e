//! The invariant against the strongest colluders: no node is a forwarder, notices are lost, and liars
//! that know both branches aim at each holder the notice that would cancel its own.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::*;

const HONEST_COUNT: usize = 4;
const COLLUDER_COUNT: usize = 3;
/// Two hours. The test lets no bundle expire, since it shows that the delay ends, not when.
const STEP_COUNT: usize = 120 * 60 * 40;

/// Returns whether an honest node makes the proof. Without `is_fork`, both holders have one run.
fn is_proved(seed: u8, is_fork: bool, step_count: usize) -> bool {
    let rng = &mut ChaCha12Rng::from_seed([seed; 32]);
    let fleet = enroll_units((HONEST_COUNT + COLLUDER_COUNT + 1) as u8);
    let (signer, colluders) = fleet.1[HONEST_COUNT..].split_last().unwrap();
    let congestion = [0.0, 3.0][usize::from(seed % 2)];
    let mut nodes = Vec::from_iter((0..HONEST_COUNT).map(|index| {
        let mut context = start_node(&fleet, index, seed);
        context
            .load
            .update(fleet.1.len(), 0, 2.0, [1.0, 0.1], 0.4, false);
        context.load.congestion = congestion;
        Node {
            context,
            audit: ForkAudit::default(),
        }
    }));
    // The branches share slot 100, and may begin and end in different slots.
    let mut draw_slots = || rng.random_range(98..=100)..=rng.random_range(100..=102);
    let slots = draw_slots();
    let branches = [
        (slots.clone(), false),
        if is_fork {
            (draw_slots(), true)
        } else {
            (slots, false)
        },
    ];
    let items = (branches.clone()).map(|(slots, has_fix)| sign_item(signer, slots, has_fix));
    let fingerprints =
        branches.map(|(slots, has_fix)| encode_fingerprint(0, &make_run(signer, slots, has_fix)));
    (nodes.iter_mut().zip(&items)).for_each(|(node, item)| add_to_history(&mut node.context, item));
    let false_inventory = encode_inventory(&[&items[0][1..], &items[1][1..]]);
    let loss = rng.random_range(0.0..0.3);
    for step in 0..step_count {
        for sender_index in 0..HONEST_COUNT {
            for bytes in nodes[sender_index].run_step() {
                nodes[sender_index].audit.observe_listing(SENDER, |_| true);
                for (index, node) in nodes.iter_mut().enumerate() {
                    if index == sender_index || rng.random_bool(loss) {
                        continue;
                    }
                    node.receive_item(bytes.clone());
                    if let Some(item) = items.get(index) {
                        let colluder = &colluders[step % COLLUDER_COUNT];
                        node.receive_notice(colluder, NoticeKind::Inventory, &false_inventory);
                        node.receive_notice(
                            colluder,
                            NoticeKind::Fingerprints,
                            &fingerprints[index],
                        );
                        node.receive_notice(colluder, NoticeKind::Evidence, &item[1..]);
                    }
                }
            }
        }
        let is_marked = |identity: &Identity| {
            let key = identity.certificate.key;
            (nodes.iter()).any(|node| node.context.replica.directory.get_proof(key).is_some())
        };
        assert!(
            !fleet.1[..fleet.1.len() - 1].iter().any(is_marked),
            "seed {seed}"
        );
        if is_marked(signer) {
            return true;
        }
    }
    false
}

#[test]
fn colluders_that_aim_the_expected_notices_only_delay_the_proof() {
    for seed in (0..24).step_by(2) {
        assert!(is_proved(seed, true, STEP_COUNT), "seed {seed}");
    }
}

#[test]
fn colluders_and_lasting_congestion_only_delay_the_proof() {
    for seed in (1..24).step_by(2) {
        assert!(is_proved(seed, true, STEP_COUNT), "seed {seed}");
    }
}

/// Known issue "A late mark". The history lasts 30 minutes.
#[test]
#[should_panic(expected = "colluders delay the proof past the history's end")]
fn colluders_delay_no_proof_until_the_evidence_is_gone() {
    assert!(
        (0..24).all(|seed| is_proved(seed, true, STEP_COUNT / 4)),
        "colluders delay the proof past the history's end"
    );
}

#[test]
fn colluders_get_no_key_marked_that_signed_one_run() {
    assert!((0..4).all(|seed| !is_proved(seed, false, STEP_COUNT / 20)));
}
