// The callsigns and ages beside the symbols.

import { formatAge } from "./format.js";
import { CONDITIONS } from "./model.js";
import { getColor } from "./symbols.js";

/** @import { Marker } from "./renderer.js" */
/** @import { Viewport } from "./viewport.js" */

const LABEL_HEIGHT_PX = 16;
const LABEL_CELL_PX = 8;
const MAX_LABEL_COUNT = 120;
const MAX_LABEL_CALLSIGN_LENGTH = 24;
export const LABEL_FONT = "11px system-ui, sans-serif";

/**
 * Labels units in order of importance. A label never covers another label, or a symbol that is as
 * important as its own.
 * @type {(context: CanvasRenderingContext2D, viewport: Viewport, markers: Marker[], ownId: number | null) => void}
 */
export function drawLabels(context, viewport, markers, ownId) {
  const grid = new OccupancyGrid(viewport.width, viewport.height);
  const occupySymbols = (/** @type {Marker[]} */ group) => group.forEach(({ x, y }) => grid.occupy(x - 4, y - 4, 8, 8));
  const importantMarkers = markers.filter((marker) => marker.priority > 0);
  const plainMarkers = markers.slice(importantMarkers.length);
  let labelCount = 0;
  for (const group of [importantMarkers, plainMarkers]) {
    occupySymbols(group);
    context.font = group === importantMarkers ? `600 ${LABEL_FONT}` : LABEL_FONT;
    for (const { unit, x, y, priority } of group) {
      if (labelCount === MAX_LABEL_COUNT) return;
      const gapPx = priority > 0 ? 17 : 12;
      const top = y - LABEL_HEIGHT_PX / 2;
      // Measuring text costs more than this test, which most units in a crowd fail.
      if (priority === 0 && ![x + gapPx, x - gapPx - 60].some((left) => grid.isFree(left, top, 60, LABEL_HEIGHT_PX)))
        continue;
      const { label, tone } = CONDITIONS[unit.condition];
      const name =
        unit.data.callsign.slice(0, MAX_LABEL_CALLSIGN_LENGTH) + (unit.data.id === ownId ? " (this unit) " : " ");
      const detail = (tone ? `${label.toUpperCase()} ` : "") + formatAge(unit.ageMs);
      const nameWidth = context.measureText(name).width + 2;
      const width = nameWidth + context.measureText(detail).width + 8;
      const candidates = [
        [x + gapPx, top],
        [x - gapPx - width, top],
      ];
      if (priority > 0) candidates.push([x - width / 2, y - gapPx - LABEL_HEIGHT_PX], [x - width / 2, y + gapPx]);
      const corner = candidates.find(([left, top]) => grid.isFree(left, top, width, LABEL_HEIGHT_PX));
      if (!corner) continue;
      const [left, labelTop] = corner;
      grid.occupy(left, labelTop, width, LABEL_HEIGHT_PX);
      labelCount++;
      Object.assign(context, {
        fillStyle: getColor(priority > 0 ? "panel" : "map"),
        globalAlpha: priority > 0 ? 0.92 : 0.6,
      });
      context.fillRect(left, labelTop, width, LABEL_HEIGHT_PX);
      const baseline = labelTop + LABEL_HEIGHT_PX / 2 + 0.5;
      Object.assign(context, { fillStyle: getColor("text"), globalAlpha: 1 }).fillText(name, left + 4, baseline);
      Object.assign(context, { fillStyle: getColor(tone ?? "muted") }).fillText(detail, left + 4 + nameWidth, baseline);
    }
  }
}

/** Which parts of the screen hold a label or a symbol. */
class OccupancyGrid {
  /**
   * @param {number} width
   * @param {number} height
   */
  constructor(width, height) {
    this.width = width;
    this.height = height;
    this.columnCount = Math.ceil(width / LABEL_CELL_PX);
    this.cells = new Uint8Array(this.columnCount * Math.ceil(height / LABEL_CELL_PX));
  }

  /** @type {(left: number, top: number, width: number, height: number) => boolean} */
  isFree(left, top, width, height) {
    return this.#getRows(left, top, width, height)?.every((row) => !row.includes(1)) ?? false;
  }

  /** @type {(left: number, top: number, width: number, height: number) => void} */
  occupy(left, top, width, height) {
    this.#getRows(left, top, width, height)?.forEach((row) => row.fill(1));
  }

  /**
   * Returns null for a rectangle that leaves the screen.
   * @type {(left: number, top: number, width: number, height: number) => Uint8Array[] | null}
   */
  #getRows(left, top, width, height) {
    if (left < 0 || top < 0 || left + width > this.width || top + height > this.height) return null;
    const [start, end] = [Math.floor(left / LABEL_CELL_PX), Math.ceil((left + width) / LABEL_CELL_PX)];
    const rows = [];
    for (let row = Math.floor(top / LABEL_CELL_PX); row * LABEL_CELL_PX < top + height; row++) {
      rows.push(this.cells.subarray(row * this.columnCount + start, row * this.columnCount + end));
    }
    return rows;
  }
}
