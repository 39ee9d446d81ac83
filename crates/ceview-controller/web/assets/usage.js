// When each rule was last used.

import { ApiError, createCache, fetchJson } from "./api.js";
import {
  findAdvancedChange,
  getListLimit,
  renderCard,
  renderLink,
  renderNodeLink,
  renderNote,
  renderOmissions,
  renderStageNote,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

/** @import { AccessGrant, Coverage, Overview, PolicyPart, PolicyUsage, View } from "../types.d.ts" */

const MAX_EXAMPLE_COUNT = 5;
/** Each part takes one query of its nodes. */
const MAX_PART_COUNT = 8;

/** @type {Map<string, ReturnType<typeof createCache<PolicyUsage>>>} */
const usageCaches = new Map();

/**
 * Returns a text that differs after each saved or started rule change in any part, each step of a
 * staged one, and each start or end of an access grant.
 * @param {PolicyPart[]} parts
 * @param {Overview} overview
 */
export async function fetchRuleVersion(parts, { epoch, in_force_version_id, open_changes }) {
  /** @type {AccessGrant[]} */
  const grants = await fetchJson("access");
  const stages = open_changes.flatMap(({ id, stage }) =>
    stage ? [[id, stage.advanced_count]] : [],
  );
  // A queued change that starts lowers only the count.
  const versions = parts.map((part) => [part.name, part.policy_id, part.queued_count]);
  const grantStates = grants.map(({ id, state }) => [id, state]);
  return JSON.stringify([epoch, in_force_version_id, versions, stages, grantStates]);
}

/** @type {View} */
export async function renderUsage(parameters, overview) {
  /** @type {PolicyPart[]} */
  const parts = await fetchJson("parts");
  const usedNames = parts.filter((part) => part.rule_count > 0).map((part) => part.name);
  const selectedName = parameters.get("part") ?? (usedNames.length === 0 ? "main" : null);
  const names = selectedName === null ? usedNames : [selectedName];
  const version = await fetchRuleVersion(parts, overview);
  const cards = [];
  for (const name of names.slice(0, MAX_PART_COUNT))
    cards.push(await renderPartUsage(name, parts, parameters, version, overview));
  const links = names
    .slice(MAX_PART_COUNT)
    .map((part) => [renderLink(part, "usage", { part }), " "]);
  return [cards, links.length > 0 && renderCard("Other parts with rules", links)];
}

/**
 * @param {string} name
 * @param {PolicyPart[]} parts
 * @param {URLSearchParams} parameters
 * @param {string} version
 * @param {Overview} overview
 */
async function renderPartUsage(name, parts, parameters, version, overview) {
  const fetchCachedUsage = usageCaches.get(name) ?? createCache(300_000);
  usageCaches.set(name, fetchCachedUsage);
  const part = parts.length > 1 || name !== "main" ? name : null;
  const { result: usage, unixMs } = await fetchCachedUsage(version, () =>
    fetchJson("policy/usage", { part }),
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
      (parts.length > 1 ? ` in part ${name}` : ""),
    [
      renderStageNote(findAdvancedChange(overview, name), "These are the previous rules."),
      renderCoverage(usage),
      renderTable(
        [">Line", "Last used", ">Open", "Rule"],
        rows,
        `The ${part === null ? "policy" : "part"} has no rules.`,
      ),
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
