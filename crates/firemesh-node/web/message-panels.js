// Emergencies, orders and texts: the bar of those that cannot wait, and the tab with all of them.

import {
  acknowledgeMessage,
  openCancellation,
  openDutyChange,
  openOrder,
  openReplacement,
  openText,
} from "./actions.js";
import { getElement, setText, setTone } from "./dom.js";
import { EmergencyButton } from "./emergency-button.js";
import { describeSignature, formatSigner } from "./format.js";
import { MessageRows } from "./message-rows.js";
import { listNoticeRows } from "./notices.js";
import { playSignal } from "./signal.js";

/** @import { Emergency, Messages, Order, Signature, TextMessage } from "./api.js" */
/** @import { MessageRow } from "./message-rows.js" */
/** @import { Snapshot, Unit } from "./model.js" */

/** @typedef {{messages: Messages, units: Map<number, Unit>, time: string | null}} View */

const MAX_SIGNER_COUNT = 3;

export class MessagePanels {
  /** Each has a part of the bar, so that neither can push the other out of view. */
  #urgentLists = ["urgent-emergencies", "urgent-others"]
    .map(getElement)
    .map((element) => ({ element, rows: new MessageRows(element) }));
  #allRows = new MessageRows(getElement("message-list"));
  /** @type {string[]} */
  #urgentIds = [];
  /** @type {Unit[]} */
  #units = [];
  #emergencyButton;
  #onSelect;
  #onChange;

