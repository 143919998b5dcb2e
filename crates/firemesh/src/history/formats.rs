//! Positions, alerts and messages as CSV, GeoJSON and GPX.

use std::io::{self, Write};
use std::path::Path;

use clap::ValueEnum;
use firemesh_interop::geoid::Geoid;
use firemesh_interop::time::try_format_time;
use firemesh_interop::xml::escape_text;
use firemesh_node::alerts::{AlertChange, AlertKind, AlertTransition};
use firemesh_node::api::to_variant_name;
use firemesh_node::history::{HistoryPoint, PointTrust};
use firemesh_types::{Slot, Trust, UnitId, UnitProfile, UnixMs};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use serde::Serialize;
use serde_json::{Value, json};

use super::gaps::MAX_POSITION_INTERVAL_MS;
use super::messages::{MESSAGE_COLUMNS, MessageRow};

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    Csv,
    Geojson,
    Gpx,
}

#[derive(Serialize)]
pub struct PositionRow<'a> {
    time: Option<String>,
    id: UnitId,
    callsign: &'a str,
    latitude_deg: f64,
    longitude_deg: f64,
    altitude_hae_m: Option<f64>,
    velocity_north_mps: Option<f64>,
    velocity_east_mps: Option<f64>,
    climb_mps: Option<f64>,
    key_epoch: u16,
    sequence: Slot,
    trust: PointTrust,
    #[serde(skip)]
    time_ms: UnixMs,
}

#[derive(Serialize)]
pub struct AlertRow<'a> {
    time: Option<String>,
    change: AlertChange,
    kind: AlertKind,
    alert_id: &'a str,
    callsign: Option<&'a String>,
    other_callsign: Option<&'a String>,
    latitude_deg: Option<f64>,
    longitude_deg: Option<f64>,
    position_age_ms: Option<u64>,
    trust: Trust,
}

const POSITION_COLUMNS: &str = "time,id,callsign,latitude_deg,longitude_deg,altitude_hae_m,\
    velocity_north_mps,velocity_east_mps,climb_mps,key_epoch,sequence,trust";
const ALERT_COLUMNS: &str = "time,change,kind,alert_id,callsign,other_callsign,\
    latitude_deg,longitude_deg,position_age_ms,trust";

type XmlWriter<'a> = Writer<&'a mut dyn Write>;

impl Format {
    pub fn from_extension(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()? {
            "json" => Some(Self::Geojson),
            extension => Self::from_str(extension, true).ok(),
        }
    }
}

impl<'a> PositionRow<'a> {
    pub fn new(unit: &'a UnitProfile, point: &HistoryPoint) -> Self {
        let fix = point.fix.to_gnss_fix();
        Self {
            time: try_format_time(point.fix.time_ms),
            id: unit.unit,
            callsign: &unit.callsign,
            latitude_deg: fix.latitude_deg,
            longitude_deg: fix.longitude_deg,
            altitude_hae_m: fix.altitude_hae_m,
            velocity_north_mps: fix.ground_velocity_mps.map(|[north, _]| north),
            velocity_east_mps: fix.ground_velocity_mps.map(|[_, east]| east),
            climb_mps: fix.climb_mps,
            key_epoch: point.key_epoch,
            sequence: point.sequence,
            trust: point.trust,
            time_ms: point.fix.time_ms,
        }
    }
}

impl<'a> AlertRow<'a> {
    pub fn has_position(&self) -> bool {
        self.latitude_deg.and(self.longitude_deg).is_some()
    }

    pub fn new(transition: &'a AlertTransition) -> Self {
        let alert = &transition.alert;
        Self {
            time: transition.time_ms.and_then(try_format_time),
            change: transition.change,
            kind: alert.kind,
            alert_id: &alert.id,
            callsign: alert.callsigns.first(),
            other_callsign: alert.callsigns.get(1),
            latitude_deg: alert.latitude_deg,
            longitude_deg: alert.longitude_deg,
            position_age_ms: alert.position_age_ms,
            trust: alert.trust,
        }
    }
}

pub fn write_positions(
    format: Format,
    rows: &[PositionRow],
    output: &mut dyn Write,
) -> io::Result<()> {
    match format {
        Format::Csv => write_csv(POSITION_COLUMNS, rows, output),
        Format::Geojson => write_geojson(rows, output),
        Format::Gpx => write_gpx(output, |writer| write_tracks(writer, rows)),
    }
}

pub fn write_alerts(format: Format, rows: &[AlertRow], output: &mut dyn Write) -> io::Result<()> {
    match format {
        Format::Csv => write_csv(ALERT_COLUMNS, rows, output),
        Format::Geojson => write_geojson(rows, output),
        Format::Gpx => write_gpx(output, |writer| write_waypoints(writer, rows)),
    }
}

/// Only a zone has a position, and GPX has no areas, so the caller refuses GPX.
pub fn write_messages(
    format: Format,
    rows: &[MessageRow],
    output: &mut dyn Write,
) -> io::Result<()> {
    match format {
        Format::Geojson => write_geojson(rows, output),
        Format::Csv | Format::Gpx => write_csv(MESSAGE_COLUMNS, rows, output),
    }
}

pub fn write_csv(
    columns: &str,
    rows: impl IntoIterator<Item = impl Serialize>,
    output: &mut dyn Write,
) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    // The library's own conversion would hide a broken pipe.
    let to_io_error = |error: csv::Error| match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    };
    writer
        .write_record(columns.split(','))
        .map_err(to_io_error)?;
    for row in rows {
        let row = serde_json::to_value(row)?;
        let cells = columns.split(',').map(|column| format_cell(&row[column]));
        writer.write_record(cells).map_err(to_io_error)?;
    }
    writer.flush()
}

