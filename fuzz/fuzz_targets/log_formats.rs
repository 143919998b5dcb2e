//! Patched copies of each format of `firemesh-log`, with the checksum repaired.
#![no_main]

use std::sync::LazyLock;

use firemesh_fuzz::fleet::{FIRST_SLOT, FLEET};
use firemesh_fuzz::patch::{Patch, apply_patches, select_element};
use firemesh_log::{
    Authority, Bundle, HashedUpdate, Identity, Link, Proof, Record, Roster, Run, Scheme, Signer,
    Update, VerifyJob, decode_record_file, encode_record_file,
};
use firemesh_types::{KeyId, Report};

const CHECKSUM_BYTES: usize = 8;

/// A valid encoding, whether it ends in a checksum, and a function that reads it.
type Format = (Vec<u8>, bool, fn(&[u8]));

static FORMATS: LazyLock<Vec<Format>> = LazyLock::new(|| {
    let proof = build_proof();
    let counter = create_signer(&[]).request_reservation(FIRST_SLOT).unwrap();
    let mut formats: Vec<Format> = vec![
        (FLEET.honest[0].encode(), true, |bytes| {
            drop(Identity::decode(bytes))
        }),
        (FLEET.roster.encode(), true, |bytes| {
            drop(Roster::decode(bytes))
        }),
        (FLEET.authority.encode(), true, read_authority),
        (encode_record_file(&FLEET.records), true, |bytes| {
            drop(decode_record_file(bytes, &FLEET.roster.incident));
        }),
        (counter, true, read_counter),
        (proof.export(), true, read_exported_proof),
        (proof.encode(), false, read_proof),
    ];
    let read_record: fn(&[u8]) = |bytes| drop(Record::decode(bytes, &FLEET.roster.incident));
    formats.extend((FLEET.records.iter()).map(|record| (record.encode(), false, read_record)));
    formats
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Patch>)| {
    let (valid_bytes, has_checksum, read_format) = select_element(&FORMATS, input.0).unwrap();
    let mut bytes = apply_patches(valid_bytes, &input.1);
    if *has_checksum && let Some((body, checksum)) = bytes.split_last_chunk_mut::<CHECKSUM_BYTES>()
    {
        checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
    }
    assert!(
        !input.1.is_empty() || bytes == *valid_bytes,
        "the checksum's definition has changed"
    );
    read_format(&bytes);
});

fn read_authority(bytes: &[u8]) {
    if let Ok(mut authority) = Authority::decode(bytes) {
        authority.build_roster();
        drop(authority.sign_perimeter(Vec::new()));
        drop(authority.revoke(&[get_rogue_key().unit], 0, &[0; 32]));
    }
}

fn read_counter(bytes: &[u8]) {
    let mut signer = create_signer(bytes);
    if signer.request_reservation(FIRST_SLOT).is_some() {
        signer.confirm_reservation(true);
    }
    signer.can_link(FIRST_SLOT, FIRST_SLOT + 1);
    signer.can_sign(FIRST_SLOT + 1);
}

fn read_exported_proof(bytes: &[u8]) {
    if let Ok(proof) = Proof::verify_exported(
        bytes,
        &FLEET.roster.incident.authority_public_key,
        &Scheme::ALL,
    ) {
        assert_eq!(proof.key(), get_rogue_key());
    }
}

fn read_proof(bytes: &[u8]) {
    Proof::peek_key(bytes);
    let resolve = |key: KeyId| FLEET.roster.certificates.get(key.unit.to_index()).cloned();
    for scheme in Scheme::ALL {
        if let Ok(proof) =
            Proof::decode(bytes, scheme, resolve).and_then(|proof| proof.verify(&[1; 32]))
        {
            assert_eq!(proof.key(), get_rogue_key());
        }
    }
}

fn get_rogue_key() -> KeyId {
    FLEET.rogues[0].certificate.key
}

fn create_signer(counter: &[u8]) -> Signer {
    Signer::new(FLEET.rogues[0].clone(), counter, Scheme::Aggregate)
}

fn build_proof() -> Proof {
    let slot = FIRST_SLOT + 1;
    let links = [
        None,
        Some(Link {
            slot: slot - 1,
            hash: [1; 16],
        }),
    ];
    let [first, second] = links.map(|previous| {
        let update = Update {
            slot,
            report: Report::default(),
            previous,
        };
        let identity = &FLEET.rogues[0];
        let update = HashedUpdate::new(&identity.certificate, update);
        let run = Run {
            certificate: identity.certificate.clone(),
            updates: [update][..].into(),
            preamble: None,
        };
        let bundle = Bundle::new(
            slot,
            vec![run],
            identity.sign_update(Scheme::Aggregate, &update),
        );
        let job = VerifyJob {
            bundles: vec![bundle.unwrap()],
            weight_seed: [1; 32],
        };
        job.run().remove(0).unwrap()
    });
    Proof::new(get_rogue_key(), &first, &second).unwrap()
}
