// Node search, and one node in detail.

import { fetchJson, formatQuery } from "./api.js";
import {
  PAGE_SIZE,
  getListLimit,
  renderBadge,
  renderCard,
  renderChangeLink,
  renderFields,
  renderLink,
  renderNodeLink,
  renderNote,
  renderOmissions,
  renderPager,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatLabel, formatQuantity } from "./format.js";

/** @import { MeshNode, NodeDetail, Page, View, WireguardConfig } from "../types.d.ts" */

export const HEALTH_FILTERS = {
  failing: { failing: "true" },
  lagging: { state: "live", min_lag: 1 },
};

/** @type {View} */
export async function renderNodes(parameters, overview) {
  const name = parameters.get("name");
  if (name) {
    const path = `nodes/${encodeURIComponent(name)}`;
    /** @type {NodeDetail} */
    const node = await fetchJson(path, { limit: getListLimit(parameters) });
    const client = node.device?.wireguard;
    const hasFile =
      client && node.state !== "revoked" && (!client.is_key_retired || client.new_key !== null);
    return renderDetail(node, hasFile ? await fetchJson(`${path}/wireguard-config`) : null);
  }

  const [search, tag, site, proxy, state, failing, device, min_lag, after] = [
    "search",
    "tag",
    "site",
    "proxy",
    "state",
    "failing",
    "device",
    "min_lag",
    "after",
  ].map((key) => parameters.get(key));
  const selection = { state, failing, device, min_lag };
  /** @type {Page<MeshNode>} */
  const page = await fetchJson("nodes", {
    search,
    tag,
    site,
    proxy,
    ...selection,
    after,
    limit: PAGE_SIZE,
  });
  const states = Object.keys(overview.node_counts).map((key) => [key, { state: key }]);
  const options = {
    all: {},
    ...Object.fromEntries(states),
    ...HEALTH_FILTERS,
    devices: { device: "true" },
  };
  const filters = Object.entries(options).map(([label, option]) =>
    renderLink(
      formatLabel(label),
      "nodes",
      { search, tag, site, proxy, ...option },
      { "aria-current": String(formatQuery(option) === formatQuery(selection)) },
    ),
  );
  const rows = page.items.map((node) => [
    [renderNodeLink(node.name), node.error && createElement("div.error", node.error)],
    renderBadge(node.state),
    renderAddresses(node),
    [node.tags.length > 0 ? renderTags(node.tags) : node.user, renderSite(node)],
    renderPath(node),
    formatCount(node.generation),
    formatCount(node.lag),
  ]);
  const headings = ["Name", "State", "Addresses", "Tags or user", "Path", ">Generation", ">Lag"];
  const title = [
    formatQuantity(page.total_count, "node"),
    tag && ` with ${tag}`,
    site && ` in site ${site}`,
    proxy && ` connected through ${proxy}`,
    search && ` matching “${search}”`,
  ];
  const content = [
    renderTable(headings, rows, "No node matches."),
    renderPager(page, "nodes", parameters),
  ];
  return renderCard(title, content, createElement("span.filters", filters));
}

/** @param {MeshNode} node */
function renderPath({ controller, proxy, device }) {
  if (device?.active_gateway) return ["device behind ", renderNodeLink(device.active_gateway)];
  if (device) return "device without a gateway";
  return controller && (proxy ? ["through ", renderNodeLink(proxy)] : "direct");
}

/** @param {MeshNode} node */
function renderGateways({ device }) {
  if (!device) return null;
  /** @param {string} name */
  const renderGateway = (name) => [
    renderNodeLink(name),
    device.offline_gateways.includes(name) ? " (offline)" : "",
  ];
  if (!device.active_gateway && device.standby_gateways.length === 0)
    return `none; start an agent of ${device.via} with --gateway`;
  const standbys = device.standby_gateways.map((name) => [" ", renderGateway(name)]);
  return [
    device.active_gateway ? renderGateway(device.active_gateway) : "none",
    standbys.length > 0 ? ["; standby:", standbys] : ", without a standby",
  ];
}

/** @param {MeshNode} node */
function renderClientKeys({ device }) {
  if (!device?.wireguard) return null;
  const { key, is_key_retired, new_key, is_gateway_key_exposed } = device.wireguard;
  return [
    createElement("div", [createElement("code", key), is_key_retired && " retired"]),
    new_key &&
      createElement("div", [createElement("code", new_key), " new, without a handshake yet"]),
    is_gateway_key_exposed &&
      createElement("div.error", "A former gateway can pose as its gateway. Give it a new key."),
  ];
}

/** @param {string[]} values The value in use first. */
function renderValues(values) {
  return values.map((value, index) => [
    createElement(index === 0 ? "code" : "code.muted", value),
    " ",
  ]);
}

