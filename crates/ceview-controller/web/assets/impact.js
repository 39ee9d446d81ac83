// The dry run of a policy or a rollback, with the connections in use that it would end.

import { ApiError, createCache, fetchJson, fetchPreview } from "./api.js";
import {
  renderCard,
  renderNodeLink,
  renderNote,
  renderOmissions,
  renderTable,
  renderTime,
} from "./components.js";
import { renderFlowDiff } from "./diff.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { fetchRuleVersion, renderCheckTime, renderCoverage } from "./usage.js";

/** @import { Change, Impact, Outcome, PolicyPart, View } from "../types.d.ts" */

const DEFAULT_EXAMPLE_COUNT = 5;

/** @type {ReturnType<typeof createCache<Outcome>>} */
const fetchCachedPreview = createCache(300_000);
/** @type {ReturnType<typeof createCache<Outcome>>} */
const fetchCachedAdvance = createCache(30_000);
let isDraftSubmitted = false;
/** The text of the last dry run. */
let checkedText = "";

/** @param {boolean} isSubmitted */
export function setDraftSubmitted(isSubmitted) {
  [isDraftSubmitted, checkedText] = [isSubmitted, ""];
}

function readDraft() {
  return /** @type {HTMLTextAreaElement} */ (getElement("draft-text")).value;
}

/** @type {View} */
export async function renderImpact(parameters, overview) {
  const [rollbackId, part] = [parameters.get("rollback"), parameters.get("part")];
  if (rollbackId === null && (!isDraftSubmitted || readDraft() === "")) {
    return createElement(
      "section.card",
      renderNote("Paste a policy to see which connections it would end. Nothing is applied."),
    );
  }
  const limit = Number(parameters.get("limit")) || DEFAULT_EXAMPLE_COUNT;
  /** @type {PolicyPart[]} */
  const parts = await fetchJson("parts");
  if (rollbackId === null && part === null && parts.length > 1) {
    const names = parts.map(({ name }) => name).join(", ");
    return renderCard("Name the part", renderNote(`The text would replace one of: ${names}.`));
  }
  const { result, unixMs } = await fetchCachedPreview(
    [rollbackId, limit, part, await fetchRuleVersion(parts, overview)].join("/"),
    () =>
      rollbackId === null
        ? fetchPreview("policy", { text: (checkedText = readDraft()) }, limit, part)
        : fetchPreview("policy/rollback", { id: Number(rollbackId) }, limit, part),
  );
  const editNote =
    rollbackId === null &&
    readDraft() !== checkedText &&
    createElement("p.card.cause", "The text has been edited since this check.");
  if (result instanceof ApiError)
    return [editNote, renderCard("Refused", createElement("pre.note.error", result.message))];
  const target = { rollback: rollbackId, part };
  const { impact, flows } = result.preview;
  const subject =
    (rollbackId === null ? "this policy" : `a rollback to #${rollbackId}`) +
    (part !== null && parts.length > 1 ? ` of part ${part}` : "");
  return [
    editNote,
    result.warnings.map((warning) => createElement("p.card.cause", warning)),
    renderCard(
      `Connections that ${subject} would end`,
      impact ? renderConnections(impact, target) : renderNote("The nodes were not asked."),
      renderCheckTime(unixMs),
    ),
    impact && renderQueuedConnections(impact),
    flows && renderFlowDiff(flows, false),
  ];
}

/** @param {Change} change A staged rule change. */
export async function renderStageImpact({ id, held_node_count }) {
  const { result, unixMs } = await fetchCachedAdvance(`${id}/${held_node_count}`, () =>
    fetchPreview(`changes/${id}/advance`, "all", DEFAULT_EXAMPLE_COUNT, null),
  );
  const impact = result instanceof ApiError ? null : result.preview.impact;
  return renderCard(
    "Connections that advancing the other destinations would end",
    impact ? renderConnections(impact, null) : renderNote("The nodes were not asked."),
    renderCheckTime(unixMs),
  );
}

/** @param {Impact} impact */
function renderQueuedConnections({ groups }) {
  const ids = new Set(groups.flatMap((group) => group.queued_change ?? []));
  return [...ids]
    .sort((first, second) => first - second)
    .map((id) =>
      renderCard(
        `Connections that queued change #${id} ends first`,
        renderGroups(groups.filter((group) => group.queued_change === id)),
      ),
    );
}

/** @param {Impact["groups"]} groups */
function renderGroups(groups) {
  const rows = groups.map((group) => [
    createElement("code", group.rule),
    createElement("code", group.service),
    formatCount(group.open_count),
    formatCount(group.recent_count),
    renderTime(group.last_used_unix_ms),
    group.examples.map(({ source, destination }) =>
      createElement("div", [renderNodeLink(source), " → ", renderNodeLink(destination)]),
    ),
  ]);
  const headings = ["Rule", "Service", ">Open", ">Other pairs in 24 h", "Last used", "Pairs"];
  const emptyText = "None that is open, or that a node remembers from the last 24 h.";
  return renderTable(headings, rows, emptyText);
}

/**
 * @param {Impact} impact
 * @param {{rollback: string | null, part: string | null} | null} target
 */
function renderConnections(impact, target) {
  const ownGroups = impact.groups.filter((group) => group.queued_change === null);
  const shownCount = impact.groups.reduce((sum, group) => sum + group.examples.length, 0);
  const pairCount = impact.groups.reduce((sum, group) => sum + group.pair_count, 0);
  const unknownCount = impact.unknown_pair_count;
  const omittedCount = impact.group_count - impact.groups.length;
  return [
    renderCoverage(impact),
    unknownCount > 0 &&
      createElement("p.cause", [
        createElement("b", `Unknown for ${formatQuantity(unknownCount, "affected pair")}`),
        ", of which neither end reported the whole 24 h",
      ]),
    (ownGroups.length > 0 || unknownCount === 0) && renderGroups(ownGroups),
    target && renderOmissions(shownCount, pairCount, "impact", target),
    omittedCount > 0 && renderNote(`${formatQuantity(omittedCount, "smaller group")} not shown.`),
  ];
}
