// The grid of nodes, and the page of one node.

/** @import { ClusterEvent, Drain, NodeActivity, Page, Rollout, StorageNode } from "./api.js" */
import { createBlockerTable, createDrainTable, getDrainState, listBlockers } from "./drains.js";
import {
  createBadge,
  createElement,
  createFields,
  createLink,
  createList,
  createNote,
  createSection,
  createTable,
  createTime,
  setAttributes,
} from "./elements.js";
import { createEventTable } from "./events.js";
import { compareNames, formatCount, formatDuration, formatQuantity, formatSize } from "./format.js";
import { fetchJson } from "./requests.js";
import { createVolumeListing, describeLatency } from "./volumes.js";

/** The state whose colour each of these disk states has. The others are faults. */
const DISK_COLORS = new Map([
  ["working", "healthy"],
  ["opening", "syncing"],
  ["lost", "cordoned"],
]);
const EVENT_COUNT = 15;
const BLOCKER_COUNT = 10;

/** @param {StorageNode} node */
function getMaintenanceState({ state, retire_labels, evacuating, replica_count }) {
  return getDrainState({
    state,
    isRetiring: retire_labels.length > 0,
    isEvacuating: evacuating,
    hasReplicas: replica_count > 0,
  });
}

/**
 * Returns what matters most about the node.
 * @param {StorageNode} node
 */
function getNodeState(node) {
  if (!node.online) return node.state === "retired" ? "away" : "offline";
  if (node.disk_fault) return `disk ${node.disk_fault}`;
  const faultyDisk = node.disk_statuses.find((disk) => !DISK_COLORS.has(disk.state));
  if (faultyDisk) return `disk ${faultyDisk.state}`;
  if (node.degradation || node.shedding) return "degraded";
  const state = getMaintenanceState(node);
  // The stale replicas of a retiring node are leaving, not returning.
  const isCatchingUp =
    node.out_of_sync_replica_count > 0 && ["schedulable", "cordoned", "drained"].includes(state);
  return isCatchingUp ? "catching-up" : state;
}

/** @param {StorageNode} node */
function createTile(node) {
  const state = getNodeState(node);
  const tile = createLink("nodes", node.name);
  const detail = [
    ...(state === "schedulable" ? [] : [state]),
    ...(node.online ? [formatCount(node.target_count)] : []),
  ];
  tile.replaceChildren(createElement("span", "", node.name), createElement("small", "", detail.join(" ")));
  const description = `${node.name}: ${state}, ${formatQuantity(node.target_count, "target")}`;
  return setAttributes(tile, {
    class: "tile",
    "data-node": node.name,
    "data-state": state,
    "aria-label": description,
  });
}

/** @param {StorageNode[]} nodes */
export function createFleet(nodes) {
  if (nodes.length === 0) return [createNote("No node has joined.")];
  const sortedNodes = nodes.toSorted(
    (left, right) =>
      compareNames(left.failure_domain, right.failure_domain) || compareNames(left.name, right.name),
  );
  const domains = [...Map.groupBy(sortedNodes, (node) => node.failure_domain)].map(([domain, members]) =>
    createElement(
      "div",
      "domain",
      createElement("h3", "", domain),
      createElement("div", "tiles", ...members.map(createTile)),
    ),
  );
  const states = [...Map.groupBy(sortedNodes, getNodeState)].sort(([left], [right]) =>
    compareNames(left, right),
  );
  const legend = states.map(([state, members]) =>
    createBadge(state, `${formatCount(members.length)} ${state}`),
  );
  return [createList(legend), createElement("div", "domains", ...domains)];
}

/**
 * @param {StorageNode} node
 * @param {NodeActivity | undefined} activity
 */
