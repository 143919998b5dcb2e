//! The `zone` commands.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use firemesh_interop::perimeter::MAX_FILE_BYTES;
use firemesh_interop::zone::{ZoneFile, ZoneGeometry, ZoneSelection, recognize_zone_kind};
use firemesh_node::api::zones::{
    MAX_ZONE_LIFETIME_S, SavedZones, ZoneFeature, ZoneFeatures, ZoneImport, ZoneRequest,
    ZonesRequest,
};
use firemesh_types::{ZoneKind, ZoneShape};
use jiff::{SignedDuration, Span, SpanRelativeTo};
use serde_json::json;

use super::display::{escape_controls, format_age};
use super::message_display::{SHORT_ID_LENGTH, format_signature};
use super::messages::{find_units, post_request};
use super::{NodeClient, ShowArguments, parse_response, print_text, show_resource};
use crate::io::read_file_prefix;

#[derive(Subcommand)]
pub enum ZoneCommand {
    /// Mark one zone. All but spot fires need the command role.
    Add {
        /// safety_zone, escape_route, drop_zone, no_fly_zone or spot_fire.
        #[arg(value_parser = parse_kind)]
        kind: ZoneKind,
        /// A centre, or each vertex of a polygon or route in turn.
        #[arg(long = "point", value_name = "LATITUDE,LONGITUDE", required = true, allow_hyphen_values = true, value_parser = parse_point)]
        points: Vec<[f64; 2]>,
        /// Up to 64 bytes.
        #[arg(long, default_value = "")]
        name: String,
        /// A zone to withdraw with it.
        #[arg(long, value_name = "ID")]
        replaces: Option<String>,
        #[command(flatten)]
        options: ZoneOptions,
    },
    /// Mark the zones of a GeoJSON, KML or KMZ file: all of them, or none.
    Import {
        file: PathBuf,
        /// The kind of every shape [default: what its category, title or folder starts with].
        #[arg(long, value_parser = parse_kind)]
        kind: Option<ZoneKind>,
        /// Only the shapes with this title, folder or category. May be repeated.
        #[arg(long = "select", value_name = "LABEL")]
        labels: Vec<String>,
        /// List the zones, and sign nothing.
        #[arg(long)]
        dry_run: bool,
        /// Also sign the zones that were withdrawn.
        #[arg(long)]
        restore: bool,
        #[command(flatten)]
        options: ZoneOptions,
    },
    /// Show the zones, the nearest first.
    List {
        /// The unit to measure from: its callsign, name or id [default: the node's unit].
        #[arg(long)]
        unit: Option<String>,
        #[command(flatten)]
        arguments: ShowArguments,
    },
    /// Withdraw a zone. Another unit's needs the command role.
    Withdraw {
        /// The zone's name, its id, or the first digits of that.
        id: String,
        #[command(flatten)]
        client: NodeClient,
    },
}

#[derive(Args)]
pub struct ZoneOptions {
    /// Makes a point a circle.
    #[arg(long, value_name = "METRES")]
    radius_m: Option<f64>,
    /// Such as 30m, 12h or 3d, up to 14d [default: 1h for a drop zone, and else 24h].
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime_s)]
    expires_in: Option<u32>,
    #[command(flatten)]
    client: NodeClient,
}

