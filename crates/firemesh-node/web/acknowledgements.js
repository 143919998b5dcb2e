// Which alerts are acknowledged in this browser.

import { loadValue, storeValue } from "./storage.js";

/** @import { Alert } from "./api.js" */

const STORAGE_KEY = "firemesh-acknowledged-keys";

/**
 * The node never repeats a key, so an acknowledgement covers no later occurrence or escalation,
 * whatever this page has missed.
 * @param {Alert} alert
 */
export function getAcknowledgementKey(alert) {
  return `${alert.occurrence_id} ${alert.escalation_count}`;
}

/** @returns {Set<string>} */
export function loadAcknowledgedKeys() {
  return new Set(JSON.parse(loadValue("localStorage", STORAGE_KEY) ?? "[]"));
}

/**
 * @param {Alert} alert
 * @param {Alert[]} currentAlerts The keys of all others are dropped, which bounds the storage.
 */
export function toggleAcknowledgement(alert, currentAlerts) {
  const keys = loadAcknowledgedKeys();
  if (!keys.delete(getAcknowledgementKey(alert))) keys.add(getAcknowledgementKey(alert));
  const currentKeys = currentAlerts.map(getAcknowledgementKey).filter((key) => keys.has(key));
  storeValue("localStorage", STORAGE_KEY, JSON.stringify(currentKeys));
}
