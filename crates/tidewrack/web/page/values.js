/** An attribute's value as text, with the marks of each value inside it. */

import { readable } from "./messages.js";

/**
 * @typedef {{key?: string, value?: AnyValue}} KeyValue
 * @typedef {{arrayValue?: {values?: AnyValue[]}, kvlistValue?: {values?: KeyValue[]}}} Nested
 * @typedef {Nested & {stringValue?: string, intValue?: string, doubleValue?: number | string}} AnyValue
 * @typedef {{text: string, field?: string}} Piece The field is given if it is a value, and not what stands between them.
 */

/**
 * A value with nothing inside it. A number keeps its type and digits.
 * @param {AnyValue} value
 */
function scalar(value) {
  if (value.doubleValue !== undefined) return String(value.doubleValue).replace(/^-?\d+$/, "$&.0");
  return String(Object.values(value)[0] ?? null);
}

/**
 * What is inside an array or a key-value list, each with its key and its field.
 * @param {AnyValue} value
 * @param {string} field
 * @returns {{key?: string, value: AnyValue, field: string}[] | undefined}
 */
function itemsOf({ arrayValue, kvlistValue }, field) {
  if (arrayValue) return (arrayValue.values ?? []).map((value) => ({ value, field }));
  return (
    kvlistValue &&
    (kvlistValue.values ?? []).map(({ key = "", value = {} }) => ({ key, value, field: `${field}.${key}` }))
  );
}

/**
 * A string as it is, and any other value as JSON.
 * @type {(value: AnyValue, field: string, isNested?: boolean) => Piece[]}
 */
export function rawPieces(value, field, isNested = false) {
  const items = itemsOf(value, field);
  if (!items) {
    const isQuoted = isNested && ("stringValue" in value || "bytesValue" in value);
    const quote = { text: isQuoted ? '"' : "" };
    return [quote, { text: isQuoted ? JSON.stringify(scalar(value)).slice(1, -1) : scalar(value), field }, quote];
  }
  const inner = items.flatMap(({ key, value, field }, i) => [
    { text: `${i ? "," : ""}${key === undefined ? "" : `${JSON.stringify(key)}:`}` },
    ...rawPieces(value, field, true),
  ]);
  return [{ text: value.arrayValue ? "[" : "{" }, ...inner, { text: value.arrayValue ? "]" : "}" }];
}

/** @type {(value?: AnyValue) => string} */
export const asSent = (value = {}) =>
  rawPieces(value, "")
    .map(({ text }) => text)
    .join("");

/**
 * Indented text. A string whose matches that would hide stays as it was sent.
 * @type {(value: AnyValue, field: string, marker: import("./marks.js").Marker, indent?: string) => Piece[]}
 */
export function readablePieces(value, field, marker, indent = "\n") {
  const items = itemsOf(value, field);
  if (!items) {
    const [sent, opened] = [scalar(value), readable(scalar(value))];
    const hidesMatch = !marker.marks(opened, [field]).length && marker.marks(sent, [field]).length > 0;
    return [{ text: (hidesMatch ? sent : opened).replaceAll("\n", indent), field }];
  }
  if (!items.length) return rawPieces(value, field);
  return items.flatMap(({ key, value, field }, i) => {
    const inner = readablePieces(value, field, marker, `${indent}  `);
    const isBelow = inner.length > 1 || inner[0]?.text.includes("\n");
    const label = key === undefined ? "- " : `${key}:${isBelow ? `${indent}  ` : " "}`;
    return [{ text: (i ? indent : "") + label }, ...inner];
  });
}

/**
 * @param {Piece[]} pieces
 * @param {import("./marks.js").Marker} marker
 */
export function marked(pieces, marker) {
  let text = "";
  /** @type {import("./marks.js").Mark[]} */
  const marks = [];
  for (const { text: own, field } of pieces) {
    for (const [start, end] of field === undefined ? [] : marker.marks(own, [field]))
      marks.push([text.length + start, text.length + end]);
    text += own;
  }
  return { text, marks };
}
