// Policy versions, each with its text diff and the flows that it opens and closes.

import { fetchJson } from "./api.js";
import {
  renderCard,
  renderLink,
  renderNote,
  renderPager,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

/** @import { FlowChange, Page, PolicyDiff, PolicyVersion, View } from "../types.d.ts" */

const VERSION_PAGE_SIZE = 15;
const MAX_LINE_COUNT = 2000;
const MAX_SERVICE_COUNT = 8;
const DIFF_LIFETIME_MS = 30_000;

/** @type {Record<string, string>} */
const LINE_SELECTORS = { "+": "ins", "-": "del", "@": "span.muted" };

/** @type {{diff: PolicyDiff, epoch: number, expiresAt: number} | null} */
let cached = null;

/**
 * A diff is costly for the controller, so it is not fetched again on each refresh. Its flows
 * follow the nodes, and a restore from backup reuses IDs in a new epoch.
 * @param {number} id
 * @param {number} epoch
 */
async function fetchDiff(id, epoch) {
  if (cached?.diff.to !== id || cached.epoch !== epoch || performance.now() >= cached.expiresAt) {
    /** @type {PolicyDiff} */
    const diff = await fetchJson("policy/diff", { to: id });
    cached = { diff, epoch, expiresAt: performance.now() + DIFF_LIFETIME_MS };
  }
  return cached.diff;
}

/** @type {View} */
export async function renderPolicy(parameters, overview) {
  const after = parameters.get("after");
  /** @type {Page<PolicyVersion>} */
  const page = await fetchJson("policy/versions", { limit: VERSION_PAGE_SIZE, after });
  if (page.items.length === 0) {
    return renderCard(
      "Policy",
      renderNote("No policy has been applied, so all traffic is denied."),
    );
  }
  const selectedId = Number(parameters.get("id") ?? page.items[0].id);
  const diff = await fetchDiff(selectedId, overview.epoch);
  const versions = page.items.map(({ id, change }) => {
    const origin =
      change &&
      createElement("span.muted", [`${change.actor}, `, renderTime(change.saved_unix_ms)]);
    const attributes = { class: "version", "aria-current": String(id === selectedId) };
    return renderLink([createElement("b", `#${id}`), origin], "policy", { id, after }, attributes);
  });
  const { opened, opened_count, closed, closed_count } = diff.flows;
  return createElement("div.sidebar-layout", [
    renderCard("Versions", [versions, renderPager(page, "policy", parameters)]),
    createElement("div.stack", [
      renderCard(
        `Policy #${diff.to}`,
        renderTextDiff(diff.text_diff),
        diff.from > 0 && `compared with #${diff.from}`,
      ),
      renderFlows("Flows opened", opened, opened_count),
      renderFlows("Flows closed", closed, closed_count),
    ]),
  ]);
}

/** @param {string} unifiedDiff */
function renderTextDiff(unifiedDiff) {
  const firstHunk = unifiedDiff.search(/^@@/m);
  if (firstHunk < 0) return renderNote("The text is unchanged.");
  const lines = unifiedDiff.slice(firstHunk).trimEnd().split("\n");
  const elements = lines
    .slice(0, MAX_LINE_COUNT)
    .map((line) => createElement(LINE_SELECTORS[line.charAt(0)] ?? "span", `${line}\n`));
  const omittedCount = lines.length - elements.length;
  return [
    createElement("pre.diff", elements),
    omittedCount > 0 && renderNote(`${formatQuantity(omittedCount, "more line")} not shown.`),
  ];
}

/**
 * @param {string} title
 * @param {FlowChange[]} flows
 * @param {number} totalCount
 */
function renderFlows(title, flows, totalCount) {
  const rows = flows.map(({ services, ...flow }) => [
    createElement("code", flow.source),
    createElement("code", flow.destination),
    [
      createElement("code", services.slice(0, MAX_SERVICE_COUNT).join(", ")),
      services.length > MAX_SERVICE_COUNT && ` and ${services.length - MAX_SERVICE_COUNT} more`,
    ],
    `${formatCount(flow.source_count)} → ${formatCount(flow.destination_count)}`,
    formatCount(flow.pair_count),
  ]);
  const table = renderTable(
    ["Source", "Destination", "Services", ">Nodes", ">Pairs"],
    rows,
    "None.",
  );
  const limitText =
    flows.length < totalCount ? `, largest ${flows.length} of ${formatCount(totalCount)}` : "";
  return renderCard(title, table, `between today's nodes${limitText}`);
}
