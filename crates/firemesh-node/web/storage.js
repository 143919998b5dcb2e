// The browser's storage. While it is blocked or full, values last until the page is reloaded.

/** @typedef {"localStorage" | "sessionStorage"} StorageName */

/** @type {Map<string, string>} */
const unsavedValues = new Map();

/** @type {(storage: StorageName, key: string) => string | null} */
export function loadValue(storage, key) {
  try {
    return unsavedValues.get(key) ?? window[storage].getItem(key);
  } catch {
    return null;
  }
}

/** @type {(storage: StorageName, key: string, value: string) => void} */
export function storeValue(storage, key, value) {
  try {
    window[storage].setItem(key, value);
    unsavedValues.delete(key);
  } catch {
    unsavedValues.set(key, value);
  }
}
