// An alert as text, for the alert list, the roll call and the unit's card.

import { formatAdsbName, formatAge, formatBearing, formatDistance } from "./format.js";

/** @import { Alert, AlertReport } from "./api.js" */

/** An alert names an older position's age. */
const FRESH_AGE_MS = 5000;
/** A closest approach is called "now" for this long. */
const MAX_PRESENT_AGE_S = 3;

const TITLES = {
  emergency: "Emergency",
  aircraft_conflict: "Aircraft conflict",
  inside_burned_ground: "Inside burned ground",
  inside_drop_zone: "Inside drop zone",
  inside_no_fly_zone: "Inside no-fly zone",
  drone_conflict: "Drone conflict",
  untrusted: "Untrusted",
  overdue: "Overdue",
  near_burned_ground: "Near burned ground",
};

const INCOMPLETE_REASONS = {
  no_time: "it has no GNSS time",
  no_contact: "it hears no other unit",
  unheard: "other units do not receive its position",
  catching_up: "it is still catching up",
  unreadable_perimeter: "it cannot read the perimeter",
};

/**
 * Says what the list of alerts does not cover.
 * @type {(report: AlertReport, isConnected: boolean) => string}
 */
export function describeCoverage(report, isConnected) {
  const { alerts, has_perimeter, incomplete_reasons, never_heard_count, heard_without_position_count } = report;
  if (!isConnected) return "Alerts are not being updated.";
  const reasons = incomplete_reasons.map((reason) => INCOMPLETE_REASONS[reason]).join(" and ");
  const sentences = [
    reasons && `This node cannot judge, because ${reasons}. Alerts may be missing.`,
    alerts?.length === 0 && "No alerts.",
    describeUncheckedUnits("Never heard", never_heard_count - heard_without_position_count),
    describeUncheckedUnits("Heard without a position", heard_without_position_count),
    !has_perimeter && "Without a perimeter, crews are not checked against burned ground.",
  ];
  return sentences.filter(Boolean).join(" ");
}

/** @type {(cause: string, count: number) => string} */
function describeUncheckedUnits(cause, count) {
  return count > 0 ? `${cause}, so not checked: ${count} unit${count > 1 ? "s" : ""}.` : "";
}

/** @param {Alert} alert */
export function getAlertTitle({ kind }) {
  return TITLES[kind];
}

/** @param {Alert} alert */
export function getAlertTone({ kind }) {
  return kind === "overdue" || kind === "near_burned_ground" ? "caution" : "danger";
}

/** @param {Alert} alert */
export function summarizeAlert(alert) {
  return [alert.callsigns.join(" and "), describeAlert(alert)].filter(Boolean).join(": ");
}

/**
 * A no-break space keeps each number with its unit.
 * @param {Alert} alert
 */
export function describeAlert(alert) {
  const details = [describeMeasurements(alert), ...listCaveats(alert)].filter(Boolean).join(" · ");
  const aircraft = alert.adsb_aircraft && formatAdsbName(alert.adsb_aircraft, alert.adsb_aircraft.reporter);
  return [alert.emergency?.text, alert.zone?.name, aircraft, details.replace(/(\d) /g, "$1\u00a0")]
    .filter(Boolean)
    .join(" · ");
}

/** @param {Alert} alert */
function listCaveats({ kind, trust, is_from_before_restart, is_from_retired_key_report, position_age_ms }) {
  if (kind === "untrusted") return [];
  const caveats = trust === "trusted" ? [] : [`${trust} unit`];
  if (is_from_retired_key_report) caveats.push("unconfirmed report");
  if (is_from_before_restart) caveats.push("from before the restart");
  if (kind === "overdue") return caveats;
  if (position_age_ms === null) return [...caveats, "position of unknown age"];
  return position_age_ms > FRESH_AGE_MS ? [...caveats, `position ${formatAge(position_age_ms)} old`] : caveats;
}

/**
 * Returns a conflict's least distance in three dimensions. An unknown height counts as the same level.
 * @param {Alert} alert
 */
function computeApproachDistanceM({ horizontal_m, vertical_m }) {
  return Math.floor(Math.hypot(horizontal_m ?? 0, vertical_m ?? 0));
}

/** @param {number} remainingS Negative once the report is older than the time that it predicted. */
function describeApproachTime(remainingS) {
  if (remainingS > 0) return `in ${remainingS} s`;
  return remainingS > -MAX_PRESENT_AGE_S ? "now" : `${formatAge(-remainingS * 1000)} ago`;
}

/** @param {Alert} alert */
function describeMeasurements(alert) {
  const { kind, time_to_closest_s, distance_m, bearing_deg, age_ms } = alert;
  if (kind === "untrusted") return "its key signed conflicting updates";
  if (time_to_closest_s !== undefined)
    return `${formatDistance(computeApproachDistanceM(alert))} apart ${describeApproachTime(time_to_closest_s)}`;
  if (distance_m !== undefined && bearing_deg !== undefined)
    return `nearest edge ${formatDistance(distance_m)} at ${formatBearing(bearing_deg)}`;
  if (age_ms !== undefined) return `no position for ${formatAge(age_ms)}`;
  return "";
}
