// The list of rollouts, and the page of one.

/** @import { Rollout } from "./api.js" */
import { getPageIndex, getParameter, PAGE_SIZE } from "./controls.js";
import { countBlockers, createBlockerTable, listBlockers } from "./drains.js";
import { createElement, createLink, createNote, createSection, createTable, createTime } from "./elements.js";
import { formatCount } from "./format.js";
import { createReportSections, createRolloutSection } from "./report.js";
import { fetchJson, fetchReport, RequestError } from "./requests.js";
import { createRolloutBadge } from "./rollouts.js";

const BLOCKER_COUNT = 10;

export async function createRolloutsPage() {
  /** @type {Rollout[]} */
  const rollouts = await fetchJson("rollouts");
  const rows = rollouts
    .toReversed()
    .map((rollout) => [
      createLink("rollouts", rollout.label, `?started_at_ms=${rollout.started_at_ms}`),
      createRolloutBadge(rollout),
      createTime(rollout.started_at_ms),
      `${formatCount(rollout.nodes.filter((node) => node.phase === "done").length)} of ${formatCount(rollout.nodes.length)}`,
      rollout.message ?? "",
    ]);
  const header = ["Label", "State", "Started", "Nodes done", "Message"];
  return [
    createSection("rollouts", "Newest first", createTable(header, rows, "No rollout has been started.")),
  ];
}

/**
 * A label can be used again, so the address may also have the start time.
 * @param {string} label
 * @returns {Promise<Rollout>}
 */
async function fetchRollout(label) {
  const startTime = getParameter("started_at_ms");
  if (!startTime) return fetchJson(`rollouts/${encodeURIComponent(label)}`);
  /** @type {Rollout[]} */
  const rollouts = await fetchJson("rollouts");
  const rollout = rollouts.findLast(
    (other) => other.label === label && String(other.started_at_ms) === startTime,
  );
  if (!rollout) throw new RequestError(`no rollout ${label} has started_at_ms ${startTime}`, "not-found");
  return rollout;
}

/** @param {string} label */
export async function createRolloutPage(label) {
  const rollout = await fetchRollout(label);
  // One volume beyond the current page shows that another follows.
  const limit = String((getPageIndex() + 1) * PAGE_SIZE + 1);
  const report = await fetchReport(rollout, { search: getParameter("search"), limit });
  const blockers = listBlockers([], [rollout]);
  const title = `Blockers (${formatCount(countBlockers([], [rollout]))})`;
  const command = createElement("code", "", "voldrain rollout report --format html");
  return [
    createRolloutSection(rollout),
    ...(blockers.length > 0
      ? [createSection("blockers", title, createBlockerTable(blockers.slice(0, BLOCKER_COUNT)))]
      : []),
    ...(report
      ? [
          ...createReportSections(report),
          createElement("p", "muted", command, " saves this page with all volumes."),
        ]
      : [createNote("The controller has no report of this rollout.")]),
  ];
}
