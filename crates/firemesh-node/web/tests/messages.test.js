// Each user's job with emergencies, duty states, orders and texts, on real nodes: a crew on a phone, and command.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";

import { Fleet } from "./fleet.js";
import {
  DEVICES,
  MARKUP_CALLSIGN,
  isInView,
  launchBrowser,
  openMap,
  pressRowButton,
  saveScreenshot,
  searchUnits,
  selectUnit,
  waitForText,
} from "./support.js";

/** @import { Page } from "playwright-core" */

const UNIT_LIST = `callsign,kind,role,division
Base,crew,command,
Engine 7,crew,,A
Hawk,drone,,A
Heli 1,aircraft,,
Ridge,repeater,,
Planning,viewer,,
Night crew,crew,,B
`;

const browser = await launchBrowser();
const fleet = new Fleet(UNIT_LIST);
after(async () => {
  await browser.close();
  fleet.close();
});
const base = await fleet.startNode(0, 0, "api.alerts.drone_overdue_s = 4");
const engine = await fleet.startNode(1, 1);
const hawk = await fleet.startNode(2, 2);
await fleet.startNode(3, 3);
await fleet.startNode(4, 4);
const { page: command, faults: commandFaults } = await openMap(browser, base.url);
const { page: crew, faults: crewFaults } = await openMap(browser, engine.url, DEVICES.phone);

/** @type {(page: Page, durationMs: number) => Promise<void>} */
async function touchEmergencyButton(page, durationMs) {
  const { x, y } = /** @type {DOMRect} */ (await page.locator("#sos").boundingBox());
  const session = await page.context().newCDPSession(page);
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x: x + 20, y: y + 20 }] });
  // The page's timers fire in order, however late, so the button's own precedes a longer one.
  await page.evaluate((durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs)), durationMs);
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
}

/** @param {Page} page */
async function confirmAction(page) {
  await page.click("#action-confirm");
  await page.locator("#action").waitFor({ state: "hidden" });
}

/** @param {Page} page */
function waitForNoUrgentMessage(page) {
  return page.locator("#urgent li").first().waitFor({ state: "detached" });
}

test("each kind is named, and a viewer is outside the roll call", async () => {
  await waitForText(command, "#summary", "5 of 6");
  await waitForText(command, ".unit-row", /Heli 1Aircraft · Live/);
  await waitForText(command, ".unit-row", /RidgeRepeater · Live/);
  assert.equal(await command.locator(".unit-row", { hasText: "Planning" }).count(), 0);
  await waitForText(command, "#alert-note", "not checked: 1 unit.");
  await saveScreenshot(command, "kinds");
});

test("a tap raises no emergency, and a hold does; the crew sees who acknowledges, and command cancels", async () => {
  await touchEmergencyButton(crew, 50);
  await waitForText(crew, "#action[open]", "Raise an emergency?");
  await saveScreenshot(crew, "phone-emergency-dialog");
  await crew.click("#action-close");
  await crew.waitForTimeout(1200);
  assert.deepEqual((await (await fetch(`${engine.url}v1/messages`)).json()).emergencies, []);

  await touchEmergencyButton(crew, 1500);
  await waitForText(crew, "#urgent li", /Your emergency.*Nobody has acknowledged/);
  assert.equal(await crew.locator("#action").isVisible(), false);
  await waitForText(command, "#alert-list li:first-child", /Emergency.*Engine 7/);
  await waitForText(command, ".unit-row:first-child", /Engine 7.*Emergency/);
  await pressRowButton(command, "#urgent", "Show");
  await waitForText(command, "#unit-callsign", "Engine 7");
  await saveScreenshot(command, "emergency");
  await pressRowButton(command, "#urgent", "Acknowledge");
  await waitForText(crew, "#urgent li", "Acknowledged by Base (command)");
  await saveScreenshot(crew, "phone-emergency");
  await pressRowButton(command, "#urgent", "Cancel");
  await confirmAction(command);
  await waitForNoUrgentMessage(crew);
  await crew.getByRole("tab", { name: "Messages" }).click();
  await waitForText(crew, "#message-list li", "Cancelled by Base");
});

