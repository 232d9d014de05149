// Calls to the controller that served the page. The browser supplies the client certificate.

/** @import { ClusterSummary } from "./api.js" */

const REQUEST_TIMEOUT_MS = 10_000;
/** The controller sends a line at least every 5 s. */
const WATCH_TIMEOUT_MS = 15_000;

/**
 * @param {string} url
 * @param {AbortSignal} signal
 */
async function sendRequest(url, signal) {
  const response = await fetch(url, { signal });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new Error(body.message ?? `HTTP status ${response.status}`);
  }
  return response;
}

/**
 * @param {string} path The path below `/v1/`.
 * @param {Record<string, string>} [parameters] Empty values are left out.
 */
export async function fetchJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""));
  const response = await sendRequest(`v1/${path}?${query}`, AbortSignal.timeout(REQUEST_TIMEOUT_MS));
  return response.json();
}

/**
 * Calls `handleSummary` after each change of the cluster. Rejects when the stream ends.
 * @param {(summary: ClusterSummary) => void} handleSummary
 * @param {AbortSignal} signal
 * @returns {Promise<never>}
 */
export async function watchCluster(handleSummary, signal) {
  const watchdog = new AbortController();
  const startTimer = () =>
    setTimeout(() => watchdog.abort(new Error("the controller does not answer")), WATCH_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const response = await sendRequest("v1/watch", AbortSignal.any([signal, watchdog.signal]));
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let incompleteLine = "";
    for (;;) {
      const chunk = (await reader?.read())?.value;
      if (chunk === undefined) throw new Error("the controller ended the stream");
      clearTimeout(timer);
      timer = startTimer();
      const lines = (incompleteLine + chunk).split("\n");
      incompleteLine = lines.pop() ?? "";
      const summary = lines.map((line) => JSON.parse(line)).findLast((item) => item.type === "summary");
      if (summary) handleSummary(summary);
    }
  } finally {
    clearTimeout(timer);
    watchdog.abort();
  }
}
