// A rollout's report, on the controller's page and in a saved file.

/** @import { NodeTimeline, RolloutReport, VolumeReport } from "./api.js" */
import { createSearchBox, selectPage } from "./controls.js";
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
import { compareNames, formatCount, formatDuration, formatQuantity } from "./format.js";
import { createHistogram, createTimePlot, TimeScale } from "./plots.js";
import { createRolloutProgress, isRolloutFinished } from "./rollouts.js";

/** A node spends no time in these. */
const IDLE_PHASES = ["pending", "done", "skipped"];

/** @param {VolumeReport} volume */
export function describeLongestWait(volume) {
  const cause = volume.longest_wait_detail ? `, for ${volume.longest_wait_detail}` : "";
  const wait =
    volume.longest_wait_us === null ? "no request" : formatDuration(volume.longest_wait_us) + cause;
  return volume.is_rate_limited ? `${wait}; waits at its rate limit are not counted` : wait;
}

/**
 * Volumes are measured only while the rollout is at work.
 * @param {RolloutReport} report
 */
function describeStillReduced({ periods, rollout }) {
  if (isRolloutFinished(rollout)) return "reduced when the rollout ended";
  return periods.at(-1)?.ended_at_ms === null ? "still reduced" : "reduced when the rollout stopped";
}

/**
 * @param {VolumeReport} volume
 * @param {RolloutReport} report
 */
export function describeReducedRedundancy(volume, report) {
  if (volume.reduced_redundancy_ms === 0) return "never";
  const lowest = `down to ${formatQuantity(volume.min_in_sync_count, "replica")}`;
  return `${formatDuration(1000 * volume.reduced_redundancy_ms)}, ${lowest}${volume.is_still_reduced ? `, ${describeStillReduced(report)}` : ""}`;
}

/**
 * @param {VolumeReport} volume
 * @param {boolean} [hasTimes]
 */
export function createMoveList(volume, hasTimes = false) {
  const lines = volume.moves.map(({ time_ms, from, to, is_failover, pause_us }) => {
    const details = [
      ...(is_failover ? ["failover"] : []),
      pause_us === null ? "not measured" : formatDuration(pause_us),
    ];
    const time = hasTimes ? [createTime(time_ms), ": "] : [];
    return createElement(
      "div",
      "",
      ...time,
      `${from === to ? `restart on ${to}` : `${from} → ${to}`} (${details.join(", ")})`,
    );
  });
  const omittedCount = volume.switchover_count + volume.failover_count - lines.length;
  const omitted =
    omittedCount > 0 ? [createElement("div", "muted", `${formatCount(omittedCount)} earlier`)] : [];
  return lines.length > 0 ? createElement("div", "", ...omitted, ...lines) : "none";
}

/** @param {RolloutReport} report */
function createTotals(report) {
  const { totals, longest_waits } = report;
  return createFields("cards", [
    ["Longest wait", longest_waits.count > 0 ? formatDuration(longest_waits.max_us) : "none"],
    ["Time at work", formatDuration(1000 * totals.working_time_ms)],
    [`Volumes moved, of ${formatCount(totals.volume_count)}`, formatCount(totals.moved_volume_count)],
    ["Switchovers", formatCount(totals.switchover_count)],
    ["Failovers", formatCount(totals.failover_count), totals.failover_count > 0],
    ["Longest reduced redundancy", formatDuration(1000 * totals.longest_reduced_redundancy_ms)],
    ["Volumes down to one replica", formatCount(totals.single_replica_volume_count)],
    [`Volumes ${describeStillReduced(report)}`, formatCount(totals.still_reduced_volume_count)],
  ]);
}

/**
 * @param {NodeTimeline} node
 * @param {TimeScale} scale
 */
function createTimeline({ name, wave, phases }, scale) {
  const spans = phases.flatMap(({ phase, time_ms }, index) => {
    if (IDLE_PHASES.includes(phase)) return [];
    const endMs = phases[index + 1]?.time_ms;
    const description = endMs ? `${phase} for ${formatDuration(1000 * (endMs - time_ms))}` : phase;
    return [
      setAttributes(scale.createSpan(time_ms, endMs ?? Infinity, description), { "data-state": phase }),
    ];
  });
  const track = createElement("div", "track", ...spans, ...scale.createSeparators());
  setAttributes(track, {
    role: "img",
    "aria-label": `wave ${wave}: ${spans.map((span) => span.title).join("; ")}`,
  });
  return createElement("div", "timeline", createLink("nodes", name), track);
}

