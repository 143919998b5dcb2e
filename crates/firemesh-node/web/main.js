// Connects the node's API to the map and the panels.

import { AlertList } from "./alert-list.js";
import { ApiError, fetchJson, hasToken, setToken } from "./api.js";
import { Basemap } from "./basemap.js";
import { createElement, getElement, setText } from "./dom.js";
import { FleetLayer } from "./fleet-layer.js";
import { formatDistance, formatName } from "./format.js";
import { attachGestures } from "./gestures.js";
import { showBanner, showHealth } from "./health.js";
import { MessagePanels } from "./message-panels.js";
import { CONDITIONS, computeReport, computeUnits, fetchSnapshot } from "./model.js";
import { createMarkers, createPerimeter, drawScene, roundToStep } from "./renderer.js";
import { RollCall } from "./roll-call.js";
import { loadValue, storeValue } from "./storage.js";
import { clearThemeCache, showSymbol } from "./symbols.js";
import { attachTabs } from "./tabs.js";
import { UnitCard } from "./unit-card.js";
import { Viewport } from "./viewport.js";
import { ZoneEditor } from "./zone-editor.js";
import { ZonePanel } from "./zone-panel.js";

/** @import { Status } from "./api.js" */
/** @import { Condition, Snapshot } from "./model.js" */
/** @import { Scene } from "./renderer.js" */
/** @import { Shape } from "./symbols.js" */
/** @import { Point } from "./viewport.js" */

const POLL_INTERVAL_MS = 500;
/** The node counts as lost when its last answer is older. */
const CONNECTION_TIMEOUT_MS = 3000;
const TAP_RADIUS_PX = 24;
/** Symbols whose distances from a tap differ by less than this are equally near it. */
const TAP_TOLERANCE_PX = 2;
/** A symbol is opaque within about this distance of its centre. */
const SYMBOL_CORE_RADIUS_PX = 4.5;
const MAX_SCALE_WIDTH_PX = 140;
const THEME_STORAGE_KEY = "firemesh-theme";

const canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
const loginDialog = /** @type {HTMLDialogElement} */ (getElement("login"));
const viewport = new Viewport();
const unitCard = new UnitCard(updateDisplay, showPoints);
const rollCall = new RollCall((id) => focusUnits([id]));
const alertList = new AlertList(focusUnits, updateDisplay);
const messagePanels = new MessagePanels(focusUnits, updateDisplay);
const zoneEditor = new ZoneEditor(() => setViewTarget(null));
const zonePanel = new ZonePanel(zoneEditor, showPoints);
const fleetLayer = new FleetLayer(updateDisplay);

/** @type {Scene} */
const scene = {
  units: new Map(),
  alerts: [],
  aircraft: [],
  zones: [],
  draftPoints: zoneEditor.points,
  coverageMarks: new Map(),
  coveredAreas: [],
  perimeter: null,
  basemap: null,
  selection: null,
};
/** @type {Snapshot | null} */
let snapshot = null;
let hasRequestFailed = false;
let hasLoadedBasemap = false;
let loadedPerimeterKey = "";
/** @type {"incident" | "selection" | null} What the map keeps in view until the user moves it. */
let viewTarget = "incident";
/** Whether the followed unit's later report stays in view too. It ends when the user chooses a scale. */
let isReportFollowed = false;
let isDrawPending = false;
let expiryTimer = 0;

applyTheme(
  loadValue("localStorage", THEME_STORAGE_KEY) ??
    (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light"),
);
attachControls();
void pollNode();

async function pollNode() {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    try {
      snapshot = await fetchSnapshot(unitCard.selection?.id);
      hasRequestFailed = false;
      loginDialog.close();
      await loadLayers(snapshot.status);
    } catch (error) {
      hasRequestFailed = true;
      if (error instanceof ApiError && error.status === 401) showLogin();
    }
    updateDisplay();
    await interval;
  }
}

/** @param {Status} status */
async function loadLayers({ perimeter }) {
  const perimeterKey = perimeter ? `${perimeter.version} ${perimeter.signed_time}` : "";
  if (perimeterKey !== loadedPerimeterKey) {
    scene.perimeter = perimeter && createPerimeter(await fetchJson("perimeter"));
    loadedPerimeterKey = perimeterKey;
  }
  if (!hasLoadedBasemap) {
    const description = await fetchJson("basemap");
    scene.basemap = description && new Basemap(description.zoom_levels, requestDraw);
    setText(getElement("attribution"), description?.attribution ?? "");
    hasLoadedBasemap = true;
  }
}

