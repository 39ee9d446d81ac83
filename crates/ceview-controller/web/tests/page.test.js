// Drives the page in headless Chromium. The tests share one cluster and run in order.
//
// CEVIEW_BINARY names the binary. If CEVIEW_SCREENSHOTS names a directory, it gets screenshots.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, test as defineTest } from "node:test";

import { formatDuration, formatTimestamp } from "../assets/format.js";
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
const FORKLIFTS = [..."abcdef"].map((letter) => `forklift-${letter}`);
const MARKUP = '<img src="x" onerror="alert(1)">';

const cluster = new Cluster();
const pageErrors = [];
let browser, page, url, token, formerAddress;

let hasFailed = false;

/** Skips the tests after a failure, because they need its state and would only hide its cause. */
function test(name, run) {
  defineTest(name, async (context) => {
    if (hasFailed) return context.skip("an earlier test failed");
    try {
      await run(context);
    } catch (error) {
      hasFailed = true;
      const text = await page.locator("body").innerText({ timeout: 5000 }).catch(String);
      error.message += `\nThe page shows: ${text.replace(/\s+/g, " ").slice(0, 1500)}`;
      error.message += `\nThe page's errors: ${pageErrors}\nThe logs are in ${cluster.directory}`;
      throw error;
    }
  });
}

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

/** Asserts that nothing on the current screen needs horizontal scrolling at a phone's width. */
async function assertFitsPhone(screenshotName) {
  await page.setViewportSize({ width: 390, height: 800 });
  const overflowing = await page
    .locator("html, .card, .scroll")
    .evaluateAll((all) =>
      all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.textContent),
    );
  await saveScreenshot(`${screenshotName}-phone`);
  assert.deepEqual(overflowing, []);
  await page.setViewportSize({ width: 1280, height: 720 });
  await saveScreenshot(screenshotName);
}

before(async () => {
  await cluster.start();
  await Promise.all(
    Object.entries(GROUPS).map(([name, group]) => cluster.startAgent(name, ...group)),
  );
  await cluster.applyPolicy(formatPolicy(443, "Scanners use the warehouse servers."));
  token = await cluster.runCommand("token", "create", "--operator", "viewer", "--read-only");
  ({ browser, page, url } = await launchBrowser(cluster.lab.config, cluster.address));
  await page.addInitScript(() => (Date.now = () => 0));
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("crash", () => pageErrors.push("the page crashed"));
  browser.on("disconnected", () => pageErrors.push("the browser disconnected"));
  await page.exposeFunction("reportViolation", (directive) => pageErrors.push(directive));
  await page.addInitScript(() => {
    addEventListener("securitypolicyviolation", (event) =>
      window.reportViolation(event.violatedDirective),
    );
  });
});

after(async () => {
  await browser?.close();
  await cluster.stop({ keepsLogs: hasFailed });
});

test("each node is in exactly one stage", () => {
  const steps = [90, 40, 45].map((done_count) => ({ done_count, total_count: 100 }));
  assert.deepEqual(countNodesByStage(steps), [10, 50, 0, 40]);
});

test("the latest deadline has a timestamp", () => {
  assert.equal(formatTimestamp(2 ** 64), "9999-12-31 23:59:59 UTC");
});

test("a duration is never rounded up", () => {
  assert.equal(formatDuration((2 * 24 + 13) * 3_600_000), "2 d");
});

test("a wrong token shows an error and no data", async () => {
  const response = await page.goto(url);
  assert.match(response.headers()["content-security-policy"], /^default-src 'none'/);
  await signIn(page, "wrong");
  await waitForText(/token.*--read-only/, page.getByRole("alert"));
  assert.equal(await page.locator("main").textContent(), "");
  await saveScreenshot("sign-in");
});

test("the overview shows the nodes and the controllers", async () => {
  await signIn(page, token);
  await waitForText("Live nodes164");
  await waitUntil("the page shows one leader and two followers", async () => {
    const roles = await page.locator(".controller .badge").allTextContents();
    return roles.sort().join() === "Follower,Follower,Leader";
  });
});

