// Histograms, and plots over the time in which a rollout was at work.

/** @import { Distribution, ReportPeriod } from "./api.js" */
import { createElement, createNote, createTime, setAttributes } from "./elements.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

/** Keeps a single slow outlier visible beside thousands of fast values. */
const MIN_BAR_PERCENT = 2;
const MAX_COLUMN_COUNT = 240;
const SAMPLE_INTERVAL_MS = 5000;

/**
 * @param {Distribution} distribution
 * @param {string} noun What it counts.
 */
export function createHistogram({ count, p50_us, p99_us, max_us, buckets }, noun) {
  if (count === 0) return createNote(`No ${noun}.`);
  const maxCount = Math.max(...buckets.map((bucket) => bucket.count));
  const isUsed = (/** @type {{ count: number }} */ bucket) => bucket.count > 0;
  const rows = buckets.slice(buckets.findIndex(isUsed), buckets.findLastIndex(isUsed) + 1).map((bucket) => {
    const bar = createElement("span", bucket.count > 0 ? "bar" : "");
    bar.style.width = `${(80 * bucket.count) / maxCount}%`;
    const bound = bucket.upper_bound_us === null ? "longer" : `≤ ${formatDuration(bucket.upper_bound_us)}`;
    return createElement(
      "div",
      "bucket",
      createElement("span", "muted", bound),
      bar,
      formatCount(bucket.count),
    );
  });
  const quantiles = `p50 ${formatDuration(p50_us)} · p99 ${formatDuration(p99_us)} · max ${formatDuration(max_us)}`;
  return createElement(
    "div",
    "histogram",
    createElement("p", "", `${noun}: ${formatCount(count)} · ${quantiles}`),
    ...rows,
  );
}

/** Maps a time to a fraction of a plot's width. The gaps between periods take no width. */
export class TimeScale {
  /**
   * @param {ReportPeriod[]} periods Not empty.
   * @param {number} workingTimeMs Their sum, with the open one until now.
   */
  constructor(periods, workingTimeMs) {
    let offsetMs = 0;
    this.totalMs = Math.max(workingTimeMs, 1);
    this.periods = periods.map(({ started_at_ms: startMs, ended_at_ms: endMs }) => {
      const period = {
        startMs,
        offsetMs,
        lengthMs: endMs === null ? workingTimeMs - offsetMs : endMs - startMs,
      };
      offsetMs += period.lengthMs;
      return period;
    });
  }

  /** @param {number} timeMs */
  getOffsetMs(timeMs) {
    const period = this.periods.findLast((period) => period.startMs <= timeMs);
    return period ? period.offsetMs + Math.min(timeMs - period.startMs, period.lengthMs) : 0;
  }

  /** @param {number} timeMs */
  getFraction(timeMs) {
    return this.getOffsetMs(timeMs) / this.totalMs;
  }

  /**
   * Returns an element that covers the time from `startMs` to `endMs`.
   * @param {number} startMs
   * @param {number} endMs
   * @param {string} description
   */
  createSpan(startMs, endMs, description) {
    const [start, end] = [this.getFraction(startMs), this.getFraction(endMs)];
    const span = setAttributes(createElement("span", ""), {
      title: `${formatTime(startMs)}: ${description}`,
    });
    span.style.left = `${100 * start}%`;
    span.style.width = `${100 * (end - start)}%`;
    return span;
  }

  /** Returns a line at the start of each period but the first. */
  createSeparators() {
    return this.periods.slice(1).map(({ startMs }) => {
      return setAttributes(this.createSpan(startMs, startMs, "the rollout continued"), {
        class: "separator",
      });
    });
  }

  createAxis() {
    const [first, last] = [this.periods[0], this.periods[this.periods.length - 1]];
    return createElement(
      "div",
      "axis muted",
      createTime(first.startMs),
      createTime(last.startMs + last.lengthMs),
    );
  }
}

/**
 * Where one column covers several samples, it shows the highest.
 * @param {string} title
 * @param {TimeScale} scale
 * @param {[timeMs: number, value: number][]} samples Oldest first.
 * @param {(value: number) => string} formatValue
 */
export function createTimePlot(title, scale, samples, formatValue) {
  const maxValue = samples.reduce((maximum, [, value]) => Math.max(maximum, value), 0);
  const groups = Map.groupBy(samples, ([timeMs]) => Math.floor(scale.getFraction(timeMs) * MAX_COLUMN_COUNT));
  const columns = [...groups.values()].flatMap((group) => {
    const value = Math.max(...group.map(([, value]) => value));
    if (value === 0) return [];
    const column = scale.createSpan(
      group[0][0],
      group[group.length - 1][0] + SAMPLE_INTERVAL_MS,
      formatValue(value),
    );
    column.style.height = `${Math.max(MIN_BAR_PERCENT, (100 * value) / maxValue)}%`;
    return [column];
  });
  const peak = samples.find(([, value]) => value > 0 && value === maxValue);
  const caption = `${title}: at most ${formatValue(maxValue)}${peak ? `, at ${formatTime(peak[0])}` : ""}`;
  const plot = createElement("div", "plot", ...columns, ...scale.createSeparators());
  setAttributes(plot, { role: "img", "aria-label": caption });
  return createElement("figure", "", createElement("figcaption", "", caption), plot, scale.createAxis());
}
