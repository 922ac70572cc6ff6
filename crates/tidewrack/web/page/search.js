/** The hits of a search. They are shown first; the counts, which must read everything, follow. */

import { advice } from "./advice.js";
import { Expired, matchesIn, search } from "./api.js";
import { attempt, button, clip, count, div, duration, find, instant, make, paged, span } from "./dom.js";
import { downloadForm } from "./download.js";
import { reasons } from "./evidence.js";
import { highlighted, highlighter } from "./highlight.js";
import { histogram, intervalFor } from "./histogram.js";
import { liveSwitch, liveView } from "./live.js";
import { measuresForm, measuresView } from "./measures.js";
import { INEXACT, inQuery, LONGEST_VALUE, parse, quoted } from "./query.js";
import { filtersOf, linkTo, rfc3339, searchWith, withClause } from "./route.js";

/** @import { Counts, Hit } from "./api.js" */
/** @import { Route } from "./route.js" */

const PAGE = 30;
const FACET_ROWS = 8;
/** The most matches of its own, and the most spans of its trace, that a hit shows. */
const MAX_MATCHES = 3;
const MAX_WITNESSES = 6;
/** How much of a snippet stands before its match, so that the match is among the lines shown. */
const LEAD = 110;

/** What the box for a field suggests. */
const COMPUTED = [
  ...["model", "tool", "input_tokens", "output_tokens"].map((name) => `call.${name}`),
  ...["duration_ms", "root", "team", "trace_id"].map((name) => `span.${name}`),
];

/**
 * @param {Route} route
 * @param {AbortSignal} signal
 */
