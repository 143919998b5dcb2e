// What a user can have the node sign. The node checks the entitlement, and the limits of each text.

import { openAction } from "./action-dialog.js";
import { postJson } from "./api.js";
import { formatDivision } from "./format.js";
import { DUTY_LABELS, compareCallsigns } from "./model.js";

/** @import { Choice } from "./action-dialog.js" */
/** @import { Emergency, Order } from "./api.js" */
/** @import { Unit } from "./model.js" */

/** @param {string} id */
export function acknowledgeMessage(id) {
  return postJson(`messages/${id}/acknowledgement`, {});
}

/** @param {Emergency} emergency */
export function openCancellation({ id, signed_by }) {
  openAction({
    title: `Cancel the emergency of ${signed_by.callsign}?`,
    note: "It ends at every node. Cancel it only if nobody needs help.",
    confirmLabel: "Cancel emergency",
    submit: (_, post) => post(`emergencies/${id}/cancellation`, {}),
  });
}

export function openText() {
  openAction({
    title: "Text to command",
    fields: [{ name: "text", label: "Text", isRequired: true }],
    confirmLabel: "Send",
    submit: ({ text }, post) => post("texts", { text }),
  });
}

/** @param {Unit[]} units A single one is the addressee. */
export function openOrder(units) {
  /** @type {Choice[]} */
  const everyone = units.length > 1 ? [[JSON.stringify({ everyone: true }), "Everyone"]] : [];
  openAction({
    title: "New order",
    fields: [createTargetField("To", units, everyone), { name: "text", label: "Order", isRequired: true }],
    confirmLabel: "Send",
    submit: ({ target, text }, post) => post("orders", { text, ...JSON.parse(target) }),
  });
}

/** @param {Order} order */
export function openReplacement({ id, text, not_received, received, acknowledged }) {
  const units = [...not_received, ...received, ...acknowledged];
  openAction({
    title: "Replace the order",
    note: `To the same units, instead of: ${text}`,
    fields: [{ name: "text", label: "Order", isRequired: true }],
    confirmLabel: "Send",
    submit: ({ text }, post) => post("orders", { text, units, supersedes: id }),
  });
}

/** @param {Unit[]} units A single one is the subject. */
export function openDutyChange(units) {
  const isAirborne = units.some(({ data }) => data.kind === "drone" || data.kind === "aircraft");
  const choices = Object.entries(DUTY_LABELS).filter(([state]) => isAirborne || state !== "landed");
  const isStoodDown = units.length === 1 && units[0].data.duty !== "on_duty";
  const value = isStoodDown ? "on_duty" : isAirborne && units.length === 1 ? "landed" : "off_shift";
  openAction({
    title: "Set the duty state",
    note: "A unit that is not on duty raises no alarm when it falls silent. Account for it first.",
    fields: [createTargetField("Of", units, []), { name: "state", label: "State", choices, value }],
    confirmLabel: "Set",
    submit: ({ target, state }, post) => post("duty", { state, ...JSON.parse(target) }),
  });
}

/** @param {Unit} unit */
export function openAssignment({ data }) {
  /** @type {Record<string, string>} */
  const current = { division: data.division ?? "", name: data.name ?? "" };
  openAction({
    title: `Assign ${data.callsign}`,
    fields: [
      { name: "division", label: "Division", value: current.division },
      { name: "name", label: "Name, beside the callsign", value: current.name },
    ],
    confirmLabel: "Assign",
    submit: (values, post) => {
      const changes = Object.entries(values).filter(([name, value]) => value !== current[name]);
      return changes.length > 0 && post("assignments", { units: [data.id], ...Object.fromEntries(changes) });
    },
  });
}

/**
 * Each value is the JSON of a request's addressees. Among several, none is preselected.
 * @type {(label: string, units: Unit[], firstChoices: Choice[]) => import("./action-dialog.js").ActionField}
 */
function createTargetField(label, units, firstChoices) {
  const divisions = units.length > 1 ? [...new Set(units.flatMap(({ data }) => data.division ?? []))].sort() : [];
  // A unit may be called "Division A", and "A" and "Division A" may be two divisions.
  const describeDivision = (/** @type {string} */ name) =>
    `${divisions.includes(formatDivision(name)) ? name : formatDivision(name)} (whole division)`;
  const describeUnit = (/** @type {Unit} */ { label, data }) => `${label} (one ${data.kind})`;
  const choices = /** @type {Choice[]} */ ([
    ...(units.length > 1 ? [["", "Choose"]] : []),
    ...firstChoices,
    ...divisions.map((division) => [JSON.stringify({ divisions: [division] }), describeDivision(division)]),
    ...[...units].sort(compareCallsigns).map((unit) => [JSON.stringify({ units: [unit.data.id] }), describeUnit(unit)]),
  ]);
  return { name: "target", label, choices, isRequired: units.length > 1 };
}
