// Rollouts, drains, blockers and events.

/** @import { ClusterEvent, Drain, Rollout } from "./api.js" */
import {
  compareNames,
  createBadge,
  createElement,
  createNote,
  createTable,
  createText,
  formatCount,
  setContent,
} from "./elements.js";

const ROLLOUT_PHASES = [
  "done",
  "skipped",
  "failed",
  "catching-up",
  "restarting",
  "executing",
  "unresolved",
  "ready",
  "draining",
  "pending",
];
const MAX_BLOCKER_ROW_COUNT = 20;
const TIME_FORMAT = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });

/**
 * The API reports only what remains, so a drain's bar is relative to the most that this page saw.
 * @type {Map<string, number>}
 */
let peakRemainingCounts = new Map();

/** @param {Rollout} rollout */
function isFinished(rollout) {
  return rollout.state === "completed" || rollout.state === "aborted";
}

/** @param {Rollout} rollout */
function createRollout(rollout) {
  const nodesByPhase = Map.groupBy(rollout.nodes, (node) => node.phase);
  const bar = createElement("div", "phases");
  const badges = createElement("div", "badges");
  for (const phase of ROLLOUT_PHASES) {
    const nodes = nodesByPhase.get(phase);
    if (!nodes) continue;
    const segment = createElement("div", "");
    segment.dataset.state = phase;
    segment.style.flexGrow = String(nodes.length);
    bar.append(segment);
    const badge = createBadge(phase, `${formatCount(nodes.length)} ${phase}`);
    badge.title = nodes.map((node) => node.name).join(", ");
    badges.append(badge);
  }
  const doneCount = nodesByPhase.get("done")?.length ?? 0;
  const progress = ` wave ${rollout.wave} · ${formatCount(doneCount)} of ${formatCount(rollout.nodes.length)} nodes done`;
  const failures = (nodesByPhase.get("failed") ?? []).map(
    (node) => `${node.name}: ${node.message ?? "failed"}`,
  );
  return createElement(
    "div",
    "rollout",
    createElement(
      "p",
      "",
      createElement("strong", "", rollout.label),
      " ",
      createBadge(rollout.state),
      progress,
    ),
    bar,
    badges,
    ...[...(rollout.message ? [rollout.message] : []), ...failures].map(createNote),
  );
}

/**
 * Shows the unfinished rollouts, or else the latest one.
 * @param {Rollout[]} rollouts
 */
export function renderRollouts(rollouts) {
  const newestFirst = rollouts.toSorted((left, right) => right.started_at_ms - left.started_at_ms);
  const unfinished = newestFirst.filter((rollout) => !isFinished(rollout));
  const elements = (unfinished.length > 0 ? unfinished : newestFirst.slice(0, 1)).map(createRollout);
  setContent("rollouts", ...(elements.length > 0 ? elements : [createNote("No rollout has been started.")]));
}

/** @param {Drain} drain */
function createDrainProgress(drain) {
  const progress = document.createElement("progress");
  progress.max = peakRemainingCounts.get(drain.node) ?? 1;
  progress.value = progress.max - drain.remaining_count;
  const blocked = drain.blockers.length > 0 ? `, ${formatCount(drain.blockers.length)} blocked` : "";
  return createElement("span", "compact", progress, `${formatCount(drain.remaining_count)} left${blocked}`);
}

/** @param {Drain[]} drains */
export function renderDrains(drains) {
  peakRemainingCounts = new Map(
    drains.map(({ node, remaining_count }) => [
      node,
      Math.max(peakRemainingCounts.get(node) ?? 1, remaining_count),
    ]),
  );
  const rows = drains
    .toSorted((left, right) => compareNames(left.node, right.node))
    .map((drain) => [
      createText(drain.node),
      createBadge(drain.state),
      createText(drain.labels.join(", ")),
      createDrainProgress(drain),
    ]);
  setContent(
    "drains",
    createTable(["Node", "State", "Labels", "Progress"], rows, "No node is being drained."),
  );
}

/**
 * @param {Drain[]} drains
 * @param {Rollout[]} rollouts
 */
export function renderBlockers(drains, rollouts) {
  const entries = [
    ...drains.flatMap((drain) => drain.blockers.map((blocker) => ({ ...blocker, subject: drain.node }))),
    ...rollouts
      .filter((rollout) => !isFinished(rollout))
      .flatMap((rollout) =>
        rollout.blockers.map((blocker) => ({ ...blocker, subject: `rollout ${rollout.label}` })),
      ),
  ];
  // One volume can block several drains, and their rollout, for the same reason.
  const groups = [...Map.groupBy(entries, (entry) => JSON.stringify([entry.volume, entry.reason])).values()];
  const rows = groups
    .slice(0, MAX_BLOCKER_ROW_COUNT)
    .map((group) => [
      createText(group[0].volume),
      createText(group.map((entry) => entry.subject).join(", ")),
      createBadge("failed", group[0].reason),
      createText(group[0].message),
    ]);
  const omittedCount = groups.length - rows.length;
  setContent(
    "blockers",
    createTable(["Volume", "Blocks", "Reason", "What to do"], rows, "Nothing is blocked."),
    ...(omittedCount > 0
      ? [createNote(`${formatCount(omittedCount)} more; voldrain get drains lists them all.`)]
      : []),
  );
}

/** @param {ClusterEvent[]} events Oldest first. */
export function renderEvents(events) {
  const rows = events.toReversed().map((event) => {
    const time = createElement("span", "compact", TIME_FORMAT.format(event.time_ms));
    time.title = new Date(event.time_ms).toISOString();
    const actor = event.actor === "controller" ? "" : ` (by ${event.actor})`;
    return [time, createText(event.volume ?? event.node ?? ""), createText(event.message + actor)];
  });
  setContent("events", createTable(["Time", "Subject", "Event"], rows, "No events."));
}
