// Opens the page in headless Chromium.

import { execFileSync } from "node:child_process";

import { chromium } from "playwright-core";

export async function launchBrowser() {
  const browser = await chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
  // The controllers' certificates come from the cluster's own authority.
  const options = { ignoreHTTPSErrors: true, viewport: { width: 1280, height: 720 } };
  return { browser, page: await browser.newPage(options) };
}

export async function signIn(page, token) {
  await page.getByLabel("Operator token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}
