// Why one node cannot reach another.

import { ApiError, postJson } from "./api.js";
import {
  renderBadge,
  renderCard,
  renderFields,
  renderNodeLink,
  renderNote,
  renderTable,
  renderTime,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatSentence, getUnixMs } from "./format.js";
import { renderOldAndNew } from "./nodes.js";

/** @import { MeshNode, Trace, TraceEnd, View } from "../types.d.ts" */
/** @typedef {{result: Trace | ApiError, unixMs: number, isProbeForbidden?: boolean}} Answer */

export const TRACE_FIELDS = ["source", "destination", "service"];

/** @type {{key: string, answer: Promise<Answer>} | null} A refresh asks no node again. */
let lastTrace = null;
/** The mode of the next trace. Only the form sets it, so that opening a link sends no probe. */
let nextProbeMode = "none";

/** @param {string} probeMode */
export function resetTrace(probeMode) {
  lastTrace = null;
  nextProbeMode = probeMode;
}

/** @type {View} */
export async function renderTrace(parameters) {
  const flow = Object.fromEntries(TRACE_FIELDS.map((name) => [name, parameters.get(name)]));
  if (Object.values(flow).some((value) => !value)) return null;
  const key = JSON.stringify(flow);
  if (lastTrace?.key !== key) {
    lastTrace = { key, answer: fetchTrace(flow, nextProbeMode) };
    nextProbeMode = "none";
  }
  try {
    return renderAnswer(await lastTrace.answer);
  } catch (error) {
    lastTrace = null;
    throw error;
  }
}

/**
 * Repeats the request without a probe if the token may send none.
 * @param {object} flow
 * @param {string} probe
 * @returns {Promise<Answer>}
 */
async function fetchTrace(flow, probe) {
  try {
    return { result: await postJson("trace", { ...flow, probe }), unixMs: getUnixMs() };
  } catch (error) {
    if (!(error instanceof ApiError) || ["unauthenticated", "unavailable"].includes(error.code))
      throw error;
    if (error.code !== "forbidden" || probe === "none") return { result: error, unixMs: 0 };
    return { ...(await fetchTrace(flow, "none")), isProbeForbidden: true };
  }
}

/** @param {Answer} answer */
function renderAnswer({ result, unixMs, isProbeForbidden = false }) {
  if (result instanceof ApiError)
    return renderCard("Trace", renderNote(formatSentence(result.message)));
  const { verdict, summary, next_command, next_command_node, policy, probe } = result;
  const rules = policy.rules.map(({ part, line, text }) =>
    createElement("div", [part && `part ${part}, `, `line ${line} `, createElement("code", text)]),
  );
  const fields = renderFields([
    ["Finding", createElement("b", summary)],
    [
      "Next",
      next_command && [
        next_command_node && `on ${next_command_node}: `,
        createElement("code", next_command),
      ],
    ],
    ["Policy", [policy.is_allowed ? "Allows it" : "Denies it", rules]],
    ["Access grants", policy.grants.map((grant) => createElement("div", `#${grant.id}`))],
    ["Notes", policy.notes.map((note) => createElement("div", note))],
    [
      "Probe",
      isProbeForbidden
        ? "none, because this token lacks the scope diagnose"
        : [probe.summary, probe.round_trip_ms !== null && ` after ${probe.round_trip_ms} ms`],
    ],
  ]);
  const ends = [result.source, result.destination];
  const drops = ends.flatMap(({ node, report }) =>
    (report?.drops ?? []).map((entry) => [
      node.name,
      `${entry.is_inbound ? "inbound" : "outbound"} ${entry.service}`,
      entry.reason,
      formatCount(entry.packet_count),
      renderTime(unixMs - entry.age_ms),
    ]),
  );
  const title = `${policy.source} to ${policy.destination}, ${policy.service}`;
  return [
    renderCard([title, renderBadge(verdict)], fields, ["checked ", renderTime(unixMs)]),
    createElement(
      "div.trace-ends",
      ends.map((end, index) => renderEnd(end, ends[1 - index].node)),
    ),
    renderCard(
      "Recent drops between them",
      renderTable(["Node", "Packets", "Reason", ">Count", "Last"], drops, "None reported."),
    ),
  ];
}

/**
 * @param {MeshNode} node
 * @param {Pick<MeshNode, "addresses" | "public_keys">} record What one end holds of `node`.
 */
function renderRecord(node, record) {
  return {
    addresses: renderOldAndNew(record.addresses, node.addresses, node.old_address),
    keys: renderOldAndNew(record.public_keys, node.public_keys, node.old_public_key),
  };
}

/** @param {NonNullable<TraceEnd["report"]>} report */
function formatPath({ path, is_on_old_mesh }) {
  if (is_on_old_mesh) return "old mesh";
  if (path === null) return "no session";
  const route = `${path.is_relayed ? "relayed by" : "direct to"} ${path.endpoint}`;
  return `${route}, with a handshake ${formatDuration(path.handshake_age_ms)} ago`;
}

/**
 * @param {TraceEnd} end
 * @param {MeshNode} otherNode
 */
function renderEnd({ node, report, missing_report }, otherNode) {
  const error = report?.stop_reason ?? report?.network_error ?? node.error;
  const local = renderRecord(node, report?.local ?? node);
  const peer = report?.peer ? renderRecord(otherNode, report.peer) : null;
  const leaseMs = report?.lease_remaining_ms ?? null;
  const generation = formatCount(report?.generation ?? node.generation);
  const gateway = node.device?.active_gateway ?? null;
  const fields = renderFields([
    ["No report", missing_report && createElement("span.error", missing_report)],
    ["Error", error && createElement("span.error", error)],
    ["Agent", node.agent_version],
    ["Gateway", gateway && renderNodeLink(gateway)],
    ["Proxy", node.proxy && renderNodeLink(node.proxy)],
    ["Applications", report && report.applications],
    ["Generation", `${generation}, with ${formatCount(node.lag)} unacknowledged`],
    [
      "Own rules",
      report && report.is_allowed !== null && (report.is_allowed ? "allow it" : "deny it"),
    ],
    [
      "Lease ends",
      leaseMs === null
        ? (renderTime(node.lease_expires_unix_ms) ?? "no lease")
        : `in ${formatDuration(leaseMs)}`,
    ],
    ["Addresses", local.addresses],
    ["Keys", local.keys],
    ["Peer's addresses", report && (peer?.addresses ?? "not peers")],
    ["Peer's keys", peer && peer.keys],
    ["Path", report && formatPath(report)],
  ]);
  return renderCard([renderNodeLink(node.name), renderBadge(node.state)], fields);
}
