// Says whether the data on the screen is current, and otherwise how old it is and where to go.

import { renderBadge } from "./components.js";
import { createElement, getElement, patchChildren } from "./dom.js";
import { formatRelativeTime } from "./format.js";

/** @type {string[]} */
let controllerAddresses = [];
/** @type {number | null} The time of the newest entry in the data on the screen. */
let dataUnixMs = null;

/** @param {import("../types.d.ts").ClusterStatus} cluster */
export function setControllers({ controllers }) {
  controllerAddresses = controllers.map(({ api_address }) => api_address);
}

/** @param {number | null} unixMs */
export function setDataTime(unixMs) {
  dataUnixMs = unixMs;
}

export function hasData() {
  return dataUnixMs !== null;
}

/**
 * @param {"live" | "snapshot" | "stale" | "disconnected"} state
 * @param {string | null} message
 */
export function showConnection(state, message) {
  const links = controllerAddresses
    .filter((address) => address !== location.host)
    .map((address) => [
      " ",
      createElement("a", address, { href: `https://${address}/${location.hash}` }),
    ]);
  const details = ["stale", "disconnected"].includes(state) &&
    dataUnixMs !== null && [
      ` The data is from ${formatRelativeTime(dataUnixMs)}.`,
      links.length > 0 && [" Controllers:", links],
    ];
  patchChildren(getElement("connection"), renderBadge(state));
  patchChildren(getElement("banner"), [message, details]);
}