test("nodes can be searched, paged and inspected", async () => {
  await page.getByLabel("Search nodes").fill("scanner");
  await waitForText("130 nodes matching");
  await page.getByText("Next page").click();
  await waitForText("First page");
  await page.getByText("Next page").click();
  await waitForText("30 of 130");
  await page.getByLabel("Search nodes").fill("Scanner-1.ceview.internal.");
  await waitForText("1 node matching");
  await page.getByLabel("Search nodes").fill("truck-south");
  await waitForText("9 nodes matching");
  await assertFitsPhone("nodes");
  await page.getByRole("link", { name: "truck-south-3" }).click();
  await waitForText("server-1", findCard("Peers"));
  await assertFitsPhone("node");
  assert.equal(await page.title(), "truck-south-3 · Nodes · Ceview");
  await waitForText(/Keys created(just now|\d+ s ago)/);
});

test("the node with exactly the searched address is the first result", async () => {
  const nodes = await cluster.readJson("node", "list");
  const findFirstMatch = (address) => nodes.find((node) => node.addresses[0].includes(address));
  const { name, addresses } = nodes.find((node) => findFirstMatch(node.addresses[0]) !== node);
  await page.getByLabel("Search nodes").fill(addresses[0]);
  await waitForText(`nodes matching “${addresses[0]}”`);
  assert.equal(await page.locator("td").first().textContent(), name);
});

test("a site links to its nodes", async () => {
  await openScreen("Sites");
  await waitForText("No node has a site.");
  await cluster.runCommand("node", "tag", "server-1", "--site", "north");
  await waitForText("northConnected1 of 1");
  await assertFitsPhone("sites");
  await page.getByRole("link", { name: "Isolated" }).click();
  await waitForText("No site is isolated.");
  await page.goBack();
  await page.getByRole("link", { name: "north", exact: true }).click();
  await waitForText("1 node in site north");
  await waitForText("site:north");
  await cluster.runCommand("node", "tag", "server-1", "--site", "");
});

test("a trace shows its cause and both ends, and only the form sends a probe", async () => {
  await page.goto(`${url}#trace?source=scanner-1&destination=server-1&service=22`);
  await waitForText("no rule allows tcp:22 from scanner-1 to server-1");
  await page.getByLabel("Port").fill("443");
  await page.getByRole("button", { name: "Send a probe" }).click();
  await waitForText("this token lacks the scope diagnose");
  await waitForText(/tcp:443/, findCard(/^scanner-1 to server-1/).locator("code"));
  await waitForText("Generation", findCard(/^server-1/));
  await assertFitsPhone("trace");
  await page.getByLabel("Source").fill(MARKUP);
  await page.getByRole("button", { name: "Send a probe" }).click();
  await waitForText("onerror", findCard("Trace"));

  const { page: supportPage, browser: supportBrowser } = await launchBrowser(
    cluster.lab.config,
    cluster.address,
  );
  try {
    const options = ["--operator", "support", "--scope", "diagnose"];
    await supportPage.goto(`${url}#trace?source=scanner-1&destination=server-1&service=443`);
    await signIn(supportPage, await cluster.runCommand("token", "create", ...options));
    await waitForText("not requested", supportPage);
    await supportPage.getByRole("button", { name: "Send a probe" }).click();
    await waitForText("scanner-1 sent a SYN", supportPage);
  } finally {
    await supportBrowser.close();
  }
});

test("a failing node stands out on the overview, and has a filter", async () => {
  // Only a node whose disk has a lease lags because of that disk.
  await cluster.runCommand("settings", "set", "offline_start_tags=tag:server");
  await cluster.waitForStoredLeases("server", GROUPS.server[0]);
  await cluster.setDiskFull("server", true);
  await cluster.applyPolicy(formatPolicy(444, ""), ["--wait", "saved"]);
  await openScreen("Overview");
  await waitForText("8 of 164", page.locator("[data-tone=danger]"));
  await waitForText("Lagging8 of 164", page.locator("[data-tone=warning]"));
  await page.locator("[data-tone=danger]").getByText("8 of 164").click();
  await waitForText("8 nodes");
  await cluster.setDiskFull("server", false);
  await cluster.applyPolicy(formatPolicy(443, "Scanners use the warehouse servers."));
  await waitForText("No node matches.");
});

