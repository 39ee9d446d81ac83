// Sign-in, routing, and the refresh of the current screen.

import {
  ApiError,
  ConnectionError,
  confirmMajority,
  expireCaches,
  fetchJson,
  formatQuery,
  hasToken,
  recordMajority,
  setToken,
  watchEvents,
} from "./api.js";
import { renderAudit } from "./audit.js";
import { renderChanges } from "./changes.js";
import { hasData, setControllers, setDataTime, showConnection } from "./connection.js";
import { getElement, patchChildren, patchKeepingFocus } from "./dom.js";
import { formatSentence } from "./format.js";
import { renderImpact, setDraftSubmitted } from "./impact.js";
import { renderNodes } from "./nodes.js";
import { renderOverview } from "./overview.js";
import { renderPolicy } from "./policy.js";
import { SITE_STATES, renderSites } from "./sites.js";
import { TRACE_FIELDS, renderTrace, resetTrace } from "./trace.js";
import { renderUsage } from "./usage.js";

/** @import { Overview, View } from "../types.d.ts" */

/** @type {Map<string, View>} */
const VIEWS = new Map([
  ["#changes", renderChanges],
  ["#nodes", renderNodes],
  ["#sites", renderSites],
  ["#policy", renderPolicy],
  ["#impact", renderImpact],
  ["#usage", renderUsage],
  ["#trace", renderTrace],
  ["#audit", renderAudit],
]);

/** These screens query the nodes, which is too costly for every refresh. */
const SNAPSHOT_SCREENS = new Set(["#impact", "#usage", "#trace"]);

const NUMERIC_PARAMETERS = new Set(["id", "rollback", "limit", "min_lag"]);

// Acknowledgements and heartbeats are not events, so the page also refreshes on a timer.
const OPEN_CHANGE_INTERVAL_MS = 1000;
const IDLE_INTERVAL_MS = 2000;
/** A refresh that takes longer is reported, again after each such interval. */
const SILENCE_TIMEOUT_MS = 3000;
/** The pause after each refresh, which bounds the load that a burst of events causes. */
const MIN_INTERVAL_MS = 500;
const SEARCH_DELAY_MS = 150;
const STALE_MESSAGE = "This controller cannot reach a majority in time.";

