// The list of alerts. An acknowledgement stays in this browser tab.

import { createElement, getElement, setText, setTone } from "./dom.js";
import { formatAge, formatDistance } from "./format.js";

/** @import { Alert, AlertReport } from "./api.js" */

const MAX_ROW_COUNT = 100;

const TITLES = {
  inside_burned_ground: "Inside burned ground",
  drone_conflict: "Drone conflict",
  overdue: "Overdue",
  near_burned_ground: "Near burned ground",
};

/** @param {Alert} alert */
export function getAlertTone({ kind }) {
  return kind === "inside_burned_ground" || kind === "drone_conflict" ? "danger" : "caution";
}

export class AlertList {
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /** @type {Set<string>} */
  #acknowledgedKeys = new Set();
  #onSelect;
  #onChange;

  /**
   * @param {(unitIds: number[]) => void} onSelect
   * @param {() => void} onChange
   */
  constructor(onSelect, onChange) {
    this.#onSelect = onSelect;
    this.#onChange = onChange;
  }

  /**
   * @param {AlertReport} report
   * @param {boolean} isConnected
   */
  update(report, isConnected) {
    const alerts = report.alerts ?? [];
    const keys = new Set(alerts.map(getKey));
    this.#acknowledgedKeys = new Set([...this.#acknowledgedKeys].filter((key) => keys.has(key)));
    const isAcknowledged = (/** @type {Alert} */ alert) => this.#acknowledgedKeys.has(getKey(alert));
    const openAlerts = alerts.filter((alert) => !isAcknowledged(alert));
    const shownAlerts = [...openAlerts, ...alerts.filter(isAcknowledged)].slice(0, MAX_ROW_COUNT);

    // Rows are reused and moved only when needed, so that a tap in progress still lands.
    const rows = new Map(
      shownAlerts.map((alert) => [getKey(alert), this.#rows.get(getKey(alert)) ?? this.#createRow(alert)]),
    );
    for (const [key, row] of this.#rows) if (!rows.has(key)) row.remove();
    this.#rows = rows;
    const list = getElement("alert-list");
    [...rows.values()].forEach((row, index) => {
      const alert = shownAlerts[index];
      if (list.children[index] !== row) list.insertBefore(row, list.children[index] ?? null);
      const [title, detail] = row.children[0].children;
      const suffix = alert.is_clearing ? " · clearing" : isAcknowledged(alert) ? " · acknowledged" : "";
      setText(title, TITLES[alert.kind] + suffix);
      setText(detail, alert.callsigns.join(" and ") + keepUnitsWithNumbers(describeMeasurements(alert)));
      row.classList.toggle("quiet", suffix !== "");
    });

    const count = getElement("alert-count");
    setText(count, isConnected && report.alerts ? String(alerts.length) : "?");
    setTone(count, openAlerts.length > 0 && getAlertTone(openAlerts[0]));
    setText(getElement("alert-note"), composeNote(report, isConnected));
  }

  /** @param {Alert} alert */
  #createRow(alert) {
    const text = createElement("button", "row-text", createElement("b"), createElement("small"));
    text.addEventListener("click", () => this.#onSelect(alert.unit_ids));
    const acknowledge = createElement("button", "icon-button", "✓");
    acknowledge.ariaLabel = acknowledge.title = "Acknowledge";
    acknowledge.addEventListener("click", () => {
      if (!this.#acknowledgedKeys.delete(getKey(alert))) this.#acknowledgedKeys.add(getKey(alert));
      this.#onChange();
    });
    const row = createElement("li", "", text, acknowledge);
    setTone(row, getAlertTone(alert));
    return row;
  }
}

/**
 * An alert that escalates or is raised again needs a new acknowledgement.
 * @param {Alert} alert
 */
function getKey(alert) {
  return `${alert.id} ${alert.kind} ${alert.raised_time}`;
}

/** @param {Alert} alert */
function describeMeasurements({ horizontal_m, time_to_closest_s, distance_m, age_ms }) {
  if (horizontal_m !== undefined)
    return `: ${formatDistance(horizontal_m)} apart ${time_to_closest_s ? `in ${time_to_closest_s} s` : "now"}`;
  if (distance_m !== undefined) return `: ${formatDistance(distance_m)} from the edge`;
  if (age_ms !== undefined) return `: no position for ${formatAge(age_ms)}`;
  return "";
}

/** @param {string} text */
function keepUnitsWithNumbers(text) {
  return text.replace(/(\d) /g, "$1\u00a0");
}

/** @type {(report: AlertReport, isConnected: boolean) => string} */
function composeNote({ alerts, has_perimeter }, isConnected) {
  if (!isConnected) return "Alerts are not being updated.";
  if (!alerts) return "Alerts cannot be evaluated without GNSS time.";
  const sentences = [
    alerts.length === 0 && "No alerts.",
    alerts.length > MAX_ROW_COUNT && `${alerts.length - MAX_ROW_COUNT} more are not listed.`,
    !has_perimeter && "Without a perimeter, crews are not checked against burned ground.",
  ];
  return sentences.filter(Boolean).join(" ");
}
