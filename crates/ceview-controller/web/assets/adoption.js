// How far the machines have left an old mesh, and what that mesh still carries.

import {
  renderCard,
  renderLink,
  renderNodeLink,
  renderOmissions,
  renderTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

/** @import { AdoptionStatus, NodeExamples } from "../types.d.ts" */

/** @param {NodeExamples} nodes */
function renderNames({ names, count }) {
  const rest = count > names.length && `and ${formatCount(count - names.length)} more`;
  return createElement("div.peers", [names.map(renderNodeLink), rest]);
}

/**
 * Returns nothing unless some enrolled machine uses the old mesh.
 * @param {AdoptionStatus} status
 */
export function renderAdoption(status) {
  const { unenrolled, observing, filtering, switched, unknown, outdated } = status;
  if (observing.count + filtering.count + switched.count + unknown.count === 0) return null;
  /** @type {[string, NodeExamples][]} */
  const groups = [
    ["Unenrolled", unenrolled],
    ["Observing", observing],
    ["Filtering", filtering],
    ["Switched", switched],
    ["Unknown", unknown],
    ["Filtering by older rules", outdated],
    ["Flows may be missing", status.incomplete_reports],
  ];
  const rows = groups
    .filter(([, nodes]) => nodes.count > 0)
    .map(([label, nodes]) => [label, formatCount(nodes.count), renderNames(nodes)]);
  const flowRows = status.denied_flows.map(({ source, destination, service }) => [
    source,
    destination,
    createElement("code", service),
  ]);
  const fallbackRows = status.fallbacks.map(({ sender, receiver }) => [
    renderNodeLink(sender),
    renderNodeLink(receiver),
  ]);
  const pairs = formatQuantity(status.unenforced_pair_count, "pair");
  const unknownPairs = formatQuantity(status.unknown_pair_count, "pair");
  const content = [
    renderTable(["State", ">Machines", "Names"], rows, ""),
    status.unenforced_pair_count > 0 &&
      createElement("p.cause", [
        createElement("b", `Nothing enforces the policy on ${pairs}`),
        ": both ends are unenrolled or observing.",
      ]),
    status.unknown_pair_count > 0 &&
      createElement("p.cause", [
        createElement("b", `The policy may not be enforced on ${unknownPairs}`),
        ": no end is known to filter.",
      ]),
    flowRows.length > 0 && renderTable(["Would be denied from", "To", "Service"], flowRows, ""),
    renderOmissions(flowRows.length, status.denied_flow_count, "changes", {}),
    fallbackRows.length > 0 && renderTable(["No tunnel from", "To"], fallbackRows, ""),
    renderOmissions(fallbackRows.length, status.fallback_count, "changes", {}),
  ];
  const id = status.change;
  const link = id !== null && renderLink(`Adoption #${id}`, "changes", { id });
  return renderCard("Old mesh", content, link);
}
