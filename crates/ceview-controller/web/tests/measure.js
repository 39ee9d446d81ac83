// Prints the time from a full page load until each screen shows its data.
//
// usage: CEVIEW_CONFIG=FILE CEVIEW_OPERATOR_TOKEN=... node tests/measure.js HOST:PORT

import { launchBrowser, signIn } from "./browser.js";

const SCREENS = ["overview", "changes", "nodes", "nodes?search=17", "policy", "audit"];
const RUN_COUNT = 5;

const { browser, page, url } = await launchBrowser(process.env.CEVIEW_CONFIG, process.argv[2]);
try {
  await page.goto(url);
  await signIn(page, process.env.CEVIEW_OPERATOR_TOKEN);
  for (const screen of SCREENS) {
    await page.goto(`${url}#${screen}`);
    const durationsMs = [];
    while (durationsMs.length < RUN_COUNT) {
      await page.reload();
      const time = await page.waitForFunction(
        () => document.querySelector("main .card") && performance.now(),
      );
      durationsMs.push(Math.round(await time.jsonValue()));
    }
    console.log(screen.padEnd(16), durationsMs.sort((a, b) => a - b).join(" "), "ms");
  }
} finally {
  await browser.close();
}
