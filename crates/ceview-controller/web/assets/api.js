// Reads the operator API with the token of this tab.

import { getUnixMs, setControllerTime } from "./format.js";

const TOKEN_KEY = "ceview-token";
const REQUEST_TIMEOUT_MS = 15_000;
const MAJORITY_TIMEOUT_MS = 1500;

export class ApiError extends Error {
  /** @param {{code: string, message: string, help: string | null}} problem */
  constructor({ code, message, help }) {
    super(help ? `${message}; ${help}` : message);
    this.code = code;
  }
}

/** @type {Promise<boolean> | null} The check that `confirmMajority` has in flight. */
let majorityCheck = null;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Omits the parameters that are null or empty.
 * @param {Record<string, string | number | boolean | null>} parameters
 */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value !== null && value !== "");
  const query = new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
  return query.size > 0 ? `?${query}` : "";
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
async function sendRequest(path, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`/v1/${path}`, { headers, signal, cache: "no-store", ...options });
  setControllerTime(response.headers.get("date"));
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/**
 * Reads the controller's own state, which is current if `confirmMajority` has just succeeded.
 * @template T
 * @param {string} path
 * @param {Record<string, string | number | boolean | null>} [parameters]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, parameters = {}) {
  return (await sendRequest(path + formatQuery({ ...parameters, stale: true }))).json();
}

/**
 * Makes a dry run, which changes nothing and which any token may make.
 * @param {string} path
 * @param {object} body
 * @returns {Promise<import("../types.d.ts").Outcome>}
 */
export async function fetchPreview(path, body) {
  const options = { method: "POST", body: JSON.stringify(body) };
  return (await sendRequest(`${path}?dry_run=true&force=true`, options)).json();
}

/**
 * Returns whether the controller has every saved change. Without a majority it answers only after
 * seconds, so the result is `false` from the timeout until that request has ended.
 */
export function confirmMajority() {
  majorityCheck ??= new Promise((resolve) => {
    setTimeout(() => resolve(false), MAJORITY_TIMEOUT_MS);
    Promise.allSettled([sendRequest("settings")]).then(([{ status }]) => {
      majorityCheck = null;
      resolve(status === "fulfilled");
    });
  });
  return majorityCheck;
}

let cacheVersion = 0;

/** Makes every cache repeat its request. */
export function expireCaches() {
  cacheVersion += 1;
}

/**
 * Returns a function that repeats a costly request only for another key, or after `lifetimeMs`.
 * A refusal is a result too, so that a screen can show it beside its other content.
 * @template T
 * @param {number} lifetimeMs
 * @returns {(key: string, request: () => Promise<T>) => Promise<{result: T | ApiError, unixMs: number}>}
 */
export function createCache(lifetimeMs) {
  /** @type {{key: string, result: T | ApiError, unixMs: number} | null} */
  let cached = null;
  return async (subject, request) => {
    const key = `${cacheVersion}/${subject}`;
    if (cached?.key === key && getUnixMs() - cached.unixMs < lifetimeMs) return cached;
    const result = await request().catch((error) => {
      if (error instanceof ApiError && !["unauthenticated", "unavailable"].includes(error.code))
        return error;
      throw error;
    });
    return (cached = { key, result, unixMs: getUnixMs() });
  };
}

/**
 * Calls `onEvent` whenever events arrive, until the stream ends. `EventSource` cannot send a token.
 * @param {AbortSignal} signal
 * @param {() => void} onEvent
 */
export async function watchEvents(signal, onEvent) {
  const response = await sendRequest("events/stream", { signal });
  const reader = response.body?.getReader();
  while (reader && !(await reader.read()).done) onEvent();
}
