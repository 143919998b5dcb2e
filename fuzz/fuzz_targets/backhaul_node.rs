//! A node with a backhaul, fed the messages of a peer that holds an enrolled key.
#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use firemesh_dissemination::wire::item::{NoticeKind, encode_notice};
use firemesh_fuzz::fleet::{FIRST_SLOT, FLEET, START_MS};
use firemesh_fuzz::patch::{Patch, apply_patches, select_element};
use firemesh_fuzz::runs::RunPlan;
use firemesh_log::{Bundle, Record, Scheme, encode_bundle};
use firemesh_proto::backhaul_wire::{BackhaulMessage, PeerStatus};
use firemesh_proto::{Boot, Input, Output, ProtocolKind};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{BackhaulEvent, ConnectionId, Monotonic};

const BINDING: [u8; 32] = [1; 32];

#[derive(Arbitrary, Debug)]
enum Template {
    Inventory(Vec<u64>, Vec<u8>),
    Record {
        index: u8,
        is_proof: bool,
    },
    Bundle {
        plan: RunPlan,
        rogue_index: u8,
        slot_offset: i8,
    },
    Status(i64, Option<i64>, u64, bool, Option<(i64, u16, u8)>),
    Hello,
    Notice(u64, Vec<u8>),
}

fn encode_message(template: &Template) -> Option<Arc<[u8]>> {
    Some(match *template {
        Template::Inventory(ref record_ids, ref enrolled_units) => BackhaulMessage::Inventory {
            record_ids: record_ids.clone(),
            enrolled_units,
        }
        .encode(),
        Template::Record { index, is_proof } => {
            let bytes = &select_element(&FLEET.records, index)?.encode();
            BackhaulMessage::Record { is_proof, bytes }.encode()
        }
        Template::Bundle {
            ref plan,
            rogue_index,
            slot_offset,
        } => {
            let identity = select_element(&FLEET.rogues, rogue_index)?;
            let slot = FIRST_SLOT.checked_add_signed(slot_offset.into())?;
            let run = plan.build_run(&identity.certificate, slot);
            let seal = identity.sign_update(Scheme::Aggregate, run.head());
            let bundle = Bundle::new(slot, vec![run], seal).ok()?;
            BackhaulMessage::Bundle(&encode_bundle_item(&encode_bundle(&bundle))).encode()
        }
        Template::Status(sent_ms, echo_ms, processed_count, has_sent_heads, time) => {
            BackhaulMessage::Status(PeerStatus {
                sent_ms,
                echo_ms,
                processed_count,
                has_sent_heads,
                time,
                held_slot: processed_count,
            })
            .encode()
        }
        Template::Notice(slot, ref content) => {
            let item = encode_notice(&FLEET.rogues[0], slot, NoticeKind::NoTime, content);
            BackhaulMessage::Notice(&item).encode()
        }
        Template::Hello => BackhaulMessage::Hello {
            certificate: &Record::Certificate(FLEET.rogues[0].certificate.clone()).encode(),
            signature: FLEET.rogues[0].sign_binding(&BINDING, true),
        }
        .encode(),
    })
}

libfuzzer_sys::fuzz_target!(|messages: Vec<(Template, Vec<Patch>, u8)>| {
    let mut node = ProtocolKind::Rotating.start(Boot {
        identity: FLEET.honest[0].clone(),
        roster: FLEET.roster.clone(),
        radio: Default::default(),
        may_relay: true,
        seed: [2; 32],
        now: Monotonic::default(),
        wall_clock_ms: START_MS,
        stored: Default::default(),
    });
    let (mut now, mut outputs) = (Monotonic::from_micros(3_000_000), Vec::new());
    let opened = BackhaulEvent::Opened {
        binding: BINDING,
        is_dialer: false,
    };
    node.handle_input(
        now,
        Input::BackhaulStarted { has_radio: true },
        &mut outputs,
    );
    node.handle_input(now, Input::Backhaul(ConnectionId(0), opened), &mut outputs);
    for (template, patches, delay) in [(Template::Hello, Vec::new(), 0)].iter().chain(&messages) {
        let bytes = apply_patches(&encode_message(template).unwrap_or_default(), patches);
        let event = BackhaulEvent::Received(bytes.into());
        node.handle_input(now, Input::Backhaul(ConnectionId(0), event), &mut outputs);
        node.poll(now, &mut outputs);
        for output in std::mem::take(&mut outputs) {
            if let Output::Verify { job_id, job, .. } = output {
                let verdicts = job.run();
                node.handle_input(now, Input::Verified { job_id, verdicts }, &mut outputs);
            }
        }
        now.micros += u64::from(*delay) * 10_000;
    }
    node.get_status(now);
});
