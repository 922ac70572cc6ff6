/** An attribute's value as text, with the marks of each value inside it. */

import { readable } from "./json.js";

/**
 * @typedef {{key?: string, value?: AnyValue}} KeyValue
 * @typedef {{arrayValue?: {values?: AnyValue[]}, kvlistValue?: {values?: KeyValue[]}}} Nested
 * @typedef {Nested & {stringValue?: string, intValue?: string, doubleValue?: number | string}} AnyValue
 * @typedef {{text: string, holder?: AnyValue}} Piece The holder is given if it is a value, and not what stands between them.
 */

const SEARCHED = ["stringValue", "intValue", "doubleValue", "boolValue"];

/**
 * A value with nothing inside it. A number keeps its type and digits.
 * @param {AnyValue} value
 */
function scalar(value) {
  if (Object.is(value.doubleValue, -0)) return "-0.0";
  if (value.doubleValue !== undefined) return String(value.doubleValue).replace(/^-?\d+$/, "$&.0");
  return String(Object.values(value)[0] ?? null);
}

/**
 * What is inside an array or a key-value list, each with its key.
 * @param {AnyValue} value
 * @returns {{key?: string, value: AnyValue}[] | undefined}
 */
function itemsOf({ arrayValue, kvlistValue }) {
  if (arrayValue) return (arrayValue.values ?? []).map((value) => ({ value }));
  return kvlistValue && (kvlistValue.values ?? []).map(({ key = "", value = {} }) => ({ key, value }));
}

/**
 * The strings, numbers and booleans in a value, in order.
 * @type {(value: AnyValue, found?: AnyValue[]) => AnyValue[]}
 */
export function searchedIn(value, found = []) {
  if (SEARCHED.some((kind) => kind in value)) found.push(value);
  for (const item of itemsOf(value) ?? []) searchedIn(item.value, found);
  return found;
}

/**
 * A string as it is, and any other value as JSON.
 * @type {(value: AnyValue, isNested?: boolean) => Piece[]}
 */
export function rawPieces(value, isNested = false) {
  const items = itemsOf(value);
  if (!items) {
    const isQuoted = isNested && ("stringValue" in value || "bytesValue" in value);
    const quote = { text: isQuoted ? '"' : "" };
    return [
      quote,
      { text: isQuoted ? JSON.stringify(scalar(value)).slice(1, -1) : scalar(value), holder: value },
      quote,
    ];
  }
  const inner = items.flatMap(({ key, value }, i) => [
    { text: `${i ? "," : ""}${key === undefined ? "" : `${JSON.stringify(key)}:`}` },
    ...rawPieces(value, true),
  ]);
  return [{ text: value.arrayValue ? "[" : "{" }, ...inner, { text: value.arrayValue ? "]" : "}" }];
}

/** @type {(value?: AnyValue) => string} */
export const asSent = (value = {}) =>
  rawPieces(value)
    .map(({ text }) => text)
    .join("");

/**
 * Indented text. A string whose matches that would hide stays as it was sent.
 * @type {(value: AnyValue, marker: import("./marker.js").Marker, written?: Set<string>, indent?: string) => Piece[]}
 */
export function readablePieces(value, marker, written, indent = "\n") {
  const items = itemsOf(value);
  if (!items) {
    const [sent, opened] = [scalar(value), readable(scalar(value), written)];
    const hidesMatch = !marker.marks(opened, value).length && marker.marks(sent, value).length > 0;
    return [{ text: (hidesMatch ? sent : opened).replaceAll("\n", indent), holder: value }];
  }
  if (!items.length) return rawPieces(value);
  return items.flatMap(({ key, value }, i) => {
    const inner = readablePieces(value, marker, written, `${indent}  `);
    const isBelow = inner.length > 1 || inner[0]?.text.includes("\n");
    const label = key === undefined ? "- " : `${key}:${isBelow ? `${indent}  ` : " "}`;
    return [{ text: (i ? indent : "") + label }, ...inner];
  });
}

/**
 * @param {Piece[]} pieces
 * @param {import("./marker.js").Marker} marker
 */
export function marked(pieces, marker) {
  let text = "";
  /** @type {import("./marks.js").Mark[]} */
  const marks = [];
  for (const { text: own, holder } of pieces) {
    for (const [start, end] of marker.marks(own, holder)) marks.push([text.length + start, text.length + end]);
    text += own;
  }
  return { text, marks };
}
