// Matches what people type against a unit, whatever its letter case, accents, spaces and punctuation.

/**
 * Returns a test of a callsign and the terms that describe its unit. `query` matches a part of the callsign, or a
 * term from one of its words on. Otherwise each word of `query` must begin a word of either.
 * @param {string} query
 * @returns {(callsign: string, terms: string[]) => boolean}
 */
export function createMatcher(query) {
  const [compactQuery, queryWords] = [compactText(query), splitWords(query)];
  // A query of punctuation alone would otherwise match every unit.
  if (!compactQuery) return (callsign) => callsign.includes(query);
  return (callsign, terms) => {
    if (compactText(callsign).includes(compactQuery)) return true;
    const tails = [callsign, ...terms]
      .map(splitWords)
      .flatMap((words) => words.map((_, index) => words.slice(index).join("")));
    const isPrefix = (/** @type {string} */ prefix) => tails.some((tail) => tail.startsWith(prefix));
    return isPrefix(compactQuery) || queryWords.every(isPrefix);
  };
}

/**
 * Prefers the callsign as typed, which tells "Engine 1-2" from "Engine 12", and then any whole one.
 * @type {(query: string, callsigns: string[]) => number}
 */
export function findBestMatchIndex(query, callsigns) {
  const foldCase = (/** @type {string} */ text) => text.trim().toLowerCase().normalize();
  const indexes = [foldCase, compactText].map((fold) => callsigns.map(fold).indexOf(fold(query)));
  return indexes.find((index) => index >= 0) ?? 0;
}

/** @param {string} text */
function compactText(text) {
  return splitWords(text).join("");
}

/** @param {string} text */
function splitWords(text) {
  const foldedText = text
    .normalize("NFKD")
    .replace(/\p{Mark}/gu, "")
    .toLowerCase();
  return foldedText.match(/[\p{Letter}\p{Number}]+/gu) ?? [];
}