  /**
   * @param {(unitIds: number[]) => void} onSelect
   * @param {() => void} onChange
   */
  constructor(onSelect, onChange) {
    this.#onSelect = onSelect;
    this.#onChange = onChange;
    this.#emergencyButton = new EmergencyButton(onChange);
    getElement("new-text").addEventListener("click", openText);
    getElement("new-order").addEventListener("click", () => openOrder(this.#units));
    getElement("new-duty").addEventListener("click", () => openDutyChange(this.#units));
  }

  /**
   * @param {Snapshot | null} snapshot
   * @param {Map<number, Unit>} units
   */
  update(snapshot, units) {
    const view = snapshot && { messages: snapshot.messages, units, time: snapshot.picture.time };
    const emergencyRows = describeUnsentEmergency(this.#emergencyButton.failure);
    const otherRows = [];
    if (view) {
      emergencyRows.push(...this.#listEmergencyRows(view));
      otherRows.push(...listUnansweredRows(view), ...listNoticeRows(snapshot, units, this.#onChange));
      this.#showTab(view);
    }
    const urgentRows = [...emergencyRows, ...otherRows];
    const isNew = (/** @type {MessageRow} */ { id }) => !this.#urgentIds.includes(id);
    if (urgentRows.some(isNew)) playSignal();
    [emergencyRows, otherRows].forEach((messages, index) => {
      const { element, rows } = this.#urgentLists[index];
      if (messages.some(isNew)) element.scrollTop = 0;
      rows.update(messages);
    });
    this.#urgentIds = urgentRows.map(({ id }) => id);
    const count = getElement("urgent-count");
    setText(count, urgentRows.length > 1 ? `${urgentRows.length} urgent messages` : "");
    if (urgentRows.length > 0) document.title = `${urgentRows[0].title} · firemesh`;
  }

  /** @param {View} view */
  #listEmergencyRows(view) {
    const { emergencies, own_id } = view.messages;
    const open = emergencies.filter((emergency) => !emergency.cancelled_by);
    const own = open.filter(({ signed_by }) => signed_by.unit_id === own_id);
    const others = open.filter((emergency) => !own.includes(emergency));
    const describe = (/** @type {Emergency} */ emergency) => describeEmergency(emergency, view, this.#onSelect);
    return [
      ...own.map(describe),
      ...others.filter(({ acknowledged_by }) => !hasSigner(acknowledged_by, own_id)).map(describe),
      ...others.filter(({ acknowledged_by }) => hasSigner(acknowledged_by, own_id)).map(describe),
    ];
  }

  /** @param {View} view */
  #showTab(view) {
    const { emergencies, orders, texts, own_id, has_command_role } = view.messages;
    this.#units = [...view.units.values()].filter(({ data }) => has_command_role || data.id === own_id);
    getElement("new-order").hidden = !has_command_role;
    getElement("new-text").hidden = has_command_role;
    const ownTexts = texts.filter(({ signed_by }) => has_command_role || signed_by.unit_id === own_id);
    const unanswered = listUnansweredTexts(view.messages);
    setText(getElement("message-count"), unanswered.length > 0 ? String(unanswered.length) : "");
    setTone(getElement("message-count"), "caution");
    if (getElement("messages").clientWidth === 0) return;
    const rows = [
      ...unanswered.map((text) => describeText(text, view)),
      ...orders
        .filter((order) => has_command_role || listAddressees(order).includes(own_id))
        .map((order) => describeOrder(order, view, has_command_role)),
      ...ownTexts.filter((text) => !unanswered.includes(text)).map((text) => describeText(text, view)),
      ...emergencies.map((emergency) => describeEmergency(emergency, view, this.#onSelect)),
    ];
    setText(getElement("message-note"), rows.length > 0 ? "" : "No messages.");
    this.#allRows.update(rows);
  }
}

/** @param {View} view */
function listUnansweredRows(view) {
  const { orders, own_id } = view.messages;
  const newestOwnOrder = orders.find((order) => listAddressees(order).includes(own_id));
  const isUrgent = (/** @type {Order} */ order) =>
    isOrderUnanswered(order, own_id) ||
    (order === newestOwnOrder && (isSuccessorMissing(order, orders) || !!order.disputed_by));
  return [
    ...orders.filter(isUrgent).map((order) => describeOrder(order, view, false)),
    ...listUnansweredTexts(view.messages).map((text) => describeText(text, view)),
  ];
}

/** @type {(signatures: Signature[], unitId: number) => boolean} */
function hasSigner(signatures, unitId) {
  return signatures.some(({ unit_id }) => unit_id === unitId);
}

/** @param {Messages} messages */
function listUnansweredTexts({ texts, has_command_role }) {
  return texts.filter((text) => has_command_role && text.acknowledged_by.length === 0);
}

/** @param {Order} order */
function listAddressees({ not_received, received, acknowledged }) {
  return [...not_received, ...received, ...acknowledged];
}

/** @type {(order: Order, unitId: number) => boolean} */
function isOrderUnanswered({ superseded_by, not_received, received, signed_by }, unitId) {
  return !superseded_by && signed_by.unit_id !== unitId && (not_received.includes(unitId) || received.includes(unitId));
}

/** @type {(order: Order, orders: Order[]) => boolean} */
function isSuccessorMissing({ superseded_by }, orders) {
  return superseded_by !== null && orders.every(({ id }) => id !== superseded_by);
}

/**
 * Two command nodes can each replace one order before either learns of the other.
 * @type {(order: Order, orders: Order[]) => boolean}
 */
function hasRivalOrder({ id, supersedes, superseded_by }, orders) {
  return (
    !!supersedes &&
    !superseded_by &&
    orders.some((other) => other.id !== id && other.supersedes === supersedes && !other.superseded_by)
  );
}

/** @type {(failure: string | null) => MessageRow[]} */
function describeUnsentEmergency(failure) {
  if (failure === null) return [];
  const title = failure ? "Your emergency is NOT SENT" : "Sending your emergency";
  const text = "Call for help by voice. This page keeps trying while it is open.";
  return [{ id: "unsent", title, text, state: failure, tone: "danger", buttons: [] }];
}

/**
 * Names those with the command role first.
 * @type {(signatures: Signature[], units: Map<number, Unit>) => string}
 */
function listSigners(signatures, units) {
  const isCommand = (/** @type {Signature} */ { unit_id }) => units.get(unit_id)?.data.role === "command";
  const names = [
    ...signatures.filter(isCommand).map((signature) => `${formatSigner(signature)} (command)`),
    ...signatures.filter((signature) => !isCommand(signature)).map(formatSigner),
  ];
  const otherCount = names.length - MAX_SIGNER_COUNT;
  return names.slice(0, MAX_SIGNER_COUNT).join(", ") + (otherCount > 0 ? ` and ${otherCount} more` : "");
}

/** @type {(emergency: Emergency, view: View, onSelect: (unitIds: number[]) => void) => MessageRow} */
function describeEmergency(emergency, { messages, units, time }, onSelect) {
  const { id, signed_by, text, cancelled_by } = emergency;
  const isOwn = signed_by.unit_id === messages.own_id;
  const title = `${isOwn ? "Your emergency" : "Emergency"}: ${describeSignature(signed_by, time)}`;
  if (cancelled_by)
    return { id, title, text, state: `Cancelled by ${describeSignature(cancelled_by, time)}`, buttons: [] };
  const signers = emergency.acknowledged_by.filter(({ unit_id }) => unit_id !== signed_by.unit_id);
  const advice = isOwn ? " Call by voice too." : "";
  const state =
    signers.length > 0 ? `Acknowledged by ${listSigners(signers, units)}` : `Nobody has acknowledged it.${advice}`;
  /** @type {MessageRow["buttons"]} */
  const buttons = isOwn ? [] : [["Show", () => onSelect([signed_by.unit_id])]];
  if (!isOwn && !hasSigner(signers, messages.own_id)) buttons.push(["Acknowledge", () => acknowledgeMessage(id)]);
  if (isOwn || messages.has_command_role) buttons.push(["Cancel", () => openCancellation(emergency)]);
  return { id, title, text, state, tone: "danger", buttons };
}

/** @type {(order: Order, view: View, hasTally: boolean) => MessageRow} */
function describeOrder(order, { messages, units, time }, hasTally) {
  const { id, text, superseded_by, not_received, received, acknowledged } = order;
  const isUnanswered = isOrderUnanswered(order, messages.own_id);
  const kind = superseded_by ? "Replaced order" : order.supersedes ? "Changed order" : "Order";
  const title = `${kind} from ${describeSignature(order.signed_by, time)}`;
  const dispute = order.disputed_by && `May no longer apply, says ${formatSigner(order.disputed_by)}. Ask command.`;
  const conflict = hasRivalOrder(order, messages.orders) && "Another order replaces the same one. Ask command.";
  const row = { id, title: [dispute, conflict, title].filter(Boolean).join(" "), text, isVoid: !!superseded_by };
  const voidState = superseded_by ? "It no longer applies." : "";
  /** @type {MessageRow["buttons"]} */
  const buttons = isUnanswered ? [["Acknowledge", () => acknowledgeMessage(id)]] : [];
  if (isSuccessorMissing(order, messages.orders)) {
    const state = "It no longer applies, and its replacement cannot be delivered. Ask command.";
    return { ...row, state, tone: "caution", buttons };
  }
  if (!hasTally) {
    const state = voidState || (acknowledged.includes(messages.own_id) ? "You have acknowledged it." : "");
    return { ...row, state, tone: (isUnanswered || !!dispute || !!conflict) && "caution", buttons };
  }
  if (!superseded_by) buttons.push(["Replace", () => openReplacement(order)]);
  const groups = Object.entries({ "Not received": not_received, Received: received, Acknowledged: acknowledged });
  const listNames = (/** @type {number[]} */ ids) => ids.map((id) => units.get(id)?.label ?? `id ${id}`).join(", ");
  return {
    ...row,
    state: `${voidState} ${groups.map(([name, ids]) => `${name}\u00a0${ids.length}`).join(" · ")}`.trim(),
    details: groups.flatMap(([name, ids]) => (ids.length > 0 ? `${name}: ${listNames(ids)}` : [])).join("\n"),
    tone: !superseded_by && not_received.length + received.length > 0 && "caution",
    buttons,
  };
}

/** @type {(message: TextMessage, view: View) => MessageRow} */
function describeText({ id, signed_by, text, received_by, acknowledged_by }, { messages, units, time }) {
  const isAnswered = acknowledged_by.length > 0;
  let state = messages.has_command_role ? "" : "Command has not received it.";
  if (received_by.length > 0 && !messages.has_command_role) state = `Received by ${listSigners(received_by, units)}`;
  if (isAnswered) state = `Acknowledged by ${listSigners(acknowledged_by, units)}`;
  /** @type {MessageRow["buttons"]} */
  const buttons = messages.has_command_role && !isAnswered ? [["Acknowledge", () => acknowledgeMessage(id)]] : [];
  return {
    id,
    title: `Text from ${describeSignature(signed_by, time)}`,
    text,
    state,
    tone: !isAnswered && "caution",
    buttons,
  };
}
