// The searchable list of every enrolled unit. Only the rows near the view exist in the document.

import { getAlertTitle, getAlertTone } from "./alert-text.js";
import { createElement, getElement, keepClicksOnPressedButtons, setChildren, setText, setTone } from "./dom.js";
import { formatAge } from "./format.js";
import { CONDITIONS, describeUnit } from "./model.js";
import { showSymbol } from "./symbols.js";

/** @import { Unit } from "./model.js" */

/** Rows exist this far outside the view, so that Tab finds the next one. */
const OVERSCAN_PX = 100;
const CALLSIGN_COLLATOR = new Intl.Collator(undefined, { numeric: true });
const NO_POSITION_TEXT = "no position";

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

  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.#scroller.addEventListener("scroll", () => this.#showRows());
    this.#container.addEventListener("focusin", () => this.#showRows());
    this.#search.addEventListener("input", () => {
      this.#scroller.scrollTop = 0;
      this.#applySearch();
    });
    this.#search.addEventListener("keydown", (event) => {
      const query = this.#getQuery();
      const unit = this.#matches.find((match) => foldText(match.data.callsign) === query) ?? this.#matches[0];
      if (event.key === "Enter" && unit) onSelect(unit.data.id);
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
    this.#units = [...units.values()].sort(compareUnits);
    this.#selectedId = selectedId;
    this.#applySearch();
  }

  #getQuery() {
    return foldText(this.#search.value.trim());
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

  #applySearch() {
    const query = this.#getQuery();
    this.#matches = this.#units.filter((unit) => matchesQuery(unit, query));
    setText(getElement("unit-count"), String(this.#matches.length));
    setText(getElement("roll-call-note"), query && this.#matches.length === 0 ? "No unit matches." : "");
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
    const texts = this.#matches.map((unit) => `${unit.data.callsign}\n${listTerms(unit)}`);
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
  return [...new Set([...describeUnit(unit), ...unit.alerts.map(getAlertTitle)])];
}

/**
 * A query is a part of the callsign, or the beginnings of words that the row or the API uses for the unit.
 * @type {(unit: Unit, query: string) => boolean}
 */
function matchesQuery(unit, query) {
  if (foldText(unit.data.callsign).includes(query)) return true;
  const terms = [...listTerms(unit), unit.condition, unit.fix ? "" : NO_POSITION_TEXT];
  const words = terms
    .join(" ")
    .toLowerCase()
    .split(/[\s_]+/);
  return query.split(/[\s_]+/).every((prefix) => words.some((word) => word.startsWith(prefix)));
}

/**
 * Oldest first, with unknown ages before all others. Units with a fresh position follow by callsign, the
 * live ones last: their order by age changes twice a second, and no row could be read or tapped.
 * @type {(first: Unit, second: Unit) => number}
 */
function compareUnits(first, second) {
  const getSortAgeMs = (/** @type {Unit} */ unit) =>
    unit.condition === "live" ? -1 : unit.isFresh ? 0 : (unit.ageMs ?? Number.MAX_VALUE);
  return (
    getSortAgeMs(second) - getSortAgeMs(first) || CALLSIGN_COLLATOR.compare(first.data.callsign, second.data.callsign)
  );
}

function createRow() {
  const text = createElement("span", "row-text", createElement("b"), createElement("small"));
  return createElement("button", "unit-row", createElement("canvas", "symbol"), text, createElement("span", "age"));
}

/** @type {(row: HTMLButtonElement, unit: Unit) => HTMLButtonElement} */
function setRowText(row, unit) {
  const [, text, age] = row.children;
  setText(text.children[0], unit.data.callsign);
  setText(text.children[1], listTerms(unit).join(" · "));
  setText(age, unit.fix ? formatAge(unit.ageMs) : NO_POSITION_TEXT);
  return row;
}

/**
 * Returns the form in which texts are compared: without letter case, and with accents composed.
 * @param {string} text
 */
function foldText(text) {
  return text.toLowerCase().normalize();
}
