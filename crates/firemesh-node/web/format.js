// Numbers as text.

/** @import { Position } from "./api.js" */

export const NO_VALUE = "–";

/**
 * Rounds up, so that an age is never understated.
 * @param {number | null} ageMs
 */
export function formatAge(ageMs) {
  if (ageMs === null) return "age unknown";
  if (ageMs < 9900) return `${(Math.ceil(ageMs / 100) / 10).toFixed(1)} s`;
  if (ageMs < 120_000) return `${Math.ceil(ageMs / 1000)} s`;
  if (ageMs < 7_200_000) return `${Math.ceil(ageMs / 60_000)} min`;
  return `${(Math.ceil(ageMs / 360_000) / 10).toFixed(1)} h`;
}

/** @param {number} metres */
export function formatDistance(metres) {
  return metres < 1000 ? `${Math.round(metres)} m` : `${Number((metres / 1000).toFixed(1))} km`;
}

/** @param {number | null} fraction */
export function formatPercent(fraction) {
  return fraction === null ? NO_VALUE : `${(fraction * 100).toFixed(fraction < 0.1 ? 1 : 0)}%`;
}

/** @param {Position} position */
export function formatPosition(position) {
  return `${position.latitude_deg.toFixed(5)}, ${position.longitude_deg.toFixed(5)}`;
}

/**
 * Turns "waiting_for_time" into "Waiting for time".
 * @param {string} name
 */
export function formatName(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
}
