/** One span: its messages as a conversation, then its other attributes, events, links and resource. */

import { call, matchesIn, tracePath } from "./api.js";
import { conversation, messagesOf } from "./conversation.js";
import { attempt, button, clip, count, div, duration, failure, instant, make, paged, span } from "./dom.js";
import { bringIntoSight, excerpt, SHORT_VALUE, title } from "./excerpt.js";
import { Marker } from "./marker.js";
import { linkTo } from "./route.js";
import { marked, rawPieces, readablePieces } from "./values.js";

/** @import { Sides } from "./conversation.js" */
/** @import { Mark } from "./marks.js" */
/** @import { KeyValue } from "./values.js" */

/**
 * The parts of OTLP JSON that are shown.
 * @typedef {{attributes?: KeyValue[]}} Owner
 * @typedef {object} SpanParts
 * @property {string} [name]
 * @property {string} [startTimeUnixNano]
 * @property {string} [endTimeUnixNano]
 * @property {{code?: number, message?: string}} [status]
 * @property {(Owner & {name?: string, timeUnixNano?: string})[]} [events]
 * @property {(Owner & {traceId?: string, spanId?: string})[]} [links]
 * @typedef {Owner & SpanParts} Span
 * @typedef {Owner & {name?: string, version?: string}} Scope
 * @typedef {{resourceSpans: {resource?: Owner, scopeSpans: {scope?: Scope, spans: Span[]}[]}[]}} Reply
 *
 * @typedef {object} Look
 * @property {Marker} marker
 * @property {boolean} raw
 * @property {ReturnType<typeof conversation>} [messages]
 */

/** How many spans with one id are shown at once. */
const COPIES = 5;
const STATUS_ERROR = 2;
/** Present in the tab's storage while the raw view is on. */
const RAW = "tidewrack-raw";

/**
 * @param {HTMLElement} place
 * @param {string} trace
 * @param {string} id
 * @param {(id: string, start: string) => string[]} queriesOf what the span matched
 * @param {AbortSignal} signal
 */
export function showSpan(place, trace, id, queriesOf, signal) {
  place.replaceChildren(div("tools", "Loading…"));
  const noteScroll = () => place.classList.toggle("scrolled", place.scrollTop > 0);
  place.onscroll = noteScroll;
  attempt(place, signal, async () => {
    const reply = /** @type {Reply} */ (await call(tracePath(trace, id), signal));
    // Spans with one id and different start times are different spans, and all are shown.
    const copies = reply.resourceSpans.flatMap(({ resource = {}, scopeSpans }) =>
      scopeSpans.flatMap(({ scope = {}, spans }) => spans.map((one) => ({ one, resource, scope }))),
    );
    /** @type {HTMLElement | undefined} */
    let unmarked;
    let isCut = false;
    /** @type {((typeof copies)[number] & {marker: Marker, sides?: Sides | Error})[]} */
    const spans = [];
    for (const copy of copies) {
      const key = { trace_id: trace, span_id: id, start_time_unix_nano: copy.one.startTimeUnixNano ?? "0" };
      const asked = queriesOf(id, key.start_time_unix_nano).map((q) => matchesIn(key, { q }, signal));
      const lists = await Promise.all(asked).catch((error) => {
        unmarked = failure(new Error(`Its matches can't be marked: ${error.message}`));
        return [];
      });
      isCut ||= lists.some((list) => list.is_cut);
      const matches = lists.flatMap((list) => list.matches);
      spans.push({ ...copy, marker: new Marker(matches, copy.one, copy.resource) });
    }
    /** @param {(typeof spans)[number]} copy */
    const read = async (copy) => {
      copy.sides ??= await messagesOf(trace, id, copy.one.startTimeUnixNano ?? "0", signal).catch((error) => error);
    };
    /** @type {(copy: (typeof spans)[number], raw: boolean) => Node} */
    const copyView = (copy, raw) => {
      if (raw || copy.sides) return spanView(copy, raw ? undefined : copy.sides, { marker: copy.marker, raw });
      const waiting = div("span", "Loading…");
      read(copy).then(() => waiting.replaceWith(copyView(copy, raw)));
      return waiting;
    };
    await Promise.all(spans.slice(0, COPIES).map(read));
    signal.throwIfAborted();
    const draw = () => {
      const raw = sessionStorage.getItem(RAW) !== null;
      const toggle = button(raw ? "Readable view" : "Raw view", () => {
        if (raw) sessionStorage.removeItem(RAW);
        else sessionStorage.setItem(RAW, "");
        draw().focus({ preventScroll: true });
      });
      const name = span("title", clip(copies[0]?.one.name || "(no name)"));
      place.replaceChildren(
        div("tools", name, isCut && span("", "Only the first matches are marked."), make("code", {}, id), toggle),
        unmarked ?? "",
        paged(spans, COPIES, (copy) => copyView(copy, raw)),
      );
      bringIntoSight(place.querySelector("mark"));
      noteScroll();
      return toggle;
    };
    draw();
  });
}

