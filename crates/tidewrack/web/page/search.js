/** The hits of a search. They are shown first; the counts, which must read everything, follow. */

import { advice } from "./advice.js";
import { Expired, matchesIn, search } from "./api.js";
import { attempt, button, clip, count, div, duration, find, instant, make, paged, span } from "./dom.js";
import { downloadForm } from "./download.js";
import { reasons } from "./evidence.js";
import { highlighted, highlighter } from "./highlight.js";
import { histogram, intervalFor } from "./histogram.js";
import { liveHits, liveSwitch } from "./live.js";
import { measuresForm, measuresView } from "./measures.js";
import { EXTRACTED, INEXACT, inQuery, LONGEST_VALUE, parse, quoted } from "./query.js";
import { changes, repeat } from "./repeat.js";
import { filtersOf, linkTo, rfc3339, searchWith, withClause } from "./route.js";

/** @import { Counts, Hit, Results } from "./api.js" */
/** @import { Route } from "./route.js" */

/**
 * @typedef {object} Matches what counts, tables and charts are made of
 * @property {Hit | undefined} top the first hit
 * @property {string} at the snapshot of the hits
 * @property {(more: object) => Promise<Results>} ask searches with further members
 * @property {() => Promise<number>} interval the charts', in milliseconds
 *
 * @typedef {(place: HTMLElement, round: (matches: Matches) => Promise<void>) => void} Tally Runs a round once, or in the live
 *   mode again and again, and shows its failure.
 */

const PAGE = 30;
/** The fewest milliseconds between two counts in the live mode. */
const COUNT_REST = 2000;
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
    const lastMatch = route.live ? undefined : findLast(request, signal);
    const first = await search({ ...request, limit: route.live ? 1 : PAGE, hint: true }, signal);
    const [top] = first.hits;
    const total = make("strong", {}, top ? "Counting…" : "No spans");
    summary.replaceChildren(...describe(route, first, Boolean(top), total));
    /** @type {import("./live.js").Carder} */
    const cardsOf = async (hits, signal) => {
      const evidence = evidenceFor(first.query, signal, request.q);
      const made = hits.map(async (hit) => /** @type {const} */ ([hit, hitCard(hit, await evidence(hit), route)]));
      const cards = new Map(await Promise.all(made));
      // The hits are right without it, so its failure is not worth the reader's attention.
      showConditions(cards, parse(request.q), route, signal).catch(() => {});
      return cards;
    };
    if (route.live) hits.append(...liveHits(() => requestOf(route), first.snapshot, cardsOf, signal));
    else await appendPage(hits, first, request, cardsOf, signal);
    facets.append(liveSwitch(route));
    if (top || route.live || route.field) facets.append(fieldForm(route));
    const [counts, isNew] = [div(""), changes()];
    if (first.unknown_fields.includes(route.field)) counts.append(unknownField(route.field));
    if (top || route.live)
      facets.append(
        measuresForm(route),
        downloadForm(() => (route.live ? requestOf(route) : request)),
      );
    facets.append(counts);
    if (!top && !route.live) return chart.remove();

    /** @type {Tally} */
    const tally = (place, round) =>
      attempt(place, signal, () =>
        lastMatch
          ? round(matchesOf(request, top, lastMatch, signal, first.snapshot))
          : repeat(place, COUNT_REST, signal, async (signal) => round(await matchesNow(route, signal))),
      );
    /** @param {Results} measured */
    const doubts = ({ hint, unknown_fields }) => [
      ...unknown_fields.filter((field) => !first.unknown_fields.includes(field)).map(unknownField),
      hintView(hint?.message === first.hint?.message ? undefined : hint, route),
    ];
    if (route.by || route.measures) chart.after(measuresView(route, tally, doubts));
    tally(chart, async (matches) => {
      const counted = await countAll(route, matches).catch((error) => {
        isNew(error);
        total.replaceChildren("Spans");
        counts.replaceChildren();
        throw error;
      });
      if (!isNew({ ...counted, stats: undefined, snapshot: undefined })) return;
      total.textContent = counted.total ? count(counted.total, route.group ? "trace" : "span") : "No spans";
      if (route.live) {
        // A hint of why nothing matched ends with the first match.
        const now = {
          ...first,
          unknown_fields: counted.unknown_fields,
          hint: top || !counted.total ? first.hint : undefined,
        };
        summary.replaceChildren(...describe(route, now, Boolean(counted.total), total));
      }
      chart.replaceChildren(
        ...(counted.histogram?.length ? [histogram(counted.histogram, counted.interval, route)] : []),
      );
      counts.replaceChildren(...facetsOf(counted, first, route));
    });
  };
  attempt(summary, signal, fill, ...advice(route), ...(route.field ? [fieldForm(route)] : []));
  return div("results", summary, chart, hits, facets);
}

/**
 * Adds a page's cards to the list, and a button for the next page.
 * @param {HTMLElement} list
 * @param {Results} page
 * @param {object} request
 * @param {import("./live.js").Carder} cardsOf
 * @param {AbortSignal} signal
 */