test("a new policy appears with its diff, and markup stays text", async () => {
  await openScreen("Policy");
  await waitForText("tcp:443", findCard("Flows opened"));
  await cluster.applyPolicy(formatPolicy(8443, MARKUP));
  await waitForText(MARKUP, page.locator("ins"));
  await waitForText("tag:scannertag:servertcp:443130 → 81,040", findCard("Flows closed"));
  assert.equal(await page.locator("main img").count(), 0);
  await assertFitsPhone("policy");
});

test("open changes show their steps and stragglers until they complete", async () => {
  await openScreen("Overview");
  await cluster.runCommand("node", "tag", "truck-south-9", "--site", "road");
  [formerAddress] = (await cluster.readJson("node", "show", "server-2")).addresses;
  for (const name of OFFLINE_GROUPS) {
    await cluster.killAgent(name);
    await cluster.waitForNodes(GROUPS[name][1], "offline", GROUPS[name][0]);
  }
  await cluster.runCommand("key", "rotate", "--all");
  const rotation = findCard("Key rotation #");
  await waitForText("Waiting for 26 nodes", rotation);
  await waitForText("tag:gateway-north17", rotation);
  await waitForText("OfflineAcknowledge it", rotation);
  await waitForText("Has yet to", rotation);
  await waitForText("1 isolated site: road");
  // server-1 keeps its old key for the trucks, which have not generated theirs.
  await waitUntil("the rotation is at rest", async () => {
    return (await rotation.locator(".stage strong").allTextContents()).join() === "26,0,0,1,137";
  });
  assert.equal(await rotation.locator("circle").count(), 164);
  await assertFitsPhone("rotation");
  await waitForText("3 of 26", rotation);
  await rotation.getByText("Show all").click();
  await waitUntil(
    "every straggler is listed",
    async () => (await page.getByRole("link", { name: /^truck-/ }).count()) === 26,
  );
  await page.goto(`${url}#nodes?name=server-1`);
  await waitForText(/= new, in use\S+= old/);
  await assertFitsPhone("node-keys");
  await page.goto(`${url}#trace?source=scanner-1&destination=server-1&service=8443`);
  await waitForText(/= new, in use\S+= old/, findCard(/^server-1/));
  await saveScreenshot("trace-keys");
  await openScreen("Overview");

  await cluster.runCommand("renumber", "100.64.0.0/10", "--manual-retire");
  await waitForText("Waiting for 26 nodes", findCard("Renumber #"));
  const deadlineCount = await findCard("Renumber #").getByText("Suspended deadline").count();
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("renumber-dark");
  await page.emulateMedia({ colorScheme: "light" });

  await Promise.all(OFFLINE_GROUPS.map((name) => cluster.startAgent(name, ...GROUPS[name])));
  await rotation.waitFor({ state: "detached" });
  const command = await findCard("Renumber #").getByText("approve-retire").textContent();
  await cluster.runCommand(...command.split(" ").slice(1));
  await waitForText("No change is open.");
  assert.equal(deadlineCount, 1);
});

test("a search for a former address shows that address", async () => {
  await page.getByLabel("Search nodes").fill(formerAddress);
  await waitForText(`was ${formerAddress}`, page.getByRole("row", { name: "server-2" }));
  await assertFitsPhone("former-address");
  await openScreen("Overview");
});

test("a staged renumber shows its next command, and each node's two addresses", async () => {
  const { id } = await cluster.readJson("renumber", "10.20.0.0/16", "--staged", "--wait", "saved");
  await waitForText(`change advance ${id}`, findCard("Renumber #"));
  await cluster.runCommand("change", "advance", id, "--tag", "tag:server");
  await assertFitsPhone("staged");
  await page.goto(`${url}#nodes?name=server-1`);
  await waitForText(/10\.20\.[\d.]+ new, in use100\.64\.[\d.]+ old/);
  await page.goto(`${url}#nodes?name=scanner-1`);
  await waitForText(/100\.64\.[\d.]+ old, in use10\.20\.[\d.]+ new/);
  await cluster.runCommand("change", "abort", id, "--wait", "aborted");
});

