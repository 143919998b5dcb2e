//! The body of `GET /v1/adsb`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use firemesh_interop::adsb::{AdsbAddress, AdsbTrack};
use firemesh_types::UnitId;
use serde::Serialize;

use super::context::Context;
use crate::adsb::list_shown_tracks;
use crate::clock::read_monotonic_clock;

#[derive(Serialize)]
pub(super) struct AdsbPicture {
    aircraft: Vec<Aircraft>,
}

#[derive(Serialize)]
struct Aircraft {
    address: AdsbAddress,
    callsign: Option<String>,
    reported_by: UnitId,
    age_ms: u64,
    latitude_deg: f64,
    longitude_deg: f64,
    altitude_hae_m: Option<f64>,
    altitude_error_m: f64,
    velocity_north_mps: Option<f64>,
    velocity_east_mps: Option<f64>,
    climb_mps: Option<f64>,
}

pub(super) async fn get_aircraft(State(context): State<Arc<Context>>) -> Json<AdsbPicture> {
    let (own_unit, tracks) = (context.node).read_state(|state| {
        (
            state.own_unit,
            list_shown_tracks(state, read_monotonic_clock()),
        )
    });
    let convert_track = |track: AdsbTrack| {
        let position = track.fix.to_gnss_fix();
        Aircraft {
            address: track.address,
            callsign: track.callsign,
            reported_by: track.reporter.unwrap_or(own_unit),
            age_ms: track.age_ms,
            latitude_deg: position.latitude_deg,
            longitude_deg: position.longitude_deg,
            altitude_hae_m: position.altitude_hae_m,
            altitude_error_m: track.height_error_m,
            velocity_north_mps: position.ground_velocity_mps.map(|[north, _]| north),
            velocity_east_mps: position.ground_velocity_mps.map(|[_, east]| east),
            climb_mps: position.climb_mps,
        }
    };
    Json(AdsbPicture {
        aircraft: tracks.into_iter().map(convert_track).collect(),
    })
}
