// What another unit has changed that this unit must not miss. A notice stays until this browser dismisses it.

import { describeSignature } from "./format.js";
import { loadValue, storeValue } from "./storage.js";
import { getZoneKey, listEndedZones } from "./zone-panel.js";

/** @import { Zone } from "./api.js" */
/** @import { MessageRow } from "./message-rows.js" */
/** @import { Snapshot, Unit } from "./model.js" */

/** @typedef {{key: string, text: string}} Notice */

const STORAGE_KEY = "firemesh-dismissed-notices";
const MAX_LINE_COUNT = 3;

/** @type {(snapshot: Snapshot, units: Map<number, Unit>, onChange: () => void) => MessageRow[]} */
export function listNoticeRows(snapshot, units, onChange) {
  const groups = Object.entries(listNotices(snapshot, units));
  /** @type {string[]} */
  const dismissedKeys = JSON.parse(loadValue("localStorage", STORAGE_KEY) ?? "[]");
  const isDismissed = (/** @type {Notice} */ { key }) => dismissedKeys.includes(key);
  return groups.flatMap(([title, notices]) => {
    const open = notices.filter((notice) => !isDismissed(notice));
    if (open.length === 0) return [];
    const dismissNotices = () => {
      // Dropping the keys of ended notices bounds the storage.
      const keys = [...groups.flatMap(([, notices]) => notices).filter(isDismissed), ...open].map(({ key }) => key);
      storeValue("localStorage", STORAGE_KEY, JSON.stringify(keys));
      onChange();
    };
    const lines = open.slice(0, MAX_LINE_COUNT).map(({ text }) => text);
    const state = open.length > MAX_LINE_COUNT ? `And ${open.length - MAX_LINE_COUNT} more in "Zones".` : "";
    // A further notice makes it a new row, which signals.
    const id = open.map(({ key }) => key).join();
    return [{ id, title, text: lines.join("\n"), state, tone: "caution", buttons: [["Dismiss", dismissNotices]] }];
  });
}

/** @type {(snapshot: Snapshot, units: Map<number, Unit>) => Record<string, Notice[]>} */
function listNotices({ zones, picture: { own_id, time } }, units) {
  const own = units.get(own_id);
  const withdrawals = listEndedZones(zones).flatMap(({ id, properties: { kind, label, withdrawn_by } }) =>
    (kind === "safety_zone" || kind === "escape_route") && withdrawn_by && withdrawn_by.unit_id !== own_id
      ? [{ key: id, text: `${label}, by ${describeSignature(withdrawn_by, time)}` }]
      : [],
  );
  const isReportedFire = (/** @type {Zone} */ { properties: { kind, signed_by } }) =>
    kind === "spot_fire" && signed_by.unit_id !== own_id;
  const dutySigner = own?.data.duty_set_by;
  const isStoodDownByOther = own && dutySigner && own.data.duty !== "on_duty" && dutySigner.unit_id !== own_id;
  return {
    "Withdrawn or moved": withdrawals,
    "Spot fire": zones.features.filter(isReportedFire).map((zone) => ({
      key: getZoneKey(zone),
      text: `${zone.properties.label}, from ${describeSignature(zone.properties.signed_by, time)}`,
    })),
    "This unit is stood down": isStoodDownByOther
      ? [{ key: `${own.data.duty} ${dutySigner.time}`, text: `${own.dutyText}. Its silence raises no alarm.` }]
      : [],
  };
}
