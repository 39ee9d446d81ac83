// Policy versions, each with its state, its text diff and the flows that it opens and closes.

import { renderAccessGrants } from "./access.js";
import { ApiError, createCache, fetchJson } from "./api.js";
import {
  findAdvancedChange,
  renderBadge,
  renderCard,
  renderChangeBadge,
  renderFields,
  renderLink,
  renderNote,
  renderPager,
  renderSkip,
  renderStageNote,
  renderTable,
  renderTime,
} from "./components.js";
import { renderFlowDiff, renderTextDiff } from "./diff.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Change, Page, PolicyDiff, PolicyPart, PolicyVersion, View } from "../types.d.ts" */

const VERSION_PAGE_SIZE = 15;

/** @type {ReturnType<typeof createCache<PolicyDiff>>} */
const fetchCachedDiff = createCache(30_000);

/** @type {View} */
export async function renderPolicy(parameters, overview) {
  /** @type {PolicyPart[]} */
  const parts = await fetchJson("parts");
  // A restore reuses IDs in a new epoch, and a start or an abort changes the base of a queued version.
  const queues = parts.map(({ policy_id, queued_count }) => `${policy_id}:${queued_count}`);
  const advanced = findAdvancedChange(overview, parameters.get("part"));
  const versions = await renderVersions(parameters, `${overview.epoch}/${queues}`, advanced);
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
 * @param {Change | undefined} advanced The staged change, if a destination is on its rules.
 */
async function renderVersions(parameters, revision, advanced) {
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
        state !== "superseded" && renderVersionBadges(version, advanced),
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
    createElement("div.stack", await renderVersion(selected, revision, part, advanced)),
  ]);
}

/**
 * @param {Pick<PolicyVersion, "id" | "state"> & Partial<PolicyVersion>} version
 * @param {Change | undefined} advanced
 */
function renderVersionBadges({ id, state, skipped_by, change }, advanced) {
  if (skipped_by) return renderBadge("skipped");
  // The API keeps the old version `in_force` until the staged change is released.
  const isPartial = (advanced?.held_node_count ?? 0) > 0;
  if (change?.stage) {
    const extent = isPartial ? "partly_in_force" : "in_force";
    return [renderChangeBadge(change), id === advanced?.id && renderBadge(extent)];
  }
  if (advanced && state === "in_force")
    return renderBadge(isPartial ? "partly_in_force" : "returns_on_abort");
  return renderBadge(state);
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
 * @param {Change | undefined} advanced
 */
async function renderVersion(version, revision, part, advanced) {
  const { id, state, description, message, actor, saved_unix_ms } = version;
  const { result: diff } = await fetchCachedDiff(`${revision}/${part}/${id}/${saved_unix_ms}`, () =>
    fetchJson("policy/diff", { to: id, part }),
  );
  const title = [`Policy #${id}`, renderVersionBadges(version, advanced)];
  const aside =
    state === "superseded" &&
    renderLink("Impact of a rollback", "impact", {
      rollback: id,
      part: version.change?.part ?? part,
    });
  const skip = version.skipped_by
    ? renderSkip(version.skipped_by, version.change?.is_undone)
    : null;
  const stage =
    (state === "in_force" || id === advanced?.id) &&
    renderStageNote(advanced, "An abort returns them to the previous version.");
  const fields = description
    ? renderFields([
        ["Change", description],
        ["Saved", [`by ${actor}, `, renderTime(saved_unix_ms ?? null)]],
        ["Message", message ?? null],
      ])
    : null;
  if (diff instanceof ApiError)
    return renderCard(title, [skip, stage, fields, renderNote(diff.message)], aside);
  const hasStarted =
    state === "in_force" ||
    state === "superseded" ||
    (version.change?.stage?.advanced_count ?? 0) > 0;
  return [
    renderCard(
      title,
      [skip, stage, fields, renderTextDiff(diff.text_diff)],
      [diff.from > 0 && `compared with #${diff.from} `, aside],
    ),
    renderFlowDiff(diff.flows, hasStarted),
  ];
}
