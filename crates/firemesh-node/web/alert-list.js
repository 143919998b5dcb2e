// The list of alerts.

import {
  computeSeverity,
  expireAcknowledgements,
  getOccurrenceKey,
  loadAcknowledgedKeys,
  toggleAcknowledgement,
} from "./acknowledgements.js";
import { describeAlert, describeCoverage, getAlertTitle, getAlertTone } from "./alert-text.js";
import { createElement, getElement, keepClicksOnPressedButtons, setChildren, setText, setTone } from "./dom.js";
import { startStopwatch } from "./model.js";

/** @import { Alert, AlertReport } from "./api.js" */
/** @typedef {{alert: Alert, isAcknowledged: boolean, pinnedUntilMs: number}} Entry */

/** Acknowledged alerts move to the end only this long after the last tap, so that none moves under a finger. */
const REORDER_DELAY_MS = 3000;
/** A check mark ignores taps for this long after it was tapped, appeared or moved. */
const TAP_LOCK_MS = 700;
/** Under half of a check mark's height. */
const MAX_SHIFT_PX = 20;
/** A new alert stays above the older ones for this long, apart from the most urgent danger. */
const PIN_DURATION_MS = 10_000;
/** An alert can end and be raised again in a longer gap between two answers. */
const MAX_POLLING_GAP_MS = 3000;

export class AlertList {
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /** @type {WeakMap<HTMLElement, number>} */
  #unlockTimesMs = new WeakMap();
  /** @type {Set<string>} The acknowledged alerts that have moved to the end. */
  #movedKeys = new Set();
  #reorderTimeMs = 0;
  /** @type {Map<string, Entry>} The alerts as last shown. */
  #entries = new Map();
  #isFirstUpdate = true;
  /** A new alert scrolls the list to its top, once the list is displayed. */
  #isScrollPending = false;
  #getGapMs = () => Infinity;
  #onSelect;
  #onChange;

  /**
   * @param {(unitIds: number[]) => void} onSelect
   * @param {() => void} onChange
   */
  constructor(onSelect, onChange) {
    this.#onSelect = onSelect;
    this.#onChange = onChange;
    keepClicksOnPressedButtons(getElement("alert-list"));
  }

  /**
   * @param {AlertReport} report
   * @param {boolean} isConnected
   */
  update(report, isConnected) {
    const alerts = report.alerts ?? [];
    const isComplete = isConnected && report.incomplete_reasons.length === 0;
    // A device that sleeps has a gap without any update in which it is disconnected.
    const hasPollingGap = this.#getGapMs() > MAX_POLLING_GAP_MS;
    if (isConnected) expireAcknowledgements(alerts, hasPollingGap);
    this.#getGapMs = isConnected ? startStopwatch() : () => Infinity;
    const acknowledgedKeys = loadAcknowledgedKeys();
    const isFirstUpdate = this.#isFirstUpdate;
    this.#recordArrivals(alerts, acknowledgedKeys);
    if (performance.now() >= this.#reorderTimeMs) this.#movedKeys = acknowledgedKeys;
    // A stream of new alerts must not keep this one out of view.
    const firstDangerAlert = alerts.find(
      (alert) => getAlertTone(alert) === "danger" && !this.#movedKeys.has(getOccurrenceKey(alert)),
    );
    const getRank = (/** @type {Alert} */ alert) => {
      const key = getOccurrenceKey(alert);
      if (this.#movedKeys.has(key) && acknowledgedKeys.has(key)) return 2;
      if (alert === firstDangerAlert || performance.now() < Number(this.#entries.get(key)?.pinnedUntilMs)) return 0;
      return this.#movedKeys.has(key) ? 2 : 1;
    };
    const orderedAlerts = [...alerts].sort((first, second) => getRank(first) - getRank(second));

    const previousTops = new Map([...this.#rows.values()].map((row) => [row, row.getBoundingClientRect().top]));
    const rows = new Map();
    for (const alert of orderedAlerts) {
      const key = getOccurrenceKey(alert);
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

    const firstOpenAlert = alerts.find((alert) => !acknowledgedKeys.has(getOccurrenceKey(alert)));
    for (const count of [getElement("alert-count"), getElement("alert-tab-count")]) {
      setText(count, isConnected && report.alerts ? `${alerts.length}${isComplete ? "" : "+"}` : "?");
      setTone(count, firstOpenAlert ? getAlertTone(firstOpenAlert) : !isComplete && "caution");
    }
    setText(getElement("alert-note"), describeCoverage(report, isConnected));
    setTone(getElement("alert-note"), !isComplete && "caution");

    // Any other position would outlast the pins, and leave an unattended display on minor alerts.
    if (this.#isScrollPending && getElement("alert-list").clientWidth > 0) {
      getElement("alert-scroller").scrollTop = 0;
      this.#isScrollPending = false;
    }

    // A tap on a row that has just moved was aimed at another. The first answer's rows have displaced nothing.
    if (isFirstUpdate) return;
    for (const row of rows.values()) {
      const shiftPx = row.getBoundingClientRect().top - (previousTops.get(row) ?? Infinity);
      if (Math.abs(shiftPx) > MAX_SHIFT_PX) this.#lockRow(row);
    }
  }

  /**
   * Pins the alerts that are new, or that have escalated past their acknowledgement.
   * @type {(alerts: Alert[], acknowledgedKeys: Set<string>) => void}
   */
  #recordArrivals(alerts, acknowledgedKeys) {
    const entries = new Map();
    for (const alert of alerts) {
      const key = getOccurrenceKey(alert);
      const [previous, row, isAcknowledged] = [this.#entries.get(key), this.#rows.get(key), acknowledgedKeys.has(key)];
      const hasEscalated = previous && computeSeverity(alert) > computeSeverity(previous.alert);
      // A tap in progress was aimed at the lower severity.
      if (hasEscalated && row) this.#lockRow(row);
      const isNew = !isAcknowledged && (previous ? hasEscalated && previous.isAcknowledged : !this.#isFirstUpdate);
      if (isNew) this.#isScrollPending = true;
      const pinnedUntilMs = isNew ? performance.now() + PIN_DURATION_MS : (previous?.pinnedUntilMs ?? 0);
      entries.set(key, { alert, isAcknowledged, pinnedUntilMs });
    }
    this.#entries = entries;
    this.#isFirstUpdate = false;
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
      if (!isLocked) this.#toggleAcknowledgement(row, getOccurrenceKey(alert));
    });
    setTone(row, getAlertTone(alert));
    return row;
  }

  /** @type {(row: HTMLElement, key: string) => void} */
  #toggleAcknowledgement(row, key) {
    const entry = this.#entries.get(key);
    if (entry) toggleAcknowledgement(entry.alert);
    this.#lockRow(row);
    this.#reorderTimeMs = performance.now() + REORDER_DELAY_MS;
    this.#onChange();
  }
}
