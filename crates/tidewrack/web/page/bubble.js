/** One entry of a transcript or of a span's messages. Only the node decides who said what. */

import { div, span } from "./dom.js";
import { readable, uncoloured } from "./json.js";

/** @typedef {{span_id: string, kind: string, name?: string, text: string, size_bytes?: number, run_with?: string}} Entry */

/** @param {Entry} entry */
export const isOfTool = ({ kind }) => kind.startsWith("tool");

/**
 * A tool's JSON is opened up. What a person or a model wrote stays as it was written, even if it looks like JSON.
 * @param {Entry} entry
 */
export const shownText = (entry) => (isOfTool(entry) ? readable(entry.text) : uncoloured(entry.text));

/**
 * @param {Entry} entry
 * @param {import("./dom.js").Child[]} head what follows the speaker
 * @param {import("./dom.js").Child[]} body
 */
export function bubble(entry, head, ...body) {
  // Such an entry has a name only if its role is none of the usual ones.
  const isOtherRole = entry.name && ["user", "assistant"].includes(entry.kind);
  return div(
    `message ${isOtherRole ? "" : entry.kind.split("_")[0]}`,
    div("head", span("role", isOtherRole ? "other role" : entry.kind.replace("_", " ")), ...head),
    div(isOfTool(entry) ? "part" : "", ...body),
  );
}
