//! Single updates of a unit that has two keys.

use std::fs;

use firemesh_interop::time::format_time;
use firemesh_log::*;
use firemesh_types::{Report, Slot, UnitId, UnitKind};
use tempfile::TempDir;

use crate::read_rows;
use crate::synthetic::*;

struct RotatedUnit {
    directory: TempDir,
    identities: [Identity; 2],
}

impl RotatedUnit {
    fn new(rotation_slot: Slot) -> Self {
        let mut authority = Authority::new(&[7; 32], 500);
        let old = authority.enroll("A", UnitKind::Crew, &[1; 32]).unwrap();
        let new = authority.rotate(UnitId(0), rotation_slot, &[2; 32]);
        let directory = TempDir::new().unwrap();
        let roster = authority.build_roster().encode();
        fs::write(directory.path().join("roster.bin"), roster).unwrap();
        fs::write(directory.path().join("node.toml"), "[radio.udp]").unwrap();
        Self {
            directory,
            identities: [old, new.unwrap()],
        }
    }

    fn create_update(
        &self,
        epoch: usize,
        slot: Slot,
        fix_slot: Slot,
        previous: Option<Link>,
    ) -> HashedUpdate {
        let report = Report {
            fix: Some(create_fix(0, fix_slot)),
            has_fix: slot == fix_slot,
        };
        HashedUpdate::new(
            &self.identities[epoch].certificate,
            Update {
                slot,
                report,
                previous,
            },
        )
    }

    /// The bundle names the key of `epoch`, and the old key signs it.
    fn encode_update(&self, epoch: usize, update: HashedUpdate) -> Vec<u8> {
        let seal = self.identities[0].sign_update(Scheme::Aggregate, &update);
        let (slot, certificate) = (update.slot(), self.identities[epoch].certificate.clone());
        let run = Run {
            certificate,
            updates: [update].into_iter().collect(),
            preamble: None,
        };
        encode_bundle(&Bundle::new(slot, vec![run], seal).unwrap())
    }

    /// Returns each exported point's key epoch and trust.
    fn export_points(&self, bundles: Vec<Vec<u8>>, arguments: &str) -> Vec<String> {
        write_segments(self.directory.path(), &[bundles]);
        let rows = read_rows(&run_history(self.directory.path(), arguments));
        Vec::from_iter(rows.iter().map(|row| format!("{} {}", &row[9], &row[11])))
    }
}

#[test]
fn replaced_key_cannot_vouch_for_an_update_of_its_successor() {
    let unit = RotatedUnit::new(0);
    let forged = unit.create_update(1, FIRST_SLOT, FIRST_SLOT, None);
    let voucher = unit.create_update(0, FIRST_SLOT + 1, FIRST_SLOT + 1, Some(forged.to_link()));
    let bundles = vec![
        unit.encode_update(1, forged),
        unit.encode_update(0, voucher),
    ];
    assert_eq!(unit.export_points(bundles, "A"), ["0 replaced"]);
}

#[test]
fn key_is_trusted_until_its_scheduled_successor_is_in_force() {
    let unit = RotatedUnit::new(FIRST_SLOT + 1000);
    let update = unit.create_update(0, FIRST_SLOT, FIRST_SLOT, None);
    let bundles = vec![unit.encode_update(0, update)];
    assert_eq!(unit.export_points(bundles, "A"), ["0 trusted"]);
}

#[test]
fn range_holds_a_last_fix_that_only_a_much_later_update_carries() {
    let unit = RotatedUnit::new(0);
    let update = unit.create_update(0, FIRST_SLOT + 600, FIRST_SLOT, None);
    let arguments = format!("A --to {}", format_time((FIRST_SLOT as i64 + 2) * 500));
    assert_eq!(
        unit.export_points(vec![unit.encode_update(0, update)], &arguments)
            .len(),
        1
    );
}
