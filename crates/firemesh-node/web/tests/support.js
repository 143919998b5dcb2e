// Starts the servers and the browser that the tests and the benchmark share.

import { execFileSync, spawn } from "node:child_process";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Browser, BrowserContextOptions, Page } from "playwright-core" */

export const TARGET_DIRECTORY = fileURLToPath(new URL("../../../../target/", import.meta.url));
export const MARKUP_CALLSIGN = '<img src=x onerror=alert(1)>&"';
/** The circle around the selected unit. */
export const SELECTION_RADIUS_PX = 19;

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

/** @type {(unitCount: number, apiTable?: string) => ReturnType<typeof startServer>} */
export function startSyntheticMap(unitCount, apiTable = "") {
  return startServer("debug/examples/synthetic_map", [String(unitCount), `listen = '127.0.0.1:0'\n${apiTable}`]);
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
    (target) =>
      new Promise((resolve) => {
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
    textOrRadius,
  );
}

/**
 * Saves a screenshot if SCREENSHOT_DIRECTORY is set.
 * @type {(page: Page, name: string) => Promise<void>}
 */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/${name}.png`, scale: "css" });
}
