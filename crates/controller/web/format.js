// Formats values.

const COUNT_FORMAT = new Intl.NumberFormat("en");
const QUANTITY_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
/** This locale writes dates as ISO 8601 does. */
const TIME_FORMAT = new Intl.DateTimeFormat("sv-SE", {
  year: "numeric",
  month: "2-digit",
  day: "2-digit",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  timeZoneName: "short",
});
const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
/** @type {[unit: string, microseconds: number][]} */
const DURATION_UNITS = [
  ["h", 3600e6],
  ["min", 60e6],
  ["s", 1e6],
];

/** @param {number} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Returns an empty string for a missing value.
 * @param {number | null} microseconds
 */
export function formatDuration(microseconds) {
  if (microseconds === null) return "";
  const [unit, size] = DURATION_UNITS.find(([, size]) => microseconds >= size) ?? ["ms", 1e3];
  return `${QUANTITY_FORMAT.format(microseconds / size)}\u00a0${unit}`;
}

/** @param {number} bytes */
export function formatSize(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), SIZE_UNITS.length - 1);
  const size = bytes / 1024 ** exponent;
  return `${size < 1000 ? QUANTITY_FORMAT.format(size) : formatCount(Math.round(size))}\u00a0${SIZE_UNITS[exponent]}`;
}

/**
 * Spells out the characters that would reorder the text around them.
 * @param {string} text
 */
export function escapeDirectionControls(text) {
  return text.replace(/\p{Bidi_Control}/gu, (control) => `\\u{${control.charCodeAt(0).toString(16)}}`);
}

/**
 * In the browser's time zone, which it names.
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  return TIME_FORMAT.format(timeMs);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} text
 * @param {string} search
 */
export function containsSearchText(text, search) {
  return text.toLowerCase().includes(search.toLowerCase());
}

/** Orders node-2 before node-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/**
 * Returns each replica's node, with its role unless it may lack acknowledged writes.
 * @param {import("./api.js").Volume} volume
 */
export function listReplicaStates({ replicas, lag }) {
  const lagState = lag?.nodes.length === 1 ? "lagging" : "unknown";
  return replicas.map(({ node, role }) => ({ node, state: lag?.nodes.includes(node) ? lagState : role }));
}
