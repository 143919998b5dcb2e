// The node's last answer, aged to the present.

import { fetchJson } from "./api.js";
import { describeSignature, formatDivision, formatName } from "./format.js";
import { toWorldPoint } from "./viewport.js";

/** @import { AdsbAircraft, Alert, AlertReport, Condition as NodeCondition, Duty, Messages, Picture, Position, PositionedUnit, Status, UnitBase, Zones } from "./api.js" */
/** @import { Shape } from "./symbols.js" */
/** @import { Point } from "./viewport.js" */

/**
 * @typedef {object} Snapshot
 * @property {Picture} picture
 * @property {AlertReport} report
 * @property {Status} status
 * @property {Messages} messages
 * @property {AdsbAircraft[]} aircraft
 * @property {Zones} zones
 * @property {() => number} getElapsedMs The time since the request was sent.
 */

/**
 * @typedef {object} Unit
 * @property {UnitBase} data
 * @property {string} label The callsign, after the name that command has given it.
 * @property {string} dutyText The duty state, and who set it when. It is empty if nobody has.
 * @property {boolean} isStoodDown
 * @property {PositionedUnit | null} fix
 * @property {Point | null} point
 * @property {Shape} shape
 * @property {Condition} condition
 * @property {boolean} isFresh Its position is too young to be stale, whatever its condition.
 * @property {boolean} [isUnsigned] Its position is from the node's own receiver, and no other unit has it.
 * @property {RetiredKeyReport} [report]
 * @property {Alert[]} alerts The most urgent first.
 * @property {number | null} ageMs
 * @property {number | null} lastHeardMs
 */

/** @typedef {{position: Position, point: Point, ageMs: number | null}} RetiredKeyReport It is later than `fix`. */
/** @typedef {NodeCondition | "stood_down"} Condition */
/** @typedef {"danger" | "caution" | "suspect"} Tone */

const CALLSIGN_COLLATOR = new Intl.Collator(undefined, { numeric: true });

/** @type {Record<Duty, string>} */
export const DUTY_LABELS = { on_duty: "On duty", landed: "Landed", off_shift: "Off shift", released: "Released" };

/** @type {Record<Condition, {label: string, tone?: Tone, warning: string}>} */
export const CONDITIONS = {
  live: { label: "Live", warning: "" },
  stale: { label: "Stale", tone: "caution", warning: "Stale. This is the last known position." },
  no_fix: {
    label: "No fix",
    tone: "caution",
    warning: "Heard, but without a GNSS fix. Any position is the last known one.",
  },
  stood_down: { label: "Not reporting", warning: "Stood down and not reporting. Any position is the last known one." },
  not_heard: { label: "Never heard", tone: "caution", warning: "Enrolled, and never heard by this node." },
  suspect: { label: "Suspect", tone: "suspect", warning: "Suspect. Nothing is proved; confirm the position by voice." },
  untrusted: {
    label: "Untrusted",
    tone: "danger",
    warning: "Untrusted. Its key signed two conflicting updates, so the position may be false.",
  },
  replaced: {
    label: "Key replaced",
    tone: "danger",
    warning: "The unit has a new key, and has not been heard with it. This is the old device's last position.",
  },
  revoked: {
    label: "Revoked",
    tone: "danger",
    warning: "Revoked by the authority. The position is no longer updated.",
  },
};

/**
 * Polls, because the time since a request bounds the age of its answer. Nothing bounds how long
 * a pushed event waited in a buffer.
 * @param {number} [selectedId] The unit from which the zones' distances are measured.
 * @returns {Promise<Snapshot>}
 */
export async function fetchSnapshot(selectedId) {
  const getElapsedMs = startStopwatch();
  const zonePath = selectedId === undefined ? "zones" : `zones?unit_id=${selectedId}`;
  const paths = ["picture", "alerts", "status", "messages", "adsb", zonePath];
  const [picture, report, status, messages, { aircraft }, zones] = await Promise.all(paths.map(fetchJson));
  return { picture, report, status, messages, aircraft, zones, getElapsedMs };
}

/** Returns a function that reads the elapsed milliseconds, and never understates them. */
export function startStopwatch() {
  const [monotonicMs, wallMs] = [performance.now(), Date.now()];
  // The monotonic clock may stop while a tablet sleeps, and the wall clock may step back.
  return () => Math.max(performance.now() - monotonicMs, Date.now() - wallMs);
}

/**
 * Returns the report with its ages and times counted from the present.
 * @param {Snapshot} snapshot
 * @returns {AlertReport}
 */
export function computeReport({ report, getElapsedMs }) {
  const elapsedMs = getElapsedMs();
  const alerts = report.alerts?.map((alert) => {
    const agedAlert = { ...alert };
    if (agedAlert.position_age_ms !== null) agedAlert.position_age_ms += elapsedMs;
    if (agedAlert.age_ms !== undefined) agedAlert.age_ms += elapsedMs;
    if (agedAlert.time_to_closest_s !== undefined) agedAlert.time_to_closest_s -= Math.floor(elapsedMs / 1000);
    return agedAlert;
  });
  return { ...report, alerts: alerts ?? null };
}