test("the changes show an old mesh only while machines use one", async () => {
  await openScreen("Changes");
  await findCard("Changes").waitFor();
  assert.equal(await findCard("Old mesh").count(), 0);
  // A node on an old mesh needs root, so this edits the controller's answer.
  const isAdoption = (address) => address.pathname === "/v1/adoption";
  const status = JSON.parse(await cluster.runCommand("adopt", "--dry-run", "--json"));
  const json = {
    ...status,
    observing: { names: ["server-1"], count: 3 },
    unenforced_pair_count: 3,
    denied_flows: [{ source: "server-1", destination: MARKUP, service: "tcp:9100" }],
    denied_flow_count: 1,
  };
  await page.route(isAdoption, (route) => route.fulfill({ json }));
  await openScreen("Overview");
  await openScreen("Changes");
  for (const text of ["and 2 more", "Nothing enforces the policy on 3 pairs", MARKUP, "tcp:9100"])
    await waitForText(text, findCard("Old mesh"));
  await saveScreenshot("adoption");
  await page.unroute(isAdoption);
});

test("a dry run names every connection that a policy would end, and usage the unused rule", async () => {
  const service = createServer((socket) => socket.on("error", () => {}).unref());
  await once(service.listen(0, "127.0.0.1").unref(), "listening");
  await cluster.startAgent(
    "dock",
    1,
    "tag:dock",
    `--expose=tcp:7=127.0.0.1:${service.address().port}`,
  );
  const grants = ["tcp:7", "tcp:9"].map((ip) => ({
    src: ["tag:forklift"],
    dst: ["tag:dock"],
    ip: [ip],
  }));
  await cluster.applyPolicy(JSON.stringify({ grants }, null, 1));
  for (const [index, name] of FORKLIFTS.entries()) {
    // No other socket has this loopback address, so no other process can take the port.
    const host = `127.${128 + (process.pid % 127)}.${(process.pid >> 7) % 256}.${index + 1}`;
    await cluster.startAgent(name, 1, "tag:forklift", `--forward=tcp:${host}:7007=dock-1:7`);
    const accepted = once(service, "connection", { signal: AbortSignal.timeout(60_000) });
    connect(7007, host)
      .on("error", () => {})
      .unref();
    await accepted;
  }

  await openScreen("Impact");
  await page.getByLabel("Policy to check").fill("{");
  await page.getByRole("button", { name: "Dry run" }).click();
  await findCard("Refused").waitFor();
  await page.getByLabel("Policy to check").fill('{"grants": []}');
  await page.getByRole("button", { name: "Dry run" }).click();
  await waitForText("5 of 6", findCard("Connections that this policy would end"));
  await page.getByText("Show all").click();
  for (const name of FORKLIFTS) await waitForText(`${name}-1 → dock-1`);
  await assertFitsPhone("impact");
  await openScreen("Usage");
  await waitForText("1 of 2 rules unused");
  await waitForText("Snapshot", page.locator("#connection"));
  await assertFitsPhone("usage");
});

test("checking again uses the text that is in the box", async () => {
  await openScreen("Impact");
  await page.getByLabel("Policy to check").fill(await cluster.runCommand("policy", "get"));
  await page.getByRole("button", { name: "Dry run" }).click();
  await waitForText("None that is open");
  await page.getByLabel("Policy to check").fill('{"grants": []}');
  await page.getByRole("button", { name: "Check again" }).click();
  await waitForText("5 of 6");
});

test("an outage shows no other screen's content, and its end repeats the query", async () => {
  await openScreen("Usage");
  await waitForText("1 of 2 rules unused");
  const startOutage = async () => {
    await page.route("**/v1/**", (route) => route.abort());
    await waitForText("did not answer", page.getByRole("alert"));
  };
  try {
    await startOutage();
    await Promise.all([page.waitForRequest("**/v1/policy/usage*"), page.unrouteAll()]);
    await waitForText("Snapshot", page.locator("#connection"));
    await startOutage();
    await openScreen("Nodes");
    await page.getByText("rules unused").waitFor({ state: "detached" });
  } finally {
    await page.unrouteAll();
    await openScreen("Usage");
  }
  await waitForText("1 of 2 rules unused");
});

