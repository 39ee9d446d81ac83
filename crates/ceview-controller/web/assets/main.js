// Sign-in, routing, and the refresh of the current screen.

import { ApiError, fetchOverview, formatQuery, hasToken, setToken, watchEvents } from "./api.js";
import { renderAudit } from "./audit.js";
import { renderChanges } from "./changes.js";
import { renderBadge } from "./components.js";
import { patchChildren } from "./dom.js";
import { renderNodes } from "./nodes.js";
import { renderOverview } from "./overview.js";
import { renderPolicy } from "./policy.js";

/** @import { View } from "../types.d.ts" */

/** @type {Map<string, View>} */
const VIEWS = new Map([
  ["#changes", renderChanges],
  ["#nodes", renderNodes],
  ["#policy", renderPolicy],
  ["#audit", renderAudit],
]);

// Acknowledgements and heartbeats are not events, so the page also refreshes on a timer.
const OPEN_CHANGE_INTERVAL_MS = 1000;
const IDLE_INTERVAL_MS = 5000;
/** The pause after each refresh, which bounds the load that a burst of events causes. */
const MIN_INTERVAL_MS = 500;
const SEARCH_DELAY_MS = 150;
const STALE_MESSAGE = "This controller cannot reach a majority, so its data may be out of date.";

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** Aborted when the screen or the token changes. */
let screenController = new AbortController();
let searchTimer = 0;

function parseRoute() {
  const [screen, query] = location.hash.split("?");
  return {
    screen: VIEWS.has(screen) ? screen : "#overview",
    parameters: new URLSearchParams(query),
  };
}

/** @param {number} durationMs */
function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * @param {"live" | "stale" | "disconnected"} state
 * @param {string | null} message
 */
function showConnection(state, message) {
  patchChildren(getElement("connection"), renderBadge(state));
  patchChildren(getElement("banner"), message);
}

/** @param {unknown} error */
function showError(error) {
  if (!(error instanceof ApiError)) {
    showConnection("disconnected", `The controller did not answer (${error}). Retrying.`);
  } else if (error.code === "unauthenticated") {
    signOut();
    showConnection("disconnected", error.message);
  } else {
    patchChildren(getElement("content"), null);
    showConnection(error.code === "unavailable" ? "stale" : "live", error.message);
  }
}

/**
 * Returns the time until the next refresh.
 * @param {AbortSignal} signal
 */
async function refreshScreen(signal) {
  const { screen, parameters } = parseRoute();
  try {
    const { overview, isStale } = await fetchOverview();
    const content = await (VIEWS.get(screen) ?? renderOverview)(parameters, overview);
    if (!signal.aborted) {
      patchChildren(getElement("content"), content);
      showConnection(isStale ? "stale" : "live", isStale ? STALE_MESSAGE : null);
    }
    return overview.open_changes.length > 0 ? OPEN_CHANGE_INTERVAL_MS : IDLE_INTERVAL_MS;
  } catch (error) {
    if (!signal.aborted) showError(error);
    return OPEN_CHANGE_INTERVAL_MS;
  }
}

/**
 * Refreshes the screen after each event and on a timer, with one refresh in flight at most.
 * @param {AbortSignal} signal
 */
async function runRefreshLoop(signal) {
  let onEvent = () => {};
  let isWatching = false;
  while (!signal.aborted) {
    const nextEvent = new Promise((resolve) => (onEvent = () => resolve(null)));
    if (!isWatching) {
      isWatching = true;
      // The refresh reports whatever made the stream fail.
      const stream = watchEvents(signal, () => onEvent());
      Promise.allSettled([stream]).then(() => (isWatching = false));
    }
    const intervalMs = await refreshScreen(signal);
    await Promise.all([sleep(MIN_INTERVAL_MS), Promise.race([nextEvent, sleep(intervalMs)])]);
  }
}

function openScreen() {
  screenController.abort();
  screenController = new AbortController();
  getElement("sign-in").hidden = hasToken();
  getElement("navigation").hidden = !hasToken();
  const { screen, parameters } = parseRoute();
  for (const link of getElement("navigation").querySelectorAll("a")) {
    link.setAttribute("aria-current", String(link.hash === screen));
  }
  if (document.activeElement !== searchInput) searchInput.value = parameters.get("search") ?? "";
  if (!hasToken()) tokenInput.focus();
  else if (!document.hidden) runRefreshLoop(screenController.signal);
}

function signOut() {
  setToken(null);
  patchChildren(getElement("content"), null);
  patchChildren(getElement("banner"), null);
  openScreen();
}

function searchNodes() {
  const { screen, parameters } = parseRoute();
  const filters = { state: parameters.get("state"), tag: parameters.get("tag") };
  const hash = `#nodes${formatQuery({ search: searchInput.value.trim(), ...filters })}`;
  if (screen === "#nodes" && !parameters.has("name")) location.replace(hash);
  else location.assign(hash);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  openScreen();
});
getElement("sign-out").addEventListener("click", signOut);
searchInput.addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(searchNodes, SEARCH_DELAY_MS);
});
window.addEventListener("hashchange", () => {
  window.scrollTo(0, 0);
  openScreen();
});
document.addEventListener("visibilitychange", openScreen);
openScreen();
