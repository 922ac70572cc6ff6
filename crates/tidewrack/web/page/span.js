/** One span: its messages as a conversation, then its other attributes, events, links and resource. */

import { call, search, tracePath } from "./api.js";
import { attempt, button, clip, count, div, duration, instant, make, paged, span } from "./dom.js";
import { highlighted } from "./highlight.js";
import { conversations, readable, readingWith } from "./messages.js";
import { linkTo } from "./route.js";

/**
 * The parts of OTLP JSON that are shown.
 * @typedef {{key?: string, value?: AnyValue}} KeyValue
 * @typedef {{arrayValue?: {values?: AnyValue[]}, kvlistValue?: {values?: KeyValue[]}}} Nested
 * @typedef {Nested & {stringValue?: string, intValue?: string, doubleValue?: number | string}} AnyValue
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
 * @typedef {{q: string, phrases: RegExp | null, rawPhrases: RegExp | null, compared: string[]}} Sought
 * @typedef {{phrases: RegExp | null, field: string | undefined, compared: string[], raw: boolean}} Look
 * `field` is where the node found a match.
 */

/** A text starts out this long, in characters, and grows on request. */
const EXCERPT = 2000;
/** A longer value goes below its key instead of beside it. */
const SHORT_VALUE = 300;
const STATUS_ERROR = 2;
/** Present in the tab's storage while the raw view is on. */
const RAW = "tidewrack-raw";

/**
 * @param {HTMLElement} place
 * @param {string} trace
 * @param {string} id
 * @param {Sought | null} sought
 * @param {AbortSignal} signal
 */
export function showSpan(place, trace, id, sought, signal) {
  place.replaceChildren(div("faint", "Loading…"));
  attempt(place, signal, async () => {
    // Only the node knows which fields an alias stands for.
    const found = sought && search({ q: sought.q, trace_id: trace, span_id: id, limit: 1 }, signal).catch(() => null);
    const reply = /** @type {Reply} */ (await call(tracePath(trace, id), signal));
    // Spans with one id and different start times are different spans, and all are shown.
    const spans = reply.resourceSpans.flatMap(({ resource = {}, scopeSpans }) =>
      scopeSpans.flatMap((scope) => scope.spans.map((one) => ({ one, resource }))),
    );
    const field = (await found)?.hits[0]?.snippets?.[0]?.field;
    signal.throwIfAborted();
    const draw = () => {
      const raw = sessionStorage.getItem(RAW) !== null;
      const phrases = (raw ? sought?.rawPhrases : sought?.phrases) ?? null;
      const look = { phrases, field, compared: sought?.compared ?? [], raw };
      const toggle = button(look.raw ? "Readable view" : "Raw view", () => {
        if (look.raw) sessionStorage.removeItem(RAW);
        else sessionStorage.setItem(RAW, "");
        draw();
      });
      place.replaceChildren(
        div("tools", make("code", {}, id), toggle),
        paged(spans, 5, ({ one, resource }) => spanView(one, resource, look)),
      );
      (place.querySelector(".sought mark") ?? place.querySelector("mark"))?.scrollIntoView({ block: "center" });
    };
    draw();
  });
}

/**
 * Whether the node's match is in this field, or in an entry of its key-value list.
 * @type {(key: string, look: Look) => boolean}
 */
const isSought = (key, { field }) => field !== undefined && (field === key || field.startsWith(`${key}.`));

/** @type {(key: string, text: () => string, look: Look) => boolean} */
const hasMatch = (key, text, look) =>
  isSought(key, look) && look.phrases !== null && readingWith(text(), look.phrases) !== undefined;

/** @type {(entry: KeyValue, look: Look) => boolean} */
const isCompared = ({ key = "", value }, look) =>
  look.compared.includes(key) && (value?.intValue ?? value?.doubleValue) !== undefined;

/** @type {(entry: KeyValue, look: Look) => boolean} */
const entryHasMatch = (entry, look) =>
  isCompared(entry, look) || hasMatch(entry.key ?? "", () => asSent(entry.value), look);

/**
 * @param {Span} one
 * @param {Owner} resource
 * @param {Look} look
 */