/** @type {(entry: KeyValue, look: Look) => {text: string, marks: Mark[]}} */
function shownValue(entry, { marker, raw, messages }) {
  const { value = {} } = entry;
  const isAsSent = raw || messages?.sources.has(entry);
  return marked(isAsSent ? rawPieces(value) : readablePieces(value, marker, messages?.written), marker);
}

/** @type {(entry: KeyValue, look: Look) => boolean} */
const entryHasMatch = (entry, look) => look.marker.hasInside(entry.value) && shownValue(entry, look).marks.length > 0;

/**
 * @param {{one: Span, resource: Owner, scope: Scope}} copy
 * @param {Sides | Error | undefined} sides
 * @param {Look} plain
 */
function spanView({ one, resource, scope }, sides, plain) {
  const messages = sides && !(sides instanceof Error) ? conversation(sides, one, plain.marker) : undefined;
  const look = { ...plain, messages };
  const start = BigInt(one.startTimeUnixNano ?? 0);
  const failed = one.status?.code === STATUS_ERROR;
  /** @type {<T extends Owner & {name?: string}>(heading: string, items: T[] | undefined, render: (item: T) => Node) => Node | undefined} */
  const section = (heading, items, render) => {
    /** @param {Owner} item */
    const isWanted = (item) =>
      look.marker.has(item) ||
      (item.attributes ?? []).some((entry) => !messages?.folded.has(entry) && entryHasMatch(entry, look));
    return items?.length ? div("", make("h2", {}, heading), paged(items, 50, render, isWanted)) : undefined;
  };
  /** @type {(text: string, holder: object) => [string, Mark[]]} */
  const withMarks = (text, holder) => [text, look.marker.marks(text, holder)];
  return div(
    "span",
    make("h1", {}, title(...withMarks(one.name || "(no name)", one)), " ", failed && span("badge", "error")),
    div("faint", `${instant(start)} UTC, ${duration(Number(BigInt(one.endTimeUnixNano ?? 0) - start))}`),
    one.status?.message && div(failed ? "error" : "", excerpt(...withMarks(one.status.message, one.status))),
    sides instanceof Error && failure(new Error(`Its messages can't be read: ${sides.message}`)),
    messages?.element,
    contents(one, "Attributes", look),
    section("Events", one.events, (event) => {
      const when = span("faint", ` +${duration(Number(BigInt(event.timeUnixNano ?? 0) - start))}`);
      return div(
        "event",
        make("h3", {}, title(...withMarks(event.name ?? "", event)), when),
        contents(event, "", look),
      );
    }),
    section("Links", one.links, (link) => {
      const href = linkTo({ trace: link.traceId ?? "", span: link.spanId ?? "" });
      return div("event", make("a", { href }, clip(`${link.traceId} / ${link.spanId}`)), contents(link, "", look));
    }),
    contents(resource, "Resource", look),
    look.raw && scopeView(scope),
  );
}

/**
 * Searches don't look at a scope, so nothing in it is marked.
 * @param {Scope} scope
 */
function scopeView({ name, version, attributes = [] }) {
  const own = Object.entries({ name, version }).flatMap(([key, stringValue]) =>
    stringValue ? { key, value: { stringValue } } : [],
  );
  return contents({ attributes: [...own, ...attributes] }, "Scope", { marker: new Marker([]), raw: true });
}

/**
 * @param {Owner} owner
 * @param {string} heading
 * @param {Look} look
 */
function contents({ attributes = [] }, heading, look) {
  /** @param {KeyValue[]} entries */
  const list = (entries) =>
    paged(
      entries,
      200,
      (entry) => attributeView(entry, look),
      (entry) => entryHasMatch(entry, look),
    );
  const { folded = [], others = [] } = Object.groupBy(attributes, (entry) =>
    look.messages?.folded.has(entry) ? "folded" : "others",
  );
  const fold = make(
    "details",
    {},
    make("summary", {}, `${count(folded.length, "attribute")} with the messages, as sent`),
  );
  fold.addEventListener("toggle", () => fold.append(list(folded)), { once: true });
  return div("", heading && attributes.length > 0 && make("h2", {}, heading), folded.length > 0 && fold, list(others));
}

/**
 * @param {KeyValue} entry
 * @param {Look} look
 */
function attributeView(entry, look) {
  const { text, marks } = shownValue(entry, look);
  const key = entry.key ?? "";
  return div(
    text.length > SHORT_VALUE ? "attribute wide" : "attribute",
    span("field", look.raw ? title(key, []) : clip(key)),
    excerpt(text, marks),
  );
}
