/** Reads a value that a person has typed, by the rule of the command line's `typed.rs`. */

const NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i;
/** A number that may as well be a version or a hex id, which would lose its spelling. */
const AMBIGUOUS = /^\d+(\.\d+0|e\d+)$/i;

export const TYPES = ["text", "number", "boolean"];

/**
 * The type that a text has unless another is chosen. It is empty if one must be.
 * @param {string} text
 */
export function usualType(text) {
  if (text === "true" || text === "false") return "boolean";
  if (!NUMBER.test(text) || !Number.isFinite(Number(text))) return "text";
  return AMBIGUOUS.test(text) ? "" : "number";
}

/**
 * What to put into JSON. It throws rather than change a value.
 * @param {string} text
 * @param {string} chosen one of `TYPES`, or empty
 * @returns {string | number | boolean}
 */
export function typedValue(text, chosen) {
  const usual = usualType(text);
  if (chosen === "text") return text;
  if (!chosen && !usual) throw new Error(`${text} would lose its spelling as a number. Choose its type.`);
  if (chosen && chosen !== (usual || "number")) throw new Error(`${text} is not a ${chosen}.`);
  if (usual === "text") return unquoted(text);
  const { rawJSON } = /** @type {{rawJSON?: (digits: string) => number}} */ (/** @type {unknown} */ (JSON));
  // JavaScript would make an integer of 1.0.
  if (rawJSON) return rawJSON(text);
  if (!/^-?\d+$/.test(text) || Number.isSafeInteger(Number(text))) return JSON.parse(text);
  throw new Error(`This browser would round ${text}. Save it as text.`);
}

/**
 * The text and the choice of a type that give a value.
 * @param {unknown} value
 * @returns {[string, string]}
 */
export function asTyped(value) {
  const isPlain = typeof value === "string" && usualType(value) === "text" && /^[^\s"](.*\S)?$/.test(value);
  const text = isPlain ? value : JSON.stringify(value);
  return [text, usualType(text) ? "" : "number"];
}

/** @param {string} text */
function unquoted(text) {
  try {
    return text.startsWith('"') ? String(JSON.parse(text)) : text;
  } catch {
    return text;
  }
}
