/** Reads a span's attributes as conversations, whichever convention wrote them. */

import { parsed, readable } from "./json.js";
import { asSent } from "./values.js";

/** @import { Json } from "./json.js" */
/** @import { AnyValue, KeyValue } from "./values.js" */

/**
 * @typedef {{text: string, value?: AnyValue, start?: number, end?: number}} Quote A text to show. If it was made from an
 *   attribute's value, it has that, and the range of it as it was sent.
 * @typedef {{verb?: string, label: Quote, body: Quote}} Part
 * @typedef {{role: Quote, parts: Part[]}} Message
 * @typedef {{field: string, messages: Message[]}} Conversation
 * @typedef {(from: Json, text?: string) => Quote} Quoter
 */

/** Messages written one attribute at a time, by OpenInference and OpenLLMetry. */
const NUMBERED = /^(llm\.(?:in|out)put_messages|gen_ai\.(?:prompt|completion))\.(\d+)\.(?:message\.)?(.+)$/s;
/** The members that may hold the body of a message's part, or the input of a call. */
const BODIES = ["text", "content", "thinking", "response", "result"];
const INPUTS = ["arguments", "input", "args"];
/** Those that hold a message's parts. */
const CONTENTS = ["parts", "content", "tool_calls", "function_call"];
const NOTHING = { text: "" };

/** @type {(object: Json, name: string) => Json | undefined} */
const member = ({ members }, name) => members?.find(({ key }) => key?.text === name);

/**
 * @param {Json | undefined} value
 * @returns {value is Json}
 */
const isPresent = (value) => Boolean(value?.text || value?.elements || value?.members);

/**
 * Every member that has no place of its own, under its name.
 * @type {(object: Json, quote: Quoter, ...placed: (Json | undefined)[]) => Part[]}
 */
const remaining = ({ members = [] }, quote, ...placed) =>
  members
    .filter((one) => !placed.includes(one) && isPresent(one))
    .map((one) => ({ label: one.key ? quote(one.key, one.key.text) : NOTHING, body: quote(one) }));

/** @type {(part: Json, quote: Quoter) => Part[]} */
function partsOf(part, quote) {
  if (!part.members) return [{ label: NOTHING, body: quote(part) }];
  const [type, inner] = [member(part, "type"), member(part, "function")];
  if (inner?.members)
    return [...partsOf(inner, quote), ...remaining(part, quote, inner, type?.text === "function" ? type : undefined)];
  const [name, input, body] = [["name", "toolName"], INPUTS, BODIES].map((keys) =>
    keys.map((key) => member(part, key)).find(isPresent),
  );
  if (name && input)
    return [{ verb: "calls ", label: quote(name), body: quote(input) }, ...remaining(part, quote, name, input, type)];
  if (!body) return remaining(part, quote);
  const label = type?.text && type.text !== "text" ? quote(type, type.text.replaceAll(/[_-]/g, " ")) : NOTHING;
  return [{ label, body: quote(body) }, ...remaining(part, quote, body, type?.text ? type : undefined)];
}

/** @type {(content: Json | undefined, quote: Quoter) => Part[]} */
const partsIn = (content, quote) =>
  (content?.elements ?? [content]).filter(isPresent).flatMap((part) => partsOf(part, quote));

/**
 * The messages in a value, if it is a message, a list of them, or a request that holds such a list.
 * @type {(value: Json, quote: Quoter) => Message[] | undefined}
 */
function messagesIn(value, quote) {
  const held = [member(value, "messages")].find(isPresent) ?? value;
  /** @type {Message[]} */
  const messages = [];
  for (const message of held.elements ?? [held]) {
    const [role, contents] = [member(message, "role"), CONTENTS.map((name) => member(message, name))];
    if (role?.text === undefined) return;
    const parts = contents.flatMap((content) => partsIn(content, quote));
    messages.push({ role: quote(role, role.text), parts: [...parts, ...remaining(message, quote, role, ...contents)] });
  }
  return messages.length ? messages : undefined;
}

/**
 * Splits attributes into conversations, inputs before outputs, and those to be shown by themselves.
 * @param {KeyValue[]} attributes
 * @param {(attribute: KeyValue, shown: Message[]) => boolean} hidesMatch
 */
export function conversations(attributes, hidesMatch) {
  /** @type {Conversation[]} */
  const found = [];
  /** @type {Map<string, Map<number, Message>>} */
  const numbered = new Map();
  /** @type {KeyValue[]} */
  const others = [];
  for (const attribute of attributes) {
    const { key: field = "", value = {} } = attribute;
    const sent = asSent(value);
    /** @type {Quoter} */
    const quote = (from, text = readable(from)) => ({ text, value, start: from.start, end: from.end });
    const [, list, number, name] = field.match(NUMBERED) ?? [];
    if (list && name) {
      const messages = numbered.get(list) ?? new Map();
      const message = messages.get(Number(number)) ?? { role: NOTHING, parts: [] };
      numbered.set(list, messages.set(Number(number), message));
      const label = { text: name.replace(/^content$|^contents\..*\.text$|tool_call\.function\./, "") };
      const body = quote({ start: 0, end: sent.length, text: sent });
      if (name === "role" && !message.role.text) message.role = body;
      else message.parts.push({ label, body });
      if (hidesMatch(attribute, [{ role: body, parts: [] }])) others.push(attribute);
      continue;
    }
    const messages =
      field === "gen_ai.system_instructions"
        ? [{ role: { text: "system" }, parts: partsIn(parsed(sent), quote) }]
        : messagesIn(parsed(sent), quote);
    if (messages) found.push({ field, messages });
    // A request or reply has more in it than its messages.
    const hasMore = /^\s*\{/.test(sent);
    if (!messages || hasMore || hidesMatch(attribute, messages)) others.push(attribute);
  }
  for (const [field, messages] of numbered) {
    found.push({ field, messages: [...messages].sort((a, b) => a[0] - b[0]).map(([, message]) => message) });
  }
  /** @param {Conversation} conversation */
  const rank = ({ field }) => (/system/.test(field) ? 0 : /output|completion|response/.test(field) ? 2 : 1);
  return { conversations: found.sort((a, b) => rank(a) - rank(b)), others };
}
