// The header's summary, the mesh health panel and the banner.

import { getElement, setFields, setText, setTone } from "./dom.js";
import { NO_VALUE, formatAge, formatClockTime, formatName, formatPercent } from "./format.js";

/** @import { MeshHealth, Status } from "./api.js" */
/** @import { Field } from "./dom.js" */
/** @import { Snapshot, Tone, Unit } from "./model.js" */
/** @typedef {[title: string, text: string, tone: Tone]} Banner */

/** Delivery within 3 s is promised up to 40% loss. The estimate of the loss is noisy. */
const HIGH_FRAME_LOSS = 0.5;

/** @type {Record<string, string | undefined>} */
const SIGNING_FAULTS = {
  storage_failed: "The node cannot save its counter, so other units get no new position from it.",
  key_retired: "The node's key is replaced or revoked, so other units get no new position from it.",
};

/** @type {Record<string, string | undefined>} */
const SIGNING_DELAYS = {
  waiting_for_time: "its receiver's time",
  waiting_for_counter: "its disk, or for the time at which its key may sign",
  waiting_for_hop_key: "the current hop key",
};

/** @type {(snapshot: Snapshot, units: Map<number, Unit>, isConnected: boolean) => void} */
export function showHealth({ status, getElapsedMs }, units, isConnected) {
  const { mesh, position_source: source } = status;
  const expectedUnits = [...units.values()].filter((unit) => unit.data.kind !== "viewer" && !unit.isStoodDown);
  const liveCount = expectedUnits.filter((unit) => unit.condition === "live").length;
  const relay = mesh.is_relay ? "This node" : (mesh.primary_relay_callsign ?? "None");
  const formatPercentile = (/** @type {"p50" | "p99" | "max"} */ name) =>
    status.age_ms ? formatAge(status.age_ms[name]) : NO_VALUE;
  /** @type {Field} */
  const frameLoss = [
    "Frame loss",
    formatPercent(mesh.frame_loss),
    (mesh.frame_loss ?? 0) > HIGH_FRAME_LOSS && "caution",
  ];
  /** @type {Field} */
  const airtime = ["Airtime heard", formatPercent(mesh.heard_airtime_fraction), mesh.is_congested && "caution"];
  /** @type {(list: string, fields: Field[]) => void} */
  const showFields = (list, fields) =>
    setFields(getElement(list), isConnected ? fields : fields.map(([name]) => [name, NO_VALUE]));

  setText(getElement("node-name"), `as seen by ${status.callsign ?? "this node"}`);
  showFields("summary", [
    ["Live units", `${liveCount} of ${expectedUnits.length}`, liveCount < expectedUnits.length && "caution"],
    ["Median age", formatPercentile("p50")],
    frameLoss,
    ["Relay", relay],
    airtime,
    ["GNSS time", status.time ? formatClockTime(status.time) : "Unknown", !status.time && "danger"],
  ]);
  showFields("health-fields", [
    ["Own updates", formatName(mesh.signing), !isSigningAsExpected(mesh) && "danger"],
    [
      "Position source",
      source ? `${source.name}: ${formatName(source.state).toLowerCase()}` : "None",
      source?.state !== "fix" && "caution",
    ],
    ...(status.api_restriction ? [/** @type {Field} */ (["Access", status.api_restriction, "caution"])] : []),
    ...[...(source ? [source] : []), ...status.outputs]
      .filter((device) => device.problem)
      .map((device) => /** @type {Field} */ (["Device problem", `${device.name}: ${device.problem}`, "danger"])),
    [
      "Time source",
      status.time_source ? formatName(status.time_source) : "None",
      status.time_source !== "receiver" && "caution",
    ],
    ...listBackhaulFields(mesh),
    ["Relay", relay],
    ["Relays heard", String(mesh.heard_relay_count)],
    frameLoss,
    airtime,
    ["Airtime sent", formatPercent(mesh.sent_airtime_fraction)],
    ["Channel", mesh.is_congested ? "Congested" : "Not congested", mesh.is_congested && "caution"],
    ["Fixes per signature", String(mesh.fixes_per_signature)],
    ["Position age, median", formatPercentile("p50")],
    ["Position age, p99", formatPercentile("p99")],
    ["Position age, oldest", formatPercentile("max")],
    ["Hop key epoch", mesh.hop_key_epoch + (mesh.pending_hop_key ? `, ${mesh.pending_hop_key.epoch} pending` : "")],
    ["Keys marked untrusted", String(status.marked_keys.length)],
    ...Object.entries(mesh.dropped_frames).map(
      ([reason, count]) =>
        /** @type {Field} */ ([`Dropped: ${formatName(reason).toLowerCase()}`, count.toLocaleString()]),
    ),
    ["Version", status.version],
  ]);

  const { perimeter } = status;
  const mappedText =
    perimeter?.mapped_age_ms == null
      ? "mapping time unknown"
      : `mapped ${formatAge(perimeter.mapped_age_ms + getElapsedMs())} ago`;
  setText(
    getElement("perimeter-note"),
    perimeter ? `${perimeter.name} perimeter, version ${perimeter.version}, ${mappedText}` : "No perimeter",
  );
}

