// Draws the zones, and the one that the user is drawing. Each kind has its own line as well as its colour.

import { LABEL_FONT } from "./labels.js";
import { getColor } from "./symbols.js";
import { toWorldPoint } from "./viewport.js";

/** @import { Zone, ZoneKind } from "./api.js" */
/** @import { Scene } from "./renderer.js" */
/** @import { Point, Viewport } from "./viewport.js" */

const METRES_PER_DEGREE = 111_195;
const CIRCLE_VERTEX_COUNT = 72;
/** A zone that would be smaller is drawn as a diamond of this radius. */
const MARKER_RADIUS_PX = 8;

/** @type {Record<ZoneKind, {title: string, color: string, dash: number[]}>} */
export const ZONE_KINDS = {
  safety_zone: { title: "Safety zone", color: "crew", dash: [] },
  escape_route: { title: "Escape route", color: "crew", dash: [10, 5] },
  drop_zone: { title: "Drop zone", color: "suspect", dash: [3, 4] },
  no_fly_zone: { title: "No-fly zone", color: "drone", dash: [12, 4, 3, 4] },
  spot_fire: { title: "Spot fire", color: "fire", dash: [] },
};

/**
 * Returns the outline, which for a circle is a polygon.
 * @param {Zone} zone
 * @returns {Point[]}
 */
export function listZonePoints({ geometry: { type, coordinates }, properties }) {
  const toPoint = (/** @type {number[]} */ [longitude_deg, latitude_deg]) =>
    toWorldPoint({ latitude_deg, longitude_deg });
  if (type !== "Point") return (type === "Polygon" ? coordinates[0] : coordinates).map(toPoint);
  const [longitude, latitude] = coordinates;
  const radiusDeg = Number(properties.radius_m) / METRES_PER_DEGREE;
  return Array.from({ length: CIRCLE_VERTEX_COUNT + 1 }, (_, index) => {
    const angle = (2 * Math.PI * index) / CIRCLE_VERTEX_COUNT;
    const eastDeg = (radiusDeg * Math.sin(angle)) / Math.cos((latitude * Math.PI) / 180);
    return toPoint([longitude + eastDeg, latitude + radiusDeg * Math.cos(angle)]);
  });
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, scene: Scene) => void} */
export function drawZones(context, viewport, { zones, draftPoints }) {
  context.save();
  Object.assign(context, { font: `700 ${LABEL_FONT}`, textAlign: "center", lineWidth: 2.5 });
  /** @type {DOMRect[]} */
  const labelAreas = [];
  for (const zone of zones) {
    const { kind, label, signed_by } = zone.properties;
    const isTrusted = signed_by.trust === "trusted";
    const pixels = listZonePoints(zone).map((point) => viewport.toScreen(point));
    const { x, y } = pixels.reduce((top, pixel) => (pixel.y < top.y ? pixel : top));
    const isSmall = pixels.every((pixel) => Math.hypot(pixel.x - x, pixel.y - y) < MARKER_RADIUS_PX);
    const color = getColor(ZONE_KINDS[kind].color);
    Object.assign(context, { strokeStyle: color, fillStyle: color });
    tracePath(context, isSmall ? listDiamondCorners({ x, y }) : pixels);
    context.globalAlpha = isSmall ? 0.8 : 0.14;
    if (kind !== "escape_route" && isTrusted) context.fill();
    context.globalAlpha = 1;
    context.setLineDash(isSmall ? [] : ZONE_KINDS[kind].dash);
    context.stroke();

    // The zones come nearest first, so that one keeps its label.
    const text = isTrusted ? label : `${label} (key ${signed_by.trust})`;
    const { width } = context.measureText(text);
    const xs = pixels.map((pixel) => pixel.x);
    const labelX = kind === "escape_route" ? x : (Math.min(...xs) + Math.max(...xs)) / 2;
    const area = new DOMRect(labelX - width / 2, y - 2 * MARKER_RADIUS_PX - 8, width, 14);
    const overlaps = (/** @type {DOMRect} */ { left, right, top, bottom }) =>
      left < area.right && area.left < right && top < area.bottom && area.top < bottom;
    if (labelAreas.some(overlaps)) continue;
    labelAreas.push(area);
    context.fillText(text, labelX, area.top + area.height / 2);
  }
  const draftPixels = draftPoints.map((point) => viewport.toScreen(point));
  Object.assign(context, { strokeStyle: getColor("text"), fillStyle: getColor("text") });
  context.setLineDash([]);
  tracePath(context, draftPixels);
  context.stroke();
  for (const { x, y } of draftPixels) context.fillRect(x - 5, y - 5, 10, 10);
  context.restore();
}

/** @type {(context: CanvasRenderingContext2D, pixels: Point[]) => void} */
function tracePath(context, pixels) {
  context.beginPath();
  for (const { x, y } of pixels) context.lineTo(x, y);
}

/** @param {Point} center */
function listDiamondCorners({ x, y }) {
  return [0, 1, 2, 3, 4].map((index) => ({
    x: x + MARKER_RADIUS_PX * Math.sin((index * Math.PI) / 2),
    y: y + MARKER_RADIUS_PX * Math.cos((index * Math.PI) / 2),
  }));
}
