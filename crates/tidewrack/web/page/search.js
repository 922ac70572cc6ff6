/** The hits of a search. They are shown first; the counts, which must read everything, follow. */

import { advice } from "./advice.js";
import { Expired, search } from "./api.js";
import { attempt, button, clip, count, div, duration, find, instant, make, paged, span } from "./dom.js";
import { highlighted, highlighter } from "./highlight.js";
import { histogram, intervalFor } from "./histogram.js";
import { partsOf } from "./query.js";
import { filtersOf, linkTo } from "./route.js";

/** @import { Counts, Hit } from "./api.js" */
/** @import { Route } from "./route.js" */

const PAGE = 30;
const FACET_ROWS = 8;
/** The most fields that a search may list, and the most conditions on its trace that a hit shows. */
const MAX_FIELDS = 16;
const MAX_CONDITIONS = 3;
/** How much of a snippet stands before its match, so that the match is among the lines shown. */
const LEAD = 110;
/** A longer value might not fit in a query or a filter. */
const LONGEST_FACET = 4000;
/** A counted value that is a double or was cut. No query finds just its spans. */
const INEXACT = /^-?(\d+[.e][-\de]+|Infinity)$|… \[\d+ bytes\]$/;

/** @type {(text: string) => string} */
const quoted = (text) => `"${text.replace(/["\\]/g, "\\$&")}"`;

/**
 * @param {Route} route
 * @param {AbortSignal} signal
 */
export function searchResults(route, signal) {
  const [summary, chart, hits, facets] = [div("summary", "Searching…"), div("chart"), div("hits"), div("facets")];
  const fill = async () => {
    const request = requestOf(route);
    const lastMatch = findLast(request, signal);
    const fields = [...new Set([...request.fields, ...partsOf(route.q).compared])].slice(0, MAX_FIELDS);
    const first = await search({ ...request, fields, limit: PAGE, hint: true }, signal);
    const total = make("strong", {}, first.hits.length ? "Counting…" : "No spans");
    summary.replaceChildren(...describe(route, first, total));
    const phrases = highlighter(first.query);
    /** @param {import("./api.js").Results} page */
    const append = (page) => {
      const cards = new Map(page.hits.map((hit) => [hit, hitCard(hit, phrases, route)]));
      hits.append(...cards.values());
      // The hits are right without it, so its failure is not worth the reader's attention.
      showConditions(cards, partsOf(first.query).conditions, route, signal).catch(() => {});
      if (!page.next_cursor) return;
      const next = async () => {
        more.replaceChildren("Loading…");
        try {
          append(await search({ ...request, fields, limit: PAGE, cursor: page.next_cursor }, signal));
        } catch (error) {
          if (!(error instanceof Expired)) throw error;
          const anew = button("Search again", () => find("search", HTMLFormElement).requestSubmit());
          return more.replaceChildren(make("p", { role: "alert" }, "These results are too old to go on with."), anew);
        }
        more.remove();
      };
      const again = button("Show more", () => attempt(more, signal, next, again));
      const more = div("more", again);
      hits.append(more);
    };
    append(first);
    const top = first.hits[0];
    if (!top) return chart.remove();
    facets.append(fieldForm(route));
    attempt(chart, signal, async () => {
      const counted = await countAll(request, top, lastMatch, signal).finally(() => total.replaceChildren("Spans"));
      total.textContent = count(counted.total ?? 0, route.group ? "trace" : "span");
      if (counted.histogram?.length) chart.append(histogram(counted.histogram, counted.interval, route));
      const { [`@${route.field}`]: chosen, ...usual } = counted.counts ?? {};
      if (chosen) facets.append(facet(`@${route.field}`, chosen, route));
      const sum = String(counted.sums?.[`@${route.field}`] ?? 0);
      if (sum !== "0" || chosen?.values.some(({ value }) => /^-?\d[\d.e+-]*$/.test(value))) {
        const doubt = counted.hint?.message !== first.hint?.message && hintView(counted.hint, route);
        facets.append(div("facet sum", make("h2", {}, `Sum of @${clip(route.field)}`), sum, doubt));
      }
      facets.append(...Object.entries(usual).map(([by, counts]) => facet(by, counts, route)));
    });
  };
  attempt(summary, signal, fill, ...advice(route));
  return div("results", summary, chart, hits, facets);
}

