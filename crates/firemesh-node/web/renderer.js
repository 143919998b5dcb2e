// Draws the map. Units stand where they signed that they were: nothing is extrapolated.

import { drawAdsbAircraft } from "./adsb-layer.js";
import { getAlertTone } from "./alert-text.js";
import { getContext } from "./dom.js";
import { drawCoverage } from "./fleet-layer.js";
import { LABEL_FONT, drawLabels } from "./labels.js";
import { CONDITIONS, computeVelocity } from "./model.js";
import { SYMBOL_SIZE_PX, drawSymbol, getColor } from "./symbols.js";
import { toPosition, toWorldPoint, wrapDistance } from "./viewport.js";
import { drawZones } from "./zone-layer.js";

/** @import { AdsbAircraft, Alert, PerimeterFeatures, Zone } from "./api.js" */
/** @import { Basemap } from "./basemap.js" */
/** @import { CoverageMark } from "./fleet-layer.js" */
/** @import { Unit } from "./model.js" */
/** @import { Point, Viewport } from "./viewport.js" */

/** @typedef {{points: Point[], path: Path2D}} Perimeter `path` is relative to the first point. */
/** @typedef {{id: number, track: (Point & {keyEpoch: number})[], proofPoints: (Point | null)[]}} UnitSelection */
/** @typedef {{unit: Unit, x: number, y: number, priority: number}} Marker */

/**
 * @typedef {object} Scene
 * @property {Map<number, Unit>} units
 * @property {Alert[]} alerts
 * @property {AdsbAircraft[]} aircraft
 * @property {Zone[]} zones
 * @property {Point[]} draftPoints Of the zone that the user is drawing.
 * @property {Map<number, CoverageMark>} coverageMarks
 * @property {DOMRect[]} coveredAreas The parts of the map under a control or a panel.
 * @property {Perimeter | null} perimeter
 * @property {Basemap | null} basemap
 * @property {UnitSelection | null} selection
 */

const GRID_MIN_SPACING_PX = 130;
/** A drone's velocity vector ends where it would be after this time. */
const VELOCITY_VECTOR_S = 20;
const DIRECTED_SHAPES = ["drone", "aircraft"];
const EMERGENCY_RADIUS_PX = 24;

/**
 * @param {PerimeterFeatures} collection
 * @returns {Perimeter}
 */
export function createPerimeter({ features }) {
  const rings = features.map(({ geometry }) =>
    geometry.coordinates[0].map(([longitude_deg, latitude_deg]) => toWorldPoint({ latitude_deg, longitude_deg })),
  );
  const path = new Path2D();
  for (const ring of rings) {
    // A path holds 32-bit floats, which are too coarse for absolute world points.
    const origin = rings[0][0];
    ring.forEach(({ x, y }, index) => path[index ? "lineTo" : "moveTo"](wrapDistance(x - origin.x), y - origin.y));
  }
  return { points: rings.flat(), path };
}

/**
 * Returns the largest of 1, 2 and 5 times a power of ten that is at most `limit`.
 * @param {number} limit
 */
export function roundToStep(limit) {
  const power = 10 ** Math.floor(Math.log10(limit));
  return power * ([5, 2].find((factor) => factor * power <= limit) ?? 1);
}

/**
 * @param {HTMLCanvasElement} canvas
 * @param {Viewport} viewport
 * @param {Scene} scene
 */
