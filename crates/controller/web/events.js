// Tables of events.

/** @import { ClusterEvent } from "./api.js" */
import { createElement, createLink, createTable, createTime } from "./elements.js";
import { formatDuration } from "./format.js";

/** @param {ClusterEvent} event */
function createSubject({ volume, node }) {
  return volume ? createLink("volumes", volume) : node ? createLink("nodes", node) : "";
}

/** @param {ClusterEvent} event */
export function describeEvent({ kind, message, pause_us }) {
  const effect = kind === "switchover" ? "I/O was held" : "the volume was unavailable";
  return pause_us === null ? message : `${message}; ${effect} for ${formatDuration(pause_us)}`;
}

/** @param {ClusterEvent[]} events */
export function createEventTable(events) {
  const rows = events.map((event) => [
    createTime(event.time_ms),
    event.actor === "controller" ? "" : createElement("span", "", event.actor),
    createSubject(event),
    describeEvent(event),
  ]);
  return createTable(["Time", "By", "Subject", "Event"], rows, "The log has none.");
}
