// Builds elements and formats values. Strings only ever become text nodes, never markup.

/** @typedef {Node | string} Child */

const COUNT_FORMAT = new Intl.NumberFormat("en");
const QUANTITY_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element #${id}`);
  return element;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Child} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Returns user-supplied text that may wrap anywhere.
 * @param {string} text
 */
export function createText(text) {
  return createElement("span", "text", text);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", "muted", text);
}

/**
 * @param {string} state Selects the colour.
 * @param {string} [text]
 */
export function createBadge(state, text = state) {
  const badge = createElement("span", "badge", text);
  badge.dataset.state = state;
  return badge;
}

/**
 * @param {string[]} header
 * @param {Child[][]} rows
 * @param {string} emptyText Shown instead of a table without rows.
 */
export function createTable(header, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", header)),
    createElement("tbody", "", ...rows.map((cells) => createRow("td", cells))),
  );
}

/**
 * Replaces the content of an element unless it is equal, which keeps the user's text selection.
 * @param {string} id
 * @param {...HTMLElement} children
 */
export function setContent(id, ...children) {
  const parent = getElement(id);
  const isEqual =
    parent.childNodes.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index] ?? null));
  if (!isEqual) parent.replaceChildren(...children);
}

/** @param {number} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/** @param {number} microseconds */
export function formatDuration(microseconds) {
  return microseconds < 1e6
    ? `${QUANTITY_FORMAT.format(microseconds / 1e3)} ms`
    : `${QUANTITY_FORMAT.format(microseconds / 1e6)} s`;
}

/** @param {number} bytes */
export function formatSize(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), SIZE_UNITS.length - 1);
  return `${QUANTITY_FORMAT.format(bytes / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Orders node-2 before node-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
