// Real nodes that talk UDP on loopback.

import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";

import { SUBNET, TARGET_DIRECTORY, startServer, stopServers } from "./support.js";

const RADIO_ADDRESSES = [1, 2, 3, 4, 5].map((host) => `${SUBNET}.${host}:17601`);

export class Fleet {
  directory = mkdtempSync(`${tmpdir()}/firemesh-map-`);

  /** @param {string} unitList CSV text. */
  constructor(unitList) {
    process.on("exit", stopServers);
    writeFileSync(`${this.directory}/units.csv`, unitList);
    this.runFiremesh("authority init authority");
    this.runFiremesh("authority enroll authority units.csv --output units");
  }

  close() {
    stopServers();
    rmSync(this.directory, { recursive: true, maxRetries: 3 });
  }

  /** @type {(program: string, programArguments: string[]) => string} */
  runProgram(program, programArguments) {
    return execFileSync(program, programArguments, { cwd: this.directory, encoding: "utf8", stdio: "pipe" });
  }

  /** @param {string} commandLine */
  runFiremesh(commandLine) {
    return this.runProgram(`${TARGET_DIRECTORY}release/firemesh`, commandLine.split(" "));
  }

  /**
   * Starts a node with the keys of `unitId`, `index` minutes north of 39° 54′ N.
   * @param {number} index
   * @param {number} unitId
   */
  startNode(index, unitId, extraConfig = "") {
    const nodeDirectory = `${this.directory}/node${index}`;
    const issuedName = readdirSync(`${this.directory}/units`).find((name) => name.startsWith(`000${unitId}-`));
    cpSync(`${this.directory}/units/${issuedName}`, nodeDirectory, { recursive: true });
    const peers = RADIO_ADDRESSES.filter((address) => address !== RADIO_ADDRESSES[index]);
    const config = [
      "position.nmea_file.path = 'fixes.nmea'",
      `radio.udp = { listen = '${RADIO_ADDRESSES[index]}', destinations = ${JSON.stringify(peers)} }`,
      `api.listen = '${RADIO_ADDRESSES[index].split(":")[0]}:0'`,
      extraConfig,
    ];
    writeFileSync(`${nodeDirectory}/node.toml`, config.join("\n"));
    return this.restartNode(index);
  }

  /** @param {number} index */
  restartNode(index) {
    const nodeDirectory = `${this.directory}/node${index}`;
    writeFileSync(`${nodeDirectory}/fixes.nmea`, createNmeaLog(54 + index));
    return startServer("release/firemesh", ["node", "--config", `${nodeDirectory}/node.toml`]);
  }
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
