// The access grants that are active, or that some nodes may still use.

import { renderBadge, renderCard, renderLink, renderTable, renderTime } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";

/** @import { AccessGrant } from "../types.d.ts" */

/**
 * Returns nothing if there is no grant.
 * @param {AccessGrant[]} grants
 */
export function renderAccessGrants(grants) {
  if (grants.length === 0) return null;
  const rows = grants.map((grant) => [
    renderLink(`#${grant.id}`, "changes", { id: grant.end_change ?? grant.id }),
    renderBadge(grant.state),
    createElement("code", grant.source),
    createElement("code", grant.destination),
    createElement("code", grant.services.join(" ")),
    renderTime(grant.ended_unix_ms ?? grant.expires_unix_ms),
    grant.granted_by,
    [grant.message, renderShortfall(grant)],
  ]);
  const headings = ["Grant", "State", "From", "To", "Services", "Ends", "Granted by", "Message"];
  return renderCard("Temporary access", renderTable(headings, rows, ""));
}

/** @param {AccessGrant} grant */
function renderShortfall({ state, unsupported_nodes: { total_count } }) {
  if (state === "ending") return createElement("div.muted", "Some nodes may still use it.");
  const text = `No effect on ${formatQuantity(total_count, "node")} with an agent before 0.6.0.`;
  return total_count > 0 && createElement("div.muted", text);
}