function spanView(one, resource, look) {
  const start = BigInt(one.startTimeUnixNano ?? 0);
  const failed = one.status?.code === STATUS_ERROR;
  /** @type {<T extends Owner & {name?: string}>(heading: string, items: T[] | undefined, render: (item: T) => Node) => Node | undefined} */
  const section = (heading, items, render) => {
    /** @param {Owner & {name?: string}} item */
    const isWanted = ({ name = "", attributes = [] }) =>
      hasMatch("event.name", () => name, look) || attributes.some((entry) => entryHasMatch(entry, look));
    return items?.length ? div("", make("h2", {}, heading), paged(items, 50, render, isWanted)) : undefined;
  };
  return div(
    "span",
    make("h1", {}, title("name", one.name || "(no name)", look), " ", failed && span("badge", "error")),
    div("faint", `${instant(start)} UTC, ${duration(Number(BigInt(one.endTimeUnixNano ?? 0) - start))}`),
    one.status?.message && div(failed ? "error" : "", excerpt("status.message", one.status.message, look)),
    contents(one, "Attributes", look),
    section("Events", one.events, (event) => {
      const when = span("faint", ` +${duration(Number(BigInt(event.timeUnixNano ?? 0) - start))}`);
      return div("event", make("h3", {}, title("event.name", event.name ?? "", look), when), contents(event, "", look));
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

/**
 * A string as it is, and any other value as JSON whose numbers keep their type and digits.
 * @param {AnyValue} value
 * @returns {string}
 */
function asSent(value = {}, isNested = false) {
  const { arrayValue, kvlistValue, intValue, doubleValue } = value;
  if (arrayValue) return `[${(arrayValue.values ?? []).map((item) => asSent(item, true)).join(",")}]`;
  /** @param {KeyValue} entry */
  const member = ({ key = "", value }) => `${JSON.stringify(key)}:${asSent(value, true)}`;
  if (kvlistValue) return `{${(kvlistValue.values ?? []).map(member).join(",")}}`;
  if (doubleValue !== undefined) return String(doubleValue).replace(/^-?\d+$/, "$&.0");
  return intValue ?? (isNested ? JSON.stringify(plain(value)) : String(plain(value)));
}

/** @type {(entry: KeyValue) => import("./messages.js").Attribute} */
const attribute = ({ key = "", value }) => [key, plain(value)];

/**
 * @param {Owner} owner
 * @param {string} heading
 * @param {Look} look
 */
function contents({ attributes = [] }, heading, look) {
  const split = look.raw ? undefined : conversations(attributes.map(attribute), look.phrases);
  const others = split ? split.others.flatMap((index) => attributes[index] ?? []) : attributes;
  return div(
    "",
    paged(
      split?.conversations ?? [],
      20,
      (conversation) => conversationView(conversation, look),
      ({ field }) => isSought(field, look),
    ),
    heading && others.length > 0 && make("h2", {}, heading),
    paged(
      others,
      200,
      (entry) => attributeView(entry, look),
      (entry) => entryHasMatch(entry, look),
    ),
  );
}

/**
 * @param {KeyValue} entry
 * @param {Look} look
 */
function attributeView({ key = "", value }, look) {
  let text = look.raw ? asSent(value) : readable(plain(value));
  // A match may lie in what opening the value up has left out, or behind escapes that it has left in.
  if (!look.raw && look.phrases && text.search(look.phrases) < 0)
    text = readingWith(text, look.phrases) ?? readingWith(asSent(value), look.phrases) ?? text;
  return div(
    text.length > SHORT_VALUE ? "attribute wide" : "attribute",
    span("field", clip(key)),
    isCompared({ key, ...(value && { value }) }, look) ? div("text", make("mark", {}, text)) : excerpt(key, text, look),
  );
}

/**
 * @param {import("./messages.js").Conversation} conversation
 * @param {Look} look
 */
function conversationView({ field, messages }, look) {
  /** @param {import("./messages.js").Part} part */
  const isWanted = (part) => hasMatch(part.field ?? field, () => `${part.label}\n${part.text}`, look);
  /** @param {import("./messages.js").Part} part */
  const partView = ({ label, text, field: own = field }) =>
    div(label && "part", label && span("field", title(own, label, look)), excerpt(own, text, look));
  /** @param {import("./messages.js").Message} message */
  const bubble = ({ role, parts }) => {
    const kind = ["system", "user", "assistant", "tool"].includes(role) ? role : "";
    return div(`message ${kind}`, div("role", title(field, role, look)), paged(parts, 50, partView, isWanted));
  };
  return div(
    "conversation",
    make("h2", {}, clip(field), span("faint", ` ${count(messages.length, "message")}`)),
    paged(messages, 200, bubble, ({ role, parts }) => hasMatch(field, () => role, look) || parts.some(isWanted)),
  );
}

/**
 * A name or label, which is seldom long.
 * @param {string} field
 * @param {string} text
 * @param {Look} look
 */
function title(field, text, look) {
  if (text.length > SHORT_VALUE) return excerpt(field, text, look);
  return span(isSought(field, look) ? "sought" : "", highlighted(text, look.phrases));
}

/**
 * A long text's start, or the part around its first match, with buttons for what lies before and after.
 * @param {string} field
 * @param {string} text
 * @param {Look} look
 */
function excerpt(field, text, look) {
  const { phrases } = look;
  const match = phrases && text.length > EXCERPT ? text.search(phrases) : 0;
  let from = match > EXCERPT * 0.75 ? match - EXCERPT / 4 : 0;
  let to = from + EXCERPT;
  const element = div(isSought(field, look) ? "text sought" : "text");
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
