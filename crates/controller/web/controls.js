// The page's state is in its address, `#/PAGE/NAME?PARAMETERS`, so a reload or a link shows the same thing.
// Each control changes parameters.

import { createElement, setAttributes } from "./elements.js";

export const PAGE_SIZE = 25;
const TYPING_DELAY_MS = 100;
/** The parameters that select a page of a listing. A change of a filter removes them. */
const PAGING_PARAMETERS = ["page", "after"];

function splitAddress() {
  const [path, ...query] = location.hash.slice(1).split("?");
  return { path, parameters: new URLSearchParams(query.join("?")) };
}

/** Throws if the address has an invalid escape. */
export function getRoute() {
  const [, page = "", name = ""] = splitAddress().path.split("/");
  return { page, name: decodeURIComponent(name) };
}

/** @param {string} name */
export function getParameter(name) {
  return splitAddress().parameters.get(name)?.trim() ?? "";
}

/** @param {Record<string, string>} changes An empty value removes its parameter. */
function setParameters(changes) {
  const { path, parameters } = splitAddress();
  for (const [name, value] of Object.entries(changes)) {
    if (value) parameters.set(name, value);
    else parameters.delete(name);
  }
  history.replaceState(null, "", `#${path}${parameters.size > 0 ? "?" : ""}${parameters}`);
}

/** @param {() => void} handleChange Called after a control has changed a parameter. */
export function listenToControls(handleChange) {
  let typingTimer = 0;
  document.addEventListener("input", ({ target }) => {
    if (!(target instanceof HTMLInputElement || target instanceof HTMLSelectElement)) return;
    setParameters({
      ...Object.fromEntries(PAGING_PARAMETERS.map((name) => [name, ""])),
      [target.name]: target.value,
    });
    clearTimeout(typingTimer);
    typingTimer = window.setTimeout(handleChange, TYPING_DELAY_MS);
  });
  document.addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement && target.dataset.changes)) return;
    setParameters(JSON.parse(target.dataset.changes));
    handleChange();
  });
}

/** @param {string} label */
export function createSearchBox(label) {
  const attributes = {
    type: "search",
    name: "search",
    maxlength: 253,
    placeholder: label,
    "aria-label": label,
  };
  return setAttributes(createElement("input", ""), { ...attributes, value: getParameter("search") });
}

/**
 * @param {string} name The parameter.
 * @param {string} label
 * @param {[value: string, text: string][]} options
 */
export function createSelect(name, label, options) {
  const elements = options.map(([value, text]) => new Option(text, value, value === getParameter(name)));
  return setAttributes(createElement("select", "", ...elements), { name, "aria-label": label });
}

/**
 * A button without changes stays focusable, so that the last page does not take the focus away.
 * @param {string} text
 * @param {Record<string, string> | null} changes
 */
export function createButton(text, changes) {
  /** @type {Record<string, string>} */
  const attributes = changes ? { "data-changes": JSON.stringify(changes) } : { "aria-disabled": "true" };
  return setAttributes(createElement("button", "", text), { type: "button", ...attributes });
}

/**
 * @param {HTMLElement[]} filters
 * @param {Record<string, string> | null} previousChanges
 * @param {Record<string, string> | null} nextChanges
 */
export function createToolbar(filters, previousChanges, nextChanges) {
  const buttons = [createButton("Previous", previousChanges), createButton("Next", nextChanges)];
  return createElement("div", "toolbar", ...filters, createElement("span", "pager", ...buttons));
}

export function getPageIndex() {
  return Math.max(0, Number.parseInt(getParameter("page")) || 0);
}

/**
 * Returns the current page of `items`, or the last if the listing has shrunk, and the toolbar that selects it.
 * @template Item
 * @param {Item[]} items
 * @param {HTMLElement[]} filters
 */
export function selectPage(items, filters) {
  const lastIndex = Math.max(0, Math.ceil(items.length / PAGE_SIZE) - 1);
  const index = Math.min(getPageIndex(), lastIndex);
  const previous = index > 0 ? { page: String(index - 1) } : null;
  const next = index < lastIndex ? { page: String(index + 1) } : null;
  return {
    items: items.slice(index * PAGE_SIZE, (index + 1) * PAGE_SIZE),
    toolbar: createToolbar(filters, previous, next),
  };
}
