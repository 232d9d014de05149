// Volume search. The controller filters and pages, so the page holds one page of volumes at most.

/** @import { Page, RequestActivity, Volume } from "./api.js" */
/** @import { BlockerGroup } from "./drains.js" */
import { createSearchBox, createSelect, createToolbar, getParameter, PAGE_SIZE } from "./controls.js";
import { fetchBlockers } from "./drains.js";
import { createBadge, createLink, createList, createSection, createTable } from "./elements.js";
import { formatCount, formatDuration, formatSize, listReplicaStates } from "./format.js";
import { fetchJson } from "./requests.js";

const HEALTHS = ["healthy", "degraded", "unavailable", "creating"];

/** @param {RequestActivity} activity */
export function describeLatency({ read_latency_us, write_latency_us, longest_wait_us }) {
  if (longest_wait_us === 0) return "no request in the last 10 s";
  const [read, write] = [read_latency_us, write_latency_us].map(
    (latency) => formatDuration(latency) || "none",
  );
  return `read ${read}, write ${write}, longest wait ${formatDuration(longest_wait_us)} in the last 10 s`;
}

/**
 * @param {Volume} volume
 * @param {BlockerGroup[]} blockers Those of this volume.
 */
export function createHealthBadges(volume, blockers) {
  const subjects = new Set(blockers.flatMap((blocker) => blocker.subjects.map(([, name]) => name)));
  const blocking = subjects.size > 0 ? [createBadge("failed", `blocks ${[...subjects].join(", ")}`)] : [];
  return createList([...blocking, createBadge(volume.health)]);
}

/** @param {Volume} volume */
export function createTarget({ target_node, moving_to }) {
  return createList([
    createLink("nodes", target_node),
    ...(moving_to ? ["→", createLink("nodes", moving_to)] : []),
  ]);
}

/**
 * @param {Volume} volume
 * @param {BlockerGroup[]} blockers Those of this volume.
 */
function createVolumeCells(volume, blockers) {
  return [
    createLink("volumes", volume.name),
    createHealthBadges(volume, blockers),
    formatSize(volume.size_bytes),
    createTarget(volume),
    createList(listReplicaStates(volume).map(({ node, state }) => createBadge(state, `${node} ${state}`))),
    volume.attachments.map((attachment) => attachment.host_nqn).join(", "),
    formatCount(volume.load_iops),
    volume.message ?? blockers[0]?.message ?? "",
  ];
}

/**
 * @param {string} nodeName Empty for all nodes.
 * @param {BlockerGroup[]} blockers
 * @param {string[]} cursors Those of each page from the second to the current one. A volume's name has no comma.
 * @returns {Promise<HTMLElement[]>}
 */
export async function createVolumeListing(
  nodeName,
  blockers,
  cursors = getParameter("after").split(",").filter(Boolean),
) {
  /** @type {Page<Volume>} */
  const page = await fetchJson("volumes", {
    search: getParameter("search"),
    health: getParameter("health"),
    node: nodeName,
    after: cursors.at(-1) ?? "",
    limit: String(PAGE_SIZE),
  });
  // The listing has shrunk.
  if (page.items.length === 0 && cursors.length > 0)
    return createVolumeListing(nodeName, blockers, cursors.slice(0, -1));
  const health = createSelect("health", "Health", [
    ["", "any health"],
    ...HEALTHS.map((value) => /** @type {[string, string]} */ ([value, value])),
  ]);
  const previous = cursors.length > 0 ? { after: cursors.slice(0, -1).join(",") } : null;
  const next = page.next ? { after: [...cursors, page.next].join(",") } : null;
  const blockersByVolume = Map.groupBy(blockers, (blocker) => blocker.volume);
  const rows = page.items.map((volume) => createVolumeCells(volume, blockersByVolume.get(volume.name) ?? []));
  const header = ["Name", "Health", "Size", "Target", "Replicas", "Hosts", "IOPS", "Waiting for"];
  return [
    createToolbar([createSearchBox("Volume name"), health], previous, next),
    createTable(header, rows, "No volume matches."),
  ];
}

export async function createVolumesPage() {
  return [createSection("volumes", "By name", ...(await createVolumeListing("", await fetchBlockers())))];
}
