// Numbers as text.

/** @import { AdsbName, Position, Signature } from "./api.js" */

export const NO_VALUE = "–";
const COMPASS_POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];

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

/**
 * Degrees and decimal minutes, as aviation reads them. A thousandth of a minute is under 2 m.
 * @param {Position} position
 */
export function formatPosition({ latitude_deg, longitude_deg }) {
  /** @type {(degrees: number, hemispheres: string) => string} */
  const formatAngle = (degrees, hemispheres) => {
    const thousandths = Math.round(Math.abs(degrees) * 60_000);
    const minutes = ((thousandths % 60_000) / 1000).toFixed(3).padStart(6, "0");
    return `${Math.floor(thousandths / 60_000)}°\u00a0${minutes}′\u00a0${hemispheres[Number(degrees < 0)]}`;
  };
  return `${formatAngle(latitude_deg, "NS")}\n${formatAngle(longitude_deg, "EW")}`;
}

/** @param {number} bearingDeg Clockwise from true north. */
export function formatBearing(bearingDeg) {
  const degrees = (Math.round(bearingDeg) + 360) % 360;
  const compassPoint = COMPASS_POINTS[Math.round(degrees / 45) % 8];
  return `${String(degrees).padStart(3, "0")}°\u00a0true\u00a0(${compassPoint})`;
}

/** @param {string | null} time RFC 3339, in UTC. */
export function formatClockTime(time) {
  return time ? `${time.slice(11, 19)} UTC` : "an unknown time";
}

/**
 * A roster may have "A" or "Div A".
 * @param {string} division
 */
export function formatDivision(division) {
  return /^div(ision)?\b/i.test(division) ? division : `Division ${division}`;
}

/** @type {(aircraft: AdsbName, reporter: string | null | undefined) => string} */
export function formatAdsbName({ address, callsign }, reporter) {
  return `${callsign ?? address} (ADS-B${reporter ? ` via ${reporter}` : ""}, unverified)`;
}

/** @param {Signature} signature */
export function formatSigner({ callsign, trust }) {
  return trust === "trusted" ? callsign : `${callsign} (key ${trust})`;
}

/**
 * Says who signed and when, with the date unless it is that of `now`.
 * @type {(signature: Signature, now: string | null) => string}
 */
export function describeSignature(signature, now) {
  const date = signature.time?.slice(0, 10);
  const dateText = date && date !== now?.slice(0, 10) ? ` on ${date}` : "";
  return `${formatSigner(signature)}${dateText} at ${formatClockTime(signature.time).replace(" UTC", "\u00a0UTC")}`;
}

/**
 * Turns "waiting_for_time" into "Waiting for time".
 * @param {string} name
 */
export function formatName(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
}
