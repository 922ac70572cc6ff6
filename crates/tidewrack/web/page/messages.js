/** Reads a span's attributes as conversations and as plain text, whichever convention wrote them. */

/**
 * @typedef {{label: string, text: string}} Part
 * @typedef {{role: string, parts: Part[]}} Message
 * @typedef {{field: string, messages: Message[]}} Conversation
 * @typedef {[string, unknown]} Attribute
 */

const MAX_DEPTH = 24;
/** Messages written one attribute at a time, by OpenInference and OpenLLMetry. */
const NUMBERED = /^(llm\.(?:in|out)put_messages|gen_ai\.(?:prompt|completion))\.(\d+)\.(?:message\.)?(.+)$/s;
// biome-ignore lint/suspicious/noControlCharactersInRegex: a colour code starts with ESC.
const COLOUR_CODE = /\x1b\[[0-9;:?]*[A-Za-z]/g;
const STARTS_LIKE_JSON = /^\s*(\{\s*"|\[\s*["[{])/;

/**
 * @param {unknown} value
 * @returns {value is Record<string, unknown>}
 */
const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);

/**
 * The structure in a string of JSON; any other value as it is. Long numbers stay as written, or ids would be rounded.
 * @param {unknown} value
 * @returns {unknown}
 */
function parsed(value) {
  if (typeof value !== "string" || !STARTS_LIKE_JSON.test(value)) return value;
  /** @type {(key: string, item: unknown, context?: {source?: string}) => unknown} */
  const keepDigits = (_, item, context) => (typeof item === "number" ? (context?.source ?? item) : item);
  try {
    return JSON.parse(value, /\d{16}/.test(value) ? keepDigits : undefined);
  } catch {
    return value;
  }
}

/**
 * A value as indented text, with nested JSON opened up and escapes decoded, also in JSON that was cut short.
 * @param {unknown} raw
 * @param {number} depth
 * @returns {string}
 */
export function readable(raw, depth = 0) {
  const value = parsed(raw);
  if (typeof value !== "object" || value === null) {
    const text = String(value);
    const escapes = /\\(u[0-9a-fA-F]{4}|["\\/nrt])/g;
    return (STARTS_LIKE_JSON.test(text) ? text.replace(escapes, (one) => JSON.parse(`"${one}"`)) : text).replace(
      COLOUR_CODE,
      "",
    );
  }
  if (depth === MAX_DEPTH) return "… (nested deeper; see the raw view)";
  const lines = Object.entries(value).map(([key, item]) => {
    const text = readable(item, depth + 1);
    const indented = text.replaceAll("\n", "\n  ");
    if (Array.isArray(value)) return `- ${indented}`;
    return text.includes("\n") || (item && typeof item === "object") ? `${key}:\n  ${indented}` : `${key}: ${text}`;
  });
  return lines.join("\n") || JSON.stringify(value);
}

/**
 * @param {unknown} part
 * @returns {Part}
 */
function partOf(part) {
  if (!isObject(part)) return { label: "", text: readable(part) };
  const { type, ...rest } = isObject(part.function) ? part.function : part;
  const name = rest.name ?? rest.toolName;
  const input = rest.arguments ?? rest.input ?? rest.args;
  if (name && input !== undefined) return { label: `calls ${readable(name)}`, text: readable(input) };
  const body = rest.text ?? rest.content ?? rest.thinking ?? rest.response ?? rest.result ?? rest;
  return {
    label: typeof type === "string" && type !== "text" ? type.replaceAll(/[_-]/g, " ") : "",
    text: readable(body),
  };
}

/**
 * The messages in a value, if it is a message, a list of them, or a request that holds such a list.
 * @param {unknown} raw
 * @returns {Message[] | undefined}
 */
function messagesIn(raw) {
  const value = parsed(raw);
  const list = [isObject(value) ? (value.messages ?? value) : value].flat();
  if (!list.length || !list.every(isObject) || !list.every((item) => typeof item.role === "string")) return;
  return list.map(({ role, ...rest }) => {
    const parts = [rest.parts, rest.content, rest.tool_calls]
      .flat()
      .filter((part) => part !== undefined && part !== null && part !== "");
    return { role: String(role), parts: (parts.length ? parts : [rest]).map(partOf) };
  });
}

/**
 * Splits attributes into conversations, inputs before outputs, and all the rest.
 * @param {Attribute[]} attributes
 */
export function conversations(attributes) {
  /** @type {Conversation[]} */
  const found = [];
  /** @type {Map<string, Map<number, Message>>} */
  const numbered = new Map();
  /** @type {Attribute[]} */
  const others = [];
  for (const [field, value] of attributes) {
    const [, list, number, name] = field.match(NUMBERED) ?? [];
    if (list && name) {
      const messages = numbered.get(list) ?? new Map();
      const message = messages.get(Number(number)) ?? { role: "", parts: [] };
      numbered.set(list, messages.set(Number(number), message));
      const label = name.replace(/^content$|^contents\..*\.text$|tool_call\.function\./, "");
      if (name === "role") message.role = readable(value);
      else message.parts.push({ label, text: readable(value) });
      continue;
    }
    const isSystem = field === "gen_ai.system_instructions";
    const messages = messagesIn(isSystem ? { role: "system", parts: parsed(value) } : value);
    if (messages) found.push({ field, messages });
    // A request or reply has more in it than its messages.
    if (!messages || /^\s*\{/.test(typeof value === "string" ? value : "") || isObject(value))
      others.push([field, value]);
  }
  for (const [field, messages] of numbered) {
    found.push({ field, messages: [...messages].sort((a, b) => a[0] - b[0]).map(([, message]) => message) });
  }
  /** @param {Conversation} conversation */
  const rank = ({ field }) => (/system/.test(field) ? 0 : /output|completion|response/.test(field) ? 2 : 1);
  return { conversations: found.sort((a, b) => rank(a) - rank(b)), others };
}