/** @param {Route} route */
function requestOf(route) {
  const fields = route.field ? [route.field] : [];
  return { ...filtersOf(route), fields, group_by: route.group || undefined, order: route.order || "newest" };
}

/** @param {Route} route */
function fieldForm(route) {
  const input = make("input", {
    className: "any-field",
    value: route.field,
    placeholder: "Show, count and sum a field",
    spellcheck: false,
  });
  input.setAttribute("aria-label", "Field");
  const form = make("form", { className: "facet" }, input);
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = linkTo({ field: input.value.trim().replace(/^@/, "") }, route);
  };
  return form;
}

/**
 * Starts looking for the last match beside the first page. The function that it returns gives the result, and asks
 * again after a failure.
 * @param {ReturnType<typeof requestOf>} request
 * @param {AbortSignal} signal
 */
function findLast(request, signal) {
  const order = request.order === "newest" ? "oldest" : "newest";
  const ask = () => search({ ...request, fields: [], group_by: undefined, order, limit: 1, snippets: false }, signal);
  const early = ask().catch(() => null);
  return async () => ((await early) ?? (await ask())).hits[0];
}

/**
 * The histogram's interval comes from the first and the last match.
 * @param {ReturnType<typeof requestOf>} request
 * @param {Hit} top
 * @param {ReturnType<typeof findLast>} lastMatch
 * @param {AbortSignal} signal
 */
async function countAll(request, top, lastMatch, signal) {
  const bottom = (await lastMatch()) ?? top;
  const [a, b] = [BigInt(top.start_time_unix_nano), BigInt(bottom.start_time_unix_nano)];
  const interval = a < b ? intervalFor(a, b) : intervalFor(b, a);
  const sum = request.fields.map((field) => `@${field}`);
  const count_by = ["service", "name", "status", ...sum];
  const counting = { limit: 0, count: true, histogram_interval_ms: interval, count_by, sum, hint: sum.length > 0 };
  return { ...(await search({ ...request, ...counting }, signal)), interval };
}

/**
 * @param {Route} route
 * @param {import("./api.js").Results} results
 * @param {Node} total
 */
function describe(route, results, total) {
  const parts = [total];
  if (results.query) parts.push(span("", "matching ", make("code", {}, clip(results.query))));
  if (/^\d+ \d+$/.test(`${route.start} ${route.end}`)) {
    const clear = { className: "chip", href: linkTo({ start: "", end: "" }, route), title: "Remove this limit" };
    parts.push(make("a", clear, `${instant(route.start)} to ${instant(route.end)} ×`));
  }
  for (const filter of /** @type {const} */ (["service", "name"])) {
    const clear = { className: "chip", href: linkTo({ [filter]: "" }, route), title: "Remove this filter" };
    if (route[filter]) parts.push(make("a", clear, `${filter} ${clip(route[filter], 60)} ×`));
  }
  if (results.hint) parts.push(hintView(results.hint, route));
  parts.push(...results.unknown_fields.map((field) => span("error", `No span has the field ${clip(field)}.`)));
  if (!results.hits.length && route.q.trim()) parts.push(...advice(route));
  return [...parts, span("faint", `${results.stats.took_ms} ms`)];
}

/**
 * @param {import("./api.js").Results["hint"]} hint
 * @param {Route} route
 */
function hintView(hint, route) {
  if (!hint) return span("");
  const { message, q, trace_id } = hint;
  const link = make(
    "a",
    { href: linkTo({ q, trace: trace_id ?? "" }, route) },
    trace_id ? "Open as a trace id" : `Search for ${clip(q)}`,
  );
  return span("hint", !trace_id && `${clip(message.replace(/ Search for: .*/s, ""), 300)} `, q !== route.q && link);
}