export function drawScene(canvas, viewport, scene) {
  const [width, height] = [viewport.width, viewport.height].map((size) => Math.round(size * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = getContext(canvas);
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  Object.assign(context, { fillStyle: getColor("map"), lineJoin: "round", textBaseline: "middle" });
  context.fillRect(0, 0, viewport.width, viewport.height);

  drawGrid(context, viewport);
  // Muted tiles leave the contrast to the units.
  context.globalAlpha = 0.55;
  scene.basemap?.draw(context, viewport);
  context.globalAlpha = 1;
  if (scene.perimeter) drawPerimeter(context, viewport, scene.perimeter);
  drawZones(context, viewport, scene);
  const markers = createMarkers(viewport, scene);
  const coverageLabels = drawCoverage(context, markers, scene.coverageMarks);
  drawAdsbAircraft(context, viewport, scene);
  drawVelocityVectors(context, viewport, markers);
  drawAlerts(context, viewport, scene);
  drawRetiredKeyReports(context, viewport, scene);
  drawSelection(context, viewport, scene);
  drawLabels(context, viewport, [...markers].reverse(), [...scene.coveredAreas, ...coverageLabels]);
  drawSymbols(context, markers);
}

/**
 * Returns the visible units, the most important last.
 * @type {(viewport: Viewport, scene: Scene) => Marker[]}
 */
export function createMarkers(viewport, scene) {
  const markers = [];
  for (const [id, unit] of scene.units) {
    if (!unit.point) continue;
    const { x, y } = viewport.toScreen(unit.point);
    if (Math.min(x, y, viewport.width - x, viewport.height - y) < -SYMBOL_SIZE_PX) continue;
    const reasons = [
      unit.condition !== "live" && unit.condition !== "stood_down",
      unit.alerts.some((alert) => getAlertTone(alert) === "danger"),
      CONDITIONS[unit.condition].tone === "danger",
      unit.shape === "own",
      unit.alerts[0]?.kind === "emergency",
      id === scene.selection?.id,
    ];
    markers.push({ unit, x, y, priority: reasons.lastIndexOf(true) + 1 });
  }
  return markers.sort((first, second) => first.priority - second.priority);
}

/** @type {(context: CanvasRenderingContext2D, colorName: string, lineWidth: number, dash?: number[]) => void} */
function strokeCurrentPath(context, colorName, lineWidth, dash = []) {
  context.setLineDash(dash);
  Object.assign(context, { strokeStyle: getColor(colorName), lineWidth }).stroke();
}

/** @type {(context: CanvasRenderingContext2D, center: Point, radius: number) => void} */
function addCircle(context, { x, y }, radius) {
  context.moveTo(x + radius, y);
  context.arc(x, y, radius, 0, 2 * Math.PI);
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport) => void} */
function drawGrid(context, viewport) {
  const stepDeg = roundToStep((2.5 * GRID_MIN_SPACING_PX * 360) / viewport.worldSizePx);
  const digitCount = Math.max(0, -Math.floor(Math.log10(stepDeg) + 1e-9));
  const northwest = toPosition(viewport.toWorld({ x: 0, y: 0 }));
  const southeast = toPosition(viewport.toWorld({ x: viewport.width, y: viewport.height }));
  /** @type {(from: number, to: number) => number[]} */
  const listSteps = (from, to) => {
    const first = Math.ceil(from / stepDeg);
    return Array.from({ length: Math.floor(to / stepDeg) - first + 1 }, (_, index) => (first + index) * stepDeg);
  };
  /** @type {(degrees: number, x: number, y: number) => void} */
  const drawDegrees = (degrees, x, y) => {
    context.fillStyle = getColor("muted");
    context.fillText(`${degrees.toFixed(digitCount)}°`, x, y);
    context.fillStyle = getColor("grid");
  };
  context.font = "10px system-ui, sans-serif";
  for (const longitude_deg of listSteps(northwest.longitude_deg, southeast.longitude_deg)) {
    const x = Math.round(viewport.toScreen(toWorldPoint({ latitude_deg: 0, longitude_deg })).x);
    drawDegrees(wrapDistance(longitude_deg / 360) * 360, x + 5, 11);
    context.fillRect(x, 0, 1, viewport.height);
  }
  for (const latitude_deg of listSteps(southeast.latitude_deg, northwest.latitude_deg)) {
    const y = Math.round(viewport.toScreen(toWorldPoint({ latitude_deg, longitude_deg: 0 })).y);
    if (y > 30 && y < viewport.height - 70) drawDegrees(latitude_deg, 5, y - 8);
    context.fillStyle = getColor("grid");
    context.fillRect(0, y, viewport.width, 1);
  }
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, perimeter: Perimeter) => void} */
function drawPerimeter(context, viewport, { points, path }) {
  if (points.length === 0) return;
  const origin = viewport.toScreen(points[0]);
  const outline = new Path2D();
  outline.addPath(path, new DOMMatrix().translate(origin.x, origin.y).scale(viewport.worldSizePx));
  context.setLineDash([]);
  Object.assign(context, {
    fillStyle: getColor("fire"),
    strokeStyle: getColor("fire"),
    lineWidth: 1.5,
    globalAlpha: 0.13,
  });
  context.fill(outline);
  context.globalAlpha = 1;
  context.stroke(outline);
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, markers: Marker[]) => void} */
function drawVelocityVectors(context, viewport, markers) {
  const pixelsPerMps = VELOCITY_VECTOR_S / viewport.getMetresPerPixel();
  context.beginPath();
  for (const { unit, x, y } of markers) {
    const velocity = DIRECTED_SHAPES.includes(unit.data.kind) && unit.condition === "live" && computeVelocity(unit);
    if (!velocity) continue;
    const lengthPx = velocity.speedMps * pixelsPerMps;
    context.moveTo(x, y);
    context.lineTo(x + Math.sin(velocity.course) * lengthPx, y - Math.cos(velocity.course) * lengthPx);
  }
  context.globalAlpha = 0.6;
  strokeCurrentPath(context, "drone", 1);
  context.globalAlpha = 1;
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, scene: Scene) => void} */
function drawAlerts(context, viewport, scene) {
  for (const alert of scene.alerts) {
    const pixels = alert.unit_ids
      .map((id) => scene.units.get(id))
      .flatMap((unit) => (alert.is_from_retired_key_report ? unit?.report : unit)?.point ?? [])
      .map((point) => viewport.toScreen(point));
    const tone = getAlertTone(alert);
    context.beginPath();
    for (const pixel of pixels) addCircle(context, pixel, tone === "danger" ? 16 : 12);
    Object.assign(context, { fillStyle: getColor(tone), globalAlpha: alert.is_clearing ? 0.12 : 0.28 }).fill();
    context.globalAlpha = 1;
    if (alert.kind === "emergency") {
      for (const pixel of pixels) addCircle(context, pixel, EMERGENCY_RADIUS_PX);
      strokeCurrentPath(context, tone, 3);
    }
    if (pixels.length < 2) continue;
    context.beginPath();
    for (const { x, y } of pixels) context.lineTo(x, y);
    strokeCurrentPath(context, tone, 2, [5, 4]);
  }
}

