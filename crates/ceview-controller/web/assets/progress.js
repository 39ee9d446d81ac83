// The card of one change: its steps, and what it waits for.

import {
  renderBadge,
  renderCard,
  renderChangeBadge,
  renderLink,
  renderNodeLink,
  renderOmissions,
  renderSkip,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatLabel, formatQuantity } from "./format.js";
import { renderPipeline } from "./pipeline.js";

/** @import { ChangeDetail, Hold, Stragglers } from "../types.d.ts" */

/** @type {Record<string, string>} What a node has yet to do, for each value of `awaited`. */
const MISSING_STEPS = {
  ack: "Acknowledge it",
  new_keys: "Create new keys",
  confirmation: "Confirm a peer's new key",
  stored_range: "Store the new range",
  client_key: "Connect with a new key",
};

/**
 * @param {ChangeDetail} change
 * @param {number} tagLimit How many tags of stragglers are listed.
 */
export function renderProgress(change, tagLimit) {
  const title = [
    renderLink(`${formatLabel(change.kind)} #${change.id}`, "changes", { id: change.id }),
    renderChangeBadge(change),
    createElement("span.description", change.description),
  ];
  const aside = [
    `saved by ${change.actor} `,
    renderTime(change.saved_unix_ms),
    change.deadline_unix_ms !== null && [" · deadline ", renderTime(change.deadline_unix_ms)],
  ];
  /** @type {(shown: unknown[], totalCount: number) => Element | null} */
  const renderRest = (shown, totalCount) =>
    renderOmissions(shown.length, totalCount, "changes", { id: change.id });
  const content = [
    change.skipped_by !== null && renderSkip(change.skipped_by, change.is_undone),
    renderPipeline(change.steps),
    renderCause(change),
    change.restore_holds.filter(({ message }) => message !== change.hold?.message).map(renderHold),
    renderSuspendedDeadline(change),
    renderStragglers(change.stragglers, tagLimit),
    renderRest(change.stragglers.nodes, change.stragglers.total_count),
    renderOpenFlows(change),
    renderRest(change.open_flows, change.open_flow_count),
    renderLaggingNodes(change),
    renderOldKeys(change),
    change.ended_unix_ms !== null && renderRest(change.old_keys, change.old_key_count),
    renderCutOffNodes(change),
    renderRest(change.cut_off_nodes, change.cut_off_count),
    renderRemedies(change),
  ];
  return renderCard(title, content, aside);
}

/** @param {Hold} hold */
function renderHold({ message, until_unix_ms }) {
  return createElement("p.cause", [
    createElement("b", "Waiting: "),
    message,
    until_unix_ms !== null && [". This ends at the latest ", renderTime(until_unix_ms)],
    ".",
  ]);
}

/** @param {ChangeDetail} change */
function renderCause({ hold, stragglers }) {
  if (hold) return renderHold(hold);
  if (stragglers.total_count === 0) return null;
  const absentCount = stragglers.total_count - stragglers.live_count;
  return createElement("p.cause", [
    createElement("b", `Waiting for ${formatQuantity(stragglers.total_count, "node")}`),
    absentCount > 0 && [
      `, ${formatCount(absentCount)} not live. The wait ends at the latest `,
      renderTime(stragglers.until_unix_ms),
      ".",
    ],
  ]);
}

/** @param {ChangeDetail} change */
function renderSuspendedDeadline({ suspended_deadline_unix_ms, stragglers }) {
  if (suspended_deadline_unix_ms === null || stragglers.total_count === 0) return null;
  return createElement("p.cause", [
    createElement("b", ["Suspended deadline: ", renderTime(suspended_deadline_unix_ms)]),
    ". Once the retirement is approved, it cuts off the nodes that are still awaited,",
    " which can be before the other times shown.",
  ]);
}

/**
 * @param {Stragglers} stragglers
 * @param {number} tagLimit
 */
