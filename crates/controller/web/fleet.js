// The grid of nodes. Tiles are updated in place, so they keep their focus and their tooltips.

/** @import { StorageNode } from "./api.js" */
import {
  compareNames,
  createBadge,
  createElement,
  createNote,
  formatCount,
  formatSize,
  getElement,
  setContent,
} from "./elements.js";

const NODE_STATES = ["schedulable", "cordoned", "draining", "drained", "retired"];

/** @param {StorageNode} node */
function isCatchingUp(node) {
  // The stale replicas of a retiring node are leaving, not returning.
  return node.online && node.out_of_sync_replica_count > 0 && !["draining", "retired"].includes(node.state);
}

/** @param {StorageNode} node */
function describeNode(node) {
  const labels = [...node.drain_labels, ...node.cordon_labels];
  return [
    `${node.name}: ${node.state}${node.online ? "" : ", offline"}`,
    `${formatCount(node.target_count)} targets`,
    `${formatCount(node.replica_count)} replicas (${formatCount(node.out_of_sync_replica_count)} out of sync)`,
    `${formatCount(node.load_iops)} IOPS`,
    `${formatSize(node.allocated_bytes)} of ${formatSize(node.capacity_bytes)} allocated`,
    ...(labels.length > 0 ? [`labels: ${labels.join(", ")}`] : []),
  ].join(" · ");
}

export class FleetView {
  /** @type {Map<string, HTMLElement>} */
  #tiles = new Map();
  /** The names and failure domains that the tiles were built for. */
  #layoutKey = "";
  /** @type {StorageNode[]} */
  #nodes = [];
  #selectedName = "";
  #handleSelection;

  /** @param {(name: string) => void} handleSelection Receives the selected node, or an empty string. */
  constructor(handleSelection) {
    this.#handleSelection = handleSelection;
  }

  /** @param {string} name */
  selectNode(name) {
    this.#selectedName = name;
    this.renderNodes(this.#nodes);
    this.#handleSelection(name);
  }

  /** @param {StorageNode[]} nodes */
  renderNodes(nodes) {
    this.#nodes = nodes;
    const layoutKey = JSON.stringify(nodes.map((node) => [node.name, node.failure_domain]));
    if (layoutKey !== this.#layoutKey) this.#buildGrid();
    this.#layoutKey = layoutKey;
    for (const node of nodes) this.#updateTile(node);
    this.#renderLegend();
    const selectedNode = nodes.find((node) => node.name === this.#selectedName);
    const detail = getElement("node-detail");
    detail.hidden = !selectedNode;
    detail.textContent = selectedNode ? describeNode(selectedNode) : "";
  }

  #buildGrid() {
    this.#tiles.clear();
    const sortedNodes = this.#nodes.toSorted(
      (left, right) =>
        compareNames(left.failure_domain, right.failure_domain) || compareNames(left.name, right.name),
    );
    const domains = [...Map.groupBy(sortedNodes, (node) => node.failure_domain)].map(([domain, members]) => {
      const tiles = createElement("div", "tiles", ...members.map((node) => this.#createTile(node.name)));
      return createElement("div", "domain", createElement("h3", "", domain), tiles);
    });
    getElement("fleet").replaceChildren(
      ...(domains.length > 0 ? domains : [createNote("No node has joined.")]),
    );
  }

  /** @param {string} name */
  #createTile(name) {
    const tile = createElement("button", "tile");
    tile.dataset.node = name;
    tile.addEventListener("click", () => this.selectNode(name === this.#selectedName ? "" : name));
    this.#tiles.set(name, tile);
    return tile;
  }

  /** @param {StorageNode} node */
  #updateTile(node) {
    const tile = this.#tiles.get(node.name);
    if (!tile) return;
    tile.ariaPressed = String(node.name === this.#selectedName);
    const description = describeNode(node);
    if (tile.title === description) return;
    tile.title = tile.ariaLabel = description;
    tile.textContent = node.online ? String(node.target_count) : "×";
    tile.dataset.state = node.state;
    tile.classList.toggle("offline", !node.online);
    tile.classList.toggle("catching-up", isCatchingUp(node));
  }

  #renderLegend() {
    /** @type {(state: string, isCounted: (node: StorageNode) => boolean, text?: string) => HTMLElement} */
    const createEntry = (state, isCounted, text = state) =>
      createBadge(state, `${formatCount(this.#nodes.filter(isCounted).length)} ${text}`);
    const catchingUp = createEntry("schedulable", isCatchingUp, "catching up");
    catchingUp.classList.add("catching-up");
    setContent(
      "legend",
      ...NODE_STATES.map((state) => createEntry(state, (node) => node.state === state)),
      createEntry("offline", (node) => !node.online),
      catchingUp,
    );
  }
}
