/** Draws marks, and finds a query's plain words and phrases in the node's snippets. */

import { make } from "./dom.js";

const UNSPACED =
  "[\\u0e00-\\u0eff\\u1000-\\u109f\\u1780-\\u17ff\\u3005-\\u3007\\u3040-\\u30ff\\u3400-\\u9fff\\uac00-\\ud7af" +
  "\\uf900-\\ufaff\\uff66-\\uff9f\\u{20000}-\\u{3ffff}]";
const IN_TOKEN = "[[\\p{L}\\p{N}\\p{M}]--[\\ufe00-\\ufe0f\\u20e3]]";
const IN_WORD = `[${IN_TOKEN}--${UNSPACED}]`;
const STANDS_ALONE = new RegExp(`^${UNSPACED}$`, "v");
/** Longer phrases are marked part by part, since a pattern with hundreds of Unicode classes is slow to compile. */
const PART_TOKENS = 48;
const MAX_PARTS = 40;
const TOKEN = new RegExp(`${IN_TOKEN}+\\*?`, "gv");

/**
 * Tokens hold only letters, digits, marks and a last star, so they need no escaping.
 * @param {string[]} tokens
 */
function pattern(tokens) {
  const spaced = tokens.map((token) => !STANDS_ALONE.test(token));
  const gap = (/** @type {number} */ i) => (i === 0 ? "" : `[^${IN_TOKEN}]${spaced[i - 1] && spaced[i] ? "+" : "*"}`);
  const whole = tokens
    .map((token, i) => gap(i) + token.replaceAll("ss", "(?:ss|ß)").replaceAll("i", "[iİ]"))
    .join("")
    .replace(/\*$/, `${IN_WORD}*`);
  return (spaced[0] ? `(?<!${IN_WORD})` : "") + whole + (spaced.at(-1) ? `(?!${IN_WORD})` : "");
}

/**
 * What finds the phrases of an echoed query in a snippet.
 * @param {string[]} phrases
 * @returns {(text: string) => import("./marks.js").Mark[]}
 */
export function highlighter(phrases) {
  const parts = phrases.flatMap((phrase) => {
    const tokens = phrase.match(TOKEN) ?? [];
    const size = Math.ceil(tokens.length / Math.ceil(tokens.length / PART_TOKENS));
    return Array.from({ length: Math.ceil(tokens.length / size) }, (_, i) => tokens.slice(i * size, (i + 1) * size));
  });
  const longestFirst = parts.sort((a, b) => b.length - a.length).slice(0, MAX_PARTS);
  const any = new RegExp(longestFirst.map(pattern).join("|") || "[]", "giv");
  return (text) => Array.from(text.matchAll(any), ({ 0: found, index }) => [index, index + found.length]);
}

/**
 * A text, or a part of it, with its marks.
 * @param {string} text
 * @param {import("./marks.js").Mark[]} marks in order
 */
export function highlighted(text, marks, from = 0, to = text.length) {
  const nodes = new DocumentFragment();
  let done = from;
  for (const [start, end] of marks.filter(([start, end]) => end > Math.max(from, start) && start < to)) {
    nodes.append(text.slice(done, start), make("mark", {}, text.slice(Math.max(done, start), Math.min(end, to))));
    done = end;
  }
  nodes.append(text.slice(done, to));
  return nodes;
}
