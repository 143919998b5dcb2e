// A list of messages with their buttons. A row keeps its elements, so that a tap or an open list survives an update.

import { describeFailure } from "./api.js";
import { createElement, keepClicksOnPressedButtons, setChildren, setText, setTone } from "./dom.js";

/** @import { Tone } from "./model.js" */

/**
 * @typedef {object} MessageRow
 * @property {string} id
 * @property {string} title
 * @property {string} text
 * @property {string} state
 * @property {string} [details] Shown on request.
 * @property {Tone | false} [tone]
 * @property {boolean} [isVoid] Its text no longer applies.
 * @property {[label: string, run: () => unknown][]} buttons
 */

/** A button ignores taps for this long after it has appeared or moved, because they were aimed at another. */
const TAP_LOCK_MS = 700;
/** Under half of a button's height. */
const MAX_SHIFT_PX = 20;

export class MessageRows {
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /** @type {WeakMap<Element, {x: number, y: number, lockedUntilMs: number}>} */
  #buttonStates = new WeakMap();
  #list;

  /** @param {HTMLElement} list */
  constructor(list) {
    this.#list = list;
    keepClicksOnPressedButtons(list);
  }

  /** @param {MessageRow[]} messages */
  update(messages) {
    this.#rows = new Map(messages.map((message) => [message.id, this.#showRow(message)]));
    setChildren(this.#list, [...this.#rows.values()]);
    for (const button of this.#list.querySelectorAll("button")) {
      const { offsetLeft: x, offsetTop: y } = button;
      const previous = this.#buttonStates.get(button);
      if (previous && Math.hypot(x - previous.x, y - previous.y) <= MAX_SHIFT_PX) continue;
      this.#buttonStates.set(button, { x, y, lockedUntilMs: performance.now() + TAP_LOCK_MS });
      button.animate({ opacity: [0, 0.3, 1], offset: [0, 0.9] }, TAP_LOCK_MS);
    }
  }

  /** @param {MessageRow} message */
  #showRow({ id, title, text, state, details = "", tone, isVoid = false, buttons }) {
    const row = this.#rows.get(id) ?? createRow();
    const [body, buttonRow] = row.children;
    const [titleElement, textElement, stateElement, detailsElement, errorElement] = body.children;
    setText(titleElement, title);
    setText(textElement, text);
    setText(stateElement, state);
    setText(detailsElement.children[1], details);
    detailsElement.toggleAttribute("hidden", !details);
    setTone(row, tone);
    row.classList.toggle("void", isVoid);
    // The button is gone once its request has taken effect after all.
    if (buttons.every(([label]) => label !== row.dataset.failedLabel)) setText(errorElement, "");
    const buttonElements = buttons.map(([label, run]) => {
      const button =
        [...buttonRow.querySelectorAll("button")].find((button) => button.textContent === label) ??
        createElement("button", "text-button", label);
      button.onclick = async () => {
        if (performance.now() < Number(this.#buttonStates.get(button)?.lockedUntilMs)) return;
        try {
          await run();
          setText(errorElement, "");
        } catch (error) {
          row.dataset.failedLabel = label;
          setText(errorElement, describeFailure(error));
        }
      };
      return button;
    });
    setChildren(/** @type {HTMLElement} */ (buttonRow), buttonElements);
    return row;
  }
}

function createRow() {
  const details = createElement("details", "", createElement("summary", "", "Who"), createElement("small"));
  const texts = [createElement("b"), createElement("p"), createElement("small"), details, createElement("strong")];
  return createElement("li", "", createElement("div", "row-text", ...texts), createElement("div", "button-row"));
}
