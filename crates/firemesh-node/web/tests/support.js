// Starts the servers and the browser that the tests and the benchmark share.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Browser, BrowserContextOptions, Locator, Page } from "playwright-core" */

export const TARGET_DIRECTORY = fileURLToPath(new URL("../../../../target/", import.meta.url));
export const MARKUP_CALLSIGN = '<img src=x onerror=alert(1)>&"';
/** The circle around the selected unit. */
export const SELECTION_RADIUS_PX = 19;

/** The tests' own loopback subnet. On 127.0.0.1, another program could take the port of a killed server. */
export const SUBNET = `127.77.${process.pid % 256}`;
const DRAW_TIMEOUT_MS = 30_000;

/** @type {Record<"phone" | "tablet", BrowserContextOptions>} */
export const DEVICES = {
  phone: { viewport: { width: 390, height: 844 }, hasTouch: true, isMobile: true, deviceScaleFactor: 2 },
  tablet: { viewport: { width: 768, height: 1024 }, hasTouch: true, isMobile: true, deviceScaleFactor: 2 },
};

/** @type {ChildProcess[]} */
const children = [];

export function stopServers() {
  for (const child of children.splice(0)) child.kill("SIGKILL");
}

/**
 * Resolves when the program prints its URL.
 * @param {string} program Relative to the target directory.
 * @param {string[]} programArguments
 * @returns {Promise<{child: ChildProcess, url: string}>}
 */
export function startServer(program, programArguments) {
  const child = spawn(TARGET_DIRECTORY + program, programArguments);
  children.push(child);
  let output = "";
  return new Promise((resolve, reject) => {
    for (const stream of [child.stdout, child.stderr]) {
      stream.on("data", (chunk) => {
        const match = (output += chunk).match(/http:\/\/[\d.:]+\//);
        if (match) resolve({ child, url: match[0] });
      });
    }
    child.on("error", reject).on("close", () => reject(new Error(`${program} ended: ${output}`)));
  });
}

/** @type {(unitCount: number, apiTable?: string, address?: string) => ReturnType<typeof startServer>} */
export function startSyntheticMap(unitCount, apiTable = "", address = `${SUBNET}.100:0`) {
  return startServer("debug/examples/synthetic_map", [String(unitCount), `listen = '${address}'\n${apiTable}`]);
}

/**
 * Resolves once the made-up incident has applied one of the commands of examples/synthetic_map.rs.
 * @type {(child: ChildProcess, command: object) => Promise<unknown>}
 */
export function sendCommand({ stdin, stdout }, command) {
  assert.ok(stdin && stdout);
  stdin.write(`${JSON.stringify(command)}\n`);
  return once(stdout, "data");
}

export function launchBrowser() {
  return chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
}

/**
 * `faults` collects script errors, dialogs, and requests to any other server.
 * @param {Browser} browser
 * @param {string} url
 * @param {BrowserContextOptions} options
 */
export async function openMap(browser, url, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1180, height: 820 }, ...options });
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(String(error)));
  page.on("dialog", (dialog) => faults.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => request.url().includes(url) || faults.push(request.url()));
  await page.goto(url);
  return { page, faults };
}

/**
 * Opens the map of 60 units, and lets each of `editors` change the answers of its endpoint.
 * @param {Browser} browser
 * @param {Record<string, (answer: any) => unknown>} editors
 * @param {BrowserContextOptions} options
 */
export async function openEditedIncident(browser, editors, options = {}) {
  const { child, url } = await startSyntheticMap(60);
  const { page, faults } = await openMap(browser, url, options);
  for (const [path, editAnswer] of Object.entries(editors)) {
    const answer = await (await fetch(`${url}v1/${path}`)).json();
    await page.route(`**/v1/${path}`, (route) => {
      const json = structuredClone(answer);
      editAnswer(json);
      return route.fulfill({ json });
    });
  }
  await page.reload();
  await waitForText(page, "#summary", "of 60");
  return { page, child, faults };
}

/** @type {(id: number, fields: object) => any} */
export function createAlert(id, fields) {
  return {
    id: `alert-${id}`,
    occurrence_id: `first-${id}`,
    escalation_count: 0,
    unit_ids: [id],
    callsigns: [`Unit ${id}.`],
    raised_time: "2027-08-11T15:00:00.000Z",
    is_clearing: false,
    trust: "trusted",
    is_from_before_restart: false,
    position_age_ms: 500,
    ...fields,
  };
}