/** @param {MeshHealth} mesh */
function isSigningAsExpected({ signing }) {
  return signing === "signing" || signing === "viewer";
}

/** @type {(mesh: MeshHealth) => Field[]} */
function listBackhaulFields({ backhaul }) {
  if (!backhaul) return [];
  /** @type {Field[]} */
  const hubs = backhaul.hubs.map(({ address, problem }) => [
    "Hub",
    `${address}: ${problem ?? "connected"}`,
    !!problem && "caution",
  ]);
  return [["Backhaul peers", String(backhaul.peers.length)], ...hubs];
}

/** @type {(snapshot: Snapshot | null, isConnected: boolean) => void} */
export function showBanner(snapshot, isConnected) {
  const silence = snapshot
    ? `Nothing here has been updated for ${formatAge(snapshot.getElapsedMs())}. Do not rely on it.`
    : "There is no picture.";
  /** @type {Banner | null} */
  const banner =
    snapshot && isConnected ? findFault(snapshot.status) : ["The node is not answering", silence, "danger"];
  document.body.classList.toggle("disconnected", !isConnected);
  document.title = banner ? `${banner[0]} · firemesh` : "firemesh";
  getElement("banner").hidden = !banner;
  if (!banner) return;
  setText(getElement("banner-title"), banner[0]);
  setText(getElement("banner-text"), banner[1]);
  setTone(getElement("banner"), banner[2]);
}

/** @type {(status: Status) => Banner | null} */
function findFault({ time, mesh, perimeter_error, position_source }) {
  const signingFault = SIGNING_FAULTS[mesh.signing];
  if (mesh.has_unreadable_traffic && !signingFault)
    return ["Cut off from the mesh", "The node hears radio traffic, and lacks the keys to read it.", "danger"];
  if (!time) return ["No GNSS time", "Every age is unknown, so there are no conflict or overdue alerts.", "danger"];
  if (signingFault) return ["This unit is not reporting", signingFault, "danger"];
  const radioCause = mesh.radio_problem && `The radio's network: ${mesh.radio_problem}.`;
  if (mesh.is_unheard)
    return ["Not seen by other units", radioCause ?? "No other unit confirms this unit's position.", "danger"];
  if (radioCause) return ["Radio problem", radioCause, "danger"];
  if (perimeter_error) return ["No perimeter", `The node ${perimeter_error}.`, "danger"];
  // A node without a position source only listens.
  if (!isSigningAsExpected(mesh) && position_source) {
    const cause = SIGNING_DELAYS[mesh.signing] ?? "permission to sign";
    return [
      "This unit is not reporting",
      `The node waits for ${cause}. Other units get no new position from it.`,
      "danger",
    ];
  }
  const hubs = mesh.backhaul?.hubs ?? [];
  if (hubs.length > 0 && hubs.every((hub) => hub.problem))
    return ["No backhaul", `Other nets are not updated. ${hubs[0].address}: ${hubs[0].problem}.`, "danger"];
  if (mesh.has_time_conflict)
    return ["Time conflict", "The receiver's time contradicts the node's. Ages may be wrong.", "caution"];
  if (mesh.has_unsaved_state)
    return ["Disk full or failed", "A restart would lose recent marks, key changes and perimeters.", "caution"];
  if (mesh.undelivering_callsigns.length > 0) {
    const names = mesh.undelivering_callsigns.join(", ");
    const text = `Updates that ${names} announced have not arrived. Check that radio, or revoke a missing device.`;
    return ["Perimeter or messages may be outdated", text, "caution"];
  }
  if (mesh.thinning) {
    const { far_interval_ms, unit_count, forwarder_count } = mesh.thinning;
    const cause = `${unit_count} units and ${forwarder_count} relays exceed the channel.`;
    return ["Mesh thinning", `${cause} Units over 1.5 km away update every ${far_interval_ms / 1000} s.`, "caution"];
  }
  if (mesh.is_congested) return ["Channel congested", "Distant units are updated less often.", "caution"];
  return null;
}
