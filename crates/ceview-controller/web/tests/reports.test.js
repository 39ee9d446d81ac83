// Checks what the page says about queues, versions and nodes. Each test has its own cluster.

import assert from "node:assert/strict";
import { test as defineTest } from "node:test";

import { launchBrowser, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

// Each browser removes its profile when the process exits.
process.setMaxListeners(0);

const QUEUED = ["--no-overlap", "--wait=saved"];

let cluster, page, url;

function test(name, run) {
  defineTest(name, async () => {
    let browser;
    cluster = new Cluster();
    await cluster.start();
    try {
      ({ browser, page, url } = await launchBrowser(cluster.lab.config, cluster.address));
      page.setDefaultTimeout(60_000);
      await page.goto(url);
      const options = ["--operator", "viewer", "--read-only"];
      await signIn(page, await cluster.runCommand("token", "create", ...options));
      await run();
    } finally {
      await browser?.close();
      await cluster.stop();
    }
  });
}

const waitForText = (text, parent = page) => parent.getByText(text).first().waitFor();
const findCard = (name) => page.locator(".card", { has: page.getByRole("heading", { name }) });
const readFocusedText = () => page.evaluate(() => document.activeElement.closest("a")?.text);

function applyPorts(ports, options) {
  const grants = ports.map((port) => ({ src: ["tag:truck"], dst: ["tag:dock"], ip: [port] }));
  return cluster.applyPolicy(JSON.stringify({ grants }, null, 1), options);
}

async function stopNode(name) {
  await cluster.killAgent(name);
  await cluster.waitForNodes(`tag:${name}`, "offline", 1);
}

/** Returns a removal of tcp:1 between two offline nodes. The truck's lease is 30 min. */
async function holdQueue() {
  await cluster.runCommand("settings", "set", "offline_deadline_by_tag.tag:truck=30m");
  for (const name of ["truck", "dock"]) await cluster.startAgent(name, 1, `tag:${name}`);
  await applyPorts(["tcp:1"]);
  await Promise.all(["truck", "dock"].map(stopNode));
  return applyPorts([], ["--wait=running"]);
}

/** Opens change `id`, and runs the command of its page that contains `text`. */
async function runOfferedCommand(id, text) {
  await page.goto(`${url}#changes?id=${id}`);
  const command = await findCard(`#${id}`).locator("code", { hasText: text }).textContent();
  await cluster.runCommand(...command.split(" ").slice(1));
  return command;
}

test("a removal and its queue wait only for the shorter lease of a pair", async () => {
  const removal = await holdQueue();
  const { id } = await applyPorts(["tcp:2"], QUEUED);
  await page.goto(`${url}#changes?id=${id}`);
  await findCard("Details").waitFor();
  assert.match(await page.getByText("This ends").textContent(), /in \d+ min/);
  assert.match(await page.getByRole("row", { name: "dock-1 Offline" }).textContent(), /in \d+ min/);
  await page.goto(`${url}#changes?id=${removal.id}`);
  assert.match(await page.getByText("The wait ends").textContent(), /in \d+ min/);
});

test("the offered abort works behind a queued retag", async () => {
  await holdQueue();
  const retag = await cluster.readJson("node", "tag", "dock-1", "--add", "cold", ...QUEUED);
  const { id } = await applyPorts(["tcp:2"], QUEUED);
  // The page reads its controller's own state, which can lag until the next refresh.
  await page.goto(`${url}#changes?id=${id}`);
  await findCard(`#${id}`).waitFor();
  assert.equal(await runOfferedCommand(retag.id, "change abort"), `ceview change abort ${id}`);
  await waitForText(`ceview change abort ${retag.id}`);
  await runOfferedCommand(retag.id, "change abort");
});

test("a renumber with an offline node offers its approval", async () => {
  for (const name of ["truck", "dock"]) await cluster.startAgent(name, 1, `tag:${name}`);
  await applyPorts(["tcp:1"]);
  await stopNode("truck");
  const { id } = await cluster.readJson("renumber", "10.20.0.0/16", "--staged", "--wait=saved");
  await cluster.runCommand("change", "advance", id, "--all", "--wait=saved");
  await runOfferedCommand(id, "approve-retire");
  await page.locator("code", { hasText: "approve-retire" }).waitFor({ state: "detached" });
});

test("a skipped change has one name, and names its successor", async () => {
  await holdQueue();
  const skipped = await applyPorts(["tcp:2"], QUEUED);
  const successor = await applyPorts(["tcp:1"], ["--wait=running"]);
  for (const screen of ["policy", "changes"]) {
    await page.goto(`${url}#${screen}?id=${skipped.id}`);
    await findCard(screen === "policy" ? "Versions" : "Details").waitFor();
    await waitForText(`Skipped by #${successor.id}`);
    assert.equal(await page.getByText("Aborted").count(), 0);
  }
  await waitForText("undoes its edits");
  const history = await cluster.runCommand("policy", "history");
  assert.match(history, new RegExp(`^${skipped.id} +skipped`, "m"));
});

test("an aborted version keeps its order, and each diff names its true base", async () => {
  const removal = await holdQueue();
  const ids = [];
  for (const port of [2, 3, 4]) ids.push((await applyPorts([`tcp:${port}`], QUEUED)).id);
  const waitForBase = async (id, baseId, removedText) => {
    await page.goto(`${url}#policy?id=${id}`);
    await waitForText(`compared with #${baseId}`, findCard(`Policy #${id}`));
    await waitForText(removedText, page.locator("del"));
  };
  await waitForBase(ids[2], ids[1], "tcp:3");
  await cluster.runCommand("change", "abort", ids[1]);
  // A cached diff expires after 30 s.
  await page.getByText(`compared with #${ids[0]}`).waitFor({ timeout: 20_000 });
  await waitForBase(ids[1], ids[0], "tcp:2");
  const listed = await page.locator(".version b").allTextContents();
  const expected = [...ids.toReversed(), removal.id].map((id) => `#${id}`);
  assert.deepEqual(listed.slice(0, expected.length), expected);
});

test("a complete change names the offline nodes that lack it", async () => {
  for (const name of ["truck", "dock"]) await cluster.startAgent(name, 1, `tag:${name}`);
  await stopNode("truck");
  const { id } = await applyPorts(["tcp:1"]);
  await page.goto(`${url}#changes?id=${id}`);
  await waitForText("Not acknowledged by 1 node, 1 not live");
  await page.getByRole("link", { name: "truck-1" }).waitFor();
});

test("a node warns of an earlier run", async () => {
  await cluster.startAgent("truck", 1, "tag:truck");
  await cluster.copyAgent("truck");
  await page.goto(`${url}#nodes?name=truck-1`);
  await waitForText("ceview node confirm-down truck-1~earlier");
});

test("a client without a gateway has warnings and no placeholder key, also once revoked", async () => {
  const key = `--wireguard-key=${"B".repeat(42)}A=`;
  await cluster.runCommand("node", "add", "phone-1", "--via=tag:site", key);
  await page.goto(`${url}#nodes?name=phone-1`);
  await waitForText("has no Endpoint", findCard("WireGuard file"));
  await waitForText("start an agent of tag:site with --gateway");
  assert.equal(await page.getByText("AAAA").count(), 0);
  await cluster.runCommand("node", "revoke", "phone-1", "--wait=saved");
  await waitForText("Revoked", findCard("phone-1"));
  assert.equal(await page.getByText("AAAA").count(), 0);
});

test("paging with the keyboard moves the focus to no other link", async () => {
  await cluster.startAgent("truck", 101, "tag:truck");
  await page.goto(`${url}#nodes`);
  await page.getByText("Next page").press("Enter");
  await waitForText("First page");
  assert.equal(await readFocusedText(), "Next page");
  await page.keyboard.press("Enter");
  await waitForText("1 of 101");
  await page.getByText("First page").press("Enter");
  await waitForText("50 of 101");
  assert.equal(await readFocusedText(), undefined);
});

test("a search keeps the filters, and Back restores its text", async () => {
  for (const name of ["truck", "dock"]) await cluster.startAgent(name, 2, `tag:${name}`);
  await page.goto(`${url}#nodes?tag=tag:truck&state=live`);
  const search = page.getByLabel("Search nodes");
  await search.fill("-1");
  await waitForText("1 node with tag:truck matching “-1”");
  await waitForText("Live", page.locator(".filters [aria-current=true]"));
  await page.getByRole("link", { name: "truck-1" }).click();
  await findCard("Peers").waitFor();
  await search.fill("dock");
  await waitForText("2 nodes matching");
  await page.goBack();
  await page.goBack();
  await waitForText("1 node with tag:truck matching “-1”");
  assert.equal(await search.inputValue(), "-1");
});

test("long names, tags and messages push no column off the screen", async () => {
  const name = "n".repeat(60);
  const tags = [..."abcd"].map((letter) => `tag:${letter.repeat(60)}`);
  for (const agent of [name, "dock"]) await cluster.startAgent(agent, 1, "tag:truck");
  await cluster.runCommand("node", "tag", `${name}-1`, "--add", tags.join(), "-m", "m".repeat(300));
  await cluster.killAgent(name);
  await cluster.waitForNodes(tags[0], "offline", 1);
  await cluster.runCommand("key", "rotate", "--all");
  for (const [screen, text] of [
    ["nodes", "2 nodes"],
    [`nodes?name=${name}-1`, "Public keys"],
    ["changes", "mmm"],
    ["overview", "Awaited longest"],
    ["policy", "Versions"],
    ["audit", "Action"],
  ]) {
    await page.goto(`${url}#${screen}`);
    await waitForText(text, page.locator("main"));
    const overflowing = await page
      .locator("html, .card, .scroll")
      .evaluateAll((all) =>
        all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.textContent),
      );
    assert.deepEqual(overflowing, [], screen);
  }
});

