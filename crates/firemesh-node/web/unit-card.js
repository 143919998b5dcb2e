// The selected unit: its details, its track and the proof against it.

import { openAssignment, openDutyChange, openOrder } from "./actions.js";
import { describeAlert, getAlertTitle, getAlertTone } from "./alert-text.js";
import { fetchJson } from "./api.js";
import { getElement, setFields, setText, setTone } from "./dom.js";
import { NO_VALUE, formatAge, formatBearing, formatDistance, formatName, formatPosition } from "./format.js";
import { computeOffset } from "./geodesy.js";
import { CONDITIONS, computeVelocity, describeUnit } from "./model.js";
import { PositionReadout } from "./position-readout.js";
import { saveProof, showProof } from "./proof-panel.js";
import { showSymbol } from "./symbols.js";
import { toWorldPoint } from "./viewport.js";
import { listEscapeFields } from "./zone-panel.js";

/** @import { Position, ProofDescription, Status, Zones } from "./api.js" */
/** @import { Field } from "./dom.js" */
/** @import { Unit } from "./model.js" */
/** @import { UnitSelection } from "./renderer.js" */
/** @import { Point } from "./viewport.js" */

/** The node adds a track point this often. */
const REFRESH_INTERVAL_MS = 5000;
const UNSIGNED_WARNING = "This position is from the receiver. The node has not signed it, so no other unit sees it.";
const REPORT_WARNING = "A later report (?) is under a retired key, which a thief may hold. Check both positions.";

export class UnitCard {
  /** @type {UnitSelection & {proof: ProofDescription | null, isShownKeyMarked?: boolean, requestedMs: number} | null} */
  selection = null;
  #proofElement = /** @type {HTMLDetailsElement} */ (getElement("proof"));
  #readout;
  #onChange;
  #onShowPoints;

  /**
   * @param {() => void} onChange
   * @param {(points: Point[]) => void} onShowPoints
   */
  constructor(onChange, onShowPoints) {
    this.#onChange = onChange;
    this.#onShowPoints = onShowPoints;
    this.#readout = new PositionReadout(onChange);
    getElement("unit-close").addEventListener("click", () => this.selectUnit(undefined));
    getElement("proof-show").addEventListener("click", () => this.#showProofPoints());
    this.#proofElement.addEventListener("toggle", onChange);
    const button = getElement("proof-download");
    button.addEventListener("click", () =>
      saveProof(Number(this.selection?.id), Number(this.selection?.proof?.key_epoch)).then(
        () => setText(button, "Save the proof"),
        () => setText(button, "The node did not send it. Try again"),
      ),
    );
  }

  /** @param {number | undefined} id */
  selectUnit(id) {
    this.selection = id === undefined ? null : { id, track: [], proofPoints: [], proof: null, requestedMs: -Infinity };
    this.#readout.clearReading();
    getElement("unit-card").scrollTop = 0;
    this.#onChange();
  }

  /**
   * @param {Map<number, Unit>} units
   * @param {Status} status
   * @param {boolean} hasCommandRole
   * @param {Zones} zones
   */
  update(units, status, hasCommandRole, zones) {
    const selection = this.selection;
    const unit = selection && units.get(selection.id);
    getElement("unit-card").hidden = !unit;
    if (!selection || !unit) return;
    const markedEpochs = status.marked_keys.filter((key) => key.unit === selection.id).map((key) => key.epoch);
    // A failed request is repeated at the next refresh, and the banner reports a lost node.
    this.#refreshSelection(markedEpochs).catch(console.warn);

    const { tone, warning } = CONDITIONS[unit.condition];
    showSymbol(/** @type {HTMLCanvasElement} */ (getElement("unit-symbol")), unit.shape, unit.condition);
    setText(getElement("unit-callsign"), unit.label);
    setText(getElement("unit-subtitle"), [...describeUnit(unit), `id ${selection.id}`].join(" · "));
    setText(getElement("unit-warning"), unit.isUnsigned ? UNSIGNED_WARNING : unit.report ? REPORT_WARNING : warning);
    setTone(getElement("unit-warning"), tone);
    setFields(getElement("unit-directions"), [
      ...listDirectionFields(unit, units.get(status.id)),
      ...listEscapeFields(unit, zones),
    ]);
    this.#readout.update(unit);
    setFields(getElement("unit-fields"), listUnitFields(unit));
    showAction("unit-duty", hasCommandRole || selection.id === status.id, () => openDutyChange([unit]));
    showAction("unit-order", hasCommandRole && selection.id !== status.id, () => openOrder([unit]));
    showAction("unit-assign", hasCommandRole, () => openAssignment(unit));
    this.#proofElement.hidden = markedEpochs.length === 0;
    // The positions of an earlier key's proof say nothing about the unit, so they show only on request.
    const isShownKeyMarked = unit.condition === "untrusted" || markedEpochs.includes(unit.data.key_epoch ?? -1);
    if (selection.isShownKeyMarked !== isShownKeyMarked) this.#proofElement.open = isShownKeyMarked;
    selection.isShownKeyMarked = isShownKeyMarked;
    const proofUpdates = (this.#proofElement.open && selection.proof?.updates) || [];
    selection.proofPoints = proofUpdates.map(({ position }) => position && toWorldPoint(position));
    showProof(selection.proof, isShownKeyMarked);
  }

  /** @param {number[]} markedEpochs The card shows the proof against the newest. */
  async #refreshSelection(markedEpochs) {
    const selection = this.selection;
    if (!selection || performance.now() - selection.requestedMs < REFRESH_INTERVAL_MS) return;
    selection.requestedMs = performance.now();
    if (markedEpochs.some((epoch) => epoch > (selection.proof?.key_epoch ?? -1)))
      selection.proof = await fetchJson(`units/${selection.id}/proof.json`);
    selection.track = (await fetchJson(`units/${selection.id}/track`)).points.map(toTrackPoint);
    this.#onChange();
  }

  #showProofPoints() {
    this.#onShowPoints(this.selection?.proofPoints.flatMap((point) => point ?? []) ?? []);
  }
}