function updateDisplay() {
  // Ages must keep growing while a request hangs.
  clearTimeout(expiryTimer);
  expiryTimer = window.setTimeout(updateDisplay, 1.5 * POLL_INTERVAL_MS);
  const isConnected = !hasRequestFailed && (snapshot?.getElapsedMs() ?? Infinity) < CONNECTION_TIMEOUT_MS;
  if (!loginDialog.open || snapshot) showBanner(snapshot, isConnected);
  if (!snapshot) return messagePanels.update(null, scene.units);
  const report = computeReport(snapshot);
  scene.alerts = report.alerts ?? [];
  scene.units = computeUnits(snapshot, scene.alerts, isConnected);
  const elapsedMs = snapshot.getElapsedMs();
  scene.aircraft = snapshot.aircraft.map((aircraft) => ({ ...aircraft, age_ms: aircraft.age_ms + elapsedMs }));
  scene.zones = snapshot.zones.features;
  scene.selection = unitCard.selection;
  scene.coverageMarks = fleetLayer.update();
  showHealth(snapshot, scene.units, isConnected);
  messagePanels.update(snapshot, scene.units);
  zonePanel.update(snapshot, scene.units);
  // The card comes first, because it can cover the alerts.
  unitCard.update(scene.units, snapshot.status, snapshot.messages.has_command_role, snapshot.zones);
  alertList.update(report, isConnected);
  rollCall.update(scene.units, scene.selection?.id);
  moveViewport();
  requestDraw();
}

function moveViewport() {
  const [card, map] = [getElement("unit-card"), canvas].map((element) => element.getBoundingClientRect());
  const coversMap = card.width > 0 && card.left < map.right && card.top < map.bottom;
  Object.assign(viewport, { width: map.width, height: map.height, coveredWidth: coversMap ? card.width : 0 });
  // The view of the whole incident would otherwise zoom with each notice.
  const notice = getElement("alert-notice").getBoundingClientRect();
  viewport.coveredHeight = viewTarget !== "incident" && notice.height > 0 ? notice.bottom - map.top : 0;
  viewport.coveredBottomHeight = viewTarget !== "incident" ? 0 : getElement("legend").offsetHeight;
  scene.coveredAreas = [
    ...document.querySelectorAll("#controls, #alert-notice, #zone-editor, #unit-card, #legend, .map-notes > *"),
  ].map((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return new DOMRect(x - map.x, y - map.y, width, height);
  });
  if (viewTarget === "incident" && !isIncidentInView()) viewport.fitPoints(listIncidentPoints());
  const unit = getSelectedUnit();
  if (viewTarget === "selection" && unit?.point)
    viewport.keepInView(isReportFollowed && unit.report ? [unit.point, unit.report.point] : [unit.point]);
  getElement("unit-follow").ariaPressed = String(viewTarget === "selection");
}

function getSelectedUnit() {
  return scene.selection && scene.units.get(scene.selection.id);
}

/** @param {typeof viewTarget} target */
function setViewTarget(target) {
  [viewTarget, isReportFollowed] = [target, false];
  updateDisplay();
}

function requestDraw() {
  if (isDrawPending) return;
  isDrawPending = true;
  requestAnimationFrame(() => {
    isDrawPending = false;
    drawScene(canvas, viewport, scene);
    const metresPerPixel = viewport.getMetresPerPixel();
    const scaleM = roundToStep(MAX_SCALE_WIDTH_PX * metresPerPixel);
    getElement("scale").style.width = `${scaleM / metresPerPixel}px`;
    setText(getElement("scale"), formatDistance(scaleM));
  });
}

/** Leaves out the units whose positions may be false, so that none can push the view far out. */
function listIncidentPoints() {
  const units = [...scene.units.values()].filter(
    ({ condition, fix }) => CONDITIONS[condition].tone !== "danger" && !fix?.suspicion,
  );
  return [...units.flatMap((unit) => unit.point ?? []), ...(scene.perimeter?.points ?? [])];
}

/** Refitting only on a large change keeps the map still while units move. */
function isIncidentInView() {
  const fitted = Object.assign(new Viewport(), viewport);
  fitted.fitPoints(listIncidentPoints());
  const center = viewport.toScreen(fitted.center);
  const shiftPx = Math.hypot(center.x - viewport.width / 2, center.y - viewport.height / 2);
  return shiftPx < 25 && Math.abs(Math.log(fitted.worldSizePx / viewport.worldSizePx)) < 0.06;
}

/**
 * Selects the first unit, and zooms to all of them.
 * @param {number[]} ids
 */
