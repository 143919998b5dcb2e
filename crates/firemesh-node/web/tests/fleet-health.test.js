// The health reports of real nodes, in the list and on the map.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { after, test } from "node:test";

import { Fleet } from "./fleet.js";
import {
  MARKUP_CALLSIGN,
  findOnMap,
  launchBrowser,
  openEditedIncident,
  openMap,
  saveScreenshot,
  waitForText,
} from "./support.js";

const THIN_RADIUS_PX = 28;

const browser = await launchBrowser();
const fleet = new Fleet("callsign,kind\nBase,crew\nHawk,crew\n");
after(async () => {
  await browser.close();
  fleet.close();
});

test("another unit's battery and thin coverage are shown, and age when it stops", async () => {
  const battery = `${fleet.directory}/power_supply/BAT0`;
  mkdirSync(battery, { recursive: true });
  writeFileSync(`${battery}/type`, "Battery\n");
  writeFileSync(`${battery}/capacity`, "12\n");
  const base = await fleet.startNode(0, 0);
  const hawk = await fleet.startNode(1, 1, "power_supply_directory = '../power_supply'");
  const { page, faults } = await openMap(browser, base.url);
  await page.getByRole("tab", { name: "Mesh health" }).click();
  await waitForText(page, "#fleet-fields div", /^Hawkone neighbour, battery 12% \([\d.]+ s ago\)$/);
  await page.getByLabel("Show radio coverage").click();
  assert.ok(await findOnMap(page, THIN_RADIUS_PX));
  hawk.child.kill("SIGKILL");
  await waitForText(page, "#fleet-fields div", /^Hawk.*battery 12% \(1\d s ago\)$/);
  assert.deepEqual(faults, []);
});

test("the layer labels a unit without a standby, and a callsign stays text", async () => {
  const report = { age_ms: null, version: "0.3.0", neighbour_count: 9, loss_percent: 75, battery_percent: null };
  const { page, faults } = await openEditedIncident(browser, {
    fleet: ({ units }) => {
      Object.assign(units[10], { report, dependent_count: 7, warnings: ["no_standby"] });
      Object.assign(units[13], { report, warnings: ["high_loss"] });
    },
  });
  await page.getByLabel("Show radio coverage").click();
  assert.ok(await findOnMap(page, "no standby, cuts off 7 (age unknown)"));
  await page.getByRole("tab", { name: "Mesh health" }).click();
  await waitForText(page, "#fleet-fields div", `${MARKUP_CALLSIGN}75% loss`);
  await saveScreenshot(page, "fleet-health");
  assert.deepEqual(faults, []);
});