/** @type {(id: number, kind?: string) => any} */
export function createCrewAlert(id, kind = "near_burned_ground") {
  return createAlert(id, { kind, distance_m: 60, bearing_deg: 90 });
}

/**
 * Ignores the route handlers that still run, whose errors would otherwise fail the test.
 * @param {Browser} browser
 */
export async function closePages(browser) {
  for (const context of browser.contexts()) {
    for (const page of context.pages()) await page.unrouteAll({ behavior: "ignoreErrors" });
    await context.close();
  }
}

/** @type {(page: Page, selector: string, hasText: string | RegExp) => Promise<void>} */
export function waitForText(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/**
 * From now on, the page's monotonic clock moves only through the returned function.
 * @param {Page} page
 */
export async function stopMonotonicClock(page) {
  await page.evaluate(() => {
    const clock = Object.assign(performance, { nowMs: performance.now() });
    performance.now = () => clock.nowMs;
  });
  return (/** @type {number} */ durationMs) => page.evaluate(`performance.nowMs += ${durationMs}`);
}

/**
 * Returns whether the element's centre is on the screen and uncovered.
 * @param {Locator} locator
 */
export function isInView(locator) {
  return locator.evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  });
}

/**
 * Repeats the click, because a row that has just appeared or moved ignores it.
 * @type {(page: Page, hasText: string) => Promise<void>}
 */
export async function acknowledgeAlert(page, hasText) {
  const checkMark = page.locator("#alert-list li", { hasText }).getByLabel("Acknowledge");
  for (let attempt = 0; attempt < 100; attempt++) {
    await checkMark.click();
    if ((await checkMark.getAttribute("aria-pressed")) === "true") return;
    await page.waitForTimeout(200);
  }
  assert.fail(`the alert of ${hasText} cannot be acknowledged`);
}

/** @param {Page} page */
export async function listAcknowledgedUnits(page) {
  const texts = await page.locator("#alert-list li:has([aria-pressed=true]) small").allTextContents();
  return texts.map((text) => Number(text.match(/\d+/)));
}

/** @type {(page: Page, query: string) => Promise<void>} */
export async function searchUnits(page, query) {
  await page.getByRole("tab", { name: "Roll call" }).click();
  await page.fill("#search", query);
}

/** @type {(page: Page, callsign: string) => Promise<void>} */
export async function selectUnit(page, callsign) {
  await searchUnits(page, callsign);
  await page.locator(".unit-row").getByText(callsign, { exact: true }).click();
  await waitForText(page, "#unit-callsign", callsign);
}

/**
 * Returns the page coordinates at which the map next draws a text or a circle's centre, or null if
 * they are off the map or covered.
 * @param {Page} page
 * @param {string | number} textOrRadius
 * @returns {Promise<{x: number, y: number} | null>}
 */
export function findOnMap(page, textOrRadius) {
  return page.evaluate(
    ([target, timeoutMs]) =>
      new Promise((resolve, reject) => {
        setTimeout(() => reject(new Error(`the map has not drawn ${target} in ${timeoutMs} ms`)), timeoutMs);
        const canvas = /** @type {HTMLCanvasElement} */ (document.getElementById("map"));
        const context = /** @type {any} */ (canvas.getContext("2d"));
        const method = typeof target === "string" ? "fillText" : "arc";
        context[method] = (/** @type {any[]} */ ...values) => {
          Object.getPrototypeOf(context)[method].apply(context, values);
          const [value, mapX, mapY] = method === "arc" ? [values[2], ...values] : values;
          if (value !== target) return;
          delete context[method];
          const { left, top } = canvas.getBoundingClientRect();
          const [x, y] = [left + mapX, top + mapY];
          resolve(document.elementFromPoint(x, y) === canvas ? { x, y } : null);
        };
      }),
    /** @type {const} */ ([textOrRadius, DRAW_TIMEOUT_MS]),
  );
}

/**
 * Waits until the button has faded in, because it ignores taps until then. Each move starts that anew.
 * @type {(page: Page, list: string, name: string) => Promise<void>}
 */
export async function pressRowButton(page, list, name) {
  const button = page.locator(list).getByRole("button", { name }).first();
  await button.evaluate(async (element) => {
    do {
      await Promise.all(element.getAnimations().map(({ finished }) => finished));
      await new Promise((resolve) => setTimeout(resolve, 100));
    } while (element.getAnimations().length > 0);
  });
  await button.click();
}

/**
 * Saves a screenshot if SCREENSHOT_DIRECTORY is set.
 * @type {(page: Page, name: string) => Promise<void>}
 */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/${name}.png`, scale: "css" });
}
