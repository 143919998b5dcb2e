//! Nodes that hold different runs of a unit with several keys reach the same summary.

use firemesh_dissemination::context::to_own_item;
use firemesh_dissemination::testing::{SLOT, set_slot_age};
use firemesh_dissemination::view::NodeState;
use firemesh_log::{Authority, HashedUpdate, Identity, Record, Scheme, VerifyJob, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{Fix, Report, UnitKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::*;
use crate::Boot;
use crate::composition::{add_record, start_context};
use crate::tasks::acceptance::{Acceptance, Source};

const UNIT: UnitId = UnitId(1);

struct Node {
    context: NodeState,
    acceptance: Acceptance,
}

impl Node {
    fn receive_item(&mut self, bytes: Arc<[u8]>) {
        let (context, item) = (&mut self.context, to_own_item(bytes));
        let (wrapper, encoded) = split_bundle_item(&item.bytes);
        let job = VerifyJob {
            bundles: vec![context.decode_bundle(encoded).unwrap()],
            weight_seed: [9; 32],
        };
        let bundle = job.run().remove(0).unwrap();
        if wrapper.is_empty() {
            (self.acceptance).accept_bundle(
                &mut context.narrow(),
                &bundle,
                &item,
                Source::Neighbour,
            );
            context
                .replica
                .release_run(context.time, &bundle, 0, &mut context.outputs);
        } else {
            accept_wrapped_bundle(
                &mut context.narrow(),
                &mut self.acceptance.catch_up,
                &bundle,
                &item,
            );
        }
    }

    fn fetch_head(&mut self, holder: &Self, cutoff: Slot) {
        let listed = self.context.replica.list_silent_heads(cutoff);
        let slot = listed.iter().find(|(unit, _)| *unit == UNIT).unwrap().1;
        if let Some(head) = holder.context.replica.find_later_head(UNIT, slot, cutoff) {
            self.receive_item(head.item.bytes.clone());
        }
    }
}

fn sign_item(identity: &Identity, slot: Slot, has_fix: bool) -> Arc<[u8]> {
    let fix = has_fix.then_some(Fix {
        time_ms: identity.incident.to_start_ms(slot),
        latitude: 0,
        longitude: 0,
        altitude_hae_m: None,
        ground_velocity: None,
        climb: None,
    });
    let update = HashedUpdate::open_run(&identity.certificate, slot, Report { fix, has_fix }, None);
    let seal = identity.sign_update(Scheme::Aggregate, &update);
    let run = Run {
        certificate: identity.certificate.clone(),
        updates: [update].into_iter().collect(),
        preamble: None,
    };
    encode_bundle_item(&encode_bundle(&Bundle::new(slot, vec![run], seal).unwrap())).into()
}

#[test]
fn summaries_agree_after_random_runs_and_key_changes() {
    let mut report_count = 0;
    for seed in 0..300 {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let mut authority = Authority::new(&[1; 32], 500);
        let [own, mut identity] = [2, 3].map(|seed| {
            (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
        });
        let boot = Boot {
            identity: Arc::new(own),
            roster: Arc::new(authority.build_roster()),
            radio: Default::default(),
            may_relay: true,
            seed: [7; 32],
            now: Default::default(),
            wall_clock_ms: 0,
            stored: Default::default(),
        };
        let mut nodes = [(); 2].map(|()| {
            let mut context = start_context(&boot);
            set_slot_age(&mut context, 0);
            // A slot that has been moved back for its retired key must stay positive.
            context.time.slot += 1 << 30;
            context.time.unix_ms = boot.identity.incident.to_start_ms(context.time.slot);
            let acceptance = Acceptance::default();
            Node {
                context,
                acceptance,
            }
        });
        let first_slot = nodes[0].context.time.slot - SLOT;
        for step in 0..8 {
            let (mut records, mut item) = (Vec::new(), None);
            match rng.random_range(0..4) {
                0 if step == 7 => records = authority.revoke(&[UNIT], 0, &[8; 32]).unwrap(),
                0 => {
                    identity = authority.rotate(UNIT, 0, &[10 + step; 32]).unwrap();
                    records.push(Record::Certificate(identity.certificate.clone()));
                }
                _ => {
                    item = Some(sign_item(
                        &identity,
                        first_slot + Slot::from(step),
                        rng.random(),
                    ))
                }
            }
            for node in &mut nodes {
                for record in &records {
                    add_record(&mut node.context, false, &record.encode()).unwrap();
                }
                if let Some(item) = item.clone().filter(|_| rng.random()) {
                    node.receive_item(item);
                }
            }
        }
        let [first, second] = &mut nodes;
        for cutoff in first_slot + 20..first_slot + 40 {
            first.fetch_head(second, cutoff);
            second.fetch_head(first, cutoff);
        }
        let [first, second] = nodes.each_ref().map(|node| {
            let (replica, slot) = (&node.context.replica, node.context.time.slot);
            let summary = replica.summarize_collections(slot);
            let last = replica.ledger.get_last_position(UNIT, &replica.directory);
            let head = replica.ledger.get_head(UNIT);
            report_count += usize::from(last.map(|last| last.key) < head.map(|head| head.key));
            (
                summary.head_count,
                summary.silent_lag,
                last.map(|last| last.hash),
            )
        });
        assert_eq!(first, second, "seed {seed}");
    }
    assert!(report_count > 50, "{report_count} reports precede a head");
}