test("an emergency that the node does not confirm is flagged and repeated, and the crew cancels it", async () => {
  await command.evaluate(() => {
    const { start } = OscillatorNode.prototype;
    OscillatorNode.prototype.start = function () {
      start.call(this);
      document.body.dataset.toneCount = String(Number(document.body.dataset.toneCount ?? 0) + 1);
    };
  });
  await crew.route("**/v1/emergencies", (route) => route.abort());
  await crew.click("#sos");
  await crew.getByLabel("What is wrong").fill(MARKUP_CALLSIGN);
  await confirmAction(crew);
  await waitForText(crew, "#urgent li", "NOT SENT");
  await crew.unroute("**/v1/emergencies");
  await waitForText(command, "#urgent li", MARKUP_CALLSIGN);
  assert.equal(await command.evaluate(() => document.body.dataset.toneCount), "1");
  await waitForText(command, "#alert-list li", MARKUP_CALLSIGN);
  await pressRowButton(crew, "#urgent", "Cancel");
  await confirmAction(crew);
  await waitForNoUrgentMessage(command);
});

test("a text that is too long delays no emergency", async () => {
  await crew.click("#sos");
  await crew.getByLabel("What is wrong").fill("é".repeat(101));
  await crew.click("#action-confirm");
  await waitForText(crew, "#action[open]", /without its text.*200/s);
  await waitForText(command, "#urgent li", "Emergency: Engine 7");
  await crew.click("#action-close");
  await pressRowButton(crew, "#urgent", "Cancel");
  await confirmAction(crew);
  await waitForNoUrgentMessage(crew);
});

test("command orders a division and sees who has answered, and the crew writes back", async () => {
  await command.getByRole("tab", { name: "Messages" }).click();
  await command.click("#new-order");
  await command.locator("#action select").selectOption("Division A (whole division)");
  await command.locator("#action input").fill("x".repeat(201));
  await command.click("#action-confirm");
  await waitForText(command, "#action-error", "200");
  await command.locator("#action input").fill(`Withdraw ${MARKUP_CALLSIGN}`);
  await confirmAction(command);
  await waitForText(crew, "#urgent li", `Withdraw ${MARKUP_CALLSIGN}`);
  await waitForText(command, "#message-list li", /Not received\s0 · Received\s2 · Acknowledged\s0/);
  await saveScreenshot(crew, "phone-order");
  await pressRowButton(crew, "#urgent", "Acknowledge");
  await waitForNoUrgentMessage(crew);
  await command.getByText("Who", { exact: true }).first().click();
  await waitForText(command, "#message-list details[open]", /Received: Hawk\sAcknowledged: Engine 7/);

  assert.equal(await crew.locator("#new-order").isVisible(), false);
  await crew.click("#new-text");
  await crew.locator("#action input").fill("At the safety zone");
  await confirmAction(crew);
  await waitForText(command, "#message-count", "1");
  await saveScreenshot(command, "orders");
  await pressRowButton(command, "#urgent", "Acknowledge");
  await waitForText(crew, "#message-list li", /safety zone.*Acknowledged by Base/);
});

test("command stands down a silent drone and renames it, and a crew goes off shift", async () => {
  hawk.child.kill("SIGKILL");
  await once(hawk.child, "close");
  await waitForText(command, "#alert-list li", /Overdue.*Hawk/);
  await selectUnit(command, "Hawk");
  await command.click("#unit-duty");
  await confirmAction(command);
  await waitForText(command, "#alert-count", /^0$/);
  await waitForText(command, ".unit-row", /Hawk.*Not reporting.*Landed, by Base at \d\d:\d\d/);
  await command.click("#unit-assign");
  await command.getByLabel("Name, beside").fill("Scout");
  await confirmAction(command);

  await crew.click("#new-duty");
  await confirmAction(crew);
  await searchUnits(command, "off shift");
  await waitForText(command, ".unit-row", /Engine 7.*Off shift, by Engine 7/);
  await selectUnit(crew, "Scout (Hawk)");
  assert.equal(await crew.locator("#unit-actions button:visible").count(), 0);
  await searchUnits(command, "");
  await saveScreenshot(command, "duty");
});

test("on a small phone, several emergencies leave the button, the map and the tabs in reach", async () => {
  for (const { url } of [base, engine])
    for (const text of ["Burnover, three injured at the drop point below the ridge", "Tree strike"])
      await fetch(`${url}v1/emergencies`, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify({ text }),
      });
  await waitForText(crew, "#urgent-count", "4 urgent");
  for (const [width, height] of [
    [320, 568],
    [844, 390],
  ]) {
    await crew.setViewportSize({ width, height });
    await crew.getByRole("tab", { name: "Alerts" }).click();
    await saveScreenshot(crew, `phone-${width}`);
    for (const selector of ["#sos", "#map", "[aria-controls=health]"])
      assert.ok(await isInView(crew.locator(selector)), `${selector} at ${width} px`);
  }
  assert.deepEqual([...commandFaults, ...crewFaults], []);
});