/** @param {RolloutReport} report */
function createPlots({ periods, totals, samples, nodes }) {
  if (periods.length === 0) return [];
  const scale = new TimeScale(periods, totals.working_time_ms);
  /** @type {(field: "longest_wait_us" | "reduced_volume_count" | "move_count") => [number, number][]} */
  const selectField = (field) => samples.map((sample) => [sample.time_ms, sample[field]]);
  const phases = new Set(nodes.flatMap((node) => node.phases.map((change) => change.phase)));
  const sortedNodes = nodes.toSorted(
    (left, right) => left.wave - right.wave || compareNames(left.name, right.name),
  );
  return [
    createSection(
      "plots",
      "Over time",
      ...(periods.length > 1 ? [createNote("A dashed line stands for the time between two windows.")] : []),
      createTimePlot("Longest wait of any volume", scale, selectField("longest_wait_us"), formatDuration),
      createTimePlot(
        "Volumes at reduced redundancy",
        scale,
        selectField("reduced_volume_count"),
        formatCount,
      ),
      createTimePlot("Moves in 5 s", scale, selectField("move_count"), formatCount),
    ),
    createSection(
      "timelines",
      "Nodes",
      createList(
        [...phases].filter((phase) => !IDLE_PHASES.includes(phase)).map((phase) => createBadge(phase)),
      ),
      createScrollArea("Timelines", ...sortedNodes.map((node) => createTimeline(node, scale))),
      scale.createAxis(),
    ),
    createDurationSection(sortedNodes, scale),
  ];
}

/**
 * @param {string} label
 * @param {...HTMLElement} children
 */
function createScrollArea(label, ...children) {
  return setAttributes(createElement("div", "scrolling", ...children), {
    tabindex: 0,
    role: "group",
    "aria-label": label,
  });
}

/**
 * Returns how long the node has spent in each phase that it has left, without the time between two windows.
 * @param {NodeTimeline} node
 * @param {TimeScale} scale
 */
function sumPhaseDurations({ phases }, scale) {
  /** @type {Map<string, number>} */
  const durationsMs = new Map();
  for (const [index, { phase, time_ms }] of phases.slice(0, -1).entries()) {
    const durationMs = scale.getOffsetMs(phases[index + 1].time_ms) - scale.getOffsetMs(time_ms);
    if (!IDLE_PHASES.includes(phase)) durationsMs.set(phase, (durationsMs.get(phase) ?? 0) + durationMs);
  }
  return durationsMs;
}

/**
 * @param {NodeTimeline[]} nodes
 * @param {TimeScale} scale
 */
function createDurationSection(nodes, scale) {
  const entries = nodes
    .map((node) => {
      const durationsMs = sumPhaseDurations(node, scale);
      return { node, durationsMs, totalMs: [...durationsMs.values()].reduce((sum, value) => sum + value, 0) };
    })
    .filter(({ durationsMs }) => durationsMs.size > 0)
    .sort((left, right) => right.totalMs - left.totalMs);
  const phases = [...new Set(entries.flatMap(({ durationsMs }) => [...durationsMs.keys()]))];
  const formatMs = (/** @type {number | undefined} */ value) =>
    formatDuration(value === undefined ? null : 1000 * value);
  const rows = entries.map(({ node, durationsMs, totalMs }) => [
    createLink("nodes", node.name),
    formatCount(node.wave),
    formatMs(totalMs),
    ...phases.map((phase) => formatMs(durationsMs.get(phase))),
  ]);
  const table = createTable(["Node", "Wave", "Total", ...phases], rows, "No node has finished a phase.");
  return createSection("durations", "Nodes, slowest first", createScrollArea("Durations", table));
}

/** @param {RolloutReport} report */
function createVolumeSection(report) {
  const { items, toolbar } = selectPage(report.volumes, [createSearchBox("Volume name")]);
  const rows = items.map((volume) => [
    createLink("volumes", volume.name),
    describeLongestWait(volume),
    volume.longest_wait_at_ms === null ? "" : createTime(volume.longest_wait_at_ms),
    describeReducedRedundancy(volume, report),
    createMoveList(volume),
  ]);
  const header = ["Volume", "Longest wait", "At", "Reduced redundancy", "Moves, and how long each held I/O"];
  return createSection(
    "report-volumes",
    "Volumes, by longest wait",
    toolbar,
    createTable(header, rows, "No volume matches."),
  );
}

/** @param {import("./api.js").Rollout} rollout */
export function createRolloutSection(rollout) {
  const { runner, settings } = rollout;
  const createCode = (/** @type {string | null | undefined} */ text) =>
    text && createElement("code", "", text);
  const fields = createFields("fields", [
    ["Started", createTime(rollout.started_at_ms)],
    ["Command", createCode(settings.command)],
    ["Check", createCode(settings.check_command)],
    ["Runner", runner && `${runner.description}, as ${runner.actor}`],
    ["Window ends", runner?.window_ends_at_ms ? createTime(runner.window_ends_at_ms) : null],
  ]);
  return createSection("rollout", "Progress", createRolloutProgress(rollout, false), fields);
}

/** @param {RolloutReport} report Its volumes are those that match the search. */
export function createReportSections(report) {
  const omittedCount = report.totals.omitted_event_count;
  return [
    setAttributes(createTotals(report), { id: "totals" }),
    ...createPlots(report),
    createElement(
      "div",
      "columns",
      createSection(
        "waits",
        "Longest wait of each volume",
        createHistogram(report.longest_waits, "volumes with a wait"),
      ),
      createSection("pauses", "How long each move held I/O", createHistogram(report.move_pauses, "moves")),
    ),
    createVolumeSection(report),
    createSection(
      "report-events",
      "Who did what",
      createScrollArea("Events", createEventTable(report.events)),
      ...(omittedCount > 0
        ? [createNote(`${formatQuantity(omittedCount, "later event")} did not fit.`)]
        : []),
    ),
  ];
}