/**
 * @param {Snapshot} snapshot
 * @param {Alert[]} alerts
 * @param {boolean} isConnected Without a connection, no unit is live.
 * @returns {Map<number, Unit>}
 */
export function computeUnits({ picture, status, getElapsedMs }, alerts, isConnected) {
  const elapsedMs = getElapsedMs();
  /** @param {number | null} ageMs */
  const addElapsed = (ageMs) => (ageMs === null ? null : ageMs + elapsedMs);
  const overdueIds = new Set(alerts.flatMap((alert) => (alert.kind === "overdue" ? alert.unit_ids : [])));
  /** @type {(data: UnitBase, fix: PositionedUnit | null) => [number, Unit]} */
  const toEntry = (data, fix) => {
    const ageMs = addElapsed(fix ? fix.age_ms : null);
    const isFresh = isConnected && ageMs !== null && ageMs <= picture.stale_after_ms;
    const hasExpired = !isFresh && (data.condition === "live" || data.condition === "suspect");
    const isHeardWithoutUpdate = data.condition === "not_heard" && data.is_waiting_for_first_fix;
    const ownCondition = hasExpired ? "stale" : isHeardWithoutUpdate ? "no_fix" : data.condition;
    // The node judges whether a stand-down holds, and an overdue alert shows that it does not.
    const isStoodDown = data.duty !== "on_duty" && data.duty_set_by?.trust === "trusted" && !overdueIds.has(data.id);
    const condition = isStoodDown && CONDITIONS[ownCondition].tone === "caution" ? "stood_down" : ownCondition;
    const label = data.name ? `${data.name} (${data.callsign})` : data.callsign;
    const dutyText = data.duty_set_by
      ? `${DUTY_LABELS[data.duty]}, by ${describeSignature(data.duty_set_by, picture.time)}`
      : "";
    const point = fix && toWorldPoint(fix);
    const shape = data.id === picture.own_id ? "own" : data.kind;
    const lastHeardMs = addElapsed(data.last_heard_ms);
    return [
      data.id,
      { data, label, dutyText, isStoodDown, fix, point, shape, condition, isFresh, alerts: [], ageMs, lastHeardMs },
    ];
  };
  const units = new Map([
    ...picture.units.map((unit) => toEntry(unit, unit)),
    ...picture.units_without_position.map((unit) => toEntry(unit, null)),
  ]);
  const [own, unsigned] = [units.get(picture.own_id), status.position_source?.unsigned_position];
  if (own && unsigned && Number(unsigned.age_ms) < Math.max(own.fix?.age_ms ?? Infinity, picture.stale_after_ms)) {
    const [id, unit] = toEntry(own.data, { ...own.data, ...unsigned, suspicion: null, is_from_before_restart: false });
    units.set(id, { ...unit, isUnsigned: true });
  }
  /** @type {(id: number, position: Position, ageMs: number | null) => void} */
  const setReport = (id, position, ageMs) =>
    Object.assign(units.get(id) ?? {}, { report: { position, point: toWorldPoint(position), ageMs } });
  for (const report of picture.retired_key_reports) setReport(report.id, report, addElapsed(report.age_ms));
  for (const alert of alerts) {
    for (const id of alert.unit_ids) units.get(id)?.alerts.push(alert);
    // The report that has raised an alert outranks a later one, which may be a thief's.
    if (alert.is_from_retired_key_report)
      setReport(alert.unit_ids[0], /** @type {Position} */ (alert), alert.position_age_ms);
  }
  return units;
}

/**
 * Returns the words for a unit's kind and condition.
 * @param {Unit} unit
 */
export function describeUnit({ data, fix, shape, condition, isUnsigned, report }) {
  const terms = [formatName(data.kind)];
  // A viewer signs no position.
  if (data.kind !== "viewer" || CONDITIONS[condition].tone === "danger") terms.push(CONDITIONS[condition].label);
  if (data.role) terms.push(formatName(data.role));
  if (data.division) terms.push(formatDivision(data.division));
  if (shape === "own") terms.unshift("This unit");
  if (fix?.is_from_before_restart) terms.push("From before the restart");
  if (report) terms.push("Later report");
  if (isUnsigned) terms.push("Unsigned position");
  return terms;
}

/** @type {(first: Unit, second: Unit) => number} */
export function compareCallsigns(first, second) {
  return CALLSIGN_COLLATOR.compare(first.label, second.label);
}

/**
 * Returns the speed, and the course in radians clockwise from north.
 * @param {{fix: AdsbAircraft | PositionedUnit | null}} unit
 */
export function computeVelocity({ fix }) {
  if (!fix || fix.velocity_north_mps === null || fix.velocity_east_mps === null) return null;
  return {
    speedMps: Math.hypot(fix.velocity_north_mps, fix.velocity_east_mps),
    course: Math.atan2(fix.velocity_east_mps, fix.velocity_north_mps),
  };
}
