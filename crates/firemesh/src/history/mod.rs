//! `firemesh history`: exports a unit's positions, the alert log or the messages, from a state directory.

mod formats;
mod gaps;
mod incident;
mod messages;

use std::fs;
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use firemesh_interop::time::{format_time, parse_time};
use firemesh_log::Roster;
use firemesh_node::alert_log::read_alert_log;
use firemesh_node::alerts::AlertTransition;
use firemesh_node::config::NodeConfig;
use firemesh_node::history::export::ROSTER_FILE_NAME;
use firemesh_node::history::{HistoryReader, PositionQuery};
use firemesh_node::storage::AlertLosses;
use firemesh_types::{UnitProfile, UnixMs};
use jiff::SignedDuration;

use self::formats::{AlertRow, Format, PositionRow};
use self::gaps::{
    MAX_POSITION_INTERVAL_MS, find_gaps, find_idle_gaps, print_gaps, print_lost_entries,
};
pub use self::incident::{IncidentCommand, run_incident_command};
use self::messages::list_message_rows;
use crate::io::{create_complete_file, ignore_broken_pipe};
use crate::unit_name::find_unit;

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// The unit's callsign or id.
    #[arg(required_unless_present_any = ["alerts", "messages"])]
    unit: Option<String>,
    /// Export the alerts that were raised and cleared, instead of positions.
    #[arg(long)]
    alerts: bool,
    /// Export the emergencies, duty states, orders, texts and receipts, instead of positions.
    #[arg(long, conflicts_with = "alerts")]
    messages: bool,
    /// An RFC 3339 time, or a duration such as 2h30m before the end of the history [default: the oldest held].
    #[arg(long, value_name = "TIME", value_parser = parse_time_argument)]
    from: Option<TimeArgument>,
    /// As --from [default: the end of the history].
    #[arg(long, value_name = "TIME", value_parser = parse_time_argument)]
    to: Option<TimeArgument>,
    /// Also export the positions that are dated under a time which the node has since corrected.
    #[arg(long)]
    include_abandoned: bool,
    /// [default: by the extension of --output, or csv]
    #[arg(long)]
    format: Option<Format>,
    /// The file to create [default: standard output].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The node's configuration, which names its roster and state directory.
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// Read the directory that `firemesh incident verify --extract` has created, instead of a node's.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "config")]
    extracted: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum TimeArgument {
    Absolute(UnixMs),
    BeforeEnd { duration_ms: i64 },
}