const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const draftInput = /** @type {HTMLTextAreaElement} */ (getElement("draft-text"));
const partInput = /** @type {HTMLInputElement} */ (getElement("draft-part"));
const traceForm = /** @type {HTMLFormElement} */ (getElement("trace-form"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** Aborted when the screen or the token changes. */
let screenController = new AbortController();
/** Nonzero while the search box has text that the location lacks. */
let searchTimer = 0;
/** The location whose content is on the screen. */
let renderedHash = "";
/** Runs from a request until a refresh reaches the screen. Opening another screen does not restart it. */
let silenceTimer = 0;

function parseRoute() {
  const [screen, query] = location.hash.split("?");
  return {
    screen: VIEWS.has(screen) ? screen : "#overview",
    parameters: new URLSearchParams(query),
  };
}

/**
 * Refuses a mistyped link, which the API would answer with the message of its parser.
 * @param {string} screen
 * @param {URLSearchParams} parameters
 * @param {Overview} overview
 */
function validateParameters(screen, parameters, overview) {
  const states = screen === "#sites" ? SITE_STATES : Object.keys(overview.node_counts);
  /** @type {(name: string, value: string) => boolean} */
  const isValid = (name, value) => {
    if (NUMERIC_PARAMETERS.has(name)) return /^\d{1,15}$/.test(value);
    if (name === "state") return states.includes(value);
    return !["failing", "device"].includes(name) || ["true", "false"].includes(value);
  };
  for (const [name, value] of parameters) {
    const message = `this link has an invalid ${name}: “${value}”`;
    if (!isValid(name, value)) throw new ApiError({ code: "invalid", message, help: null });
  }
}

/** @param {number} durationMs */
function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** @param {string} message */
function showDisconnection(message) {
  if (renderedHash !== location.hash) patchChildren(getElement("content"), null);
  showConnection("disconnected", message);
}

/**
 * @param {unknown} error
 * @param {boolean} isStale Whether the controller may lack saved changes.
 */
function showError(error, isStale) {
  if (error instanceof ConnectionError) {
    showDisconnection(`${error.message} Retrying.`);
  } else if (!(error instanceof ApiError)) {
    reportError(error);
    showConnection("stale", "This screen cannot be shown. Reload the page.");
  } else if (error.code === "unauthenticated") {
    signOut();
    showConnection("disconnected", formatSentence(error.message));
  } else if (error.code === "unavailable" && !hasData()) {
    signOut();
    showConnection(
      "stale",
      "This controller does not know the token, and cannot reach a majority to check it.",
    );
  } else {
    patchChildren(getElement("content"), null);
    const message = formatSentence(error.message);
    if (error.code === "unavailable") showConnection("stale", message);
    else if (isStale) showConnection("stale", `${message} ${STALE_MESSAGE}`);
    else showConnection("live", message);
  }
}

/**
 * Returns the time until the next refresh.
 * @param {AbortSignal} signal
 */
async function refreshScreen(signal) {
  const { screen, parameters } = parseRoute();
  silenceTimer ||= setInterval(
    () => showDisconnection("The controller has not answered yet."),
    SILENCE_TIMEOUT_MS,
  );
  const isStale = !(await confirmMajority());
  try {
    recordMajority(!isStale);
    /** @type {Overview} */
    const overview = await fetchJson("overview");
    if (!hasData()) {
      setDataTime(overview.unix_ms);
      fetchJson("controllers").then(setControllers, () => {});
    }
    validateParameters(screen, parameters, overview);
    const content = await (VIEWS.get(screen) ?? renderOverview)(parameters, overview);
    if (!signal.aborted) {
      patchKeepingFocus(getElement("content"), content);
      renderedHash = location.hash;
      setDataTime(overview.unix_ms);
      if (isStale) showConnection("stale", STALE_MESSAGE);
      else showConnection(SNAPSHOT_SCREENS.has(screen) ? "snapshot" : "live", null);
    }
    return overview.open_changes.length > 0 ? OPEN_CHANGE_INTERVAL_MS : IDLE_INTERVAL_MS;
  } catch (error) {
    if (!signal.aborted) showError(error, isStale);
    return OPEN_CHANGE_INTERVAL_MS;
  } finally {
    if (!signal.aborted) stopSilenceTimer();
  }
}

function stopSilenceTimer() {
  clearInterval(silenceTimer);
  silenceTimer = 0;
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
  expireCaches();
  getElement("sign-in").hidden = hasToken();
  getElement("navigation").hidden = !hasToken();
  const { screen, parameters } = parseRoute();
  getElement("draft").hidden = !hasToken() || screen !== "#impact";
  if (screen === "#impact") partInput.value = parameters.get("part") ?? "";
  traceForm.hidden = !hasToken() || screen !== "#trace";
  for (const name of TRACE_FIELDS.filter((field) => !traceForm.hidden && parameters.has(field)))
    traceForm[name].value = parameters.get(name);
  for (const link of getElement("navigation").querySelectorAll("a")) {
    link.setAttribute("aria-current", String(link.hash === screen));
    const subject = parameters.get("name") ?? (parameters.has("id") && `#${parameters.get("id")}`);
    if (link.hash === screen)
      document.title = [subject, link.text, "Ceview"].filter(Boolean).join(" · ");
  }
  const search = parameters.get("search") ?? "";
  if (!searchTimer && searchInput.value.trim() !== search) searchInput.value = search;
  if (!hasToken() || document.hidden) stopSilenceTimer();
  if (!hasToken()) tokenInput.focus();
  else if (!document.hidden) runRefreshLoop(screenController.signal);
}

function signOut() {
  setToken(null);
  setDraftSubmitted(false);
  draftInput.value = "";
  resetTrace("none");
  traceForm.reset();
  setDataTime(null);
  patchChildren(getElement("content"), null);
  patchChildren(getElement("banner"), null);
  patchChildren(getElement("connection"), null);
  openScreen();
}

function searchNodes() {
  const { screen, parameters } = parseRoute();
  const isList = screen === "#nodes" && !parameters.has("name");
  const filters = isList ? Object.fromEntries(parameters) : {};
  const hash = `#nodes${formatQuery({ ...filters, after: null, search: searchInput.value.trim() })}`;
  searchTimer = 0;
  if (isList) location.replace(hash);
  else location.assign(hash);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  openScreen();
});
getElement("draft").addEventListener("submit", (event) => {
  event.preventDefault();
  setDraftSubmitted(true);
  history.replaceState(null, "", `#impact${formatQuery({ part: partInput.value.trim() })}`);
  patchChildren(getElement("content"), null);
  openScreen();
});
traceForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const entries = TRACE_FIELDS.map((name) => [name, traceForm[name].value.trim()]);
  history.replaceState(null, "", `#trace${formatQuery(Object.fromEntries(entries))}`);
  resetTrace("send");
  patchChildren(getElement("content"), null);
  openScreen();
});
getElement("content").addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.matches("button.refresh")) openScreen();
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