test("usage follows the end of a stage, and the start of an access grant", async () => {
  for (const name of ["truck", "dock"]) await cluster.startAgent(name, 1, `tag:${name}`);
  await cluster.runCommand("policy", "part", "create", "docks", "--dst", "tag:dock");
  await applyPorts(["tcp:1"], ["--part=docks"]);
  const { id } = await applyPorts(["tcp:4242"], ["--part=docks", "--revert-after=1h"]);
  await page.goto(`${url}#policy?id=${id}&part=docks`);
  await findCard("Flows opened").waitFor();
  await page.goto(`${url}#usage?part=docks`);
  await waitForText('"tcp:1"');
  await cluster.runCommand("change", "confirm", String(id));
  await waitForText("tcp:4242");
  const query = page.waitForRequest((request) => request.url().includes("/v1/policy/usage"));
  await cluster.runCommand("access", "grant", "tag:truck", "tag:dock", "22", "--for=1h");
  await query;
});

test("the versions say where a staged change is in force", async () => {
  await cluster.startAgent("truck", 1, "tag:truck");
  await cluster.startAgent("dock", 2, "tag:dock");
  const previous = await applyPorts(["tcp:1"]);
  const { id } = await applyPorts(["tcp:2"], ["--staged", "--revert-after=1h", "--wait=running"]);
  const findBadges = (versionId) => page.locator(`.version[href$="id=${versionId}"] .badge`);
  const waitForBadge = (versionId, text) =>
    findBadges(versionId).getByText(text, { exact: true }).waitFor();
  await page.goto(`${url}#policy`);
  await waitForBadge(previous.id, "In force");
  assert.deepEqual(await findBadges(id).allTextContents(), ["Staged"]);

  await cluster.runCommand("change", "advance", id, "--node", "dock-1");
  for (const versionId of [previous.id, id]) await waitForBadge(versionId, "Partly in force");
  for (const screen of ["policy", "usage"]) {
    await page.goto(`${url}#${screen}`);
    await findCard(screen === "policy" ? "Versions" : "unused").waitFor();
    await waitForText(`#${id} is in force at 1 of 2 destinations`);
  }

  await page.goto(`${url}#policy`);
  await cluster.runCommand("change", "advance", id, "--all");
  await waitForBadge(id, "In force");
  await waitForBadge(previous.id, "Returns on abort");

  await cluster.runCommand("change", "abort", id, "--wait", "aborted");
  await waitForBadge(previous.id, "In force");
});
