/** Marks a query's phrases in text. It only points the eye: what matches has been decided by the node. */

import { make } from "./dom.js";
import { partsOf } from "./query.js";

const UNSPACED =
  "[\\u0e00-\\u0eff\\u1000-\\u109f\\u1780-\\u17ff\\u3005-\\u3007\\u3040-\\u30ff\\u3400-\\u9fff\\uac00-\\ud7af" +
  "\\uf900-\\ufaff\\uff66-\\uff9f\\u{20000}-\\u{3ffff}]";
const IN_TOKEN = "[[\\p{L}\\p{N}\\p{M}]--[\\ufe00-\\ufe0f\\u20e3]]";
const IN_WORD = `[${IN_TOKEN}--${UNSPACED}]`;
const STANDS_ALONE = new RegExp(`^${UNSPACED}$`, "v");
/** Longer phrases are marked part by part, since a pattern with hundreds of Unicode classes is slow to compile. */
const PART_TOKENS = 48;
const MAX_PARTS = 40;
const MAX_MARKS = 500;
const TOKEN = new RegExp(`${IN_TOKEN}+\\*?`, "gv");
/** In text as it was sent: what follows the backslash of an escape that separates words, and a colour code after its ESC. */
const ESCAPE = "(?:[nrtbf]|u00[0-2][0-9a-f]|x[0-2][0-9a-f])";
const COLOUR = "\\[[0-9;]{0,20}m";

/**
 * A letter, or the escapes that JSON may have for it.
 * @param {string} letter
 */
function orEscaped(letter) {
  /** @param {string} form */
  const escaped = (form) => form.replace(/./gs, (unit) => `\\\\+u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return `(?:${letter}|${escaped(letter)}|${escaped(letter.toUpperCase())})`;
}

/**
 * Tokens hold only letters, digits, marks and a last star, so they need no escaping.
 * @param {string[]} tokens
 * @param {boolean} isRaw whether the text still has its escapes
 */
function pattern(tokens, isRaw) {
  const spaced = tokens.map((token) => !STANDS_ALONE.test(token));
  const between = isRaw ? `(?:${COLOUR}|[^${IN_TOKEN}]|(?<=\\\\)${ESCAPE})` : `[^${IN_TOKEN}]`;
  const gap = (/** @type {number} */ i) => (i === 0 ? "" : `${between}${spaced[i - 1] && spaced[i] ? "+" : "*"}`);
  /** @param {string} token */
  const spelt = (token) =>
    (isRaw ? token.replace(/\P{ASCII}/gu, orEscaped) : token).replaceAll("ss", "(?:ss|ß)").replaceAll("i", "[iİ]");
  const whole = tokens
    .map((token, i) => gap(i) + spelt(token))
    .join("")
    .replace(/\*$/, `${IN_WORD}*`);
  const start = isRaw ? `(?:(?<!${IN_WORD})|(?<=\\\\${ESCAPE}|${COLOUR}))` : `(?<!${IN_WORD})`;
  return (spaced[0] ? start : "") + whole + (spaced.at(-1) ? `(?!${IN_WORD})` : "");
}

/**
 * A REGEX in this browser's syntax, if it is sure to be valid and quick here. Browsers backtrack, and the node does not.
 * @param {string} source
 */
function ownPattern(source) {
  const escaped = source
    .replace(/^\(\?i\)/, "")
    .replace(/\\([^\w^$\\.*+?()[\]{}|/])/g, (_, sign) => `\\u{${sign.codePointAt(0).toString(16)}}`);
  try {
    new RegExp(escaped, "v");
  } catch {
    return [];
  }
  return /\)[*+{]/.test(escaped) || (escaped.match(/(?<!\\)[*+]|,\}/g) ?? []).length > 4 ? [] : [`(?:${escaped})`];
}

/**
 * A pattern for the phrases and patterns of an echoed query, or null if it has none.
 * @param {string} query
 * @param {boolean} isRaw whether it is for text that still has its escapes
 */
export function highlighter(query, isRaw = false) {
  const { phrases, patterns } = partsOf(query);
  const parts = phrases.flatMap((phrase) => {
    const tokens = phrase.match(TOKEN) ?? [];
    const size = Math.ceil(tokens.length / Math.ceil(tokens.length / PART_TOKENS));
    return Array.from({ length: Math.ceil(tokens.length / size) }, (_, i) => tokens.slice(i * size, (i + 1) * size));
  });
  const longestFirst = parts.sort((a, b) => b.length - a.length).slice(0, MAX_PARTS);
  const all = [...patterns.flatMap(ownPattern), ...longestFirst.map((tokens) => pattern(tokens, isRaw))];
  return all.length ? new RegExp(all.join("|"), "giv") : null;
}

/**
 * @param {string} text
 * @param {RegExp | null} phrases
 */
export function highlighted(text, phrases) {
  const nodes = new DocumentFragment();
  let done = 0;
  for (const found of phrases ? text.matchAll(phrases) : []) {
    if (!found[0]) continue;
    nodes.append(text.slice(done, found.index), make("mark", {}, found[0]));
    done = found.index + found[0].length;
    if (nodes.childElementCount === MAX_MARKS) break;
  }
  nodes.append(text.slice(done));
  return nodes;
}
