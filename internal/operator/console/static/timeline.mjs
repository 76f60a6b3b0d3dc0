// Charts the writes by principal and operation.

import { getDocument } from './api.mjs';
import { createElement, createTable, describePrincipal, formatSecond } from './dom.mjs';

/** @typedef {{start: string, count: number, first_commit_time: string}} Bucket */
/** @typedef {{principal: string, operation: string, count: number, buckets: Bucket[]}} Series */
/**
 * @typedef {{start: string, end: string, bucket_seconds: number, has_gap: boolean, series: Series[] | null,
 *   anomalies: {principal: string, operation: string}[] | null, principal_accounts?: Record<string, string>}} Timeline
 */
/** @typedef {(principal: string, time: string, extendsSelection: boolean) => void} SelectHandler */

const maxColumnCount = 130;
const maxSeriesCount = 100;
const maxTickCount = 6;
const secondsPerDay = 86400;
const tickIntervalsSeconds = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200];
// The sum of the series beyond the vault's limit, which is no principal.
const otherPrincipals = '(others)';

/**
 * Returns the nanosecond before a time with nine fractional digits, which a Date cannot hold.
 * @param {string} time
 * @returns {string}
 */
function subtractNanosecond(time) {
  const [seconds, fraction] = time.slice(0, -1).split('.');
  const nanoseconds = Number(fraction) - 1;
  const wholeSeconds = new Date(Date.parse(`${seconds}Z`) - (nanoseconds < 0 ? 1000 : 0)).toISOString().slice(0, 19);
  return `${wholeSeconds}.${String((nanoseconds + 1e9) % 1e9).padStart(9, '0')}Z`;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @returns {SVGElement}
 */
function createShape(tag, attributes) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  return shape;
}

/**
 * Returns the chart's start in Unix seconds, and its columns. The last column may end after the timeline.
 * @param {Timeline} timeline
 * @returns {{startSecond: number, columnSeconds: number, columnCount: number}}
 */
function computeLayout(timeline) {
  const startSecond = Date.parse(timeline.start) / 1000;
  const seconds = Date.parse(timeline.end) / 1000 - startSecond;
  const columnSeconds = Math.ceil(seconds / timeline.bucket_seconds / maxColumnCount) * timeline.bucket_seconds;
  return { startSecond, columnSeconds, columnCount: Math.ceil(seconds / columnSeconds) };
}

/**
 * Draws ticks at round UTC times. A label that would not fit is omitted with its tick.
 * @param {Timeline} timeline
 * @returns {SVGElement}
 */
function drawTimeAxis(timeline) {
  const { startSecond, columnSeconds, columnCount } = computeLayout(timeline);
  const seconds = columnSeconds * columnCount;
  const minInterval = seconds / maxTickCount;
  const interval = tickIntervalsSeconds.find((candidate) => candidate >= minInterval) ?? Math.ceil(minInterval / secondsPerDay) * secondsPerDay;
  const [labelStart, labelEnd] = interval >= secondsPerDay ? [5, 10] : seconds > secondsPerDay ? [5, 16] : [11, interval < 60 ? 19 : 16];
  const axis = createShape('svg', { class: 'axis' });
  for (let second = Math.ceil(startSecond / interval) * interval; second - startSecond < 0.88 * seconds; second += interval) {
    const x = `${(100 * (second - startSecond)) / seconds}%`;
    axis.append(createShape('line', { x1: x, x2: x, y1: 0, y2: '100%' }));
    axis.appendChild(createShape('text', { x, y: '75%', dx: 3 })).append(new Date(second * 1000).toISOString().slice(labelStart, labelEnd).replace('T', ' '));
  }
  return axis;
}

/**
 * Each series has its own scale, so that a burst shows beside busier ones.
 * @param {Timeline} timeline
 * @param {Series} series
 * @param {SelectHandler} onSelect
 * @returns {SVGElement}
 */
function drawSeries(timeline, series, onSelect) {
  const { startSecond, columnSeconds, columnCount } = computeLayout(timeline);
  /** @type {Map<number, Bucket>} */
  const columns = new Map();
  for (const bucket of series.buckets) {
    const index = Math.floor((Date.parse(bucket.start) / 1000 - startSecond) / columnSeconds);
    const earlier = columns.get(index);
    columns.set(index, earlier ? { ...earlier, count: earlier.count + bucket.count } : bucket);
  }
  const peak = Math.max(...[...columns.values()].map((column) => column.count));
  const chart = createShape('svg', { viewBox: `0 0 ${columnCount} 1`, preserveAspectRatio: 'none' });
  for (const [index, column] of columns) {
    const height = Math.max(column.count / peak, 0.15);
    const bar = createShape('rect', { x: index, y: 1 - height, width: 0.85, height, tabindex: 0, role: 'button' });
    bar.appendChild(createShape('title', {})).append(`${column.count} writes from ${column.first_commit_time}`);
    /** @type {(event: MouseEvent | KeyboardEvent) => void} */
    const select = (event) => onSelect(series.principal, subtractNanosecond(column.first_commit_time), event.shiftKey);
    if (series.principal !== otherPrincipals) {
      bar.addEventListener('click', select);
      bar.addEventListener('keydown', (event) => event.key === 'Enter' && select(event));
    }
    chart.append(bar);
  }
  return chart;
}

/**
 * @param {import('./api.mjs').Parameters} parameters
 * @param {SelectHandler} onSelect
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildTimeline(parameters, onSelect) {
  /** @type {Timeline} */
  const timeline = await getDocument('timeline', parameters);
  // The sweep has no principal.
  const allSeries = (timeline.series ?? []).filter((series) => series.principal !== '');
  const rows = allSeries.slice(0, maxSeriesCount).map((series) => {
    const isBurst = timeline.anomalies?.some((found) => found.principal === series.principal && found.operation === series.operation);
    return [
      createElement('div', isBurst ? 'bad' : '', drawSeries(timeline, series, onSelect)),
      String(series.count),
      series.operation + (isBurst ? ' (burst)' : ''),
      describePrincipal(series.principal, timeline.principal_accounts?.[series.principal]),
    ];
  });
  const span = `${formatSecond(timeline.start)} to ${formatSecond(timeline.end)}`;
  return [
    createTable([createElement('div', '', span, drawTimeAxis(timeline)), 'Writes', 'Operation', 'Principal'], rows),
    createElement('p', 'hint', allSeries.length > rows.length ? `${allSeries.length - rows.length} smaller series are not shown.` : ''),
    createElement('p', 'bad', timeline.has_gap ? 'The window overlaps a gap in the history, so counts may be too low.' : ''),
  ];
}
