// The selected unit: its details, its track and the proof against it.

import { fetchJson, fetchResponse } from "./api.js";
import { createElement, getElement, setFields, setText, setTone } from "./dom.js";
import { NO_VALUE, formatAge, formatName, formatPosition } from "./format.js";
import { CONDITIONS, computeVelocity } from "./model.js";
import { showSymbol } from "./symbols.js";
import { toWorldPoint } from "./viewport.js";

/** @import { ProofDescription, Status } from "./api.js" */
/** @import { Field } from "./dom.js" */
/** @import { Unit } from "./model.js" */
/** @import { UnitSelection } from "./renderer.js" */

/** The node adds a track point this often. */
const REFRESH_INTERVAL_MS = 5000;

export class UnitCard {
  /** @type {UnitSelection & {proof: ProofDescription | null, requestedMs: number} | null} */
  selection = null;
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    getElement("unit-close").addEventListener("click", () => this.selectUnit(undefined));
    const button = getElement("proof-download");
    button.addEventListener("click", () =>
      this.#saveProof().then(
        () => setText(button, "Save the proof"),
        () => setText(button, "The node did not send it. Try again"),
      ),
    );
  }

  /** @param {number | undefined} id */
  selectUnit(id) {
    this.selection = id === undefined ? null : { id, track: [], proofPoints: [], proof: null, requestedMs: -Infinity };
    this.#onChange();
  }

  /**
   * @param {Map<number, Unit>} units
   * @param {Status} status
   */
  update(units, status) {
    const selection = this.selection;
    const unit = selection && units.get(selection.id);
    getElement("unit-card").hidden = !unit;
    if (!selection || !unit) return;
    const hasProof = status.marked_keys.some((key) => key.unit === selection.id);
    // A failed request is repeated at the next refresh, and the banner reports a lost node.
    this.#refreshSelection(hasProof).catch(console.warn);

    const { label, tone, warning } = CONDITIONS[unit.condition];
    showSymbol(/** @type {HTMLCanvasElement} */ (getElement("unit-symbol")), unit.data.kind, unit.condition);
    setText(getElement("unit-callsign"), unit.data.callsign);
    setText(getElement("unit-subtitle"), `${formatName(unit.data.kind)} · ${label} · id ${selection.id}`);
    setText(getElement("unit-warning"), warning);
    setTone(getElement("unit-warning"), tone);
    setFields(getElement("unit-fields"), listUnitFields(unit));

    const { proof } = selection;
    getElement("proof").hidden = !hasProof;
    setText(getElement("proof-title"), proof ? `Verified proof against key epoch ${proof.key_epoch}` : "Proof");
    setText(getElement("proof-reason"), proof ? explainConflict(proof) : "");
    setFields(
      getElement("proof-fields"),
      (proof?.updates ?? []).map(({ sequence, hash, position }, index) => [
        `Update ${"AB"[index]}`,
        `${position ? formatPosition(position) : "no position"}\n#${sequence} · ${hash.slice(0, 8)}`,
      ]),
    );
  }

  /** @param {boolean} hasProof */
  async #refreshSelection(hasProof) {
    const selection = this.selection;
    if (!selection || performance.now() - selection.requestedMs < REFRESH_INTERVAL_MS) return;
    selection.requestedMs = performance.now();
    selection.track = (await fetchJson(`units/${selection.id}/track`)).points.map(toWorldPoint);
    this.#onChange();
    if (!hasProof || selection.proof) return;
    /** @type {ProofDescription} */
    const proof = await fetchJson(`units/${selection.id}/proof.json`);
    Object.assign(selection, {
      proof,
      proofPoints: proof.updates.map(({ position }) => position && toWorldPoint(position)),
    });
    this.#onChange();
  }

  async #saveProof() {
    const id = this.selection?.id;
    // A plain link could not carry the token.
    const url = URL.createObjectURL(await (await fetchResponse(`units/${id}/proof`)).blob());
    Object.assign(createElement("a"), { href: url, download: `unit-${id}.proof` }).click();
    URL.revokeObjectURL(url);
  }
}

/** @param {ProofDescription} proof */
function explainConflict({ updates: [first, second] }) {
  return first.sequence === second.sequence
    ? "Two different updates have one number."
    : "The later update's chain link contradicts the earlier update.";
}

/** @type {(unit: Unit) => Field[]} */
function listUnitFields(unit) {
  const { data, fix } = unit;
  if (data.sequence === null) return [];
  /** @type {Field[]} */
  const fields = [];
  if (fix) {
    const velocity = computeVelocity(unit);
    const courseText = velocity?.speedMps ? ` at ${(Math.round((velocity.course * 180) / Math.PI) + 360) % 360}°` : "";
    const climbText = fix.climb_mps ? `, ${fix.climb_mps > 0 ? "up" : "down"} ${Math.abs(fix.climb_mps)} m/s` : "";
    fields.push(
      ["Position", formatPosition(fix)],
      ["Position age", formatAge(unit.ageMs), CONDITIONS[unit.condition].tone],
      ["Height (ellipsoid)", fix.altitude_hae_m === null ? NO_VALUE : `${fix.altitude_hae_m} m${climbText}`],
      ["Speed", velocity ? `${velocity.speedMps.toFixed(1)} m/s${courseText}` : NO_VALUE],
    );
    if (fix.suspicion) fields.push(["Suspicion", formatName(fix.suspicion), "suspect"]);
  }
  fields.push(
    ["Last heard", unit.lastHeardMs === null ? "unknown" : `${formatAge(unit.lastHeardMs)} ago`],
    ["Update", `#${data.sequence}, key epoch ${data.key_epoch}`],
  );
  return fields;
}
