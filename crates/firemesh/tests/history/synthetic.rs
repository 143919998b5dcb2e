//! A state directory with a made-up history, as `rotating` stores it: two fixes a signature.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use firemesh_log::*;
use firemesh_types::{Fix, Report, Slot, UnitKind, UpdateHash};
use rayon::prelude::*;

/// 2027-08-11T16:00:00Z.
pub const FIRST_SLOT: Slot = 3_636_000_000;
pub const RUNS_PER_SEGMENT: usize = 10;
pub const CALLSIGN: &str = "=1+1 <b>&\"Squad\", 7";

const SLOT_MS: u32 = 500;
const MEMBER_COUNT: usize = 75;

/// Writes `node.toml` and `roster.bin`, and returns each second's bundles. The first holds unit 0,
/// and only that one is signed, because an export of unit 0 checks no other signature.
pub fn create_incident(
    directory: &Path,
    unit_count: usize,
    duration_s: usize,
) -> Vec<Vec<Vec<u8>>> {
    create_partial_incident(directory, unit_count, duration_s, 1, |_, _| true)
}

/// Also writes unit 0's `identity.key`. A unit is in a second's bundles if `is_held(unit, second)`.
pub fn create_partial_incident(
    directory: &Path,
    unit_count: usize,
    duration_s: usize,
    signed_bundle_count: usize,
    is_held: impl Fn(usize, usize) -> bool + Sync,
) -> Vec<Vec<Vec<u8>>> {
    let mut authority = Authority::new(&[7; 32], SLOT_MS);
    let requests = Vec::from_iter((0..unit_count).map(|index| {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&index.to_le_bytes());
        let callsign = if index == 0 {
            CALLSIGN.to_owned()
        } else {
            format!("Crew {index}")
        };
        (callsign, UnitKind::Crew, seed)
    }));
    let identities = authority.enroll_all(&requests).unwrap();
    fs::write(
        directory.join("roster.bin"),
        authority.build_roster().encode(),
    )
    .unwrap();
    fs::write(directory.join("node.toml"), "radio.udp.interface = 'lo'").unwrap();
    let identity_path = directory.join("identity.key");
    fs::write(&identity_path, identities[0].encode()).unwrap();
    fs::set_permissions(identity_path, fs::Permissions::from_mode(0o600)).unwrap();

    let mut seconds = vec![Vec::new(); duration_s];
    for (bundle_index, members) in identities.chunks(MEMBER_COUNT).enumerate() {
        let logs = Vec::from_iter(
            members
                .iter()
                .map(|identity| create_log(identity, duration_s)),
        );
        seconds
            .par_iter_mut()
            .enumerate()
            .for_each(|(second, bundles)| {
                enable_simulation_cache();
                let (members, runs): (Vec<_>, Vec<_>) = (members.iter().zip(&logs))
                    .filter(|(member, _)| is_held(member.certificate.key.unit.to_index(), second))
                    .map(|(member, log)| (member, log[second].clone()))
                    .unzip();
                if runs.is_empty() {
                    return;
                }
                let signer_count = if bundle_index < signed_bundle_count {
                    members.len()
                } else {
                    1
                };
                let signatures =
                    members[..signer_count]
                        .iter()
                        .zip(&runs)
                        .map(|(identity, run)| {
                            let seal = identity.sign_update(Scheme::Aggregate, run.head());
                            aggsig::Signature(seal.as_bytes().try_into().unwrap())
                        });
                let seal =
                    Seal::Aggregate(aggsig::add_signatures(&Vec::from_iter(signatures)).unwrap());
                bundles.push(encode_bundle(
                    &Bundle::new(runs[0].head().slot(), runs, seal).unwrap(),
                ));
            });
    }
    seconds
}

/// Replaces the state directory. The first half is archived.
pub fn write_segments(directory: &Path, seconds: &[Vec<Vec<u8>>]) {
    let state_directory = directory.join("state");
    let _ = fs::remove_dir_all(&state_directory);
    fs::create_dir(&state_directory).unwrap();
    for (index, segment) in seconds.chunks(RUNS_PER_SEGMENT).enumerate() {
        let mut file = archive::FILE_HEADER.to_vec();
        for bundle in segment.iter().flatten() {
            archive::append_entry(&mut file, bundle);
        }
        let slot = FIRST_SLOT + (2 * index * RUNS_PER_SEGMENT) as Slot;
        let name = match index * RUNS_PER_SEGMENT < seconds.len() / 2 {
            true => format!("archive-{index}-{slot}"),
            false => format!("history-{slot}"),
        };
        let path = state_directory.join(name);
        fs::write(&path, file).unwrap();
        // The history stays current however long the test takes.
        set_modification_time(&path, SystemTime::now() + Duration::from_secs(3600));
    }
}

pub fn set_modification_time(path: &Path, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

pub fn run_history(directory: &Path, arguments: &str) -> Output {
    run_firemesh(directory, &format!("history {arguments}"))
}

pub fn run_firemesh(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
    command.current_dir(directory);
    command.args(arguments.split(' ')).output().unwrap()
}

/// Each unit moves north by one step a slot, with noise in the other fields.
pub fn create_fix(unit_index: usize, slot: Slot) -> Fix {
    let (unit, step) = (unit_index as i32, (slot - FIRST_SLOT) as i32);
    let noise = |modulus: i32| (unit * 7919 + step * 104_729) % modulus;
    Fix {
        time_ms: slot as i64 * i64::from(SLOT_MS),
        latitude: 3_990_000 + unit * 7919 % 15_000 + step,
        longitude: -12_120_000 + unit * 6007 % 30_000 + noise(3),
        altitude_hae_m: Some((900 + unit % 400 + noise(2)) as i16),
        ground_velocity: Some([2, noise(3) as i16]),
        climb: Some(0),
    }
}

pub fn create_log(identity: &Identity, run_count: usize) -> Vec<Run> {
    let certificate = &identity.certificate;
    let unit_index = certificate.key.unit.to_index();
    let create_report = |slot| Report {
        fix: Some(create_fix(unit_index, slot)),
        has_fix: true,
    };
    let mut span_hashes: Vec<UpdateHash> = Vec::new();
    let create_run = |index: usize| {
        let slot = FIRST_SLOT + 2 * index as Slot;
        let checkpoint = match index {
            0 => Some(Checkpoint::SEGMENT_START),
            _ => ((index + unit_index).is_multiple_of(MAX_SPAN_RUN_COUNT)).then(|| Checkpoint {
                slot_count: 2 * span_hashes.len() as u8,
                digest: Checkpoint::compute_digest(&std::mem::take(&mut span_hashes)),
            }),
        };
        let link_report = checkpoint.map(|_| LinkReport::default());
        let preamble = Preamble {
            checkpoint,
            link_report,
            ..Preamble::default()
        }
        .into_boxed();
        let first =
            HashedUpdate::open_run(certificate, slot, create_report(slot), preamble.as_deref());
        let head = Update {
            slot: slot + 1,
            report: create_report(slot + 1),
            previous: Some(first.to_link()),
        };
        let head = HashedUpdate::new(certificate, head);
        span_hashes.push(*head.hash());
        Run {
            certificate: certificate.clone(),
            updates: [first, head].into(),
            preamble,
        }
    };
    (0..run_count).map(create_run).collect()
}
