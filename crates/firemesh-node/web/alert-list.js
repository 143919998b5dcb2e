// The list of alerts. Its rows move only in an arrangement, so that a tap lands on the row that it was aimed at.

import { getAcknowledgementKey, loadAcknowledgedKeys, toggleAcknowledgement } from "./acknowledgements.js";
import { attachAlertNotice, showAlertNotice } from "./alert-notice.js";
import { describeCoverage, getAlertTitle, getAlertTone, summarizeAlert } from "./alert-text.js";
import { createElement, getElement, keepClicksOnPressedButtons, setChildren, setText, setTone } from "./dom.js";
import { RowHold } from "./row-hold.js";
import { openAlertPanel } from "./tabs.js";

/** @import { Alert, AlertReport } from "./api.js" */

/**
 * @typedef {object} Entry
 * @property {Alert} alert As last reported.
 * @property {HTMLElement} row
 * @property {boolean} isAcknowledged
 * @property {boolean} hasEnded Its row stays until the next arrangement.
 * @property {boolean} isUnseen Its row has not been in view since it was raised or escalated.
 * @property {number} pinnedUntilMs It is infinite until the list is arranged in view.
 * @property {number} lockedUntilMs
 */

/** A check mark ignores taps for this long after it was tapped, appeared or moved, or its alert escalated. */
const TAP_LOCK_MS = 700;
/** Under half of a check mark's height. */
const MAX_SHIFT_PX = 20;
/** A new alert stays above the older ones for this long, apart from the most urgent danger. */
const PIN_DURATION_MS = 10_000;

export class AlertList {
  /** @type {Map<string, Entry>} By the alert's id, in the order of the rows. */
  #entries = new Map();
  /** @type {Entry[]} Those that have not ended, the most urgent first. */
  #currentEntries = [];
  #isFirstUpdate = true;
  #isArrangementRequested = true;
  /** @type {Set<string>} The kinds of the unacknowledged alerts at the last arrangement. */
  #arrangedKinds = new Set();
  #arrangedWidthPx = 0;
  #list = getElement("alert-list");
  #scroller = getElement("alert-scroller");
  #hold = new RowHold(this.#scroller);
  #onSelect;
  #onChange;

