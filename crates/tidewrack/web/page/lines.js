/** A chart of numbers over time. */

import { div, duration, instant, span } from "./dom.js";

/** The style sheet has colours for so many lines. */
export const SERIES = 6;

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * A line is broken where an interval has no point.
 * @param {{label: string, points: {start: bigint, value: number, text: string}[]}[]} lines
 * @param {number} millis the interval
 * @param {string} title
 */
export function lineChart(lines, millis, title) {
  const [all, step] = [lines.flatMap((line) => line.points), BigInt(millis) * 1000000n];
  if (!all.length) return div("");
  const [starts, values] = [all.map(({ start }) => start), all.map(({ value }) => value)];
  starts.sort((a, b) => Number(a - b));
  const [first, end] = [starts[0] ?? 0n, (starts.at(-1) ?? 0n) + step];
  const [low, high] = [Math.min(0, ...values), Math.max(0, ...values)];
  const x = (/** @type {bigint} */ start) => `${(100 * Number(start - first + step / 2n)) / Number(end - first)}%`;
  const y = (/** @type {number} */ value) => `${100 - 100 * ((value - low) / (high - low || 1))}%`;
  const groups = lines.map(({ label, points }, rank) => {
    const byStart = new Map(points.map(({ start, value }) => [start, value]));
    const shapes = points.flatMap(({ start, value, text }) => {
      const name = shape("title", {}, `${label}, ${instant(start)} UTC: ${text}`);
      const [dot, next] = [shape("circle", { cx: x(start), cy: y(value), r: "3" }, name), byStart.get(start + step)];
      if (next === undefined) return dot;
      return [shape("line", { x1: x(start), y1: y(value), x2: x(start + step), y2: y(next) }), dot];
    });
    return shape("g", { class: `series-${rank}` }, ...shapes);
  });
  const format = (/** @type {number} */ value) => all.find((point) => point.value === value)?.text ?? "0";
  const scale = `${title}: from ${format(low)} to ${format(high)}, for each ${duration(millis * 1e6)}`;
  const axis = div("axis", span("", instant(first)), span("", scale), span("", `${instant(end)} UTC`));
  return div("lines", shape("svg", { role: "img", "aria-label": scale }, ...groups.reverse()), axis);
}