/** @type {(id: string, isEntitled: boolean, onclick: () => void) => void} */
function showAction(id, isEntitled, onclick) {
  Object.assign(getElement(id), { hidden: !isEntitled, onclick });
}

/** @param {Position & {key_epoch: number}} point */
function toTrackPoint(point) {
  return { ...toWorldPoint(point), keyEpoch: point.key_epoch };
}

/**
 * The way to the unit, and the alerts that give its way out.
 * @type {(unit: Unit, ownUnit: Unit | undefined) => Field[]}
 */
function listDirectionFields(unit, ownUnit) {
  /** @type {Field[]} */
  const fields = unit.alerts
    .filter(({ kind }) => kind !== "untrusted")
    .map((alert) => {
      const otherCallsigns = alert.callsigns.filter((_, index) => alert.unit_ids[index] !== unit.data.id);
      return [
        getAlertTitle(alert),
        [...otherCallsigns, describeAlert(alert) || "Open"].join(": "),
        getAlertTone(alert),
      ];
    });
  if (unit.report) {
    const { position, ageMs } = unit.report;
    fields.unshift(["Later report", `${formatPosition(position)}\nAge: ${formatAge(ageMs)}`, "danger"]);
  }
  if (!unit.fix || unit === ownUnit) return fields;
  if (!ownUnit?.fix) return [["From this unit", "This unit has no position", "caution"], ...fields];
  const { distanceM, bearingDeg } = computeOffset(ownUnit.fix, unit.fix);
  const offset = `${formatDistance(distanceM)} at ${formatBearing(bearingDeg)}`;
  const { label, tone } = CONDITIONS[ownUnit.condition];
  const caveat = tone ? `\nOwn position: ${label.toLowerCase()}, ${formatAge(ownUnit.ageMs)}` : "";
  return [["From this unit", offset + caveat, tone], ...fields];
}

/** @type {(unit: Unit) => Field[]} */
function listUnitFields(unit) {
  const { data, fix } = unit;
  /** @type {Field[]} */
  const fields = unit.dutyText ? [["Duty", unit.dutyText]] : [];
  if (data.key_epoch === null) return fields;
  if (fix) {
    const velocity = computeVelocity(unit);
    const courseText = velocity?.speedMps ? ` at ${formatBearing((velocity.course * 180) / Math.PI)}` : "";
    const climbText = fix.climb_mps ? `, ${fix.climb_mps > 0 ? "up" : "down"} ${Math.abs(fix.climb_mps)} m/s` : "";
    fields.push(
      ["Position age", formatAge(unit.ageMs), CONDITIONS[unit.condition].tone],
      ["Height (ellipsoid)", fix.altitude_hae_m === null ? NO_VALUE : `${fix.altitude_hae_m} m${climbText}`],
      ["Speed", velocity ? `${velocity.speedMps.toFixed(1)} m/s${courseText}` : NO_VALUE],
    );
    if (fix.suspicion) fields.push(["Suspicion", formatName(fix.suspicion), "suspect"]);
  }
  const missingSequenceText = fix?.is_from_before_restart ? "from before the restart" : "no number";
  fields.push(
    ["Last heard", unit.lastHeardMs === null ? "unknown" : `${formatAge(unit.lastHeardMs)} ago`],
    ["Update", `${data.sequence === null ? missingSequenceText : `#${data.sequence}`}, key epoch ${data.key_epoch}`],
  );
  return fields;
}
