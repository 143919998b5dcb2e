// Pan, zoom and tap, by touch, mouse and keyboard.

/** @import { Point } from "./viewport.js" */

const TAP_TOLERANCE_PX = 8;
const KEY_STEP_PX = 80;
const WHEEL_PIXELS_PER_DOUBLING = 240;
const WHEEL_PIXELS_PER_LINE = 30;

/** @type {Record<string, [shiftX: number, shiftY: number, factor: number] | undefined>} */
const KEY_ACTIONS = {
  ArrowLeft: [KEY_STEP_PX, 0, 1],
  ArrowRight: [-KEY_STEP_PX, 0, 1],
  ArrowUp: [0, KEY_STEP_PX, 1],
  ArrowDown: [0, -KEY_STEP_PX, 1],
  "+": [0, 0, 2],
  "=": [0, 0, 2],
  "-": [0, 0, 0.5],
};

/**
 * @param {HTMLElement} element
 * @param {(from: Point, to: Point, factor: number) => void} onTransform
 * @param {(pixel: Point) => void} onTap
 */
export function attachGestures(element, onTransform, onTap) {
  /** @type {Map<number, Point>} */
  const pointers = new Map();
  /** @type {Point | null} Null once the gesture is a drag or a pinch. */
  let tapStart = null;

  element.addEventListener("pointerdown", (event) => {
    if (event.button !== 0) return;
    element.setPointerCapture(event.pointerId);
    pointers.set(event.pointerId, getPixel(event));
    tapStart = pointers.size === 1 ? getPixel(event) : null;
  });
  element.addEventListener("pointermove", (event) => {
    if (!pointers.has(event.pointerId)) return;
    const pixel = getPixel(event);
    if (tapStart && Math.hypot(pixel.x - tapStart.x, pixel.y - tapStart.y) < TAP_TOLERANCE_PX) return;
    tapStart = null;
    const before = measurePointers(pointers);
    const after = measurePointers(pointers.set(event.pointerId, pixel));
    onTransform(before.center, after.center, after.spread / before.spread);
  });
  element.addEventListener("pointerup", (event) => {
    if (pointers.delete(event.pointerId) && tapStart) onTap(tapStart);
  });
  element.addEventListener("pointercancel", (event) => pointers.delete(event.pointerId));
  element.addEventListener("dblclick", (event) => onTransform(getPixel(event), getPixel(event), 2));
  element.addEventListener(
    "wheel",
    (event) => {
      event.preventDefault();
      const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_PIXELS_PER_LINE);
      onTransform(getPixel(event), getPixel(event), 2 ** (-pixels / WHEEL_PIXELS_PER_DOUBLING));
    },
    { passive: false },
  );
  element.addEventListener("keydown", (event) => {
    const action = KEY_ACTIONS[event.key];
    if (!action || event.ctrlKey || event.metaKey) return;
    const center = { x: element.clientWidth / 2, y: element.clientHeight / 2 };
    onTransform(center, { x: center.x + action[0], y: center.y + action[1] }, action[2]);
  });
}

/** @param {MouseEvent} event */
function getPixel(event) {
  return { x: event.offsetX, y: event.offsetY };
}

/** @param {Map<number, Point>} pointers */
function measurePointers(pointers) {
  const [first, second = first] = pointers.values();
  return {
    center: { x: (first.x + second.x) / 2, y: (first.y + second.y) / 2 },
    spread: Math.max(Math.hypot(first.x - second.x, first.y - second.y), 1),
  };
}
