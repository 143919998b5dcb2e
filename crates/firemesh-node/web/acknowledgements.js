// Which alerts are acknowledged in this browser. An acknowledgement covers one occurrence at one severity.

import { computeApproachDistanceM } from "./alert-text.js";
import { loadValue, storeValue } from "./storage.js";

/** @import { Alert } from "./api.js" */

const STORAGE_KEY = "firemesh-acknowledged-severities";
/** A conflict's severity rises by one below each of these distances. */
const SEVERITY_DISTANCES_M = [40, 20, 10];
/** Below the last distance, it rises once more at this time to the closest approach. */
const IMMINENT_APPROACH_S = 10;
/** A conflict has eased once it exceeds a limit by this factor, which absorbs GNSS noise at the limit. */
const HYSTERESIS_FACTOR = 1.25;

/**
 * An alert that changes its kind, loses its trust or is raised again is another occurrence.
 * @param {Alert} alert
 */
export function getOccurrenceKey(alert) {
  return `${alert.id} ${alert.kind} ${alert.trust} ${alert.raised_time}`;
}

/**
 * Only a conflict escalates without a change of its kind.
 * @param {Alert} alert
 * @param {number} limitFactor Scales the limits of distance and time.
 */
export function computeSeverity(alert, limitFactor = 1) {
  if (alert.kind !== "drone_conflict") return 0;
  const level = SEVERITY_DISTANCES_M.filter((limitM) => computeApproachDistanceM(alert) < limitM * limitFactor).length;
  const isImminent =
    level === SEVERITY_DISTANCES_M.length && Number(alert.time_to_closest_s) <= IMMINENT_APPROACH_S * limitFactor;
  return level + Number(isImminent);
}

export function loadAcknowledgedKeys() {
  return new Set(loadSeverities().keys());
}

/** @param {Alert} alert */
export function toggleAcknowledgement(alert) {
  const severities = loadSeverities();
  if (!severities.delete(getOccurrenceKey(alert))) severities.set(getOccurrenceKey(alert), computeSeverity(alert));
  storeSeverities(severities);
}

/**
 * Withdraws the acknowledgements of the alerts that have ended or escalated.
 * @param {Alert[]} alerts The node's current alerts.
 * @param {boolean} hasPollingGap After a gap, an alert without a `raised_time` may be another occurrence.
 */
export function expireAcknowledgements(alerts, hasPollingGap) {
  const storedSeverities = loadSeverities();
  const severities = new Map();
  for (const alert of alerts) {
    const [key, severity] = [getOccurrenceKey(alert), computeSeverity(alert)];
    const acknowledgedSeverity = storedSeverities.get(key) ?? -1;
    if (severity > acknowledgedSeverity || (hasPollingGap && alert.raised_time === null)) continue;
    // A conflict that eases can escalate again.
    severities.set(key, Math.min(acknowledgedSeverity, computeSeverity(alert, HYSTERESIS_FACTOR)));
  }
  storeSeverities(severities);
}

/** @returns {Map<string, number>} The acknowledged severity of each occurrence. */
function loadSeverities() {
  return new Map(JSON.parse(loadValue("localStorage", STORAGE_KEY) ?? "[]"));
}

/** @param {Map<string, number>} severities */
function storeSeverities(severities) {
  storeValue("localStorage", STORAGE_KEY, JSON.stringify([...severities]));
}
