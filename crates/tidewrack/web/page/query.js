/** Takes a query apart, as far as showing its matches needs. What matches has been decided by the node. */

const QUOTED = '"(?:\\\\.|[^"\\\\])*"';
const SPACE = "\\p{White_Space}\\x1c-\\x1f";
const OPERAND = `[“”„][^“”]*[“”]|[^${SPACE}"()]+|${QUOTED}`;
/** As in the node's `lex.rs`: a bracket; or perhaps a field and a sign, and then a pattern, a phrase or a word. */
const LEXEME = new RegExp(
  `[()]|TRACE\\(|(?:@(${QUOTED}|[^:${SPACE}"()]+):(?:[<>]=?|=)?)?` +
    `(?:REGEX\\([${SPACE}]*(${QUOTED})[${SPACE}]*\\)|(${OPERAND}))`,
  "gsu",
);

/**
 * @typedef {string[]} Condition The query inside a TRACE, or the two on either side of its THEN.
 *
 * @typedef {object} Parts What stands outside any NOT.
 * @property {string[]} phrases words and phrases outside any TRACE
 * @property {boolean} isPlain whether there is nothing else there: no field and no pattern
 * @property {Condition[]} conditions
 * @property {boolean} isOwn whether anything at all is asked of the span itself
 */

/**
 * @param {string} query one that the node has accepted or echoed
 * @returns {Parts}
 */
export function partsOf(query) {
  /** @type {Parts} */
  const parts = { phrases: [], isPlain: true, conditions: [], isOwn: false };
  /** @type {{isNegated: boolean, from?: number}[]} The open brackets. That of a TRACE has the start of its query. */
  const open = [];
  let afterNot = false;
  for (const { 0: lexeme, 1: field, 2: pattern, 3: text = "", index } of query.matchAll(LEXEME)) {
    /** @type {boolean} */
    const isNegated = afterNot || open.at(-1)?.isNegated === true;
    const trace = open.find((bracket) => bracket.from !== undefined);
    if (lexeme === "(") {
      open.push({ isNegated });
    } else if (lexeme === "TRACE(") {
      open.push({ isNegated, from: index + lexeme.length });
      if (!isNegated) parts.conditions.push([]);
    } else if (trace && trace === open.at(-1) && (lexeme === ")" || lexeme === "THEN")) {
      if (!trace.isNegated) parts.conditions.at(-1)?.push(query.slice(trace.from, index).trim());
      trace.from = index + lexeme.length;
    } else if (!trace && !/^(AND|OR|NOT|\))$/.test(lexeme)) {
      parts.isOwn = true;
      if (!isNegated && (field || pattern)) parts.isPlain = false;
      else if (!isNegated) parts.phrases.push(text);
    }
    if (lexeme === ")") open.pop();
    afterNot = lexeme === "NOT";
  }
  return parts;
}