test("usage and impact are unknown once both ends are silent", async () => {
  for (const name of ["dock", ...FORKLIFTS]) await cluster.killAgent(name);
  await page.getByRole("button", { name: "Check again" }).click();
  await waitForText("0 of 2 rules unused, 2 unknown");
  await openScreen("Impact");
  await waitForText("Unknown for 6 affected pairs");
});

test("a queued or aborted policy does not look like the one in force", async () => {
  const removal = await cluster.applyPolicy(formatPolicy(443, ""), ["--wait", "running"]);
  const allowUdp = JSON.stringify({ grants: [{ src: ["*"], dst: ["*"], ip: ["udp:*"] }] });
  const { id } = await cluster.applyPolicy(allowUdp, [
    "--no-overlap",
    "--wait=saved",
    "-m",
    "Ticket 12",
  ]);
  await page.goto(`${url}#changes?id=${id}`);
  await waitForText("can still pass and hold the queue");
  await waitForText(`ceview change start ${id}`);
  await assertFitsPhone("queued-change");
  await openScreen("Policy");
  await waitForText("In force", findCard(`Policy #${removal.id}`));
  await page.getByRole("link", { name: `#${id}` }).click();
  await waitForText("Queued", findCard(`Policy #${id}`));
  await openScreen("Overview");
  await waitForText(/^Rules3$/);
  await page.goBack();
  await cluster.runCommand("change", "abort", id);
  await waitForText("Aborted", findCard(`Policy #${id}`));
  await waitForText("Ticket 12");
  await findCard("Flows that it would open").waitFor();
  await saveScreenshot("aborted");

  await cluster.runCommand("change", "set-deadline", removal.id, "1s");
  await page.goto(`${url}#changes?id=${removal.id}`);
  await waitForText("The deadline cut off 7 nodes");
});

test("usage lists the rules of a queued policy once it has started", async () => {
  await cluster.applyPolicy(formatPolicy(443, "").replace("8883", "8884"), ["--wait=saved"]);
  await openScreen("Usage");
  await waitForText("tcp:8883", findCard("rules unused"));
  for (const name of ["dock", ...FORKLIFTS])
    await cluster.runCommand("node", "confirm-down", `${name}-1`);
  await waitForText("tcp:8884");
});

test("a retag shows the flows that it opened", async () => {
  await cluster.runCommand("node", "tag", "truck-south-1", "--add", "scanner");
  await openScreen("Policy");
  await waitForText("The text is unchanged.");
  await waitForText("tcp:443", findCard("Flows opened"));
});

test("a staged rule change shows its next command, its timeout and what an advance would end", async () => {
  const options = ["--staged", "--revert-after=1h", "--wait=saved"];
  const text = formatPolicy(444, "").replace("8883", "8884");
  const { id } = await cluster.applyPolicy(text, options);
  await cluster.runCommand("change", "advance", id, "--node", "server-1");
  await page.goto(`${url}#changes?id=${id}`);
  await waitForText(`change advance ${id}`);
  await waitForText("Undone unless confirmed");
  await waitForText("None that is open", findCard("Connections that advancing"));
  await assertFitsPhone("staged-rules");
  await cluster.runCommand("change", "abort", id, "--wait", "aborted");
});

test("the audit log lists the renumber", async () => {
  await openScreen("Audit log");
  await waitForText("100.64.0.0/10", findCard("Audit log"));
  await assertFitsPhone("audit");
});

test("an aborted renumber is compared with the version that it names", async () => {
  const [address] = (await cluster.readJson("node", "show", "server-1")).addresses;
  const text = formatPolicy(443, "").replace("server-1", address);
  const previous = await cluster.applyPolicy(text);
  const { id } = await cluster.readJson("renumber", "10.30.0.0/16", "--staged", "--wait", "saved");
  await page.goto(`${url}#policy?id=${id}`);
  await waitForText("10.30.", page.locator("ins"));
  await cluster.runCommand("change", "abort", id, "--wait", "aborted");
  const card = findCard(`Policy #${id}`);
  await waitForText("abort the renumber", card);
  await waitForText(`compared with #${previous.id}`, card);
  assert.equal(await card.getByText("The text is unchanged.").count(), 1);
});

