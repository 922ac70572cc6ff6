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
/** In a text without those, a backslash that starts no escape, and an escape that the end has cut. */
const NO_ESCAPE = /\\(?![/'bfnrt]|u[\da-fA-F]{4}|x[\da-fA-F]{2})/;
const CUT_ESCAPE = /\\([ux][\da-fA-F]{0,3})?[\s[<(]*$/;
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

/**
 * Whether a text is JSON that was cut short, or is in Python's notation: it starts like JSON, has no prose between its
 * strings, and no backslash that starts no escape.
 * @param {string} text
 */
function isCutJson(text) {
  if (!STARTS_LIKE_JSON.test(text)) return false;
  const plain = text.replace(ESCAPED_DELIMITER, "");
  if (NO_ESCAPE.test(plain.replace(CUT_MARK, "").replace(CUT_ESCAPE, ""))) return false;
  return !/\p{L}/u.test(plain.replace(OPEN_STRING, "").replace(CUT_MARK, "").replace(NAMES, ""));
}

/** @type {(text: string) => string} */
export const uncoloured = (text) => text.replace(COLOUR_CODE, "");

/** @type {(text: string) => string} */
const unescaped = (text) => text.replace(ESCAPE, (one) => JSON.parse(`"${one}"`));

/**
 * A value as indented text, with nested JSON opened up and escapes decoded, also in JSON that was cut short.
 * @param {Json | string} raw
 * @param {Set<string>} written texts that are known to be somebody's own, and so stay as they are
 * @param {number} depth
 * @returns {string}
 */
export function readable(raw, written = new Set(), depth = 0) {
  const string = typeof raw === "string" ? raw : raw.text;
  if (string !== undefined && written.has(string)) return uncoloured(string);
  const value = string === undefined ? /** @type {Json} */ (raw) : parsed(string);
  const { text = "null", elements, members } = value;
  const items = elements ?? members;
  if (!items) return uncoloured(isCutJson(text) ? unescaped(text) : text);
  if (depth === MAX_DEPTH) return "… (nested deeper; see the raw view)";
  const lines = items.map((item) => {
    const text = readable(item, written, depth + 1);
    const indented = text.replaceAll("\n", "\n  ");
    if (!item.key) return `- ${indented}`;
    const isBelow = text.includes("\n") || item.elements || item.members;
    return isBelow ? `${item.key.text}:\n  ${indented}` : `${item.key.text}: ${text}`;
  });
  return lines.join("\n") || (elements ? "[]" : "{}");
}
