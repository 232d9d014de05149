// Keeps the page current. The watch stream tells when the cluster changed, and the open page's data is
// then read again at a bounded rate. The page changes nothing, so a read-only certificate suffices.

/** @import { ClusterSummary, ControllerStatus } from "./api.js" */
import { getRoute, listenToControls } from "./controls.js";
import { createElement, createWarning, getElement, setAttributes, updateChildren } from "./elements.js";
import { escapeDirectionControls, formatError } from "./format.js";
import { findPage } from "./pages.js";
import { fetchJson, RequestError, watchCluster } from "./requests.js";

const MIN_REFRESH_INTERVAL_MS = 500;
const RECONNECT_DELAY_MS = 1000;
const OUTDATED_PREFIX = "The figures below are out of date: ";

/** @type {ClusterSummary | undefined} */
let summary;
/** Lets a slow response for an earlier address be ignored. */
let renderCount = 0;
/** Whether the open watch stream has delivered `summary`. */
let isWatching = false;
/** Lets a slow explanation of a disconnection that has ended be ignored. */
let liveRenderCount = 0;
let isRefreshing = false;
let hasChanged = false;

/** @param {number} milliseconds */
function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** @param {...(Node | string)} explanation Empty while the page is current. */
function renderConnection(...explanation) {
  const isLive = explanation.length === 0;
  const badge = getElement("connection");
  liveRenderCount += Number(isLive);
  badge.textContent = badge.dataset.state = isLive ? "live" : "disconnected";
  getElement("connection-error").hidden = isLive;
  updateChildren(getElement("connection-error"), [...createElement("p", "", ...explanation).childNodes]);
  document.querySelector("main")?.classList.toggle("outdated", !isLive);
}

/** @param {unknown} error */
async function renderDisconnection(error) {
  const prefix = summary ? OUTDATED_PREFIX : "";
  const explanation = `${prefix}${formatError(error)}. Retrying.`;
  // A frozen controller lets the request below time out too.
  if (getElement("connection-error").hidden) renderConnection(explanation);
  const previousCount = liveRenderCount;
  /** @type {ControllerStatus | undefined} */
  const status = await fetchJson("status").catch(() => undefined);
  if (previousCount !== liveRenderCount) return;
  if (!status?.leader_url) return renderConnection(explanation);
  const link = createElement("a", "", `Open this page on the leader, ${status.leader_name}`);
  setAttributes(link, { href: `${status.leader_url}/${location.hash}` });
  renderConnection(`${prefix}${status.name} is a standby. `, link);
}

/** @param {string} title */
function renderTitle(title) {
  getElement("title").textContent = escapeDirectionControls(title);
  document.title = `${escapeDirectionControls(title)} · voldrain`;
}

async function renderPage() {
  if (!summary) return;
  const renderNumber = ++renderCount;
  let title = "Not found";
  let content;
  try {
    const page = findPage(getRoute());
    title = page.title;
    renderTitle(title);
    content = await page.createContent(summary);
  } catch (error) {
    const isAddressError = error instanceof URIError || (error instanceof RequestError && error.isPermanent);
    if (!isAddressError) return renderDisconnection(error);
    content = [createWarning(formatError(error))];
  }
  if (renderNumber !== renderCount) return;
  renderTitle(title);
  updateChildren(getElement("content"), content);
  if (isWatching) renderConnection();
}

async function requestRefresh() {
  hasChanged = true;
  if (isRefreshing) return;
  isRefreshing = true;
  while (hasChanged) {
    hasChanged = false;
    await renderPage();
    await sleep(MIN_REFRESH_INTERVAL_MS);
  }
  isRefreshing = false;
}

/** @param {ClusterSummary} newSummary */
function handleSummary(newSummary) {
  summary = newSummary;
  isWatching = true;
  getElement("leader").textContent = `leader ${summary.leader} · version ${summary.software_version}`;
  const warnings = [...(summary.store_rollback ? [summary.store_rollback] : []), ...summary.warnings];
  updateChildren(
    getElement("warnings"),
    warnings.map((warning) => createWarning(warning)),
  );
  void requestRefresh();
}

function markCurrentLink() {
  const path = location.hash.split("?")[0] || "#/";
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href") === path ? "page" : null;
}

/** Moves the focus to the title, as loading another document would. */
async function handleNavigation() {
  markCurrentLink();
  getElement("content").replaceChildren();
  await renderPage();
  getElement("title").focus({ preventScroll: true });
  window.scrollTo(0, 0);
}

/** A hidden tab closes its stream, because a browser allows only six connections to one server. */
async function followCluster() {
  let visibility = new AbortController();
  document.addEventListener("visibilitychange", () => visibility.abort());
  for (;;) {
    visibility = new AbortController();
    if (!document.hidden) {
      await watchCluster(handleSummary, visibility.signal).catch(async (error) => {
        isWatching = false;
        if (!visibility.signal.aborted) await renderDisconnection(error);
        else if (summary) renderConnection(`${OUTDATED_PREFIX}this tab was hidden. Reconnecting.`);
      });
    }
    await sleep(RECONNECT_DELAY_MS);
  }
}

window.addEventListener("hashchange", () => void handleNavigation());
listenToControls(() => void renderPage());
markCurrentLink();
void followCluster();
