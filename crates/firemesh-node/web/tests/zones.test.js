// Each user's job with zones, on real nodes: command on a laptop, and a crew on a phone.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Fleet } from "./fleet.js";
import {
  DEVICES,
  MARKUP_CALLSIGN,
  findOnMap,
  isInView,
  launchBrowser,
  openMap,
  pressRowButton,
  saveScreenshot,
  waitForText,
} from "./support.js";

/** @import { Page } from "playwright-core" */

const browser = await launchBrowser();
const fleet = new Fleet("callsign,kind,role\nBase,crew,command\nEngine 7,crew,\n");
after(async () => {
  await browser.close();
  fleet.close();
});
const base = await fleet.startNode(0, 0);
const engine = await fleet.startNode(1, 1);
const { page: command, faults: commandFaults } = await openMap(browser, base.url);
const { page: crew, faults: crewFaults } = await openMap(browser, engine.url, DEVICES.phone);
for (const page of [command, crew]) await waitForText(page, "#summary", "2 of 2");

/** @param {Page} page */
function openZones(page) {
  return page.getByRole("tab", { name: "Zones" }).click();
}

/** @param {string} title */
async function startDrawing(title) {
  await openZones(command);
  await command.click("#new-zone");
  await command.getByLabel("Kind").selectOption(title);
  await command.click("#action-confirm");
  await waitForText(command, "#zone-editor-hint", title);
}

/** @type {(page: Page, fields: Record<string, string>) => Promise<void>} */
async function finishDrawing(page, fields) {
  await page.click("#zone-editor-done");
  for (const [label, value] of Object.entries(fields)) await page.locator("#action").getByLabel(label).fill(value);
  await page.click("#action-confirm");
  await page.locator("#zone-editor").waitFor({ state: "hidden" });
}

test("command marks a safety zone and a route, and the crew's card leads to them", async () => {
  await startDrawing("Safety zone");
  await command.click("#zone-editor-here");
  await finishDrawing(command, { Name: MARKUP_CALLSIGN, "Radius in metres": "353" });
  await startDrawing("Escape route");
  await command.click("#map", { position: { x: 300, y: 200 } });
  assert.ok(await command.isDisabled("#zone-editor-done"));
  await command.click("#map", { position: { x: 350, y: 500 } });
  await finishDrawing(command, { Name: "West" });

  await crew.click("#show-own");
  // The units are one minute of latitude apart.
  await waitForText(crew, "#unit-directions", `${MARKUP_CALLSIGN}: 1.5 km at 180° true (S)`);
  await waitForText(crew, "#unit-directions", /Escape routeWest: /);
  assert.ok(await isInView(crew.locator("#unit-directions dd").first()));
  assert.ok(await findOnMap(command, `Safety zone ${MARKUP_CALLSIGN}`));
  await saveScreenshot(crew, "zones-card");
});

test("a crew marks a spot fire on a phone, and can withdraw nothing else", async () => {
  await openZones(crew);
  assert.ok(await crew.isHidden("#new-zone"));
  await crew.tap("#new-spot-fire");
  await crew.tap("#map", { position: { x: 100, y: 100 } });
  await saveScreenshot(crew, "zones-phone-editor");
  await finishDrawing(crew, { Name: "below the road" });
  await waitForText(command, "#zone-list li", /Spot fire below the road.*Expires in 24\.0 h\. From Engine 7/);
  await pressRowButton(command, '#urgent li:has-text("Spot fire below the road, from Engine 7")', "Dismiss");
  await command.locator("#urgent li").waitFor({ state: "detached" });
  await waitForText(crew, "#zone-list li", "Spot fire");
  assert.equal(await crew.locator("#zone-list").getByRole("button", { name: "Withdraw" }).count(), 1);
  for (const tab of await crew.getByRole("tab").all()) assert.ok(await isInView(tab));
});

test("a drop zone around the crew alerts both, until command withdraws it", async () => {
  await startDrawing("Drop zone");
  const center = await findOnMap(command, "Engine 7 ");
  assert.ok(center);
  for (const [x, y] of [
    [-110, -45],
    [60, -45],
    [60, 45],
    [-110, 45],
    [-200, 200],
  ])
    await command.mouse.click(center.x + x, center.y + y);
  await command.click("#zone-editor-undo");
  await finishDrawing(command, { Name: "Tanker 12" });
  await waitForText(crew, "#alert-notice", "Inside drop zone");
  await waitForText(command, "#alert-list li", /Inside drop zoneEngine 7: Tanker 12 · nearest edge \d+\sm/);
  await saveScreenshot(command, "zones-command");
  await saveScreenshot(crew, "zones-phone-alert");

  const row = '#zone-list li:has-text("Tanker 12")';
  await pressRowButton(command, row, "Renew");
  await command.getByLabel("Expires in").selectOption("4 hours");
  await command.click("#action-confirm");
  await waitForText(command, row, "Expires in 4.0 h");
  assert.equal(await command.locator(row).count(), 1);
  await pressRowButton(command, row, "Withdraw");
  await command.click("#action-confirm");
  await waitForText(crew, "#zone-list li", "Withdrawn: Drop zone Tanker 12");
  await waitForText(command, "#alert-note", "No alerts.");
  assert.deepEqual([...commandFaults, ...crewFaults], []);
});
