/** Texts of any length in a span's panel, each shown from its first match. */

import { button, count, div, span } from "./dom.js";
import { highlighted } from "./highlight.js";

/** @import { Mark } from "./marks.js" */

/** A text starts out this long, in characters, and grows on request. */
const EXCERPT = 2000;
/** A longer value goes below its key instead of beside it. */
export const SHORT_VALUE = 300;

/** @param {HTMLElement | null | undefined} mark */
export function bringIntoSight(mark) {
  const place = mark?.closest(".detail");
  if (!mark || !place) return;
  const [{ top, bottom, height }, frame] = [mark.getBoundingClientRect(), place.getBoundingClientRect()];
  const isInSight = top >= (place.firstElementChild?.getBoundingClientRect().bottom ?? 0) && bottom <= frame.bottom;
  if (!isInSight) mark.scrollIntoView({ block: height > frame.height / 2 ? "start" : "center" });
}

/**
 * A name or label, which is seldom long.
 * @type {(text: string, marks: Mark[]) => Node}
 */
export const title = (text, marks) =>
  text.length > SHORT_VALUE ? excerpt(text, marks) : span("", highlighted(text, marks));

/**
 * A long text's start, or the part around its first match, with buttons for what lies before and after, and for the matches there.
 * @param {string} text
 * @param {Mark[]} marks
 */
export function excerpt(text, marks) {
  const element = div("text");
  /** @type {(from: number, to: number) => void} */
  const draw = (from, to) => {
    const step = Math.min(4 * (to - from), 500000);
    /** @type {(left: number, where: string, grow: () => void) => Node | string} */
    const more = (left, where, grow) => (left > 0 ? button(`${count(left, "character")} ${where}`, grow) : "");
    const [earlier, later] = [marks.filter(([, end]) => end <= from), marks.filter(([start]) => start >= to)];
    /** @type {(label: string, left: number, mark: Mark | undefined) => Node | undefined} */
    const jump = (label, left, mark) =>
      mark && button(`${label} (${left.toLocaleString("en")} left)`, () => goTo(mark));
    element.replaceChildren(
      div(
        "cut",
        more(from, "before", () => draw(Math.max(0, from - step), to)),
        jump("Earlier match", earlier.length, earlier.at(-1)),
      ),
      highlighted(text, marks, from, to),
      div(
        "cut",
        more(text.length - to, "more", () => draw(from, to + step)),
        jump("Later match", later.length, later[0]),
      ),
    );
  };
  /** @param {number} match */
  const drawAround = (match) => {
    const from = text.length > EXCERPT && match > EXCERPT * 0.75 ? match - EXCERPT / 4 : 0;
    draw(from, from + EXCERPT);
    return from;
  };
  /** @param {Mark} mark */
  const goTo = ([match]) => {
    const from = drawAround(match);
    const shownBefore = marks.filter(([start, end]) => end > from && start < match).length;
    bringIntoSight(element.querySelectorAll("mark")[shownBefore]);
  };
  drawAround(marks[0]?.[0] ?? 0);
  return element;
}
