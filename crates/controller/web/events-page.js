// The newest events.

/** @import { ClusterEvent, Page } from "./api.js" */
import { createSearchBox, createSelect, getParameter, selectPage } from "./controls.js";
import { createSection } from "./elements.js";
import { createEventTable } from "./events.js";
import { containsSearchText } from "./format.js";
import { fetchJson } from "./requests.js";

const EVENT_COUNT = 500;

export async function createEventsPage() {
  const hasVolume = getParameter("subject") === "volumes";
  /** @type {Page<ClusterEvent>} */
  const events = await fetchJson("events", { last: String(EVENT_COUNT), has_volume: String(hasVolume) });
  const matches = events.items.toReversed().filter(({ kind, actor, node, volume, message }) => {
    return containsSearchText([kind, actor, node, volume, message].join(" "), getParameter("search"));
  });
  const subject = createSelect("subject", "Subject", [
    ["", "nodes and rollouts"],
    ["volumes", "volumes"],
  ]);
  const { items, toolbar } = selectPage(matches, [createSearchBox("Text"), subject]);
  return [createSection("events", `Among the newest ${EVENT_COUNT}`, toolbar, createEventTable(items))];
}