pub fn run_zone_command(command: ZoneCommand) -> anyhow::Result<ExitCode> {
    match command {
        ZoneCommand::Add {
            kind,
            points,
            name,
            replaces,
            options,
        } => {
            let positions = Vec::from_iter(points.iter().map(|position| position.to_vec()));
            let geometry = match &positions[..] {
                [position] => ZoneGeometry::Point(position.clone()),
                _ if kind == ZoneKind::EscapeRoute => ZoneGeometry::LineString(positions),
                _ => ZoneGeometry::Polygon(vec![positions]),
            };
            let shape = (geometry.to_shape(kind, options.radius_m)).context("invalid shape")?;
            let replaces = (replaces.map(|id| find_zone(&options.client, &id))).transpose()?;
            add_zones(vec![(kind, name, shape)], replaces, None, &options)
        }
        ZoneCommand::Import {
            file,
            kind,
            labels,
            dry_run,
            restore,
            options,
        } => {
            let selection = ZoneSelection {
                kind,
                labels: &labels,
                radius_m: options.radius_m,
            };
            let read_zones = || {
                let bytes = read_file_prefix(&file, MAX_FILE_BYTES)?;
                anyhow::Ok(ZoneFile::parse(&bytes, selection)?)
            };
            let content = read_zones().with_context(|| file.display().to_string())?;
            for shape in &content.omitted_shapes {
                eprintln!("warning: {}: left out the shape {shape}", file.display());
            }
            match dry_run {
                true => {
                    print_text(&Vec::from_iter(content.zones.iter().map(describe_zone)).join("\n"))
                }
                false => {
                    let path = file.canonicalize().unwrap_or(file);
                    let import = ZoneImport {
                        source: format!("{} {labels:?}", path.display()),
                        restores_withdrawn: restore,
                    };
                    add_zones(content.zones, None, Some(import), &options)
                }
            }
        }
        ZoneCommand::List { unit, arguments } => {
            let unit = find_units(&arguments.client, unit.as_slice())?.pop();
            let query = unit.map_or_else(String::new, |id| format!("?unit_id={id}"));
            show_resource(&arguments, &format!("/v1/zones{query}"), |zones| {
                Ok(format_zones(zones))
            })?;
            Ok(ExitCode::SUCCESS)
        }
        ZoneCommand::Withdraw { id, client } => {
            let path = format!("/v1/zones/{}/withdrawal", find_zone(&client, &id)?);
            post_request(&client, &path, &json!({}))
        }
    }
}

fn add_zones(
    zones: Vec<(ZoneKind, String, ZoneShape)>,
    replaces: Option<String>,
    import: Option<ZoneImport>,
    options: &ZoneOptions,
) -> anyhow::Result<ExitCode> {
    let requests = zones.iter().map(|(kind, name, shape)| {
        let (geometry, radius_m) = ZoneGeometry::from_shape(shape);
        ZoneRequest {
            kind: *kind,
            name: name.clone(),
            geometry,
            radius_m,
            lifetime_s: options.expires_in,
            replaces: replaces.clone(),
        }
    });
    let held_zones = match import {
        Some(_) => parse_response::<ZoneFeatures>(&options.client.get("/v1/zones")?)?.features,
        None => Vec::new(),
    };
    let request = ZonesRequest {
        zones: requests.collect(),
        import,
    };
    let saved: SavedZones = parse_response(&options.client.post_json("/v1/zones", &request)?)?;
    let (mut ids, mut lines) = (
        saved.ids.iter(),
        vec!["Saved and handed to the mesh:".to_owned()],
    );
    for (index, zone) in zones.iter().enumerate() {
        let description = describe_zone(zone);
        if saved.omitted_indexes.contains(&index) {
            eprintln!(
                "warning: left out {description}, which was withdrawn; --restore signs it again"
            );
        } else if let Some(id) = ids.next() {
            lines.push(format!("  {id:.SHORT_ID_LENGTH$} {description}"));
        }
    }
    for id in &saved.moved_ids {
        let zone = held_zones.iter().find(|zone| zone.id == *id);
        let label = escape_controls(zone.map_or("", |zone| &zone.properties.label));
        lines.push(format!(
            "  {id:.SHORT_ID_LENGTH$} {label}: WITHDRAWN, because the file has another shape for it"
        ));
    }
    print_text(&lines.join("\n"))
}

fn describe_zone((kind, name, shape): &(ZoneKind, String, ZoneShape)) -> String {
    let [longitude_deg, latitude_deg] = shape.get_vertices()[0].to_degrees();
    let form = match shape {
        ZoneShape::Circle { radius_m: 0, .. } => "a point at".to_owned(),
        ZoneShape::Circle { radius_m, .. } => format!("a circle of {radius_m} m around"),
        ZoneShape::Line(vertices) => format!("a line of {} vertices from", vertices.len()),
        ZoneShape::Polygon(vertices) => format!("a polygon of {} vertices from", vertices.len()),
    };
    format!(
        "{} {name:?}: {form} {latitude_deg},{longitude_deg}",
        kind.get_title()
    )
}

