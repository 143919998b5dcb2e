// A position to read over voice radio. It changes only on request, and states its own age.

import { fetchJson } from "./api.js";
import { getElement, setFields, setText, setTone } from "./dom.js";
import { NO_VALUE, formatAge, formatClockTime, formatDistance, formatPosition } from "./format.js";
import { computeOffset } from "./geodesy.js";
import { startStopwatch } from "./model.js";

/** @import { PositionedUnit } from "./api.js" */
/** @import { Unit } from "./model.js" */

/**
 * @typedef {object} Reading
 * @property {PositionedUnit} fix
 * @property {number | null} ageMs At the time of the reading.
 * @property {() => number} getElapsedMs
 * @property {string | null} usng
 * @property {boolean} isRequestPending
 */

/** Beyond GNSS noise, and about as far as a voice carries. */
const MOVED_DISTANCE_M = 30;

export class PositionReadout {
  /** @type {Reading | null} */
  #reading = null;
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    getElement("readout-update").addEventListener("click", () => {
      this.clearReading();
      onChange();
    });
  }

  clearReading() {
    this.#reading = null;
  }

  /** @param {Unit} unit */
  update({ fix, ageMs, isFresh }) {
    getElement("readout").hidden = !fix;
    if (!fix) return;
    this.#reading ??= { fix, ageMs, getElapsedMs: startStopwatch(), usng: null, isRequestPending: false };
    const reading = this.#reading;
    // A failed request is repeated at the next update, and the banner reports a lost node.
    this.#loadGridReference(reading).catch(console.warn);
    setFields(getElement("readout-fields"), [
      ["Lat, long", formatPosition(reading.fix)],
      ["USNG", reading.usng ?? NO_VALUE],
    ]);
    const age = reading.ageMs === null ? formatAge(null) : `${formatAge(reading.ageMs + reading.getElapsedMs())} old`;
    const { distanceM } = computeOffset(reading.fix, fix);
    const hasMoved = distanceM > MOVED_DISTANCE_M;
    const movement = hasMoved ? ` The unit is now ${formatDistance(distanceM)} from there.` : "";
    const isOld = hasMoved || !isFresh;
    const note = `${isOld ? "Old position. " : ""}Held at ${formatClockTime(reading.fix.fix_time)}, ${age}.${movement}`;
    setText(getElement("readout-note"), note);
    setTone(getElement("readout"), isOld && "caution");
  }

  /** @param {Reading} reading */
  async #loadGridReference(reading) {
    if (reading.usng || reading.isRequestPending) return;
    reading.isRequestPending = true;
    try {
      const { latitude_deg, longitude_deg } = reading.fix;
      reading.usng = (await fetchJson(`usng?latitude_deg=${latitude_deg}&longitude_deg=${longitude_deg}`)).usng;
    } finally {
      reading.isRequestPending = false;
    }
    this.#onChange();
  }
}
