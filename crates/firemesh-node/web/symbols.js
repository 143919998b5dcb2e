// The units' symbols. The shape alone tells the kind and the condition; colour repeats it.

import { getContext } from "./dom.js";
import { CONDITIONS } from "./model.js";

/** @import { Kind } from "./api.js" */
/** @import { Condition } from "./model.js" */
/** @typedef {Kind | "own"} Shape */

export const SYMBOL_SIZE_PX = 32;

export const SHAPE_PATHS = {
  crew: new Path2D("M4.5 0a4.5 4.5 0 1 0-9 0a4.5 4.5 0 1 0 9 0"),
  drone: new Path2D("M0-7.5 5.5 6 0 3-5.5 6Z"),
  aircraft: new Path2D("M0-10 1.6-7.5V-3L10 2v2.2L1.6 2v4.5L4 8.5V10L0 9-4 10V8.5l2.4-2V2L-10 4.2V2l8.4-5v-4.5Z"),
  repeater: new Path2D("M-6-7H6L1.5-1v8h-3v-8Z"),
  viewer: new Path2D("M-5.5-4h11v8h-11Z"),
  own: new Path2D("M0-10 2.6-3.6 9.5-3.1 4.2 1.4 5.9 8.1 0 4.4-5.9 8.1-4.2 1.4-9.5-3.1-2.6-3.6Z"),
};
const SHAPE_SIZES_PX = { crew: 13, drone: 19, aircraft: 24, repeater: 18, viewer: 15, own: 24 };
const CIRCLE = "M11 0a11 11 0 1 0-22 0a11 11 0 1 0 22 0";

/** @type {Partial<Record<Condition, {path: Path2D, dash?: number[]}>>} */
const FRAMES = {
  stale: { path: new Path2D(CIRCLE), dash: [4, 2.9] },
  stood_down: { path: new Path2D("M-9 12.5H9") },
  not_heard: { path: new Path2D(CIRCLE), dash: [1.5, 4.25] },
  no_fix: { path: new Path2D("M-10.5-4v-6.5h6.5M4-10.5h6.5v6.5M10.5 4v6.5h-6.5M-4 10.5h-6.5v-6.5") },
  suspect: { path: new Path2D("M0-13 13 0 0 13-13 0Z") },
  untrusted: { path: new Path2D("M-10-10h20v20h-20ZM-10-10 10 10M10-10-10 10") },
  replaced: { path: new Path2D(`${CIRCLE}M-7.8 7.8 7.8-7.8`) },
  revoked: { path: new Path2D(`${CIRCLE}M-7.8 7.8 7.8-7.8`) },
};

/** @type {Map<string, string>} */
const colors = new Map();
/** @type {Map<string, HTMLCanvasElement>} */
const sprites = new Map();
/** @type {WeakMap<HTMLCanvasElement, HTMLCanvasElement>} */
const shownSprites = new WeakMap();

export function clearThemeCache() {
  colors.clear();
  sprites.clear();
}

/** @param {string} name A colour variable of style.css. */
export function getColor(name) {
  const color = colors.get(name) ?? getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
  colors.set(name, color);
  return color;
}

/**
 * Draws a symbol around the origin. A drone's points north.
 * @param {CanvasRenderingContext2D} context
 * @param {Shape} shape
 * @param {Condition} condition
 */
export function drawSymbol(context, shape, condition) {
  const sprite = getSprite(shape, condition);
  // Skipping the transparent margin saves most of the pixels of a crowded map.
  const sizePx = condition === "live" ? SHAPE_SIZES_PX[shape] : SYMBOL_SIZE_PX;
  const sourceSize = (sprite.width * sizePx) / SYMBOL_SIZE_PX;
  const margin = (sprite.width - sourceSize) / 2;
  context.drawImage(sprite, margin, margin, sourceSize, sourceSize, -sizePx / 2, -sizePx / 2, sizePx, sizePx);
}

/**
 * @param {HTMLCanvasElement} canvas
 * @param {Shape} shape
 * @param {Condition} condition
 */
export function showSymbol(canvas, shape, condition) {
  const sprite = getSprite(shape, condition);
  if (shownSprites.get(canvas) === sprite) return;
  shownSprites.set(canvas, sprite);
  canvas.width = canvas.height = sprite.width;
  getContext(canvas).drawImage(sprite, 0, 0);
}

/**
 * @param {Shape} shape
 * @param {Condition} condition
 */
function getSprite(shape, condition) {
  const key = `${shape} ${condition} ${devicePixelRatio}`;
  const sprite = sprites.get(key) ?? createSprite(shape, condition);
  sprites.set(key, sprite);
  return sprite;
}

/**
 * @param {Shape} shape
 * @param {Condition} condition
 */
function createSprite(shape, condition) {
  const sprite = document.createElement("canvas");
  // Twice the screen's resolution keeps a rotated sprite sharp.
  sprite.width = sprite.height = Math.round(SYMBOL_SIZE_PX * Math.max(devicePixelRatio, 2));
  const context = getContext(sprite);
  const scale = sprite.width / SYMBOL_SIZE_PX;
  context.setTransform(scale, 0, 0, scale, sprite.width / 2, sprite.width / 2);
  context.lineJoin = "round";
  const color = getColor(condition === "stood_down" ? "muted" : (CONDITIONS[condition].tone ?? shape));
  /** @type {(path: Path2D, style: string, width: number) => void} */
  const strokePath = (path, style, width) => {
    Object.assign(context, { strokeStyle: style, lineWidth: width }).stroke(path);
  };

  const frame = FRAMES[condition];
  if (frame) {
    strokePath(frame.path, getColor("map"), 4.5);
    context.setLineDash(frame.dash ?? []);
    strokePath(frame.path, color, 2);
    context.setLineDash([]);
  }
  const isCurrent = condition === "live" || condition === "suspect";
  strokePath(SHAPE_PATHS[shape], getColor("map"), 3);
  context.fillStyle = isCurrent ? color : getColor("map");
  context.fill(SHAPE_PATHS[shape]);
  if (!isCurrent) strokePath(SHAPE_PATHS[shape], color, 1.6);
  return sprite;
}
