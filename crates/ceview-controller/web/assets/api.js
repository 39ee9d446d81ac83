// Reads the operator API with the token of this tab.

const TOKEN_KEY = "ceview-token";
const REQUEST_TIMEOUT_MS = 15_000;

export class ApiError extends Error {
  /** @param {{code: string, message: string, help: string | null}} problem */
  constructor({ code, message, help }) {
    super(help ? `${message}; ${help}` : message);
    this.code = code;
  }
}

/** Whether reads skip the majority check, because it failed at the start of this refresh. */
let isStale = false;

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
 * @param {AbortSignal} signal
 */
async function sendRequest(path, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`/v1/${path}`, { headers, signal, cache: "no-store" });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/**
 * @template T
 * @param {string} path
 * @param {Record<string, string | number | boolean | null>} [parameters]
 * @returns {Promise<T>}
 */
export async function fetchJson(path, parameters = {}) {
  const query = formatQuery({ ...parameters, stale: isStale || null });
  const response = await sendRequest(path + query, AbortSignal.timeout(REQUEST_TIMEOUT_MS));
  return response.json();
}

/**
 * Starts a refresh. Without a majority, this and the following reads use the local state.
 * @returns {Promise<{overview: import("../types.d.ts").Overview, isStale: boolean}>}
 */
export async function fetchOverview() {
  try {
    const response = await sendRequest("overview", AbortSignal.timeout(REQUEST_TIMEOUT_MS));
    isStale = false;
    return { overview: await response.json(), isStale };
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "unavailable")) throw error;
    isStale = true;
    return { overview: await fetchJson("overview"), isStale };
  }
}

/**
 * Calls `onEvent` whenever events arrive, until the stream ends. `EventSource` cannot send a token.
 * @param {AbortSignal} signal
 * @param {() => void} onEvent
 */
export async function watchEvents(signal, onEvent) {
  const response = await sendRequest("events/stream", signal);
  const reader = response.body?.getReader();
  while (reader && !(await reader.read()).done) onEvent();
}
