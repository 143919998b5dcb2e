// The list of zones, and what they add to a crew's card.

import { openAction } from "./action-dialog.js";
import { getElement, setText } from "./dom.js";
import { describeSignature, formatAge, formatBearing, formatDistance } from "./format.js";
import { MessageRows } from "./message-rows.js";
import { CONDITIONS } from "./model.js";
import { openRenewal } from "./zone-editor.js";
import { ZONE_KINDS, listZonePoints } from "./zone-layer.js";

/** @import { Choice } from "./action-dialog.js" */
/** @import { Zone, ZoneKind, ZoneProperties, Zones } from "./api.js" */
/** @import { Field } from "./dom.js" */
/** @import { MessageRow } from "./message-rows.js" */
/** @import { Snapshot, Unit } from "./model.js" */
/** @import { Point } from "./viewport.js" */
/** @import { ZoneEditor } from "./zone-editor.js" */

const KIND_ORDER = Object.keys(ZONE_KINDS);

export class ZonePanel {
  #rows = new MessageRows(getElement("zone-list"));
  #editor;
  #onShowPoints;

  /**
   * @param {ZoneEditor} editor
   * @param {(points: Point[]) => void} onShowPoints
   */
  constructor(editor, onShowPoints) {
    this.#editor = editor;
    this.#onShowPoints = onShowPoints;
    /** @type {Choice[]} */
    const choices = Object.entries(ZONE_KINDS).map(([kind, { title }]) => [kind, title]);
    getElement("new-spot-fire").onclick = () => editor.setKind("spot_fire");
    getElement("new-zone").onclick = () =>
      openAction({
        title: "New zone",
        fields: [{ name: "kind", label: "Kind", choices: [["", "Choose"], ...choices], isRequired: true }],
        confirmLabel: "Draw",
        submit: ({ kind }) => editor.setKind(/** @type {ZoneKind} */ (kind)),
      });
  }

  /**
   * @param {Snapshot} snapshot
   * @param {Map<number, Unit>} units
   */
  update(snapshot, units) {
    const { zones, messages } = snapshot;
    const [own, origin] = [units.get(messages.own_id), units.get(zones.unit_id)];
    this.#editor.ownPoint = own?.isFresh ? own.point : null;
    this.#editor.update();
    getElement("new-zone").hidden = !messages.has_command_role;
    const note = origin?.fix ? `Straight lines from ${origin.label}.` : "";
    setText(getElement("zone-note"), zones.features.length > 0 ? note : "No zone is marked.");
    // An order by distance would move the rows under a finger.
    const sorted = [...zones.features].sort(
      (first, second) =>
        KIND_ORDER.indexOf(first.properties.kind) - KIND_ORDER.indexOf(second.properties.kind) ||
        (first.properties.label + first.id).localeCompare(second.properties.label + second.id),
    );
    // A named zone that was moved is listed once.
    const isMoved = (/** @type {Zone} */ { properties: { name, label } }) =>
      name !== "" && sorted.some(({ properties }) => properties.label === label);
    const withdrawn = listEndedZones(zones).filter((zone) => !isMoved(zone));
    this.#rows.update([...sorted, ...withdrawn].map((zone) => this.#describeZone(zone, snapshot)));
  }

  /** @type {(zone: Zone, snapshot: Snapshot) => MessageRow} */
  #describeZone(zone, { picture: { time }, messages }) {
    const { label, signed_by, withdrawn_by, expiry_time } = zone.properties;
    if (withdrawn_by) {
      const state = `By ${describeSignature(withdrawn_by, time)}`;
      return { id: zone.id, title: `Withdrawn: ${label}`, text: "", state, buttons: [] };
    }
    const remainingMs = Math.max(Date.parse(expiry_time ?? "") - Date.parse(time ?? ""), 0);
    const expiry = Number.isNaN(remainingMs) ? "May have expired" : `Expires in ${formatAge(remainingMs)}`;
    /** @type {MessageRow["buttons"]} */
    const buttons = [["Show", () => this.#onShowPoints(listZonePoints(zone))]];
    if (messages.has_command_role || signed_by.unit_id === messages.own_id)
      buttons.push(["Renew", () => openRenewal(zone)], ["Withdraw", () => openWithdrawal(zone)]);
    return {
      id: zone.id,
      title: label,
      text: describeOffset(zone.properties),
      state: `${expiry}. From ${describeSignature(signed_by, time)}`,
      tone: signed_by.trust !== "trusted" && "caution",
      buttons,
    };
  }
}

/**
 * A renewal has the same key, also under another id.
 * @param {Zone} zone
 */
export function getZoneKey({ geometry, properties: { label, radius_m } }) {
  return JSON.stringify([label, radius_m, geometry.coordinates]);
}

/**
 * Returns the withdrawn zones without those that a renewal has replaced.
 * @param {Zones} zones
 */
export function listEndedZones({ features, withdrawn }) {
  if (withdrawn.length === 0) return [];
  const getTime = (/** @type {Zone} */ { properties }) => properties.withdrawn_by?.time ?? "";
  const sorted = [...withdrawn].sort((first, second) => getTime(first).localeCompare(getTime(second)));
  const latestZones = new Map(sorted.map((zone) => [getZoneKey(zone), zone]));
  for (const zone of features) latestZones.delete(getZoneKey(zone));
  return [...latestZones.values()].reverse();
}

/**
 * Returns a crew's nearest safety zone and escape route. Those under a retired key do not count.
 * @type {(unit: Unit, zones: Zones) => Field[]}
 */
export function listEscapeFields(unit, { unit_id, features }) {
  if (unit.data.kind !== "crew" || !unit.fix || unit_id !== unit.data.id) return [];
  const { tone } = CONDITIONS[unit.condition];
  const caveat = unit.isFresh ? "" : `\nFrom the last position: ${formatAge(unit.ageMs)}`;
  return /** @type {ZoneKind[]} */ (["safety_zone", "escape_route"]).flatMap((kind) => {
    const nearest = features.find(
      ({ properties }) => properties.kind === kind && properties.signed_by.trust === "trusted",
    )?.properties;
    const text = nearest && [nearest.name, describeOffset(nearest)].filter(Boolean).join(": ") + caveat;
    return text ? [[ZONE_KINDS[kind].title, text, tone]] : [];
  });
}

/** @param {ZoneProperties} properties */
function describeOffset({ is_inside, distance_m, bearing_deg }) {
  if (distance_m === null || bearing_deg === null) return "";
  return is_inside ? "Inside" : `${formatDistance(distance_m)} at ${formatBearing(bearing_deg)}`;
}

/** @param {Zone} zone */
function openWithdrawal({ id, properties }) {
  openAction({
    title: `Withdraw ${properties.label}?`,
    note: "It ends at every node, with its alerts.",
    confirmLabel: "Withdraw",
    submit: (_, post) => post(`zones/${id}/withdrawal`, {}),
  });
}
