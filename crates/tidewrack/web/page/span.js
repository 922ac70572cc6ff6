/** One span: its messages as a conversation, then its other attributes, events, links and resource. */

import { call, tracePath } from "./api.js";
import { attempt, button, clip, count, div, duration, instant, make, paged, span } from "./dom.js";
import { highlighted } from "./highlight.js";
import { conversations, readable } from "./messages.js";
import { linkTo } from "./route.js";

/**
 * The parts of OTLP JSON that are shown.
 * @typedef {{key?: string, value?: AnyValue}} KeyValue
 * @typedef {{arrayValue?: {values?: AnyValue[]}, kvlistValue?: {values?: KeyValue[]}}} AnyValue
 * @typedef {{attributes?: KeyValue[]}} Owner
 * @typedef {object} SpanParts
 * @property {string} [name]
 * @property {string} [startTimeUnixNano]
 * @property {string} [endTimeUnixNano]
 * @property {{code?: number, message?: string}} [status]
 * @property {(Owner & {name?: string, timeUnixNano?: string})[]} [events]
 * @property {(Owner & {traceId?: string, spanId?: string})[]} [links]
 * @typedef {Owner & SpanParts} Span
 * @typedef {{resourceSpans: {resource?: Owner, scopeSpans: {spans: Span[]}[]}[]}} Reply
 *
 * @typedef {{phrases: RegExp | null, raw: boolean}} Look
 */

/** A text starts out this long, in characters, and grows on request. */
const EXCERPT = 2000;
/** A longer value goes below its key instead of beside it. */
const SHORT_VALUE = 300;
const STATUS_ERROR = 2;

/**
 * @param {HTMLElement} place
 * @param {string} trace
 * @param {string} id
 * @param {RegExp | null} phrases
 * @param {AbortSignal} signal
 */
export function showSpan(place, trace, id, phrases, signal) {
  place.replaceChildren(div("faint", "Loading…"));
  attempt(place, signal, async () => {
    const reply = /** @type {Reply} */ (await call(tracePath(trace, id), signal));
    // Spans with one id and different start times are different spans, and all are shown.
    const spans = reply.resourceSpans.flatMap(({ resource = {}, scopeSpans }) =>
      scopeSpans.flatMap((scope) => scope.spans.map((one) => ({ one, resource }))),
    );
    /** @param {boolean} raw */
    const draw = (raw) => {
      const tools = div(
        "tools",
        make("code", {}, id),
        button(raw ? "Readable view" : "Raw view", () => draw(!raw)),
      );
      place.replaceChildren(
        tools,
        paged(spans, 5, ({ one, resource }) => spanView(one, resource, { phrases, raw })),
      );
    };
    draw(false);
    place.querySelector("mark")?.scrollIntoView({ block: "center" });
  });
}

/**
 * @param {Span} one
 * @param {Owner} resource
 * @param {Look} look
 */
function spanView(one, resource, look) {
  const start = BigInt(one.startTimeUnixNano ?? 0);
  const failed = one.status?.code === STATUS_ERROR;
  /** @type {<T>(title: string, items: T[] | undefined, render: (item: T) => Node) => Node | undefined} */
  const section = (title, items, render) =>
    items?.length ? div("", make("h2", {}, title), paged(items, 50, render)) : undefined;
  return div(
    "span",
    make(
      "h1",
      {},
      span("", highlighted(clip(one.name || "(no name)", 500), look.phrases)),
      " ",
      failed && span("badge", "error"),
    ),
    div("faint", `${instant(start)} UTC, ${duration(Number(BigInt(one.endTimeUnixNano ?? 0) - start))}`),
    one.status?.message && div(failed ? "error" : "", excerpt(one.status.message, look)),
    contents(one, "Attributes", look),
    section("Events", one.events, (event) => {
      const when = span("faint", ` +${duration(Number(BigInt(event.timeUnixNano ?? 0) - start))}`);
      return div("event", make("h3", {}, clip(event.name ?? ""), when), contents(event, "", look));
    }),
    section("Links", one.links, (link) => {
      const href = linkTo({ trace: link.traceId ?? "", span: link.spanId ?? "" });
      return div("event", make("a", { href }, clip(`${link.traceId} / ${link.spanId}`)), contents(link, "", look));
    }),
    contents(resource, "Resource", look),
  );
}

/**
 * @param {AnyValue} value
 * @returns {unknown}
 */
function plain(value = {}) {
  if (value.arrayValue) return (value.arrayValue.values ?? []).map(plain);
  if (value.kvlistValue) return Object.fromEntries((value.kvlistValue.values ?? []).map(attribute));
  return Object.values(value)[0] ?? null;
}

/** @type {(entry: KeyValue) => import("./messages.js").Attribute} */
const attribute = ({ key = "", value }) => [key, plain(value)];

/**
 * @param {Owner} owner
 * @param {string} title
 * @param {Look} look
 */
function contents(owner, title, look) {
  const attributes = (owner.attributes ?? []).map(attribute);
  const split = look.raw ? { conversations: [], others: attributes } : conversations(attributes);
  return div(
    "",
    paged(split.conversations, 20, ({ field, messages }) => {
      const heading = make("h2", {}, clip(field), span("faint", ` ${count(messages.length, "message")}`));
      return div(
        "conversation",
        heading,
        paged(messages, 200, (message) => bubble(message, look)),
      );
    }),
    title && split.others.length > 0 && make("h2", {}, title),
    paged(split.others, 200, ([key, value]) => {
      const text = !look.raw ? readable(value) : typeof value === "string" ? value : JSON.stringify(value);
      return div(
        text.length > SHORT_VALUE ? "attribute wide" : "attribute",
        span("field", clip(key)),
        excerpt(text, look),
      );
    }),
  );
}

/**
 * @param {import("./messages.js").Message} message
 * @param {Look} look
 */
function bubble({ role, parts }, look) {
  const kind = ["system", "user", "assistant", "tool"].includes(role) ? role : "";
  const body = paged(parts, 50, ({ label, text }) =>
    div(label && "part", label && span("field", clip(label)), excerpt(text, look)),
  );
  return div(`message ${kind}`, div("role", clip(role, 40)), body);
}

/**
 * A long text's start, or the part around its first match, with buttons for what lies before and after.
 * @param {string} text
 * @param {Look} look
 */
function excerpt(text, { phrases }) {
  const match = phrases && text.length > EXCERPT ? text.search(phrases) : 0;
  let from = match > EXCERPT * 0.75 ? match - EXCERPT / 4 : 0;
  let to = from + EXCERPT;
  const element = div("text");
  const draw = () => {
    const step = Math.min(4 * (to - from), 500000);
    /** @type {(left: number, where: string, grow: () => void) => Node | string} */
    const more = (left, where, grow) => (left > 0 ? button(`${count(left, "character")} ${where}`, grow) : "");
    element.replaceChildren(
      more(from, "before", () => {
        from = Math.max(0, from - step);
        draw();
      }),
      highlighted(text.slice(from, to), phrases),
      more(text.length - to, "more", () => {
        to += step;
        draw();
      }),
    );
  };
  draw();
  return element;
}
