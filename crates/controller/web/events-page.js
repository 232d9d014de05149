// The newest events.

/** @import { ClusterEvent, Page } from "./api.js" */
import { createSearchBox, createSelect, getParameter, selectPage } from "./controls.js";
import { createSection } from "./elements.js";
import { createEventTable } from "./events.js";
import { containsSearchText } from "./format.js";
import { fetchJson } from "./requests.js";

const EVENT_COUNT = 500;

/**
 * Returns the filters whose newest events the page searches. A whole name also finds older ones.
 * @param {string} subject
 * @param {string} search
 * @returns {Record<string, string>[]}
 */
function listFilters(subject, search) {
  const [volumes, others] = [{ has_volume: "true" }, { has_volume: "false" }];
  if (!search) return [subject === "volumes" ? volumes : others];
  if (subject === "volumes") return [volumes, { volume: search }];
  return [others, volumes, { volume: search }, { node: search }];
}

export async function createEventsPage() {
  const search = getParameter("search");
  /** @type {Page<ClusterEvent>[]} */
  const pages = await Promise.all(
    listFilters(getParameter("subject"), search).map((filter) =>
      fetchJson("events", { last: String(EVENT_COUNT), ...filter }),
    ),
  );
  const events = new Map(pages.flatMap((page) => page.items).map((event) => [event.sequence, event]));
  const matches = [...events.values()]
    .filter(({ kind, actor, node, volume, message }) =>
      containsSearchText([kind, actor, node, volume, message].join(" "), search),
    )
    .sort((left, right) => right.sequence - left.sequence);
  const subject = createSelect("subject", "Subject", [
    ["", search ? "all" : "nodes and rollouts"],
    ["volumes", "volumes"],
  ]);
  const { items, toolbar } = selectPage(matches, [createSearchBox("Text"), subject]);
  const title = `Among the newest ${EVENT_COUNT}${search ? " of each subject, and of a volume or node with that name" : ""}`;
  return [createSection("events", title, toolbar, createEventTable(items))];
}
