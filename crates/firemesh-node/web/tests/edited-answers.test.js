// An acknowledgement, a label, a click and a proof belong to what they appear to. Each test edits
// the answers of the made-up incident.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";

import {
  acknowledgeAlert,
  closePages,
  createAlert,
  createCrewAlert,
  launchBrowser,
  openEditedIncident,
  searchUnits,
  selectUnit,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { Page } from "playwright-core" */

const browser = await launchBrowser();
/** @type {string[]} */
let faults = [];

after(() => browser.close());
afterEach(async () => {
  await closePages(browser);
  stopServers();
  assert.deepEqual(faults, []);
});

/** @param {Parameters<typeof openEditedIncident>[1]} editors */
async function openIncident(editors) {
  const map = await openEditedIncident(browser, editors);
  faults = map.faults;
  return map;
}

/** @param {object[]} alerts The test may change them. */
function openAlerts(alerts) {
  return openIncident({ alerts: (report) => (report.alerts = alerts) });
}

/** @param {object} fields */
function createConflict(fields) {
  return createAlert(1, { kind: "drone_conflict", time_to_closest_s: 0, horizontal_m: 55, vertical_m: 0, ...fields });
}

/** @type {(page: Page, text: string) => Promise<unknown>} */
function waitForVisibleAlert(page, text) {
  return page.waitForFunction((text) => {
    const row = [...document.querySelectorAll("#alert-list li")].find((row) => row.textContent.includes(text));
    const { x, y, width, height } = row?.getBoundingClientRect() ?? new DOMRect();
    return row?.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  }, text);
}

test("an acknowledgement holds across a gap in polling, and ends with the node's next escalation", async () => {
  const alerts = [createCrewAlert(20), { ...createCrewAlert(21), raised_time: null }];
  const { page, child } = await openAlerts(alerts);
  for (const text of ["Unit 20.", "Unit 21."]) await acknowledgeAlert(page, text);
  child.kill("SIGSTOP");
  await waitForText(page, "#banner", "not answering");
  alerts[0].escalation_count += 1;
  child.kill("SIGCONT");
  await page.locator("#banner").waitFor({ state: "hidden" });
  await page.locator("#alert-list li", { hasText: /acknowledged.*Unit 20/ }).waitFor({ state: "detached" });
  assert.equal(await page.locator("#alert-list li", { hasText: /acknowledged.*Unit 21/ }).count(), 1);
});

test("an acknowledgement does not cover the next occurrence, although the tab never saw the alert end", async () => {
  const alerts = [createConflict({}), createCrewAlert(20)];
  const { page } = await openAlerts(alerts);
  for (const text of ["Unit 1.", "Unit 20."]) await acknowledgeAlert(page, text);
  const acknowledged = page.locator("#alert-list li", { hasText: "acknowledged" });
  await acknowledged.nth(1).waitFor();
  for (const alert of alerts) alert.occurrence_id += "-next";
  await acknowledged.first().waitFor({ state: "detached" });
  assert.equal(await page.locator("#alert-list li").count(), 2);
});

test("an acknowledgement does not scroll the list, and a new alert of any urgency comes into view", async () => {
  const alerts = Array.from({ length: 12 }, (_, index) => createCrewAlert(20 + index, "inside_burned_ground"));
  const { page } = await openAlerts(alerts);
  const scroller = page.locator("#alerts .scroller");
  await scroller.evaluate((element) => element.scrollTo(0, 20));
  await acknowledgeAlert(page, "Unit 20.");
  await waitForText(page, "#alert-list li:last-child", "Unit 20.");
  assert.ok((await scroller.evaluate((element) => element.scrollTop)) <= 20);

  alerts.push(createCrewAlert(40));
  await waitForVisibleAlert(page, "Unit 40.");
  await scroller.evaluate((element) => element.scrollTo(0, element.scrollHeight));
  alerts.unshift(createCrewAlert(41, "inside_burned_ground"));
  await waitForVisibleAlert(page, "Unit 41.");
  // The less urgent alert then yields to the older ones.
  await waitForText(page, "#alert-list li:nth-last-child(2)", "Unit 40.");
});

test("a series of new minor alerts leaves an unacknowledged danger in view", async () => {
  const alerts = [createCrewAlert(19, "inside_burned_ground")];
  const { page } = await openAlerts(alerts);
  for (const firstId of [20, 30, 40]) {
    alerts.push(...Array.from({ length: 10 }, (_, index) => createCrewAlert(firstId + index)));
    await waitForText(page, "#alert-list li", `Unit ${firstId}.`);
    assert.match(await page.innerText("#alert-list li:first-child"), /Unit 19\./);
    await waitForVisibleAlert(page, "Unit 19.");
  }
});

test("a conflict's distance includes the difference in height", async () => {
  const { page } = await openAlerts([createConflict({ horizontal_m: 3, vertical_m: 25 })]);
  assert.match(await page.innerText("#alert-list li"), /: 25\sm apart/);
});

test("the ages of alerts grow while the node does not answer", async () => {
  const overdue = createAlert(3, { kind: "overdue", age_ms: 35_000 });
  const { page, child } = await openAlerts([createConflict({}), overdue]);
  child.kill("SIGSTOP");
  await waitForText(page, "#alert-list li", /no position for [4-9]\d\ss/);
  await waitForText(page, "#alert-list li", /55\sm apart [\d.]+\ss ago · position [\d.]+\ss old/);
});

test("a node with a position source has a banner in every state in which it does not report", async () => {
  const changes = { signing: "signing", source: /** @type {object | null} */ ({ name: "gpsd", state: "fix" }) };
  const { page } = await openIncident({
    status: (status) => ([status.mesh.signing, status.position_source] = [changes.signing, changes.source]),
  });
  for (const [signing, cause] of Object.entries({
    waiting_for_counter: "its disk",
    waiting_for_time: "its receiver's time",
    waiting_for_hop_key: "hop key",
    storage_failed: "cannot save",
    key_retired: "replaced or revoked",
  })) {
    changes.signing = signing;
    await waitForText(page, "#banner", new RegExp(`not reporting.*${cause}`));
  }
  Object.assign(changes, { signing: "waiting_for_time", source: null });
  await page.locator("#banner").waitFor({ state: "hidden" });
});

/**
 * Returns the centres of the next frame's symbols and of its labels' boxes, by callsign.
 * @param {Page} page
 * @returns {Promise<{symbolXs: number[], labelXs: Record<string, number>}>}
 */
function recordFrame(page) {
  return page.evaluate(
    () =>
      new Promise((resolve) => {
        const context = /** @type {any} */ (/** @type {any} */ (document.getElementById("map")).getContext("2d"));
        const frame = { symbolXs: /** @type {number[]} */ ([]), labelXs: /** @type {any} */ ({}) };
        context.fillText = (/** @type {string} */ text, /** @type {number} */ x) => (frame.labelXs[text.trim()] = x);
        context.drawImage = () => {
          frame.symbolXs.push(context.getTransform().e);
          queueMicrotask(() => resolve(structuredClone(frame)));
        };
      }),
  );
}

/** @type {(picture: any, eastOffsetsM: Record<number, number>) => void} */
function placeUnitsInLine(picture, eastOffsetsM) {
  for (const unit of picture.units) {
    const eastM = eastOffsetsM[unit.id];
    if (eastM !== undefined) Object.assign(unit, { latitude_deg: 41, longitude_deg: -121 + eastM / 83_900 });
  }
}

for (const distanceM of [4, 16, 30]) {
  test(`two drones ${distanceM} m apart have their labels on their own sides`, async () => {
    const { page } = await openIncident({
      alerts: (report) => (report.alerts = [createConflict({ unit_ids: [1, 2] })]),
      picture: (picture) => placeUnitsInLine(picture, { 1: 0, 2: distanceM }),
    });
    await page.click("#alert-list .row-text");
    const { symbolXs, labelXs } = await recordFrame(page);
    assert.equal(symbolXs.length, 2);
    assert.ok(labelXs["Drone 1"] < labelXs["Drone 2"], JSON.stringify(labelXs));
  });
}

test("a stale unit inside a crowd keeps its label", async () => {
  const { page } = await openIncident({
    alerts: (report) => (report.alerts = []),
    picture: (picture) => {
      picture.stale_after_ms = 600_000;
      placeUnitsInLine(picture, { 3: 0 });
      // These live units surround it at 20 m.
      for (const unit of picture.units.filter((/** @type {any} */ { id }) => id >= 40)) {
        const angle = (unit.id * Math.PI) / 10;
        unit.latitude_deg = 41 + (20 * Math.cos(angle)) / 111_200;
        unit.longitude_deg = -121 + (20 * Math.sin(angle)) / 83_900;
      }
    },
  });
  await selectUnit(page, "Crew 3");
  assert.ok("Crew 3" in (await recordFrame(page)).labelXs);
});

test("a click on coincident symbols selects the one on top", async () => {
  // The untrusted Crew 6 is drawn over the stale Crew 3.
  const { page } = await openIncident({ picture: (picture) => placeUnitsInLine(picture, { 3: 0, 6: 0 }) });
  await selectUnit(page, "Crew 3");
  await page.click("#unit-close");
  const { symbolXs } = await recordFrame(page);
  const map = await page.locator("#map").boundingBox();
  await page.click("#map", { position: { x: symbolXs[0], y: Number(map?.height) / 2 } });
  assert.equal(await page.innerText("#unit-callsign"), "Crew 6");
});

test("a click beside two symbols that almost coincide selects the one on top", async () => {
  const { page } = await openIncident({ picture: (picture) => placeUnitsInLine(picture, { 3: 0, 6: 0.3 }) });
  await selectUnit(page, "Crew 3");
  for (const offsetPx of [-8, -3, 3, 8]) {
    await page.click("#unit-close");
    const { symbolXs } = await recordFrame(page);
    const separationPx = symbolXs[1] - symbolXs[0];
    assert.ok(separationPx > 0 && separationPx < 2, String(symbolXs));
    const map = await page.locator("#map").boundingBox();
    await page.click("#map", { position: { x: symbolXs[1] + offsetPx, y: Number(map?.height) / 2 } });
    assert.equal(await page.innerText("#unit-callsign"), "Crew 6", `${offsetPx} px`);
  }
});

test("untrusted units that keep reporting are listed by callsign", async () => {
  const { page } = await openIncident({
    picture: (picture) => {
      picture.stale_after_ms = 600_000;
      for (const unit of picture.units)
        if ([23, 24, 25].includes(unit.id)) Object.assign(unit, { condition: "untrusted", age_ms: unit.id * 10 });
    },
  });
  await searchUnits(page, "untrusted");
  assert.deepEqual(
    await page.locator(".unit-row b").allTextContents(),
    [6, 23, 24, 25].map((id) => `Crew ${id}`),
  );
});

test("a click selects the unit that was pressed, although its row has moved", async () => {
  const agesMs = /** @type {Record<number, number>} */ ({ 23: 900_000, 24: 800_000 });
  const { page } = await openIncident({
    picture: (picture) => {
      for (const unit of picture.units)
        if (agesMs[unit.id]) Object.assign(unit, { condition: "untrusted", age_ms: agesMs[unit.id] });
    },
  });
  await searchUnits(page, "untrusted");
  await page.locator(".unit-row", { hasText: "Crew 23" }).hover();
  await page.mouse.down();
  agesMs[23] = 700_000;
  await waitForText(page, ".unit-row:first-child", "Crew 24");
  await page.mouse.up();
  assert.equal(await page.textContent("#unit-callsign"), "Crew 23");
});

test("the card saves the proof that it shows, and follows a newer mark", async () => {
  const markedKeys = [{ unit: 6, epoch: 0 }];
  const { page } = await openIncident({ status: (status) => (status.marked_keys = markedKeys) });
  const update = { sequence: 10, time: null, position: null };
  await page.route("**/proof.json", (route) =>
    route.fulfill({ json: { key_epoch: markedKeys.length - 1, updates: [update, update] } }),
  );
  await selectUnit(page, "Crew 6");
  for (const epoch of [0, 1]) {
    markedKeys[epoch] = { unit: 6, epoch };
    await waitForText(page, "#proof-title", `key epoch ${epoch}`);
    const [request] = await Promise.all([page.waitForRequest(/\/proof(\?|$)/), page.click("#proof-download")]);
    assert.equal(new URL(request.url()).searchParams.get("key_epoch"), String(epoch));
  }
});

test("the map starts and keeps an acknowledgement in a browser that blocks storage", async () => {
  const { page } = await openAlerts([createCrewAlert(3)]);
  await page.addInitScript(() => {
    const get = () => {
      throw new DOMException("Access is denied for this document.", "SecurityError");
    };
    for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { get });
  });
  await page.reload();
  await waitForText(page, "#summary", "of 60");
  await page.click("#theme");
  await acknowledgeAlert(page, "Unit 3.");
});

