// Volume search. The controller filters and pages, so the page holds one page of volumes at most.

/** @import { Page, Volume } from "./api.js" */
import {
  createBadge,
  createElement,
  createTable,
  createText,
  formatCount,
  formatError,
  formatSize,
  getElement,
  setContent,
} from "./elements.js";
import { fetchJson } from "./requests.js";

const PAGE_SIZE = 25;
const TYPING_DELAY_MS = 100;

/** @param {Volume} volume */
function createCells(volume) {
  const replicas = volume.replicas.map(({ node, role }) => createBadge(role, `${node} ${role}`));
  return [
    createText(volume.name),
    createElement("span", "compact", formatSize(volume.size_bytes)),
    createBadge(volume.health),
    createText(volume.moving_to ? `${volume.target_node} → ${volume.moving_to}` : volume.target_node),
    createElement("div", "badges", ...replicas),
    formatCount(volume.load_iops),
    createText(volume.message ?? ""),
  ];
}

export class VolumeView {
  #form = /** @type {HTMLFormElement} */ (getElement("volume-filter"));
  #nodeName = "";
  /**
   * The `after` parameter of each page from the second to the current one.
   * @type {string[]}
   */
  #cursors = [];
  #nextCursor = "";
  /** Lets a slow response to an old query be ignored. */
  #requestCount = 0;

  constructor() {
    let typingTimer = 0;
    this.#form.addEventListener("submit", (event) => event.preventDefault());
    this.#form.addEventListener("input", () => {
      this.#cursors = [];
      clearTimeout(typingTimer);
      typingTimer = window.setTimeout(() => this.#showPage([]), TYPING_DELAY_MS);
    });
    getElement("previous-page").addEventListener("click", () => this.#showPage(this.#cursors.slice(0, -1)));
    getElement("next-page").addEventListener("click", () =>
      this.#showPage([...this.#cursors, this.#nextCursor]),
    );
  }

  /** @param {string} nodeName Empty for all nodes. */
  filterByNode(nodeName) {
    this.#nodeName = nodeName;
    const button = getElement("clear-node");
    button.hidden = nodeName === "";
    button.textContent = `on ${nodeName} ×`;
    this.#showPage([]);
  }

  /** @param {string[]} cursors */
  #showPage(cursors) {
    this.#cursors = cursors;
    getElement("next-page").toggleAttribute("disabled", true);
    void this.refreshVolumes();
  }

  async refreshVolumes() {
    const requestNumber = ++this.#requestCount;
    const fields = new FormData(this.#form);
    let content;
    let nextCursor = "";
    try {
      /** @type {Page<Volume>} */
      const page = await fetchJson("volumes", {
        search: String(fields.get("search")).trim(),
        health: String(fields.get("health")),
        node: this.#nodeName,
        after: this.#cursors.at(-1) ?? "",
        limit: String(PAGE_SIZE),
      });
      nextCursor = page.next ?? "";
      const header = ["Name", "Size", "Health", "Target", "Replicas", "IOPS", "Waiting for"];
      content = createTable(header, page.items.map(createCells), "No volume matches.");
    } catch (error) {
      content = createElement("p", "warning", `Cannot list volumes: ${formatError(error)}`);
    }
    if (requestNumber !== this.#requestCount) return;
    this.#nextCursor = nextCursor;
    getElement("previous-page").toggleAttribute("disabled", this.#cursors.length === 0);
    getElement("next-page").toggleAttribute("disabled", nextCursor === "");
    setContent("volumes", content);
  }
}
