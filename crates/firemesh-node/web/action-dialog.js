// The one dialog in which a user completes and confirms a signed message.

import { describeFailure } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";

/** @typedef {[value: string, label: string]} Choice */
/** @typedef {{name: string, label: string, value?: string, choices?: Choice[], isRequired?: boolean, isNumber?: boolean}} ActionField */

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {string} [note]
 * @property {ActionField[]} [fields]
 * @property {string} confirmLabel
 * @property {(values: Record<string, string>) => unknown} submit The dialog stays open if it fails.
 */

const dialog = /** @type {HTMLDialogElement} */ (getElement("action"));
const form = /** @type {HTMLFormElement} */ (getElement("action-form"));
const confirmButton = /** @type {HTMLButtonElement} */ (getElement("action-confirm"));
getElement("action-close").addEventListener("click", () => dialog.close());

/** @param {Action} action */
export function openAction({ title, note = "", fields = [], confirmLabel, submit }) {
  setText(getElement("action-title"), title);
  setText(getElement("action-note"), note);
  setText(getElement("action-error"), "");
  setText(confirmButton, confirmLabel);
  confirmButton.disabled = false;
  getElement("action-fields").replaceChildren(...fields.map(createField));
  const handleSubmit = async (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    confirmButton.disabled = true;
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    let failure = "";
    try {
      await submit(values);
    } catch (error) {
      failure = describeFailure(error);
    }
    // The user may have opened another action meanwhile.
    if (form.onsubmit !== handleSubmit) return;
    confirmButton.disabled = false;
    setText(getElement("action-error"), failure);
    if (!failure) dialog.close();
    else if (!dialog.open) dialog.showModal();
  };
  form.onsubmit = handleSubmit;
  dialog.showModal();
  // A phone's keyboard would cover the button of an action that needs no text.
  if (!fields.some((field) => field.isRequired)) getElement("action-title").focus();
}

/** @param {ActionField} field */
function createField({ name, label, value, choices, isRequired = false, isNumber = false }) {
  const options = choices?.map(([value, label]) => new Option(label, value));
  const control = options ? createElement("select", "", ...options) : createElement("input");
  Object.assign(control, { name, required: isRequired, autocomplete: "off" });
  if (isNumber) Object.assign(control, { type: "number", min: "0", step: "any" });
  if (value !== undefined) control.value = value;
  return createElement("label", "", label, control);
}
