// The client of the node's API. /v1/openapi.json describes these types in full.

import { loadValue, storeValue } from "./storage.js";

/** @typedef {"live" | "suspect" | "stale" | "no_fix" | "not_heard" | "untrusted" | "revoked" | "replaced"} Condition */
/** @typedef {"crew" | "drone" | "aircraft" | "repeater" | "viewer"} Kind */
/** @typedef {"on_duty" | "landed" | "off_shift" | "released"} Duty */
/** @typedef {"trusted" | "untrusted" | "revoked" | "replaced"} Trust */
/** @typedef {{unit_id: number, callsign: string, trust: Trust, time: string | null}} Signature */
/** @typedef {{latitude_deg: number, longitude_deg: number}} Position */

/**
 * @typedef {object} UnitBase
 * @property {number} id
 * @property {string} callsign
 * @property {Kind} kind
 * @property {Condition} condition
 * @property {number | null} key_epoch
 * @property {number | null} sequence
 * @property {number | null} last_heard_ms
 * @property {boolean} [is_waiting_for_first_fix]
 * @property {Duty} duty
 * @property {Signature | null} duty_set_by
 * @property {string | null} division
 * @property {string | null} name
 * @property {"command" | null} role
 */

/**
 * @typedef {object} FixFields
 * @property {"impossible_jump" | "frequent_restarts" | null} suspicion
 * @property {boolean} is_from_before_restart
 * @property {string | null} fix_time
 * @property {number | null} age_ms
 * @property {number | null} altitude_hae_m
 * @property {number | null} velocity_north_mps
 * @property {number | null} velocity_east_mps
 * @property {number | null} climb_mps
 */

/** @typedef {UnitBase & Position & FixFields} PositionedUnit */

/**
 * @typedef {object} PositionSource
 * @property {string} name
 * @property {"no_data" | "no_fix" | "fix"} state
 * @property {string | null} problem
 * @property {Position & Omit<FixFields, "suspicion" | "is_from_before_restart"> | null} unsigned_position
 */

/**
 * @typedef {object} Picture
 * @property {string | null} time
 * @property {number} own_id
 * @property {number} stale_after_ms
 * @property {PositionedUnit[]} units
 * @property {UnitBase[]} units_without_position
 * @property {(Position & {id: number, age_ms: number | null})[]} retired_key_reports
 */

/**
 * @typedef {object} Alert
 * @property {string} id
 * @property {string} occurrence_id
 * @property {number} escalation_count
 * @property {"emergency" | "inside_burned_ground" | "inside_drop_zone" | "aircraft_conflict" | "inside_no_fly_zone" | "drone_conflict" | "untrusted" | "overdue" | "near_burned_ground"} kind
 * @property {number[]} unit_ids
 * @property {string[]} callsigns
 * @property {boolean} is_clearing
 * @property {Trust} trust
 * @property {boolean} is_from_before_restart
 * @property {boolean} is_from_retired_key_report
 * @property {number | null} position_age_ms
 * @property {number | null} latitude_deg
 * @property {number | null} longitude_deg
 * @property {{text: string}} [emergency]
 * @property {AdsbName & {reporter: string | null}} [adsb_aircraft]
 * @property {{name: string}} [zone]
 * @property {number} [time_to_closest_s]
 * @property {number} [horizontal_m]
 * @property {number | null} [vertical_m]
 * @property {number} [distance_m]
 * @property {number} [bearing_deg]
 * @property {number} [age_ms]
 */

/**
 * @typedef {object} AlertReport
 * @property {boolean} has_perimeter
 * @property {number} never_heard_count
 * @property {number} heard_without_position_count
 * @property {("no_time" | "no_contact" | "unheard" | "catching_up" | "unreadable_perimeter")[]} incomplete_reasons
 * @property {Alert[] | null} alerts
 */

/**
 * @typedef {object} MeshHealth
 * @property {string} signing
 * @property {boolean} is_relay
 * @property {string | null} primary_relay_callsign
 * @property {number} heard_relay_count
 * @property {number | null} frame_loss
 * @property {number} fixes_per_signature
 * @property {boolean} is_congested
 * @property {{far_interval_ms: number, unit_count: number, forwarder_count: number} | null} thinning
 * @property {boolean} has_time_conflict
 * @property {boolean} has_unreadable_traffic
 * @property {string[]} undelivering_callsigns
 * @property {boolean} is_unheard
 * @property {string | null} radio_problem
 * @property {boolean} has_unsaved_state
 * @property {number} hop_key_epoch
 * @property {{epoch: number} | null} pending_hop_key
 * @property {Record<string, number>} dropped_frames
 * @property {number} sent_airtime_fraction
 * @property {number} heard_airtime_fraction
 * @property {{hubs: {address: string, problem: string | null}[], peers: object[]} | null} [backhaul]
 */

