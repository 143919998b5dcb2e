//! Times `firemesh incident export` and `verify` for two hours of 1,200 units, as whole processes.
//!
//! Signing the input takes minutes, so it stays in `target/tmp`. `RAYON_NUM_THREADS` limits the cores.

#[allow(dead_code)]
#[path = "../tests/history/synthetic.rs"]
mod synthetic;

use std::fs;
use std::path::Path;
use std::time::Instant;

use firemesh_log::Roster;
use synthetic::{create_partial_incident, run_firemesh, write_segments};

fn main() {
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("export");
    let cases = ["complete", "1-in-100-lost", "1-in-10-lost"].map(|name| root.join(name));
    if !cases[2].join("state").exists() {
        fs::create_dir_all(&root).unwrap();
        let seconds = create_partial_incident(&root, 1200, 7200, usize::MAX, |_, _| true);
        for (directory, period) in cases.iter().zip([usize::MAX, 101, 11]) {
            let (mut seconds, mut numbers) = (seconds.clone(), 1..);
            for bundles in &mut seconds {
                bundles.retain(|_| numbers.next().unwrap() % period != 0);
            }
            fs::create_dir_all(directory).unwrap();
            for name in ["node.toml", "roster.bin", "identity.key"] {
                fs::copy(root.join(name), directory.join(name)).unwrap();
            }
            write_segments(directory, &seconds);
        }
    }
    let roster = Roster::decode(&fs::read(root.join("roster.bin")).unwrap()).unwrap();
    let key = hex::encode(roster.incident.authority_public_key);
    for directory in cases {
        println!("{}", directory.file_name().unwrap().display());
        time_command(&directory, "export --output incident.fmx");
        let report = time_command(
            &directory,
            &format!("verify incident.fmx --authority {key}"),
        );
        assert!(report.contains("1200, of which 0 have gaps"), "{report}");
        let counts = report.lines().find(|line| line.starts_with("Bundles"));
        println!("  {}", counts.unwrap());
        fs::remove_file(directory.join("incident.fmx")).unwrap();
    }
}

fn time_command(directory: &Path, arguments: &str) -> String {
    let start = Instant::now();
    let output = run_firemesh(directory, &format!("incident {arguments}"));
    println!("  {}: {:.2?}", &arguments[..6], start.elapsed());
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}
