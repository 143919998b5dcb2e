// Rows stay under the finger that aims at them. The page's monotonic clock moves only when a test advances it.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";

import {
  DEVICES,
  closePages,
  createCrewAlert,
  launchBrowser,
  listAcknowledgedUnits,
  openEditedIncident,
  saveScreenshot,
  searchUnits,
  stopMonotonicClock,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { Locator } from "playwright-core" */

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
async function openWithManualClock(editors) {
  let changeCount = 0;
  const numberStatus = (/** @type {any} */ status) => (status.callsign = `#${changeCount}.`);
  const map = await openEditedIncident(browser, { ...editors, status: numberStatus }, DEVICES.phone);
  const { page } = map;
  faults = map.faults;
  const advanceClock = await stopMonotonicClock(page);
  /** Resolves once the page shows answers that it has requested after the call. */
  const waitForAnswers = async () => {
    // The first numbered status may accompany older answers of the other endpoints.
    for (let round = 0; round < 2; round++) {
      const text = `#${++changeCount}.`;
      await page.waitForFunction((text) => document.getElementById("node-name")?.textContent.includes(text), text);
    }
  };
  return { page, waitForAnswers, advanceClock };
}

/** @param {Locator} locator */
async function findCenter(locator) {
  const box = await locator.boundingBox();
  assert.ok(box);
  return /** @type {const} */ ([box.x + box.width / 2, box.y + box.height / 2]);
}

test("each tap of a series acknowledges its alert, while others end, grow and are raised", async () => {
  const alerts = Array.from({ length: 12 }, (_, index) => createCrewAlert(20 + index));
  const { page, waitForAnswers, advanceClock } = await openWithManualClock({
    alerts: (report) => Object.assign(report, { alerts, incomplete_reasons: [] }),
  });
  const targets = [];
  for (const id of [20, 23, 24])
    targets.push(
      await findCenter(page.locator("#alert-list li", { hasText: `Unit ${id}.` }).getByLabel("Acknowledge")),
    );
  await page.touchscreen.tap(...targets[0]);

  for (const alert of alerts) Object.assign(alert, { trust: "revoked", position_age_ms: 50_000 });
  alerts.splice(1, 1);
  await advanceClock(2000);
  await waitForAnswers();
  await page.touchscreen.tap(...targets[1]);

  alerts.unshift(createCrewAlert(40, "inside_burned_ground"));
  await advanceClock(2000);
  await waitForAnswers();
  await page.touchscreen.tap(...targets[2]);
  assert.deepEqual(await listAcknowledgedUnits(page), [20, 23, 24]);
  // The list's hold delays no news of a danger.
  assert.match(await page.innerText("#alert-notice"), /Inside burned ground\s+Unit 40\./);
  assert.match(await page.innerText("#alert-list li:nth-child(2)"), /ended\s+Unit 21\./);
  await saveScreenshot(page, "phone-held-list");

  await advanceClock(3000);
  await waitForText(page, "#alert-list li:first-child", "Unit 40.");
  assert.equal(await page.locator("#alert-list li").count(), 12);
  assert.equal(await page.isVisible("#alert-notice"), false);
});

test("an untouched list moves once in 5 s, and at once for a more urgent kind", async () => {
  const alerts = [20, 21, 22].map((id) => createCrewAlert(id));
  const { page, waitForAnswers, advanceClock } = await openWithManualClock({
    alerts: (report) => (report.alerts = alerts),
  });
  const firstIds = [];
  for (const [index, kind] of ["near", "near", "near", "near", "inside"].entries()) {
    await advanceClock(2000);
    await waitForAnswers();
    alerts.unshift(createCrewAlert(30 + index, `${kind}_burned_ground`));
    await waitForAnswers();
    firstIds.push(Number((await page.innerText("#alert-list li:first-child")).match(/Unit (\d+)/)?.[1]));
  }
  assert.deepEqual(firstIds, [30, 30, 30, 32, 34]);
});

test("the roll call keeps its order while it is touched", async () => {
  const agesMs = /** @type {Record<number, number>} */ ({ 23: 900_000, 24: 800_000 });
  const { page, waitForAnswers, advanceClock } = await openWithManualClock({
    picture: (picture) => {
      for (const unit of picture.units)
        if (agesMs[unit.id]) Object.assign(unit, { condition: "untrusted", age_ms: agesMs[unit.id] });
    },
  });
  await searchUnits(page, "untrusted");
  await page.locator("#roll-call-scroller").dispatchEvent("touchmove");
  agesMs[23] = 700_000;
  await waitForAnswers();
  assert.match(await page.innerText(".unit-row:first-child"), /Crew 23[^]*12 min/);
  await advanceClock(3000);
  await waitForText(page, ".unit-row:first-child", "Crew 24");
});
