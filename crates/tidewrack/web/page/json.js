/** Reads the JSON in a string, and shows it as indented text. Numbers stay as written, and all members in order. */

/**
 * A JSON value, with its range in the text.
 * @typedef {object} Json
 * @property {number} start
 * @property {number} end
 * @property {string} [text] what a string says, or a number or a boolean as it is written
 * @property {Json[]} [elements] of an array
 * @property {Json[]} [members] of an object
 * @property {Json} [key] if it is a member
 */

const MAX_DEPTH = 24;
// biome-ignore lint/suspicious/noControlCharactersInRegex: a colour code starts with ESC.
const COLOUR_CODE = /\x1b\[[0-9;:?]*[A-Za-z]/g;
const ESCAPE = /\\(u[0-9a-fA-F]{4}|["\\/nrt])/g;
const STARTS_LIKE_JSON = /^\s*(\{\s*"|\[\s*["[{])/;
/** In valid JSON: a string; a number or a name; or a bracket. */
const LEXEME = /"[^"\\]*(?:\\.[^"\\]*)*"|[\w.+-]+|[[\]{}]/g;
/** The escapes that bear on where a string ends. */
const ESCAPED_DELIMITER = /\\["\\]/g;
/** A string without those, which the end of the text may cut. */
const OPEN_STRING = /"[^"]*("|$)/g;
/** What a program may add where it has cut a text. */
const CUT_MARK = /(…|\.\.\.|truncated).{0,40}$/is;
/** The letters that JSON and Python's notation have outside strings, and those of a word that was cut. */
const NAMES = /\b(true|false|null|none|nan|infinity)\b|\de|\b[a-z]{1,4}$/gi;

/**
 * The structure in a text, or the text as one string if it has none.
 * @param {string} text
 * @returns {Json}
 */
export function parsed(text) {
  const whole = { start: 0, end: text.length, text };
  if (!STARTS_LIKE_JSON.test(text)) return whole;
  try {
    JSON.parse(text);
    return structureOf(text) ?? whole;
  } catch {
    return whole;
  }
}

/** @param {string} valid */
function structureOf(valid) {
  /** @type {Json[]} */
  const open = [];
  /** @type {Json | undefined} */
  let key;
  for (const { 0: lexeme, index: start } of valid.matchAll(LEXEME)) {
    const [parent, end] = [open.at(-1), start + lexeme.length];
    if (parent && (lexeme === "]" || lexeme === "}")) {
      parent.end = end;
      open.pop();
      if (!open.length) return parent;
      continue;
    }
    /** @type {Json} */
    const value = { start, end };
    if (lexeme === "[") value.elements = [];
    else if (lexeme === "{") value.members = [];
    else if (lexeme !== "null") value.text = lexeme[0] === '"' ? JSON.parse(lexeme) : lexeme;
    if (parent?.members && !key) {
      key = value;
      continue;
    }
    if (key) [value.key, key] = [key, undefined];
    (parent?.elements ?? parent?.members)?.push(value);
    if (value.elements || value.members) open.push(value);
  }
}

/** @type {(text: string) => boolean} whether it starts like JSON, and has no prose between its strings */
const isCutJson = (text) => {
  if (!STARTS_LIKE_JSON.test(text)) return false;
  const between = text.replace(ESCAPED_DELIMITER, "").replace(OPEN_STRING, "");
  return !/\p{L}/u.test(between.replace(CUT_MARK, "").replace(NAMES, ""));
};

/** @type {(text: string) => string} */
const unescaped = (text) => text.replace(ESCAPE, (one) => JSON.parse(`"${one}"`));

/**
 * A value as indented text, with nested JSON opened up and escapes decoded, also in JSON that was cut short.
 * @param {Json | string} raw
 * @param {number} depth
 * @returns {string}
 */
export function readable(raw, depth = 0) {
  const value = typeof raw === "string" ? parsed(raw) : raw.text === undefined ? raw : parsed(raw.text);
  const { text = "null", elements, members } = value;
  const items = elements ?? members;
  if (!items) return (isCutJson(text) ? unescaped(text) : text).replace(COLOUR_CODE, "");
  if (depth === MAX_DEPTH) return "… (nested deeper; see the raw view)";
  const lines = items.map((item) => {
    const text = readable(item, depth + 1);
    const indented = text.replaceAll("\n", "\n  ");
    if (!item.key) return `- ${indented}`;
    const isBelow = text.includes("\n") || item.elements || item.members;
    return isBelow ? `${item.key.text}:\n  ${indented}` : `${item.key.text}: ${text}`;
  });
  return lines.join("\n") || (elements ? "[]" : "{}");
}
