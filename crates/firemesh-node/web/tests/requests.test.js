// What a real node signs when the page's requests fail, are repeated or come too late.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";

import { Fleet } from "./fleet.js";
import { closePages, launchBrowser, openMap, pressRowButton, waitForText } from "./support.js";

/** @import { Page } from "playwright-core" */

const browser = await launchBrowser();
const fleet = new Fleet("callsign,kind,role,division\nBase,crew,command,\nDivision A,crew,,A\n");
afterEach(() => closePages(browser));
after(async () => {
  await browser.close();
  fleet.close();
});
const { url } = await fleet.startNode(0, 0);

async function openPage() {
  const { page } = await openMap(browser, url);
  await waitForText(page, "#summary", "1 of 2");
  return page;
}

/** @type {(path: string, body?: object) => Promise<any>} */
async function callApi(path, body) {
  const options = body && { method: "POST", headers: { "content-type": "application/json" } };
  const response = await fetch(`${url}v1/${path}`, { ...options, body: JSON.stringify(body) });
  assert.ok(response.ok, `${path}: status ${response.status}`);
  return response.json();
}

/** @type {(list: string) => Promise<string[]>} */
async function listTexts(list) {
  return (await callApi("messages"))[list].map((/** @type {{text: string}} */ { text }) => text);
}

/** @param {Page} page */
async function holdEmergencyButton(page) {
  await page.hover("#sos");
  await page.mouse.down();
  // The page's timers fire in order, however late.
  await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 1100)));
  await page.mouse.up();
}

/** @type {(page: Page, text: string) => Promise<void>} */
async function typeEmergency(page, text) {
  await page.click("#sos");
  await page.getByLabel("What is wrong").fill(text);
  await page.click("#action-confirm");
  await page.locator("#action").waitFor({ state: "hidden" });
}

/** @param {Page} page */
function waitUntilSent(page) {
  return page.locator("#urgent li", { hasText: /NOT SENT|Sending/ }).waitFor({ state: "detached" });
}

/**
 * Lets the requests reach the node and drops their answers, until the returned function is called.
 * @type {(page: Page, path: string) => Promise<() => void>}
 */
async function dropAnswers(page, path) {
  let isDropping = true;
  await page.route(`**/v1/${path}`, async (route) => {
    if (!isDropping) return route.continue();
    await route.fetch();
    await route.abort();
  });
  return () => void (isDropping = false);
}

/**
 * Keeps the requests from the node, until the returned function is called.
 * @type {(page: Page, path: string) => Promise<() => void>}
 */
async function dropRequests(page, path) {
  let isDropping = true;
  await page.route(`**/v1/${path}`, (route) => (isDropping ? route.abort() : route.continue()));
  return () => void (isDropping = false);
}

/** @type {(page: Page, text: string) => Promise<void>} */
async function submitOrder(page, text) {
  await page.getByRole("tab", { name: "Messages" }).click();
  await page.click("#new-order");
  await page.locator("#action select").selectOption("Everyone");
  await page.locator("#action input").fill(text);
  await page.click("#action-confirm");
}

test("an emergency whose answer is lost is signed once, and advises a call by voice at once", async () => {
  const page = await openPage();
  const messages = await callApi("messages");
  await page.route("**/v1/messages", (route) => route.fulfill({ json: messages }));
  const restoreLink = await dropAnswers(page, "emergencies");
  let releaseRequest = () => {};
  const release = new Promise((resolve) => (releaseRequest = () => resolve(null)));
  await page.route("**/v1/emergencies", (route) => release.then(() => route.fallback()));
  await typeEmergency(page, "Ankle");
  const pendingText = await page.innerText("#urgent");
  releaseRequest();
  await waitForText(page, "#urgent li", "NOT SENT");
  restoreLink();
  await waitUntilSent(page);
  assert.deepEqual(await listTexts("emergencies"), ["Ankle"]);
  assert.match(pendingText, /Sending.*by voice/s);
});

test("a hold beside an open emergency, and a text after it, each arrive after an outage", async () => {
  const page = await openPage();
  await waitForText(page, "#urgent li", "Ankle");
  const earlierTexts = await listTexts("emergencies");
  const restoreLink = await dropRequests(page, "emergencies");
  await holdEmergencyButton(page);
  await waitForText(page, "#urgent li", "NOT SENT");
  await typeEmergency(page, "Burnover");
  restoreLink();
  await waitUntilSent(page);
  assert.deepEqual(await listTexts("emergencies"), ["Burnover", "", ...earlierTexts]);
});