test("a version beyond the first page has its author and message", async () => {
  const { id, actor } = await cluster.applyPolicy(formatPolicy(1000, ""), ["-m", "Ticket 13"]);
  for (let port = 1001; port <= 1015; port++) await cluster.applyPolicy(formatPolicy(port, ""));
  await page.goto(`${url}#policy?id=${id}`);
  await waitForText(`by ${actor}`, findCard(`Policy #${id}`));
  await waitForText("Ticket 13", findCard(`Policy #${id}`));
  assert.equal(await page.getByRole("link", { name: `#${id} ` }).count(), 0);
});

test("a part has its own usage and dry run", async () => {
  await cluster.runCommand("policy", "part", "create", "fleet", "--dst", "tag:server");
  const formatPart = (ip) =>
    JSON.stringify({ part: "fleet", grants: [{ src: ["server-2"], dst: ["tag:server"], ip }] });
  await cluster.applyPolicy(formatPart(["tcp:7001"]), ["--part=fleet"]);
  const openLink = async (name) => {
    await openScreen("Policy");
    await page.getByRole("row", { name: "fleet" }).getByRole("link", { name }).click();
  };
  await openLink("Usage");
  await waitForText("tcp:7001", findCard("in part fleet"));
  await openLink("Dry run");
  await page.getByLabel("Policy to check").fill(formatPart(["tcp:7002"]));
  await page.getByRole("button", { name: "Dry run" }).click();
  await waitForText("tcp:7002", findCard("would open"));
  await assertFitsPhone("part-impact");
  await openScreen("Policy");
  await findCard("Parts").waitFor();
  await assertFitsPhone("parts");
});

test("usage and impact cover the rules of every part", async () => {
  await openScreen("Usage");
  await waitForText("tcp:7001", findCard("in part fleet"));
  await waitForText("tcp:8883", findCard("in part main"));

  const formatPart = (...ip) =>
    JSON.stringify({ grants: [{ src: ["server-2"], dst: ["tag:server"], ip }] });
  await openScreen("Impact");
  await page.getByLabel("Policy to check").fill(formatPart("tcp:7002"));
  await page.getByRole("button", { name: "Dry run" }).click();
  await waitForText("main, fleet", findCard("Name the part"));
  await page.getByLabel("Part", { exact: true }).fill("main");
  await page.getByRole("button", { name: "Dry run" }).click();
  await findCard("this policy of part main would end").waitFor();
  await waitForText("tcp:7002", findCard("would open"));
  // Another part now allows that flow, so the text no longer opens it.
  await cluster.applyPolicy(formatPart("tcp:7001", "tcp:7002"), ["--part=fleet"]);
  await waitForText("None.", findCard("would open"));
  await openScreen("Overview");
});

test("a node shows its proxy, and a proxy its address and sessions", async () => {
  await cluster.runCommand("settings", "set", "proxy_tags=tag:depot");
  // A proxy needs the TCP port with the number of its UDP port. On 127.0.0.1, any client may have it.
  await cluster.startAgent("depot", 1, "tag:depot", "--listen", "127.0.0.2:0");
  await page.goto(`${url}#nodes?name=scanner-1`);
  await waitForText(/:\d+, through proxy depot-1/);
  await page.getByRole("link", { name: "depot-1" }).click();
  await waitForText(/TCP 127\.0\.0\.2:\d+/);
  await waitForText("165 sessions");
  await assertFitsPhone("proxy");
  await page.getByRole("link", { name: "165 sessions" }).click();
  await waitForText("165 nodes connected through depot-1");
  await openScreen("Overview");
  await waitForText("Proxied nodes165");
  await assertFitsPhone("overview");
});

