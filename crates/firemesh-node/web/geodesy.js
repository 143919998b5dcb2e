// Distance and bearing on a sphere, which is within 0.6% and 0.2° of the ellipsoid.

/** @import { Position } from "./api.js" */

const EARTH_RADIUS_M = 6_371_009;
const RADIANS_PER_DEGREE = Math.PI / 180;

/**
 * Returns the great-circle distance, and the initial bearing clockwise from true north.
 * @type {(from: Position, to: Position) => {distanceM: number, bearingDeg: number}}
 */
export function computeOffset(from, to) {
  const { atan2, cos, hypot, sin } = Math;
  const [start, end, longitude] = [from.latitude_deg, to.latitude_deg, to.longitude_deg - from.longitude_deg].map(
    (degrees) => degrees * RADIANS_PER_DEGREE,
  );
  const east = cos(end) * sin(longitude);
  const north = cos(start) * sin(end) - sin(start) * cos(end) * cos(longitude);
  const up = sin(start) * sin(end) + cos(start) * cos(end) * cos(longitude);
  return {
    distanceM: EARTH_RADIUS_M * atan2(hypot(east, north), up),
    bearingDeg: atan2(east, north) / RADIANS_PER_DEGREE,
  };
}
