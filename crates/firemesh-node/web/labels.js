// The callsigns and ages beside the symbols.

import { formatAge } from "./format.js";
import { CONDITIONS } from "./model.js";
import { getColor } from "./symbols.js";

/** @import { Marker } from "./renderer.js" */
/** @import { Point, Viewport } from "./viewport.js" */

const LABEL_HEIGHT_PX = 16;
const LABEL_CELL_PX = 8;
const MAX_LABEL_COUNT = 120;
export const LABEL_FONT = "11px system-ui, sans-serif";
/** An important unit's label may move this far out, on a leader line, to find a free area. */
const LEADER_LENGTHS_PX = [17, 36, 60, 90];
const SIDEWAYS_DIRECTIONS = [
  [1, 0],
  [-1, 0],
];
const ALL_DIRECTIONS = [...SIDEWAYS_DIRECTIONS, [0.7, -0.7], [-0.7, -0.7], [0.7, 0.7], [-0.7, 0.7], [0, -1], [0, 1]];
/** Bounds the search when nearly every unit is important, as after a partition. */
const MAX_LEADER_SEARCH_COUNT = 60;
const PLAIN_LABEL_GAP_PX = 12;
const MIN_LABEL_WIDTH_PX = 60;
/** A leader line that passes closer to a symbol's centre seems to start there. */
const SYMBOL_RADIUS_PX = 7;

/**
 * Labels the markers in order while there is room. A label covers no other label and no symbol, and
 * is left out if it would seem to name another symbol.
 * @type {(context: CanvasRenderingContext2D, viewport: Viewport, markers: Marker[], coveredAreas: DOMRect[]) => void}
 */
export function drawLabels(context, viewport, markers, coveredAreas) {
  const grid = new OccupancyGrid(viewport.width, viewport.height);
  for (const { x, y } of markers) grid.occupy(x - 4, y - 4, 8, 8);
  for (const { x, y, width, height } of coveredAreas) grid.occupy(x, y, width, height);
  const importantMarkers = markers.filter(({ priority }) => priority > 0);
  let labelCount = 0;
  context.setLineDash([]);
  for (const [index, marker] of markers.entries()) {
    if (labelCount === MAX_LABEL_COUNT) return;
    const isImportant = marker.priority > 0;
    const hasLeader = isImportant && index < MAX_LEADER_SEARCH_COUNT;
    // Measuring text costs more than this test, which most units in a crowd fail.
    if (!findLabelArea(grid, marker, MIN_LABEL_WIDTH_PX, hasLeader, [])) continue;

    const { unit } = marker;
    const { label, tone } = CONDITIONS[unit.condition];
    const name = unit.label + (unit.shape === "own" ? " (this unit) " : " ");
    const detail = (tone ? `${label.toUpperCase()} ` : "") + formatAge(unit.ageMs);
    context.font = isImportant ? `600 ${LABEL_FONT}` : LABEL_FONT;
    const nameWidth = context.measureText(name).width + 2;
    const width = nameWidth + context.measureText(detail).width + 8;
    // In a crowd, a leader line may have to cross plain symbols. A framed label never names one.
    const area =
      findLabelArea(grid, marker, width, hasLeader, markers) ??
      (hasLeader ? findLabelArea(grid, marker, width, hasLeader, importantMarkers) : null);
    if (!area) continue;
    const { left, top, anchorX } = area;
    const middle = top + LABEL_HEIGHT_PX / 2;
    grid.occupy(left, top, width, LABEL_HEIGHT_PX);
    labelCount++;

    Object.assign(context, { fillStyle: getColor(isImportant ? "panel" : "map"), globalAlpha: isImportant ? 1 : 0.7 });
    context.fillRect(left, top, width, LABEL_HEIGHT_PX);
    context.globalAlpha = 1;
    if (isImportant) {
      context.beginPath();
      context.moveTo(marker.x, marker.y);
      context.lineTo(anchorX, middle);
      context.rect(left, top, width, LABEL_HEIGHT_PX);
      Object.assign(context, { strokeStyle: getColor(tone ?? "muted"), lineWidth: 1 }).stroke();
    }
    Object.assign(context, { fillStyle: getColor("text") }).fillText(name, left + 4, middle + 0.5);
    Object.assign(context, { fillStyle: getColor(tone ?? "muted") }).fillText(
      detail,
      left + 4 + nameWidth,
      middle + 0.5,
    );
  }
}

