// The part of a unit's card that explains the proof against it.

import { fetchResponse } from "./api.js";
import { createElement, getElement, setFields, setText } from "./dom.js";
import { formatClockTime, formatDistance, formatName, formatPosition } from "./format.js";
import { computeOffset } from "./geodesy.js";

/** @import { ProofDescription } from "./api.js" */

/**
 * @param {ProofDescription | null} proof
 * @param {boolean} isShownKeyMarked Otherwise the unit's position is under another key than the proof.
 */
export function showProof(proof, isShownKeyMarked) {
  const updates = proof?.updates ?? [];
  const title = isShownKeyMarked ? "Verified proof against key epoch" : "Old proof against replaced key epoch";
  setText(getElement("proof-title"), proof ? `${title} ${proof.key_epoch}` : "Proof");
  setText(getElement("proof-reason"), proof ? explainConflict(proof, isShownKeyMarked) : "");
  getElement("proof-show").hidden = !updates.some(({ position }) => position);
  getElement("proof-download").hidden = !proof;
  setFields(
    getElement("proof-fields"),
    updates.map(({ time, position }, index) => [
      `Update ${"AB"[index]}`,
      `${time?.slice(0, 10) ?? ""} ${formatClockTime(time)}\n${position ? formatPosition(position) : "no position"}`,
    ]),
  );
}

/** @type {(id: number, keyEpoch: number) => Promise<void>} */
export async function saveProof(id, keyEpoch) {
  // A plain link could not carry the token.
  const url = URL.createObjectURL(await (await fetchResponse(`units/${id}/proof?key_epoch=${keyEpoch}`)).blob());
  Object.assign(createElement("a"), { href: url, download: `unit-${id}.proof` }).click();
  URL.revokeObjectURL(url);
}

/** @type {(proof: ProofDescription, isShownKeyMarked: boolean) => string} */
function explainConflict({ updates: [first, second] }, isShownKeyMarked) {
  const distanceM = first.position && second.position && computeOffset(first.position, second.position).distanceM;
  const separation = distanceM ? `${formatDistance(distanceM)} apart` : "";
  const [key, cause] = isShownKeyMarked
    ? ["this key", "An honest unit never does that: the key is lying, stolen or copied."]
    : ["the replaced key", "The unit now has another key, which is not marked."];
  if (first.sequence === second.sequence) {
    const claim = separation ? `to be in two places, ${separation}` : "two different things";
    return `At ${formatClockTime(first.time)} ${key} claimed ${claim}. ${cause}`;
  }
  const [earlier, later] = first.sequence < second.sequence ? "AB" : "BA";
  return [
    `${formatName(key)} signed two versions of its own past (a fork). Each update vouches for the ones before it,`,
    `and ${later} vouches for another past than the one that includes ${earlier}. ${cause}`,
    separation && `A and B are ${separation}.`,
  ].join(" ");
}
