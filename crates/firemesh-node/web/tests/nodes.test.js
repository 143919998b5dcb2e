// The map, the commands and third-party clients against real nodes that talk UDP on loopback.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { after, test } from "node:test";

import { Fleet } from "./fleet.js";
import {
  DEVICES,
  MARKUP_CALLSIGN,
  SELECTION_RADIUS_PX,
  findOnMap,
  launchBrowser,
  openMap,
  saveScreenshot,
  searchUnits,
  selectUnit,
  stopServers,
  waitForText,
} from "./support.js";

/** @import { Page } from "playwright-core" */

const TOKEN = "token-of-the-map-tests";
/** The default `crew_overdue_s`. */
const CREW_OVERDUE_MS = 30_000;
const LONG_CALLSIGNS = [1, 2].map((number) => `Plumas Interagency Hotshot Crew Squad ${number}`);
const UNIT_LIST = `callsign,kind\nBase,crew\n"${MARKUP_CALLSIGN.replaceAll('"', '""')}",crew\nHawk,drone\nCloned,crew\n${LONG_CALLSIGNS.join(",crew\n")},crew\n`;
/** Holds the crew at 39° 55′ N. */
const PERIMETER = {
  type: "Polygon",
  coordinates: [
    [
      [-121.21, 39.91],
      [-121.19, 39.91],
      [-121.19, 39.925],
      [-121.21, 39.925],
      [-121.21, 39.91],
    ],
  ],
};

const fleet = new Fleet(UNIT_LIST);
const { directory } = fleet;
const browser = await launchBrowser();
after(async () => {
  await browser.close();
  fleet.close();
});

writeFileSync(`${directory}/token`, TOKEN);
const base = await fleet.startNode(0, 0, "api.token_file = '../token'");
const crew = await fleet.startNode(1, 1);
const drone = await fleet.startNode(2, 2);
await fleet.startNode(3, 3);
const { page, faults } = await openMap(browser, base.url);

test("the map asks for the token, then shows the running units", async () => {
  await page.fill("#token", "not-the-token");
  await page.click("#login button");
  await waitForText(page, "#login-error", "refuses");
  await page.fill("#token", TOKEN);
  await page.click("#login button");
  await waitForText(page, "#summary", "4 of 6");
  await waitForText(page, ".unit-row", /Squad 1.*Never heard/);
  await waitForText(page, ".unit-row", /Base.*This unit/);
  await selectUnit(page, MARKUP_CALLSIGN);
  await waitForText(page, "#readout", /39°\s55\.000′\sN\s121°\s12\.000′\sW/);
  await page.getByRole("tab", { name: "Mesh health" }).click();
  await waitForText(page, "#health", /Own updatesSigningPosition source.*: fix/);
  await page.getByRole("tab", { name: "Roll call" }).click();
});

test("status and picture print a node's state, and name the cause of a refusal", () => {
  assert.match(
    fleet.runFiremesh(`status --api ${base.url} --token-file token`),
    /Node +Base \(id 0\)[^]*4 live, 2 not_heard/,
  );
  assert.match(
    fleet.runFiremesh(`picture --api ${base.url} --token-file token`),
    /Hawk +drone +live +[\d.]+ s .* 39\.93333 +-121\.20000/,
  );
  assert.equal(JSON.parse(fleet.runFiremesh(`picture --json --api ${crew.url}`)).own_id, 1);
  assert.throws(() => fleet.runFiremesh(`status --api ${base.url}`), { status: 2, stderr: /401/ });
  assert.throws(() => fleet.runFiremesh(`submit units.csv --api ${crew.url}`), { status: 2, stderr: /units.csv.*422/ });
  assert.throws(() => fleet.runFiremesh(`proof export hawk --output x --api ${crew.url}`), {
    status: 2,
    stderr: /no proof/,
  });
});

