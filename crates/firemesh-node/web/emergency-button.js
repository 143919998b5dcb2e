// Raises the unit's emergency: at once after a hold, and after a confirmation with optional text after a tap.

import { openAction } from "./action-dialog.js";
import { ApiError, createRequestId, describeFailure, postJson } from "./api.js";
import { getElement } from "./dom.js";
import { loadValue, storeValue } from "./storage.js";

/** @typedef {{requestId: string, text: string}} Press */

/** style.css animates the button for as long. */
const HOLD_DURATION_MS = 1000;
const RETRY_INTERVAL_MS = 1000;
const STORAGE_KEY = "firemesh-unsent-emergencies";

export class EmergencyButton {
  /** @type {string | null} Why the node has not confirmed the emergency. It is empty during the first request. */
  failure = null;
  /** @type {Press[]} Those that the node has not confirmed, the oldest first. They outlast a reload. */
  #presses = JSON.parse(loadValue("sessionStorage", STORAGE_KEY) ?? "[]");
  #holdTimer = 0;
  #hasCompletedHold = false;
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    const button = getElement("sos");
    const endHold = () => {
      clearTimeout(this.#holdTimer);
      button.classList.remove("held");
    };
    button.addEventListener("pointerdown", (event) => {
      endHold();
      this.#hasCompletedHold = false;
      if (event.button !== 0) return;
      button.classList.add("held");
      this.#holdTimer = window.setTimeout(() => {
        this.#hasCompletedHold = true;
        endHold();
        this.#raiseEmergency("");
      }, HOLD_DURATION_MS);
    });
    for (const type of ["pointerup", "pointercancel", "pointerleave"]) button.addEventListener(type, endHold);
    button.addEventListener("contextmenu", (event) => event.preventDefault());
    button.addEventListener("click", (event) => {
      const isFromPointer = event.detail > 0;
      if (isFromPointer && this.#hasCompletedHold) return;
      openAction({
        title: "Raise an emergency?",
        note: "Every unit is alerted. Holding SOS for a second does the same.",
        fields: [{ name: "text", label: "What is wrong (optional)" }],
        confirmLabel: "Raise emergency",
        submit: ({ text }) => this.#raiseEmergency(text),
      });
    });
    // `onChange` may need what its module has not yet constructed.
    if (this.#presses.length > 0) queueMicrotask(() => void this.#sendPresses());
  }

  /** @param {string} text */
  #raiseEmergency(text) {
    const requestId = createRequestId();
    this.#setPresses([...this.#presses, { requestId, text }]);
    // An earlier press may be waiting for the node's disk. The repeat in its turn reports the outcome.
    if (this.failure === "") postJson("emergencies", { text }, requestId).catch(console.warn);
    void this.#sendPresses();
  }

  /** @param {Press[]} presses */
  #setPresses(presses) {
    this.#presses = presses;
    storeValue("sessionStorage", STORAGE_KEY, JSON.stringify(presses));
  }

  /** Repeats each request until the node has signed it. A text that it refuses is left out, and offered again. */
  async #sendPresses() {
    if (this.failure !== null) return;
    this.failure = "";
    while (this.#presses.length > 0) {
      this.#onChange();
      const { requestId, text } = this.#presses[0];
      const error = await postJson("emergencies", { text }, requestId).then(
        () => null,
        (/** @type {unknown} */ error) => error,
      );
      const refusal = error instanceof ApiError ? error : null;
      if (error === null || refusal?.isSigned) {
        this.failure = "";
        this.#setPresses(this.#presses.slice(1));
      } else if (text && (refusal?.status === 422 || refusal?.status === 413 || refusal?.status === 400)) {
        offerText(text, refusal.message);
        this.#setPresses([{ requestId, text: "" }, ...this.#presses.slice(1)]);
      } else {
        this.failure = describeFailure(error);
        this.#onChange();
        await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
      }
    }
    this.failure = null;
    this.#onChange();
  }
}

/** @type {(text: string, cause: string) => void} */
function offerText(text, cause) {
  openAction({
    title: "The emergency goes out without its text",
    note: `The node refused the text: ${cause}.`,
    fields: [{ name: "text", label: "What is wrong", value: text, isRequired: true }],
    confirmLabel: "Add text",
    submit: ({ text }, post) => post("emergencies", { text }),
  });
}
