/** Takes a query apart, as far as showing its matches needs. What matches has been decided by the node. */

const QUOTED = '"(?:\\\\.|[^"\\\\])*"';
/** A bracket; or perhaps a field and a sign, and then a pattern, a phrase or a word. */
const LEXEME = new RegExp(
  `[()]|(?:@(${QUOTED}|[^:\\s]+):([<>=]*))?(?:REGEX\\(\\s*(${QUOTED})\\s*\\)|(${QUOTED}|[^\\s()]+))`,
  "gs",
);

/**
 * @typedef {object} Parts What stands outside any NOT.
 * @property {string[]} phrases words and phrases outside any TRACE
 * @property {string[]} patterns those of REGEX, likewise
 * @property {string[]} compared the fields that are compared with a number, likewise
 * @property {string[]} conditions the queries inside TRACE, with THEN's two apart
 * @property {boolean} isOwn whether anything at all is asked of the span itself
 */

/**
 * @param {string} query
 * @returns {Parts}
 */
export function partsOf(query) {
  /** @type {Parts} */
  const parts = { phrases: [], patterns: [], compared: [], conditions: [], isOwn: false };
  /** @type {{isNegated: boolean, from?: number}[]} The open brackets. That of a TRACE has the start of its query. */
  const open = [];
  let [before, afterNot] = ["", false];
  for (const { 0: lexeme, 1: field, 2: sign, 3: pattern, 4: text = "", index } of query.matchAll(LEXEME)) {
    /** @type {boolean} */
    const isNegated = afterNot || open.at(-1)?.isNegated === true;
    const trace = open.find((bracket) => bracket.from !== undefined);
    if (lexeme === "(") open.push({ isNegated, ...(before === "TRACE" && { from: index + 1 }) });
    else if (trace && trace === open.at(-1) && (lexeme === ")" || lexeme === "THEN")) {
      if (!trace.isNegated) parts.conditions.push(query.slice(trace.from, index).trim());
      trace.from = index + lexeme.length;
    } else if (!trace && !/^(AND|OR|NOT|TRACE|\))$/.test(lexeme)) {
      parts.isOwn = true;
      if (!isNegated && pattern) parts.patterns.push(pattern.slice(1, -1).replaceAll('\\"', '"'));
      else if (!isNegated && !sign) parts.phrases.push(text);
      else if (!isNegated && field && /^[<>]/.test(sign ?? "") && /^-?\d/.test(text))
        parts.compared.push(field.replace(/^"(.*)"$/s, (_, name) => name.replace(/\\(["\\])/g, "$1")));
    }
    if (lexeme === ")") open.pop();
    [before, afterNot] = [lexeme, lexeme === "NOT" || (lexeme === "TRACE" && isNegated)];
  }
  return parts;
}