pub fn export_history(arguments: &HistoryArguments) -> anyhow::Result<ExitCode> {
    let (roster_file, state_directory) = match &arguments.extracted {
        Some(path) => (path.join(ROSTER_FILE_NAME), path.clone()),
        None => NodeConfig::load(&arguments.config)
            .map(|config| (config.roster_file, config.state_directory))?,
    };
    let describe_roster_error = || format!("cannot read {}", roster_file.display());
    let roster = fs::read(&roster_file).with_context(describe_roster_error)?;
    let roster = Roster::decode(&roster).with_context(describe_roster_error)?;
    let describe_state_error = || format!("cannot read {}", state_directory.display());
    let mut reader = HistoryReader::open_checked(&state_directory, &roster)
        .with_context(describe_state_error)?;
    reader.includes_abandoned = arguments.include_abandoned;
    let resolve_time = |argument, default_ms| match argument {
        None => Ok(default_ms),
        Some(TimeArgument::Absolute(time_ms)) => Ok(time_ms),
        Some(TimeArgument::BeforeEnd { duration_ms }) => (reader.get_end_time_ms())
            .map(|end_ms| end_ms.saturating_sub(duration_ms))
            .context("a duration counts from the newest stored position, and this node has none"),
    };
    let times_ms =
        resolve_time(arguments.from, UnixMs::MIN)?..=resolve_time(arguments.to, UnixMs::MAX)?;
    ensure!(!times_ms.is_empty(), "--from is later than --to");
    // The files of an extraction have its own time.
    let present_ms = match arguments.extracted {
        Some(_) => reader.get_end_time_ms(),
        None => reader
            .estimate_present_ms()
            .with_context(describe_state_error)?,
    };
    let start_ms = arguments.from.map(|_| *times_ms.start());
    let end_ms = (arguments.to.map(|_| *times_ms.end())).or(present_ms);
    let units = reader.list_units();
    let find_profile = |name| {
        find_unit(
            units.iter().map(|unit| (unit.unit, &*unit.callsign, unit)),
            name,
        )
    };
    let unit = arguments.unit.as_deref().map(find_profile).transpose()?;

    if let Some(unit) = unit.filter(|_| !arguments.alerts && !arguments.messages) {
        let query = PositionQuery {
            unit: unit.unit,
            times_ms,
            is_low_cost: false,
        };
        let mut positions = (reader.read_positions(&query)).with_context(describe_state_error)?;
        if arguments.to.is_none() && !arguments.include_abandoned {
            let count = reader.remove_future_points(&mut positions);
            print_omission(
                count,
                "without --to, positions dated after the node's last time",
            );
        }
        let rows = (positions.points.iter()).map(|point| PositionRow::new(unit, point));
        write_output(arguments, |format, output| {
            formats::write_positions(format, &Vec::from_iter(rows), output)
        })?;
        match positions.points.first().zip(positions.points.last()) {
            Some((first, last)) => eprintln!(
                "{} verified positions, from {} to {}",
                positions.points.len(),
                format_time(first.fix.time_ms),
                format_time(last.fix.time_ms)
            ),
            None => eprintln!("this node holds no position of the unit in that time"),
        }
        let point_times_ms = positions.points.iter().map(|point| point.fix.time_ms);
        let covered_times_ms = start_ms.into_iter().chain(point_times_ms).chain(end_ms);
        print_gaps(
            find_gaps(covered_times_ms, MAX_POSITION_INTERVAL_MS),
            "no position",
        );
        print_omission(
            positions.abandoned_count,
            "without --include-abandoned, bundles of a time that was ahead",
        );
        print_omission(positions.unreadable_count, "unreadable bundles");
        print_omission(positions.invalid_count, "bundles with an invalid signature");
        return Ok(ExitCode::from(u8::from(positions.invalid_count > 0)));
    }
    let (row_count, omitted_count) = if arguments.messages {
        ensure!(
            !matches!(select_format(arguments), Format::Gpx),
            "the format of messages is csv or geojson"
        );
        let log = reader.read_messages().with_context(describe_state_error)?;
        let unit = unit.map(|profile| profile.unit);
        let rows = list_message_rows(&reader, &log.messages, unit, &times_ms);
        write_output(arguments, |format, output| {
            formats::write_messages(format, &rows, output)
        })?;
        print_omission(
            log.invalid_count,
            "messages that are damaged or do not verify",
        );
        (rows.len(), log.invalid_count)
    } else {
        let is_selected = |transition: &_| is_alert_selected(transition, unit, &times_ms);
        let (transitions, unreadable_count) =
            read_alert_log(&state_directory, is_selected).with_context(describe_state_error)?;
        let rows = Vec::from_iter(transitions.iter().map(AlertRow::new));
        write_output(arguments, |format, output| {
            formats::write_alerts(format, &rows, output)
        })?;
        print_omission(unreadable_count, "unreadable lines of the alert log");
        let is_gpx = matches!(select_format(arguments), Format::Gpx);
        let omitted_count = (rows.iter().filter(|row| is_gpx && !row.has_position())).count();
        print_omission(
            omitted_count,
            "alerts without a position, which csv and geojson have,",
        );
        (rows.len(), omitted_count)
    };
    let segment_times_ms =
        (reader.list_segment_times_ms(UnixMs::MAX)).with_context(describe_state_error)?;
    // Filled positions may be older than the node's first start.
    let start_ms = start_ms.or(reader
        .find_start_time_ms()
        .with_context(describe_state_error)?);
    let idle_gaps = find_idle_gaps(&segment_times_ms, start_ms, end_ms);
    print_gaps(
        idle_gaps,
        "the node was off or stored no position for most of the time",
    );
    let losses = AlertLosses::read(&state_directory).with_context(describe_state_error)?;
    let has_expired =
        print_lost_entries(losses.expired, &times_ms, "the oldest files were removed");
    let has_unwritten =
        print_lost_entries(losses.unwritten, &times_ms, "the disk did not take them");
    // Without --from, the range starts with the oldest held entry.
    let is_incomplete = omitted_count > 0
        || has_unwritten
        || has_expired && (arguments.from.is_some() || row_count == 0);
    Ok(ExitCode::from(u8::from(is_incomplete)))
}

/// A transition from a time when the node had no clock may lie in any range.
fn is_alert_selected(
    transition: &AlertTransition,
    unit: Option<&UnitProfile>,
    times_ms: &RangeInclusive<UnixMs>,
) -> bool {
    (transition.time_ms).is_none_or(|time_ms| times_ms.contains(&time_ms))
        && unit.is_none_or(|unit| transition.alert.unit_ids.contains(&unit.unit))
}

fn select_format(arguments: &HistoryArguments) -> Format {
    (arguments.format)
        .or_else(|| Format::from_extension(arguments.output.as_ref()?))
        .unwrap_or(Format::Csv)
}

fn write_output(
    arguments: &HistoryArguments,
    write: impl FnOnce(Format, &mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    let format = select_format(arguments);
    let write_buffered = |output: &mut dyn Write| {
        let mut output = BufWriter::new(output);
        write(format, &mut output).and_then(|()| output.flush())
    };
    match &arguments.output {
        Some(path) => create_complete_file(path, 0o666, |file| write_buffered(file))
            .with_context(|| format!("cannot create {}", path.display())),
        None => Ok(ignore_broken_pipe(write_buffered(
            &mut io::stdout().lock(),
        ))?),
    }
}

fn print_omission(count: usize, description: &str) {
    if count > 0 {
        eprintln!("warning: {description} were left out: {count}");
    }
}

fn parse_time_argument(text: &str) -> Result<TimeArgument, &'static str> {
    let parse_duration = || {
        // jiff would read a time of day, such as 14:30:00, as a duration.
        let text = Some(text).filter(|text| !text.contains(':'))?;
        let duration_ms = text.parse::<SignedDuration>().ok()?.as_millis().abs();
        Some(TimeArgument::BeforeEnd {
            duration_ms: duration_ms.try_into().ok()?,
        })
    };
    (parse_time(text).ok().map(TimeArgument::Absolute).or_else(parse_duration)).ok_or(
        "expected a time with its offset, such as 2027-08-11T14:30-07:00, or a duration such as 2h30m",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_of_day_is_no_duration() {
        for (text, is_valid) in [
            ("14:30:00", false),
            ("14:30", false),
            ("2h30m", true),
            ("2027-08-11T14:30:00Z", true),
        ] {
            assert_eq!(parse_time_argument(text).is_ok(), is_valid, "{text}");
        }
    }
}