fn format_zones(zones: &ZoneFeatures) -> String {
    let mut lines = Vec::new();
    if zones
        .features
        .iter()
        .any(|zone| zone.properties.distance_m.is_some())
    {
        lines.push(match zones.position_age_ms {
            None => "Measured from the unit's last position, whose age is unknown.".to_owned(),
            age_ms => format!(
                "Measured from the unit's last position, which is {} old.",
                format_age(age_ms)
            ),
        });
    }
    for ZoneFeature { id, properties, .. } in zones.features.iter().chain(&zones.withdrawn) {
        let offset =
            (properties.distance_m.zip(properties.bearing_deg)).map(|(distance_m, bearing_deg)| {
                format!("{distance_m} m at {bearing_deg:03} deg true")
            });
        let state = match (&properties.withdrawn_by, offset) {
            (Some(signature), _) => format!("WITHDRAWN by {}", format_signature(signature)),
            (None, Some(offset)) if properties.is_inside == Some(true) => {
                format!("INSIDE, edge {offset}")
            }
            (None, offset) => offset.unwrap_or("no position to measure from".to_owned()),
        };
        let expiry = properties
            .expiry_time
            .as_deref()
            .unwrap_or("an unknown time");
        lines.push(format!(
            "{id:.SHORT_ID_LENGTH$} {}: {state}",
            properties.label
        ));
        lines.push(format!(
            "  from {}, until {expiry}",
            format_signature(&properties.signed_by)
        ));
    }
    match lines.is_empty() {
        true => "No zone.".to_owned(),
        false => Vec::from_iter(lines.iter().map(|line| escape_controls(line))).join("\n"),
    }
}

/// Refuses `text` unless exactly one zone in effect has that name, or an id that starts with it.
fn find_zone(client: &NodeClient, text: &str) -> anyhow::Result<String> {
    /// A shorter text, such as "A", is more likely a name.
    const MIN_PREFIX_LENGTH: usize = 4;
    let ZoneFeatures { mut features, .. } = parse_response(&client.get("/v1/zones")?)?;
    let expected = text.trim().to_lowercase();
    ensure!(!expected.is_empty(), "the zone's name or id is empty");
    features.retain(|zone| {
        expected.len() >= MIN_PREFIX_LENGTH && zone.id.starts_with(&expected)
            || zone.properties.name.to_lowercase() == expected
    });
    match <[ZoneFeature; 1]>::try_from(features) {
        Ok([zone]) => Ok(zone.id),
        Err(zones) => bail!(
            "{} zones in effect have the name or id {text:?}; `firemesh zone list` shows them",
            zones.len()
        ),
    }
}

fn parse_kind(text: &str) -> Result<ZoneKind, &'static str> {
    recognize_zone_kind(text)
        .ok_or("expected safety_zone, escape_route, drop_zone, no_fly_zone or spot_fire")
}

/// Returns the longitude first.
fn parse_point(text: &str) -> Result<[f64; 2], &'static str> {
    let parse_degrees = |text: &str, limit_deg: f64| {
        (text.trim().parse::<f64>().ok()).filter(|degrees| degrees.abs() <= limit_deg)
    };
    (text.split_once(','))
        .and_then(|(latitude, longitude)| {
            Some([
                parse_degrees(longitude, 180.0)?,
                parse_degrees(latitude, 90.0)?,
            ])
        })
        .ok_or("expected latitude,longitude in degrees, such as 44.0667,-121.3")
}

fn parse_lifetime_s(text: &str) -> Result<u32, &'static str> {
    // jiff would read a time of day, such as 14:30:00, as a duration.
    let span = text.parse::<Span>().ok().filter(|_| !text.contains(':'));
    (span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()))
        .and_then(|duration: SignedDuration| u32::try_from(duration.as_secs()).ok())
        .filter(|seconds| (1..=MAX_ZONE_LIFETIME_S).contains(seconds))
        .ok_or("expected a duration from 1s to 14d, such as 30m or 12h")
}
