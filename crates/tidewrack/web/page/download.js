/** The matching spans as a file, with the columns of `tidewrack export --table jsonl`. */

import { search, wasNumber } from "./api.js";
import { attempt, button, count, div, make } from "./dom.js";
import { keySignal } from "./key.js";
import { isQueryTyped, rfc3339 } from "./route.js";

const PAGE = 2000;
const MAX_ROWS = 100000;

const { rawJSON } = /** @type {JSON & {rawJSON: (text: string) => unknown}} */ (JSON);

/** @type {(values: unknown[]) => unknown[]} */
const exact = (values) => values.map((value, at) => (wasNumber(values, String(at)) ? rawJSON(String(value)) : value));

/** @param {import("./api.js").Hit[]} hits */
function lines(hits) {
  const isList = hits.some(({ fields = {} }) => Object.values(fields).some((values) => values.length > 1));
  return hits.map((hit) => {
    const { team, trace_id, span_id, parent_span_id, name, service, status, fields = {} } = hit;
    const names = { ...(team !== undefined && { team }), trace_id, span_id, parent_span_id, name, service };
    const [start, end] = [BigInt(hit.start_time_unix_nano), BigInt(hit.end_time_unix_nano)];
    const times = { start_time: rfc3339(start), end_time: end ? rfc3339(end) : null };
    const row = { ...names, ...times, duration_ms: Math.max(0, Number(end - start)) / 1e6, status };
    const cells = Object.entries(fields).map(([name, values]) => [
      Object.hasOwn(row, name) ? `@${name}` : name,
      isList ? exact(values) : (exact(values)[0] ?? null),
    ]);
    return `${JSON.stringify({ ...row, ...Object.fromEntries(cells) })}\n`;
  });
}

/**
 * A download goes on when the reader leaves its search.
 * @param {() => object} requestNow
 */
export function downloadForm(requestNow) {
  const [state, signal] = [div("faint"), keySignal()];
  const download = async () => {
    /** @type {import("./api.js").Hit[]} */
    const hits = [];
    /** @type {string | null} */
    let cursor = null;
    let doubt = "";
    const request = requestNow();
    if (isQueryTyped()) throw new Error("These are not the results of the query in the box. Search for it first.");
    do {
      state.replaceChildren(`${count(hits.length, "row")} so far…`);
      const page = await search({ ...request, group_by: undefined, snippets: false, limit: PAGE, cursor }, signal);
      hits.push(...page.hits);
      cursor = page.next_cursor;
      doubt ||= page.hint?.message ?? "";
    } while (cursor && hits.length < MAX_ROWS);
    const href = URL.createObjectURL(new Blob(lines(hits), { type: "application/octet-stream" }));
    make("a", { href, download: "spans.jsonl" }).click();
    URL.revokeObjectURL(href);
    state.replaceChildren(
      `${cursor ? "The first " : ""}${count(hits.length, "row")}. The command tidewrack export --table has no limit, and keeps long texts whole.`,
      doubt && div("hint", doubt),
    );
  };
  const start = button("Download as JSON Lines", () => {
    start.disabled = true;
    attempt(state, signal, () => download().finally(() => start.removeAttribute("disabled")));
  });
  start.className = "any-field";
  return div("", start, state);
}
