// The searchable list of every enrolled unit. Only the rows near the view exist in the document.

import { getAlertTitle, getAlertTone } from "./alert-text.js";
import { createElement, getElement, keepClicksOnPressedButtons, setChildren, setText, setTone } from "./dom.js";
import { formatAge } from "./format.js";
import { CONDITIONS, compareCallsigns, describeUnit } from "./model.js";
import { RowHold } from "./row-hold.js";
import { createMatcher, findBestMatchIndex } from "./search.js";
import { showSymbol } from "./symbols.js";

/** @import { Unit } from "./model.js" */

/** Rows exist this far outside the view, so that Tab finds the next one. */
const OVERSCAN_PX = 100;
const NO_POSITION_TEXT = "no position";
/** @type {Partial<Record<Unit["condition"], string[]>>} */
const CONDITION_SYNONYMS = { not_heard: ["unheard"], no_fix: ["no GPS", "no GNSS"] };

/** @type {Record<string, number | undefined>} */
const KEY_STEPS = { ArrowDown: 1, ArrowUp: -1, PageDown: 10, PageUp: -10, End: Infinity, Home: -Infinity };

export class RollCall {
  /** @type {Unit[]} */
  #units = [];
  /** @type {Unit[]} */
  #matches = [];
  /** The top of each match's row, and then the bottom of the last. */
  #offsetsPx = [0];
  /** @type {Map<number, HTMLButtonElement>} By unit, so that the focus and a tap stay with their unit. */
  #rows = new Map();
  /** @type {Map<string, number>} By the row's text, which wraps at `#measuredWidthPx`. */
  #heightsPx = new Map();
  #measuredWidthPx = 0;
  /** @type {number | undefined} */
  #selectedId;
  #search = /** @type {HTMLInputElement} */ (getElement("search"));
  #scroller = getElement("roll-call-scroller");
  #container = getElement("roll-call-rows");
  #hold = new RowHold(this.#scroller);

  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.#scroller.addEventListener("scroll", () => this.#showRows());
    this.#container.addEventListener("focusin", () => this.#showRows());
    this.#search.addEventListener("input", () => {
      this.#scroller.scrollTop = 0;
      this.#matches = this.#findMatches();
      this.#layOutRows();
    });
    this.#search.addEventListener("keydown", (event) => {
      const callsigns = this.#matches.map((match) => match.data.callsign);
      const unit = event.key === "Enter" && this.#matches[findBestMatchIndex(this.#search.value, callsigns)];
      if (unit) onSelect(unit.data.id);
      if (event.key === "ArrowDown") this.#moveFocus(event);
    });
    this.#container.addEventListener("keydown", (event) => this.#moveFocus(event));
    keepClicksOnPressedButtons(this.#container);
    this.#container.addEventListener("click", (event) => {
      const row = /** @type {Element} */ (event.target).closest("button");
      if (row) onSelect(Number(row.value));
    });
  }

  /**
   * @param {Map<number, Unit>} units
   * @param {number | undefined} selectedId
   */
  update(units, selectedId) {
    this.#units = [...units.values()]
      .filter(({ data, alerts }) => data.kind !== "viewer" || alerts.length > 0)
      .sort(compareUnits);
    this.#selectedId = selectedId;
    const [previous, matches] = [this.#matches, this.#findMatches()];
    const hasMoved = (/** @type {Unit} */ unit, /** @type {number} */ index) =>
      unit.data.id !== matches[index]?.data.id;
    if (this.#hold.mayMoveRows(previous.length === 0 || hasMoved(previous[0], 0))) {
      if (previous.some(hasMoved)) this.#hold.recordMove();
      this.#matches = matches;
    } else {
      this.#matches = previous.map((unit) => units.get(unit.data.id) ?? unit);
    }
    if (this.#hold.isInUse() && this.#container.clientWidth === this.#measuredWidthPx) this.#showRows();
    else this.#layOutRows();
  }

  #getFocusedIndex() {
    return this.#matches.findIndex(({ data }) => this.#rows.get(data.id) === document.activeElement);
  }

  /** @param {KeyboardEvent} event */
  #moveFocus(event) {
    const step = KEY_STEPS[event.key];
    if (!step || this.#matches.length === 0) return;
    event.preventDefault();
    const index = Math.min(Math.max(this.#getFocusedIndex() + step, 0), this.#matches.length - 1);
    this.#showRows(index);
    this.#rows.get(this.#matches[index].data.id)?.focus();
  }

  #findMatches() {
    const query = this.#search.value.trim();
    const isMatch = createMatcher(query);
    return this.#units.filter((unit) => !query || isMatch(unit.label, listSearchTerms(unit)));
  }

  #layOutRows() {
    setText(getElement("unit-count"), String(this.#matches.length));
    setText(getElement("roll-call-note"), this.#search.value && this.#matches.length === 0 ? "No unit matches." : "");
    const isHidden = this.#container.clientWidth === 0;
    if (isHidden) return;
    let offsetPx = 0;
    this.#offsetsPx = [0, ...this.#measureRows().map((heightPx) => (offsetPx += heightPx))];
    this.#container.style.height = `${offsetPx}px`;
    this.#showRows();
  }

  /** Returns the height of each match's row. Texts that are new are laid out once, together. */
  #measureRows() {
    if (this.#container.clientWidth !== this.#measuredWidthPx) this.#heightsPx.clear();
    this.#measuredWidthPx = this.#container.clientWidth;
    const texts = this.#matches.map((unit) => `${unit.label}\n${listTerms(unit)}`);
    const probes = new Map(
      this.#matches.flatMap((unit, index) =>
        this.#heightsPx.has(texts[index]) ? [] : [[texts[index], setRowText(createRow(), unit)]],
      ),
    );
    this.#container.append(...probes.values());
    for (const [text, probe] of probes) this.#heightsPx.set(text, probe.offsetHeight);
    for (const probe of probes.values()) probe.remove();
    return texts.map((text) => Number(this.#heightsPx.get(text)));
  }

  /** @param {number} focusedIndex This row and its neighbours exist wherever the view is. */
  #showRows(focusedIndex = this.#getFocusedIndex()) {
    const top = this.#scroller.scrollTop - OVERSCAN_PX;
    const bottom = this.#scroller.scrollTop + this.#scroller.clientHeight + OVERSCAN_PX;
    const rows = new Map();
    for (const [index, unit] of this.#matches.entries()) {
      const isNearView = this.#offsetsPx[index + 1] > top && this.#offsetsPx[index] < bottom;
      if (!isNearView && Math.abs(index - focusedIndex) > 1) continue;
      const row = setRowText(this.#rows.get(unit.data.id) ?? createRow(), unit);
      row.value = String(unit.data.id);
      row.style.top = `${this.#offsetsPx[index]}px`;
      row.ariaCurrent = String(unit.data.id === this.#selectedId);
      setTone(row, unit.alerts.length > 0 ? getAlertTone(unit.alerts[0]) : CONDITIONS[unit.condition].tone);
      showSymbol(/** @type {HTMLCanvasElement} */ (row.children[0]), unit.shape, unit.condition);
      rows.set(unit.data.id, row);
    }
    this.#rows = rows;
    setChildren(this.#container, [...rows.values()]);
  }
}

/**
 * What a row says beside the callsign.
 * @param {Unit} unit
 */
function listTerms(unit) {
  const duty = unit.data.duty === "on_duty" ? [] : [unit.dutyText];
  return [...new Set([...describeUnit(unit), ...unit.alerts.map(getAlertTitle), ...duty])];
}

/**
 * Emergencies come first, and then those inside burned ground. Then the oldest, with unknown ages before all others.
 * Units with a fresh position follow by callsign, because their order by age changes twice a second. The healthy ones
 * are last, but for those that are stood down.
 * @type {(first: Unit, second: Unit) => number}
 */
function compareUnits(first, second) {
  const getUrgency = (/** @type {Unit} */ unit) => ["inside_burned_ground", "emergency"].indexOf(unit.alerts[0]?.kind);
  const getSortAgeMs = (/** @type {Unit} */ unit) => {
    if (unit.isStoodDown && unit.alerts.length === 0) return -3;
    if (unit.condition === "live") return unit.alerts.length > 0 ? -1 : -2;
    return unit.isFresh ? 0 : (unit.ageMs ?? Number.MAX_VALUE);
  };
  return (
    getUrgency(second) - getUrgency(first) ||
    getSortAgeMs(second) - getSortAgeMs(first) ||
    compareCallsigns(first, second)
  );
}

/**
 * What a search matches beside the callsign.
 * @param {Unit} unit
 */
function listSearchTerms(unit) {
  const synonyms = CONDITION_SYNONYMS[unit.condition] ?? [];
  // Who stood a unit down is no reason to find it.
  const terms = listTerms(unit).filter((term) => term !== unit.dutyText);
  return [...terms, unit.data.duty, unit.condition, ...synonyms, unit.fix ? "" : NO_POSITION_TEXT];
}

function createRow() {
  const text = createElement("span", "row-text", createElement("b"), createElement("small"));
  return createElement("button", "unit-row", createElement("canvas", "symbol"), text, createElement("span", "age"));
}

/** @type {(row: HTMLButtonElement, unit: Unit) => HTMLButtonElement} */
function setRowText(row, unit) {
  const [, text, age] = row.children;
  setText(text.children[0], unit.label);
  setText(text.children[1], listTerms(unit).join(" · "));
  setText(age, unit.fix ? formatAge(unit.ageMs) : NO_POSITION_TEXT);
  return row;
}
