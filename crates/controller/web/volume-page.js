// The page of one volume.

/** @import { ClusterEvent, Drain, LongWait, Page, Rollout, Snapshot, Volume, VolumeActivity } from "./api.js" */
import { createBlockerTable, listBlockers } from "./drains.js";
import {
  createBadge,
  createElement,
  createFields,
  createLink,
  createNote,
  createSection,
  createTable,
  createTime,
} from "./elements.js";
import { createEventTable, describeEvent } from "./events.js";
import { formatCount, formatDuration, formatError, formatSize, listReplicaStates } from "./format.js";
import { createMoveList, describeLongestWait, describeReducedRedundancy } from "./report.js";
import { fetchJson, fetchReport } from "./requests.js";
import { createHealthBadges, createTarget, describeLatency } from "./volumes.js";

const EVENT_COUNT = 25;
const MOVE_KINDS = ["switchover", "failover", "restore"];

/**
 * @param {string} name
 * @param {Rollout | undefined} rollout
 */
async function createRolloutSection(name, rollout) {
  const report = rollout && (await fetchReport(rollout, { volume: name }));
  const volume = report?.volumes[0];
  if (!rollout || !report || !volume) return [];
  const fields = createFields("fields", [
    ["Rollout", createLink("rollouts", rollout.label)],
    ["Longest wait", describeLongestWait(volume)],
    ["Reduced redundancy", describeReducedRedundancy(volume, report)],
    ["Moves", createMoveList(volume, true)],
  ]);
  return [createSection("latest-rollout", "In the latest rollout", fields)];
}

/**
 * @param {Volume} volume
 * @param {VolumeActivity} activity
 */
function createReplicaTable(volume, activity) {
  const rows = listReplicaStates(volume).map(({ node, state }) => {
    const latency = activity.replicas.find((replica) => replica.node === node);
    return [createLink("nodes", node), createBadge(state), formatDuration(latency?.write_latency_us ?? null)];
  });
  return createTable(["Node", "Role", "Write latency"], rows, "");
}

/** @param {Volume} volume */
async function createSnapshotTable(volume) {
  try {
    /** @type {Page<Snapshot>} */
    const { items } = await fetchJson("snapshots", { volume: volume.name });
    const rows = items.map((item) => [
      item.name,
      createTime(item.created_at_ms),
      formatSize(item.used_bytes),
    ]);
    return createTable(["Snapshot", "Created", "Used"], rows.toReversed(), "No snapshots.");
  } catch (error) {
    // The volume's target may not have reported to this leader.
    return createNote(formatError(error));
  }
}

/** @param {Volume} volume */
async function createProtectionSection(volume) {
  const { schedules = {}, last_backup: backup, finished_bytes, overdue, message } = volume.protection ?? {};
  const { snapshot_interval, snapshot_count, backup_interval, backup_count, repository } = schedules;
  const fields = createFields("fields", [
    [
      "Last backup",
      backup ? createElement("span", "", createTime(backup.created_at_ms), `: ${backup.id}`) : "none",
    ],
    ["Running backup", finished_bytes === undefined ? null : `at ${formatSize(finished_bytes)}`],
    [
      "Scheduled backups",
      backup_interval && `every ${backup_interval}, keeping ${backup_count} in ${repository}`,
    ],
    ["Scheduled snapshots", snapshot_interval && `every ${snapshot_interval}, keeping ${snapshot_count}`],
    ["Overdue", overdue ? "A schedule has had no result for two intervals." : null, true],
    ["Failure", message, true],
  ]);
  return createSection("protection", "Snapshots and backups", fields, await createSnapshotTable(volume));
}

/** @param {LongWait[]} waits */
function createWaitTable(waits) {
  const rows = waits.map((wait) => [
    createTime(wait.ended_at_ms),
    formatDuration(wait.duration_us),
    wait.message,
  ]);
  return createTable(["Ended", "Wait", "For"], rows, "None in the last week.");
}

/**
 * Returns the latest event of volume `name` that has one of `kinds`.
 * @param {string} name
 * @param {string[]} kinds
 */
async function fetchLastEvent(name, kinds) {
  /** @type {Page<ClusterEvent>[]} */
  const pages = await Promise.all(
    kinds.map((kind) => fetchJson("events", { volume: name, kind, last: "1" })),
  );
  return pages
    .flatMap((page) => page.items)
    .sort((left, right) => left.sequence - right.sequence)
    .at(-1);
}

/** @param {string} name */
export async function createVolumePage(name) {
  const path = `volumes/${encodeURIComponent(name)}`;
  /** @type {[Volume, VolumeActivity, Page<ClusterEvent>, LongWait[], Drain[], Rollout[]]} */
  const [volume, activity, events, waits, drains, rollouts] = await Promise.all([
    fetchJson(path),
    fetchJson(`${path}/activity`),
    fetchJson("events", { volume: name, last: String(EVENT_COUNT) }),
    fetchJson("top/waits", { volume: name }),
    fetchJson("drains"),
    fetchJson("rollouts"),
  ]);
  // What precedes a deletion belongs to an earlier volume with this name.
  const [deletion, lastMove] = await Promise.all([
    fetchLastEvent(name, ["delete"]),
    fetchLastEvent(name, MOVE_KINDS),
  ]);
  const isOwnEvent = (/** @type {ClusterEvent} */ event) => event.sequence > (deletion?.sequence ?? 0);
  const rollout = rollouts.slice(-1).find((rollout) => rollout.started_at_ms > (deletion?.time_ms ?? 0));
  const rolloutSection = await createRolloutSection(name, rollout);
  const blockers = listBlockers(drains, rollouts).filter((blocker) => blocker.volume === name);
  const hosts = volume.attachments.map((attachment) => createElement("div", "", attachment.host_nqn));
  const fields = createFields("fields", [
    ["Health", createHealthBadges(volume, blockers)],
    ["Waiting for", volume.message],
    ["Size", formatSize(volume.size_bytes)],
    ["Used", activity.used_bytes === undefined ? null : formatSize(activity.used_bytes)],
    ["Owner", volume.owner],
    ["Claim", volume.claim],
    ["Hosts", hosts.length > 0 ? createElement("div", "", ...hosts) : "none"],
    ["Target", createTarget(volume)],
    [
      "Last move",
      lastMove && isOwnEvent(lastMove)
        ? createElement("span", "", createTime(lastMove.time_ms), `: ${describeEvent(lastMove)}`)
        : null,
    ],
    [
      "Load",
      `${formatCount(volume.load_iops)} IOPS${volume.max_iops ? `, limited to ${formatCount(volume.max_iops)}` : ""}`,
    ],
    ["Latency", describeLatency(activity)],
    ["Slow", activity.slowness?.message, true],
  ]);
  return [
    createSection("volume", "Volume", fields),
    ...(blockers.length > 0 ? [createSection("blockers", "Blocks", createBlockerTable(blockers))] : []),
    createSection("replicas", "Replicas", createReplicaTable(volume, activity)),
    await createProtectionSection(volume),
    ...rolloutSection,
    createSection("long-waits", "Waits of 100 ms or more", createWaitTable(waits)),
    createSection("events", "Events", createEventTable(events.items.filter(isOwnEvent).toReversed())),
  ];
}