/**
 * A dotted line leads from a unit's entry to a question mark at its later report.
 * @type {(context: CanvasRenderingContext2D, viewport: Viewport, scene: Scene) => void}
 */
function drawRetiredKeyReports(context, viewport, { units }) {
  context.font = `700 ${LABEL_FONT}`;
  for (const { point, report } of units.values()) {
    if (!report) continue;
    const [from, to] = [point ?? report.point, report.point].map((end) => viewport.toScreen(end));
    context.beginPath();
    for (const { x, y } of [from, to]) context.lineTo(x, y);
    strokeCurrentPath(context, "danger", 1.5, [2, 4]);
    context.beginPath();
    addCircle(context, to, 9);
    Object.assign(context, { fillStyle: getColor("map") }).fill();
    strokeCurrentPath(context, "danger", 1.5);
    Object.assign(context, { fillStyle: getColor("danger") }).fillText("?", to.x - 3.5, to.y + 0.5);
  }
}

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, scene: Scene) => void} */
function drawSelection(context, viewport, { selection, units }) {
  const unit = selection && units.get(selection.id);
  if (!unit?.point) return;
  const track = selection?.track ?? [];
  const trackPixels = [...track, unit.point].map((point) => viewport.toScreen(point));
  const colorName = CONDITIONS[unit.condition].tone ?? "text";
  // A replaced key may have been stolen, so its part of the track is dashed.
  const earlierCount = track.filter(({ keyEpoch }) => keyEpoch !== unit.data.key_epoch).length;
  /** @type {(pixels: Point[], dash: number[]) => void} */
  const strokePixels = (pixels, dash) => {
    context.beginPath();
    for (const { x, y } of pixels) context.lineTo(x, y);
    strokeCurrentPath(context, colorName, 1, dash);
  };
  strokePixels(trackPixels.slice(0, earlierCount + 1), [3, 4]);
  strokePixels(trackPixels.slice(earlierCount), []);
  context.beginPath();
  for (const pixel of trackPixels) addCircle(context, pixel, 1.8);
  Object.assign(context, { fillStyle: getColor(colorName) }).fill();

  context.font = `700 ${LABEL_FONT}`;
  const proofPixels = (selection?.proofPoints ?? []).map((point) => point && viewport.toScreen(point));
  // The labels point away from each other, so that both show, in the right order, when the points are close.
  const upperIndex = proofPixels[0] && proofPixels[1] && proofPixels[1].y < proofPixels[0].y ? 1 : 0;
  proofPixels.forEach((pixel, index) => {
    if (!pixel) return;
    const { x, y } = pixel;
    const labelY = y + (index === upperIndex ? -34 : 34);
    context.fillStyle = getColor("danger");
    context.fillRect(x - 0.75, y, 1.5, labelY - y);
    context.fillRect(x - 8, labelY - 8, 16, 16);
    Object.assign(context, { fillStyle: getColor("map") }).fillText("AB"[index], x - 4, labelY + 0.5);
  });

  context.beginPath();
  addCircle(context, viewport.toScreen(unit.point), 19);
  strokeCurrentPath(context, "text", 1.5);
}

/** @type {(context: CanvasRenderingContext2D, markers: Marker[]) => void} */
function drawSymbols(context, markers) {
  const ratio = devicePixelRatio;
  // The more symbols share a priority, the smaller they are, so that the rare ones stand out.
  /** @type {number[]} */
  const counts = [];
  for (const { priority } of markers) counts[priority] = (counts[priority] ?? 0) + 1;
  for (const { unit, x, y, priority } of markers) {
    const isDirected = DIRECTED_SHAPES.includes(unit.shape) && unit.condition === "live";
    const course = (isDirected && computeVelocity(unit)?.course) || 0;
    const scale = ratio * Math.min(Math.max(1.1 - counts[priority] / (priority === 0 ? 1600 : 400), 0.6), 1);
    const [cosine, sine] = [Math.cos(course) * scale, Math.sin(course) * scale];
    context.setTransform(cosine, sine, -sine, cosine, x * ratio, y * ratio);
    drawSymbol(context, unit.shape, unit.condition);
  }
  context.setTransform(ratio, 0, 0, ratio, 0, 0);
}
