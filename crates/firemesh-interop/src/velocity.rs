//! Conversion between north-east velocity and course with speed.

pub(crate) const MPS_PER_KNOT: f64 = 1852.0 / 3600.0;
/// Receivers omit the course at rest. Below this speed, zero is within the promised accuracy.
const RESTING_SPEED_MPS: f64 = 1.0;

/// Returns north and east velocity, or `None` for a moving receiver that gives no course.
pub fn to_ground_velocity_mps(speed_mps: f64, course_deg: Option<f64>) -> Option<[f64; 2]> {
    let Some(course_deg) = course_deg else {
        return (speed_mps < RESTING_SPEED_MPS).then_some([0.0; 2]);
    };
    let (sine, cosine) = course_deg.to_radians().sin_cos();
    Some([speed_mps * cosine, speed_mps * sine])
}

/// Returns the course in hundredths of a degree, below 36,000, and the speed in metres per second.
pub fn to_course_and_speed([north_mps, east_mps]: [f64; 2]) -> (u16, f64) {
    let course_centidegrees = (east_mps.atan2(north_mps).to_degrees() * 100.0).round() as i32;
    (
        course_centidegrees.rem_euclid(36_000) as u16,
        north_mps.hypot(east_mps),
    )
}
