// A lab cluster with agents, driven through the command line.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createWriteStream } from "node:fs";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

const BINARY = process.env.CEVIEW_BINARY;
const TIMEOUT_MS = 60_000;

export async function waitUntil(description, condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new Error(`timed out waiting until ${description}`);
    await setTimeout(100);
  }
}

export class Cluster {
  #agents = new Map();

  async start() {
    this.directory = await mkdtemp(join(tmpdir(), "ceview-web-"));
    this.labDirectory = join(this.directory, "lab");
    await this.runCommand("lab", "up", "--dir", this.labDirectory, "--nodes", "0");
    this.lab = JSON.parse(await readFile(join(this.labDirectory, "lab.json"), "utf8"));
    const { controllers } = await this.readJson("controller", "status");
    this.address = controllers[0].api_address;
  }

  async stop({ keepsLogs = false } = {}) {
    await Promise.all([...this.#agents.keys()].map((name) => this.killAgent(name)));
    await this.runCommand("lab", "down", "--dir", this.labDirectory);
    if (!keepsLogs) await rm(this.directory, { recursive: true });
  }

  async runCommand(...args) {
    const env = { ...process.env, CEVIEW_CONFIG: this.lab?.config };
    const { stdout } = await promisify(execFile)(BINARY, args, { env, timeout: TIMEOUT_MS });
    return stdout.trim();
  }

  async readJson(...args) {
    return JSON.parse(await this.runCommand(...args, "--json"));
  }

  async applyPolicy(text, options = ["--wait", "complete"]) {
    const path = join(this.directory, "policy.hujson");
    await writeFile(path, text);
    return this.readJson("policy", "apply", path, ...options);
  }

  /** Starts or restarts `nodeCount` nodes, and returns when they are live. */
  async startAgent(name, nodeCount, tag, ...options) {
    const token = await this.runCommand("token", "create", "--tag", tag, "--reusable");
    const args = [
      "agent",
      "--data-dir",
      join(this.directory, name),
      "--token",
      token,
      "--name",
      name,
    ];
    args.push("--nodes", nodeCount, ...options);
    if (!options.includes("--listen")) args.push("--listen", "127.0.0.1:0");
    // A pipe, because `setDiskFull` also limits a log file that the agent writes itself.
    const agent = spawn(BINARY, args, { stdio: ["ignore", "ignore", "pipe"] });
    agent.stderr.pipe(createWriteStream(join(this.directory, `${name}.log`), { flags: "a" }));
    this.#agents.set(name, agent);
    await waitUntil(`the ${nodeCount} nodes of ${name} are live`, async () => {
      const filter = ["--tag", tag, "--search", `${name}-`, "--state", "live"];
      return (await this.readJson("node", "list", ...filter)).length === nodeCount;
    });
  }

  async killAgent(name) {
    const agent = this.#agents.get(name);
    this.#agents.delete(name);
    if (agent.kill("SIGKILL")) await once(agent, "exit");
  }

  /** Kills the agent, and starts it from a copy of its directory. */
  async copyAgent(name) {
    await this.killAgent(name);
    await this.waitForNodes(`tag:${name}`, "offline", 1);
    const [directory, copy] = [name, `${name}-copy`].map((it) => join(this.directory, it));
    await cp(directory, copy, { recursive: true, filter: (path) => !path.endsWith(".sock") });
    await rm(directory, { recursive: true });
    await cp(copy, directory, { recursive: true });
    await this.startAgent(name, 1, `tag:${name}`);
  }

  /** Makes every write of the agent fail, as on a full disk, or succeed again. */
  async setDiskFull(name, isFull) {
    const args = [`--pid=${this.#agents.get(name).pid}`, `--fsize=${isFull ? 0 : "unlimited"}:`];
    await promisify(execFile)("prlimit", args);
  }

  /** Returns once each of the `nodeCount` nodes of the agent has its lease on disk. */
  async waitForStoredLeases(name, nodeCount) {
    for (let number = 1; number <= nodeCount; number++) {
      const options = ["--data-dir", join(this.directory, name), "--name", `${name}-${number}`];
      await waitUntil(`${name}-${number} has stored its lease`, async () => {
        return (await this.readJson("status", ...options)).can_start_offline;
      });
    }
  }

  waitForNodes(tag, state, nodeCount) {
    return waitUntil(`${nodeCount} nodes with ${tag} are ${state}`, async () => {
      const nodes = await this.readJson("node", "list", "--tag", tag);
      return nodes.filter((node) => node.state === state).length === nodeCount;
    });
  }
}
