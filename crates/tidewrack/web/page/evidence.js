/** Asks the node which spans of a trace made a search match. */

import { search } from "./api.js";
import { partsOf } from "./query.js";
import { filtersOf, rfc3339 } from "./route.js";

/** @import { Hit } from "./api.js" */
/** @import { Condition } from "./query.js" */
/**
 * @typedef {object} Found
 * @property {Hit[]} hits oldest first
 * @property {string} typed the query that they match
 * @property {string} query its echo, which spells out each reading of a phrase, and so may pass the limits of a query
 * @property {boolean} isCut
 */

const PAGE = 10000;

/**
 * The first `most` matches in a trace.
 * @param {{q: string, [member: string]: unknown}} request
 * @param {number} most
 * @param {AbortSignal} signal
 * @returns {Promise<Found>}
 */
async function oldest(request, most, signal) {
  /** @type {Hit[]} */
  const hits = [];
  for (let cursor; ; ) {
    const page = await search({ ...request, order: "oldest", limit: Math.min(most, PAGE), cursor }, signal);
    hits.push(...page.hits);
    cursor = page.next_cursor;
    if (!cursor || hits.length >= most) return { hits, typed: request.q, query: page.query, isCut: Boolean(cursor) };
  }
}

/**
 * The first `most` spans of each side that make a TRACE true, and nothing if it is false.
 * @param {Condition} condition
 * @param {{trace_id: string, snippets: boolean}} request
 * @param {number} most
 * @param {AbortSignal} signal
 * @returns {Promise<Found[]>}
 */
export async function witnesses([first = "", then], request, most, signal) {
  const earlier = await oldest({ ...request, q: first }, most, signal);
  if (!earlier.hits[0]) return [];
  if (then === undefined) return [earlier];
  const start = rfc3339(BigInt(earlier.hits[0].start_time_unix_nano) + 1n);
  const later = await oldest({ ...request, q: then, start }, most, signal);
  const last = later.hits.at(-1);
  if (!last) return [];
  const hits = earlier.hits.filter((hit) => BigInt(hit.start_time_unix_nano) < BigInt(last.start_time_unix_nano));
  return [{ ...earlier, hits }, later];
}

/**
 * The spans to mark in a route's trace. `queriesOf` gives what one of them matched, from its id and its start.
 * @param {import("./route.js").Route} route
 * @param {number} most
 * @param {AbortSignal} signal
 */
export async function matchingSpans(route, most, signal) {
  const { q, ...filters } = filtersOf(route);
  const isFiltered = Object.values(filters).some(Boolean);
  if (!q.trim() && !isFiltered) return undefined;
  const request = { trace_id: route.trace, snippets: false };
  const own = await oldest({ ...request, ...filters, q }, most, signal);
  // TRACE(a) is true of every span here, so what is marked for it is the spans that have a.
  const { conditions, isOwn } = partsOf(q);
  const found = [];
  for (const condition of own.hits.length ? conditions : [])
    found.push(...(await witnesses(condition, request, most, signal)));
  if (isOwn || isFiltered || !found.length) found.push(own);
  const sets = found.map(({ hits, query, typed }) => ({
    query: query && typed,
    keys: new Set(hits.map((hit) => `${hit.span_id} ${hit.start_time_unix_nano}`)),
  }));
  return {
    ids: new Set(found.flatMap(({ hits }) => hits.map((hit) => hit.span_id))),
    isCut: found.some(({ isCut }) => isCut),
    /** @type {(id: string, start: string) => string[]} */
    queriesOf: (id, start) =>
      sets.filter(({ query, keys }) => query && keys.has(`${id} ${start}`)).map(({ query }) => query),
  };
}
