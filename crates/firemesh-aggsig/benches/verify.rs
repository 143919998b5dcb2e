//! Times the public API, in one process or in many that each carry one node's load.

mod common;

use std::io::{BufRead, BufReader, Read, stdin};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use common::{CLAIM_SIZES, measure_micros, report_time};
use ed25519_dalek::{Signer, SigningKey};
use firemesh_aggsig::*;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const INCIDENT_ID: [u8; 16] = [1; 16];
const KEY_COUNT: usize = 600;
const SLOT_DURATION: Duration = Duration::from_millis(500);
/// The number of different slots that the workers verify in rotation.
const SLOT_COUNT: u64 = 4;

#[derive(Parser)]
struct Arguments {
    /// Start this many processes, each of which verifies two slots of 375 signers per second.
    #[arg(long)]
    processes: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// The number of calls over which a process spreads the 12 claims of a slot.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=4))]
    calls_per_slot: u32,
    /// Run as one of the processes, with the workload in this file.
    #[arg(long, hide = true)]
    worker: Option<PathBuf>,
    /// `cargo bench` passes this flag.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A claim that owns its data. Each member is a key index and a message.
#[derive(serde::Serialize, serde::Deserialize)]
struct Bundle(u64, Vec<u8>, Vec<(usize, Message)>);

fn main() {
    let arguments = Arguments::parse();
    match (&arguments.worker, arguments.processes) {
        (Some(input_path), _) => run_worker(input_path, &arguments),
        (None, Some(process_count)) => report_processes(process_count.get(), &arguments),
        (None, None) => {
            report_calls();
            report_ed25519();
        }
    }
}

fn prepare_keys(keys: &[PublicKey]) {
    let size = TableSize::from_key_count(keys.len());
    PublicKey::prepare_all(&Vec::from_iter(keys), size);
}

fn create_secret_keys() -> Vec<SecretKey> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    (0..KEY_COUNT)
        .map(|_| SecretKey::from_seed(&rng.random()))
        .collect()
}

/// Signs one bundle per entry of `sizes`, with signers drawn at random without repetition.
fn create_bundles(secrets: &[SecretKey], slot: u64, sizes: &[usize]) -> Vec<Bundle> {
    let mut rng = ChaCha8Rng::seed_from_u64(slot);
    let mut signers = sample(&mut rng, KEY_COUNT, KEY_COUNT).into_iter();
    let period = Period::new(&INCIDENT_ID, slot);
    let create_bundle = |&size: &usize| {
        let members: Vec<_> = signers
            .by_ref()
            .take(size)
            .map(|index| (index, rng.random()))
            .collect();
        let signatures: Vec<_> = members
            .iter()
            .map(|(index, message)| secrets[*index].sign(&period, message))
            .collect();
        Bundle(slot, add_signatures(&signatures).unwrap().0.into(), members)
    };
    sizes.iter().map(create_bundle).collect()
}

fn count_valid_bundles(keys: &[PublicKey], bundles: &[Bundle]) -> usize {
    let signatures: Vec<_> = bundles
        .iter()
        .map(|bundle| Signature(bundle.1[..].try_into().unwrap()))
        .collect();
    let claims: Vec<_> = (bundles.iter().zip(&signatures))
        .map(|(Bundle(slot, _, members), signature)| Claim {
            slot: *slot,
            signature,
            members: members
                .iter()
                .map(|(index, message)| (&keys[*index], message))
                .collect(),
        })
        .collect();
    verify_claims(&INCIDENT_ID, &claims, &rand::random())
        .into_iter()
        .filter(|&is_valid| is_valid)
        .count()
}

fn estimate_bundles(bundles: &[Bundle]) -> u64 {
    let member_count = bundles.iter().map(|bundle| bundle.2.len()).sum();
    estimate_verify_micros(
        bundles.len(),
        member_count,
        bundles.chunk_by(|a, b| a.0 == b.0).count(),
    )
}

fn report_calls() {
    let secrets = create_secret_keys();
    let keys: Vec<_> = secrets.iter().map(SecretKey::derive_public_key).collect();
    let (period, key_bytes) = (Period::new(&INCIDENT_ID, 0), keys[0].to_bytes());
    report_time("sign", 20, || secrets[0].sign(&period, &[0xa5; 16]));
    report_time("load a certified key", 100, || {
        PublicKey::from_certified_bytes(&key_bytes)
    });
    let table_micros = measure_micros(|| prepare_keys(&keys));
    println!("build the tables of 600 keys: {table_micros:.0} us");

    let report_case = |label: &str, bundles: &[Bundle], valid_count: usize| {
        let label = format!(
            "{label} (model for all valid: {} us)",
            estimate_bundles(bundles)
        );
        report_time(&label, 2, || {
            assert_eq!(count_valid_bundles(&keys, bundles), valid_count)
        });
    };
    for size in [1, 8, 32, 80, 375, 600] {
        report_case(
            &format!("1 claim of {size}"),
            &create_bundles(&secrets, 0, &[size]),
            1,
        );
    }
    let four_slots: Vec<_> = (0..4)
        .flat_map(|slot| create_bundles(&secrets, slot, &[1]))
        .collect();
    report_case("4 claims of 1 in 4 slots", &four_slots, 4);
    for (label, sizes) in [
        ("35 claims of 1", &[1; 35][..]),
        ("12 claims, 375 members", &CLAIM_SIZES),
    ] {
        let mut bundles = create_bundles(&secrets, 0, sizes);
        report_case(label, &bundles, sizes.len());
        bundles[0].2[0].1[0] ^= 1;
        report_case(&format!("{label}, 1 invalid"), &bundles, sizes.len() - 1);
        bundles[1..]
            .iter_mut()
            .for_each(|bundle| bundle.2[0].1[0] ^= 1);
        report_case(&format!("{label}, all invalid"), &bundles, 0);
    }
}

