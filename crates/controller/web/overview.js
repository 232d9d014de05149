// The first page: the cluster's counts, its maintenance, the fleet and the latest events.

/** @import { ClusterEvent, ClusterSummary, Drain, Page, Rollout, StorageNode } from "./api.js" */
import { countBlockers, createBlockerTable, createDrainTable, listBlockers } from "./drains.js";
import { createElement, createFields, createNote, createSection, setAttributes } from "./elements.js";
import { createEventTable } from "./events.js";
import { formatCount } from "./format.js";
import { createFleet } from "./nodes.js";
import { createHistogram } from "./plots.js";
import { fetchJson } from "./requests.js";
import { createRolloutProgress, isRolloutFinished } from "./rollouts.js";

/** The API's largest page. */
const MAX_NODE_COUNT = 10_000;
const EVENT_COUNT = 10;
const BLOCKER_COUNT = 5;

/**
 * @param {ClusterSummary} summary
 * @param {number} blockerCount
 */
function createCards({ volumes, ...summary }, blockerCount) {
  const cards = createFields("cards", [
    ["Nodes online", `${formatCount(summary.online_node_count)} / ${formatCount(summary.node_count)}`],
    ["Volumes", formatCount(volumes.total)],
    ["Degraded", formatCount(volumes.degraded)],
    ["Unavailable", formatCount(volumes.unavailable), volumes.unavailable > 0],
    ["Replicas out of sync", formatCount(summary.out_of_sync_replica_count)],
    ["Moves pending", formatCount(summary.pending_move_count)],
    ["Blockers", formatCount(blockerCount), blockerCount > 0],
  ]);
  return setAttributes(cards, { id: "summary" });
}

/**
 * Shows the unfinished rollouts, or else the latest one.
 * @param {Rollout[]} rollouts Oldest first.
 */
function createRolloutSection(rollouts) {
  const unfinished = rollouts.filter((rollout) => !isRolloutFinished(rollout));
  const shown = (unfinished.length > 0 ? unfinished : rollouts.slice(-1)).map((rollout) =>
    createRolloutProgress(rollout, true),
  );
  return createSection(
    "rollouts",
    "Rollouts",
    ...(shown.length > 0 ? shown : [createNote("No rollout has been started.")]),
  );
}

/**
 * @param {Drain[]} drains
 * @param {Rollout[]} rollouts
 */
function createBlockerSection(drains, rollouts) {
  const blockers = listBlockers(drains, rollouts);
  if (blockers.length === 0) return [];
  const link = setAttributes(
    createElement("a", "", `All ${formatCount(countBlockers(drains, rollouts))} blockers`),
    {
      href: "#/blockers",
    },
  );
  const more = blockers.length > BLOCKER_COUNT ? [createElement("p", "", link)] : [];
  return [
    createSection("blockers", "Blockers", createBlockerTable(blockers.slice(0, BLOCKER_COUNT)), ...more),
  ];
}

/** @param {ClusterSummary} summary */
export async function createOverviewPage(summary) {
  /** @type {[Page<StorageNode>, Drain[], Rollout[], Page<ClusterEvent>]} */
  const [nodes, drains, rollouts, events] = await Promise.all([
    fetchJson("nodes", { limit: String(MAX_NODE_COUNT) }),
    fetchJson("drains"),
    fetchJson("rollouts"),
    // A node's failure causes an event for each of its volumes, which would hide it.
    fetchJson("events", { last: String(EVENT_COUNT), has_volume: "false" }),
  ]);
  const drainSection = createSection("drains", "Drains", createDrainTable(drains));
  const pauseSections = [
    createSection(
      "switchover-pauses",
      "Switchover pauses under this leader",
      createHistogram(summary.switchover_pauses, "switchovers"),
    ),
    createSection(
      "failover-pauses",
      "Failover pauses under this leader",
      createHistogram(summary.failover_pauses, "failovers"),
    ),
  ];
  return [
    createCards(summary, countBlockers(drains, rollouts)),
    setAttributes(createElement("div", "columns", createRolloutSection(rollouts), drainSection), {
      id: "maintenance",
    }),
    ...createBlockerSection(drains, rollouts),
    createSection("fleet", "Nodes by failure domain, with their target counts", ...createFleet(nodes.items)),
    createSection(
      "events",
      "Latest events of nodes and operators",
      createEventTable(events.items.toReversed()),
    ),
    createElement("div", "columns", ...pauseSections),
  ];
}