/**
 * @param {string[]} values Addresses or keys, the one in use first.
 * @param {string[]} knownValues Those that the controller has for the node.
 * @param {string | null | undefined} oldValue The one that an open change replaces.
 */
export function renderOldAndNew(values, knownValues, oldValue) {
  return values.map((value, index) => {
    const label = `${value === oldValue ? "old" : "new"}${index === 0 ? ", in use" : ""}`;
    return createElement("div", [
      createElement("code", value),
      Boolean(oldValue) && knownValues.includes(value) && createElement("span.muted", ` ${label}`),
    ]);
  });
}

/** @param {MeshNode} node */
function renderAddresses({ addresses, old_address, former_address = "" }) {
  return [
    renderOldAndNew(addresses, addresses, old_address),
    former_address && createElement("div.muted", ["was ", createElement("code", former_address)]),
  ];
}

/** @param {MeshNode} node */
function renderSite({ site }) {
  return site && renderLink(`site:${site}`, "nodes", { site }, { class: "tag" });
}

/** @param {string[]} tags */
function renderTags(tags) {
  return tags.map((tag) => renderLink(tag, "nodes", { tag }, { class: "tag" }));
}

/** @param {MeshNode} node */
function renderProxyService({ name, proxy_service }) {
  if (proxy_service === null) return null;
  const { lan_addresses, public_addresses, session_count } = proxy_service;
  const addresses = [...new Set([...lan_addresses, ...public_addresses])].map((address) =>
    createElement("div", [
      createElement("code", `TCP ${address}`),
      public_addresses.includes(address) && createElement("span.muted", " public"),
    ]),
  );
  return [
    renderLink(formatQuantity(session_count, "session"), "nodes", { proxy: name }),
    addresses,
  ];
}

/**
 * @param {NodeDetail} node
 * @param {WireguardConfig | null} config The file of a WireGuard client.
 */
function renderDetail(node, config) {
  const { device } = node;
  const fields = renderFields([
    ["Error", node.error && createElement("span.error", node.error)],
    ["Cut off because", node.cut_off_reason],
    ["Addresses", renderAddresses(node)],
    ["Device", device ? `${device.lan_address ?? "WireGuard client"} via ${device.via}` : null],
    ["Gateway", renderGateways(node)],
    ["Client key", renderClientKeys(node)],
    ["Public keys", renderOldAndNew(node.public_keys, node.public_keys, node.old_public_key)],
    ["Keys created", renderTime(node.keys_created_unix_ms)],
    ["Tags", renderTags(node.tags)],
    ["Site", renderSite(node)],
    [
      "Controller",
      node.controller && [
        node.controller,
        node.proxy ? [", through proxy ", renderNodeLink(node.proxy)] : ", directly",
      ],
    ],
    ["As a proxy", renderProxyService(node)],
    ["Agent", node.agent_version],
    ["User", node.user],
    ["Generation", `${formatCount(node.generation)}, with ${formatCount(node.lag)} unacknowledged`],
    ["Awaited by", node.awaited_by.map((id) => [renderChangeLink(id), " "])],
    ["Went offline", renderTime(node.offline_since_unix_ms)],
    [
      "Earlier run",
      node.earlier_lease_expires_unix_ms !== null &&
        createElement("span.error", [
          "A copy or an old disk may forward until its lease ends ",
          renderTime(node.earlier_lease_expires_unix_ms),
          ". If none does, run ",
          createElement("code", `ceview node confirm-down ${node.name}~earlier`),
        ]),
    ],
    ["Ephemeral", node.is_ephemeral && "It is removed when it stops or its lease ends."],
    ["Enrolled with", node.token_id && `token ${node.token_id}`],
    ["Lease expires", renderTime(node.lease_expires_unix_ms)],
    [
      "Cut off unless it responds",
      node.cut_off_unix_ms !== null && [
        renderTime(node.cut_off_unix_ms),
        node.cut_off_by !== null && [", by the deadline of ", renderChangeLink(node.cut_off_by)],
      ],
    ],
    ["Endpoints", renderValues(node.endpoints)],
    ["Relay", node.relay],
  ]);
  const peers =
    node.peers.length > 0
      ? createElement("div.peers", node.peers.map(renderNodeLink))
      : renderNote("This node has no peerings.");
  return [
    renderCard([node.name, renderBadge(node.state)], fields),
    config &&
      renderCard("WireGuard file", [
        renderNote("Add the client's PrivateKey under [Interface]."),
        config.endpoint === null &&
          createElement("p.cause", [
            createElement("b", "This file has no Endpoint"),
            ". Start a gateway whose --wireguard-endpoint the client can reach.",
          ]),
        createElement("pre.note", config.text),
      ]),
    renderCard("Peers", [
      peers,
      renderOmissions(node.peers.length, node.peer_count, "nodes", { name: node.name }),
    ]),
  ];
}
