// The list of alerts. Acknowledgements are stored in this browser.

import { describeAlert, describeCoverage, getAlertTitle, getAlertTone } from "./alert-text.js";
import { createElement, getElement, setChildren, setText, setTone } from "./dom.js";

/** @import { Alert, AlertReport } from "./api.js" */

/** Acknowledged alerts move to the end only this long after the last tap, so that none moves under a finger. */
const REORDER_DELAY_MS = 3000;
/** A check mark ignores taps for this long after it was tapped, appeared or moved. */
const TAP_LOCK_MS = 700;
/** Under half of a check mark's height. */
const MAX_SHIFT_PX = 20;
const STORAGE_KEY = "firemesh-acknowledged-alerts";

export class AlertList {
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /** @type {WeakMap<HTMLElement, number>} */
  #unlockTimesMs = new WeakMap();
  /** @type {Set<string>} The acknowledged alerts that have moved to the end. */
  #movedKeys = new Set();
  #reorderTimeMs = 0;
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
    const isComplete = isConnected && report.incomplete_reasons.length === 0;
    const storedKeys = loadAcknowledgedKeys();
    const acknowledgedKeys = new Set(alerts.map(getKey).filter((key) => storedKeys.has(key)));
    if (isConnected && acknowledgedKeys.size < storedKeys.size) storeAcknowledgedKeys(acknowledgedKeys);
    if (performance.now() >= this.#reorderTimeMs) this.#movedKeys = acknowledgedKeys;
    const hasMoved = (/** @type {Alert} */ alert) => this.#movedKeys.has(getKey(alert));
    const orderedAlerts = [...alerts.filter((alert) => !hasMoved(alert)), ...alerts.filter(hasMoved)];

    const previousTops = new Map([...this.#rows.values()].map((row) => [row, row.getBoundingClientRect().top]));
    const rows = new Map();
    for (const alert of orderedAlerts) {
      const key = getKey(alert);
      const row = this.#rows.get(key) ?? this.#createRow(alert);
      const [text, checkMark] = row.children;
      const suffix = alert.is_clearing ? " · clearing" : acknowledgedKeys.has(key) ? " · acknowledged" : "";
      setText(text.children[0], getAlertTitle(alert) + suffix);
      setText(text.children[1], [alert.callsigns.join(" and "), describeAlert(alert)].filter(Boolean).join(": "));
      checkMark.ariaPressed = String(acknowledgedKeys.has(key));
      row.classList.toggle("quiet", suffix !== "");
      rows.set(key, row);
    }
    this.#rows = rows;
    setChildren(getElement("alert-list"), [...rows.values()]);

    const firstOpenAlert = alerts.find((alert) => !acknowledgedKeys.has(getKey(alert)));
    for (const count of [getElement("alert-count"), getElement("alert-tab-count")]) {
      setText(count, isConnected && report.alerts ? `${alerts.length}${isComplete ? "" : "+"}` : "?");
      setTone(count, firstOpenAlert ? getAlertTone(firstOpenAlert) : !isComplete && "caution");
    }
    setText(getElement("alert-note"), describeCoverage(report, isConnected));
    setTone(getElement("alert-note"), !isComplete && "caution");

    // A tap on a row that has just moved was aimed at another.
    for (const row of rows.values()) {
      const shiftPx = row.getBoundingClientRect().top - (previousTops.get(row) ?? Infinity);
      if (Math.abs(shiftPx) > MAX_SHIFT_PX) this.#lockRow(row);
    }
  }

  /** @param {HTMLElement} row */
  #lockRow(row) {
    this.#unlockTimesMs.set(row, performance.now() + TAP_LOCK_MS);
  }

  /** @param {Alert} alert */
  #createRow(alert) {
    const text = createElement("button", "row-text", createElement("b"), createElement("small"));
    text.addEventListener("click", () => this.#onSelect(alert.unit_ids));
    const checkMark = createElement("button", "icon-button", "✓");
    checkMark.ariaLabel = checkMark.title = "Acknowledge";
    const row = createElement("li", "", text, checkMark);
    checkMark.addEventListener("click", () => {
      const isLocked = performance.now() < (this.#unlockTimesMs.get(row) ?? 0);
      if (!isLocked) this.#toggleAcknowledgement(row, getKey(alert));
    });
    setTone(row, getAlertTone(alert));
    return row;
  }

  /** @type {(row: HTMLElement, key: string) => void} */
  #toggleAcknowledgement(row, key) {
    const keys = loadAcknowledgedKeys();
    if (!keys.delete(key)) keys.add(key);
    storeAcknowledgedKeys(keys);
    this.#lockRow(row);
    this.#reorderTimeMs = performance.now() + REORDER_DELAY_MS;
    this.#onChange();
  }
}

function loadAcknowledgedKeys() {
  return new Set(localStorage.getItem(STORAGE_KEY)?.match(/.+/g));
}

/** @param {Set<string>} keys */
function storeAcknowledgedKeys(keys) {
  localStorage.setItem(STORAGE_KEY, [...keys].join("\n"));
}

/**
 * An alert that escalates, loses its trust or is raised again needs a new acknowledgement.
 * @param {Alert} alert
 */
function getKey(alert) {
  return `${alert.id} ${alert.kind} ${alert.trust} ${alert.raised_time}`;
}