test("a perimeter submitted to one node raises an alert on another's map", async () => {
  writeFileSync(`${directory}/ridge.geojson`, JSON.stringify(PERIMETER));
  fleet.runFiremesh("authority perimeter authority ridge.geojson --output perimeter");
  assert.match(fleet.runFiremesh(`submit perimeter/records.bin --api ${crew.url}`), /: 1\n/);
  await waitForText(page, "#perimeter-note", "ridge perimeter, version 1");
  await waitForText(page, "#alert-list li", `Inside burned ground${MARKUP_CALLSIGN}`);
});

test("ogrinfo reads the picture and the perimeter", () => {
  const readLayer = (/** @type {string} */ path) =>
    fleet.runProgram("ogrinfo", ["-ro", "-al", `${crew.url}v1/${path}`]);
  const picture = readLayer("picture.geojson");
  for (const text of [
    "Feature Count: 4",
    "POINT (-121.2 39.91667)",
    `callsign (String) = ${MARKUP_CALLSIGN}`,
    "fix_time: DateTime",
    "age_ms: Integer",
  ]) {
    assert.ok(picture.includes(text), `no ${text} in ${picture}`);
  }
  assert.match(readLayer("perimeter"), /Geometry: Polygon[^]*version \(Integer\) = 1/);
});

test("Prometheus's Python client parses the metrics", async () => {
  const script = `import sys
from prometheus_client.parser import text_string_to_metric_families as parse
units, = (family for family in parse(sys.argv[1]) if family.name == "firemesh_units")
print({sample.labels["condition"]: sample.value for sample in units.samples}["not_heard"])`;
  const metrics = await (await fetch(`${crew.url}metrics`)).text();
  assert.equal(Number(fleet.runProgram("/usr/bin/python3", ["-c", script, metrics])), 2);
});

test("the browser's EventSource receives pictures", async () => {
  const { page } = await openMap(browser, crew.url);
  const data = await page.evaluate(
    () =>
      new Promise((resolve, reject) => {
        const source = new EventSource("v1/events");
        source.addEventListener("picture", (event) => resolve(event.data));
        source.addEventListener("error", reject);
      }),
  );
  assert.equal(JSON.parse(data).units.length, 4);
  await page.close();
});

