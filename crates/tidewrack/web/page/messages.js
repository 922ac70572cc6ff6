/** Reads a span's attributes as conversations and as plain text, whichever convention wrote them. */

/**
 * @typedef {{verb?: string, label: string, text: string, field?: string}} Part The field is given if it is not the conversation's.
 * @typedef {{role: string, parts: Part[]}} Message
 * @typedef {{field: string, messages: Message[]}} Conversation
 * @typedef {[string, string]} Attribute a key, and its value as it was sent
 */

const MAX_DEPTH = 24;
/** Messages written one attribute at a time, by OpenInference and OpenLLMetry. */
const NUMBERED = /^(llm\.(?:in|out)put_messages|gen_ai\.(?:prompt|completion))\.(\d+)\.(?:message\.)?(.+)$/s;
// biome-ignore lint/suspicious/noControlCharactersInRegex: a colour code starts with ESC.
const COLOUR_CODE = /\x1b\[[0-9;:?]*[A-Za-z]/g;
const ESCAPE = /\\(u[0-9a-fA-F]{4}|["\\/nrt])/g;
/** The members that may hold the body of a message's part, or the input of a call. */
const BODIES = ["text", "content", "thinking", "response", "result"];
const INPUTS = ["arguments", "input", "args"];
const STARTS_LIKE_JSON = /^\s*(\{\s*"|\[\s*["[{])/;
/** In valid JSON: a string, with its colon if it is a key; a number; or a brace. */
const JSON_LEXEME = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|-?\d[\d.eE+-]*|[{}]/g;
/** Follows a key that an object would overwrite or move. It ends in a lone surrogate, which no recorded text has. */
const KEY_SUFFIX = /#\d+\udfff$/;

/**
 * @param {unknown} value
 * @returns {value is Record<string, unknown>}
 */
const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);

/**
 * The structure in a string of JSON; any other value as it is. Numbers stay as written, and all members in order.
 * @param {unknown} value
 * @returns {unknown}
 */
function parsed(value) {
  if (typeof value !== "string" || !STARTS_LIKE_JSON.test(value)) return value;
  /** @type {Set<string>[]} the keys of the open objects */
  const open = [];
  /** @type {(lexeme: string, string: string | undefined, colon: string | undefined, at: number) => string} */
  const keep = (lexeme, string, colon, at) => {
    if (lexeme === "{") open.push(new Set());
    else if (lexeme === "}") open.pop();
    else if (!string) return `"${lexeme}"`;
    else if (colon) {
      const key = JSON.parse(string);
      if (open.at(-1)?.has(key) || /^\d+$/.test(key)) return `${string.slice(0, -1)}#${at}\\udfff":`;
      open.at(-1)?.add(key);
    }
    return lexeme;
  };
  try {
    JSON.parse(value);
    return JSON.parse(value.replace(JSON_LEXEME, keep));
  } catch {
    return value;
  }
}

/** @type {(text: string) => string} */
const unescaped = (text) => text.replace(ESCAPE, (one) => JSON.parse(`"${one}"`));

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
    return (STARTS_LIKE_JSON.test(text) ? unescaped(text) : text).replace(COLOUR_CODE, "");
  }
  if (depth === MAX_DEPTH) return "… (nested deeper; see the raw view)";
  const lines = Object.entries(value).map(([unique, item]) => {
    const key = unique.replace(KEY_SUFFIX, "");
    const text = readable(item, depth + 1);
    const indented = text.replaceAll("\n", "\n  ");
    if (Array.isArray(value)) return `- ${indented}`;
    return text.includes("\n") || (item && typeof item === "object") ? `${key}:\n  ${indented}` : `${key}: ${text}`;
  });
  return lines.join("\n") || JSON.stringify(value);
}

/** @type {(value: unknown) => boolean} */
const isPresent = (value) => value !== undefined && value !== null && value !== "";

/**
 * Every member that has no place of its own, under its name.
 * @param {Record<string, unknown>} members
 * @param {(string | undefined)[]} placed
 * @returns {Part[]}
 */
const remaining = (members, ...placed) =>
  Object.entries(members)
    .filter(([name, value]) => !placed.includes(name) && isPresent(value))
    .map(([label, value]) => ({ label: label.replace(KEY_SUFFIX, ""), text: readable(value) }));

/**
 * @param {unknown} part
 * @returns {Part[]}
 */
function partsOf(part) {
  if (!isObject(part)) return [{ label: "", text: readable(part) }];
  if (isObject(part.function))
    return [...partsOf(part.function), ...remaining(part, "function", part.type === "function" ? "type" : undefined)];
  const [name, input, body] = [["name", "toolName"], INPUTS, BODIES].map((keys) =>
    keys.find((key) => isPresent(part[key])),
  );
  if (name && input)
    return [
      { verb: "calls ", label: readable(part[name]), text: readable(part[input]) },
      ...remaining(part, name, input, "type"),
    ];
  if (!body) return remaining(part);
  const type = typeof part.type === "string" ? part.type : undefined;
  const label = type && type !== "text" ? type.replaceAll(/[_-]/g, " ") : "";
  return [{ label, text: readable(part[body]) }, ...remaining(part, body, type && "type")];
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
  return list.map(({ role, parts, content, tool_calls, function_call, ...rest }) => ({
    role: String(role),
    parts: [
      ...[parts, content, tool_calls, function_call].flat().filter(isPresent).flatMap(partsOf),
      ...remaining(rest),
    ],
  }));
}

/**
 * Splits attributes into conversations, inputs before outputs, and the indexes of those to be shown by themselves.
 * @param {Attribute[]} attributes
 * @param {(field: string, shown: Message[]) => boolean} hidesMatch
 */
export function conversations(attributes, hidesMatch) {
  /** @type {Conversation[]} */
  const found = [];
  /** @type {Map<string, Map<number, Message>>} */
  const numbered = new Map();
  /** @type {number[]} */
  const others = [];
  for (const [index, [field, value]] of attributes.entries()) {
    const [, list, number, name] = field.match(NUMBERED) ?? [];
    if (list && name) {
      const messages = numbered.get(list) ?? new Map();
      const message = messages.get(Number(number)) ?? { role: "", parts: [] };
      numbered.set(list, messages.set(Number(number), message));
      const label = name.replace(/^content$|^contents\..*\.text$|tool_call\.function\./, "");
      const isRole = name === "role" && !message.role;
      const piece = isRole
        ? { role: readable(value), parts: [] }
        : { role: "", parts: [{ label, text: readable(value), field }] };
      message.role += piece.role;
      message.parts.push(...piece.parts);
      if (hidesMatch(field, [piece])) others.push(index);
      continue;
    }
    const isSystem = field === "gen_ai.system_instructions";
    const messages = messagesIn(isSystem ? { role: "system", parts: parsed(value) } : value);
    if (messages) found.push({ field, messages });
    // A request or reply has more in it than its messages.
    const hasMore = /^\s*\{/.test(value);
    if (!messages || hasMore || hidesMatch(field, messages)) others.push(index);
  }
  for (const [field, messages] of numbered) {
    found.push({ field, messages: [...messages].sort((a, b) => a[0] - b[0]).map(([, message]) => message) });
  }
  /** @param {Conversation} conversation */
  const rank = ({ field }) => (/system/.test(field) ? 0 : /output|completion|response/.test(field) ? 2 : 1);
  return { conversations: found.sort((a, b) => rank(a) - rank(b)), others };
}
