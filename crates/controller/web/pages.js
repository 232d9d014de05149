// The pages, by their addresses.

/** @import { ClusterSummary } from "./api.js" */
import { createBlockersPage } from "./drains.js";
import { createEventsPage } from "./events-page.js";
import { createNodePage } from "./nodes.js";
import { createOverviewPage } from "./overview.js";
import { RequestError } from "./requests.js";
import { createRolloutPage, createRolloutsPage } from "./rollout-pages.js";
import { createVolumePage } from "./volume-page.js";
import { createVolumesPage } from "./volumes.js";

/** @type {Map<string, [title: string, createContent: (summary: ClusterSummary) => Promise<HTMLElement[]>]>} */
const LISTING_PAGES = new Map([
  ["", ["Overview", createOverviewPage]],
  ["volumes", ["Volumes", createVolumesPage]],
  ["rollouts", ["Rollouts", createRolloutsPage]],
  ["blockers", ["Blockers", createBlockersPage]],
  ["events", ["Events", createEventsPage]],
]);

/** @type {Map<string, [noun: string, createContent: (name: string) => Promise<HTMLElement[]>]>} */
const DETAIL_PAGES = new Map([
  ["volumes", ["Volume", createVolumePage]],
  ["nodes", ["Node", createNodePage]],
  ["rollouts", ["Rollout", createRolloutPage]],
]);

/** @param {{ page: string, name: string }} route */
export function findPage({ page, name }) {
  const [listing, detail] = [LISTING_PAGES.get(page), DETAIL_PAGES.get(page)];
  if (listing && !name) return { title: listing[0], createContent: listing[1] };
  if (detail && name) return { title: `${detail[0]} ${name}`, createContent: () => detail[1](name) };
  throw new RequestError(`there is no page ${JSON.stringify(page)}`, "not-found");
}
