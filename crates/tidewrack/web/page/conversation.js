/** A span's messages as the node reads them, with the marks of the values that they come from. */

import { call, tracePath } from "./api.js";
import { bubble, isOfTool, shownText } from "./bubble.js";
import { clip, count, div, make, paged, span } from "./dom.js";
import { excerpt, title } from "./excerpt.js";
import { parsed } from "./json.js";
import { asSent } from "./values.js";

/** @import { Entry } from "./bubble.js" */
/** @import { Marker, Quote } from "./marker.js" */
/** @import { Owner, Span } from "./span.js" */
/** @import { KeyValue } from "./values.js" */
/**
 * @typedef {{fields: string[], entries: Entry[]}} Side Each field stands for those below it too.
 * @typedef {{input: Side, output: Side}} Sides
 */

/** @type {(trace: string, id: string, start: string, signal: AbortSignal) => Promise<Sides>} */
export const messagesOf = async (trace, id, start, signal) =>
  /** @type {Sides} */ (await call(`${tracePath(trace, id)}/messages?start_time_unix_nano=${start}`, signal));

/**
 * Gives a function that says where a text stands in some attributes, if it is a whole value there, or a string or a structure in
 * its JSON. Equal texts are handed out in order.
 * @param {KeyValue[]} attributes
 * @param {string[]} texts all that will be asked for
 * @param {Marker} marker
 * @returns {(text: string) => Omit<Quote, "text"> | undefined}
 */
function placesIn(attributes, texts, marker) {
  /** @type {Map<string, Omit<Quote, "text">[]>} */
  const places = new Map(texts.map((text) => [text, []]));
  const lengths = new Set(texts.map((text) => text.length));
  for (const { value = {} } of attributes.some(({ value }) => marker.hasInside(value)) ? attributes : []) {
    const sent = asSent(value);
    const left = [parsed(sent)];
    for (let next = left.pop(); next; next = left.pop()) {
      const { start, end, text = sent.slice(start, end), elements, members } = next;
      const own = lengths.has(text.length) && places.get(text);
      if (own) own.push({ value, start, end });
      else for (const item of (elements ?? members ?? []).toReversed()) left.push(item);
    }
  }
  for (const own of places.values()) own.reverse();
  return (text) => places.get(text)?.pop();
}

/**
 * The conversation, the attributes that it comes from, and the texts in it that a person or a model wrote. Those attributes
 * may be folded away, unless one has a match that no message shows.
 * @param {Sides} sides
 * @param {Span} one
 * @param {Marker} marker
 */
export function conversation(sides, one, marker) {
  /** @type {Owner[]} */
  const owners = [one, ...(one.events ?? [])];
  const all = owners.flatMap(({ attributes = [] }) => attributes);
  /** @type {Set<KeyValue>} */
  const sources = new Set();
  /** @type {Quote[]} */
  const quotes = [];
  /** @type {(heading: string, side: Side) => Node | false} */
  const sideView = (heading, { fields, entries }) => {
    if (entries[0]?.kind === "unread") return div("faint", "This span is too large to be read as messages.");
    const own = all.filter(({ key = "" }) => fields.some((field) => key === field || key.startsWith(`${field}.`)));
    for (const attribute of own) sources.add(attribute);
    const placeOf = placesIn(
      own,
      entries.flatMap(({ name = "", text }) => [name, text]),
      marker,
    );
    const messages = entries.map((entry) => {
      const { name = "" } = entry;
      const body = { text: shownText(entry), ...placeOf(entry.text) };
      return { entry, name: { text: name, ...(name && placeOf(name)) }, body };
    });
    for (const { name, body } of messages) quotes.push(name, body);
    /** @param {(typeof messages)[number]} message */
    const render = ({ entry, name, body }) =>
      bubble(
        entry,
        [span("field", title(name.text, marker.marksInQuote(name)))],
        excerpt(body.text, marker.marksInQuote(body)),
      );
    return (
      entries.length > 0 &&
      div(
        "conversation",
        make("h2", {}, heading, span("faint", ` ${count(entries.length, "message")} from ${clip(fields.join(", "))}`)),
        paged(messages, 200, render, ({ name, body }) => [name, body].some((it) => marker.marksInQuote(it).length > 0)),
      )
    );
  };
  const element = div("", sideView("Input", sides.input), sideView("Output", sides.output));
  const byValue = Map.groupBy(quotes, ({ value }) => value);
  /** @param {KeyValue} attribute */
  const hidesMatch = ({ value = {} }) => marker.hasInside(value) && !marker.areAllIn(value, byValue.get(value) ?? []);
  const folded = new Set([...sources].filter((attribute) => !hidesMatch(attribute)));
  const said = [...sides.input.entries, ...sides.output.entries].filter((entry) => !isOfTool(entry));
  return { element, sources, folded, written: new Set(said.map(({ text }) => text)) };
}
