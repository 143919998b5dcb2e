// Raises the unit's emergency: at once after a hold, and after a confirmation with optional text after a tap.

import { openAction } from "./action-dialog.js";
import { ApiError, describeFailure, postJson } from "./api.js";
import { getElement } from "./dom.js";

/** style.css animates the button for as long. */
const HOLD_DURATION_MS = 1000;
const RETRY_INTERVAL_MS = 1000;

export class EmergencyButton {
  /** @type {string | null} Why the node has not confirmed the emergency. It is empty during the first request. */
  failure = null;
  /** @type {string[]} The unit's open emergencies in the node's last answer. */
  openIds = [];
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
        if (this.openIds.length === 0) void this.#raiseEmergency("");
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
        submit: ({ text }) => void this.#raiseEmergency(text),
      });
    });
  }

  /**
   * Repeats the request until the node has the emergency. A text that it refuses is left out, and offered again.
   * @param {string} text
   */
  async #raiseEmergency(text) {
    if (this.failure !== null) return;
    const earlierIds = this.openIds;
    for (this.failure = ""; this.openIds.every((id) => earlierIds.includes(id));) {
      this.#onChange();
      try {
        await postJson("emergencies", { text });
        break;
      } catch (error) {
        this.failure = describeFailure(error);
        if (error instanceof ApiError && error.status === 422 && text) {
          offerText(text, error.message);
          text = "";
          continue;
        }
      }
      this.#onChange();
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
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
    submit: ({ text }) => postJson("emergencies", { text }),
  });
}