test("the banner explains a mistyped link and a failed request in plain sentences", async () => {
  const waitForBanner = (text) => page.getByRole("alert").getByText(text).waitFor();
  await page.goto(`${url}#changes?id=x`);
  await waitForBanner(/^This link has an invalid id: “x”\.$/);
  await page.goto(`${url}#nodes?state=x`);
  await waitForBanner(/^This link has an invalid state: “x”\.$/);
  await openScreen("Overview");
  for (const [respond, expected] of [
    [(route) => route.abort(), /^The controller did not answer\. Retrying\./],
    [(route) => route.fulfill({ status: 502, body: "<p>" }), /unavailable \(HTTP status 502\)/],
    [(route) => route.fulfill({ body: "{" }), /^The controller's answer was incomplete\./],
  ]) {
    await page.route("**/v1/overview*", respond);
    await waitForBanner(expected);
    await page.unrouteAll();
  }
  await waitForText("Live", page.getByRole("status"));
});

test("a paused controller's data is marked as old, with links to the others", async () => {
  const { pid } = cluster.lab.controllers[0];
  process.kill(pid, "SIGSTOP");
  try {
    await waitForText(/has not answered yet. The data is from \d+ s ago/, page.getByRole("alert"));
    assert.equal(await page.getByRole("alert").getByRole("link").count(), 3);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForText("Live", page.getByRole("status"));
});

test("opening other screens does not hide that the controller is paused", async () => {
  const { pid } = cluster.lab.controllers[0];
  process.kill(pid, "SIGSTOP");
  try {
    let clickCount = 0;
    await waitUntil("the page warns of its old data", async () => {
      await openScreen(clickCount++ % 2 === 0 ? "Nodes" : "Overview");
      return (await page.getByRole("alert").getByText("has not answered yet").count()) > 0;
    });
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await openScreen("Overview");
  await waitForText("Live", page.getByRole("status"));
});

test("a device shows its link, and a WireGuard client its keys and its file", async () => {
  const key = `${"B".repeat(42)}A=`;
  const add = (name, ...link) => cluster.runCommand("node", "add", name, "--via=tag:site", ...link);
  await add("door-1", "--lan-address=192.168.1.40");
  await add("phone-1", `--wireguard-key=${key}`);
  await openScreen("Nodes");
  await page.getByRole("link", { name: "Devices" }).click();
  await page.getByRole("heading", { name: /^2 nodes/ }).waitFor();
  await waitForText("device without a gateway");
  await page.goto(`${url}#nodes?name=door-1`);
  await waitForText("192.168.1.40 via tag:site");
  await page.goto(`${url}#nodes?name=phone-1`);
  await waitForText(key, findCard("phone-1"));
  await waitForText("AllowedIPs", findCard("WireGuard file"));
  await assertFitsPhone("client");
  await openScreen("Overview");
});

test("without a majority the page shows local data and says so", async () => {
  for (const { pid } of cluster.lab.controllers.slice(1)) process.kill(pid, "SIGKILL");
  await waitForText("cannot reach a majority");
  await waitForText("Unreachable");
  await saveScreenshot("no-majority");
});

test("without a majority no error message is labelled as live", async () => {
  for (const link of ["nodes?name=unknown-1", "changes?id=999999", "nodes?limit=many"]) {
    await page.goto(`${url}#overview`);
    await waitForText("Unreachable");
    await page.goto(`${url}#${link}`);
    await waitForText(/(unknown-1|999999|many).*cannot reach a majority/, page.getByRole("alert"));
    await waitForText("Stale", page.getByRole("status"));
  }
});

test("signing out removes the token, the data and the pasted policy", async () => {
  assert.notEqual(await page.locator("#draft-text").inputValue(), "");
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.locator("#draft-text").inputValue(), "");
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.equal(await page.locator("#connection").textContent(), "");
  assert.equal(await page.locator("main").textContent(), "");
});

test("without a majority a wrong token gets an explanation", async () => {
  await signIn(page, "wrong");
  await waitForText("does not know the token", page.getByRole("alert"));
});

test("the next operator gets no dry run of the earlier one's policy", async () => {
  await signIn(page, token);
  await openScreen("Impact");
  await waitForText("Paste a policy");
});

test("no script failed or violated the content security policy", () => {
  assert.deepEqual(pageErrors, []);
});