function focusUnits(ids) {
  [viewTarget, isReportFollowed] = ["selection", true];
  unitCard.selectUnit(ids[0]);
  viewport.fitPoints(
    ids.map((id) => scene.units.get(id)).flatMap((unit) => [unit?.point ?? [], unit?.report?.point ?? []].flat()),
  );
}

/** @param {Point[]} points */
function showPoints(points) {
  viewport.fitPoints(points);
  setViewTarget(null);
}

/** @type {(from: Point, to: Point, factor: number) => void} */
function transformView(from, to, factor) {
  viewTarget = null;
  viewport.transform(from, to, factor);
  requestDraw();
}

/** @param {Point} pixel */
function selectNearestUnit(pixel) {
  [viewTarget, isReportFollowed] = ["selection", false];
  const markers = createMarkers(viewport, scene);
  const distancesPx = markers.map(({ x, y }) => Math.hypot(x - pixel.x, y - pixel.y));
  const limitPx = Math.min(Math.max(Math.min(...distancesPx) + TAP_TOLERANCE_PX, SYMBOL_CORE_RADIUS_PX), TAP_RADIUS_PX);
  // Of the symbols that are under the tap or about equally near it, the last is drawn on top.
  unitCard.selectUnit(markers.filter((_, index) => distancesPx[index] <= limitPx).at(-1)?.unit.data.id);
}

function showLogin() {
  setText(getElement("login-error"), hasToken() ? "The node refuses this token." : "");
  if (!loginDialog.open) loginDialog.showModal();
}

/** @param {string} theme */
function applyTheme(theme) {
  document.documentElement.dataset.theme = theme;
  clearThemeCache();
  /** @type {[Shape, Condition][]} */
  const legend = [
    ["own", "live"],
    ["crew", "live"],
    ["drone", "live"],
    ["aircraft", "live"],
    ["repeater", "live"],
    ["crew", "stood_down"],
    ["crew", "stale"],
    ["crew", "no_fix"],
    ["crew", "suspect"],
    ["crew", "untrusted"],
    ["crew", "revoked"],
  ];
  getElement("legend").replaceChildren(
    ...legend.map(([shape, condition]) => {
      const symbol = createElement("canvas", "symbol");
      showSymbol(symbol, shape, condition);
      const shapeName = shape === "own" ? "This unit" : formatName(shape);
      const conditionName = condition === "stood_down" ? "Stood down" : CONDITIONS[condition].label;
      return createElement("li", "", symbol, condition === "live" ? shapeName : conditionName);
    }),
  );
}

function attachControls() {
  /** @type {(id: string, listener: () => void) => void} */
  const onClick = (id, listener) => getElement(id).addEventListener("click", listener);
  const zoomBy = (/** @type {number} */ factor) => {
    const followedPoint = viewTarget === "selection" && getSelectedUnit()?.point;
    const anchor = viewport.toScreen(followedPoint || viewport.center);
    viewport.transform(anchor, anchor, factor);
    setViewTarget(followedPoint ? "selection" : null);
  };
  attachGestures(canvas, transformView, (pixel) =>
    zoneEditor.isOpen ? zoneEditor.addPoint(viewport.toWorld(pixel)) : selectNearestUnit(pixel),
  );
  onClick("zoom-in", () => zoomBy(2));
  onClick("zoom-out", () => zoomBy(0.5));
  onClick("show-own", () => snapshot && focusUnits([snapshot.picture.own_id]));
  onClick("show-all", () => setViewTarget("incident"));
  onClick("unit-follow", () => setViewTarget(viewTarget === "selection" ? null : "selection"));
  onClick("theme", () => {
    const theme = document.documentElement.dataset.theme === "dark" ? "light" : "dark";
    storeValue("localStorage", THEME_STORAGE_KEY, theme);
    applyTheme(theme);
    updateDisplay();
  });
  attachTabs(updateDisplay);

  getElement("login-form").addEventListener("submit", (event) => {
    event.preventDefault();
    setToken(/** @type {HTMLInputElement} */ (getElement("token")).value.trim());
  });
  document.addEventListener("keydown", (event) => event.key === "Escape" && unitCard.selectUnit(undefined));
  // A hidden tab's timers are throttled, so its ages are out of date when it is shown again.
  document.addEventListener("visibilitychange", updateDisplay);
  new ResizeObserver(() => {
    moveViewport();
    requestDraw();
  }).observe(canvas);
  expiryTimer = window.setTimeout(updateDisplay, CONNECTION_TIMEOUT_MS);
}
