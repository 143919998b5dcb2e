//! The separation between mean sea level and the WGS84 ellipsoid.

/// The model is evaluated once per cell of about 1 km.
const CELLS_PER_DEGREE: f64 = 100.0;

/// The EGM96 geoid. It caches the last cell, because one evaluation sums 65,000 harmonics.
#[derive(Debug, Default)]
pub struct Geoid {
    cached: Option<([f64; 2], f64)>,
}

impl Geoid {
    /// Returns the ellipsoid height of mean sea level: ellipsoid height minus sea-level height.
    pub fn compute_separation_m(&mut self, latitude_deg: f64, longitude_deg: f64) -> f64 {
        let cell = [latitude_deg, longitude_deg]
            .map(|degrees| (degrees * CELLS_PER_DEGREE).round() / CELLS_PER_DEGREE);
        match self.cached {
            Some((cached_cell, separation_m)) if cached_cell == cell => separation_m,
            _ => {
                let separation_m = egm96::egm96_compute_altitude_offset(cell[0], cell[1]);
                self.cached = Some((cell, separation_m));
                separation_m
            }
        }
    }
}