test("an unsent emergency outlasts a reload, and a sent one is not repeated by it", async () => {
  const page = await openPage();
  const restoreLink = await dropRequests(page, "emergencies");
  await typeEmergency(page, "Tree strike");
  await page.reload();
  await waitForText(page, "#urgent li", "NOT SENT");
  restoreLink();
  await waitUntilSent(page);
  assert.equal((await listTexts("emergencies"))[0], "Tree strike");
  await dropRequests(page, "emergencies");
  await page.reload();
  await waitForText(page, "#urgent li", "Tree strike");
  assert.doesNotMatch(await page.innerText("#urgent"), /NOT SENT|Sending/);
});

test("an order that is confirmed again after a lost answer is signed once", async () => {
  const page = await openPage();
  const restoreLink = await dropAnswers(page, "orders");
  await submitOrder(page, "Hold");
  await waitForText(page, "#action-error", "Not confirmed");
  restoreLink();
  await page.click("#action-confirm");
  await page.locator("#action").waitFor({ state: "hidden" });
  assert.deepEqual(await listTexts("orders"), ["Hold"]);
});

test("an order that fails behind another dialog returns with its text", async () => {
  const page = await openPage();
  /** @type {Promise<import("playwright-core").Route>} */
  const heldRoute = new Promise((resolve) => void page.route("**/v1/orders", resolve));
  await submitOrder(page, "Withdraw");
  await page.click("#action-close");
  await page.click("#new-duty");
  await (await heldRoute).abort();
  await page.click("#action-close");
  await waitForText(page, "#action[open]", /New order.*Not confirmed/s);
  assert.equal(await page.locator("#action input").inputValue(), "Withdraw");
});

test("a division and a unit of its name have different entries", async () => {
  const page = await openPage();
  await page.getByRole("tab", { name: "Messages" }).click();
  for (const button of ["#new-order", "#new-duty"]) {
    await page.click(button);
    const labels = await page.locator("#action [name=target] option", { hasText: "Division A" }).allTextContents();
    assert.deepEqual(labels, ["Division A (whole division)", "Division A (one crew)"]);
    await page.click("#action-close");
  }
});

test("the second replacement of an order is refused, and the replaced one says that it has ended", async () => {
  const { ids } = await callApi("orders", { text: "Stay", units: [1] });
  const page = await openPage();
  await page.getByRole("tab", { name: "Messages" }).click();
  const row = '#message-list li:has-text("Stay")';
  await pressRowButton(page, row, "Replace");
  await callApi("orders", { text: "Go north", units: [1], supersedes: ids[0] });
  await page.locator("#action input").fill("Go south");
  await page.click("#action-confirm");
  await waitForText(page, "#action-error", "already superseded");
  assert.ok(!(await listTexts("orders")).includes("Go south"));
  await waitForText(page, row, "no longer applies");
});

test("a renewal after a withdrawal is refused in the user's words", async () => {
  const geometry = { type: "Point", coordinates: [-121.2, 39.9] };
  const { ids } = await callApi("zones", { zones: [{ kind: "safety_zone", name: "Meadow", geometry, radius_m: 90 }] });
  const page = await openPage();
  await page.getByRole("tab", { name: "Zones" }).click();
  await pressRowButton(page, "#zone-list", "Renew");
  await callApi(`zones/${ids[0]}/withdrawal`, {});
  await page.click("#action-confirm");
  await waitForText(page, "#action-error", /^Not confirmed: the zone .* withdrawn/);
  assert.deepEqual((await callApi("zones")).features, []);
});

test("each of two drop zones over a crew has an alert", async () => {
  const page = await openPage();
  const geometry = { type: "Point", coordinates: [-121.2, 39.9] };
  for (const name of ["Tanker 1", "Tanker 2"]) {
    await callApi("zones", { zones: [{ kind: "drop_zone", name, geometry, radius_m: 200 }] });
    await waitForText(page, "#alert-list li", name);
  }
  assert.equal(await page.locator("#alert-list li:not(.quiet)", { hasText: "Inside drop zone" }).count(), 2);
});
