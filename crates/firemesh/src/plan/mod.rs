//! `firemesh plan`: what a fleet needs of the channel, and what candidate repeater sites change.

mod assessment;
mod deployment;
mod display;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::Args;
use firemesh_harness::scenario::{Overrides, Scenario};

use self::assessment::assess_deployment;
use self::deployment::{Deployment, to_fix};
use crate::remote::{NodeClient, print_text};

/// Each site is assessed by itself.
const MAX_SITE_COUNT: usize = 64;

#[derive(Args)]
pub struct PlanArguments {
    /// A scenario file (TOML) [default: the picture of the node at --api].
    #[arg(conflicts_with_all = ["api", "token_file"])]
    scenario: Option<PathBuf>,
    /// Replaces the scenario's seed.
    #[arg(long, value_name = "N", requires = "scenario")]
    seed: Option<u64>,
    /// The net to assess. Required if there are several. "" is that of the units without one.
    #[arg(long, value_name = "NAME")]
    net: Option<String>,
    /// A candidate repeater site, in decimal degrees. Repeat it for more sites.
    #[arg(long = "site", value_name = "[NAME=]LAT,LON", allow_hyphen_values = true, value_parser = parse_site)]
    sites: Vec<Site>,
    /// The same, in the scenario's metres.
    #[arg(long = "site-m", value_name = "[NAME=]EAST,NORTH", requires = "scenario", allow_hyphen_values = true, value_parser = parse_site)]
    local_sites: Vec<Site>,
    /// Leaves out drones and crewed aircraft, as when wind grounds them.
    #[arg(long)]
    grounded: bool,
    /// Replaces the ranges between two ground units, a ground and an elevated one, and two elevated ones.
    #[arg(long, value_name = "GROUND,MIXED,ELEVATED", value_parser = parse_ranges)]
    ranges_m: Option<[f64; 3]>,
    /// Print JSON, with complete lists.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Clone)]
struct Site {
    /// The coordinates as typed, if the site has no name.
    name: String,
    coordinates: [f64; 2],
}

fn parse_numbers<const COUNT: usize>(text: &str) -> anyhow::Result<[f64; COUNT]> {
    let parse_number = |field: &str| {
        field
            .trim()
            .parse()
            .ok()
            .filter(|number: &f64| number.is_finite())
    };
    let numbers: Option<Vec<f64>> = text.split(',').map(parse_number).collect();
    (numbers.and_then(|numbers| numbers.try_into().ok())).with_context(|| {
        format!("expected {COUNT} numbers with decimal points, separated by commas")
    })
}

fn parse_site(text: &str) -> anyhow::Result<Site> {
    let (name, coordinates) = text.rsplit_once('=').unwrap_or((text, text));
    ensure!(!name.trim().is_empty(), "the name is empty");
    Ok(Site {
        name: name.trim().to_owned(),
        coordinates: parse_numbers(coordinates)?,
    })
}

fn parse_ranges(text: &str) -> anyhow::Result<[f64; 3]> {
    let ranges_m = parse_numbers(text)?;
    ensure!(
        ranges_m.iter().all(|range_m| *range_m > 0.0),
        "each range must be above 0"
    );
    Ok(ranges_m)
}

pub fn run_plan(arguments: &PlanArguments) -> anyhow::Result<ExitCode> {
    let site_count = arguments.sites.len() + arguments.local_sites.len();
    ensure!(
        site_count <= MAX_SITE_COUNT,
        "{site_count} sites are over the limit of {MAX_SITE_COUNT}"
    );
    let mut deployment = match &arguments.scenario {
        Some(path) => {
            let overrides = Overrides {
                seed: arguments.seed,
                duration_s: None,
            };
            Deployment::from_scenario(&Scenario::load(path, overrides)?, arguments.net.as_deref())?
        }
        None => Deployment::fetch(&arguments.client, arguments.net.as_deref())?,
    };
    if let Some(ranges_m) = arguments.ranges_m {
        deployment.topology.ranges_m = ranges_m.map(|range_m| range_m as f32);
        deployment.bridges.clear();
    }
    if arguments.grounded {
        deployment.remove_airborne_units();
    }
    ensure!(
        !deployment.topology.known.is_clear(),
        "no unit is left to assess without drones and aircraft"
    );
    let mut sites = Vec::new();
    for Site { name, coordinates } in &arguments.sites {
        let fix = to_fix(*coordinates).with_context(|| format!("site {name}"))?;
        sites.push((name.clone(), deployment.project_fix(&fix)));
    }
    for Site { name, coordinates } in &arguments.local_sites {
        sites.push((name.clone(), coordinates.map(|metres| metres as f32)));
    }
    let report = assess_deployment(&deployment, &sites)?;
    print_text(&match arguments.json {
        true => serde_json::to_string_pretty(&report)?,
        false => display::format_report(&report),
    })?;
    let is_sufficient = (report.options.last()).is_some_and(|option| option.is_sufficient());
    Ok(if is_sufficient {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
