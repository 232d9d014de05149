// Calls to the controller that served the page. The browser supplies the client certificate.

/** @import { ClusterSummary, Rollout, RolloutReport } from "./api.js" */

const REQUEST_TIMEOUT_MS = 10_000;
/** The controller sends a line at least every 5 s. */
const WATCH_TIMEOUT_MS = 10_000;

const CACHE_LIFETIME_MS = 5000;

export class RequestError extends Error {
  /**
   * @param {string} message
   * @param {string} [kind] That of the API's error.
   */
  constructor(message, kind = "") {
    super(message);
    /** Whether the request itself is wrong, and not the connection. */
    this.isPermanent = ["not-found", "invalid-argument", "limit-exceeded"].includes(kind);
  }
}

/**
 * @param {string} url
 * @param {AbortSignal} signal
 */
async function sendRequest(url, signal) {
  const response = await fetch(url, { signal });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new RequestError(body.message ?? `HTTP status ${response.status}`, body.kind);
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

/** @type {{ key: string, expiresAtMs: number, report: RolloutReport | null } | undefined} */
let cachedReport;

/**
 * A report takes the controller time for each volume, so it is read less often. Returns null if none is kept.
 * @param {Rollout} rollout
 * @param {Record<string, string>} parameters
 */
export async function fetchReport(rollout, parameters) {
  const key = JSON.stringify([rollout.label, rollout.started_at_ms, rollout.state, parameters]);
  if (cachedReport?.key === key && (cachedReport.report?.is_final || Date.now() < cachedReport.expiresAtMs)) {
    return cachedReport.report;
  }
  /** @type {RolloutReport | null} */
  const report = await fetchJson(`rollouts/${encodeURIComponent(rollout.label)}/report`, {
    ...parameters,
    started_at_ms: String(rollout.started_at_ms),
  }).catch((error) => {
    if (error instanceof RequestError && error.isPermanent) return null;
    throw error;
  });
  cachedReport = { key, expiresAtMs: Date.now() + CACHE_LIFETIME_MS, report };
  return report;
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
