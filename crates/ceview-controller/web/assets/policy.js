// Policy versions, each with its state, its text diff and the flows that it opens and closes.

import { ApiError, createCache, fetchJson } from "./api.js";
import {
  renderBadge,
  renderCard,
  renderFields,
  renderLink,
  renderNote,
  renderPager,
  renderTime,
} from "./components.js";
import { renderFlowDiff, renderTextDiff } from "./diff.js";
import { createElement } from "./dom.js";

/** @import { Page, PolicyDiff, PolicyVersion, View } from "../types.d.ts" */

const VERSION_PAGE_SIZE = 15;

/** @type {ReturnType<typeof createCache<PolicyDiff>>} */
const fetchCachedDiff = createCache(30_000);

/** @type {View} */
export async function renderPolicy(parameters, overview) {
  const after = parameters.get("after");
  /** @type {Page<PolicyVersion>} */
  const page = await fetchJson("policy/versions", { limit: VERSION_PAGE_SIZE, after });
  if (page.items.length === 0) {
    return renderCard(
      "Policy",
      renderNote("No policy has been applied, so all traffic is denied."),
    );
  }
  const initial = page.items.find(({ state }) => state === "in_force") ?? page.items[0];
  const selectedId = Number(parameters.get("id") ?? initial.id);
  const versions = page.items.map(({ id, state, actor, saved_unix_ms }) =>
    renderLink(
      [
        createElement("b", `#${id}`),
        state !== "superseded" && renderBadge(state),
        createElement("span.muted", [`${actor}, `, renderTime(saved_unix_ms)]),
      ],
      "policy",
      { id, after },
      { class: "version", "aria-current": String(id === selectedId) },
    ),
  );
  const selected =
    page.items.find(({ id }) => id === selectedId) ?? (await fetchVersion(selectedId));
  return createElement("div.sidebar-layout", [
    renderCard("Versions", [versions, renderPager(page, "policy", parameters)]),
    createElement("div.stack", await renderVersion(selected, overview.epoch)),
  ]);
}

/** @param {number} id 0 is the initial policy, which nobody saved. */
async function fetchVersion(id) {
  /** @type {{state: string, version?: PolicyVersion}} */
  const { state, version } = await fetchJson(`policy/versions/${id}`);
  return version ?? { id, state };
}

/**
 * @param {Pick<PolicyVersion, "id" | "state"> & Partial<PolicyVersion>} version
 * @param {number} epoch A restore from backup reuses IDs in a new epoch.
 */
async function renderVersion({ id, state, description, message, actor, saved_unix_ms }, epoch) {
  const { result: diff } = await fetchCachedDiff(`${epoch}/${id}/${saved_unix_ms}`, () =>
    fetchJson("policy/diff", { to: id }),
  );
  const title = [`Policy #${id}`, renderBadge(state)];
  const aside =
    state === "superseded" && renderLink("Impact of a rollback", "impact", { rollback: id });
  const fields = description
    ? renderFields([
        ["Change", description],
        ["Saved", [`by ${actor}, `, renderTime(saved_unix_ms ?? null)]],
        ["Message", message ?? null],
      ])
    : null;
  if (diff instanceof ApiError) return renderCard(title, [fields, renderNote(diff.message)], aside);
  return [
    renderCard(
      title,
      [fields, renderTextDiff(diff.text_diff)],
      [diff.from > 0 && `compared with #${diff.from} `, aside],
    ),
    renderFlowDiff(diff.flows, state === "in_force" || state === "superseded"),
  ];
}
