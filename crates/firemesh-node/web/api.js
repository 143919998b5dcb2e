// The client of the node's API. /v1/openapi.json describes these types in full.

import { loadValue, storeValue } from "./storage.js";

/** @typedef {"live" | "suspect" | "stale" | "no_fix" | "not_heard" | "untrusted" | "revoked" | "replaced"} Condition */
/** @typedef {"crew" | "drone"} Kind */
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
 * @property {"inside_burned_ground" | "drone_conflict" | "untrusted" | "overdue" | "near_burned_ground"} kind
 * @property {number[]} unit_ids
 * @property {string[]} callsigns
 * @property {boolean} is_clearing
 * @property {"trusted" | "untrusted" | "revoked" | "replaced"} trust
 * @property {boolean} is_from_before_restart
 * @property {boolean} is_from_retired_key_report
 * @property {number | null} position_age_ms
 * @property {number | null} latitude_deg
 * @property {number | null} longitude_deg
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
 * @property {boolean} has_time_conflict
 * @property {boolean} has_unreadable_traffic
 * @property {boolean} is_unheard
 * @property {string | null} radio_problem
 * @property {boolean} has_unsaved_state
 * @property {number} hop_key_epoch
 * @property {{epoch: number} | null} pending_hop_key
 * @property {Record<string, number>} dropped_frames
 * @property {number} sent_airtime_fraction
 * @property {number} heard_airtime_fraction
 */

/**
 * @typedef {object} Status
 * @property {string} version
 * @property {number} id
 * @property {string | null} time
 * @property {string | null} callsign
 * @property {PositionSource | null} position_source
 * @property {{name: string, problem: string | null}[]} outputs
 * @property {MeshHealth} mesh
 * @property {{p50: number, p99: number, max: number} | null} age_ms
 * @property {{unit: number, epoch: number}[]} marked_keys
 * @property {{name: string, version: number, mapped_age_ms: number | null, signed_time: string | null} | null} perimeter
 * @property {string | null} perimeter_error
 */

/** @typedef {{features: {geometry: {coordinates: [number, number][][]}}[]}} PerimeterFeatures */
/** @typedef {{sequence: number, time: string | null, position: Position | null}} ProofUpdate */
/** @typedef {{key_epoch: number, updates: ProofUpdate[]}} ProofDescription */

const REQUEST_TIMEOUT_MS = 5000;
const TOKEN_STORAGE_KEY = "firemesh-token";

export class ApiError extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`the node answered with HTTP status ${status}`);
    this.status = status;
  }
}

/** @param {string} token */
export function setToken(token) {
  storeValue("sessionStorage", TOKEN_STORAGE_KEY, token);
}

export function hasToken() {
  return loadValue("sessionStorage", TOKEN_STORAGE_KEY) !== null;
}

/** @param {string} path */
export async function fetchResponse(path) {
  const token = loadValue("sessionStorage", TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    headers: token === null ? {} : { authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new ApiError(response.status);
  return response;
}

/** @param {string} path */
export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}
