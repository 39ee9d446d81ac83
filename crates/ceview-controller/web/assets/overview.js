// The first screen: totals, controllers and open changes.

import { fetchJson } from "./api.js";
import { renderChangeTable } from "./changes.js";
import { renderBadge, renderCard, renderLink, renderNote } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { HEALTH_FILTERS } from "./nodes.js";
import { renderProgress } from "./progress.js";

/** @import { Change, ChangeDetail, ClusterStatus, Overview, Page, Site, View } from "../types.d.ts" */

const MAX_CARD_COUNT = 6;
const LIST_LIMIT = 3;
const RECENT_CHANGE_COUNT = 5;

/** @type {View} */
export async function renderOverview(_parameters, overview) {
  const openChanges = overview.open_changes;
  const { offline, cut_off } = overview.node_counts;
  /** @type {[ClusterStatus, Page<Site> | null, Page<Change>, ChangeDetail[]]} */
  const [cluster, isolated, recent, details] = await Promise.all([
    fetchJson("controllers"),
    offline + cut_off > 0 ? fetchJson("sites", { state: "isolated", limit: LIST_LIMIT }) : null,
    fetchJson("changes", { limit: RECENT_CHANGE_COUNT }),
    Promise.all(
      openChanges
        .slice(0, MAX_CARD_COUNT)
        .map(({ id }) => fetchJson(`changes/${id}`, { limit: LIST_LIMIT })),
    ),
  ]);
  const omittedCount = openChanges.length - details.length;
  return [
    renderTotals(overview),
    isolated && renderIsolatedSites(isolated),
    renderControllers(cluster),
    createElement("div.stack", [
      details.map((change) => renderProgress(change, LIST_LIMIT)),
      details.length === 0 && createElement("section.card", renderNote("No change is open.")),
      omittedCount > 0 && renderLink(formatQuantity(omittedCount, "more open change"), "changes"),
    ]),
    renderCard("Recent changes", renderChangeTable(recent.items), renderLink("All", "changes")),
  ];
}

/** @param {Overview} overview */
function renderTotals(overview) {
  /** @type {(label: string, value: string) => Element[]} */
  const renderTotal = (label, value) => [
    createElement("span.muted", label),
    createElement("strong", value),
  ];
  const { live, offline, cut_off } = overview.node_counts;
  /** @type {(label: string, count: number, tone: string, filter: Record<string, string | number>) => Element} */
  const renderProblem = (label, count, tone, filter) => {
    const total = count > 0 ? ` of ${formatCount(live + offline + cut_off)}` : "";
    return renderLink(
      renderTotal(label, formatCount(count) + total),
      "nodes",
      filter,
      count > 0 ? { "data-tone": tone } : {},
    );
  };
  return createElement("section.card.totals", [
    renderLink(renderTotal("Live nodes", formatCount(live)), "nodes", { state: "live" }),
    renderProblem("Offline", offline, "warning", { state: "offline" }),
    renderProblem("Cut off", cut_off, "danger", { state: "cut_off" }),
    renderProblem("Failing", overview.failing_node_count, "danger", HEALTH_FILTERS.failing),
    renderProblem("Lagging", overview.lagging_node_count, "warning", HEALTH_FILTERS.lagging),
    renderLink(renderTotal("Rules", formatCount(overview.in_force_rule_count)), "policy"),
    overview.proxy_count > 0 &&
      createElement("div", renderTotal("Proxied nodes", formatCount(overview.proxied_node_count))),
    createElement("div", renderTotal("Peerings", formatCount(overview.peering_count))),
    createElement("div", renderTotal("Generation", formatCount(overview.generation))),
    createElement("div", renderTotal("Address range", overview.range ?? "none")),
  ]);
}

/** @param {Page<Site>} page */
function renderIsolatedSites({ items, total_count }) {
  if (total_count === 0) return null;
  return createElement("p.card.cause", [
    renderLink(formatQuantity(total_count, "isolated site"), "sites", { state: "isolated" }),
    `: ${items.map(({ name }) => name).join(", ")}${total_count > items.length ? ", …" : ""}`,
  ]);
}

/** @param {ClusterStatus} cluster */
function renderControllers({ controllers, warnings }) {
  const cards = controllers.map(({ id, role, api_address, status }) =>
    createElement("div.card.controller", [
      createElement("b", `Controller ${id}`),
      renderBadge(role),
      createElement("span.muted", [
        api_address,
        status && ` · term ${status.term} · applied ${formatCount(status.applied_index)}`,
      ]),
      status?.blocked_reason ? createElement("span.error", status.blocked_reason) : null,
    ]),
  );
  return createElement("div.stack", [
    createElement("section.controllers", cards, { "aria-label": "Controllers" }),
    warnings.length > 0 &&
      createElement(
        "div.card.cause",
        warnings.map((warning) => createElement("p", warning)),
      ),
  ]);
}
