// The sites, and which of them are isolated.

import { fetchJson } from "./api.js";
import {
  PAGE_SIZE,
  renderBadge,
  renderCard,
  renderLink,
  renderPager,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatLabel, formatQuantity } from "./format.js";

/** @import { Page, Site, View } from "../types.d.ts" */

export const SITE_STATES = ["connected", "isolated", "stopped", "reserved"];
const HEADINGS = [
  "Name",
  "State",
  ">Live",
  "Went offline",
  "First lease ends",
  "Last lease ends",
  "Offline start",
];

/** @type {View} */
export async function renderSites(parameters) {
  const [state, after] = ["state", "after"].map((key) => parameters.get(key));
  /** @type {Page<Site>} */
  const page = await fetchJson("sites", { state, after, limit: PAGE_SIZE });
  const filters = [null, ...SITE_STATES].map((option) =>
    renderLink(
      formatLabel(option ?? "all"),
      "sites",
      { state: option },
      { "aria-current": String(option === state) },
    ),
  );
  const rows = page.items.map((site) => [
    [
      renderLink(site.name, "nodes", { site: site.name }),
      site.outdated_count > 0 &&
        createElement("div.error", formatQuantity(site.outdated_count, "outdated agent")),
    ],
    renderBadge(site.state),
    `${formatCount(site.live_count)} of ${formatCount(site.node_count)}`,
    renderTime(site.offline_since_unix_ms),
    renderTime(site.first_lease_expires_unix_ms),
    renderTime(site.last_lease_expires_unix_ms),
    site.has_offline_start ? "yes" : "no",
  ]);
  const content = [
    renderTable(HEADINGS, rows, state ? `No site is ${state}.` : "No node has a site."),
    renderPager(page, "sites", parameters),
  ];
  const title = formatQuantity(page.total_count, "site");
  return renderCard(title, content, createElement("span.filters", filters));
}
