//! The compact encoding of bundles, and the archive files that hold it.

use firemesh_log::*;
use firemesh_types::{
    DeviceHealth, Fix, MessageId, ReceiptState, Report, Slot, UnitHealth, UnitId,
};
use proptest::option;
use proptest::prelude::*;

use crate::fleet::*;

const SLOT: Slot = 3_600_000_010;

fn generate_report() -> impl Strategy<Value = Report> {
    let position = (
        0..1_800_000_000_000i64,
        -9_000_000..=9_000_000,
        -18_000_000..=18_000_000,
    );
    let fix = (
        position,
        any::<(Option<i16>, Option<[i16; 2]>, Option<i16>)>(),
    )
        .prop_map(
            |((time_ms, latitude, longitude), (altitude_hae_m, ground_velocity, climb))| Fix {
                time_ms,
                latitude,
                longitude,
                altitude_hae_m,
                ground_velocity,
                climb,
            },
        );
    (option::of(fix), any::<bool>()).prop_map(|(fix, has_fix)| Report { fix, has_fix })
}

/// It draws from few orders, so that the runs of a bundle share them.
fn generate_extension() -> impl Strategy<Value = Extension> {
    let states = [ReceiptState::Received, ReceiptState::Acknowledged];
    let receipt = (0..3u8, 0..states.len())
        .prop_map(move |(byte, index)| RunReceipt::new(MessageId([byte; 20]), states[index]));
    let percent = || option::of(0..=100u8);
    let health = (any::<([u8; 3], Option<u16>)>(), percent(), percent()).prop_map(
        |((version, neighbour_count), loss_percent, battery_percent)| UnitHealth {
            device: DeviceHealth {
                version,
                battery_percent,
            },
            neighbour_count,
            loss_percent,
        },
    );
    let receipts = proptest::collection::vec(receipt, 0..=MAX_RUN_RECEIPT_COUNT);
    (receipts, option::of(health)).prop_map(|(receipts, health)| Extension { receipts, health })
}

fn generate_preamble() -> impl Strategy<Value = Preamble> {
    let checkpoint = (1..126u8, any::<[u8; 16]>())
        .prop_map(|(slot_count, digest)| Checkpoint { slot_count, digest });
    let units = proptest::collection::btree_set((0..8192u16).prop_map(UnitId), 0..5);
    let link_report = (any::<[u8; 2]>(), units).prop_map(|(range_codes, units)| LinkReport {
        range_codes,
        unheard: units.into_iter().collect(),
    });
    (
        option::of(checkpoint),
        option::of(link_report),
        any::<Option<u64>>(),
        generate_extension(),
    )
        .prop_map(
            |(checkpoint, link_report, max_used_slot, extension)| Preamble {
                checkpoint,
                link_report,
                max_used_slot,
                extension,
            },
        )
}

proptest! {
    #![proptest_config(build_config(48))]

    #[test]
    fn any_bundle_decodes_to_itself(
        runs in proptest::collection::vec(
            (proptest::collection::vec(generate_report(), 1..5), generate_preamble()),
            1..4,
        )
    ) {
        let fleet = Fleet::new(3);
        let sign = |((reports, preamble), identity): ((Vec<_>, _), &std::sync::Arc<Identity>)| {
            sign_reports(identity, SLOT + 1 - reports.len() as Slot, &reports, preamble)
        };
        let parts = Vec::from_iter(runs.into_iter().zip(&fleet.units).map(sign));
        let bundle = VerifiedBundle::merge(&parts).unwrap();
        let decoded = decode_bundle(&encode_bundle(&bundle), |key| fleet.resolve(key));
        prop_assert_eq!(decoded.as_ref(), Ok(&*bundle));
    }
}

#[test]
fn a_receipt_that_the_previous_run_has_takes_no_bits() {
    let fleet = Fleet::new(20);
    let encode_runs = |receipt_counts: [usize; 20]| {
        let parts = (fleet.units.iter().zip(receipt_counts)).map(|(identity, count)| {
            let mut preamble = Preamble::default();
            let receipt = RunReceipt::new(MessageId([7; 20]), ReceiptState::Received);
            preamble.extension.receipts = vec![receipt; count];
            sign_reports(identity, SLOT, &[build_report(5); 4], preamble)
        });
        let bundle = VerifiedBundle::merge(&Vec::from_iter(parts)).unwrap();
        let bytes = encode_bundle(&bundle);
        let decoded = decode_bundle(&bytes, |key| fleet.resolve(key));
        assert_eq!(decoded.as_ref(), Ok(&*bundle));
        bytes.len()
    };
    let plain_length = encode_runs([0; 20]);
    assert!(encode_runs([1; 20]) <= plain_length + 10);
    assert!(encode_runs(std::array::from_fn(|index| index % 2)) <= plain_length + 45);
}

#[test]
fn a_linked_run_decodes_to_itself() {
    let fleet = Fleet::new(1);
    let chain = build_chain(&fleet.units[0], &[SLOT - 9, SLOT - 1, SLOT], 7);
    let bundle = sign_bundle(&fleet.units[0], Scheme::Aggregate, &chain[1..]);
    assert_eq!(
        decode_bundle(&encode_bundle(&bundle), |key| fleet.resolve(key)),
        Ok(bundle)
    );
}

#[test]
fn no_corruption_yields_another_valid_bundle() {
    let fleet = Fleet::new(2);
    let preamble = Preamble {
        checkpoint: Some(Checkpoint::SEGMENT_START),
        link_report: Some(LinkReport::default()),
        extension: Extension {
            receipts: vec![RunReceipt::new(MessageId::MAX, ReceiptState::Received)],
            health: Some(UnitHealth::default()),
        },
        max_used_slot: None,
    };
    let parts = (fleet.units.iter())
        .map(|identity| sign_reports(identity, SLOT, &[build_report(5); 2], preamble.clone()));
    let bundle = VerifiedBundle::merge(&Vec::from_iter(parts)).unwrap();
    let encoded = encode_bundle(&bundle);
    let candidates = iter_corruptions(&encoded)
        .filter_map(|bytes| decode_bundle(&bytes, |key| fleet.resolve(key)).ok())
        .filter(|candidate| *candidate != *bundle);
    let verdicts = build_job(&Vec::from_iter(candidates)).run();
    assert!(verdicts.len() > 48);
    assert!(verdicts.iter().all(Result::is_err));
}

#[test]
fn a_torn_archive_yields_its_whole_entries() {
    let mut file = archive::FILE_HEADER.to_vec();
    archive::append_entry(&mut file, b"first");
    archive::append_entry(&mut file, b"second");
    file.pop();
    assert_eq!(
        Vec::from_iter(archive::read_entries(&file).unwrap()),
        [b"first"]
    );
    assert!(archive::read_entries(&[1, 0, 0]).is_none());
}
