// The one dialog in which a user completes and confirms a signed message.

import { createRequestId, describeFailure, postJson } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";

/** @typedef {[value: string, label: string]} Choice */
/** @typedef {{name: string, label: string, value?: string, choices?: Choice[], isRequired?: boolean, isNumber?: boolean}} ActionField */

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {string} [note]
 * @property {ActionField[]} [fields]
 * @property {string} confirmLabel
 * @property {(values: Record<string, string>, post: (path: string, body: object) => Promise<unknown>) => unknown} submit
 *   The dialog stays open if it fails. `post` signs a request once, however often the user confirms it.
 */

const dialog = /** @type {HTMLDialogElement} */ (getElement("action"));
const form = /** @type {HTMLFormElement} */ (getElement("action-form"));
const confirmButton = /** @type {HTMLButtonElement} */ (getElement("action-confirm"));
getElement("action-close").addEventListener("click", () => dialog.close());

/** @type {(() => void)[]} Each shows an action again that has failed while another was open. */
const failedActions = [];
dialog.addEventListener("close", () => dialog.open || failedActions.shift()?.());

/** @param {Action} action */
export function openAction(action, requestId = createRequestId(), failure = "") {
  const { title, note = "", fields = [], confirmLabel, submit } = action;
  setText(getElement("action-title"), title);
  setText(getElement("action-note"), note);
  setText(getElement("action-error"), failure);
  setText(confirmButton, confirmLabel);
  confirmButton.disabled = false;
  getElement("action-fields").replaceChildren(...fields.map(createField));
  const handleSubmit = async (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    confirmButton.disabled = true;
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    let failure = "";
    try {
      await submit(values, (path, body) => postJson(path, body, requestId));
    } catch (error) {
      failure = describeFailure(error);
    }
    // The user may have opened another action meanwhile.
    if (form.onsubmit !== handleSubmit) {
      if (!failure) return;
      const filledFields = fields.map((field) => ({ ...field, value: values[field.name] }));
      const reopenAction = () => openAction({ ...action, fields: filledFields }, requestId, failure);
      return dialog.open ? void failedActions.push(reopenAction) : reopenAction();
    }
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