test("the health panel names the problems of the source and of an output", async () => {
  const source = { name: "nmea", state: "no_data", problem: "<b>no data</b>", unsigned_position: null };
  const outputs = [{ name: "mavlink", problem: "no such file" }];
  const { page } = await openIncident({
    status: (status) => Object.assign(status, { position_source: source, outputs }),
  });
  await page.click("[aria-controls=health]");
  await waitForText(page, "#health-fields", /nmea: <b>no data<\/b>.*mavlink: no such file/s);
});

test("the own unit is at its receiver's position while the node cannot sign", async () => {
  const nulls = { altitude_hae_m: null, velocity_north_mps: null, velocity_east_mps: null, climb_mps: null };
  const position = { fix_time: "2027-01-01T00:00:00.000Z", age_ms: 0, latitude_deg: 12.34567, longitude_deg: 7.5 };
  const source = { name: "nmea", state: "fix", unsigned_position: { ...position, ...nulls } };
  const { page } = await openIncident({ status: (status) => (status.position_source = source) });
  await page.click("#show-own");
  await waitForText(page, "#unit-subtitle", "Unsigned position");
  await waitForText(page, "#readout", /12°\s20\.740′\sN/);
});

test("a viewer has no fault while one hub is connected, and a banner once none is", async () => {
  /** @type {{address: string, problem: string | null}[]} */
  const hubs = [
    { address: "east:7700", problem: "timed out" },
    { address: "west:7700", problem: null },
  ];
  const { page } = await openIncident({
    status: (status) => {
      Object.assign(status.mesh, { signing: "viewer", backhaul: { hubs, peers: [] } });
      status.position_source = { name: "nmea", state: "fix", problem: null, unsigned_position: null };
    },
  });
  await page.getByRole("tab", { name: "Mesh health" }).click();
  await waitForText(page, "#health", "Hubeast:7700: timed outHubwest:7700: connected");
  assert.equal(await page.locator("#banner").isVisible(), false);
  hubs[1].problem = "refused";
  await waitForText(page, "#banner", "No backhaul");
});

test("an order whose replacement cannot be delivered is urgent until a later order", async () => {
  /** @type {object[]} */
  const laterOrders = [];
  const { page } = await openIncident({
    messages: (messages) => {
      const signed_by = { unit_id: 1, callsign: "Base", key_epoch: 0, trust: "revoked", time: null };
      const receipts = { not_received: [], received: [], acknowledged: [messages.own_id] };
      const order = { id: "a", signed_by, text: "Go", supersedes: null, superseded_by: "b", ...receipts };
      messages.orders = [...laterOrders.map((fields) => ({ ...order, ...fields })), order];
    },
  });
  await waitForText(page, "#urgent li", /Replaced order.*Go.*no longer applies/);
  laterOrders.push({ id: "c", superseded_by: null });
  await page.locator("#urgent li", { hasText: "no longer applies" }).waitFor({ state: "detached" });
  const disputed_by = { unit_id: 2, callsign: "Engine 7", key_epoch: 0, trust: "trusted", time: null };
  laterOrders.unshift({ id: "d", superseded_by: null, disputed_by });
  await waitForText(page, "#urgent li", /May no longer apply, says Engine 7/);
});
