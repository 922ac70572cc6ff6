/**
 * Asks the node which spans of a trace made a search match. Being a hit is not enough for that, since a TRACE that holds
 * makes a hit of every span. So the query is followed down from the hits, through the parts that hold for one of them.
 */

import { search } from "./api.js";
import { parse } from "./query.js";
import { filtersOf, rfc3339 } from "./route.js";

/** @import { Hit } from "./api.js" */
/** @import { Part } from "./query.js" */
/**
 * @typedef {object} Found
 * @property {Hit[]} hits oldest first
 * @property {string} typed the query that they match
 * @property {string} query its echo, which spells out each reading of a phrase, and so may pass the limits of a query
 * @property {boolean} isCut
 *
 * @typedef {Found & {isInTrace?: boolean}} Reason The spans that have a part of the query, which may be inside a TRACE.
 *
 * @typedef {object} Inquiry
 * @property {{trace_id: string, snippets: boolean}} request for what is inside a TRACE
 * @property {object} filters which narrow what is outside it, and include the request's
 * @property {number} most spans for each part
 * @property {AbortSignal} signal
 */

const PAGE = 10000;

/** @type {(hit: Pick<Hit, "span_id" | "start_time_unix_nano">) => string} */
const keyOf = (hit) => `${hit.span_id} ${hit.start_time_unix_nano}`;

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
 * The first spans of each side that make a true TRACE true. With HAVING, they are the first of those that are measured.
 * @param {Part} trace
 * @param {Inquiry} inquiry
 * @returns {Promise<Found[]>}
 */
async function witnesses({ operands: [first, then] }, { request, most, signal }) {
  if (!first) return [];
  const earlier = await oldest({ ...request, q: first.text }, most, signal);
  if (!earlier.hits[0]) return [];
  if (!then) return [earlier];
  const start = rfc3339(BigInt(earlier.hits[0].start_time_unix_nano) + 1n);
  const later = await oldest({ ...request, q: then.text, start }, most, signal);
  const last = later.hits.at(-1);
  if (!last) return [];
  const hits = earlier.hits.filter((hit) => BigInt(hit.start_time_unix_nano) < BigInt(last.start_time_unix_nano));
  return [{ ...earlier, hits }, later];
}

/**
 * Why a part is true for some spans, or under a NOT why it is false. What a span or a trace lacks is no reason.
 * @param {Part} part
 * @param {Found} spans
 * @param {Inquiry} inquiry
 * @returns {Promise<Reason[]>}
 */
export async function reasons(part, spans, inquiry, isNegated = false) {
  if (!spans.hits.length) return [];
  const { operator, operands, terms, text } = part;
  if (!operator) return terms.some((term) => term.isNegated === isNegated) ? [{ ...spans, typed: text }] : [];
  if (operator === "TRACE")
    return isNegated ? [] : (await witnesses(part, inquiry)).map((found) => ({ ...found, isInTrace: true }));
  const isInnerNegated = isNegated !== (operator === "NOT");
  const needsOnlyOne = operator === (isNegated ? "AND" : "OR");
  /** @type {Reason[]} */
  const found = [];
  for (const operand of operands) {
    const own = needsOnlyOne ? await narrowed(spans, operand, isNegated, inquiry) : spans;
    found.push(...(await reasons(operand, own, inquiry, isInnerNegated)));
  }
  return found;
}

/**
 * Those of some spans for which a part is true, or under a NOT false.
 * @param {Found} spans
 * @param {Part} part
 * @param {boolean} isNegated
 * @param {Inquiry} inquiry
 */
async function narrowed(spans, { text, terms }, isNegated, { filters, most, signal }) {
  // A part without terms is true for all of a trace or for none of it.
  const { hits, isCut } = await oldest({ ...filters, q: text, snippets: false }, terms.length ? most : 1, signal);
  const keys = new Set(hits.map(keyOf));
  const holds = (/** @type {Hit} */ hit) => (terms.length ? keys.has(keyOf(hit)) : keys.size > 0);
  const kept = spans.hits.filter((hit) => holds(hit) !== isNegated);
  return { ...spans, hits: kept, isCut: spans.isCut || (isCut && terms.length > 0) };
}

/**
 * The spans to mark in a route's trace. `queriesOf` gives what one of them matched, from its id and its start.
 * @param {import("./route.js").Route} route
 * @param {number} most
 * @param {AbortSignal} signal
 */
export async function matchingSpans(route, most, signal) {
  const { q, ...chosen } = filtersOf(route);
  if (!q.trim() && !Object.values(chosen).some(Boolean)) return undefined;
  const request = { trace_id: route.trace, teams: route.team ? [route.team] : undefined, snippets: false };
  const filters = { ...request, ...chosen };
  const own = await oldest({ ...filters, q }, most, signal);
  const found = await reasons(parse(q), own, { request, filters, most, signal });
  const sets = found.map(({ hits, typed }) => ({ typed, keys: new Set(hits.map(keyOf)) }));
  // Where only filters or absent things made the hits, there is nothing else to point at.
  const marked = found.length ? found : [own];
  return {
    ids: new Set(marked.flatMap(({ hits }) => hits.map((hit) => hit.span_id))),
    isCut: marked.some(({ isCut }) => isCut),
    /** @type {(id: string, start: string) => string[]} */
    queriesOf: (span_id, start_time_unix_nano) =>
      sets.filter(({ keys }) => keys.has(keyOf({ span_id, start_time_unix_nano }))).map(({ typed }) => typed),
  };
}