async function appendPage(list, page, request, cardsOf, signal) {
  list.append(...(await cardsOf(page.hits, signal)).values());
  if (!page.next_cursor) return;
  const next = async () => {
    more.replaceChildren("Loading…");
    try {
      const following = await search({ ...request, limit: PAGE, cursor: page.next_cursor }, signal);
      await appendPage(list, following, request, cardsOf, signal);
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
  list.append(more);
}

/** @type {(field: string) => string} as `count_by` names it */
const keyOf = (field) => (field.startsWith('~"') ? field : `@${field}`);

/** @param {Route} route */
function requestOf(route) {
  const isByNumber = route.order.startsWith("@");
  // The live mode shows spans as they come.
  const largest = isByNumber && !route.live ? route.order : undefined;
  const fields = [...new Set([route.field, largest?.slice(1) ?? ""])].filter(Boolean);
  const order = (!isByNumber && route.order) || "newest";
  return { ...filtersOf(route), fields, group_by: route.group || undefined, order, largest };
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

/** @type {(request: ReturnType<typeof requestOf>, signal: AbortSignal) => Promise<Results>} */
const firstInTime = (request, signal) =>
  search({ ...request, fields: [], group_by: undefined, largest: undefined, limit: 1, snippets: false }, signal);

/**
 * Starts looking for the last match beside the first page. The function that it returns gives the result, and asks
 * again after a failure.
 * @param {ReturnType<typeof requestOf>} request
 * @param {AbortSignal} signal
 */
function findLast(request, signal) {
  const order = request.order === "newest" ? "oldest" : "newest";
  const ask = () => firstInTime({ ...request, order }, signal);
  const early = ask().catch(() => null);
  return async () => ((await early) ?? (await ask())).hits[0];
}

/**
 * @param {ReturnType<typeof requestOf>} request
 * @param {Hit | undefined} top
 * @param {ReturnType<typeof findLast>} lastMatch
 * @param {AbortSignal} signal
 * @param {string} at
 * @returns {Matches}
 */
function matchesOf(request, top, lastMatch, signal, at) {
  const interval = async () => {
    const bottom = (await lastMatch()) ?? top;
    const first = request.largest ? (await firstInTime(request, signal)).hits[0] : top;
    const [a, b] = [BigInt(first?.start_time_unix_nano ?? 0), BigInt(bottom?.start_time_unix_nano ?? 0)];
    return a < b ? intervalFor(a, b) : intervalFor(b, a);
  };
  return { top, at, interval, ask: (more) => search({ ...request, ...more }, signal) };
}

/**
 * The matches in the newest snapshot.
 * @param {Route} route
 * @param {AbortSignal} signal
 */
async function matchesNow(route, signal) {
  const now = requestOf(route);
  const { hits, snapshot } = await search({ ...now, fields: [], limit: 1, snippets: false }, signal);
  const request = { ...now, at: snapshot };
  return matchesOf(request, hits[0], findLast(request, signal), signal, snapshot);
}

/**
 * @param {Route} route
 * @param {Matches} matches
 */
async function countAll(route, matches) {
  const interval = await matches.interval();
  const chosen = route.field ? [keyOf(route.field)] : [];
  const sum = chosen.filter((field) => !EXTRACTED.test(field));
  const count_by = [...(matches.top?.team ? ["@span.team"] : []), "service", "name", "status", ...chosen];
  const counting = { limit: 0, count: true, histogram_interval_ms: interval, count_by, sum, hint: sum.length > 0 };
  const counted = await matches.ask({ ...counting, at: matches.at }).catch((error) => {
    if (!(error instanceof Expired)) throw error;
    return matches.ask(counting);
  });
  return { ...counted, interval };
}

/**
 * The counts by the chosen field, its sum, and the usual counts.
 * @param {Results} counted
 * @param {Results} first
 * @param {Route} route
 */
function facetsOf(counted, first, route) {
  const parts = counted.unknown_fields.includes(route.field) ? [unknownField(route.field)] : [];
  if (!counted.total) return parts;
  const { [keyOf(route.field)]: chosen, ...usual } = counted.counts ?? {};
  if (chosen) parts.push(facet(keyOf(route.field), chosen, route));
  const sum = String(counted.sums?.[`@${route.field}`] ?? 0);
  const hasNumbers = chosen?.values.some(({ value }) => /^-?\d[\d.e+-]*$/.test(value));
  if (sum !== "0" || (hasNumbers && !EXTRACTED.test(route.field))) {
    const doubt = counted.hint?.message !== first.hint?.message && hintView(counted.hint, route);
    parts.push(div("facet sum", make("h2", {}, `Sum of @${clip(route.field)}`), sum, doubt));
    const order = `@${route.field}`;
    if (!route.live && route.order !== order)
      parts.push(make("a", { className: "chip", href: linkTo({ order }, route) }, "Largest first"));
  }
  return [...parts, ...Object.entries(usual).map(([by, counts]) => facet(by, counts, route))];
}

/**
 * @param {Route} route
 * @param {Results} results
 * @param {boolean} hasHits
 * @param {Node} total
 */
function describe(route, results, hasHits, total) {
  const parts = [total];
  if (results.query) parts.push(span("", "matching ", make("code", {}, clip(results.query))));
  parts.push(...filterChips(route));
  if (results.hint) parts.push(hintView(results.hint, route));
  // The field beside the counts has no say in what matches, so it is named here only if the query has it too.
  const isInQuery = (/** @type {string} */ field) =>
    [field, quoted(field)].some((name) => results.query.includes(`@${name}:`));
  parts.push(...results.unknown_fields.filter((field) => field !== route.field || isInQuery(field)).map(unknownField));
  if (!hasHits && route.q.trim()) parts.push(...advice(route));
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
    [route.order.startsWith("@") && !route.live && `largest ${clip(route.order, 60)}`, { order: "" }],
  ];
  return filters.flatMap(([label, without]) =>
    label
      ? make("a", { className: "chip", href: linkTo(without, route), title: "Remove this filter" }, `${label} ×`)
      : [],
  );
}

/**
 * @param {Results["hint"]} hint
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
    if (!value || value.length > LONGEST_VALUE || EXTRACTED.test(dimension)) return undefined;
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
