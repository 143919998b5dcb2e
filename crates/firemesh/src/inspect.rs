//! `firemesh inspect`: shows how a receiver's log or a perimeter file is read.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::Subcommand;
use firemesh_interop::ReceiverEpoch;
use firemesh_interop::nmea::NmeaDecoder;
use firemesh_interop::perimeter::Feature;
use firemesh_interop::time::{correct_week_rollover, format_time};
use firemesh_node::position::read_sentences;
use firemesh_types::{GnssFix, UnixMs};
use serde_json::json;

use crate::io::ignore_broken_pipe;
use crate::perimeter_input::PerimeterInput;

#[derive(Subcommand)]
pub enum InspectCommand {
    /// Print one JSON line for each valid fix of an NMEA 0183 log.
    Nmea { file: PathBuf },
    /// Print a perimeter's area, and whether a point is burned, as JSON.
    Perimeter {
        #[command(flatten)]
        input: PerimeterInput,
        /// The point to test, in decimal degrees.
        #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true, value_parser = parse_point)]
        point: Option<[f64; 2]>,
    },
}

pub fn run_inspect_command(command: InspectCommand) -> anyhow::Result<ExitCode> {
    match command {
        InspectCommand::Nmea { file } => inspect_nmea(&file)?,
        InspectCommand::Perimeter { input, point } => inspect_perimeter(&input, point)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn inspect_nmea(path: &Path) -> anyhow::Result<()> {
    let describe_error = || format!("cannot read {}", path.display());
    let file = File::open(path).with_context(describe_error)?;
    let mut stdout = io::stdout().lock();
    let mut write_result = Ok(());
    let mut previous_time_ms = None;
    let mut print_epoch = |ReceiverEpoch { epoch, .. }| {
        if let (Some(fix), Ok(())) = (epoch.fix, &write_result) {
            // A log can be of any age, so only its own earlier fixes can reveal a rollover.
            let reference_ms = previous_time_ms.unwrap_or(epoch.time_ms);
            let time_ms = correct_week_rollover(epoch.time_ms, reference_ms);
            previous_time_ms = Some(time_ms);
            write_result = writeln!(stdout, "{}", describe_fix(time_ms, &fix));
        }
    };
    let mut decoder = NmeaDecoder::default();
    read_sentences(BufReader::new(file), |line| {
        decoder
            .decode_line(line)
            .into_iter()
            .for_each(&mut print_epoch);
    })
    .with_context(describe_error)?;
    decoder.finish().into_iter().for_each(print_epoch);
    if let Some(message) = decoder.describe_refusal() {
        anyhow::bail!("{}: {message}", path.display());
    }
    ensure!(
        previous_time_ms.is_some(),
        "{} holds no valid fix; expected ASCII sentences with checksums: RMC, or ZDA with GGA or GNS",
        path.display()
    );
    Ok(ignore_broken_pipe(write_result)?)
}

fn describe_fix(time_ms: UnixMs, fix: &GnssFix) -> serde_json::Value {
    let get_velocity_mps = |axis: usize| Some(round_decimals(fix.ground_velocity_mps?[axis], 3));
    json!({
        "fix_time": format_time(time_ms),
        "latitude_deg": round_decimals(fix.latitude_deg, 9),
        "longitude_deg": round_decimals(fix.longitude_deg, 9),
        "altitude_hae_m": fix.altitude_hae_m.map(|altitude_m| round_decimals(altitude_m, 3)),
        "velocity_north_mps": get_velocity_mps(0),
        "velocity_east_mps": get_velocity_mps(1),
    })
}

fn inspect_perimeter(input: &PerimeterInput, point: Option<[f64; 2]>) -> anyhow::Result<()> {
    let (file, simplified) = input.load()?;
    let (area, perimeter) = (file.compute_burned_area(), &simplified.perimeter);
    let summary = json!({
        "name": perimeter.name,
        "mapped_time": perimeter.mapped_time_ms.map(format_time),
        "acres": round_decimals(area.compute_acres(), 2),
        "burned": point.map(|[latitude, longitude]| area.contains_point(latitude, longitude)),
        "shapes": Vec::from_iter(file.features.iter().map(Feature::describe_shape)),
        "vertex_count": file.count_vertices(),
        "signed_outline": {
            "contains_point": point
                .map(|[latitude, longitude]| simplified.contains_point(latitude, longitude)),
            "vertex_count": perimeter.polygons.iter().map(Vec::len).sum::<usize>(),
            "bytes": simplified.payload.len(),
            "max_growth_m": simplified.max_growth_m.ceil(),
        },
    });
    Ok(writeln!(io::stdout(), "{summary:#}")?)
}

fn parse_point(text: &str) -> Result<[f64; 2], &'static str> {
    let values: Result<Vec<f64>, _> = text.split(',').map(|value| value.trim().parse()).collect();
    match values.as_deref() {
        Ok(&[latitude, longitude]) if latitude.abs() <= 90.0 && longitude.abs() <= 180.0 => {
            Ok([latitude, longitude])
        }
        _ => Err("expected latitude (-90 to 90), a comma, then longitude (-180 to 180)"),
    }
}

fn round_decimals(value: f64, decimal_count: i32) -> f64 {
    let scale = 10_f64.powi(decimal_count);
    (value * scale).round() / scale
}
