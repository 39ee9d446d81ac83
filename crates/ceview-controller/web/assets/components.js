// Elements that several screens share.

import { formatQuery } from "./api.js";
import { createElement } from "./dom.js";
import {
  formatCount,
  formatLabel,
  formatQuantity,
  formatRelativeTime,
  formatTimestamp,
} from "./format.js";

/** @import { Change, Content, Overview, Page } from "../types.d.ts" */

export const PAGE_SIZE = 50;

/**
 * @param {Content} content
 * @param {string} screen
 * @param {Record<string, string | number | null>} [parameters]
 * @param {Record<string, string>} [attributes]
 */
export function renderLink(content, screen, parameters = {}, attributes = {}) {
  return createElement("a", content, {
    href: `#${screen}${formatQuery(parameters)}`,
    ...attributes,
  });
}

/** @param {string} name A removed node's is `NAME~ID`, and it has no page. */
export function renderNodeLink(name) {
  return name.includes("~") ? name : renderLink(name, "nodes", { name });
}

/** @param {number} id */
export function renderChangeLink(id) {
  return renderLink(`#${id}`, "changes", { id });
}

/** @param {string} state The state of a node or a change, or the role of a controller. */
export function renderBadge(state) {
  return createElement("span.badge", formatLabel(state), { "data-state": state });
}

/** @param {Change} change */
export function renderChangeBadge(change) {
  const { state, is_aborting, is_provisional, held_node_count } = change;
  if (change.skipped_by) return renderBadge("skipped");
  if (is_aborting && state !== "aborted") return renderBadge("aborting");
  if (change.stage) return renderBadge(change.stage.awaits_confirmation ? "unconfirmed" : "staged");
  if (is_provisional) return renderBadge("provisional");
  return renderBadge(state === "enforced" && held_node_count > 0 ? "staged" : state);
}

/**
 * @param {number} successorId The change that started in place of a skipped one.
 * @param {boolean} [isUndone] Unknown if the skipped change is no longer retained.
 */
export function renderSkip(successorId, isUndone) {
  const effect = isUndone ? "undoes its edits, or some of them" : "keeps its edits, among others";
  return createElement("p.cause", [
    createElement("b", ["Skipped by ", renderChangeLink(successorId)]),
    isUndone !== undefined && `, which ${effect}`,
    ". No node has had its rules.",
  ]);
}

/**
 * Returns the staged or unconfirmed change of `part`, if a destination is on its rules.
 * @param {Overview} overview
 * @param {string | null} part
 */
export function findAdvancedChange({ open_changes }, part) {
  return open_changes.find(
    (change) =>
      (change.part ?? "main") === (part ?? "main") && (change.stage?.advanced_count ?? 0) > 0,
  );
}

/**
 * @param {Change | undefined} change A result of `findAdvancedChange`.
 * @param {string} remark
 */
export function renderStageNote(change, remark) {
  if (!change?.stage) return null;
  const { advanced_count, destination_count } = change.stage;
  const total = formatQuantity(destination_count, "destination");
  return createElement("p.cause", [
    renderChangeLink(change.id),
    ` is in force at ${formatCount(advanced_count)} of ${total} whose rules it changes. ${remark}`,
  ]);
}

/** @param {number | null} unixMs */
export function renderTime(unixMs) {
  if (unixMs === null) return null;
  return createElement("time", formatRelativeTime(unixMs), { title: formatTimestamp(unixMs) });
}

/**
 * @param {Content} title
 * @param {Content} content
 * @param {Content} [aside] Shown at the right of the title.
 */
export function renderCard(title, content, aside = null) {
  const heading = [createElement("h2", title), createElement("span.muted", aside)];
  return createElement("section.card", [createElement("div.card-heading", heading), content]);
}

/** @param {Content} content */
export function renderNote(content) {
  return createElement("p.note", content);
}

/**
 * @param {string[]} headings A leading `>` aligns the column to the right.
 * @param {Content[][]} rows
 * @param {string} emptyText
 */
export function renderTable(headings, rows, emptyText) {
  if (rows.length === 0) return renderNote(emptyText);
  const labels = headings.map((heading) => heading.replace(">", ""));
  /** @type {(tag: string, cells: Content[]) => Element} */
  const renderRow = (tag, cells) =>
    createElement(
      "tr",
      cells.map((cell, index) =>
        createElement(headings[index].startsWith(">") ? `${tag}.number` : tag, cell, {
          "data-label": labels[index],
        }),
      ),
    );
  const head = renderRow("th", labels);
  const body = rows.map((cells) => renderRow("td", cells));
  const table = createElement("table", [
    createElement("thead", head),
    createElement("tbody", body),
  ]);
  return createElement("div.scroll", table);
}

/** @param {[string, Content][]} fields A field without a value is omitted. */
export function renderFields(fields) {
  const rows = fields
    .filter(([, value]) => value && !(Array.isArray(value) && value.length === 0))
    .map(([name, value]) => [createElement("dt", name), createElement("dd", value)]);
  return createElement("dl", rows);
}

/**
 * @param {Page<unknown>} page
 * @param {string} screen
 * @param {URLSearchParams} parameters
 */
export function renderPager(page, screen, parameters) {
  if (page.next === null && !parameters.has("after")) return null;
  const current = Object.fromEntries(parameters);
  return createElement("div.pager", [
    createElement("span.muted", `${page.items.length} of ${formatCount(page.total_count)}`),
    parameters.has("after") && renderLink("First page", screen, { ...current, after: null }),
    page.next !== null && renderLink("Next page", screen, { ...current, after: page.next }),
  ]);
}

/** @param {URLSearchParams} parameters */
export function getListLimit(parameters) {
  return Number(parameters.get("limit")) || PAGE_SIZE;
}

/**
 * Says that a list is cut, and links to the screen that shows all of it.
 * @param {number} shownCount
 * @param {number} totalCount
 * @param {string} screen
 * @param {Record<string, string | number | null>} parameters
 */
export function renderOmissions(shownCount, totalCount, screen, parameters) {
  if (shownCount >= totalCount) return null;
  return createElement("div.pager", [
    createElement("span.muted", `${formatCount(shownCount)} of ${formatCount(totalCount)}`),
    renderLink("Show all", screen, { ...parameters, limit: totalCount }),
  ]);
}
