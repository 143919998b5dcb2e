// Web Mercator. A world point runs from 0 to 1 eastward and southward.

/** @import { Position } from "./api.js" */
/** @typedef {{x: number, y: number}} Point */

const EQUATOR_LENGTH_M = 40_075_017;
const MAX_LATITUDE_DEG = 85.05;
const MIN_WORLD_SIZE_PX = 2 ** 11;
const MAX_WORLD_SIZE_PX = 2 ** 27;
/** About 2 m for each pixel, so that a lone unit has surroundings. */
const MAX_FITTED_WORLD_SIZE_PX = 2 ** 24;
const FIT_MARGIN_PX = 64;

/**
 * @param {Position} position
 * @returns {Point}
 */
export function toWorldPoint({ latitude_deg, longitude_deg }) {
  const latitude = (clamp(latitude_deg, -MAX_LATITUDE_DEG, MAX_LATITUDE_DEG) * Math.PI) / 180;
  return { x: longitude_deg / 360 + 0.5, y: 0.5 - Math.asinh(Math.tan(latitude)) / (2 * Math.PI) };
}

/**
 * @param {Point} point
 * @returns {Position}
 */
export function toPosition({ x, y }) {
  return {
    latitude_deg: (Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) * 180) / Math.PI,
    longitude_deg: (x - 0.5) * 360,
  };
}

/**
 * Returns an eastward distance the short way around the world.
 * @param {number} distance
 */
export function wrapDistance(distance) {
  return distance - Math.round(distance);
}

export class Viewport {
  center = { x: 0.5, y: 0.5 };
  worldSizePx = MIN_WORLD_SIZE_PX;
  width = 0;
  height = 0;
  /** The width at the left edge that a panel covers, which `fitPoints` avoids. */
  coveredWidth = 0;
  /** The same at the top edge. */
  coveredHeight = 0;
  /** The same at the bottom edge. */
  coveredBottomHeight = 0;

  /** @param {Point} point */
  toScreen({ x, y }) {
    return {
      x: this.width / 2 + wrapDistance(x - this.center.x) * this.worldSizePx,
      y: this.height / 2 + (y - this.center.y) * this.worldSizePx,
    };
  }

  /** @param {Point} pixel */
  toWorld({ x, y }) {
    return {
      x: this.center.x + (x - this.width / 2) / this.worldSizePx,
      y: this.center.y + (y - this.height / 2) / this.worldSizePx,
    };
  }

  getMetresPerPixel() {
    return (EQUATOR_LENGTH_M * Math.cos((toPosition(this.center).latitude_deg * Math.PI) / 180)) / this.worldSizePx;
  }

  /**
   * Zooms by `factor`, and moves what was under the pixel `from` to the pixel `to`.
   * @param {Point} from
   * @param {Point} to
   * @param {number} factor
   */
  transform(from, to, factor) {
    const anchor = this.toWorld(from);
    this.worldSizePx = clamp(this.worldSizePx * factor, MIN_WORLD_SIZE_PX, MAX_WORLD_SIZE_PX);
    const moved = this.toWorld(to);
    this.center = { x: this.center.x + anchor.x - moved.x, y: clamp(this.center.y + anchor.y - moved.y, 0, 1) };
  }

  /**
   * Centres one point, or fits several, if any is near an edge or covered, so that the map holds still until then.
   * @param {Point[]} points
   */
  keepInView(points) {
    const pixels = points.map((point) => this.toScreen(point));
    const bottom = this.height - this.coveredBottomHeight;
    const marginPx = getMarginPx(bottom - this.coveredHeight);
    const isInView = (/** @type {Point} */ { x, y }) =>
      Math.min(x - this.coveredWidth, y - this.coveredHeight, this.width - x, bottom - y) >=
      Math.min(marginPx, getMarginPx(this.width - this.coveredWidth)) - 1;
    if (pixels.every(isInView)) return;
    if (points.length > 1) return this.fitPoints(points);
    this.transform(pixels[0], { x: (this.coveredWidth + this.width) / 2, y: (this.coveredHeight + bottom) / 2 }, 1);
  }

  /** @param {Point[]} points */
  fitPoints(points) {
    if (points.length === 0) return;
    let [west, east, north, south] = [0, 0, 1, 0];
    for (const point of points) {
      const x = wrapDistance(point.x - points[0].x);
      [west, east] = [Math.min(west, x), Math.max(east, x)];
      [north, south] = [Math.min(north, point.y), Math.max(south, point.y)];
    }
    const [width, height] = [
      this.width - this.coveredWidth,
      this.height - this.coveredHeight - this.coveredBottomHeight,
    ].map((size) => Math.max(size - 2 * getMarginPx(size), 1));
    this.worldSizePx = clamp(
      Math.min(width / (east - west), height / (south - north)),
      MIN_WORLD_SIZE_PX,
      MAX_FITTED_WORLD_SIZE_PX,
    );
    this.center = {
      x: points[0].x + (west + east - this.coveredWidth / this.worldSizePx) / 2,
      y: (north + south + (this.coveredBottomHeight - this.coveredHeight) / this.worldSizePx) / 2,
    };
  }
}

/**
 * A small map keeps half of its size for the points.
 * @param {number} sizePx
 */
function getMarginPx(sizePx) {
  return Math.min(FIT_MARGIN_PX, sizePx / 4);
}

/** @type {(value: number, minimum: number, maximum: number) => number} */
function clamp(value, minimum, maximum) {
  return Math.min(Math.max(value, minimum), maximum);
}
