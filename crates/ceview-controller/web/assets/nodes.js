// Node search, and one node in detail.

import { fetchJson } from "./api.js";
import {
  PAGE_SIZE,
  renderBadge,
  renderCard,
  renderChangeLink,
  renderFields,
  renderLink,
  renderNodeLink,
  renderNote,
  renderPager,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatLabel, formatQuantity } from "./format.js";

/** @import { MeshNode, NodeDetail, Page, View } from "../types.d.ts" */

/** @type {View} */
export async function renderNodes(parameters, overview) {
  const name = parameters.get("name");
  if (name) return renderDetail(await fetchJson(`nodes/${encodeURIComponent(name)}`));

  const [search, tag, state, after] = ["search", "tag", "state", "after"].map((key) =>
    parameters.get(key),
  );
  /** @type {Page<MeshNode>} */
  const page = await fetchJson("nodes", { search, tag, state, after, limit: PAGE_SIZE });
  const filters = [null, ...Object.keys(overview.node_counts)].map((option) =>
    renderLink(
      formatLabel(option ?? "all"),
      "nodes",
      { search, tag, state: option },
      { "aria-current": String(option === state) },
    ),
  );
  const rows = page.items.map((node) => [
    [renderNodeLink(node.name), node.error && createElement("div.error", node.error)],
    renderBadge(node.state),
    renderValues(node.addresses),
    node.tags.length > 0 ? renderTags(node.tags) : node.user,
    formatCount(node.generation),
    formatCount(node.lag),
  ]);
  const headings = ["Name", "State", "Addresses", "Tags or user", ">Generation", ">Lag"];
  const title = [
    formatQuantity(page.total_count, "node"),
    tag && ` with ${tag}`,
    search && ` matching “${search}”`,
  ];
  const content = [
    renderTable(headings, rows, "No node matches."),
    renderPager(page, "nodes", parameters),
  ];
  return renderCard(title, content, createElement("span.filters", filters));
}

/** @param {string[]} values The value in use first. */
function renderValues(values) {
  return values.map((value, index) => [
    createElement(index === 0 ? "code" : "code.muted", value),
    " ",
  ]);
}

/** @param {string[]} tags */
function renderTags(tags) {
  return tags.map((tag) => renderLink(tag, "nodes", { tag }, { class: "tag" }));
}

/** @param {NodeDetail} node */
function renderDetail(node) {
  const fields = renderFields([
    ["Error", node.error && createElement("span.error", node.error)],
    ["Cut off because", node.cut_off_reason],
    ["Addresses", renderValues(node.addresses)],
    ["Public keys", renderValues(node.public_keys)],
    ["Keys created", renderTime(node.keys_created_unix_ms)],
    ["Tags", renderTags(node.tags)],
    ["User", node.user],
    ["Generation", `${formatCount(node.generation)}, with ${formatCount(node.lag)} unacknowledged`],
    ["Awaited by", node.awaited_by.map((id) => [renderChangeLink(id), " "])],
    ["Went offline", renderTime(node.offline_since_unix_ms)],
    ["Lease expires", renderTime(node.lease_expires_unix_ms)],
    ["Cut off unless renewed", renderTime(node.cut_off_unix_ms)],
    ["Endpoints", renderValues(node.endpoints)],
    ["Relay", node.relay],
  ]);
  const peers =
    node.peers.length > 0
      ? createElement("div.peers", node.peers.map(renderNodeLink))
      : renderNote("This node has no peerings.");
  return [
    renderCard([node.name, renderBadge(node.state)], fields),
    renderCard("Peers", peers, `${node.peers.length} of ${formatCount(node.peer_count)}`),
  ];
}
