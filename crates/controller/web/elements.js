// Builds and updates elements. Strings only ever become text nodes or attribute values, never markup.

import { escapeDirectionControls, formatTime } from "./format.js";

/** @typedef {Node | string} Child */
/** @typedef {[title: string, value: Child | null | undefined, isAlarming?: boolean]} Field */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element #${id}`);
  return element;
}

/**
 * @template {Element} Target
 * @param {Target} element
 * @param {Record<string, string | number>} attributes
 */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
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
  element.append(
    ...children.map((child) => (typeof child === "string" ? escapeDirectionControls(child) : child)),
  );
  return element;
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", "muted", text);
}

/** @param {...Child} children */
export function createWarning(...children) {
  return createElement("p", "warning", ...children);
}

/**
 * @param {string} state Selects the colour.
 * @param {string} [text]
 */
export function createBadge(state, text = state) {
  return setAttributes(createElement("span", "badge", text), { "data-state": state });
}

/** @param {Child[]} children */
export function createList(children) {
  return createElement("span", "list", ...children);
}

/**
 * Returns plain text in a saved report, which has no other pages.
 * @param {"volumes" | "nodes" | "rollouts"} page
 * @param {string} name
 * @param {string} [query] Begins with `?`.
 */
export function createLink(page, name, query = "") {
  if (document.body.dataset.saved) return createElement("span", "", name);
  return setAttributes(createElement("a", "", name), {
    href: `#/${page}/${encodeURIComponent(name)}${query}`,
  });
}

/** @param {number} timeMs */
export function createTime(timeMs) {
  const element = createElement("time", "", formatTime(timeMs));
  return setAttributes(element, { datetime: new Date(timeMs).toISOString() });
}

/**
 * @param {string} id
 * @param {string} title
 * @param {...Child} children
 */
export function createSection(id, title, ...children) {
  return setAttributes(createElement("section", "", createElement("h2", "", title), ...children), { id });
}

/**
 * Leaves out the fields that have no value.
 * @param {"cards" | "fields"} className
 * @param {Field[]} fields
 */
export function createFields(className, fields) {
  /** @type {(field: Field) => HTMLElement[]} */
  const createField = ([title, value, isAlarming]) =>
    value
      ? [
          createElement(
            "div",
            isAlarming ? "alarming" : "",
            createElement("dt", "", title),
            createElement("dd", "", value),
          ),
        ]
      : [];
  return createElement("dl", className, ...fields.flatMap(createField));
}

/**
 * In a narrow window each row is a block, in which each cell shows its column's title.
 * @param {string[]} header
 * @param {Child[][]} rows
 * @param {string} emptyText Shown instead of a table without rows.
 */
export function createTable(header, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  /** @type {(cell: Child, index: number) => HTMLElement} */
  const createCell = (cell, index) =>
    setAttributes(createElement("td", "", ...(cell ? [cell] : [])), { "data-title": header[index] });
  return createElement(
    "table",
    "",
    createElement(
      "thead",
      "",
      createElement("tr", "", ...header.map((title) => createElement("th", "", title))),
    ),
    createElement("tbody", "", ...rows.map((cells) => createElement("tr", "", ...cells.map(createCell)))),
  );
}

/**
 * @param {Element} element
 * @param {Element} model
 */
function copyAttributes(element, model) {
  for (const name of element.getAttributeNames())
    if (!model.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    if (element.getAttribute(name) === value) continue;
    // The content security policy allows styles only through the object model.
    if (name === "style" && element instanceof HTMLElement) element.style.cssText = value;
    else element.setAttribute(name, value);
  }
}

/**
 * Changes the children of `parent` in place, which keeps the focus, typed text, the selection and the scroll position.
 * @param {Element} parent
 * @param {Node[]} models
 */
export function updateChildren(parent, models) {
  const getId = (/** @type {Node} */ node) => (node instanceof Element ? node.id : "");
  const modelIds = new Set(models.map(getId));
  for (const child of [...parent.children]) if (child.id && !modelIds.has(child.id)) child.remove();
  for (const [index, model] of models.entries()) {
    const child = parent.childNodes[index];
    if (child?.isEqualNode(model)) continue;
    if (!child || getId(child) !== getId(model)) {
      parent.insertBefore(model, child ?? null);
    } else if (child instanceof Element && model instanceof Element && child.tagName === model.tagName) {
      copyAttributes(child, model);
      updateChildren(child, [...model.childNodes]);
    } else {
      child.replaceWith(model);
    }
  }
  while (parent.childNodes.length > models.length) parent.lastChild?.remove();
}