export function searchResults(route, signal) {
  const [summary, chart, hits, facets] = [div("summary", "Searching…"), div("chart"), div("hits"), div("facets")];
  const fill = async () => {
    const request = requestOf(route);
    const lastMatch = findLast(request, signal);
    const first = await search({ ...request, limit: PAGE, hint: true }, signal);
    const total = make("strong", {}, first.hits.length ? "Counting…" : "No spans");
    summary.replaceChildren(...describe(route, first, total));
    const evidence = evidenceFor(first.query, signal, request.q);
    const card = async (/** @type {Hit} */ hit) => hitCard(hit, await evidence(hit), route);
    const live = route.live ? liveView(request, first.snapshot, card, signal) : undefined;
    if (live) hits.append(live.element);
    /** @type {(more: object) => Promise<import("./api.js").Results>} In live mode, it leaves out what counts as new. */
    const ask = (more) =>
      search({ ...request, ...more, at: live && first.snapshot }, signal).catch((error) => {
        throw error instanceof Expired ? new Error("These results are too old to count. Search again.") : error;
      });
    /** @param {import("./api.js").Results} page */
    const append = async (page) => {
      /** @type {Map<Hit, HTMLElement>} */
      const cards = new Map();
      for (const { hit, shown } of page.hits.map((hit) => ({ hit, shown: evidence(hit) }))) {
        const card = hitCard(hit, await shown, route);
        if (live && !live.admit(hit, card)) continue;
        cards.set(hit, card);
        hits.append(card);
      }
      // The hits are right without it, so its failure is not worth the reader's attention.
      showConditions(cards, parse(request.q), route, signal).catch(() => {});
      if (!page.next_cursor) return;
      const next = async () => {
        more.replaceChildren("Loading…");
        try {
          await append(await search({ ...request, limit: PAGE, cursor: page.next_cursor }, signal));
        } catch (error) {
          if (!(error instanceof Expired)) throw error;
          const anew = button("Search again", () => find("search", HTMLFormElement).requestSubmit());
          return more.replaceChildren(make("p", { role: "alert" }, "These results are too old to go on with."), anew);
        }
        if (document.activeElement === document.body)
          more.nextElementSibling?.querySelector("a")?.focus({ preventScroll: true });
        more.remove();
      };
      const again = button("Show more", () => attempt(more, signal, next, again));
      const more = div("more", again);
      hits.append(more);
    };
    await append(first);
    live?.follow();
    const top = first.hits[0];
    facets.append(liveSwitch(route));
    if (top || route.field) facets.append(fieldForm(route));
    if (first.unknown_fields.includes(route.field)) facets.append(unknownField(route.field));
    if (!top) return chart.remove();
    const interval = () => intervalBetween(top, lastMatch);
    facets.append(measuresForm(route), downloadForm(request));
    /** @param {import("./api.js").Results} measured */
    const doubts = ({ hint, unknown_fields }) => [
      ...unknown_fields.filter((field) => !first.unknown_fields.includes(field)).map(unknownField),
      hintView(hint?.message === first.hint?.message ? undefined : hint, route),
    ];
    if (route.by || route.measures) chart.after(measuresView(route, ask, interval, doubts, signal));
    attempt(chart, signal, async () => {
      const counted = await countAll(request, top, interval, ask).finally(() => total.replaceChildren("Spans"));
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
  attempt(summary, signal, fill, ...advice(route), ...(route.field ? [fieldForm(route)] : []));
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
    name: "field",
    autocomplete: "off",
    value: route.field.replace(/^@/, "@@"),
    placeholder: "Show, count and sum a field",
    spellcheck: false,
  });
  input.setAttribute("aria-label", "Field");
  input.setAttribute("list", "computed-fields");
  const options = COMPUTED.map((name) => make("option", { value: `@${name}` }));
  const form = make("form", { className: "facet" }, input, make("datalist", { id: "computed-fields" }, ...options));
  form.onsubmit = (event) => {
    event.preventDefault();
    searchWith({});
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
 * The charts' interval comes from the first and the last match.
 * @param {Hit} top
 * @param {ReturnType<typeof findLast>} lastMatch
 */
async function intervalBetween(top, lastMatch) {
  const bottom = (await lastMatch()) ?? top;
  const [a, b] = [BigInt(top.start_time_unix_nano), BigInt(bottom.start_time_unix_nano)];
  return a < b ? intervalFor(a, b) : intervalFor(b, a);
}

/**
 * @param {ReturnType<typeof requestOf>} request
 * @param {Hit} top
 * @param {() => Promise<number>} findInterval
 * @param {(more: object) => Promise<import("./api.js").Results>} ask
 */
async function countAll(request, top, findInterval, ask) {
  const interval = await findInterval();
  const sum = request.fields.map((field) => `@${field}`);
  const count_by = [...(top.team ? ["@span.team"] : []), "service", "name", "status", ...sum];
  const counting = { limit: 0, count: true, histogram_interval_ms: interval, count_by, sum, hint: sum.length > 0 };
  return { ...(await ask(counting)), interval };
}

/**
 * @param {Route} route
 * @param {import("./api.js").Results} results
 * @param {Node} total
 */
function describe(route, results, total) {
  const parts = [total];
  if (results.query) parts.push(span("", "matching ", make("code", {}, clip(results.query))));
  parts.push(...filterChips(route));
  if (results.hint) parts.push(hintView(results.hint, route));
  // The field beside the counts has no say in what matches, so it is named here only if the query has it too.
  const isInQuery = (/** @type {string} */ field) =>
    [field, quoted(field)].some((name) => results.query.includes(`@${name}:`));
  parts.push(...results.unknown_fields.filter((field) => field !== route.field || isInQuery(field)).map(unknownField));
  if (!results.hits.length && route.q.trim()) parts.push(...advice(route));
  return [...parts, span("faint", `${results.stats.took_ms} ms`)];
}

/** @type {(field: string) => Node} */
const unknownField = (field) => span("error", `No span has the field ${clip(field)}.`);

/**
 * The filters that have no menu, each as a link that removes it.
 * @param {Route} route
 */
export function filterChips(route) {
  const [start, end] = [route.start, route.end].map((time) => /^\d{1,20}$/.test(time) && instant(time));
  /** @type {[string | false | undefined, Partial<Route>][]} */
  const filters = [
    [start && end ? `${start} to ${end}` : start ? `from ${start}` : end && `before ${end}`, { start: "", end: "" }],
    [route.service && `service ${clip(route.service, 60)}`, { service: "" }],
    [route.name && `name ${clip(route.name, 60)}`, { name: "" }],
  ];
  return filters.flatMap(([label, without]) =>
    label
      ? make("a", { className: "chip", href: linkTo(without, route), title: "Remove this filter" }, `${label} ×`)
      : [],
  );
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
    { href: linkTo({ q, team: hint.team ?? "", trace: trace_id ?? "" }, route) },
    trace_id ? "Open as a trace id" : `Search for ${clip(q)}`,
  );
  return span("hint", !trace_id && `${clip(message.replace(/ Search for: .*/s, ""), 300)} `, q !== route.q && link);
}

/**
 * A hit has no snippet for what TRACE found, so this asks its trace why it matched. The traces take turns.
 * @param {Map<Hit, HTMLElement>} cards
 * @param {import("./query.js").Part} whole the query
 * @param {Route} route
 * @param {AbortSignal} signal
 */
async function showConditions(cards, whole, route, signal) {
  const seen = new Set();
  for (const [own, card] of whole.operator ? cards : []) {
    const { team = "", trace_id, span_id, start_time_unix_nano: start } = own;
    if (seen.size === seen.add(trace_id + team).size) continue;
    /** @param {import("./evidence.js").Found} found */
    const line = async ({ hits: [hit], query, typed }) => {
      if (!hit) return "";
      const link = make(
        "a",
        { href: linkTo({ team, trace: trace_id, span: hit.span_id }, route) },
        clip(hit.name) || "(no name)",
      );
      const head = div(
        "head",
        span("faint", "In this trace: "),
        link,
        span("faint when", instant(hit.start_time_unix_nano)),
      );
      return div("elsewhere", head, ...(await evidenceFor(query, signal, typed)(hit)));
    };
    const trace = { trace_id, teams: team ? [team] : undefined };
    const filters = { ...trace, span_id, start: rfc3339(BigInt(start)), end: rfc3339(BigInt(start) + 1n) };
    const inquiry = { request: { ...trace, snippets: true }, filters, most: 1, signal };
    const found = await reasons(whole, { hits: [own], typed: whole.text, query: "", isCut: false }, inquiry);
    const shown = found.filter(({ isInTrace }) => isInTrace).slice(0, MAX_WITNESSES);
    card.append(...(await Promise.all(shown.map(line))));
  }
}

/**
 * What shows a hit's values of the fields that were asked for, and where it matched. Snippets say neither where a pattern
 * or a field's phrase is in them nor which value was equal or compared, so for those the node is asked about each hit.
 * @param {string} q
 * @param {AbortSignal} signal
 * @param {string} typed what the node echoed as `q`, which may be too long to send back
 * @returns {(hit: Hit) => Promise<Node[]>}
 */
function evidenceFor(q, signal, typed) {
  const phrases = parse(q).terms.flatMap(({ phrase, isNegated }) => (isNegated ? [] : [phrase]));
  const isPlain = !phrases.includes(undefined);
  const marksIn = highlighter(phrases.filter((phrase) => phrase !== undefined));
  /** @type {(field: string, text: string, marks: import("./marks.js").Mark[]) => Node} */
  const line = (field, text, marks) => {
    const skip = Math.max(0, (marks[0]?.[0] ?? 0) - LEAD);
    return div("snippet", span("field", clip(field, 80)), span("", skip > 0 && "…", highlighted(text, marks, skip)));
  };
  return async (hit) => {
    const values = Object.entries(hit.fields ?? {}).map(([field, list]) => line(field, clip(list.join(", "), 400), []));
    const listed = isPlain ? undefined : await matchesIn(hit, { q: typed, limit: 1 }, signal).catch(() => undefined);
    const exact = (listed?.matches ?? []).slice(0, MAX_MATCHES).map(({ field, before, text, end, after }) => {
      const matched = end ? `${text} … ${end}` : text;
      return line(field, before + matched + after, [[before.length, before.length + matched.length]]);
    });
    return [
      ...values,
      ...(exact.length ? exact : (hit.snippets ?? []).map(({ field, text }) => line(field, text, marksIn(text)))),
    ];
  };
}

/**
 * @param {Hit} hit
 * @param {Node[]} evidence
 * @param {Route} route
 */
function hitCard(hit, evidence, route) {
  const href = linkTo({ team: hit.team ?? "", trace: hit.trace_id, span: hit.span_id }, route);
  const head = div(
    "head",
    make("a", { href }, clip(hit.name) || "(no name)"),
    hit.status === "error" && span("badge", "error"),
    hit.team !== undefined && span("chip", clip(hit.team, 60)),
    span("faint", clip(hit.service, 60)),
    span("faint", duration(Number(BigInt(hit.end_time_unix_nano) - BigInt(hit.start_time_unix_nano)))),
    span("faint when", instant(hit.start_time_unix_nano)),
  );
  return div("hit", head, ...evidence);
}

/**
 * @param {string} dimension
 * @param {Counts} counts
 * @param {Route} route
 */
function facet(dimension, { values, other }, route) {
  /** @type {(label: string, n: string, narrower?: Partial<Route> | string) => Node} A string is a clause of the query. */
  const row = (label, n, narrower) => {
    const link = make("a", {}, span("value", label), span("faint", n));
    if (typeof narrower === "string") link.dataset.clause = narrower;
    const changes = typeof narrower === "string" ? { q: withClause(route.q, narrower) } : narrower;
    return Object.assign(link, changes && { href: linkTo(changes, route), title: label });
  };
  /** @param {string} value */
  const narrowedTo = (value) => {
    if (dimension === "status") return { status: value };
    if (!value || value.length > LONGEST_VALUE) return undefined;
    if (!dimension.startsWith("@")) return { [dimension]: value };
    if (INEXACT.test(value)) return undefined;
    const clause = `@${inQuery(dimension.slice(1))}:=${quoted(value)}`;
    return route.q.endsWith(clause) && values.length === 1 ? undefined : clause;
  };
  return div(
    "facet",
    make("h2", {}, `Spans by ${clip(dimension)}`),
    paged(values, FACET_ROWS, ({ value, count: spans, traces }) => {
      const size =
        traces === undefined ? spans.toLocaleString("en") : `${count(spans, "span")} in ${count(traces, "trace")}`;
      return row(clip(value) || (dimension.startsWith("@") ? "(empty)" : "(none)"), size, narrowedTo(value));
    }),
    other > 0 && row("(rarer values)", route.group ? count(other, "span") : other.toLocaleString("en")),
  );
}
