// The health that each unit has signed: a map layer of thin coverage and missing standbys, and a list.

import { fetchJson } from "./api.js";
import { getElement, setFields } from "./dom.js";
import { formatAge } from "./format.js";
import { LABEL_FONT } from "./labels.js";
import { getColor } from "./symbols.js";

/** @import { Field } from "./dom.js" */
/** @import { Marker } from "./renderer.js" */

/** @typedef {"no_standby" | "few_neighbours" | "high_loss" | "low_battery"} Warning */
/** @typedef {Record<"age_ms" | "neighbour_count" | "loss_percent" | "battery_percent", number | null>} Measurements */
/** @typedef {Measurements & {version: string}} Report */
/** @typedef {{id: number, callsign: string, report: Report | null, dependent_count: number, warnings: Warning[]}} FleetUnit */
/** @typedef {{hasStandby: boolean, isThin: boolean, text: string}} CoverageMark */

const POLL_INTERVAL_MS = 2000;
const THIN_RADIUS_PX = 28;
const STANDBY_SIZE_PX = 36;
const LABEL_OFFSET_PX = 38;
const LABEL_HEIGHT_PX = 14;
/** More would hide the map. The rest appear on zooming in. */
const MAX_LABEL_COUNT = 25;
const MAX_LISTED_COUNT = 100;

/** @type {Record<Warning, (unit: FleetUnit) => string>} */
const WARNING_TEXTS = {
  no_standby: (unit) => `no standby, cuts off ${unit.dependent_count}`,
  few_neighbours: ({ report }) => (report?.neighbour_count ? "one neighbour" : "no neighbour"),
  high_loss: ({ report }) => `${report?.loss_percent}% loss`,
  low_battery: ({ report }) => `battery ${report?.battery_percent}%`,
};

export class FleetLayer {
  #toggle = getElement("show-coverage");
  #list = getElement("fleet-fields");
  /** @type {FleetUnit[] | null} */
  #units = null;
  /** When the request for `#units` was sent. */
  #answerTimeMs = 0;
  #nextRequestMs = 0;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#toggle.addEventListener("click", () => {
      this.#toggle.ariaPressed = String(this.#toggle.ariaPressed !== "true");
      onChange();
    });
  }

  /** Fills the list, and returns the map's marks by unit. It polls the node only while either is shown. */
  update() {
    const isLayerShown = this.#toggle.ariaPressed === "true";
    if (isLayerShown || this.#list.clientWidth > 0) void this.#fetchUnits();
    const warned = (this.#units ?? []).filter((unit) => unit.warnings.length > 0);
    warned.sort((first, second) => second.dependent_count - first.dependent_count);
    setFields(this.#list, this.#listFields(warned));
    const marks = new Map(warned.map((unit) => [unit.id, this.#createMark(unit)]));
    return isLayerShown ? marks : new Map();
  }

  async #fetchUnits() {
    const requestTimeMs = performance.now();
    if (requestTimeMs < this.#nextRequestMs) return;
    this.#nextRequestMs = Infinity;
    // After a failure the old reports stay, and their ages grow.
    const fleet = await fetchJson("fleet").catch(() => null);
    if (fleet) [this.#units, this.#answerTimeMs] = [fleet.units, requestTimeMs];
    this.#nextRequestMs = performance.now() + POLL_INTERVAL_MS;
  }

  /** @type {(unit: FleetUnit) => CoverageMark} */
  #createMark(unit) {
    const ageMs = unit.report?.age_ms ?? null;
    const age = ageMs === null ? formatAge(null) : `${formatAge(ageMs + performance.now() - this.#answerTimeMs)} ago`;
    return {
      hasStandby: !unit.warnings.includes("no_standby"),
      isThin: unit.warnings.includes("few_neighbours") || unit.warnings.includes("high_loss"),
      text: `${unit.warnings.map((warning) => WARNING_TEXTS[warning](unit)).join(", ")} (${age})`,
    };
  }

  /** @type {(warned: FleetUnit[]) => Field[]} */
  #listFields(warned) {
    if (!this.#units) return [["Fleet", "Unknown"]];
    const versions = this.#units.flatMap((unit) => unit.report?.version ?? []);
    return [
      ["Units with a health report", `${versions.length} of ${this.#units.length}`],
      ["Their versions", [...new Set(versions)].sort().join(", ")],
      ["Units with warnings", String(warned.length), warned.length > 0 && "caution"],
      ...warned
        .slice(0, MAX_LISTED_COUNT)
        .map((unit) => /** @type {Field} */ ([unit.callsign, this.#createMark(unit).text, "caution"])),
    ];
  }
}

/**
 * A disc marks thin coverage, and a square a unit without a standby. Returns the areas of their labels.
 * @type {(context: CanvasRenderingContext2D, markers: Marker[], marks: Map<number, CoverageMark>) => DOMRect[]}
 */
export function drawCoverage(context, markers, marks) {
  const shown = markers.flatMap(({ unit, x, y }) => {
    const mark = marks.get(unit.data.id);
    return mark ? [{ ...mark, x, y }] : [];
  });
  context.save();
  context.setLineDash([]);
  const color = getColor("caution");
  Object.assign(context, { fillStyle: color, strokeStyle: color, lineWidth: 2, globalAlpha: 0.22 });
  context.beginPath();
  for (const { x, y } of shown.filter((mark) => mark.isThin)) {
    context.moveTo(x, y);
    context.arc(x, y, THIN_RADIUS_PX, 0, 2 * Math.PI);
  }
  context.fill();
  Object.assign(context, { globalAlpha: 1, font: LABEL_FONT, textAlign: "center" });
  for (const { x, y } of shown.filter((mark) => !mark.hasStandby))
    context.strokeRect(x - STANDBY_SIZE_PX / 2, y - STANDBY_SIZE_PX / 2, STANDBY_SIZE_PX, STANDBY_SIZE_PX);
  shown.sort((first, second) => Number(first.hasStandby) - Number(second.hasStandby));
  const labelAreas = shown.slice(0, MAX_LABEL_COUNT).map(({ text, x, y }) => {
    const { width } = context.measureText(text);
    context.fillText(text, x, y + LABEL_OFFSET_PX);
    return new DOMRect(x - width / 2, y + LABEL_OFFSET_PX - LABEL_HEIGHT_PX / 2, width, LABEL_HEIGHT_PX);
  });
  context.restore();
  return labelAreas;
}