test("a cloned unit becomes untrusted, and its proof verifies offline", async () => {
  await fleet.startNode(4, 3);
  await selectUnit(page, "Cloned");
  await waitForText(page, "#unit-subtitle", "Untrusted");
  await waitForText(page, "#proof", /Verified proof[^]*Update A[^]*39°[^]*Update B[^]*39°/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#proof-download")]);

  const exportCommand = `proof export cloned --output cloned.proof --api ${base.url} --token-file token`;
  fleet.runFiremesh(exportCommand);
  assert.throws(() => fleet.runFiremesh(exportCommand), { status: 2, stderr: /exists/ });
  assert.deepEqual(readFileSync(await download.path()), readFileSync(`${directory}/cloned.proof`));
  const publicKey = fleet.runFiremesh("authority public-key authority").trim();
  assert.match(fleet.runFiremesh(`proof verify cloned.proof --authority ${publicKey}`), /Cloned/);
});

for (const [name, device] of Object.entries(DEVICES)) {
  test(`a ${name} directs someone to a crew, shows whole callsigns, and explains a mark`, async () => {
    const { page, faults } = await openMap(browser, drone.url, device);
    await searchUnits(page, "never heard");
    await waitForText(page, ".unit-row", LONG_CALLSIGNS[1]);
    assert.deepEqual(await page.locator(".unit-row b").allTextContents(), LONG_CALLSIGNS);
    await searchUnits(page, "");
    await saveScreenshot(page, `${name}-roll-call`);
    assert.deepEqual(await listCutTexts(page, ".unit-row :is(b, small, .age)"), []);

    // The crew is one minute of latitude to the south. GeoConvert gives its USNG reference.
    await selectUnit(page, MARKUP_CALLSIGN);
    await waitForText(page, "#unit-directions", /From this unit1\.9 km at 180°\strue\s\(S\)/);
    // The perimeter's southern edge is 0.4 minutes away, plus the margin that simplification adds.
    await waitForText(page, "#unit-directions", /Inside burned groundnearest edge 74\d\sm at 180°\strue\s\(S\)/);
    await waitForText(page, "#readout", "USNG10S FK 53838 20059");
    assert.ok(await findOnMap(page, SELECTION_RADIUS_PX));
    await saveScreenshot(page, `${name}-crew`);
    assert.deepEqual(await listCutTexts(page, ":is(#unit-directions, #readout) dd"), []);

    await selectUnit(page, "Cloned");
    await waitForText(
      page,
      "#proof-reason",
      /At \d\d:\d\d:\d\d UTC .* two places, 1\.9 km apart|A and B are 1\.9 km apart/,
    );
    await page.tap("#proof-show");
    for (const label of "AB") assert.ok(await findOnMap(page, label), label);
    await saveScreenshot(page, `${name}-proof`);
    assert.deepEqual(faults, []);
    await page.close();
  });
}

test("ogrinfo reads a running node's history in each format", () => {
  for (const format of ["geojson", "gpx", "csv"]) {
    fleet.runFiremesh(`history 1 --config node0/node.toml --output track.${format}`);
    fleet.runFiremesh(`history --alerts --config node0/node.toml --output alerts.${format}`);
    for (const [name, text] of [
      ["track", "39.91667"],
      ["alerts", "inside_burned_ground"],
    ]) {
      const layers = fleet.runProgram("ogrinfo", ["-ro", "-al", `${name}.${format}`]);
      assert.ok(layers.includes(MARKUP_CALLSIGN) && layers.includes(text), layers);
    }
  }
});

test("a killed unit stays listed and turns stale", async () => {
  crew.child.kill("SIGKILL");
  await selectUnit(page, MARKUP_CALLSIGN);
  await waitForText(page, "#unit-subtitle", "Stale");
  assert.throws(() => fleet.runFiremesh(`status --api ${crew.url}`), { status: 2, stderr: /no node answers/ });
  assert.deepEqual(faults, []);
});

test("a node that restarts alone shows its stored units and alerts, and says that it cannot judge", async () => {
  stopServers();
  await once(drone.child, "close");
  const { page } = await openMap(browser, (await fleet.restartNode(2)).url, DEVICES.phone);
  await waitForText(page, "#alert-note", /cannot judge, because it hears no other unit.*Never heard.*2 units/);
  await waitForText(page, "#alert-tab-count", /\d\+/);
  await waitForText(page, "#alert-list li", /Inside burned ground.*position [\d.]+\ss old/);
  await waitForText(page, "#alert-list li", "UntrustedCloned: its key signed conflicting updates");
  // Base reported until a moment ago, so the wait must outlast the threshold.
  const overdueAlert = page.locator("#alert-list li", { hasText: /Overdue.*Base.*from before the restart/ });
  await overdueAlert.waitFor({ timeout: 2 * CREW_OVERDUE_MS });
  assert.match(await overdueAlert.innerText(), /no position for 3[0-5]\ss/);
  // By now the node has verified this crew's last update in its own history, which confirms nothing.
  await waitForText(page, "#alert-list li", /Inside burned ground.*from before the restart/);
  await saveScreenshot(page, "phone-restart");
  await selectUnit(page, "Base");
  await waitForText(page, "#unit-subtitle", "Stale · From before the restart");
});

/**
 * Returns the texts that overflow their element, or that something else covers at either end.
 * @type {(page: Page, selector: string) => Promise<string[]>}
 */
function listCutTexts(page, selector) {
  return page.locator(selector).evaluateAll((elements) =>
    elements.flatMap((element) => {
      element.scrollIntoView({ block: "center" });
      const { left, top, right, bottom } = element.getBoundingClientRect();
      const corners = [document.elementFromPoint(left + 1, top + 1), document.elementFromPoint(right - 1, bottom - 1)];
      const isWhole = element.scrollWidth <= element.clientWidth && corners.every((corner) => corner === element);
      return isWhole ? [] : [String(element.textContent)];
    }),
  );
}
