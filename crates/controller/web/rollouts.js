// A rollout's state and progress.

/** @import { Rollout } from "./api.js" */
import { createBadge, createElement, createLink, createList, createNote, setAttributes } from "./elements.js";
import { formatCount } from "./format.js";

/** In the order of the progress bar. */
const PHASE_ORDER = [
  "done",
  "skipped",
  "failed",
  "interrupted",
  "catching-up",
  "checking",
  "restarting",
  "executing",
  "unresolved",
  "ready",
  "draining",
  "pending",
  "not restarted",
];
const MAX_NAMED_NODE_COUNT = 10;

/** @param {Rollout} rollout */
export function isRolloutFinished(rollout) {
  return rollout.state === "completed" || rollout.state === "aborted";
}

/**
 * The nodes of an aborted rollout keep the phases that they had, in which they no longer are.
 * @param {Rollout} rollout
 * @param {string} phase
 */
export function getCurrentPhase(rollout, phase) {
  if (rollout.state !== "aborted" || ["done", "skipped", "failed"].includes(phase)) return phase;
  return ["pending", "draining", "ready"].includes(phase) ? "not restarted" : "interrupted";
}

/** @param {Rollout} rollout */
export function createRolloutBadge(rollout) {
  const skippedCount = rollout.nodes.filter((node) => node.phase === "skipped").length;
  if (rollout.state === "completed" && skippedCount > 0) {
    return createBadge("attention", `ended, ${formatCount(skippedCount)} left behind`);
  }
  if (rollout.state === "running" && !rollout.runner) return createBadge("attention", "no runner");
  if (rollout.state === "running" && rollout.hold) return createBadge("attention", "held");
  return createBadge(rollout.state);
}

/**
 * @param {Rollout} rollout
 * @param {boolean} hasLink
 */
export function createRolloutProgress(rollout, hasLink) {
  const nodesByPhase = Map.groupBy(rollout.nodes, (node) => getCurrentPhase(rollout, node.phase));
  const phases = [...nodesByPhase].sort(
    ([left], [right]) => PHASE_ORDER.indexOf(left) - PHASE_ORDER.indexOf(right),
  );
  const segments = phases.map(([phase, nodes]) => {
    const segment = setAttributes(createElement("div", ""), { "data-state": phase });
    segment.style.flexGrow = String(nodes.length);
    return segment;
  });
  const badges = phases.map(([phase, nodes]) => createBadge(phase, `${formatCount(nodes.length)} ${phase}`));
  const doneCount = nodesByPhase.get("done")?.length ?? 0;
  const waveCount = Math.max(0, ...rollout.nodes.map((node) => node.wave ?? 0));
  const progress = ` wave ${rollout.wave} of ${waveCount} · ${formatCount(doneCount)} of ${formatCount(rollout.nodes.length)} nodes done`;
  const problems = ["failed", "skipped", "unresolved", "interrupted"].flatMap((phase) =>
    (nodesByPhase.get(phase) ?? []).slice(0, MAX_NAMED_NODE_COUNT).map((node) => {
      return createElement(
        "p",
        "",
        createLink("nodes", node.name),
        `: ${phase}${node.message ? `, ${node.message}` : ""}`,
      );
    }),
  );
  const label = hasLink ? [createElement("strong", "", createLink("rollouts", rollout.label)), " "] : [];
  return createElement(
    "div",
    "rollout",
    createElement("p", "", ...label, createRolloutBadge(rollout), progress),
    createElement("div", "phases", ...segments),
    createList(badges),
    ...(rollout.message ? [createNote(rollout.message)] : []),
    ...problems,
  );
}
