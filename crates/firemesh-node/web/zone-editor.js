// Draws a new zone by taps on the map, and has the node sign it.

import { openAction } from "./action-dialog.js";
import { ApiError } from "./api.js";
import { getElement, setText } from "./dom.js";
import { toPosition, wrapDistance } from "./viewport.js";
import { ZONE_KINDS } from "./zone-layer.js";

/** @import { ActionField, Choice } from "./action-dialog.js" */
/** @import { Zone, ZoneKind } from "./api.js" */
/** @import { Point } from "./viewport.js" */

/** @type {Choice[]} */
const LIFETIMES = [
  ["900", "15 minutes"],
  ["3600", "1 hour"],
  ["14400", "4 hours"],
  ["43200", "12 hours"],
  ["86400", "24 hours"],
  ["259200", "3 days"],
  ["604800", "7 days"],
];

/** @type {(kind: ZoneKind) => ActionField} */
function createLifetimeField(kind) {
  return { name: "lifetime", label: "Expires in", choices: LIFETIMES, value: kind === "drop_zone" ? "3600" : "86400" };
}

/**
 * Words a refusal for the dialog's user, who knows no field of the request.
 * @type {(post: (path: string, body: object) => Promise<unknown>, zone: object) => Promise<unknown>}
 */
function postZone(post, zone) {
  return post("zones", { zones: [zone] }).catch((error) => {
    if (error instanceof ApiError)
      error.message = error.message.replace("zones[0]: ", "").replace("radius_m", "the radius in metres");
    throw error;
  });
}

/** @param {Zone} zone */
export function openRenewal({ id, geometry, properties: { kind, name, label, radius_m } }) {
  openAction({
    title: `Renew ${label}`,
    fields: [createLifetimeField(kind)],
    confirmLabel: "Renew",
    submit: ({ lifetime }, post) =>
      postZone(post, { kind, name, geometry, radius_m, lifetime_s: Number(lifetime), replaces: id }),
  });
}

export class ZoneEditor {
  /** @readonly @type {Point[]} */
  points = [];
  /** @type {Point | null} The own unit's position, while it is fresh. */
  ownPoint = null;
  /** @type {ZoneKind | null} */
  #kind = null;
  #onChange;

  /** @param {() => void} onChange Must hold the map still. */
  constructor(onChange) {
    this.#onChange = onChange;
    getElement("zone-editor-close").onclick = () => this.setKind(null);
    getElement("zone-editor-undo").onclick = () => this.points.pop() && this.#onChange();
    getElement("zone-editor-here").onclick = () => this.ownPoint && this.addPoint(this.ownPoint);
    getElement("zone-editor-done").onclick = () => this.#kind && this.#openConfirmation(this.#kind);
  }

  get isOpen() {
    return this.#kind !== null;
  }

  /** @param {ZoneKind | null} kind Null closes the editor. */
  setKind(kind) {
    this.#kind = kind;
    this.points.length = 0;
    this.#onChange();
  }

  /** @param {Point} point */
  addPoint(point) {
    this.points.push(point);
    this.#onChange();
  }

  update() {
    getElement("zone-editor").hidden = !this.#kind;
    if (!this.#kind) return;
    const [count, isRoute] = [this.points.length, this.#kind === "escape_route"];
    const hint = isRoute ? "tap each turn" : "tap its centre, or each corner";
    setText(getElement("zone-editor-hint"), `${ZONE_KINDS[this.#kind].title}: ${hint}. Points: ${count}`);
    getElement("zone-editor-undo").toggleAttribute("disabled", count === 0);
    getElement("zone-editor-here").toggleAttribute("disabled", !this.ownPoint);
    getElement("zone-editor-done").toggleAttribute("disabled", count === 0 || count === (isRoute ? 1 : 2));
  }

  /** @param {ZoneKind} kind */
  #openConfirmation(kind) {
    const positions = this.points.map(toPosition).map(({ latitude_deg, longitude_deg }) => {
      return [wrapDistance(longitude_deg / 360) * 360, latitude_deg];
    });
    const isCircle = positions.length === 1;
    const geometry = isCircle
      ? { type: "Point", coordinates: positions[0] }
      : kind === "escape_route"
        ? { type: "LineString", coordinates: positions }
        : { type: "Polygon", coordinates: [[...positions, positions[0]]] };
    const isRequired = kind === "drop_zone" || kind === "no_fly_zone";
    openAction({
      title: ZONE_KINDS[kind].title,
      note: "Every unit will see it under this unit's signature.",
      fields: [
        { name: "name", label: "Name" },
        ...(isCircle ? [{ name: "radius", label: "Radius in metres", isRequired, isNumber: true }] : []),
        createLifetimeField(kind),
      ],
      confirmLabel: "Mark",
      submit: async ({ name, radius, lifetime }, post) => {
        const zone = { kind, name, geometry, radius_m: Number(radius ?? 0), lifetime_s: Number(lifetime) };
        await postZone(post, zone);
        this.setKind(null);
      },
    });
  }
}
