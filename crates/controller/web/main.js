// Keeps the page current. The watch stream tells when the cluster changed, and the listings are
// then read again at a bounded rate. The page changes nothing, so a read-only certificate suffices.

import { formatError, getElement } from "./elements.js";
import { FleetView } from "./fleet.js";
import { renderBlockers, renderDrains, renderEvents, renderRollouts } from "./maintenance.js";
import { fetchJson, watchCluster } from "./requests.js";
import { renderSummary } from "./summary.js";
import { VolumeView } from "./volumes.js";

const MIN_REFRESH_INTERVAL_MS = 500;
const RECONNECT_DELAY_MS = 1000;
/** The API's largest page. */
const MAX_NODE_COUNT = 10_000;
const EVENT_COUNT = 30;

const volumeView = new VolumeView();
const fleetView = new FleetView((name) => volumeView.filterByNode(name));
let isRefreshing = false;
let hasChanged = false;

/** @param {number} milliseconds */
function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** @param {string} errorMessage Empty while the page is current. */
function renderConnection(errorMessage) {
  const badge = getElement("connection");
  badge.textContent = badge.dataset.state = errorMessage ? "disconnected" : "live";
  const banner = getElement("connection-error");
  banner.hidden = !errorMessage;
  banner.textContent = errorMessage && `The figures below are out of date: ${errorMessage}. Retrying.`;
  document.querySelector("main")?.classList.toggle("outdated", errorMessage !== "");
}

async function refreshListings() {
  const [nodes, drains, rollouts, events] = await Promise.all([
    fetchJson("nodes", { limit: String(MAX_NODE_COUNT) }),
    fetchJson("drains"),
    fetchJson("rollouts"),
    fetchJson("events", { last: String(EVENT_COUNT) }),
    volumeView.refreshVolumes(),
  ]);
  fleetView.renderNodes(nodes.items);
  renderDrains(drains);
  renderRollouts(rollouts);
  renderBlockers(drains, rollouts);
  renderEvents(events.items);
}

async function requestRefresh() {
  hasChanged = true;
  if (isRefreshing) return;
  isRefreshing = true;
  while (hasChanged) {
    hasChanged = false;
    try {
      await refreshListings();
      renderConnection("");
    } catch (error) {
      renderConnection(formatError(error));
    }
    await sleep(MIN_REFRESH_INTERVAL_MS);
  }
  isRefreshing = false;
}

/** A hidden tab closes its stream, because a browser allows only six connections to one server. */
async function followCluster() {
  let visibility = new AbortController();
  document.addEventListener("visibilitychange", () => visibility.abort());
  for (;;) {
    visibility = new AbortController();
    if (!document.hidden) {
      await watchCluster((summary) => {
        renderSummary(summary);
        void requestRefresh();
      }, visibility.signal).catch((error) => {
        if (!visibility.signal.aborted) renderConnection(formatError(error));
      });
    }
    await sleep(RECONNECT_DELAY_MS);
  }
}

getElement("clear-node").addEventListener("click", () => fleetView.selectNode(""));
void followCluster();
