// Drains, and the volumes that block them.

/** @import { Blocker, Drain, Rollout } from "./api.js" */
import { createSearchBox, getParameter, selectPage } from "./controls.js";
import {
  createBadge,
  createElement,
  createLink,
  createList,
  createNote,
  createSection,
  createTable,
} from "./elements.js";
import { compareNames, containsSearchText, formatCount } from "./format.js";
import { fetchJson } from "./requests.js";
import { isRolloutFinished } from "./rollouts.js";

/** @typedef {Blocker & { subjects: ["nodes" | "rollouts", string][] }} BlockerGroup */

/**
 * A node is `drained` once it has no target, also while its retirement or evacuation is unfinished.
 * @param {{ state: string, isRetiring: boolean, isEvacuating: boolean, hasReplicas: boolean }} node
 */
export function getDrainState({ state, isRetiring, isEvacuating, hasReplicas }) {
  if (isEvacuating) return hasReplicas ? "evacuating" : "evacuated";
  return isRetiring && state !== "retired" ? "retiring" : state;
}

/** @param {Drain} drain */
function createDrainCells({ node, labels, state, retire, evacuate, remaining_count, blockers }) {
  const drainState = getDrainState({
    state,
    isRetiring: retire,
    isEvacuating: evacuate,
    hasReplicas: remaining_count > 0,
  });
  const blocked =
    blockers.length > 0 ? [createBadge("failed", `${formatCount(blockers.length)} blocked`)] : [];
  return [
    createLink("nodes", node),
    createBadge(drainState),
    createList([createElement("span", "", `${formatCount(remaining_count)} left`), ...blocked]),
    labels.join(", "),
  ];
}

/** @param {Drain[]} drains */
export function createDrainTable(drains) {
  const rows = drains.toSorted((left, right) => compareNames(left.node, right.node)).map(createDrainCells);
  return createTable(["Node", "State", "Progress", "Labels"], rows, "No node is being drained.");
}

/**
 * One volume can block several drains, and their rollout, for the same reason.
 * @param {Drain[]} drains
 * @param {Rollout[]} rollouts
 * @returns {BlockerGroup[]}
 */
export function listBlockers(drains, rollouts) {
  /** @type {(blockers: Blocker[], page: "nodes" | "rollouts", name: string) => BlockerGroup[]} */
  const addSubject = (blockers, page, name) =>
    blockers.map((blocker) => ({ ...blocker, subjects: [[page, name]] }));
  const entries = [
    ...drains.flatMap((drain) => addSubject(drain.blockers, "nodes", drain.node)),
    ...rollouts
      .filter((rollout) => !isRolloutFinished(rollout))
      .flatMap(({ label, blockers, hold }) =>
        addSubject([...blockers, ...(hold?.volumes ?? [])], "rollouts", label),
      ),
  ];
  const groups = Map.groupBy(entries, (entry) => JSON.stringify([entry.volume, entry.reason]));
  return [...groups.values()].map((group) => {
    const subjects = new Map(group.map(({ subjects }) => [subjects[0].join("/"), subjects[0]]));
    return { ...group[0], subjects: [...subjects.values()] };
  });
}

/**
 * Includes the volumes that a rollout's hold counts but does not list.
 * @param {Drain[]} drains
 * @param {Rollout[]} rollouts
 */
export function countBlockers(drains, rollouts) {
  const holds = rollouts.flatMap((rollout) => (isRolloutFinished(rollout) ? [] : (rollout.hold ?? [])));
  const unlistedCount = holds.reduce(
    (sum, hold) => sum + Math.max(0, hold.volume_count - hold.volumes.length),
    0,
  );
  return listBlockers(drains, rollouts).length + unlistedCount;
}

export async function fetchBlockers() {
  return listBlockers(...(await Promise.all([fetchJson("drains"), fetchJson("rollouts")])));
}

/** @param {BlockerGroup[]} blockers */
export function createBlockerTable(blockers) {
  const rows = blockers.map(({ volume, subjects, reason, message }) => [
    createLink("volumes", volume),
    createList(subjects.map(([page, name]) => createLink(page, name))),
    createBadge("failed", reason),
    message,
  ]);
  return createTable(["Volume", "Blocks", "Reason", "What to do"], rows, "Nothing is blocked.");
}

export async function createBlockersPage() {
  /** @type {[Drain[], Rollout[]]} */
  const [drains, rollouts] = await Promise.all([fetchJson("drains"), fetchJson("rollouts")]);
  const [blockers, count] = [listBlockers(drains, rollouts), countBlockers(drains, rollouts)];
  const matches = blockers.filter(({ volume, reason, subjects }) =>
    [volume, reason, ...subjects.map(([, name]) => name)].some((text) =>
      containsSearchText(text, getParameter("search")),
    ),
  );
  const { items, toolbar } = selectPage(matches, [createSearchBox("Volume, node or reason")]);
  const title = `${formatCount(matches.length)} of ${formatCount(count)}`;
  const isFiltered = blockers.length > 0 && matches.length === 0;
  return [
    createSection("blockers", title, toolbar, isFiltered ? "No blocker matches." : createBlockerTable(items)),
    ...(count > blockers.length ? [createNote("A rollout lists only the first volumes that hold it.")] : []),
  ];
}