/**
 * @typedef {object} Status
 * @property {string} version
 * @property {number} id
 * @property {string | null} time
 * @property {"receiver" | "neighbours" | null} time_source
 * @property {string | null} callsign
 * @property {PositionSource | null} position_source
 * @property {{name: string, problem: string | null}[]} outputs
 * @property {MeshHealth} mesh
 * @property {{p50: number, p99: number, max: number} | null} age_ms
 * @property {{unit: number, epoch: number}[]} marked_keys
 * @property {{name: string, version: number, mapped_age_ms: number | null, signed_time: string | null} | null} perimeter
 * @property {string | null} perimeter_error
 * @property {string} [api_restriction]
 */

/** @typedef {{address: string, callsign: string | null}} AdsbName */
/** @typedef {Pick<FixFields, "altitude_hae_m" | "velocity_north_mps" | "velocity_east_mps">} AdsbMotion */
/** @typedef {AdsbName & Position & AdsbMotion & {age_ms: number, altitude_error_m: number, reported_by: number}} AdsbAircraft */

/** @typedef {{id: string, signed_by: Signature, text: string}} Message */
/** @typedef {Message & {cancelled_by: Signature | null, acknowledged_by: Signature[]}} Emergency */
/** @typedef {Message & {received_by: Signature[], acknowledged_by: Signature[]}} TextMessage */

/**
 * @typedef {object} OrderFields
 * @property {string | null} supersedes
 * @property {string | null} superseded_by
 * @property {Signature | null} disputed_by
 * @property {number[]} not_received
 * @property {number[]} received
 * @property {number[]} acknowledged
 */

/** @typedef {Message & OrderFields} Order */

/**
 * @typedef {object} Messages
 * @property {number} own_id
 * @property {boolean} has_command_role
 * @property {Emergency[]} emergencies
 * @property {Order[]} orders
 * @property {TextMessage[]} texts
 */

/** @typedef {"safety_zone" | "escape_route" | "drop_zone" | "no_fly_zone" | "spot_fire"} ZoneKind */

/**
 * @typedef {object} ZoneProperties
 * @property {ZoneKind} kind
 * @property {string} name
 * @property {string} label
 * @property {number | null} radius_m
 * @property {string | null} expiry_time
 * @property {Signature} signed_by
 * @property {Signature | null} withdrawn_by
 * @property {boolean | null} is_inside
 * @property {number | null} distance_m
 * @property {number | null} bearing_deg
 */

/** @typedef {{type: "Point" | "LineString" | "Polygon", coordinates: any[]}} ZoneGeometry */
/** @typedef {{id: string, geometry: ZoneGeometry, properties: ZoneProperties}} Zone */
/** @typedef {{unit_id: number, features: Zone[], withdrawn: Zone[]}} Zones Distances are from the unit, nearest first. */

/** @typedef {{features: {geometry: {coordinates: [number, number][][]}}[]}} PerimeterFeatures */
/** @typedef {{sequence: number, time: string | null, position: Position | null}} ProofUpdate */
/** @typedef {{key_epoch: number, updates: ProofUpdate[]}} ProofDescription */

const REQUEST_TIMEOUT_MS = 5000;
/** The node waits up to 20 s for its disk. */
const POST_TIMEOUT_MS = 25_000;
/** In a name, one would reverse the distance or the signer that follows it. */
const DIRECTION_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;
const TOKEN_STORAGE_KEY = "firemesh-token";

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{error?: string, is_signed?: boolean} | null} body
   */
  constructor(status, body) {
    super(body?.error ?? `the node answered with HTTP status ${status}`);
    this.status = status;
    /** The node spreads the message, and has only failed to store it. */
    this.isSigned = body?.is_signed ?? false;
  }
}

/** @param {string} token */
export function setToken(token) {
  storeValue("sessionStorage", TOKEN_STORAGE_KEY, token);
}

export function hasToken() {
  return loadValue("sessionStorage", TOKEN_STORAGE_KEY) !== null;
}

/**
 * @param {string} path
 * @param {object} [body] Makes the request a POST.
 * @param {string} [requestId] The node signs a POST once, however often it is repeated under this id.
 */
export async function fetchResponse(path, body, requestId) {
  const token = loadValue("sessionStorage", TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(token !== null && { authorization: `Bearer ${token}` }),
      ...(body && { "content-type": "application/json", "idempotency-key": requestId ?? createRequestId() }),
    },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(body ? POST_TIMEOUT_MS : REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new ApiError(response.status, await response.json().catch(() => null));
  return response;
}

/**
 * Resolves once the node has stored the message.
 * @type {(path: string, body: object, requestId?: string) => Promise<unknown>}
 */
export async function postJson(path, body, requestId) {
  return (await fetchResponse(path, body, requestId)).json();
}

/** `crypto.randomUUID` is missing from a page that a tablet loads over HTTP. */
export function createRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {unknown} error */
export function describeFailure(error) {
  return `Not confirmed: ${error instanceof ApiError ? error.message : "the node did not answer"}.`;
}

/** @param {string} path */
export async function fetchJson(path) {
  return JSON.parse((await (await fetchResponse(path)).text()).replace(DIRECTION_CONTROLS, ""));
}
