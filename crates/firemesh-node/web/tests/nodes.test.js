// The map, the commands and third-party clients against real nodes that talk UDP on loopback.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";

import {
  MARKUP_CALLSIGN,
  TARGET_DIRECTORY,
  launchBrowser,
  openMap,
  selectUnit,
  startServer,
  stopServers,
  waitForText,
} from "./support.js";

const TOKEN = "token-of-the-map-tests";
const UNIT_LIST = `callsign,kind\nBase,crew\n"${MARKUP_CALLSIGN.replaceAll('"', '""')}",crew\nHawk,drone\nCloned,crew\nAbsent,crew\n`;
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
const RADIO_ADDRESSES = [1, 2, 3, 4, 5].map((host) => `127.77.${process.pid % 256}.${host}:17601`);

const directory = mkdtempSync(`${tmpdir()}/firemesh-map-`);
const browser = await launchBrowser();
process.on("exit", stopServers);
after(async () => {
  stopServers();
  await browser.close();
  rmSync(directory, { recursive: true, maxRetries: 3 });
});

writeFileSync(`${directory}/units.csv`, UNIT_LIST);
writeFileSync(`${directory}/token`, TOKEN);
runFiremesh("authority init authority");
runFiremesh("authority enroll authority units.csv --output units");
const base = await startNode(0, 0, "api.token_file = '../token'");
const crew = await startNode(1, 1);
await startNode(2, 2);
await startNode(3, 3);
const { page, faults } = await openMap(browser, base.url);

test("the map asks for the token, then shows the running units", async () => {
  await page.fill("#token", "not-the-token");
  await page.click("#login button");
  await waitForText(page, "#login-error", "refuses");
  await page.fill("#token", TOKEN);
  await page.click("#login button");
  await waitForText(page, "#summary", "4 of 5");
  await waitForText(page, ".unit-row", /Absent.*Not heard/);
  await selectUnit(page, MARKUP_CALLSIGN);
  await waitForText(page, "#unit-fields", "39.91667, -121.20000");
  await page.getByRole("tab", { name: "Mesh health" }).click();
  await waitForText(page, "#health", "Own updatesSigning");
  await page.getByRole("tab", { name: "Roll call" }).click();
});

test("status and picture print a node's state, and name the cause of a refusal", () => {
  assert.match(
    runFiremesh(`status --api ${base.url} --token-file token`),
    /Node +Base \(id 0\)[^]*4 live, 1 not_heard/,
  );
  assert.match(
    runFiremesh(`picture --api ${base.url} --token-file token`),
    /Hawk +drone +live +[\d.]+ s .* 39\.93333 +-121\.20000/,
  );
  assert.equal(JSON.parse(runFiremesh(`picture --json --api ${crew.url}`)).own_id, 1);
  assert.throws(() => runFiremesh(`status --api ${base.url}`), { status: 2, stderr: /401/ });
  assert.throws(() => runFiremesh(`submit units.csv --api ${crew.url}`), { status: 2, stderr: /units.csv.*422/ });
  assert.throws(() => runFiremesh(`proof export hawk --output x --api ${crew.url}`), { status: 2, stderr: /no proof/ });
});

test("a perimeter submitted to one node raises an alert on another's map", async () => {
  writeFileSync(`${directory}/ridge.geojson`, JSON.stringify(PERIMETER));
  runFiremesh("authority perimeter authority ridge.geojson --output perimeter");
  assert.match(runFiremesh(`submit perimeter/records.bin --api ${crew.url}`), /: 1\n/);
  await waitForText(page, "#perimeter-note", "ridge perimeter, version 1");
  await waitForText(page, "#alert-list li", `Inside burned ground${MARKUP_CALLSIGN}`);
});

test("ogrinfo reads the picture and the perimeter", () => {
  const readLayer = (/** @type {string} */ path) => runProgram("ogrinfo", ["-ro", "-al", `${crew.url}v1/${path}`]);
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
  assert.equal(Number(runProgram("/usr/bin/python3", ["-c", script, metrics])), 1);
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
  await startNode(4, 3);
  await selectUnit(page, "Cloned");
  await waitForText(page, "#unit-subtitle", "Untrusted");
  await waitForText(page, "#proof", /Verified proof[^]*Update A39\.9[^]*Update B39\.9/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#proof-download")]);

  const exportCommand = `proof export cloned --output cloned.proof --api ${base.url} --token-file token`;
  runFiremesh(exportCommand);
  assert.throws(() => runFiremesh(exportCommand), { status: 2, stderr: /exists/ });
  assert.deepEqual(readFileSync(await download.path()), readFileSync(`${directory}/cloned.proof`));
  const publicKey = runFiremesh("authority public-key authority").trim();
  assert.match(runFiremesh(`proof verify cloned.proof --authority ${publicKey}`), /Cloned/);
});

test("a killed unit stays listed and turns stale", async () => {
  crew.child.kill("SIGKILL");
  await selectUnit(page, MARKUP_CALLSIGN);
  await waitForText(page, "#unit-subtitle", "Stale");
  assert.throws(() => runFiremesh(`status --api ${crew.url}`), { status: 2, stderr: /no node answers/ });
  assert.deepEqual(faults, []);
});

/** @type {(program: string, programArguments: string[]) => string} */
function runProgram(program, programArguments) {
  return execFileSync(program, programArguments, { cwd: directory, encoding: "utf8", stdio: "pipe" });
}

/** @param {string} commandLine */
function runFiremesh(commandLine) {
  return runProgram(`${TARGET_DIRECTORY}release/firemesh`, commandLine.split(" "));
}

/**
 * Starts a node with the keys of `unitId`, `index` minutes north of 39° 54′ N.
 * @param {number} index
 * @param {number} unitId
 */
function startNode(index, unitId, extraConfig = "") {
  const nodeDirectory = `${directory}/node${index}`;
  const issuedName = readdirSync(`${directory}/units`).find((name) => name.startsWith(`000${unitId}-`));
  cpSync(`${directory}/units/${issuedName}`, nodeDirectory, { recursive: true });
  writeFileSync(`${nodeDirectory}/fixes.nmea`, createNmeaLog(54 + index));
  const peers = RADIO_ADDRESSES.filter((address) => address !== RADIO_ADDRESSES[index]);
  const config = [
    "position.nmea_file.path = 'fixes.nmea'",
    `radio.udp = { listen = '${RADIO_ADDRESSES[index]}', destinations = ${JSON.stringify(peers)} }`,
    // On 127.0.0.1, a node of another run could take the port of a killed one.
    `api.listen = '${RADIO_ADDRESSES[index].split(":")[0]}:0'`,
    extraConfig,
  ];
  writeFileSync(`${nodeDirectory}/node.toml`, config.join("\n"));
  return startServer("release/firemesh", ["node", "--config", `${nodeDirectory}/node.toml`]);
}

/** @param {number} latitudeMinutes */
function createNmeaLog(latitudeMinutes) {
  const sentences = Array.from({ length: 300 }, (_, second) => {
    const [year, month, day, ...clock] = new Date(Date.now() + (second + 1) * 1000).toISOString().split(/\D/, 6);
    const body = `GPRMC,${clock.join("")}.00,A,39${latitudeMinutes}.0000,N,12112.0000,W,0.0,0.0,${day}${month}${year.slice(2)},,,A`;
    const checksum = Buffer.from(body).reduce((sum, byte) => sum ^ byte);
    return `$${body}*${Buffer.of(checksum).toString("hex").toUpperCase()}\r\n`;
  });
  return sentences.join("");
}
