// The list of changes, and one change in detail.

import { renderAdoption } from "./adoption.js";
import { fetchJson } from "./api.js";
import {
  PAGE_SIZE,
  getListLimit,
  renderCard,
  renderChangeBadge,
  renderChangeLink,
  renderFields,
  renderLink,
  renderPager,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatLabel, formatTimestamp } from "./format.js";
import { renderStageImpact } from "./impact.js";
import { renderProgress } from "./progress.js";

/** @import { Change, ChangeDetail, Page, View } from "../types.d.ts" */

/** @type {View} */
export async function renderChanges(parameters) {
  const id = parameters.get("id");
  const limit = getListLimit(parameters);
  const fetchAdoption = async () => renderAdoption(await fetchJson("adoption", { limit }));
  if (id !== null) {
    /** @type {ChangeDetail} */
    const change = await fetchJson(`changes/${Number(id)}`, { limit });
    return [
      renderDetail(change),
      change.kind === "adoption" && (await fetchAdoption()),
      change.stage && change.held_node_count > 0 && (await renderStageImpact(change)),
    ];
  }
  /** @type {Page<Change>} */
  const page = await fetchJson("changes", { limit: PAGE_SIZE, after: parameters.get("after") });
  const content = [renderChangeTable(page.items), renderPager(page, "changes", parameters)];
  return [await fetchAdoption(), renderCard("Changes", content)];
}

/**
 * @param {Change} change
 * @param {number | null} unixMs
 */
function formatTimeSinceSaved(change, unixMs) {
  return unixMs === null ? null : formatDuration(Math.max(0, unixMs - change.saved_unix_ms));
}

/** @param {Change[]} changes */
export function renderChangeTable(changes) {
  const rows = changes.map((change) => [
    renderChangeLink(change.id),
    renderChangeBadge(change),
    formatLabel(change.kind),
    [change.description, change.message && createElement("div.muted", change.message)],
    change.actor,
    renderTime(change.saved_unix_ms),
    formatCount(change.audience_count),
    formatEnforcedTime(change),
  ]);
  const headings = [
    "ID",
    "State",
    "Kind",
    "Description",
    "By",
    "Saved",
    ">Nodes",
    ">Enforced after",
  ];
  return renderTable(headings, rows, "No change has been submitted.");
}

/** @param {Change} change A renumber has no such time while nodes wait for the operator. */
function formatEnforcedTime(change) {
  const isStaged = change.held_node_count > 0 || Boolean(change.stage);
  return formatTimeSinceSaved(change, isStaged ? null : change.enforced_unix_ms);
}

/** @param {ChangeDetail} change */
function renderDetail(change) {
  const revertTime = change.stage?.revert_unix_ms;
  const fields = renderFields([
    ["Part", change.part],
    ["Message", change.message],
    ["Saved", formatTimestamp(change.saved_unix_ms)],
    ["Enforced after", formatEnforcedTime(change)],
    ["Ended after", formatTimeSinceSaved(change, change.ended_unix_ms)],
    [
      "Deadline",
      change.deadline_unix_ms === null ? null : formatTimestamp(change.deadline_unix_ms),
    ],
    ["Undone unless confirmed", revertTime ? formatTimestamp(revertTime) : null],
    ["Affected nodes", formatCount(change.audience_count)],
    ["Not switched", change.held_node_count > 0 && formatCount(change.held_node_count)],
    [
      "Policy",
      change.kind === "policy" &&
        renderLink("Show the diff", "policy", { id: change.id, part: change.part }),
    ],
  ]);
  return [renderProgress(change, Infinity), renderCard("Details", fields)];
}
