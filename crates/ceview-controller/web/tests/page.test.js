// Drives the page in headless Chromium. The tests share one cluster and run in order.
//
// CEVIEW_BINARY names the binary. If CEVIEW_SCREENSHOTS names a directory, it gets screenshots.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { formatTimestamp } from "../assets/format.js";
import { countNodesByStage } from "../assets/pipeline.js";
import { launchBrowser, signIn } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const GROUPS = {
  server: [8, "tag:server"],
  scanner: [130, "tag:scanner"],
  "truck-north": [17, "tag:gateway-north"],
  "truck-south": [9, "tag:gateway-south"],
};
const OFFLINE_GROUPS = ["truck-north", "truck-south"];
const MARKUP = '<img src="x" onerror="alert(1)">';

const cluster = new Cluster();
const pageErrors = [];
let browser, page, token;

function formatPolicy(port, comment) {
  return `{
  "grants": [
    // ${comment}
    {"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:${port}"]},
    {"src": ["tag:gateway-north", "tag:gateway-south"], "dst": ["server-1"], "ip": ["tcp:8883"]},
  ],
}\n`;
}

async function saveScreenshot(name) {
  const directory = process.env.CEVIEW_SCREENSHOTS;
  if (!directory) return;
  const options = { fullPage: true, animations: "disabled", caret: "initial" };
  await page.screenshot({ path: join(directory, `${name}.png`), ...options });
}

const waitForText = (text, parent = page) => parent.getByText(text).first().waitFor();
const findCard = (name) => page.locator(".card", { has: page.getByRole("heading", { name }) });
const openScreen = (name) => page.getByRole("navigation").getByRole("link", { name }).click();

before(async () => {
  await cluster.start();
  await Promise.all(
    Object.entries(GROUPS).map(([name, group]) => cluster.startAgent(name, ...group)),
  );
  await cluster.applyPolicy(formatPolicy(443, "Scanners use the warehouse servers."));
  token = await cluster.runCommand("token", "create", "--operator", "viewer", "--read-only");
  ({ browser, page } = await launchBrowser());
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  await page.exposeFunction("reportViolation", (directive) => pageErrors.push(directive));
  await page.addInitScript(() => {
    addEventListener("securitypolicyviolation", (event) =>
      window.reportViolation(event.violatedDirective),
    );
  });
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

test("each node is in exactly one stage", () => {
  const steps = [90, 40, 45].map((done_count) => ({ done_count, total_count: 100 }));
  assert.deepEqual(countNodesByStage(steps), [10, 50, 0, 40]);
});

test("the latest deadline has a timestamp", () => {
  assert.equal(formatTimestamp(2 ** 64), "9999-12-31 23:59:59 UTC");
});

test("a wrong token shows an error and no data", async () => {
  const response = await page.goto(cluster.url);
  assert.match(response.headers()["content-security-policy"], /^default-src 'none'/);
  await signIn(page, "wrong");
  await waitForText("token", page.getByRole("alert"));
  assert.equal(await page.locator("main").textContent(), "");
  await saveScreenshot("sign-in");
});

test("the overview shows the nodes and the controllers", async () => {
  await signIn(page, token);
  await waitForText("Live nodes164");
  const roles = await page.locator(".controller .badge").allTextContents();
  assert.deepEqual(roles.sort(), ["Follower", "Follower", "Leader"]);
});

test("nodes can be searched, paged and inspected", async () => {
  await page.getByLabel("Search nodes").fill("scanner");
  await waitForText("130 nodes matching");
  await page.getByText("Next page").click();
  await waitForText("First page");
  await page.getByText("Next page").click();
  await waitForText("30 of 130");
  await page.getByLabel("Search nodes").fill("truck-south");
  await waitForText("9 nodes matching");
  await saveScreenshot("nodes");
  await page.getByRole("link", { name: "truck-south-3" }).click();
  await waitForText("server-1", findCard("Peers"));
  await saveScreenshot("node");
});

test("a new policy appears with its diff, and markup stays text", async () => {
  await openScreen("Policy");
  await waitForText("tcp:443", findCard("Flows opened"));
  await cluster.applyPolicy(formatPolicy(8443, MARKUP));
  await waitForText(MARKUP, page.locator("ins"));
  await waitForText("tag:scannertag:servertcp:443130 → 81,040", findCard("Flows closed"));
  assert.equal(await page.locator("main img").count(), 0);
  await saveScreenshot("policy");
});

test("open changes show their steps and stragglers until they complete", async () => {
  await openScreen("Overview");
  for (const name of OFFLINE_GROUPS) {
    await cluster.killAgent(name);
    await cluster.waitForNodes(GROUPS[name][1], "offline", GROUPS[name][0]);
  }
  await cluster.runCommand("key", "rotate", "--all");
  const rotation = findCard("Key rotation #");
  await waitForText("Waiting for 26 nodes", rotation);
  await waitForText("tag:gateway-north17", rotation);
  // server-1 keeps its old key for the trucks, which have not generated theirs.
  await waitUntil("the rotation is at rest", async () => {
    return (await rotation.locator(".stage strong").allTextContents()).join() === "26,0,0,1,137";
  });
  assert.equal(await rotation.locator("circle").count(), 164);
  await saveScreenshot("rotation");

  await cluster.runCommand("renumber", "100.64.0.0/10", "--manual-retire");
  await waitForText("Waiting for 26 nodes", findCard("Renumber #"));
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("renumber-dark");
  await page.emulateMedia({ colorScheme: "light" });

  await Promise.all(OFFLINE_GROUPS.map((name) => cluster.startAgent(name, ...GROUPS[name])));
  await rotation.waitFor({ state: "detached" });
  const command = await findCard("Renumber #").getByText("approve-retire").textContent();
  await cluster.runCommand(...command.split(" ").slice(1));
  await waitForText("No change is open.");
});

test("the audit log lists the renumber", async () => {
  await openScreen("Audit log");
  await waitForText("100.64.0.0/10", findCard("Audit log"));
  await saveScreenshot("audit");
});

test("the page fits a phone", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await openScreen("Overview");
  await waitForText("Recent changes");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot("phone");
  await page.setViewportSize({ width: 1280, height: 720 });
});

test("without a majority the page shows local data and says so", async () => {
  for (const { pid } of cluster.lab.controllers.slice(1)) process.kill(pid, "SIGKILL");
  await waitForText("cannot reach a majority");
  await waitForText("Unreachable");
  await saveScreenshot("no-majority");
});

test("signing out removes the token and the data", async () => {
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.equal(await page.locator("main").textContent(), "");
});

test("no script failed or violated the content security policy", () => {
  assert.deepEqual(pageErrors, []);
});
