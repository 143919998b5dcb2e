//! A short signed history of one unit.

use std::sync::{Arc, LazyLock};

use firemesh_log::{
    Authority, Bundle, Checkpoint, HashedUpdate, Identity, Preamble, Roster, Run, Scheme,
    encode_bundle,
};
use firemesh_types::{Report, Slot, UnitKind};

pub const FIRST_SLOT: Slot = 3_636_000_000;

pub struct SignedHistory {
    pub roster: Arc<Roster>,
    pub identity: Identity,
    /// One for each slot. The last has a checkpoint over the others.
    pub bundles: Vec<Vec<u8>>,
}

pub static HISTORY: LazyLock<SignedHistory> = LazyLock::new(|| {
    let mut authority = Authority::new(&[1; 32], 500);
    let identity = authority.enroll("Crew", UnitKind::Crew, &[2; 32]).unwrap();
    let mut hashes = Vec::new();
    let bundles = (0..4).map(|index| {
        let checkpoint = (index == 3).then(|| Checkpoint {
            slot_count: 3,
            digest: Checkpoint::compute_digest(&hashes),
        });
        let preamble = Preamble {
            extension: Default::default(),
            checkpoint,
            link_report: None,
            max_used_slot: None,
        };
        let (certificate, preamble) = (identity.certificate.clone(), preamble.into_boxed());
        let report = Report {
            fix: None,
            has_fix: false,
        };
        let head = HashedUpdate::open_run(
            &certificate,
            FIRST_SLOT + index,
            report,
            preamble.as_deref(),
        );
        hashes.push(*head.hash());
        let seal = identity.sign_update(Scheme::Aggregate, &head);
        let run = Run {
            certificate,
            updates: [head].into_iter().collect(),
            preamble,
        };
        encode_bundle(&Bundle::new(FIRST_SLOT + index, vec![run], seal).unwrap())
    });
    SignedHistory {
        bundles: bundles.collect(),
        roster: Arc::new(authority.build_roster()),
        identity,
    }
});
