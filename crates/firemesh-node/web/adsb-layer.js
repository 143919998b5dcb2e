// Aircraft that ADS-B reports. They are outlined and labelled, so that none passes for a unit that has signed.

import { formatAdsbName, formatAge } from "./format.js";
import { LABEL_FONT } from "./labels.js";
import { computeVelocity } from "./model.js";
import { SHAPE_PATHS, getColor } from "./symbols.js";
import { toWorldPoint } from "./viewport.js";

/** @import { Scene } from "./renderer.js" */
/** @import { Viewport } from "./viewport.js" */

const LABEL_OFFSET_PX = 15;

/** @type {(context: CanvasRenderingContext2D, viewport: Viewport, scene: Scene) => void} */
export function drawAdsbAircraft(context, viewport, { aircraft, alerts, units }) {
  const conflictAddresses = new Set(alerts.map((alert) => alert.adsb_aircraft?.address));
  context.setLineDash([]);
  context.font = LABEL_FONT;
  for (const track of aircraft) {
    const { x, y } = viewport.toScreen(toWorldPoint(track));
    const color = getColor(conflictAddresses.has(track.address) ? "danger" : "muted");
    Object.assign(context, { strokeStyle: color, fillStyle: color, lineWidth: 1.2 });
    context.save();
    context.translate(x, y);
    context.rotate(computeVelocity({ fix: track })?.course ?? 0);
    context.stroke(SHAPE_PATHS.aircraft);
    context.restore();
    const error = track.altitude_error_m > 0 ? ` ± ${track.altitude_error_m}` : "";
    const height = track.altitude_hae_m === null ? "height unknown" : `${track.altitude_hae_m}${error} m`;
    const reporter = units.get(track.reported_by);
    context.fillText(
      formatAdsbName(track, reporter?.shape === "own" ? null : reporter?.data.callsign),
      x + LABEL_OFFSET_PX,
      y - 7,
    );
    context.fillText(`${height}, ${formatAge(track.age_ms)}`, x + LABEL_OFFSET_PX, y + 7);
  }
}
