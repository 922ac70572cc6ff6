/** Reads a span's attributes as conversations, whichever convention wrote them. */

import { parsed, readable } from "./json.js";
import { asSent } from "./values.js";

/** @import { Json } from "./json.js" */
/** @import { AnyValue, KeyValue } from "./values.js" */

/**
 * @typedef {{text: string, value?: AnyValue, start?: number, end?: number}} Quote A text to show. If it was made from an
 *   attribute's value, it has that, and the range of it as it was sent.
 * @typedef {{verb?: string, label: Quote, body: Quote, isEmpty?: boolean}} Part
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
const ROLES = ["system", "developer", "user", "human", "assistant", "ai", "model", "tool", "function"];
/** The types that say no more than that a part is a call. */
const CALL = /^(function|(function|tool)[-_]?(call|use))$/;
/** Fields with nothing but what a user, a model or a tool wrote. No JSON there is a conversation. */
const WRITTEN =
  /^(content|final_result|ai\.response\.(text|object)|ai\.toolCall\..*|(gen_ai\.|gcp\.vertex\.agent\.)?tool[._].*)$/;
/** The keys that may say that a span is a tool's, and their words for that. */
const KINDS = /^(gen_ai\.operation\.name|ai\.operationId|mlflow\.spanType|\w+\.(span\.kind|observation\.type))$/;
const TOOL = /^"?(tool|execute_tool|ai\.toolCall)"?$/i;
/** The fields in which an event or a log record has one message. */
const MESSAGE = /^(body|message|gen_ai\.event\.content)$/;
const NOTHING = { text: "" };

/** @type {(object: Json, name: string) => Json | undefined} */
const member = ({ members }, name) => members?.find(({ key }) => key?.text === name);

/**
 * @param {Json | undefined} value
 * @returns {value is Json}
 */
const isPresent = (value) => Boolean(value?.text || (value?.elements ?? value?.members)?.length);

/** @type {(value: Json, quote: Quoter) => Part} */
const asItIs = (value, quote) => ({
  label: value.key ? quote(value.key, value.key.text) : NOTHING,
  body: quote(value, value.text === "" ? '""' : undefined),
  isEmpty: !isPresent(value),
});

/**
 * Every member that has no place of its own, under its name.
 * @type {(object: Json, quote: Quoter, ...placed: (Json | undefined)[]) => Part[]}
 */
const remaining = ({ members = [] }, quote, ...placed) =>
  members.filter((one) => !placed.includes(one)).map((one) => asItIs(one, quote));

/** @type {(part: Json, quote: Quoter, isAmongCalls: boolean) => Part[]} */
function partsOf(part, quote, isAmongCalls) {
  const [type, inner, name, input, body] = [["type"], ["function"], ["name", "toolName"], INPUTS, BODIES].map((keys) =>
    keys.map((key) => member(part, key)).find((one) => isPresent(one) || (keys === INPUTS && one)),
  );
  const kind = type?.text ?? "";
  const isCall = isAmongCalls || /function|call|use$/.test(kind);
  const implied = CALL.test(kind) ? type : undefined;
  if (isCall && inner?.members) return [...partsOf(inner, quote, true), ...remaining(part, quote, inner, implied)];
  if (isCall && name && input)
    return [
      { verb: "calls ", label: quote(name), body: quote(input) },
      ...remaining(part, quote, name, input, implied),
    ];
  if (!body) return [{ ...asItIs(part, quote), label: NOTHING }];
  if (!type || !kind) {
    const own = asItIs(body, quote);
    return [
      /^(text|content)$/.test(own.label.text) ? { ...own, label: NOTHING } : own,
      ...remaining(part, quote, body),
    ];
  }
  const label = kind === "text" ? NOTHING : quote(type, kind.replaceAll(/[_-]/g, " "));
  return [{ label, body: quote(body) }, ...remaining(part, quote, body, type)];
}

/** @type {(content: Json, quote: Quoter) => Part[]} */
const partsIn = (content, quote) =>
  (content.elements ?? [content]).flatMap((part) => partsOf(part, quote, /call/.test(content.key?.text ?? "")));

/**
 * The messages in a value, if it is a message, a list of them, or a request that holds such a list. Rows of a table and
 * elements of a web page have roles too, so one must have contents, and a role of a chat unless they are called messages.
 * @type {(value: Json, field: string, quote: Quoter) => Message[] | undefined}
 */
function messagesIn(value, field, quote) {
  const held = [member(value, "messages")].find(isPresent) ?? value;
  const areNamed = held !== value || /messages$/.test(field);
  /** @type {Message[]} */
  const messages = [];
  let isChat = false;
  for (const message of held.elements ?? [held]) {
    const [role, known] = [member(message, "role"), CONTENTS.map((name) => member(message, name))];
    if (!role?.text) return;
    isChat ||= known.some(Boolean) && (areNamed || ROLES.includes(role.text.toLowerCase()));
    const contents = known.filter(isPresent);
    const parts = contents.flatMap((content) => partsIn(content, quote));
    messages.push({ role: quote(role, role.text), parts: [...parts, ...remaining(message, quote, role, ...contents)] });
  }
  return isChat ? messages : undefined;
}

/**
 * Gives a test of whether an attribute's text is someone's own, and not an SDK's record of messages.
 * @type {(attributes: KeyValue[]) => (field: string, value: AnyValue) => boolean}
 */
function writtenAmong(attributes) {
  const all = new Map(attributes.map(({ key = "", value }) => [key, value?.stringValue ?? ""]));
  const isTool =
    [...all].some(([key, text]) => KINDS.test(key) && TOOL.test(text)) ||
    all.get("logfire.msg_template") === "Function: {name}";
  return (field, { stringValue }) =>
    isTool ||
    WRITTEN.test(field) ||
    (MESSAGE.test(field) && /^\s*\[/.test(stringValue ?? "")) ||
    all.get(field.replace(/\.value$/, ".mime_type")) === "text/plain";
}

/**
 * Splits attributes into conversations, inputs before outputs, and those to be shown by themselves.
 * @param {KeyValue[]} attributes
 * @param {(attribute: KeyValue, shown: Message[]) => boolean} hidesMatch
 */
export function conversations(attributes, hidesMatch) {
  const isWritten = writtenAmong(attributes);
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
    if (isWritten(field, value)) {
      others.push(attribute);
      continue;
    }
    const messages =
      field === "gen_ai.system_instructions"
        ? [{ role: { text: "system" }, parts: partsIn(parsed(sent), quote) }]
        : messagesIn(parsed(sent), field, quote);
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
