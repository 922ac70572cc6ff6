/** Takes a query apart, as far as showing its matches needs. What matches is decided by the node. */

const QUOTED = '"(?:\\\\.|[^"\\\\])*"';
const SPACE = "\\p{White_Space}\\x1c-\\x1f";
const OPERAND = `[“”„][^“”]*[“”]|[^${SPACE}"()]+|${QUOTED}`;
/** A field's name, and the steps of its path, each of which may be in quotes. */
const FIELD = `(?:${QUOTED}|[^:${SPACE}"()]+)(?:(?<=->|\\.)${QUOTED}|(?<=")(?:->|\\.)[^:${SPACE}"()]*)*`;
/** As in the node's `lex.rs`: a bracket; or perhaps a field and a sign, and then a pattern, a phrase or a word. */
const LEXEME = new RegExp(
  `[()]|TRACE\\(|(?:@(${FIELD}):(?:[<>]=?|=)?)?` + `(?:REGEX\\([${SPACE}]*(${QUOTED})[${SPACE}]*\\)|(${OPERAND}))`,
  "gsu",
);

/** As in the node's `having.rs`: what may end a TRACE, once its quotes are emptied. */
const HAVING = /^(?:BY\s[^()]*\s)?HAVING\s+[a-z][a-z\d_.]*(?:\([^()]*\))?\s*[<>=]+\s*-?\d[^()]*\)/;

/**
 * A part of a query, which is a query itself. Only what has a TRACE in it is taken apart further.
 * @typedef {object} Part
 * @property {string} text as it was typed
 * @property {number} start where that is in the whole query
 * @property {Term[]} terms its conditions outside any TRACE
 * @property {"AND" | "OR" | "NOT" | "TRACE"} [operator] only if it has a TRACE
 * @property {Part[]} operands Those of a TRACE are its query if it has one, or the two on either side of its THEN.
 *
 * @typedef {{phrase: string | undefined, isNegated: boolean}} Term It has no phrase if it names a field or is a pattern.
 */

/**
 * @param {string} query one that the node has accepted or echoed
 * @returns {Part}
 */
export function parse(query) {
  const lexemes = [...query.matchAll(LEXEME)].reverse();
  let [end, isInTrace] = [0, false];
  const peek = () => lexemes.at(-1)?.[0];
  const take = () => {
    const lexeme = lexemes.pop();
    if (lexeme) end = lexeme.index + lexeme[0].length;
    return lexeme;
  };
  const skip = (/** @type {string} */ word) => peek() === word && Boolean(take());
  const isAtHaving = () =>
    isInTrace &&
    ["BY", "HAVING"].includes(peek() ?? "") &&
    HAVING.test(query.slice(lexemes.at(-1)?.index).replace(new RegExp(QUOTED, "gs"), '""'));
  /** @type {(start: number, stop: number, terms: Term[]) => Part} */
  const leaf = (start, stop, terms) => ({ text: query.slice(start, stop), start, terms, operands: [] });

  /** @type {(operator: "AND" | "OR", next: () => Part, goesOn: () => boolean) => Part} */
  const list = (operator, next, goesOn) => {
    const operands = [next()];
    while (goesOn()) {
      const [last, part] = [operands.at(-1), next()];
      // Neighbours without a TRACE stay together, so that one search answers for them.
      if (!last || last.operator || part.operator) operands.push(part);
      else operands.splice(-1, 1, leaf(last.start, end, [...last.terms, ...part.terms]));
    }
    if (operands[0] && operands.length === 1) return operands[0];
    const terms = operands.flatMap((part) => part.terms);
    return { ...leaf(operands[0]?.start ?? 0, end, terms), operator, operands };
  };
  const either = () => list("OR", both, () => skip("OR"));
  const isAtEnd = () => [undefined, "OR", ")", isInTrace && "THEN"].includes(peek()) || isAtHaving();
  const both = () => list("AND", one, () => skip("AND") || !isAtEnd());

  /** @returns {Part} */
  function one() {
    const { 0: lexeme, 1: field, 3: text, index = 0 } = take() ?? /** @type {string[] & {index?: number}} */ ([]);
    if (lexeme === "(") {
      const inner = either();
      take();
      return { ...inner, start: index, text: query.slice(index, end) };
    }
    if (lexeme === "NOT") {
      const inner = one();
      const terms = inner.terms.map((term) => ({ ...term, isNegated: !term.isNegated }));
      return { ...leaf(index, end, terms), ...(inner.operator && { operator: "NOT", operands: [inner] }) };
    }
    if (lexeme !== "TRACE(")
      return leaf(index, end, lexeme ? [{ phrase: field ? undefined : text, isNegated: false }] : []);
    isInTrace = true;
    const operands = isAtHaving() ? [] : [either()];
    if (skip("THEN")) operands.push(either());
    // Only keys and a measure are left, which mark nothing.
    while (peek() && peek() !== ")") if (take()?.[0] === "(") while (take()?.[0] !== ")" && peek());
    isInTrace = false;
    take();
    return { ...leaf(index, end, []), operator: "TRACE", operands };
  }
  return either();
}

/** A longer value might not fit in a query or a filter. */
export const LONGEST_VALUE = 4000;
/** A counted value that is a double or was cut. No query finds just its spans. */
export const INEXACT = /^-?(\d+[.e][-\de]+|Infinity)$|… \[\d+ bytes\]$/;

/** @type {(text: string) => string} */
export const quoted = (text) => `"${text.replace(/["\\]/g, "\\$&")}"`;

/**
 * A field that is counted, as a query must name it. Quotes would turn off a computed field or a path.
 * @param {string} field
 */
export function inQuery(field) {
  const [name = "", ...path] = field.split("->");
  if (name.startsWith('"') || /^((span|call)\.\w+|note\.[^>]+)$/.test(field)) return field;
  const steps = path.join("->").match(/"(?:\\.|[^"\\])*"|[^.]+/gs);
  const written = steps?.map((step) => (step.startsWith('"') || !/[\s"():]/.test(step) ? step : quoted(step)));
  return written ? `${/[\s"():]/.test(name) ? quoted(name) : name}->${written.join(".")}` : quoted(field);
}

/** Finds the pattern in a name of extracted values. No query asks for one of those, and they are no numbers. */
export const EXTRACTED = /~".*"\)?$/s;