function renderStragglers({ total_count, count_by_tag, nodes }, tagLimit) {
  if (total_count === 0) return null;
  const tagRows = Object.entries(count_by_tag)
    .sort(([, first], [, second]) => second - first)
    .slice(0, tagLimit)
    .map(([tag, count]) => [
      renderLink(tag, "nodes", { tag }),
      createElement("progress.warning", null, {
        value: count,
        max: total_count,
        "aria-label": tag,
      }),
      formatCount(count),
    ]);
  const nodeRows = nodes.map((node) => [
    [renderNodeLink(node.name), node.error && createElement("div.error", node.error)],
    renderBadge(node.state),
    MISSING_STEPS[node.awaited] ?? formatLabel(node.awaited),
    renderTime(node.since_unix_ms),
    renderTime(node.until_unix_ms),
    [renderTime(node.cut_off_unix_ms), node.cut_off_by !== null && ` by #${node.cut_off_by}`],
  ]);
  return createElement("div.stragglers", [
    renderTable(["Stragglers by tag", "", ">Nodes"], tagRows, "The stragglers have no tags."),
    renderTable(
      ["Awaited longest", "State", "Has yet to", "Since", "Wait ends", "Cut off if silent"],
      nodeRows,
      "",
    ),
  ]);
}

/** @param {ChangeDetail} change */
function renderOpenFlows({ state, open_flows, open_flow_count, suspected_flow_count }) {
  const knownCount = open_flow_count - suspected_flow_count;
  const effect = state === "queued" ? " and hold the queue" : "";
  return [
    knownCount > 0 &&
      renderFlows(
        `${formatQuantity(knownCount, "removed flow")} can still pass${effect}`,
        ": the nodes lack the removal.",
        open_flows.slice(0, knownCount),
      ),
    suspected_flow_count > 0 &&
      renderFlows(
        `${formatQuantity(suspected_flow_count, "removed flow")} could pass only on a copy or an old disk`,
        ", which the cluster cannot rule out.",
        open_flows.slice(knownCount),
      ),
  ];
}

/**
 * @param {string} summary
 * @param {string} cause
 * @param {ChangeDetail["open_flows"]} flows
 */
function renderFlows(summary, cause, flows) {
  const rows = flows.map((flow) => [
    renderNodeLink(flow.source),
    renderNodeLink(flow.destination),
    createElement("code", flow.services.join(", ")),
    renderTime(flow.until_unix_ms),
  ]);
  return [
    createElement("p.cause", [createElement("b", summary), cause]),
    renderTable(["Source", "Destination", "Services", "Closes"], rows, ""),
  ];
}

/** @param {ChangeDetail} change */
function renderRemedies({ remedies }) {
  const rows = remedies.map(({ command, purpose }) => [createElement("code", command), purpose]);
  return rows.length > 0 && renderTable(["Next command", "Purpose"], rows, "");
}

/** @param {ChangeDetail} change Without these nodes it has become enforced or complete. */
function renderLaggingNodes({ id, state, lagging_nodes }) {
  if (!lagging_nodes?.total_count || ["queued", "running"].includes(state)) return null;
  const { names, total_count, live_count } = lagging_nodes;
  return [
    createElement("p.cause", [
      createElement("b", `Not acknowledged by ${formatQuantity(total_count, "node")}`),
      total_count > live_count && `, ${formatCount(total_count - live_count)} not live`,
    ]),
    createElement("div.peers", names.map(renderNodeLink)),
    renderOmissions(names.length, total_count, "changes", { id }),
  ];
}

/** @param {ChangeDetail} change While it is open, the list would repeat its stragglers. */
function renderOldKeys({ old_keys, old_key_count, ended_unix_ms }) {
  if (old_key_count === 0) return null;
  const rows = old_keys.map(({ node, peer }) => [
    renderNodeLink(node),
    peer === null ? "the controllers" : renderNodeLink(peer),
  ]);
  const summary = `The old key of ${formatQuantity(old_key_count, "node")} still gives access`;
  return [
    createElement("p.cause", [createElement("b", summary), ". For a stolen key, revoke the node."]),
    ended_unix_ms !== null && renderTable(["Node", "Accepted by"], rows, ""),
  ];
}

/** @param {ChangeDetail} change */
function renderCutOffNodes({ cut_off_nodes, cut_off_count }) {
  if (cut_off_count === 0) return null;
  return [
    createElement(
      "p.cause",
      createElement("b", `The deadline cut off ${formatQuantity(cut_off_count, "node")}`),
    ),
    createElement("div.peers", cut_off_nodes.map(renderNodeLink)),
  ];
}
