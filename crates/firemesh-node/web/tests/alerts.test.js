// Acknowledgements follow the node's occurrences and escalations. The tests move the units of the made-up
// incident, and the node's own alert pass judges them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, afterEach, test } from "node:test";

import {
  DEVICES,
  SELECTION_RADIUS_PX,
  acknowledgeAlert,
  closePages,
  findOnMap,
  isInView,
  launchBrowser,
  openMap,
  saveScreenshot,
  searchUnits,
  selectUnit,
  sendCommand,
  startSyntheticMap,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

const PAIR = "Drone 10 and Drone 11";
/** The drones fly this far from the fire. */
const PAIR_EAST_M = 5000;

const browser = await launchBrowser();
/** @type {string[]} */
let faults = [];

after(() => browser.close());
afterEach(async () => {
  await closePages(browser);
  stopServers();
  assert.deepEqual(faults, []);
});

/** @param {BrowserContextOptions} options */
async function openIncident(options = {}) {
  const { child, url } = await startSyntheticMap(16);
  const map = await openMap(browser, url, options);
  faults = map.faults;
  await waitForText(map.page, "#summary", "of 16");
  /**
   * Resolves once the node has judged the new position.
   * @type {(unit: number, east_m: number, fields?: object) => Promise<unknown>}
   */
  const moveUnit = async (unit, east_m, fields = {}) => {
    await sendCommand(child, { report: { unit, east_m, ...fields } });
    return (await fetch(`${url}v1/alerts`)).json();
  };
  return { page: map.page, child, url, moveUnit };
}

/**
 * Waits until the alert's row shows `details`, and returns whether it is acknowledged.
 * @type {(page: Page, callsigns: string, details: RegExp) => Promise<boolean>}
 */
async function isAcknowledgedAt(page, callsigns, details) {
  const row = page.locator("#alert-list li", { hasText: callsigns }).filter({ hasText: details });
  return (await row.getByLabel("Acknowledge").getAttribute("aria-pressed")) === "true";
}

/** @type {(page: Page, action: () => Promise<unknown>) => Promise<void>} */
async function runWhileOffline(page, action) {
  await page.context().setOffline(true);
  await waitForText(page, "#banner", "not answering");
  await action();
  await page.context().setOffline(false);
  await page.locator("#banner").waitFor({ state: "hidden" });
}

test("a conflict that eases and closes in again while the page is offline is not acknowledged", async () => {
  const { page, moveUnit } = await openIncident();
  await moveUnit(10, PAIR_EAST_M);
  await moveUnit(11, PAIR_EAST_M + 50, { east_mps: -10 });
  await acknowledgeAlert(page, PAIR);
  await runWhileOffline(page, async () => {});
  assert.equal(await isAcknowledgedAt(page, PAIR, /: [0-2]\sm apart/), true);
  await runWhileOffline(page, async () => {
    await moveUnit(11, PAIR_EAST_M + 57);
    await moveUnit(11, PAIR_EAST_M + 50, { east_mps: -10 });
  });
  assert.equal(await isAcknowledgedAt(page, PAIR, /: [0-2]\sm apart/), false);
});

test("a collision course of two drones that were acknowledged as parked is not acknowledged", async () => {
  const { page, moveUnit } = await openIncident();
  await moveUnit(10, PAIR_EAST_M);
  await moveUnit(11, PAIR_EAST_M + 8);
  await acknowledgeAlert(page, PAIR);
  await moveUnit(11, PAIR_EAST_M + 8, { east_mps: -2 });
  assert.equal(await isAcknowledgedAt(page, PAIR, /: [0-2]\sm apart/), false);
});

test("a crew that goes from 9 m to 787 m inside burned ground is not acknowledged", async () => {
  const { page, moveUnit } = await openIncident();
  await moveUnit(15, -9);
  await acknowledgeAlert(page, "Crew 15");
  await moveUnit(15, -20);
  assert.equal(await isAcknowledgedAt(page, "Crew 15", /edge (1[3-9]|2\d)\sm/), true);
  await moveUnit(15, -787);
  assert.equal(await isAcknowledgedAt(page, "Crew 15", /edge \d{3}\sm/), false);
});

test("an acknowledgement does not cover an alert of the node's next boot", async () => {
  const { page, child, url } = await openIncident();
  await acknowledgeAlert(page, "Crew 6: its key");
  await runWhileOffline(page, async () => {
    child.kill("SIGKILL");
    await once(child, "close");
    await startSyntheticMap(16, "", new URL(url).host);
  });
  assert.equal(await isAcknowledgedAt(page, "Crew 6", /its key/), false);
});

test("on a phone, a new danger is named over an open card, and a tap leads to it", async () => {
  const { page, moveUnit } = await openIncident(DEVICES.phone);
  const notice = page.locator("#alert-notice", { hasText: "Crew 15" });
  await selectUnit(page, "Crew 0");
  // The followed unit is at the top of the map, where the notice will be.
  await page.mouse.move(100, 300);
  await page.mouse.down();
  await page.mouse.move(100, 175);
  await page.mouse.up();
  await page.tap("#unit-follow");
  await moveUnit(15, -300);
  await waitForText(page, "#alert-notice", /Inside burned ground.*Crew 15: nearest edge/);
  assert.ok(await isInView(page.locator("#alert-notice-open")));
  assert.equal(await page.isVisible("#unit-card"), true);
  assert.ok(await findOnMap(page, SELECTION_RADIUS_PX), "the notice covers the selected unit");
  await saveScreenshot(page, "phone-notice");

  // A dismissal keeps the card, and does not cover an escalation.
  await page.tap("#alert-notice-dismiss");
  assert.deepEqual([await notice.isVisible(), await page.isVisible("#unit-card")], [false, true]);
  await moveUnit(15, -2000);
  await page.locator("#alert-notice-open", { hasText: "Crew 15" }).tap();
  assert.ok(await isInView(page.locator("#alert-list li", { hasText: "Crew 15" })));
  assert.equal(await notice.isVisible(), false);
});

/** Serves a proof whose positions lie kilometres from every unit. */
async function openMarkedUnit() {
  const incident = await openIncident(DEVICES.phone);
  const updates = [0, 1].map((index) => ({
    sequence: 10,
    time: "2027-08-11T15:00:00.000Z",
    position: { latitude_deg: 39.9 + index / 1000, longitude_deg: -121.2 },
  }));
  await incident.page.route("**/proof.json", (route) => route.fulfill({ json: { key_epoch: 0, updates } }));
  return incident;
}

/** @param {Page} page */
async function assertCardLeadsToUnit(page) {
  await page.waitForSelector("#proof-fields dd", { state: "attached" });
  assert.ok(await findOnMap(page, SELECTION_RADIUS_PX), "the unit is not on the map");
  assert.ok(await isInView(page.locator("#readout-fields dd").first()), "the unit's coordinates are not in view");
}

test("a tap on a marked unit's alert leads to the unit, and a button to its proof", async () => {
  const { page } = await openMarkedUnit();
  await page.locator("#alert-list").getByText("Crew 6: its key").tap();
  await assertCardLeadsToUnit(page);
  await saveScreenshot(page, "phone-marked");
  assert.match(await page.innerText("#proof"), /the key is lying/);
  await page.tap("#proof-show");
  for (const label of "AB") assert.ok(await findOnMap(page, label), label);
});

test("after a rotation, a card leads to the unit and does not accuse its new key", async () => {
  const { page, moveUnit } = await openMarkedUnit();
  await moveUnit(6, 500, { key_epoch: 1 });
  await page.locator("#alert-list li", { hasText: "Crew 6" }).first().waitFor({ state: "detached" });
  await selectUnit(page, "Crew 6");
  await assertCardLeadsToUnit(page);
  await saveScreenshot(page, "phone-rotated");
  assert.doesNotMatch(await page.innerText("#unit-card"), /lying|Update A/);
  await page.tap("#proof-title");
  assert.match(await page.innerText("#proof"), /replaced key epoch 0[^]*another key, which is not marked[^]*Update A/);
  assert.doesNotMatch(await page.innerText("#proof"), /lying/);
  await page.locator("#proof-download").scrollIntoViewIfNeeded();
  await saveScreenshot(page, "phone-old-proof");
});

test("a revoked crew's later report raises an alert at its own position, beside the entry", async () => {
  const { page, child } = await openIncident(DEVICES.phone);
  for (const east_m of [-300, 3000]) {
    await sendCommand(child, { retired_key_report: { unit: 7, east_m } });
    await page.locator("#alert-list .row-text", { hasText: /Inside burned.*Crew 7.*unconfirmed report/ }).waitFor();
  }
  await page.locator("#alert-list .row-text", { hasText: /Inside burned.*Crew 7/ }).tap();
  await waitForText(page, "#unit-warning", "retired key");
  await waitForText(page, "#unit-directions", /Later report39°\s54\.000′\sN\s121°\s05\.2\d\d′\sW/);
  assert.ok(await findOnMap(page, "?"), "the report is not on the map");
  assert.ok(await findOnMap(page, SELECTION_RADIUS_PX), "the entry is not on the map");
  await saveScreenshot(page, "phone-report");
});

test("a report that arrives after the tap comes into view, and stays there under a notice", async () => {
  const { page, child, moveUnit } = await openIncident(DEVICES.phone);
  await selectUnit(page, "Crew 7");
  await sendCommand(child, { retired_key_report: { unit: 7, east_m: -300 } });
  await waitForText(page, "#unit-directions", "Later report");
  await page.tap("#alert-notice-dismiss");
  assert.ok(await findOnMap(page, "?"), "the late report is not on the map");
  await moveUnit(15, -300);
  await waitForText(page, "#alert-notice", "Crew 15");
  assert.ok(await findOnMap(page, "?"), "the notice has displaced the report");
  assert.ok(await findOnMap(page, SELECTION_RADIUS_PX), "the notice covers the entry");
});

test("a live crew in burned ground heads the roll call, and one near it precedes the healthy", async () => {
  const { page, moveUnit } = await openIncident();
  await moveUnit(15, 30);
  await searchUnits(page, "near");
  await waitForText(page, ".unit-row", "Crew 15");
  await searchUnits(page, "crew");
  const callsigns = await page.locator(".unit-row b").allTextContents();
  assert.equal(callsigns[0], "Crew 14");
  assert.ok(
    callsigns.includes("Crew 15") && callsigns.indexOf("Crew 15") < callsigns.indexOf("Crew 0"),
    `${callsigns}`,
  );
});

test("a unit that is heard without a fix does not count as never heard", async () => {
  const { page, child } = await openIncident();
  // Crew 9 has signed updates without a position.
  assert.match(await page.innerText("#alert-note"), /Never heard, .*: 1 unit\. Heard without a position, .*: 1 unit\./);
  await sendCommand(child, { no_time_notice: 8 });
  await waitForText(page, "#alert-note", /Heard without a position, .*: 2 units\./);
  assert.doesNotMatch(await page.innerText("#alert-note"), /Never heard/);
  await waitForText(page, ".unit-row", /Crew 8.*No fix/);
});
