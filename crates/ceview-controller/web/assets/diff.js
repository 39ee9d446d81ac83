// The difference between two policies: their texts, and the flows that they allow.

import { renderCard, renderNote, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

/** @import { FlowChange, FlowDiff } from "../types.d.ts" */

const MAX_LINE_COUNT = 2000;
const MAX_SERVICE_COUNT = 8;

/** @type {Record<string, string>} */
const LINE_SELECTORS = { "+": "ins", "-": "del", "@": "span.muted" };

/** @param {string} unifiedDiff */
export function renderTextDiff(unifiedDiff) {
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
    [createElement("code", flow.destination), flow.is_same_site && " in the same site"],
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

/**
 * @param {FlowDiff} flows
 * @param {boolean} hasStarted Whether the change has reached any node.
 */
export function renderFlowDiff(flows, hasStarted) {
  return [
    flows.is_incomplete &&
      createElement(
        "p.card.cause",
        "The comparison reached its work limit, so these lists are incomplete.",
      ),
    renderFlows(
      hasStarted ? "Flows opened" : "Flows that it would open",
      flows.opened,
      flows.opened_count,
    ),
    renderFlows(
      hasStarted ? "Flows closed" : "Flows that it would close",
      flows.closed,
      flows.closed_count,
    ),
  ];
}
