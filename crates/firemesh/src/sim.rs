//! `firemesh sim`, and the arguments that it shares with `firemesh run`.

use std::path::PathBuf;
use std::process::ExitCode;

use firemesh_harness::scenario::{Overrides, Scenario, ScenarioError};
use firemesh_harness::sim::{MediumOptions, SimOptions, simulate_on_medium};
use firemesh_proto::ProtocolKind;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file (TOML).
    pub scenario: PathBuf,
    /// The directory for the record and the report.
    #[arg(long, value_name = "DIR")]
    pub output: PathBuf,
    /// Replaces the scenario's seed.
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Replaces the scenario's duration.
    #[arg(long, value_name = "N")]
    pub duration_s: Option<f64>,
    /// The protocol that every node runs.
    #[arg(long, value_name = "NAME", default_value_t)]
    pub protocol: ProtocolKind,
}

#[derive(clap::Args)]
pub struct SimArguments {
    #[command(flatten)]
    common: ScenarioArguments,
    /// Threads that run the nodes [default: one for each 75 nodes]. The record is the same for any count.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    #[command(flatten)]
    medium: MediumArguments,
}

#[derive(clap::Args)]
pub struct MediumArguments {
    /// A program, with its arguments, that models channel access and collisions. See docs/collisions.md.
    #[arg(long, value_name = "COMMAND")]
    medium: Option<String>,
}

impl MediumArguments {
    pub fn to_options(&self) -> Option<MediumOptions> {
        self.medium.clone().map(MediumOptions::new)
    }
}

impl ScenarioArguments {
    pub fn load_scenario(&self) -> Result<Scenario, ScenarioError> {
        Scenario::load(
            &self.scenario,
            Overrides {
                seed: self.seed,
                duration_s: self.duration_s,
            },
        )
    }
}

pub fn run_sim(arguments: SimArguments) -> anyhow::Result<ExitCode> {
    let ScenarioArguments {
        output, protocol, ..
    } = &arguments.common;
    let scenario = arguments.common.load_scenario()?;
    install_trace_subscriber()?;
    let options = SimOptions::new(*protocol, arguments.threads.map(usize::from));
    simulate_on_medium(
        scenario,
        options,
        arguments.medium.to_options().as_ref(),
        output,
    )?;
    crate::check::check_directory(output)
}

/// Prints the events that `RUST_LOG` selects, each with its node and virtual time.
fn install_trace_subscriber() -> anyhow::Result<()> {
    if let Ok(directives) = std::env::var(EnvFilter::DEFAULT_ENV) {
        let filter = EnvFilter::try_new(format!("firemesh_harness::sim=error,{directives}"))?;
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time();
        subscriber
            .with_ansi(false)
            .with_writer(std::io::stderr)
            .init();
    }
    Ok(())
}
