//! One incident's keys and records, made once for all inputs.

use std::sync::{Arc, LazyLock};

use firemesh_log::{Authority, Certificate, Identity, Record, Roster};
use firemesh_types::{KeyId, Slot, UnitId, UnitKind, UnixMs};

pub const SLOT_MS: u32 = 500;
pub const FIRST_SLOT: Slot = 3_600_000_000;
pub const START_MS: UnixMs = FIRST_SLOT as UnixMs * SLOT_MS as UnixMs;

pub static FLEET: LazyLock<Fleet> = LazyLock::new(Fleet::enroll);

pub struct Fleet {
    pub authority: Authority,
    pub roster: Arc<Roster>,
    pub honest: [Arc<Identity>; 2],
    /// Two units on the roster, the first one's next key, and a unit enrolled after the roster.
    pub rogues: [Arc<Identity>; 4],
    /// One or more of each kind, all issued after the roster.
    pub records: Vec<Record>,
}

impl Fleet {
    pub fn resolve(&self, key: KeyId) -> Option<Arc<Certificate>> {
        let mut identities = self.honest.iter().chain(&self.rogues);
        let identity = identities.find(|identity| identity.certificate.key == key)?;
        Some(identity.certificate.clone())
    }

    fn enroll() -> Self {
        let mut authority = Authority::new(&[0; 32], SLOT_MS);
        let honest =
            [UnitKind::Crew, UnitKind::Drone].map(|kind| enroll_unit(&mut authority, kind));
        let first = enroll_unit(&mut authority, UnitKind::Drone);
        let second = enroll_unit(&mut authority, UnitKind::Crew);
        let roster = Arc::new(authority.build_roster());
        let late = enroll_unit(&mut authority, UnitKind::Crew);
        let rotated = authority.rotate(get_unit(&first), FIRST_SLOT + 8, &[100; 32]);
        let rotated = Arc::new(rotated.unwrap());
        let mut records = authority
            .revoke(&[get_unit(&second)], START_MS + 5000, &[101; 32])
            .unwrap();
        records.push(authority.sign_perimeter(vec![1; 2000]).unwrap());
        records.extend([&late, &rotated].map(|unit| Record::Certificate(unit.certificate.clone())));
        Self {
            authority,
            roster,
            honest,
            rogues: [first, second, rotated, late],
            records,
        }
    }
}

pub fn get_unit(identity: &Identity) -> UnitId {
    identity.certificate.key.unit
}

fn enroll_unit(authority: &mut Authority, kind: UnitKind) -> Arc<Identity> {
    let number = authority.iter_certificates().count() as u8 + 1;
    let identity = authority.enroll(&format!("Unit {number}"), kind, &[number; 32]);
    Arc::new(identity.unwrap())
}

pub fn to_slot(time_ms: UnixMs) -> Slot {
    time_ms as Slot / Slot::from(SLOT_MS)
}

/// Maps the small slots that a fuzzer finds easily to those around `current_slot`, except for 0.
pub fn move_near(slot: Slot, current_slot: Slot) -> Slot {
    match slot {
        1..256 => current_slot + 2 - slot,
        _ => slot,
    }
}
