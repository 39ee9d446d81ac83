// When each rule was last used.

import { ApiError, createCache, fetchJson } from "./api.js";
import {
  getListLimit,
  renderCard,
  renderNodeLink,
  renderNote,
  renderOmissions,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

/** @import { Coverage, PolicyPart, PolicyUsage, View } from "../types.d.ts" */

const MAX_EXAMPLE_COUNT = 5;

/** @type {ReturnType<typeof createCache<PolicyUsage>>} */
const fetchCachedUsage = createCache(300_000);

/** @type {View} */
export async function renderUsage(parameters, overview) {
  const part = parameters.get("part");
  /** @type {PolicyPart[]} */
  const parts = await fetchJson("parts");
  const selected = parts.find(({ name }) => name === (part ?? "main"));
  // A queued change that starts lowers only the count.
  const version = [selected?.policy_id, selected?.queued_count, overview.in_force_version_id];
  const { result: usage, unixMs } = await fetchCachedUsage(
    [overview.epoch, part, ...version].join("/"),
    () => fetchJson("policy/usage", { part }),
  );
  if (usage instanceof ApiError) return renderCard("Rule usage", renderNote(usage.message));
  const rules = usage.rules.toSorted(
    (a, b) =>
      (a.last_used_unix_ms ?? 0) - (b.last_used_unix_ms ?? 0) || b.observed_ms - a.observed_ms,
  );
  const rows = rules
    .slice(0, getListLimit(parameters))
    .map((rule) => [
      formatCount(rule.line),
      renderTime(rule.last_used_unix_ms) ??
        (rule.observed_ms > 0
          ? `Unused for ${formatDuration(rule.observed_ms)} or more`
          : "Unknown"),
      formatCount(rule.open_count),
      createElement("code", rule.text),
    ]);
  const unreported = rules.filter((rule) => rule.last_used_unix_ms === null);
  const unusedCount = unreported.filter((rule) => rule.observed_ms > 0).length;
  const unknownCount = unreported.length - unusedCount;
  return renderCard(
    `${formatCount(unusedCount)} of ${formatQuantity(rules.length, "rule")} unused` +
      (unknownCount > 0 ? `, ${formatCount(unknownCount)} unknown` : "") +
      (parts.length > 1 ? ` in part ${selected?.name}` : ""),
    [
      renderCoverage(usage),
      renderTable([">Line", "Last used", ">Open", "Rule"], rows, "The policy has no rules."),
      renderOmissions(rows.length, rules.length, "usage", { part }),
    ],
    renderCheckTime(unixMs),
  );
}

/** @param {number} unixMs */
export function renderCheckTime(unixMs) {
  return ["checked ", renderTime(unixMs), " ", createElement("button.refresh", "Check again")];
}

/** @param {Coverage} coverage */
export function renderCoverage({ unheard_nodes, partial_nodes }) {
  /** @type {(nodes: Coverage["unheard_nodes"], predicate: string) => Element | false} */
  const renderGroup = ({ names, total_count }, predicate) =>
    total_count > 0 &&
    createElement("p.cause", [
      createElement("b", `${formatQuantity(total_count, "node")} ${predicate}`),
      ", such as",
      names.slice(0, MAX_EXAMPLE_COUNT).map((name) => [" ", renderNodeLink(name)]),
    ]);
  return [
    renderGroup(unheard_nodes, "did not report"),
    renderGroup(partial_nodes, "reported a shorter period"),
  ];
}