/**
 * A hit has no snippet for what TRACE found, so this asks its trace for each condition. The traces take turns.
 * @param {Map<Hit, HTMLElement>} cards
 * @param {string[]} conditions
 * @param {Route} route
 * @param {AbortSignal} signal
 */
async function showConditions(cards, conditions, route, signal) {
  const seen = new Set();
  for (const [{ trace_id }, card] of conditions.length ? cards : []) {
    if (seen.size === seen.add(trace_id).size) continue;
    /** @param {string} q */
    const first = (q) =>
      search({ q, trace_id, order: "oldest", limit: 1, fields: partsOf(q).compared.slice(0, MAX_FIELDS) }, signal);
    for (const { hits, query } of await Promise.all(conditions.slice(0, MAX_CONDITIONS).map(first))) {
      for (const hit of hits) {
        const link = make(
          "a",
          { href: linkTo({ trace: trace_id, span: hit.span_id }, route) },
          clip(hit.name) || "(no name)",
        );
        card.append(div("elsewhere", span("faint", "In this trace: "), link, ...evidence(hit, highlighter(query))));
      }
    }
  }
}

/**
 * A hit's values of the fields that were asked for, and its snippets.
 * @param {Hit} hit
 * @param {RegExp | null} phrases
 */
function evidence(hit, phrases) {
  const values = Object.entries(hit.fields ?? {}).map(([field, list]) =>
    div("snippet", span("field", clip(field, 80)), span("", clip(list.join(", "), 400))),
  );
  const snippets = (hit.snippets ?? []).map(({ field, text }) => {
    const skip = Math.max(0, (phrases ? text.search(phrases) : 0) - LEAD);
    return div(
      "snippet",
      span("field", clip(field, 80)),
      span("", skip > 0 && "…", highlighted(text.slice(skip), phrases)),
    );
  });
  return [...values, ...snippets];
}

/**
 * @param {Hit} hit
 * @param {RegExp | null} phrases
 * @param {Route} route
 */
function hitCard(hit, phrases, route) {
  const head = div(
    "head",
    make("a", { href: linkTo({ trace: hit.trace_id, span: hit.span_id }, route) }, clip(hit.name) || "(no name)"),
    hit.status === "error" && span("badge", "error"),
    span("faint", clip(hit.service, 60)),
    span("faint", duration(Number(BigInt(hit.end_time_unix_nano) - BigInt(hit.start_time_unix_nano)))),
    span("faint when", instant(hit.start_time_unix_nano)),
  );
  return div("hit", head, ...evidence(hit, phrases));
}

/**
 * @param {string} dimension
 * @param {Counts} counts
 * @param {Route} route
 */
function facet(dimension, { values, other }, route) {
  /** @type {(label: string, n: string, changes?: Partial<Route>) => Node} */
  const row = (label, n, changes) =>
    make("a", changes ? { href: linkTo(changes, route), title: label } : {}, span("value", label), span("faint", n));
  /** @param {string} value */
  const narrowedTo = (value) => {
    if (dimension === "status") return { status: value };
    if (!value || value.length > LONGEST_FACET || values.length === 1) return undefined;
    if (!dimension.startsWith("@")) return { [dimension]: value };
    if (INEXACT.test(value)) return undefined;
    const clause = `@${quoted(dimension.slice(1))}:=${quoted(value)}`;
    return { q: `${/\bOR\b/.test(route.q) ? `(${route.q})` : route.q} ${clause}`.trim() };
  };
  return div(
    "facet",
    make("h2", {}, `Spans by ${clip(dimension)}`),
    paged(values, FACET_ROWS, ({ value, count: spans, traces }) => {
      const size =
        traces === undefined ? spans.toLocaleString("en") : `${count(spans, "span")} in ${count(traces, "trace")}`;
      return row(clip(value) || "(none)", size, narrowedTo(value));
    }),
    other > 0 && row("(rarer values)", route.group ? count(other, "span") : other.toLocaleString("en")),
  );
}
