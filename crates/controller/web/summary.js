// The cluster's counts, warnings and pause distributions.

/** @import { ClusterSummary, Distribution } from "./api.js" */
import {
  createElement,
  createNote,
  formatCount,
  formatDuration,
  getElement,
  setContent,
} from "./elements.js";

const MAX_BAR_HEIGHT_PX = 66;
/** Keeps a single slow outlier visible beside thousands of fast switchovers. */
const MIN_BAR_HEIGHT_PX = 2;

/**
 * @param {string} title
 * @param {string} value
 * @param {boolean} [isAlarming]
 */
function createCard(title, value, isAlarming = false) {
  const className = isAlarming ? "alarming" : "";
  return createElement("div", className, createElement("dt", "", title), createElement("dd", "", value));
}

/**
 * @param {string} id
 * @param {Distribution} distribution
 */
function renderDistribution(id, { count, p50_us, p99_us, max_us, buckets }) {
  if (count === 0) return setContent(id, createNote("None so far."));
  const maxCount = Math.max(...buckets.map((bucket) => bucket.count));
  const lastUsedIndex = buckets.findLastIndex((bucket) => bucket.count > 0);
  const columns = buckets.slice(0, lastUsedIndex + 3).map((bucket) => {
    const area = createElement("div", "bar-area");
    if (bucket.count > 0) {
      const bar = createElement("div", "bar");
      bar.style.height = `${Math.max(MIN_BAR_HEIGHT_PX, (MAX_BAR_HEIGHT_PX * bucket.count) / maxCount)}px`;
      area.append(formatCount(bucket.count), bar);
    }
    const bound = bucket.upper_bound_us === null ? "longer" : `≤ ${formatDuration(bucket.upper_bound_us)}`;
    return createElement("div", "bucket", area, createElement("span", "muted", bound));
  });
  const quantiles = `p50 ${formatDuration(p50_us)} · p99 ${formatDuration(p99_us)} · max ${formatDuration(max_us)}`;
  setContent(
    id,
    createElement("p", "", `${formatCount(count)} in total · ${quantiles}`),
    createElement("div", "histogram", ...columns),
  );
}

/** @param {ClusterSummary} summary */
export function renderSummary(summary) {
  const { volumes } = summary;
  getElement("leader").textContent = `leader ${summary.leader} · version ${summary.software_version}`;
  const warnings = [...(summary.store_rollback ? [summary.store_rollback] : []), ...summary.warnings];
  setContent("warnings", ...warnings.map((warning) => createElement("p", "warning", warning)));
  setContent(
    "summary",
    createCard(
      "Nodes online",
      `${formatCount(summary.online_node_count)} / ${formatCount(summary.node_count)}`,
    ),
    createCard("Volumes", formatCount(volumes.total)),
    createCard("Degraded", formatCount(volumes.degraded)),
    createCard("Unavailable", formatCount(volumes.unavailable), volumes.unavailable > 0),
    createCard("Replicas out of sync", formatCount(summary.out_of_sync_replica_count)),
    createCard("Moves pending", formatCount(summary.pending_move_count)),
    createCard("Blockers", formatCount(summary.blocker_count), summary.blocker_count > 0),
  );
  renderDistribution("switchover-pauses", summary.switchover_pauses);
  renderDistribution("failover-pauses", summary.failover_pauses);
}
