// Prints the intervals between frames while a map of 1,200 units pans and keeps polling.

import { launchBrowser, openMap, startSyntheticMap, stopServers, waitForText } from "./support.js";

const UNIT_COUNT = 1200;
const FRAME_COUNT = 600;

const browser = await launchBrowser();
try {
  const { page } = await openMap(browser, (await startSyntheticMap(UNIT_COUNT)).url);
  await waitForText(page, "#summary", `of ${UNIT_COUNT}`);
  const timesMs = await page.evaluate(async (frameCount) => {
    const timesMs = [];
    for (let frame = 0; frame <= frameCount; frame++) {
      const key = frame % 2 ? "ArrowLeft" : "ArrowRight";
      document.getElementById("map")?.dispatchEvent(new KeyboardEvent("keydown", { key }));
      timesMs.push(await new Promise(requestAnimationFrame));
    }
    return timesMs;
  }, FRAME_COUNT);
  const intervalsMs = timesMs.slice(1).map((timeMs, index) => timeMs - timesMs[index]);
  intervalsMs.sort((first, second) => first - second);
  const [p50, p99] = [0.5, 0.99].map((share) => intervalsMs[share * FRAME_COUNT].toFixed(1));
  const frameRate = (1000 * FRAME_COUNT) / (timesMs[FRAME_COUNT] - timesMs[0]);
  console.log(`${frameRate.toFixed(1)} frames/s; frame interval p50 ${p50} ms, p99 ${p99} ms`);
} finally {
  stopServers();
  await browser.close();
}
