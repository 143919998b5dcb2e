// The map in Chromium, over the made-up incident of tests/api/incident.rs.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, afterEach, test } from "node:test";

import {
  DEVICES,
  MARKUP_CALLSIGN,
  SELECTION_RADIUS_PX,
  closePages,
  createCrewAlert,
  findOnMap,
  launchBrowser,
  listAcknowledgedUnits,
  openMap,
  saveScreenshot,
  searchUnits,
  selectUnit,
  startSyntheticMap,
  stopMonotonicClock,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

/** As in alert-list.js. */
const TAP_LOCK_MS = 700;
/** As in row-hold.js. */
const [INTERACTION_TIMEOUT_MS, MIN_MOVE_INTERVAL_MS] = [3000, 5000];

const browser = await launchBrowser();
/** @type {string[]} */
let faults = [];

after(() => browser.close());
afterEach(async () => {
  await closePages(browser);
  stopServers();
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

test("the roll call of 1,200 units puts burned ground and then the oldest first and scrolls to the last", async () => {
  const { page } = await openIncident(1200);
  // While the page stalls for over 1.6 s, the live units are stale, and then they keep their rows for a while.
  await waitForText(page, ".unit-row:nth-child(8)", /^Crew 5\D/);
  const callsigns = await page.locator(".unit-row b").allTextContents();
  assert.deepEqual(
    callsigns.slice(0, 8),
    [14, 8, 9, 3, 6, 7, 4, 5].map((id) => `Crew ${id}`),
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
  assert.equal(masks.length, 11);
  masks.forEach((first, index) => {
    for (const second of masks.slice(index + 1)) {
      assert.ok(first.filter((isOpaque, pixel) => isOpaque !== second[pixel]).length > 100);
    }
  });
});

test("an alert leads to its units", async () => {
  const { page } = await openIncident(60);
  assert.match(await page.locator("#alert-list li").first().innerText(), /Inside burned ground\s+Crew 14/);
  await page.locator("#alert-list").getByText("Drone 1 and Drone 2").click();
  await waitForText(page, "#unit-callsign", "Drone 1");
  assert.ok((await getMetresPerPixel(page)) < 3);
});

/**
 * Replaces the node's alerts by one for each unit in the returned array, which the test may change.
 * @type {(page: Page, count: number) => Promise<number[]>}
 */
async function replaceAlerts(page, count) {
  const ids = Array.from({ length: count }, (_, index) => index + 20);
  await page.route("**/v1/alerts", async (route) => {
    const report = await (await route.fetch()).json();
    const alerts = ids.map((id) => createCrewAlert(id, "inside_burned_ground"));
    await route.fulfill({ json: { ...report, alerts } });
  });
  await waitForText(page, "#alert-list li:first-child", `Unit ${ids[0]}.`);
  await page.waitForTimeout(TAP_LOCK_MS);
  return ids;
}

/** @param {Page} page */
async function findFirstCheckMark(page) {
  const box = await page.getByLabel("Acknowledge").first().boundingBox();
  assert.ok(box);
  return /** @type {const} */ ([box.x + box.width / 2, box.y + box.height / 2]);
}

test("an alert of the page's first answer takes a tap at once", async () => {
  const { page } = await openIncident(600, Object.values(DEVICES)[0]);
  await page.addInitScript(() => {
    const observer = new MutationObserver(() => {
      const checkMark = document.querySelector("#alert-list .icon-button");
      if (!(checkMark instanceof HTMLElement)) return;
      observer.disconnect();
      checkMark.click();
    });
    observer.observe(document, { childList: true, subtree: true });
  });
  await page.reload();
  await page.waitForSelector("#alert-list li", { state: "attached" });
  assert.equal((await listAcknowledgedUnits(page)).length, 1);
});

for (const [name, device] of Object.entries(DEVICES)) {
  test(`on a ${name}, a double tap acknowledges one of 161 alerts, which stays listed after a reload`, async () => {
    const { page } = await openIncident(600, device);
    await replaceAlerts(page, 161);
    const checkMark = await findFirstCheckMark(page);
    // On a busy host, the first tap can take longer than the lock.
    const advanceClock = await stopMonotonicClock(page);
    await page.touchscreen.tap(...checkMark);
    await advanceClock(TAP_LOCK_MS - 1);
    await page.touchscreen.tap(...checkMark);
    assert.deepEqual(await listAcknowledgedUnits(page), [20]);
    await advanceClock(INTERACTION_TIMEOUT_MS + MIN_MOVE_INTERVAL_MS);
    await waitForText(page, "#alert-list li:last-child", /acknowledged.*Unit 20\./);

    await page.reload();
    await waitForText(page, "#alert-list li:last-child", /acknowledged.*Unit 20\./);
    assert.equal(await page.locator("#alert-list li").count(), 161);
    await page.locator("#alert-list li").last().getByText("Unit 20.").tap();
    await waitForText(page, "#unit-callsign", "Drone 20");
    assert.deepEqual(await listAcknowledgedUnits(page), [20]);
  });

  test(`on a ${name}, the map follows a drone among 600 while its read-out holds still`, async () => {
    const { page } = await openIncident(600, device);
    await saveScreenshot(page, `${name}-incident`);
    await selectUnit(page, "Drone 590");
    await waitForText(page, "#readout-fields", /USNG10[ST] \w\w \d{5} \d{5}/);
    const reading = await page.innerText("#readout-fields");
    // At about 0.25 m a pixel, the drone crosses half of the map within 5 s.
    for (let step = 0; step < 3; step++) await page.tap("#zoom-in");
    for (let second = 0; second < 10; second++) {
      await page.waitForTimeout(1000);
      assert.ok(await findOnMap(page, SELECTION_RADIUS_PX));
      assert.equal(await page.innerText("#readout-fields"), reading);
    }
    assert.match(await page.innerText("#readout-note"), /, \d\d s old\. The unit is now \d{3} m from there/);
    await saveScreenshot(page, `${name}-follow`);
    await page.tap("#readout-update");
    assert.notEqual(await page.innerText("#readout-fields"), reading);

    await page.locator("#map").press("ArrowLeft");
    await page.locator("#unit-follow[aria-pressed=false]").waitFor();
    await page.tap("#unit-follow");
    assert.ok(await findOnMap(page, SELECTION_RADIUS_PX));
  });
}

test("a tap does not acknowledge an alert that has just moved under it", async () => {
  const { page } = await openIncident(60);
  const ids = await replaceAlerts(page, 3);
  // Tapping from inside the page leaves no delay after the change.
  const tapAfterChange = page.evaluate(
    ([x, y]) =>
      new Promise((resolve) => {
        const tap = () => resolve(/** @type {HTMLElement} */ (document.elementFromPoint(x, y)).click());
        new MutationObserver(tap).observe(document.querySelectorAll("#alert-list")[0], { childList: true });
      }),
    await findFirstCheckMark(page),
  );
  ids.shift();
  await tapAfterChange;
  assert.deepEqual(await listAcknowledgedUnits(page), []);
  await page.waitForTimeout(TAP_LOCK_MS);
  await page.mouse.click(...(await findFirstCheckMark(page)));
  assert.deepEqual(await listAcknowledgedUnits(page), [21]);
});

test("search finds the display's own words", async () => {
  const { page } = await openIncident(60);
  for (const [query, expected] of Object.entries({
    "never heard": ["Crew 8"],
    not_heard: ["Crew 8"],
    unheard: ["Crew 8"],
    "no-fix": ["Crew 9", "Crew 4"],
    nofix: ["Crew 9", "Crew 4"],
    crew43: ["Crew 43"],
    "CRÉW-43": ["Crew 43"],
    "43 crew": ["Crew 43"],
    "<": [MARKUP_CALLSIGN],
    "no position": ["Crew 8", "Crew 9"],
    "Inside burned": ["Crew 14"],
    "stale crew": ["Crew 3"],
    "this unit": ["Crew 0"],
    conflict: ["Drone 1", "Drone 2"],
  })) {
    await searchUnits(page, query);
    assert.deepEqual(await page.locator(".unit-row b").allTextContents(), expected, query);
  }
  await searchUnits(page, "overdue");
  await waitForText(page, ".unit-row", /Crew 3.*Overdue/);
});

test("the keyboard reaches every row of the roll call", async () => {
  const { page } = await openIncident(120);
  const readFocusedRow = () => page.innerText(".unit-row:focus b");
  for (const key of ["Tab", "ArrowDown"]) {
    await page.locator("#search").press("ArrowDown");
    const callsigns = new Set([await readFocusedRow()]);
    for (let index = 1; index < 120; index++) {
      await page.keyboard.press(key);
      callsigns.add(await readFocusedRow());
    }
    assert.equal(callsigns.size, 120, key);
  }
  for (const key of ["Home", "End", "Enter"]) await page.keyboard.press(key);
  await waitForText(page, "#unit-callsign", "Drone 112");
});

test("a fork is explained in plain words", async () => {
  const { page } = await openIncident(60, DEVICES.phone);
  const updates = [0, 1].map((index) => ({
    sequence: 10 - index,
    time: `2027-08-11T15:00:0${1 - index}.000Z`,
    position: { latitude_deg: 39.9 + index / 100, longitude_deg: -121.2 },
  }));
  await page.route("**/proof.json", (route) => route.fulfill({ json: { key_epoch: 0, updates } }));
  await selectUnit(page, "Crew 6");
  await waitForText(page, "#proof-reason", /two versions of its own past.*A vouches.*includes B.*1\.1 km apart/);
  await waitForText(page, "#proof-fields", /A2027-08-11 15:00:01 UTC\s39°\s54\.000′\sN\s121°\s12\.000′\sW/);
});

test("the northern position of a proof has the upper label, however close the two are", async () => {
  const { page } = await openIncident(60);
  const updates = [0, 1].map((index) => ({
    sequence: 10,
    time: "2027-08-11T15:00:00.000Z",
    position: { latitude_deg: 39.9 + index / 100_000, longitude_deg: -121.2 },
  }));
  await page.route("**/proof.json", (route) => route.fulfill({ json: { key_epoch: 0, updates } }));
  await selectUnit(page, "Crew 6");
  await waitForText(page, "#proof-reason", "two places");
  await page.click("#show-all");
  const [south, north] = [await findOnMap(page, "A"), await findOnMap(page, "B")];
  assert.ok(south && north && north.y < south.y, JSON.stringify({ south, north }));
});

test("a node that is cut off says so, with the cause", async () => {
  const { page } = await openIncident(60);
  for (const [change, text] of /** @type {const} */ ([
    [{ has_unreadable_traffic: true }, "lacks the keys to read it"],
    [{ is_unheard: true }, "No other unit confirms"],
    [{ is_unheard: true, radio_problem: "<b>radio0</b> is down" }, "<b>radio0</b> is down"],
    [{ radio_problem: "no carrier" }, "Radio problem"],
    [{ undelivering_callsigns: ["Crew 9"] }, "that Crew 9 announced"],
  ])) {
    await page.route("**/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({ json: { ...status, mesh: { ...status.mesh, ...change } } });
    });
    await waitForText(page, "#banner", text);
    await page.unrouteAll({ behavior: "wait" });
  }
});

test("a hung or ended node leaves nothing looking live, until it answers again", async () => {
  const { page, child } = await openIncident(60);
  child.kill("SIGSTOP");
  // This text lasts under a second, which a locator's polling can miss.
  await page.waitForFunction(() => {
    const banner = document.getElementById("banner");
    const isVisible =
      banner?.checkVisibility({ visibilityProperty: true }) && banner.offsetWidth * banner.offsetHeight > 0;
    return isVisible && /not answering.*updated for 3\.\d s/.test(`${banner?.textContent}`);
  });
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
    const [x, y] = [(map.width + 320) / 2, map.y + map.height / 2];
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
