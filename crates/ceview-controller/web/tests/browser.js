// Opens the page in headless Chromium.

import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { chromium } from "playwright-core";

const HOST = "one.ceview.internal";

/** Trusts the authority in the operator's file at `configPath`, and resolves `url` to `address`. */
export async function launchBrowser(configPath, address) {
  const home = mkdtempSync(join(tmpdir(), "ceview-browser-"));
  const database = join(home, ".pki/nssdb");
  mkdirSync(database, { recursive: true });
  const [input] = readFileSync(configPath, "utf8").match(/-----BEGIN[^]*?END CERTIFICATE-----\n/);
  execFileSync("certutil", ["-d", `sql:${database}`, "-N", "--empty-password"]);
  execFileSync("certutil", ["-d", `sql:${database}`, "-A", "-a", "-n", "ceview", "-t", "C,,"], {
    input,
  });
  const browser = await chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-proxy-server",
      `--host-resolver-rules=MAP ${HOST} ${address}`,
    ],
    env: { ...process.env, HOME: home },
  });
  process.on("exit", () => rmSync(home, { recursive: true }));
  return {
    browser,
    page: await browser.newPage({ viewport: { width: 1280, height: 720 } }),
    url: `https://${HOST}/`,
  };
}

export async function signIn(page, token) {
  await page.getByLabel("Operator token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}
