// Policy versions, each with its state, its text diff and the flows that it opens and closes.

import { renderAccessGrants } from "./access.js";
import { ApiError, createCache, fetchJson } from "./api.js";
import {
  renderBadge,
  renderCard,
  renderChangeBadge,
  renderFields,
  renderLink,
  renderNote,
  renderPager,
  renderSkip,
  renderTable,
  renderTime,
} from "./components.js";
import { renderFlowDiff, renderTextDiff } from "./diff.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Page, PolicyDiff, PolicyPart, PolicyVersion, View } from "../types.d.ts" */

const VERSION_PAGE_SIZE = 15;

/** @type {ReturnType<typeof createCache<PolicyDiff>>} */
const fetchCachedDiff = createCache(30_000);

/** @type {View} */
export async function renderPolicy(parameters, overview) {
  /** @type {PolicyPart[]} */
  const parts = await fetchJson("parts");
  // A restore reuses IDs in a new epoch, and a start or an abort changes the base of a queued version.
  const queues = parts.map(({ policy_id, queued_count }) => `${policy_id}:${queued_count}`);
  const versions = await renderVersions(parameters, `${overview.epoch}/${queues}`);
  const grants = renderAccessGrants(await fetchJson("access"));
  return [grants, versions, parts.length > 1 && renderParts(parts)];
}

/** @param {PolicyPart[]} parts */
function renderParts(parts) {
  const rows = parts.map((part) => [
    renderLink(part.name, "policy", { part: part.name }),
    createElement("code", part.destinations.join(" ")),
    formatCount(part.rule_count),
    formatCount(part.open_count),
    formatCount(part.queued_count),
    [
      renderLink("Usage", "usage", { part: part.name }),
      " · ",
      renderLink("Dry run", "impact", { part: part.name }),
    ],
  ]);
  const headings = ["Part", "Destinations", ">Rules", ">Open changes", ">Queued", ">Check"];
  return renderCard("Parts", renderTable(headings, rows, ""));
}

/**
 * @param {URLSearchParams} parameters
 * @param {string} revision Changes whenever a diff can.
 */
async function renderVersions(parameters, revision) {
  const [after, part] = [parameters.get("after"), parameters.get("part")];
  /** @type {Page<PolicyVersion>} */
  const page = await fetchJson("policy/versions", { limit: VERSION_PAGE_SIZE, after, part });
  if (page.items.length === 0) {
    const text = `No policy has been applied to the part ${part ?? "main"}, so it allows no traffic.`;
    return renderCard("Policy", renderNote(text));
  }
  const initial = page.items.find(({ state }) => state === "in_force") ?? page.items[0];
  const selectedId = Number(parameters.get("id") ?? initial.id);
  const versions = page.items.map((version) => {
    const { id, state, actor, saved_unix_ms } = version;
    return renderLink(
      [
        createElement("b", `#${id}`),
        state !== "superseded" && renderVersionBadge(version),
        createElement("span.muted", [`${actor}, `, renderTime(saved_unix_ms)]),
      ],
      "policy",
      { id, after, part },
      { class: "version", "aria-current": String(id === selectedId) },
    );
  });
  const selected =
    page.items.find(({ id }) => id === selectedId) ?? (await fetchVersion(selectedId, part));
  return createElement("div.sidebar-layout", [
    renderCard("Versions", [versions, renderPager(page, "policy", parameters)], part),
    createElement("div.stack", await renderVersion(selected, revision, part)),
  ]);
}

/** @param {Pick<PolicyVersion, "state"> & Partial<PolicyVersion>} version */
function renderVersionBadge({ state, skipped_by, change }) {
  if (skipped_by) return renderBadge("skipped");
  return change?.stage ? renderChangeBadge(change) : renderBadge(state);
}

/**
 * @param {number} id 0 is the initial policy, which nobody saved.
 * @param {string | null} part
 */
async function fetchVersion(id, part) {
  /** @type {{state: string, version?: PolicyVersion}} */
  const { state, version } = await fetchJson(`policy/versions/${id}`, { part });
  return version ?? { id, state };
}

/**
 * @param {Pick<PolicyVersion, "id" | "state"> & Partial<PolicyVersion>} version
 * @param {string} revision
 * @param {string | null} part
 */
async function renderVersion(version, revision, part) {
  const { id, state, description, message, actor, saved_unix_ms } = version;
  const { result: diff } = await fetchCachedDiff(`${revision}/${part}/${id}/${saved_unix_ms}`, () =>
    fetchJson("policy/diff", { to: id, part }),
  );
  const title = [`Policy #${id}`, renderVersionBadge(version)];
  const aside =
    state === "superseded" &&
    renderLink("Impact of a rollback", "impact", {
      rollback: id,
      part: version.change?.part ?? part,
    });
  const skip = version.skipped_by
    ? renderSkip(version.skipped_by, version.change?.is_undone)
    : null;
  const fields = description
    ? renderFields([
        ["Change", description],
        ["Saved", [`by ${actor}, `, renderTime(saved_unix_ms ?? null)]],
        ["Message", message ?? null],
      ])
    : null;
  if (diff instanceof ApiError)
    return renderCard(title, [skip, fields, renderNote(diff.message)], aside);
  const hasStarted =
    state === "in_force" ||
    state === "superseded" ||
    (version.change?.stage?.advanced_count ?? 0) > 0;
  return [
    renderCard(
      title,
      [skip, fields, renderTextDiff(diff.text_diff)],
      [diff.from > 0 && `compared with #${diff.from} `, aside],
    ),
    renderFlowDiff(diff.flows, hasStarted),
  ];
}
