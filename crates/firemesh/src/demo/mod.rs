//! `firemesh demo`: the built-in scenario, with a fire perimeter and a browser on the live map.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::thread;

use firemesh_harness::fleet::Fleet;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_interop::perimeter::PerimeterFile;
use firemesh_log::encode_record_file;
use firemesh_proto::ProtocolKind;
use jiff::Timestamp;

use crate::remote::NodeClient;
use crate::run::{create_options, run_and_check};

#[derive(clap::Args)]
pub struct DemoArguments {
    /// The directory for the record and the report [default: a new temporary directory].
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Runs for this long instead of a minute.
    #[arg(long, value_name = "N")]
    duration_s: Option<f64>,
    /// The protocol that every node runs.
    #[arg(long, value_name = "NAME", default_value_t)]
    protocol: ProtocolKind,
    /// Prints the map's address without opening a browser.
    #[arg(long)]
    no_browser: bool,
}

pub fn run_demo(arguments: DemoArguments) -> anyhow::Result<ExitCode> {
    let overrides = Overrides {
        seed: None,
        duration_s: arguments.duration_s,
    };
    let scenario = Scenario::parse(Path::new("demo-60.toml"), SCENARIO.into(), overrides)?;
    let record_file = sign_perimeter(&scenario)?;
    let output_directory = match arguments.output {
        Some(path) => path,
        None => tempfile::Builder::new()
            .prefix("firemesh-demo-")
            .tempdir()?
            .keep(),
    };
    let options = create_options(arguments.protocol, output_directory)?;
    run_and_check(scenario, &options, |api_url| {
        let client = NodeClient::new(api_url.to_owned());
        thread::spawn(move || {
            if let Err(error) = client.post_records(&record_file) {
                eprintln!("warning: cannot submit the perimeter: {error:#}");
            }
        });
        if !arguments.no_browser {
            open_browser(api_url);
        }
    })
}

const SCENARIO: &str = include_str!("../../../../scenarios/demo-60.toml");
/// A synthetic outline inside the scenario's ring of crews.
const PERIMETER: &[u8] = include_bytes!("perimeter.geojson");

/// Returns a record file. Keys follow from the scenario's seed, so this is the run's authority.
fn sign_perimeter(scenario: &Scenario) -> anyhow::Result<Vec<u8>> {
    let now_ms = Timestamp::now().as_millisecond();
    let outline =
        PerimeterFile::parse(PERIMETER)?.simplify_outward("Exercise", Some(now_ms), now_ms)?;
    let record = Fleet::enroll(scenario)?.sign_perimeter(outline.payload)?;
    Ok(encode_record_file(&[record]))
}

/// Does nothing without a display.
fn open_browser(url: &str) {
    let has_display = ["DISPLAY", "WAYLAND_DISPLAY"]
        .iter()
        .any(|name| std::env::var_os(name).is_some());
    if has_display
        && let Err(error) = Command::new("xdg-open")
            .arg(url)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
    {
        eprintln!("warning: cannot open a browser with xdg-open: {error}");
    }
}
