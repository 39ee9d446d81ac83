// The audit log.

import { fetchJson } from "./api.js";
import { PAGE_SIZE, renderCard, renderChangeLink, renderPager, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatTimestamp } from "./format.js";

/** @import { MeshEvent, Page, View } from "../types.d.ts" */

/** @type {View} */
export async function renderAudit(parameters) {
  /** @type {Page<MeshEvent>} */
  const page = await fetchJson("audit", { limit: PAGE_SIZE, after: parameters.get("after") });
  const rows = page.items.map((event) => [
    createElement("time", formatTimestamp(event.unix_ms)),
    event.actor,
    event.message,
    event.change !== null && renderChangeLink(event.change),
  ]);
  return renderCard("Audit log", [
    renderTable(["Time", "By", "Action", ">Change"], rows, "Nothing has been recorded."),
    renderPager(page, "audit", parameters),
  ]);
}