  /**
   * @param {(unitIds: number[]) => void} onSelect
   * @param {() => void} onChange
   */
  constructor(onSelect, onChange) {
    this.#onSelect = onSelect;
    this.#onChange = onChange;
    keepClicksOnPressedButtons(this.#list);
    attachAlertNotice(
      () => this.#revealUnseenAlerts(),
      () => {
        for (const entry of this.#currentEntries) entry.isUnseen = false;
        onChange();
      },
    );
  }

  /**
   * @param {AlertReport} report
   * @param {boolean} isConnected
   */
  update(report, isConnected) {
    const previousTops = new Map([...this.#entries.values()].map((entry) => [entry, getTopPx(entry)]));
    this.#recordAlerts(report.alerts ?? []);
    for (const entry of this.#entries.values()) showRow(entry, report.incomplete_reasons.length === 0);
    this.#attachRows();
    const openEntries = this.#currentEntries.filter((entry) => !entry.isAcknowledged);
    showSummary(report, isConnected, openEntries[0]?.alert);

    const isListInView = this.#isListInView();
    if (!isListInView || this.#isArrangementDue(openEntries[0])) this.#arrangeRows(openEntries, isListInView);
    // A list that nobody sees is arranged once more as it is shown.
    this.#isArrangementRequested = !isListInView;

    // A tap on a row that has just moved was aimed at another.
    for (const [entry, topPx] of previousTops) if (Math.abs(getTopPx(entry) - topPx) > MAX_SHIFT_PX) lockRow(entry);
    this.#isFirstUpdate = false;

    const view = this.#scroller.getBoundingClientRect();
    for (const entry of isListInView ? openEntries : []) {
      const { top, bottom } = entry.row.getBoundingClientRect();
      if (top >= view.top && bottom <= view.bottom) entry.isUnseen = false;
    }
    const unseenAlerts = openEntries.filter((entry) => entry.isUnseen).map(({ alert }) => alert);
    // An emergency has its own bar.
    showAlertNotice(unseenAlerts.filter(({ kind }) => kind !== "emergency"));
  }

  /**
   * A new alert gets a row at the end, where it displaces none.
   * @param {Alert[]} alerts
   */
  #recordAlerts(alerts) {
    const acknowledgedKeys = loadAcknowledgedKeys();
    for (const entry of this.#entries.values()) entry.hasEnded = true;
    this.#currentEntries = alerts.map((alert) => {
      const previous = this.#entries.get(alert.id);
      const entry = previous ?? this.#createEntry(alert);
      const key = getAcknowledgementKey(alert);
      // The first answer's alerts are not new, and their rows have displaced nothing.
      if (!this.#isFirstUpdate && (!previous || getAcknowledgementKey(entry.alert) !== key)) {
        const isNew = !previous || entry.isAcknowledged || entry.alert.occurrence_id !== alert.occurrence_id;
        if (isNew) entry.pinnedUntilMs = Infinity;
        entry.isUnseen = true;
        lockRow(entry);
      }
      this.#entries.set(alert.id, entry);
      return Object.assign(entry, { alert, isAcknowledged: acknowledgedKeys.has(key), hasEnded: false });
    });
  }

  /** In the compact layout, another tab's panel replaces the list, and the card covers it. */
  #isListInView() {
    const [list, card] = [this.#scroller, getElement("unit-card")].map((element) => element.getBoundingClientRect());
    return list.width > 0 && !(card.right > list.left && card.bottom > list.top);
  }

  /** @param {Entry | undefined} mostUrgentEntry */
  #isArrangementDue(mostUrgentEntry) {
    if (this.#isArrangementRequested || this.#list.clientWidth !== this.#arrangedWidthPx) return true;
    return this.#hold.mayMoveRows(
      mostUrgentEntry !== undefined && !this.#arrangedKinds.has(mostUrgentEntry.alert.kind),
    );
  }

  /**
   * @param {Entry[]} openEntries The unacknowledged ones, the most urgent first.
   * @param {boolean} isListInView A pin's time starts only then.
   */
  #arrangeRows(openEntries, isListInView) {
    const nowMs = performance.now();
    const previousTops = [...this.#entries.values()].map((entry) => /** @type {const} */ ([entry, getTopPx(entry)]));
    const newEntries = this.#currentEntries.filter((entry) => isListInView && entry.pinnedUntilMs === Infinity);
    for (const entry of newEntries) entry.pinnedUntilMs = nowMs + PIN_DURATION_MS;
    // A stream of new alerts must not keep this one out of view.
    const firstDanger = openEntries.find(({ alert }) => getAlertTone(alert) === "danger" && alert.kind !== "emergency");
    const getRank = (/** @type {Entry} */ entry) => {
      if (entry.alert.kind === "emergency") return -1;
      return entry.isAcknowledged ? 2 : entry === firstDanger || nowMs < entry.pinnedUntilMs ? 0 : 1;
    };
    const entries = [...this.#currentEntries].sort((first, second) => getRank(first) - getRank(second));
    this.#entries = new Map(entries.map((entry) => [entry.alert.id, entry]));
    this.#attachRows();
    if (isListInView) fixRowHeights(entries.map(({ row }) => row));
    // Any other position would outlast the pins, and leave an unattended display on minor alerts.
    if (newEntries.some((entry) => !entry.isAcknowledged)) this.#scroller.scrollTop = 0;

    const hasMoved = previousTops.some(([entry, topPx]) => entry.hasEnded || getTopPx(entry) !== topPx);
    if (hasMoved && !this.#isFirstUpdate) this.#hold.recordMove();
    this.#arrangedKinds = new Set(openEntries.map(({ alert }) => alert.kind));
    this.#arrangedWidthPx = this.#list.clientWidth;
  }

  #attachRows() {
    const rows = [...this.#entries.values()].map(({ row }) => row);
    setChildren(this.#list, rows);
  }

  #revealUnseenAlerts() {
    const entries = this.#currentEntries.filter((entry) => entry.isUnseen && !entry.isAcknowledged);
    openAlertPanel();
    for (const entry of entries) Object.assign(entry, { pinnedUntilMs: Infinity, isUnseen: false });
    this.#isArrangementRequested = true;
    this.#onChange();
    entries[0]?.row.scrollIntoView({ block: "nearest" });
  }

  /** @type {(alert: Alert) => Entry} */
  #createEntry(alert) {
    const text = createElement("button", "row-text", createElement("b"), createElement("small"));
    const checkMark = createElement("button", "icon-button", "✓");
    checkMark.ariaLabel = checkMark.title = "Acknowledge";
    const row = createElement("li", "", text, checkMark);
    const flags = { isAcknowledged: false, hasEnded: false, isUnseen: false };
    const entry = { alert, row, ...flags, pinnedUntilMs: 0, lockedUntilMs: 0 };
    text.addEventListener("click", () => this.#onSelect(entry.alert.unit_ids));
    checkMark.addEventListener("click", () => {
      if (performance.now() < entry.lockedUntilMs) return;
      const currentAlerts = this.#currentEntries.map((current) => current.alert);
      toggleAcknowledgement(entry.alert, currentAlerts);
      entry.lockedUntilMs = performance.now() + TAP_LOCK_MS;
      this.#onChange();
    });
    return entry;
  }
}

/** @param {Entry} entry */
function getTopPx({ row }) {
  return row.getBoundingClientRect().top;
}

/**
 * The check mark fades in while it ignores taps.
 * @param {Entry} entry
 */
function lockRow(entry) {
  entry.lockedUntilMs = performance.now() + TAP_LOCK_MS;
  entry.row.children[1].animate({ opacity: [0, 0.3, 1], offset: [0, 0.9] }, TAP_LOCK_MS);
}

/**
 * Until the next arrangement, a text that gains a line takes its row's padding, and moves no row.
 * @param {HTMLElement[]} rows
 */
function fixRowHeights(rows) {
  for (const row of rows) row.style.height = "";
  const heightsPx = rows.map((row) => row.offsetHeight);
  rows.forEach((row, index) => (row.style.height = `${heightsPx[index]}px`));
}

/**
 * @param {Entry} entry
 * @param {boolean} isReportComplete Otherwise a cause may outlast its alert.
 */
function showRow({ alert, row, isAcknowledged, hasEnded }, isReportComplete) {
  const [text, checkMark] = row.children;
  const endedState = isReportComplete ? "ended" : "unknown";
  const state = hasEnded ? endedState : alert.is_clearing ? "clearing" : isAcknowledged ? "acknowledged" : "";
  setText(text.children[0], [getAlertTitle(alert), state].filter(Boolean).join(" · "));
  setText(text.children[1], hasEnded ? alert.callsigns.join(" and ") : summarizeAlert(alert));
  checkMark.ariaPressed = String(isAcknowledged);
  // Only a signed message acknowledges an emergency, and nothing moves it down the list.
  checkMark.toggleAttribute("hidden", alert.kind === "emergency");
  row.classList.toggle("quiet", state !== "");
  row.classList.toggle("ended", hasEnded);
  setTone(row, getAlertTone(alert));
}

/** @type {(report: AlertReport, isConnected: boolean, firstOpenAlert: Alert | undefined) => void} */
function showSummary(report, isConnected, firstOpenAlert) {
  const isComplete = isConnected && report.incomplete_reasons.length === 0;
  for (const count of [getElement("alert-count"), getElement("alert-tab-count")]) {
    setText(count, isConnected && report.alerts ? `${report.alerts.length}${isComplete ? "" : "+"}` : "?");
    setTone(count, firstOpenAlert ? getAlertTone(firstOpenAlert) : !isComplete && "caution");
  }
  setText(getElement("alert-note"), describeCoverage(report, isConnected));
  setTone(getElement("alert-note"), !isComplete && "caution");
}