function createNodeFields(node, activity) {
  const states = new Set([getNodeState(node), getMaintenanceState(node)]);
  return createFields("fields", [
    ["State", createList([...states].map((state) => createBadge(state)))],
    ["Fault", node.degradation ?? node.shedding, true],
    ["Failure domain", node.failure_domain],
    ["Targets", `${formatCount(node.target_count)}, with ${formatCount(node.load_iops)} IOPS`],
    [
      "Replicas",
      `${formatCount(node.replica_count)}, of which ${formatCount(node.out_of_sync_replica_count)} are out of sync`,
    ],
    ["Allocated", `${formatSize(node.allocated_bytes)} of ${formatSize(node.capacity_bytes)}`],
    ["Latency of its targets", activity && describeLatency(activity)],
    ["Write latency as a replica", activity && formatDuration(activity.replicas.write_latency_us)],
    ["Version", node.software_version],
    ["NVMe endpoint", node.nvme_endpoint],
    [
      "Certificate expires",
      node.certificate_expires_at_ms ? createTime(node.certificate_expires_at_ms) : null,
    ],
  ]);
}

/** @param {StorageNode} node */
function createLabelTable({ labels, drain_labels, retire_labels }) {
  const rows = labels.map(({ name, owner, reason, created_at_ms }) => [
    name,
    retire_labels.includes(name) ? "retire" : drain_labels.includes(name) ? "drain" : "cordon",
    owner ?? "",
    created_at_ms ? createTime(created_at_ms) : "",
    reason ?? "",
  ]);
  return createTable(["Label", "Kind", "Owner", "Since", "Reason"], rows, "");
}

/** @param {StorageNode} node */
function createDiskTable(node) {
  const rows = node.disk_statuses.map((disk) => [
    disk.path,
    createList([
      createBadge(DISK_COLORS.get(disk.state) ?? "failed", disk.state),
      ...(disk.evacuating ? [createBadge("evacuating")] : []),
    ]),
    formatCount(disk.replica_count),
    `${formatSize(disk.allocated_bytes)} of ${formatSize(disk.capacity_bytes)}`,
    disk.message ?? "",
  ]);
  return createTable(["Disk", "State", "Replicas", "Allocated", "What to do"], rows, "It has no disk.");
}

/** @param {string} name */
export async function createNodePage(name) {
  /** @type {StorageNode} */
  const node = await fetchJson(`nodes/${encodeURIComponent(name)}`);
  /** @type {[Drain[], Rollout[]]} */
  const [allDrains, rollouts] = await Promise.all([fetchJson("drains"), fetchJson("rollouts")]);
  const allBlockers = listBlockers(allDrains, rollouts);
  /** @type {[NodeActivity[], Page<ClusterEvent>, HTMLElement[]]} */
  const [activities, events, volumeListing] = await Promise.all([
    fetchJson("top/nodes", { node: name }),
    fetchJson("events", { node: name, has_volume: "false", last: String(EVENT_COUNT) }),
    createVolumeListing(name, allBlockers),
  ]);
  const drains = allDrains.filter((drain) => drain.node === name);
  const blockers = allBlockers.filter(({ subjects }) =>
    subjects.some(([page, subject]) => page === "nodes" && subject === name),
  );
  const link = createElement("a", "", `All ${formatCount(blockers.length)} blockers`);
  setAttributes(link, { href: `#/blockers?${new URLSearchParams({ search: name })}` });
  const blockerContent = [
    createBlockerTable(blockers.slice(0, BLOCKER_COUNT)),
    ...(blockers.length > BLOCKER_COUNT ? [link] : []),
  ];
  return [
    createSection("node", "Node", createNodeFields(node, activities[0])),
    createSection("disks", "Disks", createDiskTable(node)),
    ...(node.labels.length > 0 ? [createSection("labels", "Labels", createLabelTable(node))] : []),
    ...(drains.length > 0 ? [createSection("drains", "Drain", createDrainTable(drains))] : []),
    ...(blockers.length > 0 ? [createSection("blockers", "Blockers", ...blockerContent)] : []),
    createSection("events", "Events", createEventTable(events.items.toReversed())),
    createSection("volumes", "Volumes with a replica here", ...volumeListing),
  ];
}
