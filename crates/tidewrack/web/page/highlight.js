/** Marks a query's phrases in text. It only points the eye: what matches has been decided by the node. */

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
const MAX_MARKS = 500;
const QUOTED = '"(?:\\\\.|[^"\\\\])*"';
/** A bracket; or perhaps a field and a sign, and then a word or phrase. */
const LEXEME = new RegExp(`[()]|(?:@(?:${QUOTED}|[^:]+):([<>=]*))?(${QUOTED}|[^\\s()]+)`, "gs");
const TOKEN = new RegExp(`${IN_TOKEN}+\\*?`, "gv");

/**
 * The phrases outside any NOT or TRACE, from a query as the node echoes it. A prefix keeps its star.
 * @param {string} query
 */
function positivePhrases(query) {
  const phrases = [];
  /** For each open bracket, whether it is under a NOT or a TRACE. */
  const negated = [false];
  let afterNot = false;
  for (const [lexeme, sign, text = ""] of query.matchAll(LEXEME)) {
    const excluded = afterNot || negated.at(-1) === true;
    afterNot = lexeme === "NOT" || lexeme === "TRACE";
    if (lexeme === "(") negated.push(excluded);
    else if (lexeme === ")") negated.pop();
    else if (!excluded && !sign && !/^(AND|OR|NOT|TRACE)$/.test(lexeme)) phrases.push(text.match(TOKEN) ?? []);
  }
  return phrases.filter((tokens) => tokens.length > 0);
}

/**
 * Tokens hold only letters, digits, marks and a last star, so they need no escaping.
 * @param {string[]} tokens
 */
function pattern(tokens) {
  const spaced = tokens.map((token) => !STANDS_ALONE.test(token));
  const gap = (/** @type {number} */ i) => (i === 0 ? "" : `[^${IN_TOKEN}]${spaced[i - 1] && spaced[i] ? "+" : "*"}`);
  const body = tokens.map((token, i) => gap(i) + token.replaceAll("ss", "(?:ss|ß)").replaceAll("i", "[iİ]")).join("");
  const whole = body.replace(/\*$/, `${IN_WORD}*`);
  return (spaced[0] ? `(?<!${IN_WORD})` : "") + whole + (spaced.at(-1) ? `(?!${IN_WORD})` : "");
}

/**
 * A pattern for the phrases of an echoed query, or null if it has none.
 * @param {string} query
 */
export function highlighter(query) {
  const parts = positivePhrases(query).flatMap((tokens) => {
    const size = Math.ceil(tokens.length / Math.ceil(tokens.length / PART_TOKENS));
    return Array.from({ length: Math.ceil(tokens.length / size) }, (_, i) => tokens.slice(i * size, (i + 1) * size));
  });
  const longestFirst = parts.sort((a, b) => b.length - a.length).slice(0, MAX_PARTS);
  return parts.length ? new RegExp(longestFirst.map(pattern).join("|"), "giv") : null;
}

/**
 * @param {string} text
 * @param {RegExp | null} phrases
 */
export function highlighted(text, phrases) {
  const nodes = new DocumentFragment();
  let done = 0;
  for (const found of phrases ? text.matchAll(phrases) : []) {
    nodes.append(text.slice(done, found.index), make("mark", {}, found[0]));
    done = found.index + found[0].length;
    if (nodes.childElementCount === MAX_MARKS) break;
  }
  nodes.append(text.slice(done));
  return nodes;
}