/**
 * @param {OccupancyGrid} grid
 * @param {Marker} marker
 * @param {number} width
 * @param {boolean} hasLeader
 * @param {Marker[]} markers The symbols that the label must not seem to name, and its own.
 */
function findLabelArea(grid, marker, width, hasLeader, markers) {
  const { x, y } = marker;
  for (const distancePx of hasLeader ? LEADER_LENGTHS_PX : [PLAIN_LABEL_GAP_PX]) {
    for (const [east, south] of hasLeader ? ALL_DIRECTIONS : SIDEWAYS_DIRECTIONS) {
      const anchorX = x + east * distancePx;
      const [left, top] = [anchorX + (width * (Math.sign(east) - 1)) / 2, y + south * distancePx - LABEL_HEIGHT_PX / 2];
      if (!grid.isFree(left, top, width, LABEL_HEIGHT_PX)) continue;
      const anchor = { x: anchorX, y: y + south * distancePx };
      if (!markers.some((other) => isAmbiguous(marker, other, anchor, left, width))) return { left, top, anchorX };
    }
  }
  return null;
}

/**
 * Returns whether `other` stands at an end of the label of `marker`, or on its leader line to `anchor`.
 * @type {(marker: Marker, other: Marker, anchor: Point, left: number, width: number) => boolean}
 */
function isAmbiguous(marker, other, anchor, left, width) {
  const [leaderX, leaderY] = [anchor.x - marker.x, anchor.y - marker.y];
  const [offsetX, offsetY] = [other.x - marker.x, other.y - marker.y];
  if (Math.abs(offsetY) > Math.abs(leaderY) + LEADER_LENGTHS_PX[0] || (offsetX === 0 && offsetY === 0)) return false;
  const lengthPx = Math.hypot(leaderX, leaderY);
  const endDistancePx = Math.min(...[left, left + width].map((x) => Math.hypot(other.x - x, other.y - anchor.y)));
  if (endDistancePx < Math.min(lengthPx, LEADER_LENGTHS_PX[0])) return true;
  const isNearer = Math.hypot(other.x - anchor.x, other.y - anchor.y) < lengthPx;
  const sidewaysPx = Math.abs(offsetX * leaderY - offsetY * leaderX) / lengthPx;
  return isNearer && sidewaysPx < SYMBOL_RADIUS_PX;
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
    return this.#visitCells(left, top, width, height, (index) => this.cells[index] === 0);
  }

  /** @type {(left: number, top: number, width: number, height: number) => void} */
  occupy(left, top, width, height) {
    this.#visitCells(left, top, width, height, (index) => {
      this.cells[index] = 1;
      return true;
    });
  }

  /**
   * Returns false for a rectangle that leaves the screen, or as soon as `visit` does.
   * @type {(left: number, top: number, width: number, height: number, visit: (index: number) => boolean) => boolean}
   */
  #visitCells(left, top, width, height, visit) {
    if (left < 0 || top < 0 || left + width > this.width || top + height > this.height) return false;
    for (let row = Math.floor(top / LABEL_CELL_PX); row * LABEL_CELL_PX < top + height; row++) {
      for (let column = Math.floor(left / LABEL_CELL_PX); column * LABEL_CELL_PX < left + width; column++) {
        if (!visit(row * this.columnCount + column)) return false;
      }
    }
    return true;
  }
}
