// The searchable list of every enrolled unit. Only the visible rows exist in the document.

import { createElement, getElement, setText, setTone } from "./dom.js";
import { formatAge, formatName } from "./format.js";
import { CONDITIONS } from "./model.js";
import { showSymbol } from "./symbols.js";

/** @import { Unit } from "./model.js" */

const ROW_HEIGHT_PX = 44;
const CALLSIGN_COLLATOR = new Intl.Collator(undefined, { numeric: true });

export class RollCall {
  /** @type {Unit[]} */
  #units = [];
  /** @type {Unit[]} */
  #matches = [];
  /** @type {number | undefined} */
  #selectedId;
  #search = /** @type {HTMLInputElement} */ (getElement("search"));
  #scroller = getElement("roll-call-scroller");
  #container = getElement("roll-call-rows");

  /** @param {(id: number) => void} onSelect */
  constructor(onSelect) {
    this.#scroller.addEventListener("scroll", () => this.#showRows());
    this.#search.addEventListener("input", () => {
      this.#scroller.scrollTop = 0;
      this.#applySearch();
    });
    this.#search.addEventListener("keydown", (event) => {
      const query = this.#getQuery();
      const unit = this.#matches.find((match) => match.data.callsign.toLowerCase() === query) ?? this.#matches[0];
      if (event.key === "Enter" && unit) onSelect(unit.data.id);
    });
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
    return this.#search.value.trim().toLowerCase();
  }

  #applySearch() {
    const query = this.#getQuery();
    this.#matches = this.#units.filter(
      ({ data, condition }) =>
        data.callsign.toLowerCase().includes(query) ||
        data.kind === query ||
        CONDITIONS[condition].label.toLowerCase().startsWith(query),
    );
    this.#container.style.height = `${this.#matches.length * ROW_HEIGHT_PX}px`;
    setText(getElement("unit-count"), String(this.#matches.length));
    setText(getElement("roll-call-note"), query && this.#matches.length === 0 ? "No unit matches." : "");
    this.#showRows();
  }

  #showRows() {
    const firstIndex = Math.floor(this.#scroller.scrollTop / ROW_HEIGHT_PX);
    const units = this.#matches.slice(
      firstIndex,
      firstIndex + Math.ceil(this.#scroller.clientHeight / ROW_HEIGHT_PX) + 2,
    );
    const rows = this.#container.children;
    while (rows.length > units.length) rows[rows.length - 1].remove();
    while (rows.length < units.length) this.#container.append(createRow());
    units.forEach((unit, index) => {
      const row = /** @type {HTMLButtonElement} */ (rows[index]);
      const [symbol, text, age] = row.children;
      const { label, tone } = CONDITIONS[unit.condition];
      row.value = String(unit.data.id);
      row.style.top = `${(firstIndex + index) * ROW_HEIGHT_PX}px`;
      row.ariaCurrent = String(unit.data.id === this.#selectedId);
      setTone(row, tone);
      showSymbol(/** @type {HTMLCanvasElement} */ (symbol), unit.data.kind, unit.condition);
      setText(text.children[0], unit.data.callsign);
      setText(text.children[1], `${formatName(unit.data.kind)} · ${label}`);
      setText(age, unit.fix ? formatAge(unit.ageMs) : "no position");
    });
  }
}

/**
 * Oldest first, with unknown ages before all others. Live units follow by callsign: their order by
 * age changes twice a second, and no row could be read or tapped.
 * @type {(first: Unit, second: Unit) => number}
 */
function compareUnits(first, second) {
  const getSortAgeMs = (/** @type {Unit} */ unit) =>
    unit.condition === "live" ? -1 : (unit.ageMs ?? Number.MAX_VALUE);
  return (
    getSortAgeMs(second) - getSortAgeMs(first) || CALLSIGN_COLLATOR.compare(first.data.callsign, second.data.callsign)
  );
}

function createRow() {
  const text = createElement("span", "row-text", createElement("b"), createElement("small"));
  return createElement("button", "unit-row", createElement("canvas", "symbol"), text, createElement("span", "age"));
}