/// An apostrophe keeps a spreadsheet from running a callsign or a text as a formula.
fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) if text.trim_start().starts_with(['=', '+', '-', '@']) => {
            format!("'{text}")
        }
        Value::String(text) => text.clone(),
        _ => value.to_string(),
    }
}

fn write_geojson(rows: &[impl Serialize], output: &mut dyn Write) -> io::Result<()> {
    write!(output, r#"{{"type":"FeatureCollection","features":["#)?;
    for (index, row) in rows.iter().enumerate() {
        let mut properties = serde_json::to_value(row)?;
        let shape = (properties.as_object_mut()).and_then(|members| members.remove("geometry"));
        let coordinates = [&properties["longitude_deg"], &properties["latitude_deg"]];
        let geometry = (coordinates[0].is_number())
            .then(|| json!({"type": "Point", "coordinates": coordinates}))
            .or(shape);
        let feature = json!({"type": "Feature", "geometry": geometry, "properties": properties});
        write!(output, "{}\n{feature}", if index == 0 { "" } else { "," })?;
    }
    writeln!(output, "\n]}}")
}

fn write_gpx(
    output: &mut dyn Write,
    write_content: impl FnOnce(&mut XmlWriter) -> io::Result<()>,
) -> io::Result<()> {
    let mut writer = Writer::new_with_indent(output, ' ', 1);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let attributes = [
        ("version", "1.1"),
        ("creator", "firemesh"),
        ("xmlns", "http://www.topografix.com/GPX/1/1"),
    ];
    let root = writer.create_element("gpx").with_attributes(attributes);
    root.write_inner_content(write_content)?;
    writeln!(writer.get_mut())
}

/// Writes a track for each key and trust, because GPX has no such field on a point.
/// A gap starts a segment, so that no line is drawn where the unit was not heard.
fn write_tracks(writer: &mut XmlWriter, rows: &[PositionRow]) -> io::Result<()> {
    let identify_track = |row: &PositionRow| (row.key_epoch, row.trust as u8);
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|row| identify_track(row));
    let mut geoid = Geoid::default();
    for track in rows.chunk_by(|left, right| identify_track(left) == identify_track(right)) {
        let (callsign, key_epoch) = (track[0].callsign, track[0].key_epoch);
        let trust = to_variant_name(&track[0].trust);
        writer.create_element("trk").write_inner_content(|writer| {
            write_field(
                writer,
                "name",
                Some(format!("{callsign} (key epoch {key_epoch}, {trust})")),
            )?;
            for segment in track.chunk_by(|left, right| {
                right.time_ms.saturating_sub(left.time_ms) <= MAX_POSITION_INTERVAL_MS
            }) {
                writer
                    .create_element("trkseg")
                    .write_inner_content(|writer| {
                        (segment.iter())
                            .try_for_each(|row| write_track_point(writer, row, &mut geoid))
                    })?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// GPX elevations are above sea level.
fn write_track_point(
    writer: &mut XmlWriter,
    row: &PositionRow,
    geoid: &mut Geoid,
) -> io::Result<()> {
    let elevation = row.altitude_hae_m.map(|altitude_m| {
        // A cell of 0.1° keeps the error to decimetres, and spares most evaluations of the model.
        let [latitude_deg, longitude_deg] =
            [row.latitude_deg, row.longitude_deg].map(|degrees| (degrees * 10.0).round() / 10.0);
        format!(
            "{:.1}",
            altitude_m - geoid.compute_separation_m(latitude_deg, longitude_deg)
        )
    });
    let fields = [("ele", elevation), ("time", row.time.clone())];
    write_point(
        writer,
        "trkpt",
        [row.latitude_deg, row.longitude_deg],
        fields,
    )
}

/// An alert of a unit without a position has no waypoint.
fn write_waypoints(writer: &mut XmlWriter, rows: &[AlertRow]) -> io::Result<()> {
    for row in rows {
        let (Some(latitude_deg), Some(longitude_deg)) = (row.latitude_deg, row.longitude_deg)
        else {
            continue;
        };
        let callsigns = [row.callsign, row.other_callsign].into_iter().flatten();
        let callsigns = Vec::from_iter(callsigns.map(String::as_str)).join(" and ");
        let (kind, change) = (to_variant_name(&row.kind), to_variant_name(&row.change));
        let name = format!("{callsigns}: {kind} {change}");
        let fields = [("time", row.time.clone()), ("name", Some(name))];
        write_point(writer, "wpt", [latitude_deg, longitude_deg], fields)?;
    }
    Ok(())
}

fn write_point(
    writer: &mut XmlWriter,
    tag: &str,
    position_deg: [f64; 2],
    fields: [(&str, Option<String>); 2],
) -> io::Result<()> {
    let [latitude, longitude] = position_deg.map(|degrees| degrees.to_string());
    let element =
        (writer.create_element(tag)).with_attributes([("lat", &*latitude), ("lon", &*longitude)]);
    element.write_inner_content(|writer| {
        (fields.into_iter()).try_for_each(|(tag, text)| write_field(writer, tag, text))
    })?;
    Ok(())
}

fn write_field(writer: &mut XmlWriter, tag: &str, text: Option<String>) -> io::Result<()> {
    if let Some(text) = text {
        (writer.create_element(tag))
            .write_text_content(BytesText::from_escaped(escape_text(&text)))?;
    }
    Ok(())
}