fn report_ed25519() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let message = [0xa5; 16].as_slice();
    for count in [1, 8, 32, 80, 375, 600] {
        let secrets: Vec<_> = (0..count)
            .map(|_| SigningKey::from_bytes(&rng.random()))
            .collect();
        let keys: Vec<_> = secrets.iter().map(SigningKey::verifying_key).collect();
        let signatures: Vec<_> = secrets.iter().map(|secret| secret.sign(message)).collect();
        let entries: Vec<_> = keys
            .iter()
            .zip(&signatures)
            .map(|(key, signature)| (*key, message, signature.to_bytes()))
            .collect();
        let statements: Vec<_> = keys.iter().map(|key| (*key, message)).collect();
        let aggregate = half_aggregate::aggregate(&entries);
        report_time(
            &format!("Ed25519 half-aggregate of {count}: aggregate"),
            4,
            || half_aggregate::aggregate(&entries),
        );
        report_time(
            &format!("Ed25519 half-aggregate of {count}: verify"),
            4,
            || assert!(half_aggregate::verify(&statements, &aggregate)),
        );
        report_time(&format!("Ed25519 batch of {count}: verify"), 4, || {
            ed25519_dalek::verify_batch(&vec![message; count], &signatures, &keys).unwrap()
        });
    }
}

/// Starts the workers, waits until all have built their tables, and then releases them together.
fn report_processes(process_count: usize, arguments: &Arguments) {
    let secrets = create_secret_keys();
    let keys: Vec<Vec<u8>> = secrets
        .iter()
        .map(|secret| secret.derive_public_key().to_bytes().into())
        .collect();
    let slots: Vec<_> = (0..SLOT_COUNT)
        .map(|slot| create_bundles(&secrets, slot, &CLAIM_SIZES))
        .collect();
    let input =
        postcard::to_stdvec(&(keys, create_bundles(&secrets, 0, &[KEY_COUNT]), &slots)).unwrap();
    let (start_reader, start_writer) = std::io::pipe().unwrap();
    let input_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&input_file, input).unwrap();
    let start_worker = |_| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(std::env::args_os().skip(1))
            .arg("--worker")
            .arg(input_file.path());
        command
            .stdin(start_reader.try_clone().unwrap())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let mut workers: Vec<_> = (0..process_count).map(start_worker).collect();
    let mut outputs: Vec<_> = workers
        .iter_mut()
        .map(|worker| BufReader::new(worker.stdout.take().unwrap()).lines())
        .collect();
    let mut report_next_value = |label: &str| {
        let mut values: Vec<f64> = outputs
            .iter_mut()
            .map(|lines| lines.next().unwrap().unwrap().parse().unwrap())
            .collect();
        values.sort_by(f64::total_cmp);
        let [minimum, median, maximum] =
            [0, process_count / 2, process_count - 1].map(|index| values[index]);
        println!("{label}: median {median:.1} ({minimum:.1} to {maximum:.1})");
    };
    report_next_value("CPU ms to load 600 keys, build their tables and verify once");
    drop(start_writer);
    report_next_value("CPU ms per second");
    report_next_value("largest delay of a verdict, ms");
    let calls = slots[0].chunks(CLAIM_SIZES.len() / arguments.calls_per_slot as usize);
    let slot_micros: u64 = calls.map(estimate_bundles).sum();
    println!(
        "model: {:.1} CPU ms per second",
        slot_micros as f64 / 1e3 / SLOT_DURATION.as_secs_f64()
    );
    assert!(
        workers
            .iter_mut()
            .all(|worker| worker.wait().unwrap().success())
    );
}

fn run_worker(input_path: &Path, arguments: &Arguments) {
    let input = std::fs::read(input_path).unwrap();
    let (key_bytes, everyone, slots): (Vec<Vec<u8>>, Vec<Bundle>, Vec<Vec<Bundle>>) =
        postcard::from_bytes(&input).unwrap();
    let mut keys = Vec::new();
    let cold_start_micros =
        measure_micros(|| {
            keys.extend(key_bytes.iter().map(|bytes| {
                PublicKey::from_certified_bytes(bytes[..].try_into().unwrap()).unwrap()
            }));
            prepare_keys(&keys);
            assert_eq!(count_valid_bundles(&keys, &everyone), 1);
        });
    println!("{}", cold_start_micros / 1e3);
    stdin().read_to_end(&mut Vec::new()).unwrap();

    let interval = SLOT_DURATION / arguments.calls_per_slot;
    let mut due_time = Instant::now() + interval.mul_f64(rand::random());
    let (mut cpu_micros, mut largest_delay) = (0.0, Duration::ZERO);
    let slot_count = f64::from(arguments.seconds) / SLOT_DURATION.as_secs_f64();
    for slot in slots.iter().cycle().take(slot_count as usize) {
        for call in slot.chunks(slot.len() / arguments.calls_per_slot as usize) {
            std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
            cpu_micros +=
                measure_micros(|| assert_eq!(count_valid_bundles(&keys, call), call.len()));
            largest_delay = largest_delay.max(due_time.elapsed());
            due_time += interval;
        }
    }
    println!(
        "{}\n{}",
        cpu_micros / 1e3 / f64::from(arguments.seconds),
        largest_delay.as_secs_f64() * 1e3
    );
}
