// Document helpers. Text enters the page only through textContent, so a callsign is never markup.

/** @import { Tone } from "./model.js" */
/** @typedef {[name: string, value: string, tone?: Tone | false]} Field */

/** A pointer that moves further between press and release was dragged. */
const MAX_CLICK_TRAVEL_PX = 10;

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the id ${id}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className = "", ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Leaves unchanged text alone, so that a selection in it survives.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {HTMLElement} element
 * @param {Tone | false | undefined} tone
 */
export function setTone(element, tone) {
  if (tone) element.dataset.tone = tone;
  else delete element.dataset.tone;
}

/**
 * Fills a description list, reusing its rows.
 * @param {HTMLElement} list
 * @param {Field[]} fields
 */
export function setFields(list, fields) {
  while (list.children.length > fields.length) list.lastElementChild?.remove();
  while (list.children.length < fields.length)
    list.append(createElement("div", "", createElement("dt"), createElement("dd")));
  fields.forEach(([name, value, tone], index) => {
    const row = /** @type {HTMLElement} */ (list.children[index]);
    setText(row.children[0], name);
    setText(row.children[1], value);
    setTone(row, tone);
  });
}

/**
 * Moves only the children that are out of order, and never the focused one, so that a tap in
 * progress still lands and the keyboard keeps its position.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function setChildren(parent, children) {
  const keptChildren = new Set(/** @type {Element[]} */ (children));
  for (const child of [...parent.children]) if (!keptChildren.has(child)) child.remove();
  children.forEach((child, index) => {
    while (parent.children[index] !== child) {
      if (child.contains(document.activeElement)) parent.append(parent.children[index]);
      else parent.insertBefore(child, parent.children[index] ?? null);
    }
  });
}

/**
 * Gives a click to the button that was pressed, even if the rows of `list` have moved since.
 * @param {HTMLElement} list
 */
export function keepClicksOnPressedButtons(list) {
  const findButton = (/** @type {Event} */ event) => /** @type {Element} */ (event.target).closest("button");
  /** @type {{button: HTMLButtonElement | null, x: number, y: number} | undefined} */
  let press;
  list.addEventListener("pointerdown", (event) => (press = { button: findButton(event), x: event.x, y: event.y }));
  const redirectClick = (/** @type {MouseEvent} */ event) => {
    const isFromPointer = event.detail > 0;
    if (!isFromPointer || !press?.button || press.button === findButton(event)) return;
    event.stopPropagation();
    if (Math.hypot(event.x - press.x, event.y - press.y) <= MAX_CLICK_TRAVEL_PX) press.button.click();
  };
  list.addEventListener("click", redirectClick, { capture: true });
}

/** @param {HTMLCanvasElement} canvas */
export function getContext(canvas) {
  const context = canvas.getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  return context;
}
