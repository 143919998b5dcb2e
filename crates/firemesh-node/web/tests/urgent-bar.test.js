// The bar of urgent messages, and what it leaves of a small phone, over edited answers.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";

import {
  DEVICES,
  closePages,
  createCrewAlert,
  isInView,
  launchBrowser,
  openEditedIncident,
  pressRowButton,
  saveScreenshot,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { Locator } from "playwright-core" */

const SMALL_PHONE = { ...DEVICES.phone, viewport: { width: 360, height: 640 } };
const OWN_ID = 0;
const SIGNATURE = { unit_id: 7, callsign: "Base", key_epoch: 0, trust: "trusted", time: "2027-08-11T15:00:00.000Z" };

const browser = await launchBrowser();
afterEach(async () => {
  await closePages(browser);
  stopServers();
});
after(() => browser.close());

/** @type {(text: string, fields?: object) => any} */
function createOrder(text, fields) {
  const receipts = { not_received: [], received: [OWN_ID], acknowledged: [] };
  return { id: text, signed_by: SIGNATURE, text, supersedes: null, superseded_by: null, ...receipts, ...fields };
}

/** @type {(text: string, unitId: number) => any} */
function createEmergency(text, unitId) {
  return { id: text, signed_by: { ...SIGNATURE, unit_id: unitId }, text, cancelled_by: null, acknowledged_by: [] };
}

/** @type {(id: string, kind: string, label: string, fields?: object) => any} */
function createZone(id, kind, label, fields) {
  const offset = { is_inside: false, distance_m: 120, bearing_deg: 90 };
  const properties = { kind, name: label, label, radius_m: 50, expiry_time: null, signed_by: SIGNATURE, ...offset };
  const geometry = { type: "Point", coordinates: [-121.2, 39.9] };
  return { id, geometry, properties: { ...properties, withdrawn_by: null, ...fields } };
}

/**
 * Returns whether the element is uncovered from its top to its bottom.
 * @param {Locator} locator
 */
function isWhollyInView(locator) {
  return locator.evaluate((element) => {
    const { x, width, top, bottom } = element.getBoundingClientRect();
    return [top + 1, bottom - 1].every((y) => element.contains(document.elementFromPoint(x + width / 2, y)));
  });
}

for (const [name, text, unitId] of /** @type {const} */ ([
  ["own", "Burnover, three injured", OWN_ID],
  ["other", "Burnover, three injured", 7],
  ["long", "Burnover at the ridge. ".repeat(8), 7],
]))
  test(`a small phone shows the ${name} emergency, an order and the map's controls beside four alerts`, async () => {
    const { page } = await openEditedIncident(
      browser,
      {
        messages: (messages) => {
          const orders = [createOrder("Withdraw to the meadow now"), createOrder("Hold the north flank")];
          Object.assign(messages, { has_command_role: true, orders, emergencies: [createEmergency(text, unitId)] });
        },
        alerts: (report) => (report.alerts = [10, 11, 12, 13].map((id) => createCrewAlert(id))),
      },
      SMALL_PHONE,
    );
    await waitForText(page, "#urgent-count", "3 urgent");
    await waitForText(page, "#scale", /^([1-5]?\d km|\d+ m)$/);
    await saveScreenshot(page, `small-phone-${name}`);
    const emergency = page.locator("#urgent li", { hasText: "Burnover" });
    const order = page.locator("#urgent li", { hasText: "Withdraw" });
    for (const part of await emergency.or(order).locator("b, button").or(page.locator("#controls button")).all())
      assert.ok(await isWhollyInView(part), String(part));
    for (const tab of await page.getByRole("tab").all()) assert.ok(await isInView(tab));
  });

test("no scroll position of the card shows an old position without its warning", async () => {
  let northDeg = 0;
  const { page } = await openEditedIncident(
    browser,
    {
      picture: ({ units }) => (units.find((/** @type {any} */ { id }) => id === OWN_ID).latitude_deg += northDeg),
      messages: (messages) => (messages.emergencies = [createEmergency("Burnover", OWN_ID)]),
      alerts: (report) => (report.alerts = [createCrewAlert(OWN_ID), createCrewAlert(OWN_ID, "inside_drop_zone")]),
    },
    SMALL_PHONE,
  );
  await page.locator("#show-own").dispatchEvent("click");
  await waitForText(page, "#readout-fields", /USNG10/);
  northDeg = 0.0042;
  await waitForText(page, "#readout-note", "from there");
  await saveScreenshot(page, "small-phone-old-position");
  const views = await page.locator("#unit-card").evaluate((card) => {
    const isVisible = (/** @type {Element} */ element, /** @type {number} */ fraction) => {
      const { right, top, height } = element.getBoundingClientRect();
      return element.contains(document.elementFromPoint(right - 10, top + height * fraction));
    };
    const note = /** @type {Element} */ (card.querySelector("#readout-note"));
    return Array.from({ length: 60 }, (_, step) => {
      card.scrollTop = step * 5;
      const hasPosition = [...card.querySelectorAll("#readout dd")].some((value) => isVisible(value, 0.25));
      return { hasPosition, hasWarning: isVisible(note, 0.1) && isVisible(note, 0.9) };
    });
  });
  assert.ok(views.some(({ hasPosition }) => hasPosition));
  assert.ok(views.every(({ hasPosition, hasWarning }) => hasWarning || !hasPosition));
});

test("a withdrawn safety zone, a spot fire and a stand-down each have a notice until it is dismissed", async () => {
  const [withdrawn_by, ownDuty] = [SIGNATURE, {}];
  const features = [createZone("a", "spot_fire", "Spot fire Road"), createZone("b", "safety_zone", "Safety zone Lake")];
  const { page } = await openEditedIncident(browser, {
    zones: (zones) => {
      zones.features = features;
      zones.withdrawn = [
        createZone("c", "safety_zone", "Safety zone Lake", { withdrawn_by }),
        ...["d", "e"].map((id) => createZone(id, "safety_zone", "Safety zone Meadow", { withdrawn_by })),
      ];
    },
    picture: ({ units }) =>
      Object.assign(
        units.find((/** @type {any} */ { id }) => id === OWN_ID),
        ownDuty,
      ),
  });
  Object.assign(ownDuty, { duty: "off_shift", duty_set_by: SIGNATURE });
  await waitForText(page, "#urgent li", "This unit is stood down");
  // A renewal withdraws the zone's earlier id, which is no news.
  assert.equal(await page.locator("#zone-list li", { hasText: "Withdrawn" }).count(), 1);
  for (const text of ["Safety zone Meadow, by Base", "Spot fire Road, from Base", "Off shift, by Base"]) {
    await waitForText(page, "#urgent li", text);
    assert.doesNotMatch(await page.innerText("#urgent"), /Lake/);
    await pressRowButton(page, `#urgent li:has-text("${text}")`, "Dismiss");
    await page.locator("#urgent li", { hasText: text }).waitFor({ state: "detached" });
  }
  features.push(createZone("f", "spot_fire", "Spot fire Ridge"));
  await page.reload();
  await waitForText(page, "#urgent li", "Spot fire Ridge");
  assert.doesNotMatch(await page.innerText("#urgent"), /Road|Meadow|Off shift/);
});

test("a failure leaves its row once the acknowledgement has taken effect", async () => {
  const emergency = createEmergency("Burnover", 7);
  const { page } = await openEditedIncident(browser, { messages: (messages) => (messages.emergencies = [emergency]) });
  await page.route("**/acknowledgement", (route) => route.abort());
  await pressRowButton(page, "#urgent", "Acknowledge");
  await waitForText(page, "#urgent li", "Not confirmed");
  emergency.acknowledged_by.push({ ...SIGNATURE, unit_id: OWN_ID });
  await waitForText(page, "#urgent li", "Acknowledged by");
  assert.doesNotMatch(await page.innerText("#urgent"), /Not confirmed/);
});

test("two replacements of one order each say so, and no override reverses a text", async () => {
  const orders = ["Go north", "Go \u202esouth"].map((text) => createOrder(text, { supersedes: "Stay" }));
  const { page } = await openEditedIncident(browser, { messages: (messages) => (messages.orders = orders) });
  assert.deepEqual(await page.locator("#urgent li p").allTextContents(), ["Go north", "Go south"]);
  assert.equal(await page.locator("#urgent li", { hasText: "Another order replaces the same one" }).count(), 2);
});
