/**
 * Finds the node's matches again in text as it is shown. That may have other escapes, spacing and punctuation than the
 * node's reading of the value, or be only a part of the value. So a match is known by its words and those around it.
 */

/** @import { Match } from "./api.js" */
/** @typedef {[number, number]} Mark a range of a text */

/** A colour code; an escape, perhaps with its character's code; or letters. */
const LEXEME =
  // biome-ignore lint/suspicious/noControlCharactersInRegex: a colour code starts with ESC.
  /((?:\x1b|\\+(?:u001[bB]|x1[bB]))\[[\d;:?]{0,40}[A-Za-z])|\\+(?:u([\da-fA-F]{4})|x([\da-fA-F]{2})|[nrtbf])?|([[\p{L}\p{N}\p{M}]&&[\0-\uffff]]{1,4096})/gv;
const LETTER = /[\p{L}\p{N}\p{M}]/v;
const NUMBER = /^-?(\d+(\.\d+)?(e[-+]?\d+)?|Infinity)$/;
/** What stands before and after a member of a call, in JSON and in the readable view. */
const [OPENS, CLOSES] = [/(^|["':\n])[^\p{L}\p{N}]*$/v, /^[^\p{L}\p{N}]*(["'\n]|$)/v];
/** The characters that the node gives on each side, if the value has as many, and how many of them are compared. */
const [GIVEN, COMPARED] = [150, 40];
/** So much at the far end of what is given may be part of a word or of an escape. */
const RAGGED = 8;
const MAX_PLACES = 1000;

/** A text's words with their escapes decoded, as in `^ one two $`, and the way between places in that and in the text. */
class Words {
  /** @type {number[]} where each run of letters starts here */
  #own = [];
  /** @type {number[]} and where it starts and ends in the text */
  #starts = [];
  /** @type {number[]} */
  #ends = [];

  /** @param {string} text */
  constructor(text) {
    let [line, joinsAt] = ["^", -1];
    for (const { 0: lexeme, 1: colour, 2: long, 3: short, 4: plain, index } of text.matchAll(LEXEME)) {
      const code = long ?? short;
      const letters = plain ?? (code && String.fromCharCode(Number.parseInt(code, 16)).match(LETTER)?.[0]);
      if (colour && index === joinsAt) joinsAt += lexeme.length;
      if (!letters) continue;
      if (index !== joinsAt) line += " ";
      joinsAt = index + lexeme.length;
      this.#own.push(line.length);
      this.#starts.push(index);
      this.#ends.push(joinsAt);
      line += letters;
    }
    this.line = `${line} $`;
    this.#own.push(this.line.length - 1);
    this.#starts.push(text.length);
    this.#ends.push(text.length + 1);
  }

  /**
   * The place of the first letter that ends after an offset in the text.
   * @param {number} offset
   */
  placeOf(offset) {
    const run = countUpTo(this.#ends, offset);
    const [own = 0, start = 0, next = 0] = [this.#own[run], this.#starts[run], this.#own[run + 1]];
    return offset > start ? Math.min(own + offset - start, next - 1) : own;
  }

  /**
   * Where the letter at a place starts in the text.
   * @param {number} place
   */
  startOf(place) {
    const run = countUpTo(this.#own, place) - 1;
    return run < 0 ? 0 : (this.#starts[run] ?? 0) + place - (this.#own[run] ?? 0);
  }

  /**
   * Where the last letter before a place ends in the text.
   * @param {number} place
   */
  endOf(place) {
    const last = place - (this.line[place - 1] === " " ? 2 : 1);
    const isLastOfRun = this.line[last + 1] === " " || countUpTo(this.#own, last + 1) > countUpTo(this.#own, last);
    return isLastOfRun ? (this.#ends[countUpTo(this.#own, last) - 1] ?? 0) : this.startOf(last) + 1;
  }
}

/**
 * How many of some sorted numbers are at most `limit`.
 * @param {number[]} sorted
 * @param {number} limit
 */
function countUpTo(sorted, limit) {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if ((sorted[middle] ?? 0) <= limit) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** @typedef {(shown: string, words: Words) => Mark[]} Finder */

/**
 * @param {Match} match
 * @returns {Finder}
 */
function finderOf(match) {
  const { before, text, end, after, in_call } = match;
  if (!before && !after && !in_call && NUMBER.test(text)) {
    // The node and the browser spell doubles differently, and integers may be too long to be read as numbers.
    const isDouble = (/** @type {string} */ number) => NUMBER.test(number) && /[.e]/.test(number);
    return (shown) =>
      shown === text || (isDouble(shown) && isDouble(text) && +shown === +text) ? [[0, shown.length]] : [];
  }
  if (!end) return finderByWords(match);
  const heads = finderByWords({ ...match, text: text.slice(0, GIVEN), after: text.slice(GIVEN) });
  const tails = finderByWords({ ...match, before: end.slice(0, -GIVEN), text: end.slice(-GIVEN) });
  return (shown, words) => {
    const last = tails(shown, words);
    return heads(shown, words).map(([start]) => [start, last.find(([from]) => from > start)?.[1] ?? shown.length]);
  };
}

/**
 * @param {Match} match
 * @returns {Finder}
 */
function finderByWords({ before, text, after, in_call }) {
  const given = before + text + after;
  const own = new Words(given);
  const [from, until] = [own.placeOf(before.length), own.placeOf(before.length + text.length)];
  const to = until > from && own.line[until - 1] === " " ? until - 1 : until;
  const spare = (/** @type {string} */ side) => ([...side].length >= GIVEN ? RAGGED : in_call ? 1 : 0);
  const left = own.line.slice(Math.max(from - COMPARED, spare(before)), from);
  const middle = own.line.slice(from, to);
  const right = own.line.slice(to, Math.min(to + COMPARED, own.line.length - spare(after)));
  const [lead, trail] = [given.slice(before.length, own.startOf(from)), text.slice(own.endOf(to) - before.length)];

  /** @type {(shown: string, words: Words, place: number) => Mark[]} */
  const markAt = (shown, words, place) => {
    let start = words.startOf(place);
    if (!middle) {
      const gap = shown.slice(words.endOf(place), start);
      const spelt = [text, JSON.stringify(text).slice(1, -1)].find((form) => form && gap.includes(form));
      start += gap.indexOf(spelt ?? "") - gap.length;
      return spelt ? [[start, start + spelt.length]] : [];
    }
    let stop = words.endOf(place + middle.length);
    for (let i = lead.length - 1; i >= 0 && shown[start - 1] === lead[i]; i--) start--;
    for (let i = 0; i < trail.length && shown[stop] === trail[i]; i++) stop++;
    // The same word may stand in the prose beside a call.
    const isMisplaced =
      (!before && !OPENS.test(shown.slice(Math.max(0, start - COMPARED), start))) ||
      (!after && !CLOSES.test(shown.slice(stop, stop + COMPARED)));
    return in_call && isMisplaced ? [] : [[start, stop]];
  };
  return (shown, words) => placesOf(words.line, left, middle, right).flatMap((place) => markAt(shown, words, place));
}

/**
 * Where `middle` stands between `left` and `right`, or between as much of them as there is room for.
 * @type {(line: string, left: string, middle: string, right: string) => number[]}
 */
function placesOf(line, left, middle, right) {
  const [places, all, inner] = [new Set(), left + middle + right, line.slice(1, -1)];
  for (let at = line.indexOf(all); all && at >= 0 && places.size < MAX_PLACES; at = line.indexOf(all, at + 1))
    places.add(at + left.length);
  for (let i = 0; i <= COMPARED; i++) {
    for (const at of [1 + i, inner.length - middle.length - i]) {
      if (at < 1 || !inner.startsWith(middle, at)) continue;
      const stop = at + middle.length;
      const [earlier, later] = [inner.slice(Math.max(0, at - left.length), at), inner.slice(stop, stop + right.length)];
      if (left.endsWith(earlier) && right.startsWith(later)) places.add(at + 1);
    }
  }
  return [...places];
}

/**
 * The same ranges in order, with those that overlap joined.
 * @param {Mark[]} marks
 */
function joined(marks) {
  /** @type {Mark[]} */
  const result = [];
  for (const [start, end] of marks.sort((a, b) => a[0] - b[0])) {
    const last = result.at(-1);
    if (last && start < last[1]) last[1] = Math.max(last[1], end);
    else if (start < end) result.push([start, end]);
  }
  return result;
}

/** The matches in one span. */
export class Marker {
  /** @type {Map<string, Finder[]>} by field */
  #finders = new Map();
  /** @type {Map<string, Words>} */
  #words = new Map();

  /** @param {Match[]} matches */
  constructor(matches) {
    for (const match of new Map(matches.map((match) => [JSON.stringify(match), match])).values())
      this.#finders.set(match.field, [...(this.#finders.get(match.field) ?? []), finderOf(match)]);
  }

  /**
   * The fields with matches among a key and the entries of its key-value list.
   * @param {string} key
   */
  fieldsUnder(key) {
    return [...this.#finders.keys()].filter((field) => field === key || field.startsWith(`${key}.`));
  }

  /**
   * @param {string} shown a value of one of the fields, or a part of one
   * @param {string[]} fields
   */
  marks(shown, fields) {
    const finders = fields.flatMap((field) => this.#finders.get(field) ?? []);
    if (!finders.length) return [];
    const words = this.#words.get(shown) ?? new Words(shown);
    this.#words.set(shown, words);
    return joined(finders.flatMap((find) => find(shown, words)));
  }
}
