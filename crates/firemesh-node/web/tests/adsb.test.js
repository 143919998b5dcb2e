// An aircraft that only an ADS-B receiver reports, on the map of a real node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { after, test } from "node:test";

import { Fleet } from "./fleet.js";
import { findOnMap, launchBrowser, openMap, saveScreenshot, waitForText } from "./support.js";

const TRACK_LINE = "MSG,3,1,1,A1B2C3,1,,,,,N123,4200,100,90,39.914,-121.21,0,,,,,0\r\n";

const browser = await launchBrowser();
const fleet = new Fleet("callsign,kind\nBase,crew\nHawk,drone\n");
const receiver = createServer().listen(0, "127.0.0.1");
await once(receiver, "listening");
after(async () => {
  await browser.close();
  fleet.close();
  receiver.close();
});

test("an aircraft is drawn as unverified, and alerts on a drone that has no receiver", async () => {
  const connection = once(receiver, "connection");
  const { port } = /** @type {import("node:net").AddressInfo} */ (receiver.address());
  const base = await fleet.startNode(0, 0, `adsb.link = 'tcp:127.0.0.1:${port}'`);
  const hawk = await fleet.startNode(1, 1);
  const { page, faults } = await openMap(browser, base.url);
  await waitForText(page, "#summary", "2 of 2");
  const [socket] = await connection;
  socket.end(TRACK_LINE);
  await waitForText(page, "#alert-list li", /Aircraft conflictHawk: N123 \(ADS-B, unverified\) · \d+\sm apart/);
  assert.ok(await findOnMap(page, "N123 (ADS-B, unverified)"));
  // The southernmost unit is clear of the legend.
  const [label, legend] = [await findOnMap(page, "Base (this unit) "), await page.locator("#legend").boundingBox()];
  assert.ok(label && legend && label.y < legend.y - 30);
  await saveScreenshot(page, "adsb");
  const { page: pilot, faults: pilotFaults } = await openMap(browser, hawk.url);
  receiver.on("connection", (socket) => socket.end(TRACK_LINE));
  await waitForText(pilot, "#alert-list li", "Hawk: N123 (ADS-B via Base, unverified)");
  assert.ok(await findOnMap(pilot, "N123 (ADS-B via Base, unverified)"));
  assert.deepEqual([...faults, ...pilotFaults], []);
});
