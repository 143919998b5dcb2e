// The notice over the map that names a new alert while its row is covered or out of view.

import { getAlertTitle, getAlertTone, summarizeAlert } from "./alert-text.js";
import { getElement, setText, setTone } from "./dom.js";

/** @import { Alert } from "./api.js" */

/** @type {(onOpen: () => void, onDismiss: () => void) => void} */
export function attachAlertNotice(onOpen, onDismiss) {
  getElement("alert-notice-open").addEventListener("click", onOpen);
  getElement("alert-notice-dismiss").addEventListener("click", onDismiss);
}

/** @param {Alert[]} unseenAlerts The most urgent first. */
export function showAlertNotice([alert, ...others]) {
  getElement("alert-notice").hidden = !alert;
  if (!alert) return;
  const [title, details] = getElement("alert-notice-open").children;
  setText(title, getAlertTitle(alert) + (others.length > 0 ? ` · ${others.length} more` : ""));
  setText(details, summarizeAlert(alert));
  setTone(getElement("alert-notice"), getAlertTone(alert));
}
