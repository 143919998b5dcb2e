// The map in Chromium, over the made-up incident of tests/api/incident.rs.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, afterEach, test } from "node:test";

import {
  MARKUP_CALLSIGN,
  launchBrowser,
  openMap,
  selectUnit,
  startSyntheticMap,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

const browser = await launchBrowser();
/** @type {string[]} */
let faults = [];

after(() => browser.close());
afterEach(async () => {
  stopServers();
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(faults, []);
});

/** @type {(unitCount: number, options?: BrowserContextOptions, apiTable?: string) => Promise<{page: Page, child: import("node:child_process").ChildProcess}>} */
async function openIncident(unitCount, options = {}, apiTable = "") {
  const { child, url } = await startSyntheticMap(unitCount, apiTable);
  const map = await openMap(browser, url, options);
  faults = map.faults;
  await waitForText(map.page, "#summary", `${unitCount - 7} of ${unitCount}`);
  return { page: map.page, child };
}

/** @param {Page} page */
async function getMetresPerPixel(page) {
  await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
  const [length, unit] = (await page.innerText("#scale")).split(" ");
  const box = await page.locator("#scale").boundingBox();
  return (Number(length) * (unit === "km" ? 1000 : 1)) / Number(box?.width);
}

test("the roll call of 1,200 units puts the oldest first and scrolls to the last", async () => {
  const { page } = await openIncident(1200);
  const callsigns = await page.locator(".unit-row b").allTextContents();
  assert.deepEqual(
    callsigns.slice(0, 7),
    [8, 9, 3, 6, 7, 4, 5].map((id) => `Crew ${id}`),
  );
  assert.ok(callsigns.length < 30);
  await page.locator("#roll-call-scroller").evaluate((element) => element.scrollTo(0, element.scrollHeight));
  await waitForText(page, ".unit-row", "Drone 1192");
  await page.fill("#search", " UNTRUST");
  assert.deepEqual(await page.locator(".unit-row b").allTextContents(), ["Crew 6"]);
});

test("markup in a callsign or a perimeter's name stays text", async () => {
  const { page } = await openIncident(60);
  await selectUnit(page, MARKUP_CALLSIGN);
  assert.equal(await page.textContent("#unit-callsign"), MARKUP_CALLSIGN);
  assert.match(await page.innerText("#perimeter-note"), /^Ridge <b>Fire<\/b> perimeter, version 3, mapped 2.1 h ago/);
  assert.equal(await page.locator("img[src=x]").count(), 0);
});

test("every two symbols differ in outline, whatever their colour", async () => {
  const { page } = await openIncident(60);
  const masks = await page.locator("#legend canvas").evaluateAll((canvases) =>
    /** @type {HTMLCanvasElement[]} */ (canvases).map((canvas) => {
      const pixels = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data ?? [];
      return [...pixels].filter((_, index) => index % 4 === 3).map((alpha) => alpha > 127);
    }),
  );
  assert.equal(masks.length, 7);
  masks.forEach((first, index) => {
    for (const second of masks.slice(index + 1)) {
      assert.ok(first.filter((isOpaque, pixel) => isOpaque !== second[pixel]).length > 100);
    }
  });
});

test("an alert leads to its units and can be acknowledged", async () => {
  const { page } = await openIncident(60);
  const firstAlert = page.locator("#alert-list li").first();
  assert.match(await firstAlert.innerText(), /Inside burned ground\s+Crew 14/);
  await firstAlert.getByLabel("Acknowledge").click();
  assert.match(await page.locator("#alert-list li").last().innerText(), /Inside burned ground · acknowledged/);
  await firstAlert.getByText("Drone 1 and Drone 2").click();
  await waitForText(page, "#unit-callsign", "Drone 1");
  assert.ok((await getMetresPerPixel(page)) < 3);
});

test("a hung or ended node leaves nothing looking live, until it answers again", async () => {
  const { page, child } = await openIncident(60);
  child.kill("SIGSTOP");
  await waitForText(page, "#banner", /not answering.*updated for 3\.\d s/);
  assert.match(await page.title(), /not answering/);
  assert.equal(await page.innerText("#alert-count"), "?");
  await page.fill("#search", "live");
  await waitForText(page, "#roll-call-note", "No unit matches");
  await selectUnit(page, "Crew 0");
  await waitForText(page, "#unit-fields", /Position age[6-9]\.\d s/);

  child.kill("SIGCONT");
  await page.locator("#banner").waitFor({ state: "hidden" });
  await waitForText(page, "#unit-subtitle", "Live");
  child.kill("SIGKILL");
  await waitForText(page, "#banner", "not answering");
});

for (const viewport of [
  { width: 768, height: 1024 },
  { width: 1024, height: 768 },
]) {
  test(`a ${viewport.width} by ${viewport.height} tablet fits, and pans, zooms and selects by touch`, async () => {
    const { page } = await openIncident(60, { viewport, hasTouch: true, isMobile: true, deviceScaleFactor: 2 });
    for (const selector of ["#map", "#theme", "#search", "#alerts", "#legend", "#controls"]) {
      const box = await page.locator(selector).boundingBox();
      assert.ok(box && box.x + box.width <= viewport.width + 1 && box.y + box.height <= viewport.height + 1, selector);
    }
    const session = await page.context().newCDPSession(page);
    /** @type {(from: number[], to: number[], y: number) => Promise<void>} */
    const dragFingers = async (from, to, y) => {
      const toPoints = (/** @type {number[]} */ xs) => xs.map((x, id) => ({ x, y, id }));
      await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: toPoints(from) });
      await session.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: toPoints(to) });
      await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    };

    // Selection centres the unit in the part of the map that its card leaves free.
    await selectUnit(page, "Crew 3");
    await page.tap("#unit-close");
    const map = await page.locator("#map").boundingBox();
    assert.ok(map);
    const [x, y] = [(map.width + 300) / 2, map.y + map.height / 2];
    await dragFingers([400], [300], y);
    await page.touchscreen.tap(x - 100, y);
    await waitForText(page, "#unit-card", "Crew 3");

    const metresPerPixel = await getMetresPerPixel(page);
    await dragFingers([450, 550], [400, 600], y);
    assert.ok(Math.abs(metresPerPixel / (await getMetresPerPixel(page)) - 2) < 0.05);
  });
}

test("a basemap tile is drawn with its attribution", async (context) => {
  const directory = mkdtempSync(`${tmpdir()}/firemesh-tiles-`);
  context.after(() => rmSync(directory, { recursive: true }));
  const tilePage = await browser.newPage({ viewport: { width: 256, height: 256 } });
  await tilePage.setContent("<body bgcolor=#00ff00>");
  // This tile holds 39.9° N, 121.2° W.
  mkdirSync(`${directory}/6/10`, { recursive: true });
  writeFileSync(`${directory}/6/10/24.png`, await tilePage.screenshot());

  const { page } = await openIncident(60, {}, `basemap = { directory = '${directory}', attribution = 'Test tiles' }`);
  await waitForText(page, "#attribution", "Test tiles");
  await page.waitForFunction(() => {
    const canvas = /** @type {HTMLCanvasElement} */ (document.getElementById("map"));
    const [red, green] = canvas.getContext("2d")?.getImageData(3, 50, 1, 1).data ?? [];
    return green > red + 100;
  });
});
