/** A table of measures for groups of the matching spans, and a chart of its first measure over time. */

import { clip, count, div, failure, instant, make, span } from "./dom.js";
import { lineChart, SERIES } from "./lines.js";
import { EXTRACTED, INEXACT, inQuery, LONGEST_VALUE, quoted } from "./query.js";
import { changes } from "./repeat.js";
import { linkTo, searchWith } from "./route.js";

/** @import { Measured, Results, Table } from "./api.js" */
/** @import { Route } from "./route.js" */

const ROWS = 100;
const MAX_POINTS = 10000;

/** What the boxes suggest. */
const KEYS = ["@call.model", "@call.tool", "@span.status", "name", "service", "@call.tool, TRACE(@call.model)"];
const MEASURES = [
  "spans, traces",
  "sum(@call.input_tokens), sum(@call.output_tokens)",
  "p95(@span.duration_ms), p50(@span.duration_ms), max(@span.duration_ms)",
  "distinct(@session)",
  'distinct(@output~"([A-Za-z]+Error): ")',
  "traces, first, last, duration_ms",
];

/** @type {(text: string) => string[]} the items between commas that are not in quotes */
const listOf = (text) => (text.match(/(?:"(?:\\.|[^"\\])*"|[^,])+/gs) ?? []).map((it) => it.trim()).filter(Boolean);

/** @param {Route} route */
export function measuresForm(route) {
  const form = make("form", { className: "facet" });
  /** @type {(name: "by" | "measures", label: string, choices: string[]) => HTMLInputElement} */
  const box = (name, label, choices) => {
    const shown = { className: "any-field", value: route[name], placeholder: label, ariaLabel: label };
    const input = make("input", { ...shown, name, autocomplete: "off", spellcheck: false });
    input.setAttribute("list", `usual-${name}`);
    form.append(input, make("datalist", { id: `usual-${name}` }, ...choices.map((value) => make("option", { value }))));
    return input;
  };
  box("by", "Group by", KEYS);
  const measures = box("measures", "Measures", MEASURES);
  form.append(make("button", { type: "submit", className: "any-field" }, "Make a table"));
  form.onsubmit = (event) => {
    event.preventDefault();
    searchWith({ measures: measures.value.trim() || "spans" });
  };
  return form;
}

/**
 * @param {Route} route
 * @param {import("./search.js").Tally} tally
 * @param {(results: Results) => Node[]} doubts what to show of a reply's hint and unknown fields
 */
export function measuresView(route, tally, doubts) {
  const [view, chart] = [div("", "Measuring…"), div("")];
  const [by, measures] = [listOf(route.by), listOf(route.measures || "spans")];
  const request = { limit: 0, fields: [], group_by: undefined };
  const [isNewTable, isNewChart] = [changes(), changes()];
  /** @type {(rows: Table["rows"], matches: import("./search.js").Matches) => Promise<void>} */
  const drawChart = async (rows, { ask, interval }) => {
    const aggregate = { by, measures: measures.slice(0, 1), interval_ms: await interval(), limit: MAX_POINTS };
    const points = async (filters = {}) => (await ask({ ...request, ...filters, hint: false, aggregate })).aggregate;
    const all = (await points()) ?? { groups: 0, rows: [] };
    // Groups that get no line may have taken the rows.
    const ofRow = async (/** @type {Table["rows"][0]} */ row) => {
      const own = isCut(all) && (await points(narrowed(route.q, by, row.by)).catch(() => undefined));
      return { by: row.by, points: own || all };
    };
    const series = await Promise.all(rows.slice(0, SERIES).map(ofRow));
    if (!isNewChart([series, aggregate])) return;
    chart.replaceChildren(all.rows.length ? overTime(series, aggregate.interval_ms, measures[0] ?? "") : "");
  };
  const offset = Number(route.skip) || undefined;
  /** @type {(label: string, skip: number) => Node} */
  const turn = (label, skip) =>
    make("a", { className: "chip", href: linkTo({ skip: skip > 0 ? String(skip) : "" }, route) }, label);
  tally(view, async (matches) => {
    const results = await matches.ask({ ...request, hint: true, aggregate: { by, measures, limit: ROWS, offset } });
    const { groups = 0, rows = [] } = results.aggregate ?? {};
    const [before, upTo] = [offset ?? 0, (offset ?? 0) + rows.length];
    const part = before ? `${rows.length} after the first ${before} of ` : `The first ${rows.length} of `;
    const shown = `${groups > rows.length ? part : ""}${count(groups, "group")}`;
    const turns = [before > 0 && turn("Earlier rows", before - ROWS), upTo < groups && turn("More rows", upTo)];
    if (isNewTable([groups, rows, results.hint, results.unknown_fields]))
      view.replaceChildren(
        chart,
        table([...by, ...measures], rows, route),
        div("doubts", span("faint", shown), ...turns, ...doubts(results)),
      );
    await drawChart(rows, matches).catch((error) => isNewChart(error.message) && chart.replaceChildren(failure(error)));
  });
  const href = linkTo({ by: "", measures: "", skip: "" }, route);
  return div("measures", make("a", { className: "chip", href, title: "Remove this table" }, "Table ×"), view);
}

/** @type {(table: Table) => boolean} */
const isCut = ({ groups, rows }) => groups > rows.length;

/**
 * The members of a search that keep all of a group's spans, and as few others as they can.
 * @param {string} q
 * @param {string[]} keys
 * @param {(string | null)[]} values
 */
function narrowed(q, keys, values) {
  /** @type {Record<string, string>} */
  const filters = { q: q.trim() && `(${q})` };
  for (const [at, key] of keys.entries()) {
    const value = values[at] ?? null;
    const [, inTrace, field = inTrace] = key.match(/^TRACE\(\s*@(.*?)\s*\)$|^@(.*)$/s) ?? [];
    if (EXTRACTED.test(key)) continue;
    if (value !== null && (value.length > LONGEST_VALUE || value === "NaN")) continue;
    const isNumber = value !== null && /^-?\d[-\d.e]*$/.test(value) && Number.isFinite(Number(value));
    if (value !== null && !isNumber && INEXACT.test(value)) continue;
    if (field) {
      const has = `@${inQuery(field)}:${value === null ? "*" : `=${isNumber ? value : quoted(value)}`}`;
      filters.q += ` ${value === null ? "NOT " : ""}${inTrace ? `TRACE(${has})` : has}`;
    } else if (value) {
      filters[key] = value;
    }
  }
  return filters;
}

/** @type {(key: string | null) => string} */
const keyText = (key) => (key === null ? "(none)" : clip(key) || "(empty)");

/** @type {(value: Measured) => string} */
function valueText(value) {
  if (value && typeof value === "object") return instant(value.start_time_unix_nano);
  if (typeof value !== "number") return value ?? "–";
  return value.toLocaleString("en", Math.abs(value) < 1 ? { maximumSignificantDigits: 4 } : {});
}

/**
 * @param {string[]} headings
 * @param {Table["rows"]} rows
 * @param {Route} route
 */
function table(headings, rows, route) {
  /** @type {(value: Measured, team: string) => Node} */
  const cell = (value, team) => {
    if (!value || typeof value !== "object")
      return make("td", { className: "number", title: String(value ?? "") }, valueText(value));
    const href = linkTo({ team, trace: value.trace_id, span: value.span_id }, route);
    return make("td", { className: "number" }, make("a", { href }, valueText(value)));
  };
  const keys = rows[0]?.by.length ?? 0;
  const head = headings.map((text, at) => make("th", { className: at < keys ? "" : "number" }, clip(text)));
  const body = rows.map(({ by, values }, rank) =>
    make(
      "tr",
      { className: rank < SERIES ? `series-${rank}` : "" },
      ...by.map((key) => make("td", { className: key ? "" : "faint" }, span("", keyText(key)))),
      ...values.map((value) => cell(value, by[headings.indexOf("@span.team")] ?? "")),
    ),
  );
  const whole = make("table", {}, make("thead", {}, make("tr", {}, ...head)), make("tbody", {}, ...body));
  return make("div", { className: "table", tabIndex: 0 }, whole);
}

/**
 * A line for each of the table's first rows.
 * @param {{by: (string | null)[], points: Table}[]} series each row's keys, and a table by time too that has them
 * @param {number} millis
 * @param {string} measure
 */
function overTime(series, millis, measure) {
  const lines = series.map(({ by, points }) => {
    const own = points.rows.filter((point) => point.by.every((key, at) => key === by[at]));
    const all = own.map(({ start_time_unix_nano = 0, values: [exact = null] }) => ({
      start: BigInt(start_time_unix_nano),
      value: Number(exact ?? NaN),
      text: valueText(exact),
    }));
    return { label: by.map(keyText).join(", ") || measure, points: all.filter(({ value }) => Number.isFinite(value)) };
  });
  const cut = series.some(({ points }) => isCut(points)) ? `, only its ${count(MAX_POINTS, "highest point")}` : "";
  return lineChart(lines, millis, clip(measure) + cut);
}
