// Formats numbers, times and API enumerations as text.

/** @type {[string, number][]} */
const UNITS_MS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1000],
];

/** An operator can set a deadline beyond the range of `Date`. */
const MAX_UNIX_MS = Date.UTC(9999, 11, 31, 23, 59, 59);

/** The controller's time when `performance.now()` was 0. The browser's own clock may be wrong. */
let originUnixMs = performance.timeOrigin;

/** @param {string | null} dateHeader It is rounded down to a second. */
export function setControllerTime(dateHeader) {
  if (dateHeader) originUnixMs = Date.parse(dateHeader) + 500 - performance.now();
}

export function getUnixMs() {
  return originUnixMs + performance.now();
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const [unit, unitMs] = UNITS_MS.find(([, length]) => durationMs >= 2 * length) ?? ["ms", 1];
  return `${formatCount(Math.floor(durationMs / unitMs))} ${unit}`;
}

/** @param {number} unixMs */
export function formatRelativeTime(unixMs) {
  if (unixMs === MAX_UNIX_MS) return "at a resync or a confirmation";
  const offsetMs = unixMs - getUnixMs();
  if (Math.abs(offsetMs) < 2000) return "just now";
  return offsetMs < 0 ? `${formatDuration(-offsetMs)} ago` : `in ${formatDuration(offsetMs)}`;
}

/** @param {number} unixMs */
export function formatTimestamp(unixMs) {
  return `${new Date(Math.min(unixMs, MAX_UNIX_MS)).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * Turns `key_rotation` into `Key rotation`.
 * @param {string} identifier
 */
export function formatLabel(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

/**
 * Turns an error message of the API into a sentence.
 * @param {string} message
 */
export function formatSentence(message) {
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}
