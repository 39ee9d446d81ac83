// Reads the operator API with the token of this tab.

import { getUnixMs, setControllerTime } from "./format.js";

const TOKEN_KEY = "ceview-token";
const REQUEST_TIMEOUT_MS = 15_000;
const MAJORITY_TIMEOUT_MS = 1500;
/** Nodes reconnect for this long after an outage, so their answers are kept only briefly. */
const RECOVERY_DURATION_MS = 60_000;
const RECOVERY_CACHE_LIFETIME_MS = 5000;

export class ApiError extends Error {
  /** @param {{code: string, message: string, help: string | null}} problem */
  constructor({ code, message, help }) {
    super(help ? `${message}; ${help}` : message);
    this.code = code;
  }
}

/** No usable response arrived. The message is a sentence for the operator. */
export class ConnectionError extends Error {}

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
  const request = fetch(`/v1/${path}`, { headers, signal, cache: "no-store", ...options });
  const response = await request.catch(() => {
    throw new ConnectionError("The controller did not answer.");
  });
  setControllerTime(response.headers.get("date"));
  if (response.ok) return response;
  // A load balancer in front of the controller has an error format of its own.
  const problem = await response.json().catch(() => null);
  if (problem?.code && problem.message) throw new ApiError(problem);
  throw new ConnectionError(`The controller is unavailable (HTTP status ${response.status}).`);
}

/** @param {Response} response */
function readJson(response) {
  return response.json().catch(() => {
    throw new ConnectionError("The controller's answer was incomplete.");
  });
}

/**
 * Reads the controller's own state, which is current if `confirmMajority` has just succeeded.
 * @template T
 * @param {string} path
 * @param {Record<string, string | number | boolean | null>} [parameters]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, parameters = {}) {
  return readJson(await sendRequest(path + formatQuery({ ...parameters, stale: true })));
}

/**
 * Posts a request that saves nothing. Like `fetchJson`, it uses the controller's own state.
 * @template T
 * @param {string} path
 * @param {object} body
 * @returns {Promise<T>}
 */
export async function postJson(path, body) {
  const options = { method: "POST", body: JSON.stringify(body) };
  return readJson(await sendRequest(`${path}?stale=true`, options));
}

/**
 * Makes a dry run, which changes nothing and which any token may make.
 * @param {string} path
 * @param {object | string} body
 * @param {number} maxExamples
 * @param {string | null} part
 * @returns {Promise<import("../types.d.ts").Outcome>}
 */
export async function fetchPreview(path, body, maxExamples, part) {
  const options = { method: "POST", body: JSON.stringify(body) };
  const query = formatQuery({ dry_run: true, force: true, max_examples: maxExamples, part });
  return readJson(await sendRequest(path + query, options));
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

let isInOutage = false;
let outageEndUnixMs = -Infinity;

/** @param {boolean} hasMajority */
export function recordMajority(hasMajority) {
  if (isInOutage && hasMajority) {
    outageEndUnixMs = getUnixMs();
    expireCaches();
  }
  isInOutage = !hasMajority;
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
    if (cached?.key === key) {
      const isFromRecovery = cached.unixMs < outageEndUnixMs + RECOVERY_DURATION_MS;
      const maxAgeMs = isFromRecovery ? RECOVERY_CACHE_LIFETIME_MS : lifetimeMs;
      if (getUnixMs() - cached.unixMs < maxAgeMs) return cached;
    }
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
